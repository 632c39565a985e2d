//! The size of a file, which is the maximum over workers that together hold every shard.
//! Fewer will not do: a file can be sparse, so its last page can be in any shard.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use surgepage_format::{FileId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::GetFileSize;
use tokio::time::{Instant, timeout};

use super::{Read, ReadOptions};
use crate::client::retry_until_timeout;
use crate::machines::{REPLY_TIMEOUT, RoundFailure};
use crate::routing::Routes;
use crate::{Client, ClientError};

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Returns 1 + the highest written block of `file` at `position`, or 0 if it has none.
    pub async fn get_file_size(
        &self,
        file: FileId,
        position: Position,
    ) -> Result<u64, ClientError> {
        let start_time = Instant::now();
        let read = Read::new(self, position, 1, ReadOptions::default());
        let block_count = retry_until_timeout(self.timeout, || async {
            let routes = self.wait_for_routes(self.timeout).await?;
            self.wait_for_epoch(start_time, self.timeout).await?;
            let epoch = self.shared.log_service.knowledge.epoch.get_epoch();
            let request = GetFileSize { file, position, epoch, shard_map_version: routes.version };
            query_workers(
                &routes,
                request,
                self.shared.config.position_wait_timeout + REPLY_TIMEOUT,
            )
            .await
            .inspect_err(|_| {
                self.shared.router.refresh_in_background(REFRESH_INTERVAL);
            })
        })
        .await?;
        read.check_file_copies([file]).await.map(|()| block_count)
    }
}

/// Asks every serving worker, and returns as soon as one copy of each shard has answered.
async fn query_workers(
    routes: &Routes,
    request: GetFileSize,
    reply_timeout: Duration,
) -> Result<u64, ClientError> {
    let mut replies = FuturesUnordered::new();
    for worker in routes.workers.values() {
        replies.push(async move { (worker.id, worker.channel.call(&request).await) });
    }
    let mut unanswered_sets = routes.copy_sets.iter().peekable();
    let mut answered_workers = HashSet::new();
    let mut failure = RoundFailure::default();
    let mut block_count = 0;
    loop {
        // A worker that failed is asked again, instead of waiting for a silent copy of its shards.
        let limit = if failure.error.is_some() { reply_timeout } else { Duration::MAX };
        let (worker_id, reply) = match timeout(limit, replies.next()).await {
            Ok(Some(reply)) => reply,
            Ok(None) => break,
            Err(_) => return Err(ClientError::Timeout { timeout: limit }),
        };
        match reply {
            Err(error @ ClientError::Service(ServiceError::WrongServer { shard_map_version }))
                if shard_map_version > routes.version =>
            {
                return Err(error);
            }
            Ok(worker_block_count) => block_count = worker_block_count.max(block_count),
            // Another node may have taken the address of a server that moved.
            Err(error @ ClientError::Handshake { .. }) => {
                failure.merge_error(ServiceError::unavailable(error).into());
                continue;
            }
            Err(error) => {
                failure.merge_error(error);
                continue;
            }
        }
        answered_workers.insert(worker_id);
        while unanswered_sets
            .next_if(|set| set.iter().any(|worker| answered_workers.contains(&worker.id)))
            .is_some()
        {}
        if unanswered_sets.peek().is_none() {
            return Ok(block_count);
        }
    }
    Err(failure.error.unwrap_or(ServiceError::unavailable("a shard has no serving copy").into()))
}

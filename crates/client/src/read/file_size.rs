//! The size of a file, which is the maximum over workers that together hold every shard.
//! Fewer will not do: a file can be sparse, so its last page can be in any shard.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use surgepage_format::{FileId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::GetFileSize;
use tokio::time::{sleep, timeout};

use super::{Read, ReadOptions};
use crate::channel::Channel;
use crate::client::retry_until_timeout;
use crate::machines::{ARCHIVE_FALLBACK_DELAY, REPLY_TIMEOUT, RoundFailure};
use crate::routing::{Routes, Worker};
use crate::{Client, ClientError};

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Returns 1 + the highest written block of `file` at `position`, or 0 if it has none.
    pub async fn get_file_size(
        &self,
        file: FileId,
        position: Position,
    ) -> Result<u64, ClientError> {
        let _queue_entry = self.enter_queue(&self.shared.read_queue.file_size_length)?;
        let read = Read::new(self, position, 1, ReadOptions::default());
        read.run_in_one_epoch(|| read.fetch_file_size(file)).await
    }
}

impl Read<'_> {
    async fn fetch_file_size(&self, file: FileId) -> Result<u64, ClientError> {
        let (client, position) = (self.client, self.position);
        let remaining_time = self.timeout.saturating_sub(self.start_time.elapsed());
        let result = retry_until_timeout(remaining_time, || async {
            let routes = client.wait_for_routes(self.start_time, self.timeout).await?;
            client.wait_for_epoch(self.start_time, self.timeout).await?;
            let epoch = self.select_epoch();
            let request = GetFileSize { file, position, epoch, shard_map_version: routes.version };
            let reply_timeout = client.shared.config.position_wait_timeout + REPLY_TIMEOUT;
            let result = tokio::select! {
                result = self.query_sizes(&routes, request, reply_timeout) => result,
                () = self.wait_for_newer_routes(&routes, reply_timeout) => {
                    Err(ServiceError::unavailable("a shard's copies did not answer").into())
                }
            };
            result.inspect_err(|_| client.shared.router.refresh_in_background(REFRESH_INTERVAL))
        });
        let block_count = result.await.map_err(|error| match error {
            ClientError::Timeout { timeout } if timeout == remaining_time => {
                ClientError::Timeout { timeout: self.timeout }
            }
            error => error,
        })?;
        self.check_absence_markers([file]).await.map(|()| block_count)
    }

    /// Asks the stores, and then the archive readers if a shard needs that.
    async fn query_sizes(
        &self,
        routes: &Routes,
        request: GetFileSize,
        reply_timeout: Duration,
    ) -> Result<u64, ClientError> {
        let needs_archive = |error: &ClientError| self.client.should_read_archive(error);
        match query_workers(routes, |worker| &worker.channel, request, reply_timeout, needs_archive)
            .await
        {
            Err(error) if needs_archive(&error) => {
                query_workers(
                    routes,
                    |worker| &worker.archive_channel,
                    request,
                    self.timeout,
                    |_| false,
                )
                .await
            }
            result => result,
        }
    }

    /// Polls the shard map after `delay`, and returns once another one has replaced `routes`.
    async fn wait_for_newer_routes(&self, routes: &Arc<Routes>, delay: Duration) {
        let router = &self.client.shared.router;
        sleep(delay).await;
        while router.get_cached_routes().is_some_and(|cached| Arc::ptr_eq(&cached, routes)) {
            router.refresh_in_background(REPLY_TIMEOUT);
            sleep(REFRESH_INTERVAL).await;
        }
    }
}

/// Asks every serving worker, and returns as soon as one copy of each shard has answered. The
/// error is permanent only if every copy of some shard has given a permanent one.
async fn query_workers(
    routes: &Routes,
    get_channel: fn(&Worker) -> &Arc<Channel>,
    request: GetFileSize,
    reply_timeout: Duration,
    needs_archive: impl Fn(&ClientError) -> bool,
) -> Result<u64, ClientError> {
    let mut archive_error = None;
    let mut replies = FuturesUnordered::new();
    for worker in routes.workers.values() {
        replies.push(async move { (worker.id, get_channel(worker).call(&request).await) });
    }
    let mut unanswered_sets = routes.copy_sets.iter().peekable();
    let mut answered_workers = HashSet::new();
    let mut failure = RoundFailure::default();
    let mut permanent_errors = HashMap::new();
    let mut block_count = 0;
    loop {
        // A worker that failed is asked again, instead of waiting for a silent copy of its shards.
        let has_failure = failure.error.is_some() || !permanent_errors.is_empty();
        let mut limit = if has_failure { reply_timeout } else { Duration::MAX };
        if archive_error.is_some() {
            limit = ARCHIVE_FALLBACK_DELAY;
        }
        let (worker_id, reply) = match timeout(limit, replies.next()).await {
            Ok(Some(reply)) => reply,
            Ok(None) => break,
            Err(_) => return Err(archive_error.unwrap_or(ClientError::Timeout { timeout: limit })),
        };
        match reply {
            Err(error @ ClientError::Service(ServiceError::WrongServer { shard_map_version }))
                if shard_map_version > routes.version =>
            {
                return Err(error);
            }
            Ok(worker_block_count) => block_count = worker_block_count.max(block_count),
            Err(error) if needs_archive(&error) => {
                archive_error = Some(error);
                continue;
            }
            // Another node may have taken the address of a server that moved.
            Err(error @ ClientError::Handshake { .. }) => {
                failure.merge_error(ServiceError::unavailable(error).into());
                continue;
            }
            Err(error) if error.is_retryable() => {
                failure.merge_error(error);
                continue;
            }
            Err(error) => {
                permanent_errors.insert(worker_id, error);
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
    let lost_set = routes.copy_sets.iter().find(|set| {
        !set.is_empty() && set.iter().all(|worker| permanent_errors.contains_key(&worker.id))
    });
    let lost_error = lost_set.and_then(|set| permanent_errors.remove(&set[0].id));
    let error = archive_error.or(lost_error).or(failure.error);
    Err(error.unwrap_or(ServiceError::unavailable("a shard has no serving copy").into()))
}

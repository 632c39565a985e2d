//! Reconstructs shards from the archive, or without one from the whole log, for a worker, which
//! reads the result part by part.

use std::ops::RangeInclusive;
use std::sync::Arc;

use surgepage_archive::ReconstructOptions;
use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_worker::{CallId, CallReply, PageHistories};
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use super::TransferError;
use super::archive_access::{
    make_room_for_download, open_archive, run_on_new_thread, wait_while_archive_advances,
};
use super::page_source::reconstruct_shards;
use crate::server::Server;
use crate::worker::WorkerHandle;

/// A call's id, and the fields of its [`surgepage_worker::Call::ReadHistories`].
type HistoryRead = (CallId, ShardId, PageId, Option<Position>);

/// Dropping it ends the reconstruction's thread and deletes its scratch files.
pub(super) struct ReconstructionHandle(mpsc::UnboundedSender<HistoryRead>);

impl ReconstructionHandle {
    /// Reconstructs the history in `range` of `shards`, and then answers the call `start_id`.
    pub fn start(
        server: Arc<Server>,
        worker: WorkerHandle,
        start_id: CallId,
        shards: ShardSet,
        range: RangeInclusive<Position>,
    ) -> Self {
        let (sender, mut reads) = mpsc::unbounded_channel();
        let caller = worker.clone();
        let serve_reads = async move {
            let options = build_reconstruct_options(&server);
            let prepare_download = async {
                let mut archive = None;
                if server.config.archive.is_some() {
                    let archive = archive.insert(open_archive(&server).await?);
                    // The worker retains all history during its load, so the wait must end.
                    wait_while_archive_advances(&server, archive, *range.end()).await?;
                }
                // Shards without a copy are worse than a smaller margin, so the load starts regardless.
                if *range.end() > server.config.start_position {
                    make_room_for_download(&server, &options).await?;
                }
                Ok::<_, TransferError>(archive)
            };
            let archive = run_until_cancelled(&mut reads, prepare_download).await??;
            run_on_new_thread(async move || {
                let download = async {
                    let Some(archive) = archive else {
                        let client = server.client.create_sibling();
                        return reconstruct_shards(None, &client, &shards, range, options).await;
                    };
                    Ok(archive.reconstruct_history(&shards, range, options).await?)
                };
                let reconstruction = run_until_cancelled(&mut reads, download).await??;
                worker
                    .send_call_result(start_id, Ok::<_, TransferError>(CallReply::Done(())))
                    .await;
                while let Some((id, shard, first_page, end)) = reads.recv().await {
                    let result = match end {
                        None => reconstruction.read_histories(shard, first_page).await,
                        Some(end) => {
                            (reconstruction.read_earlier_history(shard, first_page, end).await)
                                .map(|pages| (pages, None))
                        }
                    };
                    let result =
                        result.map(|(pages, next_page)| PageHistories { pages, next_page });
                    worker.send_call_result(id, result.map(CallReply::Histories)).await;
                }
                Ok(())
            })
            .await
        };
        spawn_local(async move {
            if let Err(error) = serve_reads.await {
                caller.send_call_result(start_id, Err(error)).await;
            }
        });
        Self(sender)
    }

    /// Answers the call `id` with the part of `shard` from `first_page`, or with that page up to `end`.
    pub fn read_histories(
        &self,
        id: CallId,
        shard: ShardId,
        first_page: PageId,
        end: Option<Position>,
    ) {
        self.0.send((id, shard, first_page, end)).expect("the reconstruction has succeeded");
    }
}

/// No read precedes the end of the download, so until then `reads` only reports a dropped handle.
async fn run_until_cancelled<T>(
    reads: &mut mpsc::UnboundedReceiver<HistoryRead>,
    work: impl Future<Output = T>,
) -> Result<T, TransferError> {
    tokio::select! {
        result = work => Ok(result),
        _ = reads.recv() => Err(TransferError::Cancelled),
    }
}

pub(super) fn build_reconstruct_options(server: &Server) -> ReconstructOptions {
    ReconstructOptions {
        format: server.format.clone(),
        scratch_directory: server.directory.get_path().to_owned(),
        // A store that lacks shards has that much of its cache unused.
        memory_limit_bytes: server.memory.store_bytes as usize / 8,
    }
}

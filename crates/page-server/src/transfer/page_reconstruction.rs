//! Reconstructs pages that no copy can provide, from the archive and the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Buf;
use surgepage_archive::SelectedPages;
use surgepage_client::Subscription;
use surgepage_format::{PageId, Position};
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::records::decode_entry;
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{Epoch, ServiceError};
use surgepage_worker::{ReconstructedPages, has_complete_log};

use super::TransferError;
use super::archive_access::{
    check_log_epoch, find_archive_range, open_archive, reserve_download_memory, run_on_new_thread,
};
use super::page_source::reconstruct_shards;
use crate::server::Server;
use crate::worker::WorkerHandle;

/// A worker refuses a history that ends before its newest version of the page. Each round reads
/// the log that it has received during the previous one. It adds no such version from the last round
/// on, which is the shortest.
const CATCH_UP_ROUND_COUNT: usize = 3;

/// Returns the histories of `page_ids` in log `epoch`. They cover `range` as far as the archive
/// retains it and memory allows. With `worker`, they end at its recent received position.
pub(super) async fn reconstruct_pages(
    server: Arc<Server>,
    worker: Option<WorkerHandle>,
    page_ids: Vec<PageId>,
    range: RangeInclusive<Position>,
    epoch: Epoch,
) -> Result<ReconstructedPages, TransferError> {
    let min_end = *range.end();
    let (archive, range) = if server.config.archive.is_some() {
        let archive = open_archive(&server).await?;
        let (oldest, archived) = find_archive_range(&server, &archive).await?.into_inner();
        let end = archived.min(*range.end());
        (Some(archive), oldest.max(*range.start()).min(end)..=end)
    } else if has_complete_log(
        &server.config,
        &server.client.call_leader(&GetReplicaStatus {}).await?,
    ) {
        (None, range)
    } else {
        let reason = "there is no archive, and the log is trimmed or may lack imported pages";
        return Err(ServiceError::unavailable(reason).into());
    };
    let end = *range.end();
    let options = reserve_download_memory(&server).await?;
    let mut shard_pages = BTreeMap::<_, BTreeSet<_>>::new();
    for &page_id in &page_ids {
        let shard = ShardId::for_page(page_id, server.config.shard_count);
        shard_pages.entry(shard).or_default().insert(page_id);
    }
    run_on_new_thread(async move || {
        let shards = ShardSet(shard_pages.keys().copied().collect());
        let client = server.client.create_sibling();
        let reconstruction = reconstruct_shards(archive, &client, &shards, range, options).await?;
        let mut pages = reconstruction.read_selected_pages(shard_pages).await?;
        let subscription = client.subscribe_to_shards(end, shards);
        let end = follow_log(subscription, end..=min_end, worker, &page_ids, &mut pages).await?;
        check_log_epoch(&client, epoch).await?;
        Ok(ReconstructedPages { end, pages: pages.into_histories() })
    })
    .await
}

/// Applies the log in `range` to `pages`, and then that up to the received position of `worker`.
/// Returns its end.
async fn follow_log(
    mut subscription: Subscription,
    range: RangeInclusive<Position>,
    worker: Option<WorkerHandle>,
    page_ids: &[PageId],
    pages: &mut SelectedPages<'_>,
) -> Result<Position, TransferError> {
    let ((mut frame_end, mut end), mut entries) = (range.into_inner(), bytes::Bytes::new());
    for round in 1..=CATCH_UP_ROUND_COUNT {
        end = end.max(match (&worker, round) {
            (None, _) => end,
            (Some(worker), CATCH_UP_ROUND_COUNT) => {
                worker.reserve_repair_end(page_ids.iter().copied().collect()).await
            }
            (Some(worker), _) => worker.get_received_position().await,
        });
        while !entries.is_empty() || frame_end < end {
            if entries.is_empty() {
                let range = subscription.read_range().await?;
                (frame_end, entries) = (range.header.end, range.entries);
                continue;
            }
            let mut remainder = &entries[..];
            let (position, change) = decode_entry(&mut remainder).map_err(ServiceError::from)?;
            if position > end {
                break;
            }
            pages.apply_change(position, change);
            entries.advance(entries.len() - remainder.len());
        }
    }
    Ok(end)
}

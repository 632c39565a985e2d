//! The worker's side of a transfer, which every source of pages shares.
//!
//! A load is [`WorkerHandle::start_loading`], then [`WorkerHandle::install_pages`] and
//! [`WorkerHandle::finish_shards`] any number of times, then [`WorkerHandle::end_loading`]. The
//! worker indexes the shards' records from the start, so a page may come from any later position.

use surgepage_archive::StoredPage;
use surgepage_format::Position;
use surgepage_protocol::shard::ShardId;
use surgepage_store::{InstallError, ShardState};

use crate::worker::WorkerHandle;

/// The work of one call, during which the worker answers no read.
const PAGES_PER_CALL: usize = 16;
const SHARDS_PER_CALL: usize = 64;

impl WorkerHandle {
    pub async fn get_received_position(&self) -> Position {
        self.call(|worker| worker.store.get_positions().received).await
    }

    /// Adds `shards` to the store, and returns the position from which it indexes their records.
    /// Images from that position can be installed until [`Self::end_loading`].
    ///
    /// A store without shards first skips to `empty_store_position`. With `is_paused`, such a
    /// store stays there during the load, so that its shards get their history from there.
    pub async fn start_loading(
        &self,
        shards: &[ShardId],
        empty_store_position: Position,
        is_paused: bool,
    ) -> Position {
        let shards = shards.to_vec();
        self.call(move |worker| {
            if worker.store.list_shards().0.is_empty() {
                worker.store.skip_to_position(empty_store_position);
                worker.log.is_paused = is_paused;
            }
            worker.store.add_shards(shards);
            worker.log.shard_epoch += 1;
            worker.log.max_horizon = worker.store.get_positions().received;
            worker.log.max_horizon
        })
        .await
    }

    /// Installs `pages`, which are exact at `position`. It waits for the disk, which paces the
    /// transfer.
    pub async fn install_pages(
        &self,
        pages: Vec<StoredPage>,
        position: Position,
    ) -> Result<(), InstallError> {
        let mut pages = pages.into_iter();
        while pages.len() > 0 {
            let chunk: Vec<_> = pages.by_ref().take(PAGES_PER_CALL).collect();
            self.wait_until(|worker| worker.can_install_pages()).await;
            self.call(move |worker| {
                chunk.iter().try_for_each(|page| match &page.image {
                    Some(image) => worker.store.install_page(page.page_id, position, image),
                    None => worker.store.install_redo_failure(page.page_id, position),
                })
            })
            .await?;
        }
        Ok(())
    }

    /// Makes `shards` readable. All their pages must have been installed.
    pub async fn finish_shards(&self, shards: &[ShardId]) {
        for chunk in shards.chunks(SHARDS_PER_CALL).map(<[_]>::to_vec) {
            self.call(|worker| {
                chunk.into_iter().for_each(|shard| worker.store.finish_loading(shard))
            })
            .await;
        }
    }

    /// Drops the unfinished shards, whose records would hold the applied position back, and makes
    /// the finished ones durable.
    pub async fn end_loading(&self) {
        self.call(|worker| {
            let mut shards = worker.store.list_shards().0;
            shards.retain(|shard| {
                matches!(worker.store.get_shard_state(*shard), ShardState::Loading { .. })
            });
            if !shards.is_empty() {
                worker.store.drop_shards(shards);
                worker.log.shard_epoch += 1;
            }
            worker.log.max_horizon = Position::MAX;
            worker.log.is_paused = false;
        })
        .await;
        self.commit_store().await;
        self.call(|worker| worker.assignment.record_durable_shards(&worker.store)).await;
    }
}

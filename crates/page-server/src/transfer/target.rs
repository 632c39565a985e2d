//! The worker's side of a transfer, which every source of pages shares.
//!
//! A load is [`WorkerHandle::start_loading`], then [`WorkerHandle::install_intervals`] and
//! [`WorkerHandle::finish_shards`] any number of times, then [`WorkerHandle::end_loading`]. The
//! worker indexes the shards' records from the start, so a page may come from any later position.

use std::time::{Duration, Instant};

use surgepage_format::{PageId, Position};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::ShardId;
use surgepage_store::{InstallError, ShardState, Store};

use crate::worker::{Worker, WorkerHandle};

/// The work of one call, during which the worker answers no read.
const INSTALL_QUANTUM: Duration = Duration::from_micros(100);
const SHARDS_PER_CALL: usize = 64;

/// Names the interval of a page that ends at a position.
#[derive(Clone, Copy)]
pub(crate) struct IntervalId {
    pub page_id: PageId,
    pub end: Position,
}

pub(super) type CopiedInterval = (IntervalId, PageInterval);

/// [`Store::install_page`] or [`Store::prepend_interval`].
type InstallFunction =
    fn(&mut Store, PageId, Position, &PageInterval) -> Result<Option<Position>, InstallError>;

impl WorkerHandle {
    pub async fn get_received_position(&self) -> Position {
        self.call(|worker| worker.store.get_positions().received).await
    }

    /// Returns the epoch of the worker's records, once its subscription has named it.
    pub async fn wait_for_epoch(&self) -> u64 {
        self.wait_until(|worker| worker.log.is_lineage_current).await;
        let origin = self.call(|worker| worker.log.lineage.get_newest_origin()).await;
        origin.map_or(ANY_EPOCH, |origin| origin.epoch)
    }

    /// Adds `shards` to the store, and returns the position from which it indexes their records.
    /// Images from that position can be installed until [`Self::end_loading`].
    ///
    /// A store without shards first skips to `empty_store_position`. With `is_paused`, such a
    /// store stays there during the load, and then gets its shards' history from the log.
    pub async fn start_loading(
        &self,
        shards: &[ShardId],
        empty_store_position: Position,
        horizon: Position,
        is_paused: bool,
    ) -> Position {
        let shards = shards.to_vec();
        self.call(move |worker| {
            if worker.store.list_shards().0.is_empty() {
                worker.store.skip_to_position(empty_store_position, horizon);
                worker.log.is_paused = is_paused;
                worker.log.is_lineage_current = false;
            }
            worker.store.add_shards(shards);
            worker.log.shard_epoch += 1;
            worker.log.max_horizon = worker.store.get_positions().received;
            worker.log.max_horizon
        })
        .await
    }

    /// Passes each of `intervals` to `install`, and returns the ids of those that must follow. It
    /// waits for the disk, which paces the transfer.
    pub(super) async fn install_intervals(
        &self,
        intervals: Vec<CopiedInterval>,
        install: InstallFunction,
    ) -> Result<Vec<IntervalId>, InstallError> {
        let (mut intervals, mut missing_ids) = (intervals.into_iter(), Vec::new());
        while intervals.len() > 0 {
            self.wait_until(|worker| worker.can_install_pages()).await;
            let install_quantum = move |worker: &mut Worker| {
                let start = Instant::now();
                for (IntervalId { page_id, end }, interval) in intervals.by_ref() {
                    let previous_end = install(&mut worker.store, page_id, end, &interval)?;
                    missing_ids.extend(previous_end.map(|end| IntervalId { page_id, end }));
                    if start.elapsed() > INSTALL_QUANTUM {
                        break;
                    }
                }
                Ok((intervals, missing_ids))
            };
            (intervals, missing_ids) = self.call(install_quantum).await?;
        }
        Ok(missing_ids)
    }

    /// Makes `shards` readable. Their history must have been installed back to `complete_from`.
    pub async fn finish_shards(&self, shards: &[ShardId], complete_from: Position) {
        for chunk in shards.chunks(SHARDS_PER_CALL).map(<[_]>::to_vec) {
            self.call(move |worker| {
                chunk
                    .into_iter()
                    .for_each(|shard| worker.store.finish_loading(shard, complete_from))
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
                !matches!(worker.store.get_shard_state(*shard), ShardState::Ready { .. })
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

//! Copies pages and their retained history from one peer.
//!
//! The newest interval of every page comes first. From then on the store can replay the shard's
//! records, so a long history does not hold the applied position back.

use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::shard::ShardId;
use surgepage_store::Store;
use surgepage_transport::TransportError;

use super::TransferError;
use super::pacer::TransferPacer;
use super::peer::{PAGES_PER_REQUEST, Peer};
use super::target::{CopiedInterval, IntervalId};
use crate::worker::WorkerHandle;

pub(super) struct PageCopier<'a> {
    /// Whether a page that is damaged on the peer is marked as damaged, instead of failing the copy.
    pub copies_damage: bool,
    peer: Peer,
    epoch: u64,
    worker: &'a WorkerHandle,
    pacer: &'a TransferPacer,
    /// The next interval of each copied page whose history is incomplete.
    missing_intervals: Vec<IntervalId>,
    /// The newest position before which the peer has turned out to retain nothing.
    complete_from: Position,
}

impl<'a> PageCopier<'a> {
    pub async fn new(peer: Peer, worker: &'a WorkerHandle, pacer: &'a TransferPacer) -> Self {
        let epoch = worker.wait_for_epoch().await;
        Self {
            copies_damage: false,
            peer,
            epoch,
            worker,
            pacer,
            missing_intervals: Vec::new(),
            complete_from: Position(0),
        }
    }

    /// Copies `shards`, which are loading, and makes them readable.
    pub async fn copy_shards(&mut self, shards: &[ShardId]) -> Result<(), TransferError> {
        for &shard in shards {
            let mut next_cursor = Some(0);
            while let Some(cursor) = next_cursor {
                let position = self.worker.get_received_position().await;
                let list = self.peer.list_pages(shard, position, self.epoch, cursor).await?;
                self.complete_from = self.complete_from.max(list.oldest_readable);
                for page_ids in list.iter_pages().collect::<Vec<_>>().chunks(PAGES_PER_REQUEST) {
                    self.copy_newest_intervals(page_ids).await?;
                }
                next_cursor = list.next_cursor;
            }
            self.worker.call(move |worker| worker.store.start_backfill(shard)).await;
        }
        self.copy_missing_intervals().await?;
        self.worker.finish_shards(shards, self.complete_from).await;
        Ok(())
    }

    /// The request is for the worker's own received position, which is never older than the
    /// shard's first record here.
    pub async fn copy_newest_intervals(
        &mut self,
        page_ids: &[PageId],
    ) -> Result<(), TransferError> {
        self.pacer.wait_for_pages(page_ids.len()).await;
        let end = self.worker.get_received_position().await;
        let ids: Vec<_> = page_ids.iter().map(|&page_id| IntervalId { page_id, end }).collect();
        let mut intervals = Vec::new();
        for (id, reply) in ids.iter().zip(self.peer.copy_intervals(&ids, self.epoch).await?) {
            let interval = match reply {
                Err(ServiceError::Corrupt { .. }) => {
                    self.check_damage(*id)?;
                    PageInterval::new(id.end, false, PageContent::Damaged)
                }
                reply => reply.map_err(TransportError::from)?,
            };
            intervals.push((*id, interval));
        }
        self.account_for_intervals(&intervals);
        let missing = self.worker.install_intervals(intervals, Store::install_page).await?;
        self.missing_intervals.extend(missing);
        Ok(())
    }

    /// Completes the history of the pages that have been copied.
    pub async fn copy_missing_intervals(&mut self) -> Result<(), TransferError> {
        while !self.missing_intervals.is_empty() {
            let first_index = self.missing_intervals.len().saturating_sub(PAGES_PER_REQUEST);
            let ids = self.missing_intervals.split_off(first_index);
            self.pacer.wait_for_pages(ids.len()).await;
            let mut intervals = Vec::new();
            for (id, reply) in ids.iter().zip(self.peer.copy_intervals(&ids, self.epoch).await?) {
                match reply {
                    Ok(interval) => intervals.push((*id, interval)),
                    Err(ServiceError::TooOld { .. }) => {
                        self.complete_from = self.complete_from.max(id.end + 1)
                    }
                    Err(ServiceError::Corrupt { .. }) => self.check_damage(*id)?,
                    Err(error) => return Err(TransportError::from(error).into()),
                }
            }
            self.account_for_intervals(&intervals);
            let missing = self.worker.install_intervals(intervals, Store::prepend_interval).await?;
            self.missing_intervals.extend(missing);
        }
        Ok(())
    }

    fn check_damage(&self, IntervalId { page_id, end }: IntervalId) -> Result<(), TransferError> {
        tracing::error!(%page_id, position = %end, "the peer's copy of a page is damaged");
        if self.copies_damage { Ok(()) } else { Err(TransferError::DamagedPage(page_id)) }
    }

    fn account_for_intervals(&mut self, intervals: &[CopiedInterval]) {
        let intervals = intervals.iter().map(|(_, interval)| interval);
        let oldest = intervals.clone().filter(|interval| interval.is_oldest);
        self.complete_from =
            oldest.map(|interval| interval.start).fold(self.complete_from, Ord::max);
        let record_bytes: usize = intervals.map(|interval| interval.get_record_bytes()).sum();
        self.pacer.reserve_pages(record_bytes / PAGE_SIZE);
    }
}

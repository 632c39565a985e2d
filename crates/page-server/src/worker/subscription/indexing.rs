//! Indexes the part of each frame that the store lacks, and shares the thread with reads and replay.

use std::time::{Duration, Instant};

use surgepage_protocol::records::{Change, RecordsFrame, RecordsHeader, decode_entry};
use surgepage_store::IngestError;
use tokio::task::yield_now;

use super::source::SourceError;
use crate::worker::readiness::Readiness;
use crate::worker::{Worker, WorkerCell};

/// How long indexing runs before reads get a turn.
const INDEXING_QUANTUM: Duration = Duration::from_micros(200);

/// How much a worker that is behind indexes before it lets long chains be replayed. Indexing is
/// faster than replay, which holds a whole chain in memory.
const MAX_CATCH_UP_BURST_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Indexer {
    /// The time spent indexing since the task last yielded.
    indexing_time: Duration,
    /// The bytes indexed since the worker was last near the end of the log or had no long chain.
    catch_up_burst_bytes: usize,
}

impl Indexer {
    /// Indexes the records after the received position, unless the worker leaves `shard_epoch`.
    pub async fn index_frame(
        &mut self,
        cell: &WorkerCell,
        records: RecordsFrame<'_>,
        shard_epoch: u64,
    ) -> Result<(), SourceError> {
        let RecordsHeader { start, end, saved, .. } = records.header;
        let is_obsolete = |worker: &Worker| worker.log.shard_epoch != shard_epoch;
        let (received, max_apply_lag) = cell.update_state(|worker| {
            worker.log.saved = worker.log.saved.max(saved);
            (worker.store.get_positions().received, worker.server.config.max_apply_lag)
        });
        // The other source may have delivered the start of the frame.
        let mut remainder =
            if start < received { records.split_at(received)?.1 } else { Some(records) };
        // With few shards, a frame can span more log than the lag bound.
        let max_span_bytes = max_apply_lag.as_u64().div_ceil(4);
        while let Some(records) = remainder {
            let part;
            (part, remainder) = records.split_at(records.header.start + max_span_bytes)?;
            cell.wait_until(|worker| is_obsolete(worker) || worker.can_ingest_frame(&part)).await;
            if cell.read_state(is_obsolete) {
                return Ok(());
            }
            let start_time = Instant::now();
            cell.update_state(|worker| worker.ingest_frame(part, start_time))?;
            self.indexing_time += start_time.elapsed();
        }
        self.catch_up_burst_bytes += records.entries.len();
        let unread_log_bytes = cell.read_state(|worker| worker.log.saved.bytes_since(end));
        let own_share = records.entries.len() as f64 / end.bytes_since(start).max(1) as f64;
        if unread_log_bytes as f64 * own_share < MAX_CATCH_UP_BURST_BYTES as f64 {
            self.catch_up_burst_bytes = 0;
        }
        Ok(())
    }

    pub async fn yield_if_due(&mut self, cell: &WorkerCell) {
        if self.catch_up_burst_bytes > MAX_CATCH_UP_BURST_BYTES {
            self.catch_up_burst_bytes = 0;
            cell.wait_until(|worker| !worker.store.has_urgent_work()).await;
        }
        if self.indexing_time > INDEXING_QUANTUM {
            self.indexing_time = Duration::ZERO;
            yield_now().await;
        }
    }
}

impl Worker {
    pub(super) fn can_ingest(&self) -> bool {
        !self.log.is_paused && self.store.can_ingest()
    }

    fn can_ingest_frame(&self, frame: &RecordsFrame) -> bool {
        let mut entries = frame.entries;
        let mut changes = std::iter::from_fn(|| Some(decode_entry(&mut entries).ok()?.1));
        // Truncations free disk space, so they do not wait for it.
        self.has_room_to_ingest(frame.header.end)
            && (!self.disk_space.budget.is_exhausted()
                || changes.all(|change| matches!(change, Change::Truncation(_))))
    }

    fn ingest_frame(&mut self, mut frame: RecordsFrame, now: Instant) -> Result<(), IngestError> {
        self.reads.advance_horizon(frame.header.horizon);
        frame.header.horizon = frame.header.horizon.min(self.log.max_horizon);
        self.store.ingest(&frame)?;
        self.log.last_frame_time = now;
        let version = frame.header.shard_map_version;
        self.server
            .cluster
            .announce_map_version(version, version > self.assignment.shards.map_version);
        self.update_readiness(now);
        Ok(())
    }

    /// Empties a store that can never catch up, so that the loader fills it again.
    pub(super) fn discard_stale_shards(&mut self) {
        let received = self.store.get_positions().received;
        tracing::warn!(worker = self.id.index, %received, "the log is trimmed past the store, which will be rebuilt");
        self.store.drop_shards(self.store.list_shards().0);
        self.assignment.record_durable_shards(&self.store);
        self.log.shard_epoch += 1;
        if self.readiness != Readiness::Stopping {
            self.readiness = Readiness::CatchingUp;
        }
    }
}

//! Indexes the part of each frame that the store lacks, in steps of bounded size. Before each step
//! it checks the time, the memory, the disk space and the lag bound.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use surgepage_format::Position;
use surgepage_protocol::DecodeError;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::records::{Change, RecordsFrame, RecordsHeader, decode_entry};

use super::source::SourceError;
use crate::host::Host;
use crate::readiness::Readiness;
use crate::state::SharedState;

/// How long indexing runs before reads get a turn.
const INDEXING_QUANTUM: Duration = Duration::from_micros(200);

/// The entries that one step indexes: about 200 typical records, and at most 1,024.
pub const INDEX_STEP_BYTES: usize = 32 << 10;

/// How much a worker that is behind indexes before it lets long chains be replayed. Indexing is
/// faster than replay, which holds a whole chain in memory.
const MAX_CATCH_UP_BURST_BYTES: usize = 2 << 20;

/// The same in redo time, so that the received position shows the leader how fast it catches up.
const MAX_CATCH_UP_BURST_COST: Duration = Duration::from_millis(100);

/// What limits indexing, beside the worker's shared state.
#[derive(Clone, Copy)]
pub(crate) struct IndexingLimits<'a> {
    /// Its clock ends the quantum.
    pub host: &'a dyn Host,
    /// The end of the log that the lag bound allows.
    pub fetch_limit: Position,
}

pub(super) struct Indexer {
    pub step_bytes: usize,
    /// The time spent indexing since reads last had a turn.
    pub indexing_time: Duration,
    /// The same for all earlier quanta.
    pub total_time: Duration,
    /// The bytes indexed since the worker was last near the end of the log or had no long chain.
    catch_up_burst_bytes: usize,
    /// Their redo time.
    catch_up_burst_cost: Duration,
}

impl Indexer {
    pub fn new(step_bytes: usize) -> Self {
        Self {
            step_bytes,
            indexing_time: Duration::ZERO,
            total_time: Duration::ZERO,
            catch_up_burst_bytes: 0,
            catch_up_burst_cost: Duration::ZERO,
        }
    }

    pub fn is_quantum_exhausted(&self) -> bool {
        self.indexing_time > INDEXING_QUANTUM
    }

    pub fn start_quantum(&mut self) {
        self.total_time += std::mem::take(&mut self.indexing_time);
    }

    /// Indexes as much of a frame as the limits allow, and leaves the rest in `header` and
    /// `entries`. Returns whether the frame is finished.
    pub fn index_frame(
        &mut self,
        header: &mut RecordsHeader,
        entries: &mut Bytes,
        state: &mut SharedState,
        limits: IndexingLimits,
    ) -> Result<bool, SourceError> {
        state.log.saved = state.log.saved.max(header.saved);
        let (frame, received) =
            (RecordsFrame { header: *header, entries }, state.get_received_position());
        // The other source may have delivered the start of the frame.
        let mut remainder =
            if header.start < received { frame.split_at(received)?.1 } else { Some(frame) };
        while let Some(frame) = remainder.filter(|_| self.can_start_step(state)) {
            // With few shards, a frame can span more log than the lag bound.
            let max_end = frame.header.start + state.config.max_apply_lag.as_u64().div_ceil(4);
            let (step, rest) = split_step(frame, self.step_bytes, max_end)?;
            if !has_room_for_step(&step, state, limits) {
                break;
            }
            let start_time = limits.host.read_clock();
            self.index_step(step, state, start_time)?;
            self.indexing_time += limits.host.read_clock() - start_time;
            remainder = rest;
        }
        let Some(rest) = remainder else { return Ok(true) };
        *header = rest.header;
        entries.advance(entries.len() - rest.entries.len());
        Ok(false)
    }

    fn can_start_step(&mut self, state: &SharedState) -> bool {
        if self.catch_up_burst_bytes > MAX_CATCH_UP_BURST_BYTES
            || (self.catch_up_burst_cost > MAX_CATCH_UP_BURST_COST && !state.expects_peer_versions)
        {
            if state.store.has_urgent_work() {
                return false;
            }
            (self.catch_up_burst_bytes, self.catch_up_burst_cost) = Default::default();
        }
        !self.is_quantum_exhausted() && state.store.can_ingest()
    }

    fn index_step(
        &mut self,
        mut step: RecordsFrame,
        state: &mut SharedState,
        now: Instant,
    ) -> Result<(), SourceError> {
        let RecordsHeader { start, end, horizon, .. } = step.header;
        state.log.horizon = state.log.horizon.max(horizon);
        step.header.horizon = horizon.min(state.log.max_horizon);
        let earlier_cost_nanos = state.store.get_counters().indexed_cost_nanos;
        state.store.ingest(&step)?;
        self.catch_up_burst_cost += Duration::from_nanos(
            state.store.get_counters().indexed_cost_nanos - earlier_cost_nanos,
        );
        state.disk_space.charge_indexed_bytes(step.entries.len() as u64);
        state.log.last_frame_time = now;
        state.log.indexed_bytes += end.bytes_since(start);
        if state.readiness.advance_state(&state.store, state.log.saved, now) {
            tracing::info!(worker = state.id.index, received = %end, "caught up with the log");
        }
        self.catch_up_burst_bytes += step.entries.len();
        let own_share = step.entries.len() as f64 / end.bytes_since(start).max(1) as f64;
        if state.log.saved.bytes_since(end) as f64 * own_share < MAX_CATCH_UP_BURST_BYTES as f64 {
            self.catch_up_burst_bytes = 0;
            // The last 2 MiB can hold seconds of redo, for which the first reads would wait.
            if state.readiness != Readiness::CatchingUp {
                self.catch_up_burst_cost = Duration::ZERO;
            }
        }
        Ok(())
    }
}

/// Splits `frame` at `max_end`, or at the first change of position after `step_bytes` of entries if
/// that is earlier.
fn split_step(
    frame: RecordsFrame,
    step_bytes: usize,
    max_end: Position,
) -> Result<(RecordsFrame, Option<RecordsFrame>), DecodeError> {
    let (mut cursor, mut end) = (frame.entries, frame.header.start);
    while frame.entries.len() > step_bytes
        && !cursor.is_empty()
        && end < max_end.min(frame.header.end)
    {
        let (entries, later_entries) = frame.entries.split_at(frame.entries.len() - cursor.len());
        let (position, _) = decode_entry(&mut cursor)?;
        if entries.len() >= step_bytes && position > end {
            let first = RecordsFrame { header: RecordsHeader { end, ..frame.header }, entries };
            let header = RecordsHeader { start: end, ..frame.header };
            return Ok((first, Some(RecordsFrame { header, entries: later_entries })));
        }
        end = position;
    }
    frame.split_at(max_end)
}

fn has_room_for_step(step: &RecordsFrame, state: &SharedState, limits: IndexingLimits) -> bool {
    let positions = state.store.get_positions();
    // An empty frame carries the horizon, which frees memory. With nothing pending, waiting cannot
    // shorten the lag.
    let is_within_bounds = step.header.end <= positions.received
        || PlantedBug::IgnoreLagBound.is_active()
        || ((positions.applied == positions.received || step.header.end <= limits.fetch_limit)
            && has_memory(step, state, limits.host));
    // Truncations free disk space, so neither they nor the records before them wait for it.
    let budget = &state.disk_space.budget;
    let may_use_reserve = step.header.start < state.log.progress.truncation_end
        && step.entries.len() as u64 <= budget.truncation_reserve_bytes;
    is_within_bounds
        && (!budget.is_exhausted()
            || may_use_reserve
            || iter_changes(step.entries).all(|change| matches!(change, Change::Truncation(_))))
}

/// A full process waits for its history to expire. It then takes only steps that add no page to the
/// index, which leads it to a truncation that frees memory.
fn has_memory(step: &RecordsFrame, state: &SharedState, host: &dyn Host) -> bool {
    let (store, positions) = (&state.store, state.store.get_positions());
    if step.entries.is_empty() || !state.is_memory_full(host) {
        true
    } else if state.is_memory_exhausted(host) {
        positions.applied.min(positions.horizon) == positions.received
            && iter_changes(step.entries).all(|change| match change {
                Change::Record(page_id, _) => store.has_page(page_id),
                Change::Truncation(_) => true,
            })
    } else {
        positions.applied == positions.received
    }
}

fn iter_changes(mut entries: &[u8]) -> impl Iterator<Item = Change<'_>> {
    std::iter::from_fn(move || Some(decode_entry(&mut entries).ok()?.1))
}

#[cfg(test)]
mod tests {
    use surgepage_format::PageId;
    use surgepage_protocol::records::encode_record_entry;

    use super::*;

    #[test]
    fn steps_are_bounded_and_keep_the_entries_of_one_position_together() {
        let mut entries = Vec::new();
        for position in [10, 20, 20, 20, 30, 40, 90, 95] {
            encode_record_entry(&mut entries, PageId::default(), Position(position), &[]);
        }
        let entry_bytes = entries.len() / 8;
        let header = RecordsHeader { end: Position(100), ..RecordsHeader::default() };
        let (mut remainder, mut steps) =
            (Some(RecordsFrame { header, entries: &entries }), Vec::new());
        while let Some(frame) = remainder {
            let step;
            (step, remainder) =
                split_step(frame, 2 * entry_bytes, frame.header.start + 45).unwrap();
            steps.push((step.header.start.0, step.header.end.0, step.entries.len() / entry_bytes));
        }
        assert_eq!(steps, [(0, 20, 4), (20, 40, 2), (40, 85, 0), (85, 100, 2)]);
    }
}

//! The path of an append: deduplication, its writer's share, pushback, validation, and the log.
//!
//! A writer's appends stay in order through the queues, and each is checked again when it is
//! admitted, so only a writer's next sequence number ever enters the log.

mod batch_cost;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub(super) use surgepage_config::MAX_LOG_END;
use surgepage_controller::pushback::{
    Admission, BatchSize, TRUNCATION_RESERVE_BYTES, WriteLimiter, compute_index_charge,
};
use surgepage_format::{
    LogTail, PageId, Position, RecordFormat, RecordSink, Truncation, split_and_validate_batch,
};
use surgepage_protocol::control::log::{AnnounceBatch, DeclareLogTail};
use surgepage_protocol::message::{Append, Appended, MAX_EXEMPT_PREFIX_BYTES};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{ServiceError, WriterId};

use self::batch_cost::{CostlyPages, RedoLimiter, split_within_limit};
use super::conflicts::{ConflictChecker, ProposedLog};
use super::oversized_batches::{INDEX_SHORTAGE_TIMEOUT, OversizedBatches};
use super::proposer::Proposer;
use super::sessions::is_persistent_writer;
use super::writer_shares::{APPEND_OVERHEAD_BYTES, WriterShares};
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::{Batch, ControlCommand};
use crate::{Limits, Reply, RequestToken, Response};

/// The bound on appends that wait for replication to catch up.
const MAX_BACKLOG_BYTES: usize = 256 << 20;

const BACKLOG_RETRY_MICROS: u64 = 20_000;

pub(super) struct AppendAdmission {
    format: Arc<dyn RecordFormat>,
    /// The start of the log, unless imported pages precede it.
    empty_log_end: Option<Position>,
    window_bytes: usize,
    pub limiter: WriteLimiter<(RequestToken, Append)>,
    pub shares: WriterShares,
    pub oversized_batches: OversizedBatches,
    pub conflicts: ConflictChecker,
    redo_limiter: RedoLimiter,
    /// The appends that are queued in `limiter`.
    delayed_appends: BTreeSet<(WriterId, RequestToken)>,
    /// The appends that wait for room in the replication window.
    backlog: VecDeque<(RequestToken, Append)>,
    backlog_bytes: usize,
    /// The announced batch of each writer with delayed appends. It never enters the log.
    announced_batches: BTreeMap<WriterId, Append>,
    /// Refusals that depend on no uncommitted state.
    pub refusals: Vec<(RequestToken, Reply)>,
}

impl AppendAdmission {
    pub fn new(
        format: Arc<dyn RecordFormat>,
        empty_log_end: Option<Position>,
        limits: Limits,
        limiter: WriteLimiter<(RequestToken, Append)>,
        shares: WriterShares,
    ) -> Self {
        Self {
            conflicts: ConflictChecker::new(format.clone(), limits.cache_bytes / 2),
            format,
            empty_log_end,
            window_bytes: limits.window_bytes,
            limiter,
            shares,
            oversized_batches: OversizedBatches::default(),
            redo_limiter: RedoLimiter::default(),
            delayed_appends: BTreeSet::new(),
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            announced_batches: BTreeMap::new(),
            refusals: Vec::new(),
        }
    }

    pub fn enqueue_append(&mut self, token: RequestToken, append: Append, proposer: &mut Proposer) {
        if self.backlog_bytes < MAX_BACKLOG_BYTES {
            self.backlog_bytes += append.get_byte_count() + APPEND_OVERHEAD_BYTES;
            self.backlog.push_back((token, append));
        } else if let Ok(Some(appended)) = proposer.state.check_append(&append) {
            proposer.reply_after_commit(token, Ok(Response::Appended(appended)));
        } else {
            let reason = format!("{} bytes of appends await replication", self.backlog_bytes);
            let error = ServiceError::Pushback { retry_after_micros: BACKLOG_RETRY_MICROS, reason };
            self.refusals.push((token, Err(error)));
        }
    }

    /// Keeps the batch for the next [`Self::admit_appends`].
    pub fn announce_batch(&mut self, request: AnnounceBatch) -> Result<(), ServiceError> {
        let (writer, batch) =
            (request.writer, request.batch.decode().map_err(ServiceError::invalid)?);
        if self.has_delayed_append(writer) && batch.len() as u64 <= TRUNCATION_RESERVE_BYTES {
            let batch = batch.into();
            let append =
                Append { writer, sequence: 0, expected_start: None, condition: None, batch };
            self.announced_batches.insert(writer, append);
        }
        Ok(())
    }

    /// Proposes waiting appends while replication has room and pushback allows them.
    pub fn admit_appends(&mut self, proposer: &mut Proposer, consensus: &mut Consensus) {
        let now = consensus.get_time();
        if let Some(bytes_per_second) = self.limiter.get_throttled_rate() {
            self.shares.record_throttling(now, bytes_per_second);
        }
        while let Some((_, append)) = self.announced_batches.pop_first() {
            if self.count_exempt_page_records(&append, proposer).is_some() {
                // The batch is charged to the reserves when its writer submits it.
                let append = Append { batch: Default::default(), ..append };
                self.admit_from_reserve(consensus, &append, 0, proposer);
            }
            proposer.seal_full_entry(consensus);
        }
        while !(self.backlog.is_empty()
            && self.delayed_appends.is_empty()
            && self.shares.get_holding_count() == 0)
            && self.has_room(proposer, consensus)
        {
            match self.limiter.poll_admission(now, proposer.get_log_end()) {
                Some(Admission::Admitted((token, append))) => {
                    self.delayed_appends.remove(&(append.writer, token));
                    // A truncation may have removed its pages since it was measured.
                    if self.is_oversized(self.measure_batch(&append, proposer.get_log_end())) {
                        let error = ServiceError::Pushback {
                            retry_after_micros: BACKLOG_RETRY_MICROS,
                            reason: "the batch's new pages do not fit in an index".to_owned(),
                        };
                        self.refusals.push((token, Err(error)));
                    } else {
                        self.decide_append(consensus, token, &append, proposer);
                    }
                }
                Some(Admission::Refused((token, append), error)) => {
                    self.delayed_appends.remove(&(append.writer, token));
                    self.refusals.push((token, Err(error)));
                }
                None => {
                    if let Some((token, append)) = self.backlog.pop_front() {
                        self.backlog_bytes -= append.get_byte_count() + APPEND_OVERHEAD_BYTES;
                        self.route_append(token, append, proposer, consensus);
                    } else if !self.release_held_append(proposer, consensus) {
                        break;
                    }
                }
            }
            proposer.seal_full_entry(consensus);
        }
        while let Some((tokens, error)) = self.shares.evict_appends(now) {
            self.refusals.extend(tokens.into_iter().map(|token| (token, Err(error.clone()))));
        }
    }

    fn route_append(
        &mut self,
        token: RequestToken,
        append: Append,
        proposer: &mut Proposer,
        consensus: &Consensus,
    ) {
        self.shares.add_capped_session(consensus.get_time(), append.writer, &proposer.state);
        if self.shares.should_hold(consensus.get_time(), append.writer)
            && let Ok(None) | Err(ServiceError::OutOfSequence { .. }) =
                proposer.state.check_sequence(append.writer, append.sequence)
        {
            self.shares.hold_append(consensus.get_time(), token, append);
        } else {
            self.limit_append(token, append, proposer, consensus);
        }
    }

    /// Returns whether a held append could go on.
    fn release_held_append(&mut self, proposer: &mut Proposer, consensus: &Consensus) -> bool {
        let (now, log_end) = (consensus.get_time(), proposer.get_log_end());
        let is_ready = |writer| !self.has_delayed_append(writer);
        let Some(held) = self.shares.find_next_append(now, is_ready) else { return false };
        if held.is_bulk {
            let window_bytes =
                proposer.commit_latency.get_bulk_window_bytes(self.shares.get_holding_count());
            if log_end.bytes_since(consensus.log.get_commit().position) >= window_bytes
                || !self.limiter.try_admit_bulk(now, log_end, held.byte_count)
            {
                return false;
            }
        }
        let (token, append) = self.shares.release_append(&held);
        if held.is_bulk
            && !self.limiter.may_fill_index(held.byte_count)
            && !self.is_oversized(self.measure_batch(&append, log_end))
        {
            proposer.group_commit.record_append(now, held.writer);
            self.decide_append(consensus, token, &append, proposer);
        } else {
            self.limit_append(token, append, proposer, consensus);
        }
        true
    }

    fn has_delayed_append(&self, writer: WriterId) -> bool {
        let writer_range = (writer, RequestToken(0))..=(writer, RequestToken(u64::MAX));
        self.delayed_appends.range(writer_range).next().is_some()
    }

    /// Removes the token of every waiting append.
    pub fn take_waiting_tokens(self) -> impl Iterator<Item = RequestToken> {
        let delayed_tokens = self.delayed_appends.into_iter().map(|(_, token)| token);
        delayed_tokens
            .chain(self.shares.take_held_tokens())
            .chain(self.backlog.into_iter().map(|(token, _)| token))
    }

    fn has_room(&self, proposer: &Proposer, consensus: &Consensus) -> bool {
        let unsaved_bytes = proposer.get_log_end().bytes_since(consensus.log.get_commit().position);
        unsaved_bytes < self.window_bytes as u64
            && consensus.log.get_unsynced_bytes() < 4 * self.window_bytes
    }

    fn limit_append(
        &mut self,
        token: RequestToken,
        append: Append,
        proposer: &mut Proposer,
        consensus: &Consensus,
    ) {
        let (now, writer) = (consensus.get_time(), append.writer);
        proposer.group_commit.record_append(now, writer);
        let log_end = proposer.get_log_end();
        let delayed_size = match proposer.state.check_sequence(writer, append.sequence) {
            Ok(None) => {
                let size = self.measure_batch(&append, log_end);
                if let Err(error) = self.check_index_shortage(now, &append, size, proposer) {
                    return proposer.reply_after_commit(token, Err(error));
                }
                Some(size).filter(|size| !self.limiter.try_admit(now, log_end, *size))
            }
            Err(ServiceError::OutOfSequence { .. }) if self.has_delayed_append(writer) => {
                Some(self.measure_batch(&append, log_end))
            }
            Ok(Some(_)) | Err(_) => None,
        };
        if let Some(size) = delayed_size
            && !self.admit_truncation(consensus, &append, proposer)
        {
            self.delayed_appends.insert((writer, token));
            self.limiter.enqueue_append(now, writer, size, (token, append));
        } else {
            self.decide_append(consensus, token, &append, proposer);
        }
    }

    fn is_oversized(&self, size: BatchSize) -> bool {
        size.index_bytes > self.limiter.get_max_index_bytes()
    }

    /// Has the workers measure an oversized `append`, and fails once it has waited for their memory
    /// too long. The failure closes its session, so no delayed copy of it can be saved.
    ///
    /// A persistent writer keeps waiting, since the end of its session would stop its database.
    fn check_index_shortage(
        &mut self,
        now: Duration,
        append: &Append,
        size: BatchSize,
        proposer: &mut Proposer,
    ) -> Result<(), ServiceError> {
        let (writer, start) = (append.writer, get_split_start(append, proposer.get_log_end()));
        if !self.is_oversized(size)
            || self.oversized_batches.record_arrival(now, append, start) < INDEX_SHORTAGE_TIMEOUT
            || is_persistent_writer(&proposer.state, writer)
        {
            return Ok(());
        }
        self.oversized_batches.remove_batch(writer);
        proposer.propose_control(ControlCommand::CloseWriter(writer));
        let reason = format!(
            "session {writer} is closed, because the new pages of its batch need {} bytes of index, \
             and a page server has had only {} for {INDEX_SHORTAGE_TIMEOUT:?}; use smaller batches, \
             or raise memory_limit",
            size.index_bytes,
            self.limiter.get_max_index_bytes()
        );
        Err(ServiceError::Fenced { reason })
    }

    /// Parses the batch only if its length does not show that it fits in every index.
    fn measure_batch(&self, append: &Append, log_end: Position) -> BatchSize {
        let (byte_count, mut estimator) =
            (append.batch.len() as u64, self.limiter.create_index_estimator());
        let start = get_split_start(append, log_end);
        // An invalid batch never enters the log.
        let is_measured = (self.format.has_compact_records()
            || self.limiter.may_fill_index(byte_count))
            && split_within_limit(&*self.format, start, &append.batch, &mut estimator).is_ok();
        let peak_bytes = if is_measured { estimator.get_peak_bytes() } else { 0 };
        let measured_bytes = self.oversized_batches.find_index_bytes(append);
        BatchSize { byte_count, index_bytes: peak_bytes.min(measured_bytes.unwrap_or(u64::MAX)) }
    }

    /// Returns whether `append` is exempt from a limit on the space that it frees. If so, its
    /// writer's delayed appends have been decided.
    fn admit_truncation(
        &mut self,
        consensus: &Consensus,
        append: &Append,
        proposer: &mut Proposer,
    ) -> bool {
        self.count_exempt_page_records(append, proposer)
            .is_some_and(|count| self.admit_from_reserve(consensus, append, count, proposer))
    }

    /// Returns the page record count of `append`, or `None` if it may not use the reserves.
    fn count_exempt_page_records(&self, append: &Append, proposer: &Proposer) -> Option<u64> {
        let (log_end, byte_count) = (proposer.get_log_end(), append.batch.len() as u64);
        // PostgreSQL sends nothing before its last flush is saved, so any may lead to a truncation.
        let may_precede_truncation = is_persistent_writer(&proposer.state, append.writer)
            && self.limiter.is_stopped_until_truncation();
        let max_bytes =
            if may_precede_truncation { MAX_EXEMPT_PREFIX_BYTES } else { TRUNCATION_RESERVE_BYTES };
        if byte_count > max_bytes || !self.limiter.has_space_shortage(log_end) {
            return None;
        }
        let (start, mut contents) = (get_split_start(append, log_end), BatchContents::default());
        let result = split_within_limit(&*self.format, start, &append.batch, &mut contents);
        let BatchContents { has_truncations, page_record_count } = contents;
        (result.is_ok() && (has_truncations || may_precede_truncation)).then_some(page_record_count)
    }

    /// Charges `append` and its writer's delayed appends to the reserves, and decides the latter.
    /// Returns whether they fit.
    fn admit_from_reserve(
        &mut self,
        consensus: &Consensus,
        append: &Append,
        page_record_count: u64,
        proposer: &mut Proposer,
    ) -> bool {
        let (log_end, byte_count) = (proposer.get_log_end(), append.batch.len() as u64);
        let Some(charge_bytes) = self.check_index_budget(append, log_end) else { return false };
        let Some(earlier_appends) = self.limiter.try_admit_truncation(
            consensus.get_time(),
            log_end,
            append.writer,
            byte_count,
            page_record_count > 0,
        ) else {
            return false;
        };
        self.limiter.charge_index_budget(charge_bytes);
        // It precedes the batches, so every later leader that has the truncation knows its end.
        let annotation = Annotation::TruncationEnd(self.limiter.get_truncation_end());
        proposer.propose_control(ControlCommand::Annotate(annotation));
        for (token, earlier_append) in earlier_appends {
            self.delayed_appends.remove(&(append.writer, token));
            self.decide_append(consensus, token, &earlier_append, proposer);
        }
        true
    }

    /// Returns the index charge of `append` and its writer's queued appends, or `None` if it exceeds
    /// the budget.
    fn check_index_budget(&self, append: &Append, log_end: Position) -> Option<u64> {
        let Some(budget_bytes) = self.limiter.get_index_budget(log_end) else { return Some(0) };
        let queued_appends =
            self.limiter.iter_queued_appends(append.writer).map(|(_, queued)| queued);
        let (mut end, mut charge_bytes) = (log_end, 0);
        for Append { expected_start, batch, .. } in queued_appends.chain([append]) {
            let (start, byte_count) = (expected_start.unwrap_or(end), batch.len() as u64);
            end = end + byte_count;
            // The limiter would refuse this much, so it is not worth parsing.
            if end.bytes_since(log_end) > MAX_EXEMPT_PREFIX_BYTES + TRUNCATION_RESERVE_BYTES {
                return None;
            }
            let mut contents = BatchContents::default();
            // An invalid batch never enters the log.
            if split_within_limit(&*self.format, start.min(MAX_LOG_END), batch, &mut contents)
                .is_ok()
            {
                charge_bytes += compute_index_charge(byte_count, contents.page_record_count);
            }
            if charge_bytes > budget_bytes {
                return None;
            }
        }
        Some(charge_bytes)
    }

    fn decide_append(
        &mut self,
        consensus: &Consensus,
        token: RequestToken,
        append: &Append,
        proposer: &mut Proposer,
    ) {
        match self.propose_append(consensus, append, proposer) {
            Err(error @ ServiceError::OutOfSequence { .. }) => {
                self.refusals.push((token, Err(error)))
            }
            Err(error @ ServiceError::Fenced { .. })
                if proposer.state.is_unverifiable_resend(append) =>
            {
                proposer.propose_control(ControlCommand::CloseWriter(append.writer));
                proposer.reply_after_commit(token, Err(error))
            }
            result => proposer.reply_after_commit(token, result.map(Response::Appended)),
        }
    }

    /// Fails if `append` has a condition that does not hold. A conflict enters the log as an empty
    /// batch, so no other copy of the append is ever saved.
    fn check_condition(
        &mut self,
        consensus: &Consensus,
        append: &Append,
        batch: &Batch,
        proposer: &mut Proposer,
    ) -> Result<(), ServiceError> {
        let Some(condition) = &append.condition else { return Ok(()) };
        let (now, was_refused) = (consensus.get_time(), proposer.state.was_refused(append));
        let log = ProposedLog { sealed: &consensus.log, proposer };
        let is_final = was_refused && !PlantedBug::ForgetConflicts.is_active();
        let result = self.conflicts.find_conflict(now, log, batch, condition, is_final);
        let Some(conflict) = result.map_err(ServiceError::invalid)? else { return Ok(()) };
        if !was_refused {
            proposer.propose_batch(&Batch { records: &[], ..*batch });
        }
        Err(ServiceError::Conflict(conflict))
    }

    fn propose_append(
        &mut self,
        consensus: &Consensus,
        append: &Append,
        proposer: &mut Proposer,
    ) -> Result<Appended, ServiceError> {
        let &Append { writer, sequence, expected_start, .. } = append;
        let (now, start) = (consensus.get_time(), proposer.get_log_end());
        let mut costly_pages = CostlyPages::default();
        if !proposer.state.was_refused(append) {
            if let Some(original_result) = proposer.state.check_append(append)? {
                return Ok(original_result);
            }
            if let Some(expected_start) = expected_start.filter(|expected| *expected != start) {
                return Err(ServiceError::PositionMismatch { expected_start, log_end: start });
            }
            if !append.batch.is_empty() {
                costly_pages =
                    self.redo_limiter.check_batch(now, &*self.format, start, &append.batch)?;
            }
        }
        let batch = Batch { writer, sequence, start, records: &append.batch };
        self.check_condition(consensus, append, &batch, proposer)?;
        if batch.records.is_empty() {
            proposer.propose_batch(&batch);
            return Ok(Appended { start, end: start });
        }
        if batch.get_end() > MAX_LOG_END {
            return Err(ServiceError::invalid(format!("the log cannot end past {MAX_LOG_END}")));
        }
        let tail = match proposer.state.get_annotations().tail {
            Some((end, state)) if end == start => LogTail::Known(state),
            _ if self.empty_log_end == Some(start) => LogTail::Empty,
            _ => LogTail::Unknown,
        };
        let growth = self.limiter.get_index_growth_mut();
        let result = split_and_validate_batch(&*self.format, tail, start, batch.records, growth);
        growth.finish_batch(result.is_ok().then(|| batch.get_end()));
        let tail_state = result.map_err(ServiceError::invalid)?;
        proposer.propose_batch(&batch);
        self.conflicts.record_batch(&batch, append.condition.is_some());
        self.oversized_batches.remove_batch(writer);
        self.redo_limiter.record_batch(now, costly_pages);
        if let Some(state) = tail_state {
            let annotation = Annotation::Tail(batch.get_end(), state);
            proposer.propose_control(ControlCommand::Annotate(annotation));
        }
        let replicated_bytes = proposer.state.get_annotations().memory_headroom;
        if let Some(byte_count) = self.limiter.find_headroom_update(replicated_bytes) {
            proposer
                .propose_control(ControlCommand::Annotate(Annotation::MemoryHeadroom(byte_count)));
        }
        self.shares.record_batch(now, writer, append.batch.len() as u64, &proposer.state);
        Ok(Appended { start, end: batch.get_end() })
    }
}

/// Takes a writer's statement of the tail, if the log ends at its position and has no state for that.
pub(super) fn declare_log_tail(
    DeclareLogTail { writer, position, state }: DeclareLogTail,
    proposer: &mut Proposer,
) -> Result<(), ServiceError> {
    if !proposer.state.may_append(writer) {
        return Err(ServiceError::Fenced { reason: format!("session {writer} may not append") });
    }
    let known_end = proposer.state.get_annotations().tail.map(|(end, _)| end);
    if position == proposer.get_log_end() && known_end != Some(position) {
        proposer.propose_control(ControlCommand::Annotate(Annotation::Tail(position, state)));
    }
    Ok(())
}

/// Returns the position at which `append` is parsed before its admission.
fn get_split_start(append: &Append, log_end: Position) -> Position {
    append.expected_start.unwrap_or(log_end).min(MAX_LOG_END)
}

#[derive(Default)]
struct BatchContents {
    page_record_count: u64,
    has_truncations: bool,
}

impl RecordSink for BatchContents {
    fn push_record(&mut self, _page_id: PageId, _position: Position, _payload_parts: &[&[u8]]) {
        self.page_record_count += 1;
    }

    fn push_truncation(&mut self, _position: Position, _truncation: Truncation) {
        self.has_truncations = true;
    }
}

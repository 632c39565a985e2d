//! Feeds a worker's store from the log replicas.
//!
//! The primary source always has a subscription. The standby has one only while the primary is
//! behind a waiting read or the leader, and then each record is indexed from the source that
//! delivers it first.
//!
//! Every subscription starts at the store's received position, and the store checks each frame's
//! range and shards, so no change of source can skip or repeat a record. Only the primary changes
//! the worker's lineage, and the standby's frames count only while its lineage is the same.

mod event;
mod health;
mod hedging;
mod indexing;
mod partial_frames;
mod scan;
mod selection;
mod source;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use surgepage_format::Position;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::{ReplicaId, ServiceError};

pub use self::event::{LogEvent, SubscriptionMessage};
pub use self::health::SourceClass;
use self::hedging::{HedgePolicy, MIN_DELAY};
pub use self::indexing::INDEX_STEP_BYTES;
use self::indexing::Indexer;
pub(crate) use self::indexing::IndexingLimits;
use self::scan::QueueScan;
use self::selection::{SourceRole, Sources};
use self::source::{Source, SourceError};
use crate::output::{Call, PendingCall, SourceId, SubscriptionId};
use crate::readiness::Readiness;
use crate::reads::ReadQueue;
use crate::state::SharedState;

/// How often the sources are checked. Timeouts count checks, so a pause of this process is no timeout.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct LogFollower {
    sources: Sources,
    hedge_policy: HedgePolicy,
    indexer: Indexer,
    /// The unfinished messages, in the order of their arrival.
    messages: VecDeque<(SubscriptionId, SubscriptionMessage)>,
    /// While there is one, messages are received although earlier ones are unfinished.
    scan: Option<QueueScan>,
    /// A lineage that the worker adopts once it is durable. Every message waits for that.
    unsaved_lineage: Option<(Lineage, PendingCall<()>)>,
    /// Whether messages may have waited for this worker before the turn. A source then seems slower
    /// than it is, so it is neither hedged nor replaced.
    is_backlogged: bool,
    next_check_time: Instant,
    /// The log bytes that the standby source delivered before the primary.
    pub standby_bytes: u64,
}

impl LogFollower {
    pub fn new(index_step_bytes: usize, now: Instant) -> Self {
        Self {
            sources: Sources::default(),
            hedge_policy: HedgePolicy::new(now),
            indexer: Indexer::new(index_step_bytes),
            messages: VecDeque::new(),
            scan: None,
            unsaved_lineage: None,
            is_backlogged: false,
            next_check_time: now,
            standby_bytes: 0,
        }
    }

    pub fn get_indexing_time(&self) -> Duration {
        self.indexer.total_time
    }

    pub fn set_replica_class(&mut self, replica: ReplicaId, class: SourceClass) {
        self.sources.health.0.insert(replica, class);
    }

    #[inline]
    pub fn can_accept_message(&self) -> bool {
        (self.messages.is_empty() || self.scan.is_some()) && !self.indexer.is_quantum_exhausted()
    }

    pub fn handle_event(
        &mut self,
        source: SourceId,
        event: LogEvent,
        state: &mut SharedState,
        limits: IndexingLimits,
    ) {
        let Some((role, source)) = self.sources.find_source(source) else { return };
        match event {
            LogEvent::Connected => {
                tracing::debug!(replica = %source.replica, "connected to a log source");
                self.sources.finish_connecting(state, limits.host.read_clock());
            }
            LogEvent::Congested => source.record_message(),
            LogEvent::Failed(reason) => self.sources.replace_source(
                role,
                &SourceError::Io(reason),
                state,
                limits.host.read_clock(),
            ),
            LogEvent::Message(subscription, message) => {
                source.record_message();
                let message = (subscription, message);
                if let Some(scan) = self.scan.take() {
                    let start_time = limits.host.read_clock();
                    self.scan = scan.add_message(&message, state);
                    self.indexer.indexing_time += limits.host.read_clock() - start_time;
                    return self.messages.push_back(message);
                }
                self.messages.push_back(message);
                self.process_messages(state, limits);
            }
        }
    }

    /// Uses the rest of the indexing quantum, and keeps the subscriptions current. Returns whether
    /// the next turn should follow at once.
    pub fn run_turn(
        &mut self,
        state: &mut SharedState,
        reads: &ReadQueue,
        limits: IndexingLimits,
        now: Instant,
    ) -> bool {
        self.is_backlogged = !self.messages.is_empty() || self.indexer.is_quantum_exhausted();
        let previous_received = state.get_received_position();
        let has_worked = self.is_backlogged && {
            self.process_messages(state, limits);
            self.messages.is_empty()
                || self.indexer.is_quantum_exhausted()
                || state.get_received_position() > previous_received
        };
        self.indexer.start_quantum();
        self.hedge_policy.last_frame_time = state.log.last_frame_time;
        self.update_lookahead(state, reads);
        if now >= self.next_check_time {
            self.next_check_time = now + CHECK_INTERVAL;
            self.check_sources(state, now);
        }
        self.update_subscriptions(state);
        if self.find_hedge_time(reads).is_some_and(|time| time <= now) {
            self.start_hedge(state, now);
        } else if self.has_primary_overtaken_hedge(state, reads, now) {
            self.end_hedge(state, now);
        }
        has_worked
    }

    pub fn get_deadline(&self, reads: &ReadQueue) -> Instant {
        self.find_hedge_time(reads)
            .map_or(self.next_check_time, |time| time.min(self.next_check_time))
    }

    /// Returns, once, that the store can never catch up because the log is trimmed past it.
    pub fn take_trimmed_majority(&mut self, replica_count: usize) -> bool {
        self.sources.take_trimmed_majority(replica_count)
    }

    fn update_lookahead(&mut self, state: &mut SharedState, reads: &ReadQueue) {
        let Some(first_message) = self.messages.front() else {
            return (self.scan, state.log.lookahead) = (None, None);
        };
        if state.log.lookahead.is_none()
            && reads.find_wait_start(state.get_received_position()).is_some()
            && let Some(Source { subscription: Some(primary), .. }) = &self.sources.primary
            && let Some(scan) =
                QueueScan::start(first_message, primary, self.indexer.step_bytes, state)
        {
            self.scan = self
                .messages
                .iter()
                .try_fold(scan, |scan, message| scan.add_message(message, state));
        }
    }

    fn update_subscriptions(&mut self, state: &mut SharedState) {
        let Some(primary) = &mut self.sources.primary else { return };
        let generation = state.log.subscription_generation;
        if primary.subscription.as_ref().is_some_and(|own| own.generation == generation) {
            return;
        }
        if let Some(standby) = &mut self.sources.standby {
            standby.cancel_subscription(&mut state.outbox);
        }
        if state.log.is_paused {
            primary.cancel_subscription(&mut state.outbox);
        } else {
            primary.start_subscription(state);
        }
    }

    fn process_messages(&mut self, state: &mut SharedState, limits: IndexingLimits) {
        if let Some((lineage, call)) = &mut self.unsaved_lineage {
            match call.take_result() {
                None => return,
                Some(Ok(())) => state.log.lineage = std::mem::take(lineage),
                Some(Err(error)) => {
                    state.disk_space.is_reserve_needed = true;
                    let (error, now) = (SourceError::Io(error.0), limits.host.read_clock());
                    self.sources.replace_source(SourceRole::Primary, &error, state, now);
                }
            }
            self.unsaved_lineage = None;
        }
        while let Some((id, mut message)) = self.messages.pop_front() {
            let generation = state.log.subscription_generation;
            let Some((role, source)) = self.sources.find_subscriber(id, generation) else {
                continue;
            };
            let subscription = source.subscription.as_mut().expect("the source was found by it");
            if let SubscriptionMessage::Reply(Ok(lineage)) = &message
                && state.has_initial_pages_of_other_log(lineage)
            {
                let reason = "the store's initial pages are those of another log".to_owned();
                message = SubscriptionMessage::Reply(Err(ServiceError::Fenced { reason }));
            }
            // A replica that lags accepts any start in its last term, and may then learn that the
            // term had ended earlier. The next subscription lets a replica decide.
            if let SubscriptionMessage::Reply(Ok(lineage)) = &message
                && role == SourceRole::Primary
                && let Some(origin) = state.find_received_origin()
                && !lineage.contains_history(state.get_received_position(), origin)
            {
                let error = ServiceError::unavailable("the received position has another origin");
                message = SubscriptionMessage::Reply(Err(error));
            }
            // A forced recovery from that replica needs the later terms, which have replaced its tail.
            if let SubscriptionMessage::Reply(Ok(lineage)) = &mut message
                && state.log.lineage.supersedes(lineage)
            {
                lineage.clone_from(&state.log.lineage);
            }
            let is_finished = match &mut message {
                SubscriptionMessage::Reply(Ok(lineage))
                    if role == SourceRole::Primary && *lineage != state.log.lineage =>
                {
                    let call = state.outbox.start_call(Call::SaveLineage(lineage.clone()));
                    self.unsaved_lineage = Some((lineage.clone(), call));
                    Ok(false)
                }
                SubscriptionMessage::Reply(Ok(lineage)) => {
                    subscription.lineage = Some(std::mem::take(lineage));
                    Ok(true)
                }
                SubscriptionMessage::Reply(Err(error)) => {
                    if let (SourceRole::Primary, ServiceError::Fenced { reason }) = (role, &*error)
                    {
                        mark_as_diverged(state, reason);
                    }
                    Err(error.clone().into())
                }
                SubscriptionMessage::Records(header, entries) => {
                    (source.saved, subscription.position) = (header.saved, header.end);
                    // A replica that is behind the subscription's start may not know its term.
                    state.log.is_lineage_current |=
                        role == SourceRole::Primary && header.saved >= header.start;
                    let join_start = (RecordsFrame { header: *header, entries })
                        .is_partial()
                        .then(|| limits.host.read_clock());
                    let result =
                        subscription.partial_frames.join_frame(*header, entries, &mut state.store);
                    if let Some(start) = join_start {
                        self.indexer.indexing_time += limits.host.read_clock() - start;
                    }
                    if let Err(error) = result {
                        Err(error.into())
                    } else if role == SourceRole::Primary {
                        self.indexer.index_frame(header, entries, state, limits)
                    } else {
                        self.index_standby_frame(header, entries, state, limits)
                    }
                }
            };
            match is_finished {
                Ok(true) => {}
                Ok(false) => return self.messages.push_front((id, message)),
                Err(error) => {
                    self.sources.replace_source(role, &error, state, limits.host.read_clock())
                }
            }
        }
    }

    fn index_standby_frame(
        &mut self,
        header: &mut RecordsHeader,
        entries: &mut Bytes,
        state: &mut SharedState,
        limits: IndexingLimits,
    ) -> Result<bool, SourceError> {
        let standby = self.sources.standby.as_ref().expect("it yielded the frame");
        let primary_lineage = self.sources.primary.as_ref().and_then(Source::get_lineage);
        if primary_lineage.is_none() || standby.get_lineage() != primary_lineage {
            self.end_hedge(state, limits.host.read_clock());
            return Ok(true);
        }
        let previous_received = state.get_received_position();
        let is_finished = self.indexer.index_frame(header, entries, state, limits)?;
        let byte_count = state.get_received_position().bytes_since(previous_received);
        if byte_count > 0 {
            self.hedge_policy.record_delivery();
            self.standby_bytes += byte_count;
        }
        Ok(is_finished)
    }

    fn check_sources(&mut self, state: &mut SharedState, now: Instant) {
        self.sources.update_selection(state, now);
        self.update_hedge(state, now);
        let failure_count = self.sources.get_failure_count();
        let standby_position =
            self.sources.standby.as_ref().map_or(Position(0), Source::get_delivered_position);
        if let Some(primary) = &mut self.sources.primary
            && primary.subscription.is_some()
            && !self.is_backlogged
            && let Err(error) =
                primary.check_progress(state.log.saved, standby_position, failure_count)
        {
            self.sources.replace_source(SourceRole::Primary, &error, state, now);
        }
    }

    /// Returns the position after which a waiting read starts a hedge, if one can start. Up to
    /// there the primary has the log, and a second stream of it would only add load.
    fn get_min_hedged_position(&self) -> Option<Position> {
        let (primary, standby) = (self.sources.primary.as_ref()?, self.sources.standby.as_ref()?);
        (primary.get_lineage().is_some() && standby.subscription.is_none() && !self.is_backlogged)
            .then_some(primary.saved)
    }

    /// Returns when a waiting read starts a hedge, if one will.
    fn find_hedge_time(&self, reads: &ReadQueue) -> Option<Instant> {
        let wait_start = reads.find_wait_start(self.get_min_hedged_position()?)?;
        Some(self.hedge_policy.get_start_time(wait_start))
    }

    /// Returns whether a hedge runs that no longer helps. Ending it before the next check relieves
    /// the replicas when all of them are slow.
    fn has_primary_overtaken_hedge(
        &self,
        state: &SharedState,
        reads: &ReadQueue,
        now: Instant,
    ) -> bool {
        let Sources { primary: Some(primary), standby: Some(standby), .. } = &self.sources else {
            return false;
        };
        standby.subscription.is_some()
            && !primary.is_behind_leader()
            && primary.get_delivered_position() >= state.get_received_position()
            && reads.find_wait_start(primary.saved).is_none_or(|start| now - start < MIN_DELAY)
    }

    /// Starts a hedge if the primary is behind the leader, and ends one once it has caught up.
    fn update_hedge(&mut self, state: &mut SharedState, now: Instant) {
        let received = state.get_received_position();
        let can_start = self.hedge_policy.can_start_hedge(now)
            && self.get_min_hedged_position().is_some_and(|position| position <= received);
        let Sources { primary: Some(primary), standby: Some(standby), .. } = &mut self.sources
        else {
            return;
        };
        // A hedge that ended before its reply would be repeated, each time with the same log.
        let can_end = standby.get_lineage().is_some() && self.hedge_policy.can_end_hedge(now);
        if can_start && primary.is_behind_leader() {
            self.start_hedge(state, now);
        } else if can_end && self.hedge_policy.is_hedge_overdue(now) && primary.is_behind_leader() {
            // Closing the connection also discards the frames that the replica has queued.
            self.sources.close_source(SourceRole::Standby, &mut state.outbox);
            self.hedge_policy.record_overdue_hedge(now);
        } else if can_end && primary.get_delivered_position() >= received {
            self.end_hedge(state, now);
        } else if can_end && self.hedge_policy.is_budget_exhausted(now) {
            self.end_hedge(state, now);
            // The standby was ahead at every check. After a recent failure, a change may be flapping.
            if self.sources.get_failure_count() == 0 {
                self.sources.replace_source(SourceRole::Primary, &SourceError::Lagging, state, now);
            }
        }
    }

    fn start_hedge(&mut self, state: &mut SharedState, now: Instant) {
        self.sources.standby.as_mut().expect("a hedge needs a standby").start_subscription(state);
        self.hedge_policy.record_hedge_start(now);
    }

    fn end_hedge(&mut self, state: &mut SharedState, now: Instant) {
        let standby = self.sources.standby.as_mut().expect("a hedge needs a standby");
        standby.cancel_subscription(&mut state.outbox);
        self.hedge_policy.record_hedge_end(now);
    }
}

fn mark_as_diverged(state: &mut SharedState, reason: &str) {
    if std::mem::replace(&mut state.readiness, Readiness::Diverged) != Readiness::Diverged {
        tracing::error!(
            worker = state.id.index,
            reason,
            "refusing all reads; keep the files of this page server, and run `surgepage status`"
        );
    }
}

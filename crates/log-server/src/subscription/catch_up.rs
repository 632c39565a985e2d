//! Feeds the subscribers that are behind, from memory, the segments or the archive.
//!
//! Reading and splitting the log costs the same for one subscriber as for a thousand, so those at
//! nearby positions form a cohort that does it once. A cohort starts at its lowest position, which
//! merges its members. Cohorts are formed again after each step, without the subscribers whose
//! sockets are full, so a slow subscriber holds up nobody. Subscribers of trimmed log have cohorts
//! of their own, so a slow archive holds up only them.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_log::entry::Entry;
use surgepage_log::fanout::{Fanout, Subscriber};
use surgepage_log::storage::ReadError;
use surgepage_protocol::ServiceError;
use tokio::sync::mpsc;
use tokio::task::{self, JoinSet};

use super::live::MAX_JOIN_GAP_BYTES;
use super::memory_limit::defer_clients;
use super::partitions::join_partitions;
use super::read_ahead::SequentialReader;
use super::{
    HEARTBEAT_INTERVAL, Subscribers, Target, convert_split_error, create_fanout, end_subscriptions,
    get_queue_limit, update_progress,
};
use crate::LogHandle;

/// The largest distance between neighbouring members of a cohort.
const MAX_MEMBER_GAP_BYTES: u64 = 128 << 20;

const STEP_DURATION: Duration = Duration::from_millis(20);

/// How often the sockets of waiting subscribers are checked.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(2);

const MAX_IDLE_READERS: usize = 4;

pub(super) struct CatchUp {
    handle: LogHandle,
    waiting: Subscribers,
    steps: JoinSet<(Subscribers, SequentialReader)>,
    /// The readers that have read ahead for a waiting subscriber, newest first.
    idle_readers: Vec<SequentialReader>,
    /// The positions of each running step's members when it started.
    step_ranges: HashMap<task::Id, RangeInclusive<Position>>,
}

impl CatchUp {
    pub fn new(handle: LogHandle) -> Self {
        let (waiting, steps, idle_readers, step_ranges) = Default::default();
        Self { handle, waiting, steps, idle_readers, step_ranges }
    }

    pub async fn feed_subscribers(mut self, mut receiver: mpsc::UnboundedReceiver<Subscribers>) {
        let mut heartbeat_time = Instant::now();
        loop {
            tokio::select! {
                Some(subscribers) = receiver.recv() => self.waiting.extend(subscribers),
                Some(Ok((id, (subscribers, reader)))) = self.steps.join_next_with_id() => {
                    self.step_ranges.remove(&id);
                    self.idle_readers.insert(0, reader);
                    self.waiting.extend(subscribers);
                }
                () = tokio::time::sleep(QUEUE_POLL_INTERVAL), if !self.waiting.is_empty() => {}
                else => return,
            }
            if heartbeat_time.elapsed() >= HEARTBEAT_INTERVAL {
                heartbeat_time = Instant::now();
                self.send_heartbeats();
            }
            self.start_steps();
        }
    }

    /// Sends an empty frame to the clients that wait for room, which take silence for a failure.
    fn send_heartbeats(&mut self) {
        let queue_limit = get_queue_limit(&self.handle);
        let deferred =
            Vec::from_iter(self.waiting.extract_if(.., |Subscriber { target, .. }| {
                target.has_drained(queue_limit) && !target.has_room()
            }));
        if !deferred.is_empty() {
            let mut fanout = create_fanout(&self.handle, Position::MAX, deferred);
            update_progress(&self.handle, &mut fanout);
            fanout.send_frames(true);
            self.waiting.extend(fanout.remove_subscribers(|_| true));
        }
    }

    fn start_steps(&mut self) {
        self.waiting.retain(|subscriber| !subscriber.target.is_closed());
        let queue_limit = get_queue_limit(&self.handle);
        let ready = self.waiting.extract_if(.., |Subscriber { target, .. }| {
            target.has_drained(queue_limit) && target.has_room()
        });
        let trimmed = get_trimmed_position(&self.handle);
        for cohort in form_cohorts(ready.collect(), trimmed) {
            let range =
                cohort[0].get_sent_position()..=cohort[cohort.len() - 1].get_sent_position();
            let is_near = |other: &RangeInclusive<Position>| {
                (*other.start() < trimmed) == (*range.start() < trimmed)
                    && *other.start() <= *range.end() + MAX_MEMBER_GAP_BYTES
                    && *range.start() <= *other.end() + MAX_MEMBER_GAP_BYTES
            };
            if self.step_ranges.values().any(is_near) {
                // The two merge when that step ends.
                self.waiting.extend(cohort);
            } else {
                let is_matching =
                    |reader: &mut SequentialReader| reader.has_read_ahead(*range.start());
                let mut reader =
                    self.idle_readers.extract_if(.., is_matching).next().unwrap_or_default();
                let handle = self.handle.clone();
                let step = async move { (run_step(handle, cohort, &mut reader).await, reader) };
                self.step_ranges.insert(self.steps.spawn(step).id(), range);
            }
        }
        self.idle_readers.retain(|reader| {
            self.waiting
                .iter()
                .any(|subscriber| reader.has_read_ahead(subscriber.get_sent_position()))
        });
        self.idle_readers.truncate(MAX_IDLE_READERS);
    }
}

fn get_trimmed_position(handle: &LogHandle) -> Position {
    handle.0.storage.get_log_start().position
}

fn form_cohorts(mut subscribers: Subscribers, trimmed: Position) -> Vec<Subscribers> {
    subscribers.sort_by_key(Subscriber::get_sent_position);
    let (mut cohorts, mut previous) = (Vec::<Subscribers>::new(), Position(0));
    for subscriber in subscribers {
        let position = subscriber.get_sent_position();
        match cohorts.last_mut() {
            Some(cohort)
                if position.bytes_since(previous) <= MAX_MEMBER_GAP_BYTES
                    && (position < trimmed) == (previous < trimmed) =>
            {
                cohort.push(subscriber)
            }
            _ => cohorts.push(vec![subscriber]),
        }
        previous = position;
    }
    cohorts
}

/// Advances `cohort` for a short time, and returns the members that are still behind.
async fn run_step(
    handle: LogHandle,
    mut cohort: Subscribers,
    reader: &mut SequentialReader,
) -> Subscribers {
    let cohort_end = cohort[cohort.len() - 1].get_sent_position();
    cohort.iter_mut().for_each(|subscriber| subscriber.target.deferred_bytes = 0);
    let (mut fanout, mut deferred) = (create_fanout(&handle, Position::MAX, cohort), Vec::new());
    let (start_time, saved) = (Instant::now(), handle.watch_saved_position());
    let queue_limit = get_queue_limit(&handle);
    let has_caught_up = loop {
        if let Err(error) =
            push_next_batches(&handle, reader, &mut fanout, &mut deferred, cohort_end).await
        {
            deferred.extend(end_failed_subscriptions(fanout, &error));
            return deferred;
        }
        let has_caught_up =
            saved.borrow().bytes_since(fanout.get_position()) < MAX_JOIN_GAP_BYTES / 4;
        let has_full_queue = fanout.iterate_targets().any(|target| target.is_full(queue_limit));
        if has_caught_up || has_full_queue || start_time.elapsed() >= STEP_DURATION {
            break has_caught_up;
        }
        task::yield_now().await;
    };
    fanout.send_frames(true);
    let mut subscribers = fanout.remove_subscribers(|_| true);
    if has_caught_up {
        join_partitions(std::mem::take(&mut subscribers)).await;
    }
    subscribers.extend(deferred);
    subscribers
}

async fn push_next_batches(
    handle: &LogHandle,
    reader: &mut SequentialReader,
    fanout: &mut Fanout<Target>,
    deferred: &mut Subscribers,
    cohort_end: Position,
) -> Result<(), ServiceError> {
    let position = fanout.get_position();
    let entries = reader.read_entries(handle, position).await;
    update_progress(handle, fanout);
    match entries {
        Err(ReadError::Trimmed { log_start }) if handle.get_config().no_archive => {
            Err(ServiceError::TooOld { requested: position, oldest_readable: log_start.position })
        }
        Err(ReadError::Trimmed { log_start }) => {
            let trimmed = get_trimmed_position(handle);
            if position < trimmed && cohort_end >= trimmed {
                // The log was trimmed during the step. The cohort splits when the step ends.
                return Ok(());
            }
            push_archived_batches(handle, fanout, deferred, log_start.position).await
        }
        entries => {
            let entries = entries?;
            deferred.extend(defer_clients(fanout, entries.iter().map(Entry::get_byte_count).sum()));
            fanout.push_entries(&entries).map_err(convert_split_error)
        }
    }
}

async fn push_archived_batches(
    handle: &LogHandle,
    fanout: &mut Fanout<Target>,
    deferred: &mut Subscribers,
    trimmed: Position,
) -> Result<(), ServiceError> {
    let mut download = pin!(handle.0.archive.read_batches(fanout.get_position(), trimmed));
    let batches = loop {
        match tokio::time::timeout(HEARTBEAT_INTERVAL, &mut download).await {
            Ok(result) => break result?,
            Err(_) => fanout.send_frames(true),
        }
    };
    let mut bytes_since_yield = 0;
    for batch in batches {
        bytes_since_yield += batch.bytes.len();
        deferred.extend(defer_clients(fanout, batch.bytes.len()));
        fanout.push_batch(batch.start, &batch.bytes).map_err(convert_split_error)?;
        if bytes_since_yield >= 256 << 10 {
            bytes_since_yield = 0;
            task::yield_now().await;
        }
    }
    Ok(())
}

/// Ends the subscriptions that needed the failed read, and returns those that are past it.
fn end_failed_subscriptions(mut fanout: Fanout<Target>, error: &ServiceError) -> Subscribers {
    if matches!(error, ServiceError::Corrupt { .. }) {
        // A batch may have been routed in part.
        end_subscriptions(&mut fanout, error);
    }
    fanout.send_frames(false);
    let mut subscribers = fanout.remove_subscribers(|_| true);
    let failed = subscribers
        .extract_if(.., |subscriber| subscriber.get_sent_position() <= fanout.get_position());
    failed.for_each(|subscriber| subscriber.target.send_error(error));
    subscribers
}

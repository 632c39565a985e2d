//! A client that appends through the shipped writer window, and checks each outcome.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use surgepage_client::ClientError;
use surgepage_client::machines::{Outcome, OutcomeSink, Submission, Window};
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_log::{Reply, Request, RequestToken, Response};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::{CloseWriter, OpenWriter, OpenedWriter};
use surgepage_protocol::message::Appended;

use super::checker::LogChecker;
use super::conditions::Conditions;
use super::follow_redirect;
use crate::world::{Address, Event, World};

/// How many pages of each file the writers use.
pub const BLOCK_COUNT: u32 = 128;
pub const FILE_COUNT: u128 = 2;

const MAX_UNACKNOWLEDGED_APPENDS: usize = 8;
const RECONNECT_DELAY: Duration = Duration::from_millis(1);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);

pub const WRITER_COUNT: usize = 3;

type OutcomeQueue = Rc<RefCell<Vec<(Bytes, Outcome)>>>;

/// A batch, and the queue for its outcome.
struct BatchSink(Bytes, OutcomeQueue);

impl OutcomeSink for BatchSink {
    fn send_outcome(self, outcome: Outcome) {
        self.1.borrow_mut().push((self.0, outcome));
    }
}

#[derive(Default)]
pub struct SimulatedWriter {
    index: usize,
    leader: usize,
    session: Option<(OpenedWriter, Window<BatchSink>)>,
    /// Whether the next session is exclusive. It is closed at once, having fenced the others.
    is_exclusive: bool,
    /// It is set only if the network duplicates nothing, like TCP. The window relies on that to
    /// conclude from a refusal that an append is never saved.
    provokes_refusals: bool,
    conditions: Conditions,
    outcomes: OutcomeQueue,
    unfinished_count: usize,
    observed_refusal_count: u64,
    /// The end of the session's last saved batch.
    last_end: Position,
    /// The sequence number of each request on the current connection, or 0 for a control request.
    requests: BTreeMap<RequestToken, u64>,
    deadline: Duration,
    resend_time: Duration,
    /// The exclusive sessions that it has opened.
    fences: Vec<OpenedWriter>,
    /// The batches that the window has reported as not saved.
    failed_batches: BTreeSet<Bytes>,
}

impl SimulatedWriter {
    pub fn new(index: usize, seed: u64, world: &mut World) -> Self {
        world.schedule_event(Duration::ZERO, Event::Tick(Address::Writer(index)));
        Self {
            index,
            conditions: Conditions::new(seed, index),
            provokes_refusals: world.network.anomaly_probability == 0.0,
            ..Self::default()
        }
    }

    pub fn is_idle(&self) -> bool {
        self.unfinished_count == 0
    }

    pub fn handle_epoch_end(&mut self) {
        self.end_session(false);
        self.fences.clear();
        // A replica that never heard of a refusal may have survived with the batch.
        self.failed_batches.clear();
    }

    pub fn handle_tick(&mut self, is_loading: bool, world: &mut World, log: &LogChecker) {
        world.schedule_within(0..30_000, Event::Tick(Address::Writer(self.index)));
        if !self.requests.is_empty() && world.now >= self.deadline {
            self.leader = world.draw_replica();
            self.close_connection(world);
            self.check_outcomes(world, log);
        }
        let Some((session, window)) = self.session.as_mut().filter(|_| !self.is_exclusive) else {
            let request = match &self.session {
                _ if !self.requests.is_empty() => return,
                Some((session, _)) => Request::CloseWriter(CloseWriter { writer: session.writer }),
                None => Request::OpenWriter(OpenWriter { is_exclusive: self.is_exclusive }.into()),
            };
            return self.send_request(0, request, world);
        };
        while is_loading
            && self.unfinished_count < MAX_UNACKNOWLEDGED_APPENDS
            && world.random.bool()
        {
            let batch = generate_batch(&mut world.random);
            let is_conditional = self.provokes_refusals && world.draw_bool(0.02);
            window.push_submission(Submission {
                sink: BatchSink(batch.clone(), self.outcomes.clone()),
                condition: self.conditions.draw_condition(&batch, session.epoch, log),
                batch,
                expected_start: is_conditional.then(|| log.get_commit().position),
                observed_refusal_count: self.observed_refusal_count,
            });
            self.unfinished_count += 1;
        }
        if window.needs_rewind() {
            self.resend_time = world.now + window.rewind();
        }
        self.check_outcomes(world, log);
        self.send_appends(world);
    }

    pub fn handle_reply(
        &mut self,
        token: RequestToken,
        reply: Reply,
        world: &mut World,
        log: &LogChecker,
    ) {
        let Some(sequence) = self.requests.remove(&token) else { return };
        follow_redirect(&mut self.leader, &reply, world);
        match reply {
            Ok(Response::Appended(appended)) => {
                self.handle_append_reply(sequence, Ok(appended), world, log)
            }
            Err(error) if sequence > 0 => {
                self.handle_append_reply(sequence, Err(error), world, log)
            }
            Ok(Response::OpenedWriter(session)) => {
                self.session = Some((session.clone(), Window::new(session.writer)));
                self.fences.extend(self.is_exclusive.then_some(session));
            }
            Ok(_) => self.end_session(false),
            // An exclusive session whose reply was lost stays open until another replaces it.
            Err(ServiceError::Fenced { .. }) => self.is_exclusive = world.draw_bool(0.05),
            Err(error) => assert!(error.is_retryable(), "a control request failed: {error}"),
        }
    }

    /// Checks that no failed batch is saved, and that no fenced session appended after one of this
    /// writer's exclusive sessions opened.
    pub fn check_final_log(&self, world: &mut World, log: &LogChecker) {
        self.conditions.check_final_log(world, log);
        for batch in log.iterate_batches_after(Position(0)) {
            assert!(
                !self.failed_batches.contains(batch.records),
                "the batch at {} was reported as not saved",
                batch.start
            );
        }
        for fence in &self.fences {
            let mut later_batches = log.iterate_batches_after(fence.log_end);
            assert!(
                later_batches.all(|batch| batch.writer >= fence.writer),
                "{fence:?} did not fence"
            );
        }
    }

    fn handle_append_reply(
        &mut self,
        sequence: u64,
        reply: Result<Appended, ServiceError>,
        world: &mut World,
        log: &LogChecker,
    ) {
        if let Err(ServiceError::Pushback { .. }) = reply {
            world.count_occurrence("pushback");
        }
        let (_, window) = self.session.as_mut().expect("an append in flight has its session");
        if window.handle_reply(sequence, reply).is_err() {
            self.close_connection(world);
            self.resend_time = world.now + RECONNECT_DELAY;
        }
        self.check_outcomes(world, log);
        self.send_appends(world);
    }

    fn check_outcomes(&mut self, world: &mut World, log: &LogChecker) {
        let mut is_fenced = false;
        for (batch, Outcome { result, refusal_count }) in self.outcomes.take() {
            (self.unfinished_count, self.observed_refusal_count) =
                (self.unfinished_count - 1, refusal_count);
            match result {
                Ok(Appended { start, end }) => {
                    let saved_batch = log.iterate_batches_after(Position(end.0 - 1)).next();
                    let is_saved = saved_batch
                        .is_some_and(|saved| (saved.start, saved.records) == (start, &batch));
                    assert!(is_saved, "P1: the log lacks the batch from {start} to {end}");
                    assert!(
                        start >= self.last_end,
                        "P2: the batch at {start} overtook an earlier one"
                    );
                    (self.last_end, self.deadline) = (end, world.now + REQUEST_TIMEOUT);
                    world.count_occurrence("acknowledged append");
                    continue;
                }
                Err(ClientError::OutcomeUnknown { .. }) => {
                    world.count_occurrence("append with an unknown outcome");
                    continue;
                }
                Err(ClientError::Service(ServiceError::Conflict(conflict))) => {
                    self.deadline = world.now + REQUEST_TIMEOUT;
                    self.conditions.check_conflict(&batch, &conflict, world, log)
                }
                Err(ClientError::Service(ServiceError::Fenced { .. })) => is_fenced = true,
                Err(
                    ClientError::Service(ServiceError::PositionMismatch { .. })
                    | ClientError::Aborted { .. },
                ) => world.count_occurrence("refused or aborted append"),
                Err(error) => panic!("an append failed: {error}"),
            }
            self.failed_batches.insert(batch);
        }
        if is_fenced {
            world.count_occurrence("fenced append");
            self.end_session(false);
        }
    }

    fn close_connection(&mut self, world: &mut World) {
        self.requests.clear();
        let Some((session, window)) = &mut self.session else { return };
        window.handle_connection_loss();
        // An operator may close the session of a silent writer, and the log then forgets its results.
        if self.provokes_refusals && world.now >= self.deadline && world.draw_bool(0.05) {
            for replica in 0..world.config.log_replicas.len() {
                let request = Request::CloseWriter(CloseWriter { writer: session.writer });
                world.send_request(Address::Operator, replica, request);
            }
        }
    }

    fn end_session(&mut self, is_next_exclusive: bool) {
        (self.session, self.is_exclusive) = (None, is_next_exclusive);
        (self.unfinished_count, self.observed_refusal_count, self.last_end) = Default::default();
        self.requests.clear();
    }

    fn send_appends(&mut self, world: &mut World) {
        while world.now >= self.resend_time
            && let Some(append) =
                self.session.as_mut().and_then(|(_, window)| window.take_next_append())
        {
            self.send_request(append.sequence, Request::Append(append), world);
            if world.draw_bool(0.001) {
                self.end_session(true);
            }
        }
    }

    fn send_request(&mut self, sequence: u64, request: Request, world: &mut World) {
        if self.requests.is_empty() {
            self.deadline = world.now + REQUEST_TIMEOUT;
        }
        self.requests.insert(
            world.send_request(Address::Writer(self.index), self.leader, request),
            sequence,
        );
    }
}

/// The nested draw makes the first blocks hot.
pub fn draw_page_id(random: &mut fastrand::Rng) -> PageId {
    let max_block = random.u32(..BLOCK_COUNT);
    PageId::new(random.u128(..FILE_COUNT), random.u32(..=max_block))
}

/// The random key of its last record makes a batch unique.
fn generate_batch(random: &mut fastrand::Rng) -> Bytes {
    let mut batch = Vec::new();
    for remaining_count in (0..random.usize(1..6)).rev() {
        let page_id = draw_page_id(random);
        let value = &vec![random.u8(..); random.usize(..100)];
        let operation = match random.u32(..330) {
            0 if remaining_count > 0 => Operation::Truncate,
            1..8 if remaining_count > 0 && batch.is_empty() => {
                Operation::Image(&[random.u8(..); PAGE_SIZE])
            }
            _ => Operation::InsertOrSplit { key: random.u64(..), value },
        };
        encode_record(&mut batch, page_id, operation).expect("the operands are in range");
    }
    batch.into()
}

//! A client that pipelines appends, retries them until they are saved, and checks each result.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_log::entry::Batch;
use surgepage_log::{Reply, Request, RequestToken, Response};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::{CloseWriter, OpenWriter, OpenedWriter};
use surgepage_protocol::message::{Append, Appended};

use super::checker::LogChecker;
use super::follow_redirect;
use crate::world::{Address, Event, World};

/// How many pages of each file the writers use.
pub const BLOCK_COUNT: u32 = 128;
pub const FILE_COUNT: u128 = 2;

const MAX_UNACKNOWLEDGED_APPENDS: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);

pub struct SimulatedWriter {
    address: Address,
    leader: usize,
    session: Option<OpenedWriter>,
    /// Whether the next session is exclusive. It is closed at once, having fenced the others.
    is_exclusive: bool,
    next_sequence: u64,
    /// Each append from the oldest unacknowledged one, and whether it is acknowledged.
    appends: VecDeque<(Append, bool)>,
    /// The sequence number of each request in flight, or 0 for a control request.
    requests: BTreeMap<RequestToken, u64>,
    deadline: Duration,
    /// The exclusive sessions that it has opened.
    fences: Vec<OpenedWriter>,
}

impl SimulatedWriter {
    pub fn new(index: usize, world: &mut World) -> Self {
        let address = Address::Writer(index);
        world.schedule_event(Duration::ZERO, Event::Tick(address));
        let (leader, session, is_exclusive, appends, requests, deadline, fences) =
            Default::default();
        Self {
            address,
            leader,
            session,
            is_exclusive,
            next_sequence: 1,
            appends,
            requests,
            deadline,
            fences,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.appends.is_empty()
    }

    pub fn handle_tick(&mut self, is_loading: bool, world: &mut World) {
        world.schedule_within(0..30_000, Event::Tick(self.address));
        if !self.requests.is_empty() && world.now >= self.deadline {
            self.requests.clear();
            self.leader = world.draw_replica();
        }
        let Some(OpenedWriter { writer, .. }) = self.session.filter(|_| !self.is_exclusive) else {
            let request = match self.session {
                Some(session) => Request::CloseWriter(CloseWriter { writer: session.writer }),
                None => Request::OpenWriter(OpenWriter { is_exclusive: self.is_exclusive }.into()),
            };
            return self.send_request(0, request, world);
        };
        while is_loading && self.appends.len() < MAX_UNACKNOWLEDGED_APPENDS && world.random.bool() {
            let (sequence, batch) = (self.next_sequence, generate_batch(&mut world.random));
            self.appends
                .push_back((Append { writer, sequence, expected_start: None, batch }, false));
            self.next_sequence += 1;
        }
        for (append, _) in self.appends.clone().into_iter().filter(|(_, is_saved)| !is_saved) {
            self.send_request(append.sequence, Request::Append(append), world);
        }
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
                self.acknowledge_append(sequence, appended, world, log)
            }
            Ok(Response::OpenedWriter(session)) => {
                (self.session, self.next_sequence) = (Some(session), 1);
                self.fences.extend(self.is_exclusive.then_some(session));
            }
            Ok(_) => (self.session, self.is_exclusive) = (None, false),
            // An exclusive session whose reply was lost stays open until another replaces it.
            Err(ServiceError::Fenced { .. }) if sequence == 0 => {
                self.is_exclusive = world.draw_bool(0.05)
            }
            Err(ServiceError::Fenced { .. }) => {
                world.count_occurrence("fenced append");
                self.end_session(false);
            }
            Err(ServiceError::Pushback { .. }) => world.count_occurrence("pushback"),
            Err(error) => assert!(error.is_retryable(), "append {sequence} failed: {error}"),
        }
    }

    /// Checks that no fenced session appended after one of this writer's exclusive sessions opened.
    pub fn check_fences(&self, log: &LogChecker) {
        for fence in &self.fences {
            let mut later_batches = log.iterate_batches_after(fence.log_end);
            assert!(
                later_batches.all(|batch| batch.writer >= fence.writer),
                "{fence:?} did not fence"
            );
        }
    }

    fn acknowledge_append(
        &mut self,
        sequence: u64,
        appended: Appended,
        world: &mut World,
        log: &LogChecker,
    ) {
        let pending = self.appends.iter_mut().find(|(append, _)| append.sequence == sequence);
        let (append, is_saved) = pending.expect("a request in flight has its append");
        let Append { writer, batch: records, .. } = &*append;
        let expected_batch = Batch { writer: *writer, sequence, start: appended.start, records };
        let saved_batch = log.iterate_batches_after(Position(appended.end.0 - 1)).next();
        assert!(saved_batch == Some(expected_batch), "P1: the log lacks the batch at {appended:?}");
        *is_saved = true;
        while self.appends.pop_front_if(|(_, is_saved)| *is_saved).is_some() {
            self.deadline = world.now + REQUEST_TIMEOUT;
        }
        world.count_occurrence("acknowledged append");
        if world.draw_bool(0.001) {
            self.end_session(true);
        }
    }

    fn end_session(&mut self, is_next_exclusive: bool) {
        (self.session, self.is_exclusive) = (None, is_next_exclusive);
        self.appends.clear();
        self.requests.clear();
    }

    /// Sends `request`, unless one for `sequence` is in flight.
    fn send_request(&mut self, sequence: u64, request: Request, world: &mut World) {
        if self.requests.is_empty() {
            self.deadline = world.now + REQUEST_TIMEOUT;
        }
        if self.requests.values().all(|sent_sequence| *sent_sequence != sequence) {
            self.requests.insert(world.send_request(self.address, self.leader, request), sequence);
        }
    }
}

fn generate_batch(random: &mut fastrand::Rng) -> Bytes {
    let mut batch = Vec::new();
    for _ in 0..random.usize(1..6) {
        // The nested draw makes the first blocks hot.
        let max_block = random.u32(..BLOCK_COUNT);
        let page_id = PageId::new(random.u128(..FILE_COUNT), random.u32(..=max_block));
        let value = &vec![random.u8(..); random.usize(..100)];
        let operation = match random.u32(..500) {
            0 => Operation::Truncate,
            1..10 if batch.is_empty() => Operation::Image(&[random.u8(..); PAGE_SIZE]),
            _ => Operation::InsertOrSplit { key: random.u64(..), value },
        };
        encode_record(&mut batch, page_id, operation).expect("the operands are in range");
    }
    batch.into()
}

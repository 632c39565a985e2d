//! The bytes that competing writers get under pushback and under one cap.

use surgepage_protocol::WriterId;
use surgepage_protocol::control::log::CloseWriter;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A writer that sends its next batch a millisecond after each reply.
struct Client {
    append: Append,
    /// Whether it opens a session for each batch.
    is_brief: bool,
    /// The time from a saved batch to the next one.
    pause: Duration,
    /// `None` while an append is unanswered.
    send_time: Option<Duration>,
    saved_bytes: u64,
}

struct Competition {
    replica: Replica,
    now: Duration,
    step_count: u64,
    clients: Vec<Client>,
    applied: Position,
    replay_bytes_per_milli: u64,
    /// The worker's only limit, and its window.
    limit: (Resource, u64),
}

impl Competition {
    fn new(replay_bytes_per_milli: u64) -> Self {
        let (replica, applied) = (start_leader().0, Position(0));
        Self {
            replica,
            now: START_TIME,
            step_count: 0,
            clients: Vec::new(),
            applied,
            replay_bytes_per_milli,
            limit: (Resource::ApplyLag, LAG_BOUND_BYTES),
        }
    }

    fn open_session(&mut self) -> WriterId {
        let holder = Holder { client_name: Some(BULK_CLIENT.to_owned()), ..Holder::default() };
        let request = Request::OpenWriter(WithHolder { holder, ..WithHolder::default() });
        create_append(self.call_leader(request)).writer
    }

    fn add_client(&mut self, page_count: usize, is_brief: bool, pause: Duration) {
        let mut record = Vec::new();
        encode_record(&mut record, PageId::new(1, 1), Operation::Image(&[1; PAGE_SIZE])).unwrap();
        let (writer, batch) = (self.open_session(), record.repeat(page_count).into());
        let append = Append { writer, sequence: 1, expected_start: None, condition: None, batch };
        self.clients.push(Client {
            append,
            is_brief,
            pause,
            send_time: Some(self.now),
            saved_bytes: 0,
        });
    }

    fn call_leader(&mut self, request: Request) -> Reply {
        self.replica.handle_request(TOKEN, request);
        loop {
            if let Some(reply) = self.deliver_replies() {
                return reply;
            }
            // The reply waits for a group commit.
            self.now += STEP;
            self.replica.advance_time(self.now);
        }
    }

    /// Returns the reply to [`TOKEN`], if there is one, and gives the others to their clients.
    fn deliver_replies(&mut self) -> Option<Reply> {
        let mut result = None;
        for (token, reply) in run_until_idle(&mut self.replica) {
            let Some(index) = token.0.checked_sub(TOKEN.0 + 1) else {
                result = Some(reply);
                continue;
            };
            let client = &mut self.clients[index as usize];
            client.send_time = Some(self.now + MILLISECOND);
            match reply {
                Ok(_) => {
                    client.append.sequence += 1;
                    client.saved_bytes += client.append.batch.len() as u64;
                    client.send_time = Some(self.now + client.pause);
                }
                Err(error) => assert!(error.is_retryable(), "{error}"),
            }
        }
        result
    }

    /// Returns the bytes that each client saves in `seconds`.
    fn run_for_seconds(&mut self, seconds: u64) -> Vec<u64> {
        (0..1000 * seconds).for_each(|_| self.run_millisecond());
        self.take_saved_bytes()
    }

    /// Returns the bytes that each client saves up to the next batch of client `index`.
    fn run_until_batch_is_saved(&mut self, index: usize) -> Vec<u64> {
        let deadline = self.now + Duration::from_secs(30);
        while self.clients[index].saved_bytes == 0 {
            assert!(self.now < deadline, "client {index} saves nothing with {:?}", self.limit);
            self.run_millisecond();
        }
        self.take_saved_bytes()
    }

    fn take_saved_bytes(&mut self) -> Vec<u64> {
        self.clients.iter_mut().map(|client| std::mem::take(&mut client.saved_bytes)).collect()
    }

    fn run_millisecond(&mut self) {
        self.now += MILLISECOND;
        self.replica.advance_time(self.now);
        if self.step_count.is_multiple_of(10) {
            self.replica.handle_tick();
        }
        self.step_count += 1;
        for index in 0..self.clients.len() {
            if self.clients[index].send_time.take_if(|time| *time <= self.now).is_some() {
                self.send_append(index);
            }
        }
        self.send_report();
    }

    fn send_append(&mut self, index: usize) {
        let Client { append: Append { writer, sequence, .. }, is_brief, .. } = self.clients[index];
        if is_brief && sequence > 1 {
            self.call_leader(Request::CloseWriter(CloseWriter { writer })).unwrap();
            let writer = self.open_session();
            (self.clients[index].append.writer, self.clients[index].append.sequence) = (writer, 1);
        }
        let request = Request::Append(self.clients[index].append.clone());
        self.replica.handle_request(RequestToken(TOKEN.0 + 1 + index as u64), request);
    }

    fn send_report(&mut self) {
        let saved = self.replica.get_log().get_commit().position;
        self.applied = saved.min(self.applied + self.replay_bytes_per_milli);
        let (applied, (resource, window_bytes)) = (self.applied, self.limit);
        let position_limit = applied + window_bytes;
        let limits = vec![ResourceLimit { resource, position_limit, window_bytes }];
        let report = ReportProgress {
            is_serving: true,
            received: saved,
            applied,
            limits,
            ..Default::default()
        };
        self.call_leader(Request::ReportProgress(report)).unwrap();
    }

    fn assert_equal_shares(&mut self) {
        self.run_for_seconds(10);
        let byte_counts = self.run_for_seconds(30);
        let (min, max) = (byte_counts.iter().min().unwrap(), byte_counts.iter().max().unwrap());
        assert!(4 * min > 3 * max, "{byte_counts:?} with {:?}", self.limit);
    }
}

/// A batch of any size passes the second limit, unless that is exhausted.
const LIMITS: [(Resource, u64); 2] =
    [(Resource::ApplyLag, LAG_BOUND_BYTES), (Resource::ReplayCpu, 1 << 20)];

#[test]
fn writers_get_equal_bytes_when_one_batch_takes_seconds_to_replay() {
    for limit in LIMITS {
        let mut competition = Competition { limit, ..Competition::new(2500) };
        competition.add_client(512, false, MILLISECOND);
        competition.add_client(8, false, 3 * MILLISECOND);
        competition.assert_equal_shares();
    }
}

#[test]
fn writer_of_small_batches_gets_12_to_20_mib_for_each_batch_of_16_mib() {
    for limit in LIMITS {
        // Each large batch takes 1.6 s to replay.
        let mut competition = Competition { limit, ..Competition::new(10_500) };
        competition.add_client(2048, false, MILLISECOND);
        competition.add_client(8, false, MILLISECOND);
        let byte_counts = [(); 9].map(|()| competition.run_until_batch_is_saved(0)[1]);
        // The first five batches use up the window of `limit`.
        let shares = Vec::from_iter(byte_counts[5..].iter().map(|byte_count| byte_count >> 20));
        let is_equal = shares.iter().all(|mebibytes| (12..=20).contains(mebibytes));
        assert!(is_equal, "{shares:?} MiB with {limit:?}");
    }
}

#[test]
fn writer_of_large_batches_gets_most_capacity_that_a_light_writer_leaves() {
    for limit in LIMITS {
        let mut competition = Competition { limit, ..Competition::new(2500) };
        competition.add_client(512, false, MILLISECOND);
        competition.add_client(1, false, 100 * MILLISECOND);
        competition.run_for_seconds(10);
        let byte_counts = competition.run_for_seconds(30);
        assert!(byte_counts[0] > 2500 * 30_000 * 3 / 5, "{byte_counts:?} with {limit:?}");
    }
}

#[test]
fn sessions_for_one_batch_get_no_more_under_pushback() {
    let mut competition = Competition::new(1000);
    for is_brief in [false, true, true] {
        competition.add_client(4, is_brief, MILLISECOND);
    }
    competition.assert_equal_shares();
}

#[test]
fn sessions_for_one_batch_get_no_more_of_a_cap() {
    let mut competition = Competition::new(1 << 30);
    competition.call_leader(build_limit("loader", 1_000_000, 0)).unwrap();
    for is_brief in [false, true, true] {
        competition.add_client(4, is_brief, MILLISECOND);
    }
    competition.assert_equal_shares();
}

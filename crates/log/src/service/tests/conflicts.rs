//! Conditional appends.

use surgepage_protocol::condition::{Condition, Conflict, ConflictCause, Priority};

use super::*;

const WRITE: Operation = Operation::Write { offset: 0, data: b"x" };

/// A leader and one session, whose pages are in file 1.
struct Fixture {
    replica: Replica,
    append: Append,
}

impl Fixture {
    fn new() -> Self {
        let (replica, append) = start_leader();
        Self { replica, append: Append { sequence: 0, ..append } }
    }

    fn create_condition(&self, unchanged_since: Position) -> Condition {
        Condition::new(self.replica.get_epoch(), unchanged_since)
    }

    fn build_request(
        &mut self,
        records: &[(u32, Operation)],
        condition: Option<Condition>,
    ) -> Request {
        let records = records.iter().map(|&(block, operation)| (PageId::new(1, block), operation));
        self.build_request_for_pages(records, condition)
    }

    fn build_request_for_pages<'a>(
        &mut self,
        records: impl IntoIterator<Item = (PageId, Operation<'a>)>,
        condition: Option<Condition>,
    ) -> Request {
        let mut batch = Vec::new();
        for (page_id, operation) in records {
            encode_record(&mut batch, page_id, operation).unwrap();
        }
        (self.append.batch, self.append.condition) = (batch.into(), condition.map(Arc::new));
        self.append.sequence += 1;
        Request::Append(self.append.clone())
    }

    fn append(
        &mut self,
        records: &[(u32, Operation)],
        condition: Option<Condition>,
    ) -> Result<Position, (ConflictCause, Vec<u32>)> {
        let request = self.build_request(records, condition);
        summarize_reply(send_request(&mut self.replica, request))
    }

    fn append_to_pages<'a>(
        &mut self,
        records: impl IntoIterator<Item = (PageId, Operation<'a>)>,
        condition: Option<Condition>,
    ) -> Result<Position, ConflictCause> {
        let request = self.build_request_for_pages(records, condition);
        summarize_reply(send_request(&mut self.replica, request)).map_err(|(cause, _)| cause)
    }

    /// Returns the condition of an attempt that asks for a reservation.
    fn create_attempt(&self, id: u64, unchanged_since: Position) -> Condition {
        Condition {
            priority: Priority { first_position: Position(0), id },
            reservation_time: Duration::from_millis(100),
            ..self.create_condition(unchanged_since)
        }
    }
}

/// Returns the batch's end, or the cause and the blocks of its conflict.
fn summarize_reply(reply: Reply) -> Result<Position, (ConflictCause, Vec<u32>)> {
    match reply {
        Ok(Response::Appended(appended)) => Ok(appended.end),
        Err(ServiceError::Conflict(Conflict { cause, pages, .. })) => {
            Err((cause, pages.iter().map(|page_id| page_id.block).collect()))
        }
        reply => panic!("unexpected {reply:?}"),
    }
}

fn list_pages(blocks: &[u32]) -> Vec<PageId> {
    blocks.iter().map(|block| PageId::new(1, *block)).collect()
}

#[test]
fn condition_checks_written_and_read_pages_but_not_unchecked_ones() {
    let mut log = Fixture::new();
    let position = log.append(&[(1, WRITE), (2, WRITE)], None).unwrap();
    log.append(&[(2, WRITE), (3, WRITE), (4, WRITE)], None).unwrap();
    let condition = Condition {
        read_pages: list_pages(&[1, 3]),
        unchecked_pages: list_pages(&[3, 4]),
        ..log.create_condition(position)
    };
    let result = log.append(&[(2, WRITE), (4, WRITE), (5, WRITE)], Some(condition.clone()));
    assert_eq!(result, Err((ConflictCause::Changed, vec![2, 3])));

    let condition = Condition { read_pages: list_pages(&[1]), ..condition };
    let end = log.append(&[(4, WRITE), (5, WRITE)], Some(condition.clone())).unwrap();
    assert_eq!(log.append(&[], Some(condition)), Ok(end));
    let condition = Condition { read_pages: list_pages(&[4]), ..log.create_condition(position) };
    assert_eq!(log.append(&[], Some(condition)), Err((ConflictCause::Changed, vec![4])));
}

#[test]
fn batch_in_the_open_entry_counts_as_a_change() {
    let mut log = Fixture::new();
    let conditions = [None, Some(log.create_condition(Position(0)))];
    for (token, condition) in (0..).zip(conditions) {
        let request = log.build_request(&[(1, WRITE)], condition);
        log.replica.handle_request(RequestToken(token), request);
    }
    let (_, reply) = run_until_idle(&mut log.replica).pop().unwrap();
    assert_eq!(summarize_reply(reply), Err((ConflictCause::Changed, vec![1])));
}

#[test]
fn retry_gets_the_original_decision() {
    let mut log = Fixture::new();
    let saved = log.build_request(&[(1, WRITE)], Some(log.create_condition(Position(0))));
    let original_reply = send_request(&mut log.replica, saved.clone());
    let future_position = summarize_reply(original_reply.clone()).unwrap() + 1;
    let refused = log.build_request(&[(2, WRITE)], Some(log.create_condition(future_position)));
    let reply = send_request(&mut log.replica, refused.clone());
    assert_eq!(summarize_reply(reply), Err((ConflictCause::ForeignPosition, vec![])));

    log.append(&[(1, WRITE)], None).unwrap();
    assert_eq!(send_request(&mut log.replica, saved), original_reply);
    let reply = send_request(&mut log.replica, refused);
    assert_eq!(summarize_reply(reply), Err((ConflictCause::UnknownHistory, vec![2])));
}

#[test]
fn condition_of_another_epoch_is_refused() {
    let mut log = Fixture::new();
    let condition = Condition::new(Epoch(log.replica.get_epoch().0 + 2), Position(0));
    let result = log.append(&[(1, WRITE)], Some(condition));
    assert_eq!(result, Err((ConflictCause::ForeignPosition, vec![])));
}

#[test]
fn truncation_changes_exactly_the_pages_that_it_removes() {
    let mut log = Fixture::new();
    let position = log.append(&[(1, WRITE)], None).unwrap();
    log.append(&[(5, WRITE)], None).unwrap();
    let condition = Some(log.create_condition(position));
    let result = log.append(&[(0, Operation::Truncate)], condition.clone());
    assert_eq!(result, Err((ConflictCause::Changed, vec![5])));
    log.append(&[(6, Operation::Truncate)], condition.clone()).unwrap();
    let result = log.append(&[(4, WRITE), (6, WRITE)], condition.clone());
    assert_eq!(result, Err((ConflictCause::Changed, vec![6])));
    let result = log.append(&[(9, Operation::Truncate)], condition);
    assert_eq!(result, Err((ConflictCause::Changed, vec![9])));
}

#[test]
fn table_reaches_back_as_far_as_the_log_in_memory() {
    let mut log = Fixture::new();
    let images = [(9, Operation::Image(&[0; 8192])); 1024];
    let position = log.append(&[(1, WRITE)], None).unwrap();
    log.append(&[(2, WRITE)], None).unwrap();
    let end = log.append(&images, None).unwrap();
    log.append(&[(3, WRITE)], Some(log.create_condition(end))).unwrap();
    let condition = Some(log.create_condition(position));
    let result = log.append(&[(1, WRITE), (2, WRITE)], condition.clone());
    assert_eq!(result, Err((ConflictCause::Changed, vec![2])));

    // Without conditions the table is freed, and the log in memory has moved on.
    log.replica.advance_time(START_TIME + Duration::from_secs(61));
    log.replica.handle_tick();
    for _ in 0..8 {
        log.append(&images, None).unwrap();
    }
    assert_eq!(log.append(&[(1, WRITE)], condition), Err((ConflictCause::UnknownHistory, vec![1])));
}

#[test]
fn reservation_blocks_younger_writers_until_its_holder_commits_or_it_expires() {
    let mut log = Fixture::new();
    let create_attempt = |log: &Fixture, id, unchanged_since| Condition {
        priority: Priority { first_position: Position(0), id },
        reservation_time: Duration::from_millis(100),
        read_pages: list_pages(&[2]),
        ..log.create_condition(unchanged_since)
    };
    for does_holder_commit in [true, false] {
        let end = log.append(&[(1, WRITE)], None).unwrap();
        for id in [3, 2, 3] {
            log.append(&[(1, WRITE)], Some(create_attempt(&log, id, Position(0)))).unwrap_err();
        }
        let result = log.append(&[(1, WRITE)], Some(create_attempt(&log, 3, end)));
        assert_eq!(result, Err((ConflictCause::Reserved, vec![1])));
        let plain_condition = Some(log.create_condition(end));
        let result = log.append(&[(2, WRITE)], plain_condition.clone());
        assert_eq!(result, Err((ConflictCause::Reserved, vec![2])));
        if does_holder_commit {
            log.append(&[(1, WRITE)], Some(create_attempt(&log, 2, end))).unwrap();
        } else {
            log.replica.advance_time(START_TIME + Duration::from_millis(100));
        }
        log.append(&[(2, WRITE)], plain_condition).unwrap();
    }
}

/// Every kind of access of the oldest transaction, against every kind of change by a younger one.
#[test]
fn reservation_blocks_each_change_that_would_refuse_its_holder() {
    let accesses =
        [(vec![], vec![5]), (vec![(5, WRITE)], vec![]), (vec![(4, Operation::Truncate)], vec![])];
    let changes = [((5, WRITE), vec![]), ((5, WRITE), vec![5]), ((3, Operation::Truncate), vec![])];
    for (records, read_blocks) in &accesses {
        for (change, unchecked_blocks) in &changes {
            let mut log = Fixture::new();
            let end = log.append(&[(5, WRITE)], None).unwrap();
            let oldest =
                Condition { read_pages: list_pages(read_blocks), ..log.create_attempt(1, end) };
            let first_attempt = Condition { unchanged_since: Position(0), ..oldest.clone() };
            log.append(records, Some(first_attempt)).unwrap_err();
            let unchecked_pages = list_pages(unchecked_blocks);
            let younger = Condition { unchecked_pages, ..log.create_attempt(2, end) };
            let request = log.build_request(&[*change], Some(younger.clone()));
            let reply = send_request(&mut log.replica, request);
            let Err(ServiceError::Conflict(conflict)) = reply else { panic!("{reply:?}") };
            assert_eq!(
                (conflict.cause, conflict.has_reservation),
                (ConflictCause::Reserved, false)
            );
            log.append(&[(2, WRITE)], Some(younger)).unwrap();
            log.append(records, Some(oldest)).unwrap();
        }
    }
}

#[test]
fn oldest_transaction_gets_a_reservation_of_any_size() {
    for page_count in [10, 140_000] {
        let mut log = Fixture::new();
        let end = log.append(&[(0, WRITE), (200_000, WRITE)], None).unwrap();
        let younger_records = Vec::from_iter((200_000..300_000).map(|block| (block, WRITE)));
        log.append(&younger_records, Some(log.create_attempt(2, Position(0)))).unwrap_err();
        let records = Vec::from_iter((0..140_000).map(|index| (index % page_count, WRITE)));
        log.append(&records, Some(log.create_attempt(1, Position(0)))).unwrap_err();
        let result = log.append(&[(9, WRITE)], Some(log.create_attempt(3, end)));
        assert_eq!(result, Err((ConflictCause::Reserved, vec![9])));
    }
}

#[test]
fn many_truncations_cause_no_false_conflict() {
    let mut log = Fixture::new();
    let drop_files = |files: std::ops::Range<u128>| {
        files.map(|file| (PageId::new(file, 0), Operation::Truncate))
    };
    log.append(&Vec::from_iter((0..12_000).map(|block| (block, WRITE))), None).unwrap();
    log.append_to_pages(drop_files(2..202), None).unwrap();
    let read_pages = Vec::from_iter((0..50_000).map(|block| PageId::new(300, block)));
    let condition = Condition { read_pages, ..log.create_condition(Position(0)) };
    log.append_to_pages(drop_files(1000..2000), Some(condition)).unwrap();
}

#[test]
fn conditional_truncation_is_refused_exactly_if_one_of_its_pages_has_changed() {
    let (mut log, mut random) = (Fixture::new(), fastrand::Rng::with_seed(1));
    // Each change with the end of its batch.
    let (mut history, mut ends, mut refusal_count) = (Vec::new(), vec![Position(0)], 0);
    for _ in 0..600 {
        let page_id = PageId::new(random.u128(..60), random.u32(..8));
        let is_truncation = random.u8(..3) == 0;
        let result = if is_truncation {
            let position = ends[ends.len() - 1 - random.usize(..ends.len().min(100))];
            let has_changed =
                history.iter().any(|&(end, other, is_other_truncation): &(_, PageId, bool)| {
                    end > position
                        && other.file == page_id.file
                        && (is_other_truncation || other.block >= page_id.block)
                });
            let condition = Some(log.create_condition(position));
            let result = log.append_to_pages([(page_id, Operation::Truncate)], condition);
            assert_eq!(result.err(), has_changed.then_some(ConflictCause::Changed));
            refusal_count += usize::from(has_changed);
            result
        } else {
            let record_count = if random.u8(..30) == 0 { 70 } else { random.usize(1..6) };
            log.append_to_pages(vec![(page_id, Operation::Image(&[0; 8192])); record_count], None)
        };
        history.extend(result.map(|end| (end, page_id, is_truncation)));
        ends.extend(result);
    }
    assert!((20..180).contains(&refusal_count), "{refusal_count}");
}

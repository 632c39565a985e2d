//! What idle and stalled connections cost an active one, in pages and turns.

#![allow(clippy::disallowed_methods, reason = "any start time will do")]

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_protocol::Epoch;
use surgepage_protocol::message::GetPages;
use surgepage_store::ReadKind;

use super::turns::{
    BACKLOG_WEIGHT, ESTABLISHED_WEIGHT, MAX_CONSECUTIVE_FIRST_PAGES, MIN_CONSECUTIVE_FIRST_PAGES,
    TURN_COST_PAGES,
};
use super::*;

const REPLY_BYTES: usize = 2 << 20;

struct TestSink {
    is_full: Rc<Cell<bool>>,
}

impl ReplySink for TestSink {
    fn send_frames(&self, _: &[u8]) {}
    fn queue_frames(&self, _: &mut dyn FnMut(&mut BytesMut)) {}
    fn get_queued_bytes(&self) -> usize {
        self.is_full.get().into()
    }
    fn get_send_window(&self) -> usize {
        if self.is_full.get() { 0 } else { usize::MAX }
    }
    fn request_drain_notification(&self) {}
}

/// Adds a client that has requested `page_count` pages.
fn add_client(table: &mut ClientTable, is_full: &Rc<Cell<bool>>, page_count: usize) -> ClientId {
    let client = table.add_client(Box::new(TestSink { is_full: is_full.clone() }));
    push_requests(table, client, page_count);
    client
}

fn push_requests(table: &mut ClientTable, client: ClientId, page_count: usize) {
    let (position, page_ids) = (Position(0), &[PageId::default().to_bytes()]);
    let message = GetPages { position, epoch: Epoch(0), wait_timeout: Duration::ZERO, page_ids };
    for _ in 0..page_count {
        table.push_request(
            client,
            Request::for_pages(0, &message, ReadKind::Client, Instant::now()),
        );
    }
}

/// Runs a turn that answers at most one page. Returns its client and how many it could have started.
fn run_turn(table: &mut ClientTable) -> Option<(ClientId, usize)> {
    let (client, page_count) = table.start_turn(0)?;
    if page_count > 0 {
        table.clients[client].requests.pop_front();
        table.clients[client].queued_page_count -= 1;
    }
    table.finish_turn(client, page_count > 0);
    Some((client, page_count))
}

fn count_turns(table: &mut ClientTable) -> usize {
    std::iter::from_fn(|| run_turn(table)).count()
}

#[test]
fn only_active_clients_share_the_reply_memory() {
    let table = &mut ClientTable::new(REPLY_BYTES);
    for index in 0..3000 {
        add_client(table, &Rc::default(), index % 2);
    }
    assert_eq!(run_turn(table).unwrap().1, MIN_WINDOW_PAGES);
    assert_eq!(count_turns(table), 1499);
    let closed_clients = [(); 10].map(|()| add_client(table, &Rc::default(), 1));
    closed_clients.into_iter().for_each(|client| table.remove_client(client));
    let client = add_client(table, &Rc::default(), 1000);
    assert!(table.can_accept_request(client));
    assert_eq!(run_turn(table), Some((client, MAX_WINDOW_PAGES)));
    assert_eq!(count_turns(table), 999);
    assert!(table.get_request_bytes(client) < 1000);
}

#[test]
fn blocked_clients_take_no_turns_and_no_share_until_they_drain() {
    let (table, is_full) = (&mut ClientTable::new(REPLY_BYTES), Rc::new(Cell::new(true)));
    let blocked_clients = Vec::from_iter((0..8000).map(|_| add_client(table, &is_full, 2)));
    assert_eq!(count_turns(table), 8000);
    blocked_clients.iter().for_each(|client| table.schedule_client(*client));
    let client = add_client(table, &Rc::default(), 1);
    assert_eq!(run_turn(table), Some((client, MAX_WINDOW_PAGES)));
    assert_eq!(count_turns(table), 0);
    is_full.set(false);
    blocked_clients.iter().for_each(|client| table.handle_drain(*client));
    assert_eq!(count_turns(table), 16_000);
}

#[test]
fn started_reads_are_bounded_for_any_client_count() {
    let (table, mut started_count) = (&mut ClientTable::new(REPLY_BYTES), 0);
    for _ in 0..8000 {
        add_client(table, &Rc::default(), 4);
    }
    while let Some((_, page_count)) = table.start_turn(started_count) {
        started_count += page_count;
    }
    assert_eq!(started_count * PAGE_SIZE, 3 * REPLY_BYTES);
    assert!(table.start_turn(started_count - 1).is_some());
}

#[test]
fn new_clients_take_a_fixed_share_from_an_established_one() {
    let table = &mut ClientTable::new(REPLY_BYTES);
    let client = add_client(table, &Rc::default(), 1000);
    for _ in 0..ESTABLISHING_PAGES {
        run_turn(table).unwrap();
    }
    for _ in 0..8000 {
        add_client(table, &Rc::default(), 2);
    }
    let turns = (0..100 * (ESTABLISHED_WEIGHT + 1)).map(|_| run_turn(table).unwrap());
    let own_turns = turns.filter(|turn| *turn == (client, MAX_WINDOW_PAGES));
    assert_eq!(own_turns.count(), 100 * ESTABLISHED_WEIGHT);
    assert!(table.can_accept_request(client));
}

#[test]
fn backlog_gets_a_turn_after_a_fixed_number_of_pages_of_first_turns() {
    let mut turns = TurnQueue::default();
    let table = &mut ClientTable::new(REPLY_BYTES);
    let [batching_client, backlogged_client] =
        [(); 2].map(|()| add_client(table, &Rc::default(), 0));
    turns.push_backlog_turn(ClientClass::Established, backlogged_client);
    let first_turns = std::iter::from_fn(|| {
        turns.push_first_turn(ClientClass::Established, batching_client);
        turns.pop_client([true; 2]).inspect(|_| turns.record_turn(ClientClass::Established, 8))
    });
    let turn_count = first_turns.take_while(|client| *client == batching_client).count();
    assert_eq!(turn_count, MAX_CONSECUTIVE_FIRST_PAGES / 8);
}

#[test]
fn only_a_client_that_reads_its_replies_takes_cached_pages_beyond_its_window() {
    let (table, is_full) = (&mut ClientTable::new(REPLY_BYTES), Rc::<Cell<bool>>::default());
    let client = add_client(table, &is_full, ESTABLISHING_PAGES);
    let get_turn_pages = |table: &ClientTable, room| table.clients[client].get_turn_pages(room);
    assert_eq!(get_turn_pages(table, MIN_WINDOW_PAGES), MIN_WINDOW_PAGES);
    count_turns(table);
    assert_eq!([0, MIN_WINDOW_PAGES].map(|room| get_turn_pages(table, room)), [0, PAGES_PER_TURN]);
    is_full.set(true);
    assert_eq!(get_turn_pages(table, MIN_WINDOW_PAGES), MIN_WINDOW_PAGES);
}

#[test]
fn lone_reads_precede_backlogs_without_starving_them() {
    let table = &mut ClientTable::new(REPLY_BYTES);
    let backlogged_clients = [(); 1000].map(|()| {
        let client = add_client(table, &Rc::default(), 10);
        assert!([run_turn(table), run_turn(table)].iter().any(|turn| turn.unwrap().0 == client));
        client
    });
    let backlog_turns = (0..10 * (MIN_CONSECUTIVE_FIRST_PAGES + 1)).filter(|_| {
        add_client(table, &Rc::default(), 1);
        backlogged_clients.contains(&run_turn(table).unwrap().0)
    });
    assert_eq!(backlog_turns.count(), 10);
}

/// Adds a client that has read enough pages to be established, and has no request.
fn add_established_client(table: &mut ClientTable) -> ClientId {
    let client = add_client(table, &Rc::default(), ESTABLISHING_PAGES);
    count_turns(table);
    client
}

/// Runs a turn that answers all the pages that it may. Returns its client.
fn run_whole_turn(table: &mut ClientTable) -> ClientId {
    let (client, window_room) = table.start_turn(0).unwrap();
    let state = &mut table.clients[client];
    let page_count = state.get_turn_pages(window_room).min(state.requests.len());
    state.requests.drain(..page_count);
    state.queued_page_count -= page_count;
    table.finish_turn(client, true);
    client
}

#[test]
fn closed_loops_of_lone_reads_leave_backlogs_their_share() {
    let table = &mut ClientTable::new(REPLY_BYTES);
    let clients = [(); 192].map(|()| add_established_client(table));
    let (lone_readers, backlogged_clients) = clients.split_at(32);
    backlogged_clients.iter().for_each(|client| push_requests(table, *client, 1000));
    let mut lone_turn_count = 0;
    for _ in 0..20 * clients.len() {
        for &client in lone_readers {
            if table.clients[client].requests.is_empty() {
                push_requests(table, client, 1);
            }
        }
        lone_turn_count += usize::from(lone_readers.contains(&run_whole_turn(table)));
    }
    let lone_cost = lone_turn_count * (TURN_COST_PAGES + 1);
    let backlog_cost = (20 * clients.len() - lone_turn_count) * (TURN_COST_PAGES + PAGES_PER_TURN);
    assert!(lone_turn_count >= 20 * lone_readers.len(), "{lone_turn_count}");
    assert!(lone_cost * BACKLOG_WEIGHT <= backlog_cost * 11 / 10, "{lone_cost}, {backlog_cost}");
}

#[test]
fn light_client_never_waits_for_a_round_of_backlogs() {
    let table = &mut ClientTable::new(REPLY_BYTES);
    let [light_client, backlogged_clients @ ..] = [(); 49].map(|()| add_established_client(table));
    backlogged_clients.iter().for_each(|client| push_requests(table, *client, 1000));
    (0..4 * backlogged_clients.len()).for_each(|_| _ = run_whole_turn(table));
    for _ in 0..1000 {
        assert!(!table.is_waiting_for_round(light_client));
        push_requests(table, light_client, 1);
        assert_eq!(run_whole_turn(table), light_client);
        run_whole_turn(table);
    }
}

#[test]
fn small_window_covers_a_whole_turn_only_while_few_reads_are_started() {
    let table = &mut ClientTable::new(REPLY_BYTES);
    let clients = [(); 192].map(|()| add_established_client(table));
    clients.iter().for_each(|client| push_requests(table, *client, 100));
    let half_count = REPLY_BYTES / PAGE_SIZE / 2;
    let rooms = [half_count - 1, half_count].map(|count| table.start_turn(count).unwrap().1);
    assert_eq!(rooms, [PAGES_PER_TURN, MIN_WINDOW_PAGES]);
}

//! Bulk writers, caps and warnings, with a simulated disk and page server.

mod fairness;

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;

use surgepage_format::PAGE_SIZE;
use surgepage_protocol::control::clients::{
    ClientCounters, ClientLimit, LimitClient, ReportClient,
};
use surgepage_protocol::control::holders::Holder;
use surgepage_protocol::message::MAX_APPENDS_IN_FLIGHT;

use super::*;
use crate::storage::StorageWrite;

const STEP: Duration = Duration::from_micros(100);
const SYNC_LATENCY: Duration = Duration::from_micros(300);
const DISK_BYTES_PER_SECOND: f64 = 100e6;
const LAG_BOUND_BYTES: u64 = 20_000_000;
const BULK_CLIENT: &str = "loader@host:1";

/// A light writer, a writer whose window is always full, and one worker.
struct Scenario {
    replica: Replica,
    step_count: u32,
    /// The next append of each of the two writers.
    appends: [Append; 2],
    /// The writer's index, the sequence number and the time of each unanswered append.
    in_flight: BTreeMap<RequestToken, (usize, u64, Duration)>,
    write_end_times: VecDeque<Duration>,
    applied: Position,
    replay_bytes_per_second: u64,
    is_worker_stalled: bool,
    light_latencies: Vec<Duration>,
    bulk_bytes: u64,
}

impl Scenario {
    fn new(replay_bytes_per_second: u64) -> Self {
        let (mut replica, light_append) = start_leader();
        let holder = Holder { client_name: Some(BULK_CLIENT.to_owned()), ..Holder::default() };
        let request = Request::OpenWriter(WithHolder { holder, ..WithHolder::default() });
        let (bulk_append, mut batch) =
            (create_append(send_request(&mut replica, request)), Vec::new());
        encode_record(&mut batch, PageId::new(1, 1), Operation::Image(&[1; PAGE_SIZE])).unwrap();
        let bulk_append = Append { batch: batch.repeat(8).into(), ..bulk_append };
        replica.handle_tick();
        Self {
            replica,
            step_count: 0,
            appends: [light_append, bulk_append],
            in_flight: BTreeMap::new(),
            write_end_times: VecDeque::new(),
            applied: Position(0),
            replay_bytes_per_second,
            is_worker_stalled: false,
            light_latencies: Vec::new(),
            bulk_bytes: 0,
        }
    }

    fn run_for_millis(&mut self, millis: u32) {
        for _ in 0..10 * millis {
            self.step_count += 1;
            let now = START_TIME + STEP * self.step_count;
            self.replica.advance_time(now);
            if self.step_count.is_multiple_of(100) {
                self.replica.handle_tick();
                self.send_report();
            }
            let index = usize::from(!self.step_count.is_multiple_of(20));
            if index == 0 || self.in_flight.len() < MAX_APPENDS_IN_FLIGHT {
                let (token, append) =
                    (RequestToken(self.step_count.into()), &mut self.appends[index]);
                self.in_flight.insert(token, (index, append.sequence, now));
                self.replica.handle_request(token, Request::Append(append.clone()));
                append.sequence += 1;
            }
            self.handle_output(now);
        }
    }

    /// The applied position advances in steps of 200 ms.
    fn send_report(&mut self) {
        let saved = self.replica.get_log().get_commit().position;
        if self.step_count.is_multiple_of(2000) {
            self.applied = saved.min(self.applied + self.replay_bytes_per_second / 5);
        }
        let (applied, window_bytes) = (self.applied, LAG_BOUND_BYTES);
        let position_limit = applied + window_bytes;
        let report = ReportProgress {
            is_serving: true,
            received: if self.is_worker_stalled { applied } else { saved },
            applied,
            limits: vec![ResourceLimit {
                resource: Resource::ApplyLag,
                position_limit,
                window_bytes,
            }],
            ..ReportProgress::default()
        };
        self.replica.handle_request(TOKEN, Request::ReportProgress(report));
    }

    fn handle_output(&mut self, now: Duration) {
        while self.write_end_times.pop_front_if(|time| *time + SYNC_LATENCY <= now).is_some() {
            self.replica.handle_writes_completed(1);
        }
        let mut output = Output::default();
        self.replica.poll_output(&mut output);
        for write in output.writes {
            let mut time = now.max(self.write_end_times.back().copied().unwrap_or_default());
            if let StorageWrite::Entry(entry) = write {
                time +=
                    Duration::from_secs_f64(entry.get_byte_count() as f64 / DISK_BYTES_PER_SECOND);
            }
            self.write_end_times.push_back(time);
        }
        for (token, reply) in output.replies {
            match (self.in_flight.remove(&token), reply) {
                (Some((0, _, time)), Ok(_)) => self.light_latencies.push(now - time),
                (Some(_), Ok(_)) => self.bulk_bytes += self.appends[1].batch.len() as u64,
                (Some((1, sequence, _)), Err(error)) if error.is_retryable() => {
                    self.appends[1].sequence = sequence.min(self.appends[1].sequence)
                }
                (_, reply) => drop(reply.unwrap()),
            }
        }
    }

    fn find_light_p99(&mut self) -> Duration {
        self.light_latencies.sort();
        self.light_latencies[self.light_latencies.len() * 99 / 100]
    }
}

fn find_warning(replica: &Replica, kind: &str) -> Option<String> {
    Some(replica.list_warnings().into_iter().find(|warning| warning.kind == kind)?.cause)
}

fn build_limit(name: &str, write_rate: u64, read_rate: u64) -> Request {
    let limit = ClientLimit {
        write_bytes_per_second: NonZeroU64::new(write_rate),
        read_pages_per_second: NonZeroU64::new(read_rate),
    };
    Request::LimitClient(LimitClient { name: name.to_owned(), limit })
}

/// Reports one second with `read_count` reads of `latency_millis`. Returns the allowed rate.
fn report_reads(
    replica: &mut Replica,
    id: u64,
    read_count: u64,
    latency_millis: u64,
) -> Option<f64> {
    let mut counters = ClientCounters { pages_read: read_count, ..ClientCounters::default() };
    counters.read_latency.record_latency(Duration::from_millis(latency_millis), read_count);
    let report = ReportClient {
        name: format!("reader@host:{id}"),
        reporter_id: id,
        interval_micros: 1_000_000,
        counters,
        ..ReportClient::default()
    };
    match send_request(replica, Request::ReportClient(report.into())) {
        Ok(Response::ReadAllowance(allowance)) => allowance.pages_per_second,
        reply => panic!("expected an allowance, but got {reply:?}"),
    }
}

#[test]
fn bulk_writer_fills_the_disk_without_delaying_a_light_writer() {
    let mut scenario = Scenario::new(1 << 40);
    scenario.run_for_millis(1000);
    assert!(
        scenario.find_light_p99() < Duration::from_millis(10),
        "{:?}",
        scenario.find_light_p99()
    );
    assert!(scenario.bulk_bytes > 70_000_000, "{}", scenario.bulk_bytes);
}

#[test]
fn pushback_falls_on_the_bulk_writer_and_names_it() {
    let mut scenario = Scenario::new(20_000_000);
    scenario.run_for_millis(3100);
    assert!(
        scenario.find_light_p99() < Duration::from_millis(10),
        "{:?}",
        scenario.find_light_p99()
    );
    assert!(scenario.bulk_bytes > 70_000_000, "{}", scenario.bulk_bytes);
    assert!(scenario.replica.get_status().pushback_seconds > 1.0);
    assert!(find_warning(&scenario.replica, "bulk_writer").unwrap().contains(BULK_CLIENT));
}

#[test]
fn write_cap_holds_until_it_is_removed() {
    let mut scenario = Scenario::new(1 << 40);
    send_request(&mut scenario.replica, build_limit("loader", 2_000_000, 0)).unwrap();
    send_request(&mut scenario.replica, build_limit("loader", 0, 1)).unwrap();
    send_request(&mut scenario.replica, build_limit("load", 1, 0)).unwrap();
    scenario.run_for_millis(2000);
    assert!((4_000_000..4_300_000).contains(&scenario.bulk_bytes), "{}", scenario.bulk_bytes);
    scenario.replica.handle_request(TOKEN, build_limit("loader", 0, 0));
    scenario.run_for_millis(100);
    assert!(scenario.bulk_bytes > 10_000_000, "{}", scenario.bulk_bytes);
}

#[test]
fn lowest_write_cap_applies_whichever_name_has_it() {
    for (program_rate, host_rate) in [(2_000_000, 1 << 30), (1 << 30, 2_000_000)] {
        let mut scenario = Scenario::new(1 << 40);
        send_request(&mut scenario.replica, build_limit("loader", program_rate, 0)).unwrap();
        send_request(&mut scenario.replica, build_limit("loader@host", host_rate, 0)).unwrap();
        scenario.run_for_millis(1000);
        assert!((2_000_000..2_300_000).contains(&scenario.bulk_bytes), "{}", scenario.bulk_bytes);
    }
}

#[test]
fn every_read_cap_applies_and_a_lower_one_leaves_its_share_to_others() {
    let (mut replica, _) = start_leader();
    for id in 1..=2 {
        assert_eq!(report_reads(&mut replica, id, 5000, 1), None);
    }
    for (name, rate) in [("reader", 1024), ("reader@host", 1 << 20), ("reader@host:1", 128)] {
        send_request(&mut replica, build_limit(name, 0, rate)).unwrap();
    }
    assert_eq!(report_reads(&mut replica, 1, 5000, 1), Some(128.0));
    assert_eq!(report_reads(&mut replica, 2, 5000, 1), Some(896.0));
}

#[test]
fn batch_above_a_second_of_the_cap_is_saved_after_refusals() {
    let mut scenario = Scenario::new(1 << 40);
    let batch_bytes = scenario.appends[1].batch.len() as u64;
    send_request(&mut scenario.replica, build_limit(BULK_CLIENT, batch_bytes * 2 / 5, 0)).unwrap();
    scenario.run_for_millis(6000);
    assert_eq!(scenario.bulk_bytes, 3 * batch_bytes);
}

#[test]
fn change_of_a_cap_keeps_the_debt_of_every_write_cap() {
    let mut scenario = Scenario::new(1 << 40);
    let batch_bytes = scenario.appends[1].batch.len() as u64;
    send_request(&mut scenario.replica, build_limit(BULK_CLIENT, batch_bytes / 100, 0)).unwrap();
    for limit in [build_limit("other", 0, 5), build_limit(BULK_CLIENT, batch_bytes / 200, 0)] {
        scenario.run_for_millis(100);
        scenario.replica.handle_request(TOKEN, limit);
    }
    scenario.run_for_millis(100);
    assert_eq!(scenario.bulk_bytes, batch_bytes);
}

#[test]
fn server_that_receives_nothing_is_reported_as_behind() {
    let mut scenario = Scenario::new(0);
    send_request(&mut scenario.replica, build_limit(BULK_CLIENT, 1, 0)).unwrap();
    scenario.is_worker_stalled = true;
    scenario.run_for_millis(10_500);
    let cause = find_warning(&scenario.replica, "server_behind");
    assert_eq!(cause.as_deref(), Some("page-server:0 is 8 s behind"));
}

#[test]
fn read_cap_is_divided_by_demand() {
    let (mut replica, _) = start_leader();
    for (id, read_count) in [(1, 100), (2, 5000), (3, 9000)] {
        assert_eq!(report_reads(&mut replica, id, read_count, 1), None);
    }
    send_request(&mut replica, build_limit("reader@host", 0, 1000)).unwrap();
    assert_eq!(report_reads(&mut replica, 2, 5000, 1), Some(450.0));
}

#[test]
fn first_read_of_a_client_takes_only_its_size_from_a_read_cap() {
    let (mut replica, _) = start_leader();
    send_request(&mut replica, build_limit("reader@host", 0, 1024)).unwrap();
    for reporter_id in 1..=32 {
        let name = "reader@host".to_owned();
        let report =
            ReportClient { name, reporter_id, waiting_page_count: 4, ..Default::default() };
        send_request(&mut replica, Request::ReportClient(report.into())).unwrap();
    }
    assert_eq!(report_reads(&mut replica, 33, 5000, 1), Some(896.0));
}

#[test]
fn reads_are_slow_only_if_most_readers_see_it() {
    let (mut replica, _) = start_leader();
    for (seconds, latency_millis, expected) in [(1, 1, false), (2, 19, true)] {
        report_reads(&mut replica, 1, 100_000, 50);
        report_reads(&mut replica, 2, 100, latency_millis);
        replica.advance_time(START_TIME + Duration::from_secs(seconds));
        replica.handle_tick();
        assert_eq!(find_warning(&replica, "slow_reads").is_some(), expected);
    }
}

#[test]
fn stalled_commit_is_a_warning_and_is_measured() {
    let (mut replica, append) = start_leader();
    let mut output = Output::default();
    replica.handle_request(TOKEN, Request::Append(append));
    replica.poll_output(&mut output);
    replica.advance_time(START_TIME + Duration::from_millis(300));
    let cause = find_warning(&replica, "commit_delayed").unwrap();
    assert!(cause.contains("300 ms for the leader's disk"), "{cause}");
    replica.handle_writes_completed(output.writes.len());
    run_until_idle(&mut replica);
    assert_eq!(replica.list_warnings(), []);
    let latency = replica.get_leader_statistics().unwrap().commit_latency;
    assert_eq!(latency.count_above(Duration::from_millis(250)), 1.0);
}

#[test]
fn write_cap_holds_a_session_that_was_idle() {
    let mut scenario = Scenario::new(1 << 40);
    let batch_bytes = scenario.appends[1].batch.len() as u64;
    let replica = &mut scenario.replica;
    send_request(replica, build_limit(BULK_CLIENT, batch_bytes / 100, 0)).unwrap();
    let mut append = scenario.appends[1].clone();
    send_request(replica, Request::Append(append.clone())).unwrap();
    let log_end = replica.get_log().get_commit().position;

    replica.advance_time(START_TIME + Duration::from_secs(13));
    replica.handle_tick();
    append.sequence += 1;
    replica.handle_request(TOKEN, Request::Append(append));
    run_until_idle(replica);
    assert_eq!(replica.get_log().get_commit().position, log_end);
}

#[test]
fn clients_with_small_first_reads_do_not_each_get_most_of_a_read_cap() {
    let (mut replica, _) = start_leader();
    send_request(&mut replica, build_limit("reader@host", 0, 1024)).unwrap();
    let mut send_reports = |waiting_page_count, is_read_limited| -> f64 {
        let send_report = |reporter_id| {
            let report = ReportClient {
                name: "reader@host".to_owned(),
                reporter_id,
                waiting_page_count,
                is_read_limited,
                ..ReportClient::default()
            };
            match send_request(&mut replica, Request::ReportClient(report.into())) {
                Ok(Response::ReadAllowance(allowance)) => allowance.pages_per_second.unwrap(),
                reply => panic!("expected an allowance, but got {reply:?}"),
            }
        };
        (1..=32).map(send_report).sum()
    };
    // The first senders get their shares before the leader knows of the later ones.
    let harmonic_sum: f64 = (1..=32).map(|sender_count| 1024.0 / f64::from(sender_count)).sum();
    assert!(send_reports(1, false) < harmonic_sum + 1.0);
    assert_eq!(send_reports(0, true), 1024.0);
}

#[test]
fn briefly_delayed_readers_leave_their_unused_shares_to_a_waiting_reader() {
    let (mut replica, _) = start_leader();
    send_request(&mut replica, build_limit("reader@host", 0, 1024)).unwrap();
    let mut allowance = None;
    for second in 1..=3 {
        for reporter_id in 0..=16 {
            let report = ReportClient {
                name: "reader@host".to_owned(),
                reporter_id,
                interval_micros: 1_000_000,
                // The last sender's large read waits for the whole interval.
                counters: ClientCounters {
                    pages_read: if reporter_id == 16 { 0 } else { 8 },
                    ..ClientCounters::default()
                },
                is_read_limited: true,
                ..ReportClient::default()
            };
            allowance = Some(send_request(&mut replica, Request::ReportClient(report.into())));
        }
        replica.advance_time(START_TIME + Duration::from_secs(second));
        replica.handle_tick();
    }
    let Some(Ok(Response::ReadAllowance(allowance))) = allowance else { panic!("{allowance:?}") };
    assert_eq!(allowance.pages_per_second, Some(896.0));
}

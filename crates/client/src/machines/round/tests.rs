//! Hedging, against two copies with fixed latencies.

mod queues;

use super::*;
use crate::machines::CopyHealth;

const STEP: Duration = Duration::from_micros(100);

impl ShardCopy for (&CopyHealth, Duration) {
    fn get_health(&self) -> &CopyHealth {
        self.0
    }
    fn get_pressure(&self) -> u8 {
        0
    }
}

struct MockIo<'a> {
    copies: [(&'a CopyHealth, Duration); 2],
    now: Instant,
    request_count: usize,
}

impl<'a> RoundIo for MockIo<'a> {
    type Copy = (&'a CopyHealth, Duration);
    /// The time of the reply.
    type Request = Instant;

    fn get_map_version(&self) -> u64 {
        1
    }
    fn get_copy_set_index(&self, _: PageId) -> usize {
        0
    }
    fn list_copies(&self, _: usize) -> impl Iterator<Item = Self::Copy> {
        self.copies.into_iter()
    }
    fn refresh_map(&mut self, _: Duration) {}
    fn has_newer_map(&self) -> bool {
        false
    }
    fn send_request(&mut self, copy: Self::Copy, _: &[[u8; PageId::ENCODED_BYTES]]) -> Instant {
        self.request_count += 1;
        self.now + copy.1
    }
    fn count_later_replies(&self, _: &Instant) -> u64 {
        0
    }
    fn watch_probe(&mut self, copy: Self::Copy, _: Instant) {
        copy.0.finish_probe(true);
    }
    fn convert_error(&self, _: Self::Copy, error: DecodeError) -> ClientError {
        panic!("{error}")
    }
}

fn build_settings(start_time: Instant) -> RoundSettings {
    RoundSettings {
        start_time,
        deadline: start_time + REPLY_TIMEOUT,
        position_wait_timeout: REPLY_TIMEOUT,
        is_position_wait_final: false,
    }
}

/// Reads 100 pages, one at a time. Returns the count of requests and the highest latency.
fn run_reads(earlier_millis: [u64; 2], latency_millis: [u64; 2]) -> (usize, Duration) {
    let (healths, policy) = <([CopyHealth; 2], HedgePolicy)>::default();
    for (health, millis) in healths.iter().zip(earlier_millis) {
        health.latency.record_peak(Duration::from_millis(millis));
    }
    let copies =
        [0, 1].map(|index| (&healths[index], Duration::from_millis(latency_millis[index])));
    let (mut io, mut max_latency) =
        (MockIo { copies, now: Instant::now(), request_count: 0 }, Duration::ZERO);
    for _ in 0..100 {
        let mut slots = [PageSlot { page_id: PageId::default(), caller_index: 0, body: None }];
        let settings = build_settings(io.now);
        let mut round = Round::new(&io, &slots, settings, &policy);
        let page =
            Frame { kind: FrameKind::Page, request_id: 0, item_index: 0, body: Bytes::new() };
        loop {
            let now = io.now;
            if round.handle_replies(&mut io, &mut slots, |time| {
                (*time <= now).then(|| Ok(page.clone()))
            }) {
                break;
            }
            assert!(now < round.get_timer() || !round.handle_timer(&mut io, &slots, &policy, now));
            io.now += STEP;
        }
        assert!(round.take_result(&policy, io.now).is_ok());
        max_latency = max_latency.max(io.now - settings.start_time);
    }
    (io.request_count, max_latency)
}

#[test]
fn copies_that_are_both_slow_get_few_hedges() {
    let (request_count, _) = run_reads([0, 0], [50, 50]);
    assert!(request_count <= 110, "{request_count}");
}

#[test]
fn one_slow_copy_delays_no_read_for_lack_of_budget() {
    let (_, max_latency) = run_reads([0, 0], [50, 1]);
    assert!(max_latency < Duration::from_millis(20), "{max_latency:?}");
}

#[test]
fn earlier_slow_replies_do_not_prevent_a_failover() {
    for (earlier_millis, max_millis) in [([0, 1000], 8), ([1000, 1000], 610)] {
        let (_, max_latency) = run_reads(earlier_millis, [60_000, 1]);
        assert!(max_latency < Duration::from_millis(max_millis), "{max_latency:?}");
    }
}

//! Hedging by several clients with Poisson reads, against workers with one queue each.

use std::collections::BTreeMap;
use std::ops::Range;

use super::*;

const WORKER_COUNT: usize = 4;
const CLIENT_COUNT: usize = 8;
const SERVICE_TIME: Duration = Duration::from_micros(50);

/// Tokio's timers have this resolution.
const TIMER_MICROS: u64 = 1000;

impl ShardCopy for (&CopyHealth, usize) {
    fn get_health(&self) -> &CopyHealth {
        self.0
    }
    fn get_pressure(&self) -> u8 {
        0
    }
}

/// The workers that are stopped, and the milliseconds in which they are.
type Stall = (Range<usize>, Range<u64>);

struct Cluster<'a> {
    healths: &'a [[CopyHealth; WORKER_COUNT]; CLIENT_COUNT],
    stalls: &'a [Stall],
    now: Duration,
    /// The client whose round runs.
    client: usize,
    queue_ends: [Duration; WORKER_COUNT],
    /// The times of the replies on each connection, in order.
    reply_times: [[Vec<Duration>; WORKER_COUNT]; CLIENT_COUNT],
    /// The replies to the requests of that round's last step.
    new_reply_times: Vec<Duration>,
    probes: Vec<(Duration, &'a CopyHealth)>,
}

struct Request {
    worker: usize,
    send_time: Duration,
    reply_time: Duration,
}

impl<'a> RoundIo for Cluster<'a> {
    type Copy = (&'a CopyHealth, usize);
    type Request = Request;

    fn get_map_version(&self) -> u64 {
        1
    }
    fn get_copy_set_index(&self, page_id: PageId) -> usize {
        page_id.block as usize % (WORKER_COUNT * (WORKER_COUNT - 1))
    }
    fn list_copies(&self, index: usize) -> impl Iterator<Item = Self::Copy> {
        let workers = [index, index + 1 + index / WORKER_COUNT].map(|index| index % WORKER_COUNT);
        workers.map(|worker| (&self.healths[self.client][worker], worker)).into_iter()
    }
    fn refresh_map(&mut self, _: Duration) {}
    fn has_newer_map(&self) -> bool {
        false
    }
    fn send_request(
        &mut self,
        (_, worker): Self::Copy,
        _: &[[u8; PageId::ENCODED_BYTES]],
    ) -> Request {
        let mut start_time = self.queue_ends[worker].max(self.now);
        for (workers, millis) in self.stalls {
            if workers.contains(&worker) && millis.contains(&(start_time.as_millis() as u64)) {
                start_time = Duration::from_millis(millis.end);
            }
        }
        let reply_time = start_time + SERVICE_TIME;
        self.queue_ends[worker] = reply_time;
        self.reply_times[self.client][worker].push(reply_time);
        self.new_reply_times.push(reply_time);
        Request { worker, send_time: self.now, reply_time }
    }
    fn count_later_replies(&self, request: &Request) -> u64 {
        let times = &self.reply_times[self.client][request.worker];
        let count_replies = |end_time| times.partition_point(|time| *time <= end_time) as u64;
        count_replies(self.now) - count_replies(request.send_time)
    }
    fn watch_probe(&mut self, copy: Self::Copy, request: Request) {
        self.probes.push((request.reply_time, copy.0));
    }
    fn convert_error(&self, _: Self::Copy, error: DecodeError) -> ClientError {
        panic!("{error}")
    }
}

struct Outcome {
    /// The start of each read that missed the latency target, in milliseconds.
    slow_read_starts: Vec<u64>,
    requests_per_read: f64,
}

/// Offers the fraction `load` of the workers' capacity for `duration_millis`.
fn run_load(load: f64, duration_millis: u64, stalls: &[Stall]) -> Outcome {
    let (healths, policies) = <(_, [HedgePolicy; CLIENT_COUNT])>::default();
    let (now, client, queue_ends, reply_times, new_reply_times, probes) = Default::default();
    let healths = &healths;
    let mut io =
        Cluster { healths, stalls, now, client, queue_ends, reply_times, new_reply_times, probes };
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    let (mut events, mut arrival_time) = (BTreeMap::new(), Duration::ZERO);
    while arrival_time < Duration::from_millis(duration_millis) {
        arrival_time +=
            SERVICE_TIME.mul_f64(-(1.0 - random.f64()).ln() / load / WORKER_COUNT as f64);
        events.insert((arrival_time, events.len()), true);
    }
    let (read_count, mut reads, mut slow_read_starts) = (events.len(), BTreeMap::new(), Vec::new());
    let page = Frame { kind: FrameKind::Page, request_id: 0, item_index: 0, body: Bytes::new() };
    while let Some(((now, read_index), is_arrival)) = events.pop_first() {
        (io.now, io.client) = (now, read_index % CLIENT_COUNT);
        io.probes
            .extract_if(.., |probe| probe.0 <= now)
            .for_each(|probe| probe.1.finish_probe(true));
        let policy = &policies[io.client];
        if is_arrival {
            let page_id = PageId::new(1, random.u32(..));
            let slots = [PageSlot { page_id, caller_index: 0, body: None }];
            let round = Round::new(&io, &slots, build_settings(start + now), policy);
            reads.insert(read_index, (round, slots));
        }
        let Some((round, slots)) = reads.get_mut(&read_index) else { continue };
        let take_reply = |request: &Request| (request.reply_time <= now).then(|| Ok(page.clone()));
        if round.handle_replies(&mut io, slots, take_reply) {
            assert!(round.take_result(policy, start + now).is_ok());
            if start + now - round.settings.start_time >= READ_LATENCY_TARGET {
                slow_read_starts.push((round.settings.start_time - start).as_millis() as u64);
            }
            reads.remove(&read_index);
            continue;
        }
        let get_timer = |round: &Round<_, _>| {
            let micros = (round.get_timer() - start).as_micros() as u64;
            Duration::from_micros((micros + 1).next_multiple_of(TIMER_MICROS))
        };
        assert!(now < get_timer(round) || !round.handle_timer(&mut io, slots, policy, start + now));
        let times = io.new_reply_times.drain(..).chain([get_timer(round)]);
        events.extend(times.map(|time| ((time, read_index), false)));
    }
    let request_count: usize = io.reply_times.iter().flatten().map(Vec::len).sum();
    Outcome { slow_read_starts, requests_per_read: request_count as f64 / read_count as f64 }
}

#[test]
fn stall_of_all_workers_does_not_expose_the_next_stall_of_one() {
    let outcome = run_load(0.3, 250, &[(0..WORKER_COUNT, 100..110), (0..1, 170..190)]);
    let late_count = outcome.slow_read_starts.iter().filter(|millis| **millis > 150).count();
    assert_eq!(late_count, 0);
}

#[test]
fn hedges_stay_within_their_budget_near_and_beyond_capacity() {
    for load in [0.8, 0.95, 1.1, 1.5] {
        let stalls = [(0..WORKER_COUNT, 100..110), (0..1, 170..190)];
        let outcome = run_load(load, 500, &stalls);
        assert!(outcome.requests_per_read < 1.06, "{load}: {}", outcome.requests_per_read);
    }
}

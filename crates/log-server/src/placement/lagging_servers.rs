//! Finds a server that keeps reporting but cannot keep up with the log, as behind a congested link.
//!
//! It slows no writer, but it cannot take over the reads of its shards. So they are copied
//! elsewhere, like those of a dead server (journal/design/control/slow-nodes.md).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_protocol::control::archive::ServerFault;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ServerId, WorkerId};

use super::SILENCE_TIMEOUT;
use super::fault_timers::FaultTimers;

/// A worker is behind if it lacks log that was saved this long before its report.
const MAX_LAG: Duration = Duration::from_secs(1);

/// A worker catches up if the log that it lacks falls below this fraction of its peak.
const GAINING_FRACTION: f64 = 0.9;

/// Without shards any server keeps up. So one that has lost copies gets none for this many
/// timeouts, unless it stops.
const DRAIN_LIFETIME_FACTOR: u32 = 180;

/// The server whose shards are copied elsewhere.
struct Drain {
    server: ServerId,
    start_time: Instant,
    initial_copy_count: usize,
}

#[derive(Default)]
pub(super) struct LagDetector {
    /// The recent ends of the saved log, oldest first.
    saved_positions: VecDeque<(Instant, Position)>,
    reporting_servers: BTreeSet<ServerId>,
    /// The serving workers that are not behind.
    current_workers: BTreeSet<WorkerId>,
    /// For each other serving worker, when it last gained, and the most log that it has lacked since.
    lagging_workers: BTreeMap<WorkerId, (Instant, u64)>,
    drain: Option<Drain>,
}

impl LagDetector {
    /// Takes the recent `reports` with their ages, and forgets every other worker.
    pub fn record_reports<'a>(
        &mut self,
        now: Instant,
        saved: Position,
        reports: impl Iterator<Item = &'a (Duration, ReportProgress)> + Clone,
    ) {
        let positions = &mut self.saved_positions;
        while positions.pop_front_if(|(time, _)| now - *time > SILENCE_TIMEOUT + MAX_LAG).is_some()
        {
        }
        positions.push_back((now, saved));
        let previous_workers = std::mem::take(&mut self.lagging_workers);
        self.reporting_servers = reports.clone().map(|(_, report)| report.worker.server).collect();
        self.current_workers.clear();
        for (age, report) in reports.filter(|(_, report)| report.is_serving) {
            let old_count = positions.partition_point(|(time, _)| now - *time >= *age + MAX_LAG);
            if old_count == 0 || report.received >= positions[old_count - 1].1 {
                self.current_workers.insert(report.worker);
            } else if report.scarce_resource.or(report.full_resource).is_none() {
                // The shards of a full server would fill the others too.
                let gap_bytes = saved.bytes_since(report.received);
                let lag = match previous_workers.get(&report.worker) {
                    Some(&(time, peak)) if gap_bytes as f64 >= GAINING_FRACTION * peak as f64 => {
                        (time, gap_bytes.max(peak))
                    }
                    _ => (now, gap_bytes),
                };
                self.lagging_workers.insert(report.worker, lag);
            }
        }
    }

    /// Returns the server to drain: one with a worker that has not gained for `timeout`, while each
    /// of its shards has a current copy. The drain ends if it gains before it has lost a copy.
    pub fn find_lagging_server(
        &mut self,
        now: Instant,
        timeout: Duration,
        map: &ShardMap,
        timers: &mut FaultTimers,
    ) -> Option<ServerId> {
        let mut late_servers = BTreeSet::new();
        for (worker, &(start_time, _)) in &self.lagging_workers {
            if timers.measure_fault(now, worker.server, ServerFault::Lagging, start_time) >= timeout
            {
                late_servers.insert(worker.server);
            }
        }
        let list_shards = |server: ServerId| {
            let shards = map.shards.iter().map(|copies| &copies.serving);
            shards.filter(move |workers| workers.iter().any(|worker| worker.server == server))
        };
        late_servers.retain(|&server| {
            let is_current = |worker: &WorkerId| {
                worker.server != server && self.current_workers.contains(worker)
            };
            list_shards(server).all(|workers| workers.iter().any(is_current))
        });
        self.drain.take_if(|drain| {
            let is_held = self.reporting_servers.contains(&drain.server)
                && now - drain.start_time < timeout.saturating_mul(DRAIN_LIFETIME_FACTOR)
                && list_shards(drain.server).count() < drain.initial_copy_count;
            !is_held && !late_servers.contains(&drain.server)
        });
        if self.drain.is_none() {
            let server = *late_servers.first()?;
            let initial_copy_count = list_shards(server).count();
            self.drain = Some(Drain { server, start_time: now, initial_copy_count });
        }
        self.drain.as_ref().map(|drain| drain.server)
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::shard::ShardCopies;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(20);
    const LOG_RATE: u64 = 1000;

    /// Runs two minutes in which servers 0 and 1 share a shard, and receive `get_rates(second)` bytes
    /// a second. A drain takes `move_seconds`. Returns the first and the last second of a drain.
    fn find_drain_seconds(
        move_seconds: usize,
        get_rates: impl Fn(u64) -> [u64; 2],
    ) -> Option<(u64, u64)> {
        let workers = [0, 1].map(|id| WorkerId { server: ServerId(id), index: 0 });
        let copies = ShardCopies { serving: workers.into(), ..ShardCopies::default() };
        let mut map = ShardMap { shards: vec![copies], ..ShardMap::default() };
        let (start, mut detector) = (Instant::now(), LagDetector::default());
        let mut timers = FaultTimers::new(start, Default::default());
        let mut reports = workers.map(|worker| {
            (Duration::ZERO, ReportProgress { worker, is_serving: true, ..Default::default() })
        });
        let mut drain_seconds = Vec::new();
        for second in 0..120 {
            let (now, saved) = (start + Duration::from_secs(second), Position(second * LOG_RATE));
            for ((_, report), rate) in reports.iter_mut().zip(get_rates(second)) {
                report.received = saved.min(report.received + rate);
            }
            detector.record_reports(now, saved, reports.iter());
            if let Some(server) = detector.find_lagging_server(now, TIMEOUT, &map, &mut timers) {
                assert_eq!(server, ServerId(0));
                drain_seconds.push(second);
            }
            if drain_seconds.len() == move_seconds {
                map.shards[0].serving.retain(|worker| *worker != workers[0]);
            }
        }
        Some((*drain_seconds.first()?, *drain_seconds.last()?))
    }

    #[test]
    fn server_that_stays_behind_is_drained_and_gets_no_shard_back() {
        let get_rates = |second| [if second < 60 { 600 } else { 100_000 }, 2000];
        assert_eq!(find_drain_seconds(10, get_rates), Some((23, 119)));
        // It recovers before the first move ends.
        assert_eq!(find_drain_seconds(100, get_rates), Some((23, 59)));
    }

    #[test]
    fn neither_a_server_that_catches_up_nor_an_overload_starts_a_drain() {
        assert_eq!(
            find_drain_seconds(10, |second| [if second < 15 { 0 } else { 1300 }, 2000]),
            None
        );
        assert_eq!(find_drain_seconds(10, |_| [600, 800]), None);
    }
}

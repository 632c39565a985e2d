//! Measures, outside the servers, how long the machine withholds its CPUs and its disk.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use surgepage_disk::{Operation, compute_steal_fraction, read_cpu_ticks, subtract_ticks};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::disk_probe::DiskProbe;

/// A run with more steal time is void for latency and pushback.
pub(super) const MAX_STEAL_FRACTION: f64 = 0.005;

const STEAL_INTERVAL: Duration = Duration::from_millis(100);
const WAKEUP_INTERVAL: Duration = Duration::from_millis(2);
const DISK_INTERVAL: Duration = Duration::from_millis(10);

/// What the machine did during the phases.
#[derive(Debug, Default)]
pub(crate) struct HostMeasurements {
    /// The share of the CPUs' time that the hypervisor withheld.
    pub steal_fraction: f64,
    /// The longest stall of each probe in each [`STEAL_INTERVAL`].
    stalls: Vec<Vec<Range<Instant>>>,
}

impl HostMeasurements {
    /// Returns the longest stall that overlaps `span`.
    pub fn find_longest_stall(&self, span: Range<Instant>) -> Duration {
        let overlapping_stalls = self.stalls.iter().flat_map(|stalls| {
            let first_index = stalls.partition_point(|stall| stall.end < span.start);
            stalls[first_index..].iter().take_while(|stall| stall.start < span.end)
        });
        overlapping_stalls.map(|stall| stall.end - stall.start).max().unwrap_or_default()
    }
}

/// Probes `cpus`, and the disk of `disk_probe` if there is one, during `span`.
pub(crate) async fn measure_host(
    cpus: &[usize],
    disk_probe: Option<DiskProbe>,
    span: Range<Instant>,
) -> io::Result<HostMeasurements> {
    tokio::time::sleep_until(span.start.into()).await;
    let first_ticks = read_cpu_ticks(cpus)?;
    let (mut previous_ticks, probed_cpus) = (first_ticks.clone(), cpus.to_vec());
    let measure_steal = move || {
        std::thread::sleep(STEAL_INTERVAL);
        let ticks = read_cpu_ticks(&probed_cpus)?;
        let steal = subtract_ticks(&ticks, &previous_ticks).map(|ticks| ticks.steal).max();
        previous_ticks = ticks;
        // The counter is rounded down, so its first tick may stand for a microsecond.
        let tick_count = steal.unwrap_or(0).saturating_sub(1);
        Ok(Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32)
    };
    let measure_wakeup = || {
        let deadline = Instant::now() + WAKEUP_INTERVAL;
        std::thread::sleep(WAKEUP_INTERVAL);
        Ok(deadline.elapsed())
    };
    let mut probes =
        vec![start_probe(span.end, measure_steal), start_probe(span.end, measure_wakeup)];
    if let Some(mut disk_probe) = disk_probe {
        let mut is_write = false;
        probes.push(start_probe(span.end, move || {
            std::thread::sleep(DISK_INTERVAL);
            is_write = !is_write;
            let operation = if is_write { Operation::Write } else { Operation::Read };
            disk_probe.time_operation(operation)
        }));
    }
    let stalls = try_join_all(probes).await?.into_iter().collect::<io::Result<_>>()?;
    let steal_fraction = compute_steal_fraction(&read_cpu_ticks(cpus)?, &first_ticks);
    Ok(HostMeasurements { steal_fraction, stalls })
}

/// Repeats `measure_stall`, which returns a stall that has just ended, on a thread until `end`.
fn start_probe(
    end: Instant,
    mut measure_stall: impl FnMut() -> io::Result<Duration> + Send + 'static,
) -> JoinHandle<io::Result<Vec<Range<Instant>>>> {
    spawn_blocking(move || {
        let (mut stalls, mut now) = (Vec::new(), Instant::now());
        while now < end {
            let (interval_end, mut longest) = (now + STEAL_INTERVAL, now..now);
            while now < interval_end {
                let duration = measure_stall()?;
                now = Instant::now();
                if duration > longest.end - longest.start {
                    longest = now - duration..now;
                }
            }
            stalls.push(longest);
        }
        Ok(stalls)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_counts_in_every_second_that_it_overlaps() {
        let start = Instant::now();
        let get_time = |milliseconds| start + Duration::from_millis(milliseconds);
        let stalls = vec![get_time(100)..get_time(101), get_time(900)..get_time(1200)];
        let host = HostMeasurements { steal_fraction: 0.0, stalls: vec![stalls] };
        let longest = [0, 1000, 2000]
            .map(|time| host.find_longest_stall(get_time(time)..get_time(time + 1000)).as_millis());
        assert_eq!(longest, [300, 300, 0]);
    }
}

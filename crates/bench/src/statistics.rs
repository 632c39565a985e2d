//! What clients measure. The statistics of threads and of machines merge without loss.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::changed_pages::ChangedPages;
use crate::workload::Workload;

/// The resolution of [`LoadStatistics::intervals`].
pub(crate) const INTERVAL_SECONDS: f64 = 0.01;

/// How many different error messages are counted.
const MAX_ERROR_KINDS: usize = 16;

/// A distribution of latencies, within 1%. A failed request is infinitely slow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "SparseLatencies", from = "SparseLatencies")]
pub(crate) struct Latencies {
    micros: Option<Histogram<u64>>,
    pub failure_count: u64,
}

/// The count of each recorded value, and the failure count.
#[derive(Serialize, Deserialize)]
struct SparseLatencies(Vec<(u64, u64)>, u64);

impl From<Latencies> for SparseLatencies {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.micros.iter().flat_map(Histogram::iter_recorded);
        let counts = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Self(counts.collect(), latencies.failure_count)
    }
}

impl From<SparseLatencies> for Latencies {
    fn from(SparseLatencies(counts, failure_count): SparseLatencies) -> Self {
        let mut latencies = Self { micros: None, failure_count };
        counts.into_iter().for_each(|(micros, count)| latencies.record_micros(micros, count));
        latencies
    }
}

impl Latencies {
    fn get_histogram(&mut self) -> &mut Histogram<u64> {
        self.micros.get_or_insert_with(|| Histogram::new(2).expect("the precision is valid"))
    }

    fn record_micros(&mut self, micros: u64, count: u64) {
        let micros = micros.min(u32::MAX.into());
        self.get_histogram().record_n(micros, count).expect("the histogram resizes itself");
    }

    /// Records a request, or its failure if `latency` is `None`.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.record_micros(latency.as_micros() as u64, 1),
            None => self.failure_count += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        if let Some(micros) = &other.micros {
            self.get_histogram().add(micros).expect("the histogram resizes itself");
        }
        self.failure_count += other.failure_count;
    }

    /// Returns the number of requests, failed ones included.
    pub fn get_count(&self) -> u64 {
        self.micros.as_ref().map_or(0, Histogram::len) + self.failure_count
    }

    /// Returns `None` if there is no request, or if the quantile falls on a failed one.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut remaining_count = (quantile * self.get_count() as f64).ceil() as u64;
        let bucket = self.micros.as_ref()?.iter_recorded().find(|bucket| {
            remaining_count = remaining_count.saturating_sub(bucket.count_at_value());
            remaining_count == 0
        })?;
        Some(bucket.value_iterated_to() as f64 / 1000.0)
    }
}

/// The requests that were scheduled in one second of a phase. A phase's last window also covers
/// any fraction of a second that remains.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Window {
    pub reads: Latencies,
    pub commits: Latencies,
}

impl Window {
    pub fn merge(&mut self, other: &Self) {
        self.reads.merge(&other.reads);
        self.commits.merge(&other.commits);
    }
}

/// What delayed one load thread in one [`Window`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadStalls {
    /// The longest time from a request's scheduled time until the thread took it up.
    pub max_delay_ms: f64,
    /// How long the thread was runnable while another one had its CPU.
    pub run_queue_ms: f64,
    /// The page faults that needed no disk read.
    pub minor_faults: u64,
    /// The page faults that needed one.
    pub major_faults: u64,
}

/// The requests that were scheduled in one phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PhaseStatistics {
    pub windows: Vec<Window>,
    pub hot_page_reads: Latencies,
    pub reads_after_write: Latencies,
    /// Reads at a random position since the start of the phase's lease.
    pub leased_reads: Latencies,
    /// Reads past the end of the log. A refusal is no failure here.
    pub future_reads: Latencies,
    /// The time from a read's scheduled time until the generator issued it.
    pub send_delays: Latencies,
    /// The CPU time of the client threads.
    pub client_cpu_time: Duration,
    /// The part of `client_cpu_time` in which they polled without finding work.
    pub client_polling_time: Duration,
    /// The failed reads that a late thread did not send.
    pub shed_read_count: u64,
    /// For each thread, one entry for each of `windows`.
    pub thread_stalls: Vec<Vec<ThreadStalls>>,
    pub offered_bytes: u64,
    pub saved_record_count: u64,
    pub saved_bytes_by_writer: Vec<u64>,
    /// Empty unless the phase has a lease and generated records.
    pub changed_pages: ChangedPages,
}

/// The log bytes that were scheduled and that were acknowledged in one interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Interval {
    pub offered_bytes: u64,
    pub saved_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoadStatistics {
    pub phases: Vec<PhaseStatistics>,
    /// From the start of the first phase.
    pub intervals: Vec<Interval>,
    /// How often each error ended a request.
    pub errors: BTreeMap<String, u64>,
}

impl LoadStatistics {
    pub fn new(workload: &Workload) -> Self {
        let phases = workload.phases.iter().map(|phase| PhaseStatistics {
            windows: vec![Window::default(); phase.duration.as_secs().max(1) as usize],
            saved_bytes_by_writer: vec![0; workload.get_writer_count() as usize],
            ..PhaseStatistics::default()
        });
        let mut statistics = Self { phases: phases.collect(), ..Self::default() };
        statistics.get_interval(workload.get_duration());
        statistics
    }

    /// Returns the interval at `time` after the start of the first phase.
    pub fn get_interval(&mut self, time: Duration) -> &mut Interval {
        let index = (time.as_secs_f64() / INTERVAL_SECONDS) as usize;
        self.intervals.resize(self.intervals.len().max(index + 1), Interval::default());
        &mut self.intervals[index]
    }

    /// Returns the intervals between two times in seconds.
    pub fn list_intervals(&self, start_seconds: f64, end_seconds: f64) -> &[Interval] {
        let get_index = |seconds: f64| {
            ((seconds / INTERVAL_SECONDS).round() as usize).min(self.intervals.len())
        };
        self.intervals.get(get_index(start_seconds)..get_index(end_seconds)).unwrap_or_default()
    }

    /// Counts an error. Messages that differ only in their numbers count as the first of them.
    pub fn record_error(&mut self, message: &str, count: u64) {
        fn remove_digits(text: &str) -> impl Iterator<Item = u8> {
            text.bytes().filter(|byte| !byte.is_ascii_digit())
        }
        let is_similar = |other: &str| remove_digits(other).eq(remove_digits(message));
        if let Some((_, total)) = self.errors.iter_mut().find(|(other, _)| is_similar(other)) {
            *total += count;
        } else if self.errors.len() < MAX_ERROR_KINDS {
            self.errors.insert(message.to_owned(), count);
        }
    }

    /// Adds the statistics of another part of the same run.
    pub fn merge(mut self, other: Self) -> Self {
        for (phase, other) in self.phases.iter_mut().zip(&other.phases) {
            phase.windows.iter_mut().zip(&other.windows).for_each(|(own, other)| own.merge(other));
            phase.hot_page_reads.merge(&other.hot_page_reads);
            phase.reads_after_write.merge(&other.reads_after_write);
            phase.leased_reads.merge(&other.leased_reads);
            phase.future_reads.merge(&other.future_reads);
            phase.send_delays.merge(&other.send_delays);
            phase.changed_pages.add_pages(&other.changed_pages);
            phase.client_cpu_time += other.client_cpu_time;
            phase.client_polling_time += other.client_polling_time;
            phase.shed_read_count += other.shed_read_count;
            phase.thread_stalls.extend_from_slice(&other.thread_stalls);
            phase.offered_bytes += other.offered_bytes;
            phase.saved_record_count += other.saved_record_count;
            let saved_bytes = phase.saved_bytes_by_writer.iter_mut();
            saved_bytes.zip(&other.saved_bytes_by_writer).for_each(|(own, other)| *own += other);
        }
        self.intervals.resize(self.intervals.len().max(other.intervals.len()), Interval::default());
        for (interval, other) in self.intervals.iter_mut().zip(&other.intervals) {
            interval.offered_bytes += other.offered_bytes;
            interval.saved_bytes += other.saved_bytes;
        }
        other.errors.iter().for_each(|(message, count)| self.record_error(message, *count));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_request_is_infinitely_slow() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.get_quantile_ms(0.5), None);
        (1..=99).for_each(|micros| latencies.record(Some(Duration::from_micros(micros))));
        latencies.record(None);
        assert_eq!(latencies.get_quantile_ms(0.99), Some(0.099));
        latencies.record(None);
        assert_eq!(latencies.get_quantile_ms(0.99), None);
        assert_eq!(latencies.get_quantile_ms(0.5), Some(0.051));
    }

    #[test]
    fn serialization_keeps_quantiles_and_never_rounds_down() {
        let mut latencies = Latencies::default();
        latencies.record(Some(Duration::from_micros(4001)));
        let copy = Latencies::from(SparseLatencies::from(latencies.clone()));
        assert_eq!(copy.get_quantile_ms(0.99), latencies.get_quantile_ms(0.99));
        assert!((4.001..4.04).contains(&copy.get_quantile_ms(0.99).unwrap()));
    }
}

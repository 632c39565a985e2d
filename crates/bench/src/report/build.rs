//! Computes a [`Report`] from the measurements of a run.

use std::ops::Range;
use std::time::{Duration, Instant};

use surgepage_checker::Verdict;
use surgepage_config::ClusterConfig;
use surgepage_protocol::control::statistics::{LatencyHistogram, ReadWaitCounts};

use super::{ArchiveReport, DrainReport, FaultReport, PhaseReport, Report, WindowReport, holds};
use crate::host::HostMeasurements;
use crate::load::Batching;
use crate::monitor::{Counter, Observations, Sample};
use crate::statistics::{INTERVAL_SECONDS, Interval, LoadStatistics, PhaseStatistics, Window};
use crate::{CpuLayout, Options, Scales, Workload};

/// `saved_rate_cv` uses windows of this many intervals, which is 100 ms.
const INTERVALS_PER_RATE_WINDOW: usize = 10;

/// `saved_rate_cv` starts this long after pushback does.
const PUSHBACK_SETTLING_SECONDS: f64 = 5.0;

/// A write outage that begins this soon after a fault's recovery still belongs to the fault.
const OUTAGE_MARGIN_SECONDS: f64 = 1.0;

/// What a run measured. Spans are in seconds since `start`.
pub(crate) struct Measurements {
    /// The start of the first phase.
    pub start: Instant,
    pub load: LoadStatistics,
    pub cluster: Observations,
    /// Their `write_outage_seconds` are still 0.
    pub faults: Vec<FaultReport>,
    pub node_failures: Vec<String>,
    pub host: HostMeasurements,
    pub archive: Option<ArchiveReport>,
    pub drain: Option<DrainReport>,
}

impl Measurements {
    pub fn build_report(
        mut self,
        workload: &Workload,
        config: &ClusterConfig,
        options: &Options,
        cpus: CpuLayout,
        verdict: Verdict,
    ) -> Report {
        for index in 0..self.faults.len() {
            self.faults[index].write_outage_seconds = self.measure_write_outage(index);
        }
        let (span, phase_indexes) =
            (0.0..workload.get_duration().as_secs_f64(), 0..workload.phases.len());
        let terms = self.cluster.samples.iter().map(|sample| sample.term);
        let lag_bounds =
            self.cluster.samples.iter().filter_map(|sample| sample.max_apply_lag_bytes);
        let memory = self.cluster.find_peak_memory();
        let peak_lag_seconds = find_peak_archive_lag(&self.cluster.samples, &self.cluster.samples);
        let mut report = Report {
            holds: false,
            unmet_conditions: Vec::new(),
            is_void: self.host.steal_fraction > crate::host::MAX_STEAL_FRACTION,
            host_steal_fraction: self.host.steal_fraction,
            verdict,
            max_apply_lag_bytes: lag_bounds.max().unwrap_or(config.max_apply_lag.as_u64()),
            page_server_cores: config
                .page_servers
                .iter()
                .map(|server| u32::from(server.worker_count))
                .sum(),
            page_server_cpu_seconds: self.get_increase(Counter::PageServerCpuSeconds, &span),
            log_server_cpu_seconds: self.get_increase(Counter::LogServerCpuSeconds, &span),
            page_server_memory_limit_bytes: memory.limit_bytes,
            page_server_peak_memory_bytes: memory.peak_bytes,
            page_server_peak_disk_bytes: self.find_peak(&span, |sample| sample.disk_bytes),
            elections: terms.clone().max().unwrap_or(0) - terms.min().unwrap_or(0),
            phases: phase_indexes
                .clone()
                .map(|index| self.summarize_phase(workload, config.copies, index))
                .collect(),
            time_series: phase_indexes
                .flat_map(|index| self.list_windows(workload, index))
                .collect(),
            options: Options {
                scales: Scales {
                    data_scale: Some(options.scales.get_data_scale()),
                    ..options.scales
                },
                seed: Some(workload.seed),
                copies: Some(config.copies),
                page_servers: config.page_servers.len() as u32,
                cores_per_server: config.page_servers[0].worker_count,
                log_replicas: config.log_replicas.len() as u32,
                policy: config.policy.clone(),
                no_archive: config.no_archive,
                tls: config.tls.is_some(),
                ..options.clone()
            },
            cpus,
            scaled_workload: workload.clone(),
            archive: self.archive.map(|archive| ArchiveReport { peak_lag_seconds, ..archive }),
            drain: self.drain,
            faults: self.faults,
            node_failures: self.node_failures,
            read_errors: self.load.errors,
        };
        report.unmet_conditions = holds::list_unmet_conditions(&report);
        report.holds = report.unmet_conditions.is_empty();
        report
    }

    fn summarize_phase(&self, workload: &Workload, copies: u32, phase_index: usize) -> PhaseReport {
        let (phase, span) = (&self.load.phases[phase_index], get_phase_span(workload, phase_index));
        let mut total = Window::default();
        phase.windows.iter().for_each(|window| total.merge(window));
        let read_windows = phase.windows.iter().filter(|window| window.reads.get_count() > 0);
        let window_p99s: Option<Vec<f64>> =
            read_windows.map(|window| window.reads.get_quantile_ms(0.99)).collect();
        let writer_bytes = phase.saved_bytes_by_writer.iter().copied();
        let saved_log_bytes = writer_bytes.clone().sum();
        let get_increase = |counter| self.get_increase(counter, &span);
        let per_log_byte =
            |counter| (saved_log_bytes > 0).then(|| get_increase(counter) / saved_log_bytes as f64);
        let samples = self.list_samples(&span);
        let causes: Vec<&String> =
            samples.iter().flat_map(|sample| &sample.pushback_cause).collect();
        let final_sample = self.find_sample(span.end);
        let initial_disk_bytes = samples.first().map_or(0, |sample| sample.disk_bytes);
        let growth_bytes = self.find_peak(&span, |sample| sample.disk_bytes) - initial_disk_bytes;
        let history_bytes =
            phase.changed_pages.compute_history_bytes(growth_bytes / u64::from(copies));
        let client_busy_cpu_seconds =
            phase.client_cpu_time.saturating_sub(phase.client_polling_time).as_secs_f64();
        let sent_read_count = phase.send_delays.get_count() - phase.shed_read_count;
        PhaseReport {
            name: workload.phases[phase_index].name.clone(),
            start_seconds: span.start,
            duration_seconds: span.end - span.start,
            offered_log_bytes: phase.offered_bytes,
            saved_log_bytes,
            saved_records: phase.saved_record_count,
            records_per_append: Batching::new(workload, phase_index).mean_record_count,
            saved_rate_cv: self.compute_saved_rate_cv(&span),
            min_writer_saved_bytes: writer_bytes.clone().min().unwrap_or(0),
            max_writer_saved_bytes: writer_bytes.clone().max().unwrap_or(0),
            // Jain's fairness index.
            writer_fairness: compute_variation(writer_bytes).map(|cv| 1.0 / (1.0 + cv * cv)),
            pushback_seconds: get_increase(Counter::PushbackSeconds),
            pushback_cause: causes.get(causes.len() / 2).copied().cloned(),
            commit_p50_ms: total.commits.get_quantile_ms(0.5),
            commit_p99_ms: total.commits.get_quantile_ms(0.99),
            reads: total.reads.get_count(),
            read_failures: total.reads.failure_count,
            read_p50_ms: total.reads.get_quantile_ms(0.5),
            read_p99_ms: total.reads.get_quantile_ms(0.99),
            read_p999_ms: total.reads.get_quantile_ms(0.999),
            read_max_ms: total.reads.get_quantile_ms(1.0),
            hot_page_read_p99_ms: phase.hot_page_reads.get_quantile_ms(0.99),
            hot_page_reads: phase.hot_page_reads.get_count(),
            reads_after_write: phase.reads_after_write.get_count(),
            read_after_write_p99_ms: phase.reads_after_write.get_quantile_ms(0.99),
            changed_pages: phase.changed_pages.count_pages(),
            history_bytes_per_log_byte: history_bytes
                .map(|bytes| bytes as f64 / saved_log_bytes as f64),
            leased_reads: phase.leased_reads.get_count(),
            leased_read_p99_ms: phase.leased_reads.get_quantile_ms(0.99),
            worst_window_p99_ms: window_p99s.into_iter().flatten().reduce(f64::max),
            future_reads: phase.future_reads.get_count(),
            future_read_failures: phase.future_reads.failure_count,
            shed_reads: phase.shed_read_count,
            send_delay_p99_ms: phase.send_delays.get_quantile_ms(0.99),
            server_read_p99_ms: self.estimate_server_p99_ms(&span),
            slow_reads: ReadWaitCounts {
                position: get_increase(Counter::PositionWaits) as u64,
                chain: get_increase(Counter::ChainWaits) as u64,
                disk: get_increase(Counter::DiskWaits) as u64,
                cpu: get_increase(Counter::CpuWaits) as u64,
            },
            standby_log_bytes: get_increase(Counter::StandbyLogBytes) as u64,
            client_cpu_seconds: phase.client_cpu_time.as_secs_f64(),
            client_busy_cpu_seconds,
            client_busy_cpu_micros_per_read: (sent_read_count > 0)
                .then(|| client_busy_cpu_seconds * 1e6 / sent_read_count as f64),
            peak_apply_lag_bytes: self.find_peak(&span, |sample| sample.apply_lag_bytes),
            final_apply_lag_bytes: final_sample.map_or(0, |sample| sample.apply_lag_bytes),
            final_pending_pages: final_sample.map_or(0, |sample| sample.pending_page_count),
            images_written: get_increase(Counter::ImagesWritten) as u64,
            page_server_cpu_seconds: get_increase(Counter::PageServerCpuSeconds),
            log_server_cpu_seconds: get_increase(Counter::LogServerCpuSeconds),
            page_server_busy_cpu_seconds: get_increase(Counter::PageServerCpuSeconds)
                - get_increase(Counter::PollingSeconds),
            cache_miss_reads: get_increase(Counter::CacheMissReads) as u64,
            disk_read_operations: get_increase(Counter::DiskReadOperations) as u64,
            disk_write_operations: get_increase(Counter::DiskWriteOperations) as u64,
            disk_read_bytes: get_increase(Counter::DiskReadBytes) as u64,
            disk_written_bytes: get_increase(Counter::DiskWrittenBytes) as u64,
            disk_read_bytes_per_log_byte: per_log_byte(Counter::DiskReadBytes),
            disk_written_bytes_per_log_byte: per_log_byte(Counter::DiskWrittenBytes),
        }
    }

    fn list_windows(&self, workload: &Workload, phase_index: usize) -> Vec<WindowReport> {
        let phase_span = get_phase_span(workload, phase_index);
        let PhaseStatistics { windows, thread_stalls, .. } = &self.load.phases[phase_index];
        let summarize_window = |(index, window): (usize, &Window)| {
            let start = phase_span.start + index as f64;
            let span = start..if index + 1 == windows.len() { phase_span.end } else { start + 1.0 };
            let intervals = self.load.list_intervals(span.start, span.end);
            let samples = self.list_samples(&span).iter();
            let total_budget: f64 = samples.clone().map(|sample| sample.replay_budget).sum();
            let get_time = |seconds| self.start + Duration::from_secs_f64(seconds);
            let host_stall = self.host.find_longest_stall(get_time(span.start)..get_time(span.end));
            let index_progress = self.find_sample(span.end).and_then(|sample| sample.index);
            WindowReport {
                start_seconds: span.start,
                duration_seconds: span.end - span.start,
                offered_log_bytes: intervals.iter().map(|interval| interval.offered_bytes).sum(),
                saved_log_bytes: sum_saved_bytes(intervals),
                commit_p99_ms: window.commits.get_quantile_ms(0.99),
                reads: window.reads.get_count(),
                read_failures: window.reads.failure_count,
                read_p50_ms: window.reads.get_quantile_ms(0.5),
                read_p99_ms: window.reads.get_quantile_ms(0.99),
                apply_lag_bytes: self.find_peak(&span, |sample| sample.apply_lag_bytes),
                replay_budget: total_budget / samples.len().max(1) as f64,
                pushback_seconds: self.get_increase(Counter::PushbackSeconds, &span),
                images_written: self.get_increase(Counter::ImagesWritten, &span) as u64,
                page_server_cpu_seconds: self.get_increase(Counter::PageServerCpuSeconds, &span),
                page_server_memory_bytes: self.find_peak(&span, |sample| sample.memory_bytes),
                page_server_disk_bytes: self.find_peak(&span, |sample| sample.disk_bytes),
                archive_lag_seconds: find_peak_archive_lag(
                    &self.cluster.samples,
                    samples.as_slice(),
                ),
                indexed_position: index_progress.map(|progress| progress.position.0),
                unindexed_log_bytes: index_progress.map(|progress| progress.unindexed_bytes),
                host_stall_ms: host_stall.as_micros() as f64 / 1000.0,
                load_threads: thread_stalls.iter().map(|windows| windows[index]).collect(),
            }
        };
        windows.iter().enumerate().map(summarize_window).collect()
    }

    fn get_seconds(&self, sample: &Sample) -> f64 {
        (sample.time - self.start).as_secs_f64()
    }

    fn count_samples_until(&self, seconds: f64) -> usize {
        self.cluster.samples.partition_point(|sample| self.get_seconds(sample) <= seconds)
    }

    fn list_samples(&self, span: &Range<f64>) -> &[Sample] {
        &self.cluster.samples
            [self.count_samples_until(span.start)..self.count_samples_until(span.end)]
    }

    fn find_peak(&self, span: &Range<f64>, select: fn(&Sample) -> u64) -> u64 {
        self.list_samples(span).iter().map(select).max().unwrap_or(0)
    }

    fn get_increase(&self, counter: Counter, span: &Range<f64>) -> f64 {
        let get_total = |seconds| {
            self.find_sample(seconds).map_or(0.0, |sample| sample.totals[counter as usize])
        };
        get_total(span.end) - get_total(span.start)
    }

    fn find_sample(&self, seconds: f64) -> Option<&Sample> {
        self.cluster.samples.get(self.count_samples_until(seconds).saturating_sub(1))
    }

    fn estimate_server_p99_ms(&self, span: &Range<f64>) -> Option<f64> {
        let (first, last) = (self.find_sample(span.start)?, self.find_sample(span.end)?);
        let mut latencies = LatencyHistogram::default();
        latencies.add_difference(&last.server_latencies, &first.server_latencies);
        Some(latencies.estimate_quantile(0.99)?.as_secs_f64() * 1000.0)
    }

    fn compute_saved_rate_cv(&self, span: &Range<f64>) -> Option<f64> {
        let mut sample_times =
            self.list_samples(span).iter().map(|sample| self.get_seconds(sample));
        let pushback_start = sample_times.find(|seconds| {
            self.get_increase(Counter::PushbackSeconds, &(span.start..*seconds)) > 0.0
        });
        let start =
            pushback_start.map_or(span.start, |seconds| seconds + PUSHBACK_SETTLING_SECONDS);
        let windows =
            self.load.list_intervals(start, span.end).chunks_exact(INTERVALS_PER_RATE_WINDOW);
        compute_variation(windows.map(sum_saved_bytes))
    }

    /// Returns the longest time without an acknowledgement after an append was offered, among those
    /// that begin before the fault's recovery ends and before the next separate fault.
    fn measure_write_outage(&self, fault_index: usize) -> f64 {
        let fault = &self.faults[fault_index];
        let recovery_end = fault.end_seconds + fault.recovery_seconds.unwrap_or(0.0);
        let later_starts = self.faults.iter().map(|other| other.start_seconds - INTERVAL_SECONDS);
        let end = later_starts
            .filter(|start| *start > fault.end_seconds)
            .fold(recovery_end + OUTAGE_MARGIN_SECONDS, f64::min);
        let start_count = self.load.list_intervals(fault.start_seconds, end).len();
        let (mut longest_count, mut count) = (0, 0);
        for (index, interval) in
            self.load.list_intervals(fault.start_seconds, f64::MAX).iter().enumerate()
        {
            let is_waiting = count > 0 || interval.offered_bytes > 0 && index < start_count;
            count = if is_waiting && interval.saved_bytes == 0 { count + 1 } else { 0 };
            longest_count = longest_count.max(count);
        }
        f64::from(longest_count) / INTERVAL_SECONDS.recip()
    }
}

fn get_phase_span(workload: &Workload, phase_index: usize) -> Range<f64> {
    workload.get_phase_start(phase_index).as_secs_f64()
        ..workload.get_phase_start(phase_index + 1).as_secs_f64()
}

/// Returns the greatest age of unarchived log in `samples`, which are a part of `all_samples`.
fn find_peak_archive_lag(all_samples: &[Sample], samples: &[Sample]) -> Option<f64> {
    let compute_lag = |sample: &Sample| {
        let archived = sample.archived?;
        let index = all_samples.partition_point(|earlier| earlier.saved <= archived);
        let saved_time = all_samples.get(index).map_or(sample.time, |earlier| earlier.time);
        Some(sample.time.saturating_duration_since(saved_time).as_secs_f64())
    };
    samples.iter().filter_map(compute_lag).reduce(f64::max)
}

fn sum_saved_bytes(intervals: &[Interval]) -> u64 {
    intervals.iter().map(|interval| interval.saved_bytes).sum()
}

/// Returns the standard deviation of `values` over their mean, unless the mean is 0.
fn compute_variation(values: impl ExactSizeIterator<Item = u64> + Clone) -> Option<f64> {
    let count = values.len() as f64;
    let mean = values.clone().sum::<u64>() as f64 / count;
    let variance = values.map(|value| (value as f64 - mean).powi(2)).sum::<f64>() / count;
    (mean > 0.0).then(|| variance.sqrt() / mean)
}

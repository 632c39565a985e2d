//! The report of a run, as `report.json` stores it.
//!
//! A percentile is `None` if it has no samples or falls on a failed request.

#![allow(missing_docs, reason = "most field names state their meaning and unit")]

mod build;
mod chart;
mod holds;
mod html;
mod text;

use std::collections::BTreeMap;
use std::path::Path;

use serde::Serialize;
use surgepage_checker::Verdict;
use surgepage_protocol::control::statistics::ReadWaitCounts;

pub(crate) use build::Measurements;
pub use holds::READ_P99_LIMIT_MS;

use crate::error::{IoContext, Result};
use crate::statistics::ThreadStalls;
use crate::{Action, CpuLayout, Options, Workload};

#[derive(Clone, Debug, Serialize)]
#[cfg_attr(test, derive(Default))]
pub struct Report {
    /// Whether the run met every condition of `docs/workloads.md`.
    pub holds: bool,
    pub unmet_conditions: Vec<String>,
    pub is_void: bool,
    /// The steal of `bench`'s own CPUs during the phases.
    pub host_steal_fraction: f64,
    /// What the checker covered, preload and read-back included, and what it found.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// Unreadable copies and failed leases.
    pub node_failures: Vec<String>,
    /// The errors of failed reads, with their counts.
    pub read_errors: BTreeMap<String, u64>,
    /// The bound, or its highest value under a live override.
    pub max_apply_lag_bytes: u64,
    /// The workers of all page servers.
    pub page_server_cores: u32,
    /// User and system time of all page servers during the phases.
    pub page_server_cpu_seconds: f64,
    pub log_server_cpu_seconds: f64,
    pub page_server_memory_limit_bytes: u64,
    /// Resident memory of the server that came nearest to its limit.
    pub page_server_peak_memory_bytes: u64,
    /// The data files of all page servers, without preallocated space.
    pub page_server_peak_disk_bytes: u64,
    /// How far the log's term rose during the phases.
    pub elections: u64,
    pub archive: Option<ArchiveReport>,
    /// With `--drain`, the replay that was left after the last phase.
    pub drain: Option<DrainReport>,
    pub phases: Vec<PhaseReport>,
    pub faults: Vec<FaultReport>,
    pub options: Options,
    pub cpus: CpuLayout,
    pub scaled_workload: Workload,
    pub time_series: Vec<WindowReport>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseReport {
    pub name: String,
    pub start_seconds: f64,
    pub duration_seconds: f64,
    pub offered_log_bytes: u64,
    pub saved_log_bytes: u64,
    pub saved_records: u64,
    pub records_per_append: u32,
    /// Coefficient of variation of the saved rate over 100 ms windows, from 5 s after pushback
    /// starts, if it does.
    pub saved_rate_cv: Option<f64>,
    pub min_writer_saved_bytes: u64,
    pub max_writer_saved_bytes: u64,
    /// Jain's index: 1 if all writers saved the same.
    pub writer_fairness: Option<f64>,
    /// How long the leader slowed writers.
    pub pushback_seconds: f64,
    pub pushback_cause: Option<String>,
    /// From an append's scheduled time to its acknowledgement.
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    /// It includes `hot_page_reads`, `reads_after_write` and `leased_reads`.
    pub reads: u64,
    pub read_failures: u64,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub read_p999_ms: Option<f64>,
    pub read_max_ms: Option<f64>,
    pub hot_page_reads: u64,
    pub hot_page_read_p99_ms: Option<f64>,
    pub reads_after_write: u64,
    pub read_after_write_p99_ms: Option<f64>,
    pub leased_reads: u64,
    pub leased_read_p99_ms: Option<f64>,
    /// With `lease`, the distinct pages written.
    pub changed_pages: Option<u64>,
    /// With `lease`, the growth of one copy's files beyond one image of each changed page.
    pub history_bytes_per_log_byte: Option<f64>,
    pub worst_window_p99_ms: Option<f64>,
    pub future_reads: u64,
    /// A refusal of a future read is no failure.
    pub future_read_failures: u64,
    /// The reads that the generator was too late to send.
    pub shed_reads: u64,
    /// How late the generator issued reads, which is part of their latency.
    pub send_delay_p99_ms: Option<f64>,
    /// The part of read latency inside the page servers, estimated from their histograms.
    pub server_read_p99_ms: Option<f64>,
    /// The reads that took over 1 ms inside a page server, by cause.
    pub slow_reads: ReadWaitCounts,
    /// The log that workers got from their standby replica first, summed over workers.
    pub standby_log_bytes: u64,
    /// The load threads of all machines.
    pub client_cpu_seconds: f64,
    /// The same without polling that found no work.
    pub client_busy_cpu_seconds: f64,
    /// It includes the appends, and generating and recording the requests.
    pub client_busy_cpu_micros_per_read: Option<f64>,
    /// The largest received - applied of any worker.
    pub peak_apply_lag_bytes: u64,
    pub final_apply_lag_bytes: u64,
    pub final_pending_pages: u64,
    /// This and the disk counters are totals of all page servers.
    pub images_written: u64,
    pub page_server_cpu_seconds: f64,
    /// All CPU time of the page servers, less that of polling without finding work.
    pub page_server_busy_cpu_seconds: f64,
    pub log_server_cpu_seconds: f64,
    pub cache_miss_reads: u64,
    pub disk_read_operations: u64,
    pub disk_write_operations: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    pub disk_read_bytes_per_log_byte: Option<f64>,
    pub disk_written_bytes_per_log_byte: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub action: Action,
    pub target: String,
    pub nodes: Vec<String>,
    pub start_seconds: f64,
    pub end_seconds: f64,
    /// The longest time in which an append waited and none was acknowledged, in steps of 10 ms.
    pub write_outage_seconds: f64,
    /// From the fault's end until its nodes are in sync, serving and past the log's end at that time.
    pub recovery_seconds: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ArchiveReport {
    /// From the end of the last phase until `bench` itself finds all saved log in the archive.
    pub delay_seconds: Option<f64>,
    /// The largest `archive_lag_seconds`, also after the last phase.
    pub peak_lag_seconds: Option<f64>,
    pub restored_pages: u64,
    pub wrong_pages: u64,
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct DrainReport {
    pub seconds: f64,
    pub images_written: u64,
}

/// One second of the run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct WindowReport {
    pub start_seconds: f64,
    pub duration_seconds: f64,
    pub offered_log_bytes: u64,
    pub saved_log_bytes: u64,
    pub commit_p99_ms: Option<f64>,
    pub reads: u64,
    pub read_failures: u64,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub apply_lag_bytes: u64,
    pub replay_budget: f64,
    pub pushback_seconds: f64,
    pub images_written: u64,
    pub page_server_cpu_seconds: f64,
    pub page_server_memory_bytes: u64,
    pub page_server_disk_bytes: u64,
    /// The greatest age of saved log that no replica reported as archived.
    pub archive_lag_seconds: Option<f64>,
    /// The end of the log that the archive's index holds without a gap.
    pub indexed_position: Option<u64>,
    /// The saved log that the archive's index does not hold.
    pub unindexed_log_bytes: Option<u64>,
    /// The longest late wake-up, stolen CPU time or, with a local cluster, disk operation that the
    /// probes met. It explains a slow second, and never excuses one.
    pub host_stall_ms: f64,
    /// Each load thread's delay behind its schedule, wait for its CPU, and page faults.
    pub load_threads: Vec<ThreadStalls>,
}

impl Report {
    /// Returns whether every answer of the cluster, and every restored page, was right.
    pub fn is_correct(&self) -> bool {
        self.verdict.is_correct() && self.archive.iter().all(|archive| archive.wrong_pages == 0)
    }

    /// Writes `report.json` and `report.html` into `directory`.
    pub(crate) fn write_files(&self, directory: &Path) -> Result<()> {
        let json = serde_json::to_string_pretty(self).name_operation("encode the report")?;
        for (name, contents) in [("report.json", json), ("report.html", html::render_page(self))] {
            let path = directory.join(name);
            std::fs::write(&path, contents + "\n")
                .name_operation(format!("write {}", path.display()))?;
        }
        Ok(())
    }
}

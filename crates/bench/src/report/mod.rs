//! The report of a run, as `report.json` stores it. `docs/workloads.md` defines every field.
//!
//! A percentile is `None` if it has no samples or falls on a failed request.

#![allow(missing_docs, reason = "docs/workloads.md defines the fields")]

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
    pub holds: bool,
    pub unmet_conditions: Vec<String>,
    pub is_void: bool,
    pub host_steal_fraction: f64,
    #[serde(flatten)]
    pub verdict: Verdict,
    pub node_failures: Vec<String>,
    pub read_errors: BTreeMap<String, u64>,
    pub max_apply_lag_bytes: u64,
    pub page_server_cores: u32,
    pub page_server_cpu_seconds: f64,
    pub log_server_cpu_seconds: f64,
    pub page_server_memory_limit_bytes: u64,
    pub page_server_peak_memory_bytes: u64,
    pub page_server_peak_disk_bytes: u64,
    pub elections: u64,
    pub archive: Option<ArchiveReport>,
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
    pub saved_rate_cv: Option<f64>,
    pub min_writer_saved_bytes: u64,
    pub max_writer_saved_bytes: u64,
    pub writer_fairness: Option<f64>,
    pub pushback_seconds: f64,
    pub pushback_cause: Option<String>,
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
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
    pub changed_pages: Option<u64>,
    pub history_bytes_per_log_byte: Option<f64>,
    pub worst_window_p99_ms: Option<f64>,
    pub future_reads: u64,
    pub future_read_failures: u64,
    pub shed_reads: u64,
    pub send_delay_p99_ms: Option<f64>,
    pub server_read_p99_ms: Option<f64>,
    pub slow_reads: ReadWaitCounts,
    pub standby_log_bytes: u64,
    pub client_cpu_seconds: f64,
    pub client_busy_cpu_seconds: f64,
    pub client_busy_cpu_micros_per_read: Option<f64>,
    pub peak_apply_lag_bytes: u64,
    pub final_apply_lag_bytes: u64,
    pub final_pending_pages: u64,
    pub images_written: u64,
    pub page_server_cpu_seconds: f64,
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
    pub write_outage_seconds: f64,
    pub recovery_seconds: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ArchiveReport {
    pub delay_seconds: Option<f64>,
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
    pub host_stall_ms: f64,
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

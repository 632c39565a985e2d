//! The report's tables, and its form for a terminal.

use std::fmt;

use surgepage_protocol::byte_size::format_bytes;

use super::{ArchiveReport, DrainReport, PhaseReport, Report};
use crate::host::MAX_STEAL_FRACTION;

/// Rows of cells. The first row is the heading.
pub(super) type Table = Vec<Vec<String>>;

pub(super) fn format_milliseconds(milliseconds: Option<f64>) -> String {
    format_number(milliseconds, " ms")
}

/// Formats a percentile of requests whose count, or size, is `total`.
fn format_percentile(milliseconds: Option<f64>, total: u64) -> String {
    match milliseconds {
        None if total > 0 => "failed".to_owned(),
        _ => format_milliseconds(milliseconds),
    }
}

fn format_number(value: Option<f64>, unit: &str) -> String {
    value.map_or_else(|| "-".to_owned(), |value| format!("{value:.2}{unit}"))
}

fn format_rate(phase: &PhaseReport, total: f64, unit: &str) -> String {
    format_number(Some(total / phase.duration_seconds), unit)
}

fn format_count_rate(phase: &PhaseReport, count: u64) -> String {
    format!("{:.0}/s", count as f64 / phase.duration_seconds)
}

type PhaseRow = (&'static str, fn(&PhaseReport) -> String);

const PHASE_ROWS: &[PhaseRow] = &[
    ("Phase", |phase| phase.name.clone()),
    ("Duration", |phase| format!("{:.1} s", phase.duration_seconds)),
    ("Log offered", |phase| format_rate(phase, phase.offered_log_bytes as f64 / 1e6, " MB/s")),
    ("Log saved", |phase| format_rate(phase, phase.saved_log_bytes as f64 / 1e6, " MB/s")),
    ("Records saved", |phase| format_count_rate(phase, phase.saved_records)),
    ("Commit p99", |phase| format_percentile(phase.commit_p99_ms, phase.offered_log_bytes)),
    ("Pushback", |phase| format_number(Some(phase.pushback_seconds), " s")),
    ("Reads", |phase| format_count_rate(phase, phase.reads)),
    ("Failed reads", |phase| phase.read_failures.to_string()),
    ("Read p50", |phase| format_percentile(phase.read_p50_ms, phase.reads)),
    ("Read p99", |phase| format_percentile(phase.read_p99_ms, phase.reads)),
    ("Read p99.9", |phase| format_percentile(phase.read_p999_ms, phase.reads)),
    ("Read p99, worst second", |phase| format_percentile(phase.worst_window_p99_ms, phase.reads)),
    ("Read p99, hot pages", |phase| {
        format_percentile(phase.hot_page_read_p99_ms, phase.hot_page_reads)
    }),
    ("Read p99, after a write", |phase| {
        format_percentile(phase.read_after_write_p99_ms, phase.reads_after_write)
    }),
    ("Read p99, under a lease", |phase| {
        format_percentile(phase.leased_read_p99_ms, phase.leased_reads)
    }),
    ("Read p99 inside servers", |phase| format_milliseconds(phase.server_read_p99_ms)),
    ("Client send delay p99", |phase| format_milliseconds(phase.send_delay_p99_ms)),
    ("Peak apply lag", |phase| format_bytes(phase.peak_apply_lag_bytes)),
    ("Apply lag at the end", |phase| format_bytes(phase.final_apply_lag_bytes)),
    ("Pending pages at the end", |phase| phase.final_pending_pages.to_string()),
    ("Cache misses", |phase| format_count_rate(phase, phase.cache_miss_reads)),
    ("Images written", |phase| format_count_rate(phase, phase.images_written)),
    ("Disk reads / log", |phase| format_number(phase.disk_read_bytes_per_log_byte, "x")),
    ("Disk writes / log", |phase| format_number(phase.disk_written_bytes_per_log_byte, "x")),
    ("History / log, under a lease", |phase| format_number(phase.history_bytes_per_log_byte, "x")),
    ("Page server CPU", |phase| format_rate(phase, phase.page_server_cpu_seconds, " cores")),
    ("Page server CPU, busy", |phase| {
        format_rate(phase, phase.page_server_busy_cpu_seconds, " cores")
    }),
    ("Log replica CPU", |phase| format_rate(phase, phase.log_server_cpu_seconds, " cores")),
    ("Client CPU", |phase| format_rate(phase, phase.client_cpu_seconds, " cores")),
    ("Client CPU, busy", |phase| format_rate(phase, phase.client_busy_cpu_seconds, " cores")),
];

impl Report {
    /// Returns the table of phases, and that of faults if there are any.
    pub(super) fn build_tables(&self) -> Vec<Table> {
        let phase_rows = PHASE_ROWS.iter().map(|(label, format_cell)| {
            [label.to_string()].into_iter().chain(self.phases.iter().map(format_cell)).collect()
        });
        let mut tables = vec![phase_rows.collect()];
        if !self.faults.is_empty() {
            let heading = ["Fault", "From", "To", "Write outage", "Recovery"].map(str::to_owned);
            let rows = self.faults.iter().map(|fault| {
                vec![
                    format!("{} {}", fault.action, fault.target),
                    format!("{:.1} s", fault.start_seconds),
                    format!("{:.1} s", fault.end_seconds),
                    format_number(Some(fault.write_outage_seconds), " s"),
                    format_number(fault.recovery_seconds, " s"),
                ]
            });
            tables.push([heading.to_vec()].into_iter().chain(rows).collect());
        }
        tables
    }

    pub(super) fn describe_cluster(&self) -> String {
        let mut text = format!(
            "{} page servers on {} cores; peak memory {} of {}; peak disk use {}; apply lag bound {}.",
            self.options.page_servers,
            self.page_server_cores,
            format_bytes(self.page_server_peak_memory_bytes),
            format_bytes(self.page_server_memory_limit_bytes),
            format_bytes(self.page_server_peak_disk_bytes),
            format_bytes(self.max_apply_lag_bytes)
        );
        if let Some(DrainReport { seconds, images_written }) = self.drain {
            text +=
                &format!("\nThe backlog drained in {seconds:.1} s, with {images_written} images.");
        }
        if let Some(ArchiveReport { peak_lag_seconds: Some(seconds), .. }) = self.archive {
            text += &format!("\nThe archive trailed the log by up to {seconds:.1} s");
            let windows = self.time_series.iter();
            if let Some(bytes) = windows.filter_map(|window| window.unindexed_log_bytes).max() {
                text += &format!(", and its index by up to {}", format_bytes(bytes));
            }
            text += ".";
        }
        if let Some(ArchiveReport { delay_seconds: Some(seconds), restored_pages, .. }) =
            self.archive
        {
            text += &format!(
                "\nThe archive had all saved log after {seconds:.1} s; {restored_pages} pages were \
                 restored from it."
            );
        }
        text += &format!(
            "\nThe host withheld {:.2}% of the CPU time",
            self.host_steal_fraction * 100.0
        );
        if self.is_void {
            let limit = MAX_STEAL_FRACTION * 100.0;
            text += &format!(", above {limit}%: THE RUN IS VOID for latency and pushback");
        }
        text + "."
    }

    pub(super) fn describe_result(&self) -> &'static str {
        if self.holds { "The run holds its load" } else { "The run does not hold its load" }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for table in self.build_tables() {
            for row in &table {
                for (column, cell) in row.iter().enumerate() {
                    let width =
                        table.iter().map(|row| row[column].chars().count()).fold(0, usize::max);
                    match column {
                        0 => write!(formatter, "{cell:width$}")?,
                        _ => write!(formatter, "   {cell:>width$}")?,
                    }
                }
                writeln!(formatter)?;
            }
            writeln!(formatter)?;
        }
        writeln!(formatter, "{}", self.describe_cluster())?;
        for (message, count) in &self.read_errors {
            writeln!(formatter, "{count} reads failed like this: {message}")?;
        }
        let punctuation = if self.holds { '.' } else { ':' };
        write!(formatter, "{}\n{}{punctuation}", self.verdict, self.describe_result())?;
        self.unmet_conditions.iter().try_for_each(|condition| write!(formatter, "\n  {condition}"))
    }
}

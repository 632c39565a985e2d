//! The conditions under which a run holds its load.

use surgepage_protocol::byte_size::format_bytes;

use super::text::format_milliseconds;
use super::{ArchiveReport, PhaseReport, Report};
use crate::Action;
use crate::archive_check::MAX_ARCHIVE_DELAY;

/// Read p99 must stay under this.
pub const READ_P99_LIMIT_MS: f64 = 4.0;
pub(super) const COMMIT_P99_LIMIT_MS: f64 = 10.0;

/// A kind of read must meet the limit by itself in a phase that has this many of them.
const MIN_READS_OF_KIND: u64 = 1000;

fn is_below(milliseconds: Option<f64>, limit: f64) -> bool {
    milliseconds.is_some_and(|milliseconds| milliseconds < limit)
}

/// Describes each condition that the run does not meet.
pub(super) fn list_unmet_conditions(report: &Report) -> Vec<String> {
    let mut conditions = Vec::new();
    if !report.verdict.is_correct() {
        conditions.push("not every answer is right".to_owned());
    }
    conditions.extend(report.node_failures.iter().cloned());
    for fault in &report.faults {
        if fault.recovery_seconds.is_none() && fault.action != Action::Destroy {
            conditions.push(format!("{} did not recover from {}", fault.target, fault.action));
        }
    }
    for phase in &report.phases {
        let phase_conditions = check_phase(phase, report.max_apply_lag_bytes).into_iter();
        conditions.extend(phase_conditions.map(|condition| format!("{}: {condition}", phase.name)));
    }
    let windows = report.time_series.iter().filter(|window| window.reads > 0);
    let window_count = windows.clone().count();
    let slow_count =
        windows.filter(|window| !is_below(window.read_p99_ms, READ_P99_LIMIT_MS)).count();
    if slow_count * 100 > window_count {
        conditions.push(format!(
            "read p99 is {READ_P99_LIMIT_MS} ms or more in {slow_count} of {window_count} \
             one-second windows, which is above 1%"
        ));
    }
    if report.page_server_peak_memory_bytes > report.page_server_memory_limit_bytes {
        conditions.push(format!(
            "a page server used {} of memory, above its limit of {}",
            format_bytes(report.page_server_peak_memory_bytes),
            format_bytes(report.page_server_memory_limit_bytes)
        ));
    }
    conditions.extend(report.archive.as_ref().and_then(check_archive));
    let unrefused_count = report.verdict.late_refusals;
    if unrefused_count > 0 && report.faults.is_empty() {
        conditions
            .push(format!("{unrefused_count} reads past the log's end were not refused in time"));
    }
    conditions
}

fn check_archive(archive: &ArchiveReport) -> Option<String> {
    let ArchiveReport { restored_pages, wrong_pages, .. } = *archive;
    if let Some(error) = &archive.error {
        Some(format!("the archive failed its check: {error}"))
    } else if wrong_pages > 0 {
        Some(format!("{wrong_pages} of {restored_pages} pages restored from the archive are wrong"))
    } else {
        let limit = MAX_ARCHIVE_DELAY.as_secs_f64();
        let seconds = archive.delay_seconds.filter(|seconds| *seconds > limit)?;
        Some(format!("the archive had all saved log after {seconds:.1} s, not within {limit} s"))
    }
}

fn check_phase(phase: &PhaseReport, max_apply_lag_bytes: u64) -> Vec<String> {
    let mut conditions = Vec::new();
    let failure_count = phase.read_failures + phase.future_read_failures;
    if failure_count > 0 {
        conditions
            .push(format!("{failure_count} of {} reads failed", phase.reads + phase.future_reads));
    }
    let [has_hot_page_reads, has_reads_after_write] =
        [phase.hot_page_reads, phase.reads_after_write].map(|count| count >= MIN_READS_OF_KIND);
    for (name, has_requests, p99, limit) in [
        ("read", phase.reads > 0, phase.read_p99_ms, READ_P99_LIMIT_MS),
        ("hot-page read", has_hot_page_reads, phase.hot_page_read_p99_ms, READ_P99_LIMIT_MS),
        (
            "read-after-write",
            has_reads_after_write,
            phase.read_after_write_p99_ms,
            READ_P99_LIMIT_MS,
        ),
        ("commit", phase.offered_log_bytes > 0, phase.commit_p99_ms, COMMIT_P99_LIMIT_MS),
    ] {
        if has_requests && !is_below(p99, limit) {
            conditions.push(match p99 {
                Some(_) => {
                    format!("{name} p99 is {}, not under {limit} ms", format_milliseconds(p99))
                }
                None => format!("{name} p99 falls on a failed request"),
            });
        }
    }
    if phase.saved_log_bytes < phase.offered_log_bytes {
        let unsaved_bytes = format_bytes(phase.offered_log_bytes - phase.saved_log_bytes);
        conditions.push(format!("{unsaved_bytes} of the offered log was not saved"));
    }
    if phase.pushback_seconds > 0.0 {
        let cause = phase.pushback_cause.as_ref().map(|cause| format!(" ({cause})"));
        let seconds = phase.pushback_seconds;
        conditions.push(format!("pushback lasted {seconds:.2} s{}", cause.unwrap_or_default()));
    }
    if phase.peak_apply_lag_bytes > max_apply_lag_bytes {
        conditions.push(format!(
            "apply lag reached {}, above its bound of {}",
            format_bytes(phase.peak_apply_lag_bytes),
            format_bytes(max_apply_lag_bytes)
        ));
    }
    conditions
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the unmet conditions of a run that holds until `edit_report` changes it.
    fn list_conditions_after(
        edit_report: impl FnOnce(&mut PhaseReport, &mut ArchiveReport),
    ) -> Vec<String> {
        let mut phase = PhaseReport {
            name: "burst".to_owned(),
            reads: 1_000_000,
            read_p99_ms: Some(1.0),
            hot_page_reads: 999,
            hot_page_read_p99_ms: Some(93.0),
            reads_after_write: 999,
            read_after_write_p99_ms: Some(4.0),
            ..PhaseReport::default()
        };
        let mut archive =
            ArchiveReport { delay_seconds: Some(5.0), restored_pages: 9, ..Default::default() };
        edit_report(&mut phase, &mut archive);
        list_unmet_conditions(&Report {
            phases: vec![phase],
            archive: Some(archive),
            ..Report::default()
        })
    }

    #[test]
    fn kinds_of_reads_count_by_themselves_from_1000_reads() {
        assert_eq!(list_conditions_after(|_, _| {}), [""; 0]);
        assert_eq!(
            list_conditions_after(|phase, _| phase.hot_page_reads = 1000),
            ["burst: hot-page read p99 is 93.00 ms, not under 4 ms"]
        );
        assert_eq!(
            list_conditions_after(|phase, _| phase.reads_after_write = 1000),
            ["burst: read-after-write p99 is 4.00 ms, not under 4 ms"]
        );
    }

    #[test]
    fn one_failed_read_is_an_unmet_condition() {
        assert_eq!(
            list_conditions_after(|phase, _| phase.read_failures = 1),
            ["burst: 1 of 1000000 reads failed"]
        );
    }

    #[test]
    fn late_or_wrong_archive_is_an_unmet_condition() {
        assert_eq!(
            list_conditions_after(|_, archive| archive.delay_seconds = Some(10.1)),
            ["the archive had all saved log after 10.1 s, not within 10 s"]
        );
        assert_eq!(
            list_conditions_after(|_, archive| archive.wrong_pages = 1),
            ["1 of 9 pages restored from the archive are wrong"]
        );
    }
}

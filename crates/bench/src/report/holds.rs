//! The conditions under which a run holds its load.

use super::text::{format_bytes, format_milliseconds};
use super::{PhaseReport, Report};
use crate::Action;

pub(crate) const READ_P99_LIMIT_MS: f64 = 4.0;
pub(super) const COMMIT_P99_LIMIT_MS: f64 = 10.0;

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
    let future_failures = report.phases.iter().map(|phase| phase.future_read_failures);
    let unrefused_count = report.verdict.late_refusals + future_failures.sum::<u64>();
    if unrefused_count > 0 && report.faults.is_empty() {
        conditions
            .push(format!("{unrefused_count} reads past the log's end were not refused in time"));
    }
    conditions
}

fn check_phase(phase: &PhaseReport, max_apply_lag_bytes: u64) -> Vec<String> {
    let mut conditions = Vec::new();
    for (name, has_requests, p99, limit) in [
        ("read", phase.reads > 0, phase.read_p99_ms, READ_P99_LIMIT_MS),
        ("commit", phase.offered_log_bytes > 0, phase.commit_p99_ms, COMMIT_P99_LIMIT_MS),
    ] {
        if has_requests && !is_below(p99, limit) {
            conditions.push(match p99 {
                Some(_) => {
                    format!("{name} p99 is {}, not under {limit} ms", format_milliseconds(p99))
                }
                None => format!("more than 1% of {name}s failed"),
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

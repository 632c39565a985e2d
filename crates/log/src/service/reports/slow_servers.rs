//! Names the page servers whose link or disk is much slower than is usual in the cluster.

use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::ReportProgress;

const MAX_NAMED_SERVERS: usize = 8;

/// A measurement is slow from `median_factor` times the workers' median plus `margin_micros`.
struct Symptom {
    get_micros: fn(&ReportProgress) -> Option<u64>,
    median_factor: f64,
    margin_micros: u64,
    description: &'static str,
}

const SYMPTOMS: [Symptom; 2] = [
    Symptom {
        get_micros: |report| report.round_trip_micros.map(u64::from),
        median_factor: 1.5,
        margin_micros: 4200,
        description: "reaches the log leader much more slowly than the others; check its link",
    },
    Symptom {
        get_micros: |report| Some(report.disk?.min_latency_micros),
        median_factor: 8.0,
        margin_micros: 10_000,
        description: "has a much slower disk than the others",
    },
];

/// `reports` are in the order of their workers.
pub(super) fn list_slow_servers(reports: &[&ReportProgress]) -> Vec<Problem> {
    let mut problems = Vec::new();
    for Symptom { get_micros, median_factor, margin_micros, description } in SYMPTOMS {
        let mut values = Vec::from_iter(reports.iter().copied().filter_map(get_micros));
        let Some(last_index) = values.len().checked_sub(1) else { continue };
        let median = *values.select_nth_unstable(last_index / 2).1;
        let min_micros = ((median as f64 * median_factor) as u64).saturating_add(margin_micros);
        let slow_reports = reports.iter().filter(|report| get_micros(report) >= Some(min_micros));
        let mut ids = Vec::from_iter(slow_reports.map(|report| report.worker.server));
        ids.dedup();
        problems.extend(ids.iter().take(MAX_NAMED_SERVERS).map(|id| {
            Problem::new("slow_server", Impact::Degraded, format!("page server {id} {description}"))
        }));
    }
    problems
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::control::progress::DiskCondition;
    use surgepage_protocol::{ServerId, WorkerId};

    use super::*;

    /// Takes each server's round trip and disk latency in ms.
    fn list_causes(millis: &[(u32, u64)]) -> Vec<String> {
        let reports = Vec::from_iter((0..).zip(millis).map(|(id, millis)| ReportProgress {
            worker: WorkerId { server: ServerId(id), index: 0 },
            round_trip_micros: Some(1000 * millis.0),
            disk: Some(DiskCondition { min_latency_micros: 1000 * millis.1, ..Default::default() }),
            ..ReportProgress::default()
        }));
        let problems = list_slow_servers(&Vec::from_iter(&reports));
        problems.into_iter().map(|problem| problem.cause).collect()
    }

    #[test]
    fn only_a_server_that_is_slower_than_the_others_is_named() {
        let causes = list_causes(&[(2, 1), (12, 1), (2, 50)]);
        assert!(causes[0].starts_with("page server 1 reaches"));
        assert_eq!(causes[1..], ["page server 2 has a much slower disk than the others"]);
        assert_eq!(list_causes(&[(0, 0), (30, 0)]).len(), 1);
        assert!(list_causes(&[(20, 30), (30, 90), (25, 50)]).is_empty());
        assert!(list_causes(&[(0, 0), (4, 9)]).is_empty());
    }
}

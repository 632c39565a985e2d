//! The report as one HTML page with no script and no external resource.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::{Panel, Series, render_chart};
use super::holds::{COMMIT_P99_LIMIT_MS, READ_P99_LIMIT_MS};
use super::text::Table;
use super::{Report, WindowReport};

pub(super) fn render_page(report: &Report) -> String {
    let settings =
        serde_json::json!({ "options": report.options, "workload": report.scaled_workload });
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "surgepage: " (report.describe_result()) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1.holds[report.holds] { (report.describe_result()) }
                @if !report.holds {
                    ul { @for condition in &report.unmet_conditions { li { (condition) } } }
                }
                p { (report.verdict) }
                p.note { (report.describe_cluster()) " Replay policy: " (report.options.policy) "." }
                (render_chart(report, &build_panels(report)))
                p.note {
                    "Each point is one second. Clients measure latency from each request's scheduled time."
                    @if !report.faults.is_empty() { " Shaded spans are faults." }
                }
                @for table in report.build_tables() { (render_table(&table)) }
                @for (message, count) in &report.read_errors {
                    p { (count) " reads failed like this: " (message) }
                }
                details { summary { "Options and scaled workload" } pre { (format!("{settings:#}")) } }
            }
        }
    };
    page.into_string()
}

fn render_table(table: &Table) -> Markup {
    html! {
        table {
            tr { @for cell in &table[0] { th { (cell) } } }
            @for row in &table[1..] { tr { @for cell in row { td { (cell) } } } }
        }
    }
}

fn build_panels(report: &Report) -> Vec<Panel> {
    let core_count = f64::from(report.page_server_cores);
    let rate = |name, factor: f64, get_total: fn(&WindowReport) -> f64| {
        Series::new(report, name, |window| {
            Some(factor * get_total(window) / window.duration_seconds)
        })
    };
    let linear = |title, limit, series| Panel { title, series, limit, is_logarithmic: false };
    let latency =
        |title, limit, series| Panel { title, series, limit: Some(limit), is_logarithmic: true };
    let read_p99 = |window: &WindowReport| {
        (window.reads > 0).then(|| window.read_p99_ms.unwrap_or(f64::INFINITY))
    };
    let commit_p99 = |window: &WindowReport| {
        (window.offered_log_bytes > 0).then(|| window.commit_p99_ms.unwrap_or(f64::INFINITY))
    };
    let log_rates = vec![
        rate("saved", 1e-6, |window| window.saved_log_bytes as f64),
        rate("offered", 1e-6, |window| window.offered_log_bytes as f64),
    ];
    let read_rates = vec![
        rate("answered", 1e-3, |window| (window.reads - window.read_failures) as f64),
        rate("failed", 1e-3, |window| window.read_failures as f64),
    ];
    let read_latencies = vec![
        Series::new(report, "p99", read_p99),
        Series::new(report, "p50", |window| window.read_p50_ms),
    ];
    let core_shares = vec![
        Series::new(report, "replay budget", |window| Some(100.0 * window.replay_budget)),
        rate("CPU used", 100.0 / core_count, |window| window.page_server_cpu_seconds),
    ];
    let lag =
        Series::new(report, "worst worker", |window| Some(window.apply_lag_bytes as f64 / 1e6));
    let memory = Series::new(report, "largest server", |window| {
        Some(window.page_server_memory_bytes as f64 / 1e6)
    });
    let pushback = Series::new(report, "writers slowed", |window| {
        Some((100.0 * window.pushback_seconds / window.duration_seconds).min(100.0))
    });
    let mut panels = vec![
        linear("Log, MB/s", None, log_rates),
        latency("Read latency, ms", READ_P99_LIMIT_MS, read_latencies),
        linear("Apply lag, MB", Some(report.max_apply_lag_bytes as f64 / 1e6), vec![lag]),
        linear("Page server cores, %", None, core_shares),
        linear("Pushback, % of the time", None, vec![pushback]),
        linear("Reads, thousands a second", None, read_rates),
        latency(
            "Commit latency, ms",
            COMMIT_P99_LIMIT_MS,
            vec![Series::new(report, "p99", commit_p99)],
        ),
        linear(
            "Memory, MB",
            Some(report.page_server_memory_limit_bytes as f64 / 1e6),
            vec![memory],
        ),
    ];
    if report.archive.is_some() {
        let archive_lag = Series::new(report, "oldest log", |window| window.archive_lag_seconds);
        let index_lag = Series::new(report, "unindexed log", |window| {
            window.unindexed_log_bytes.map(|bytes| bytes as f64 / 1e6)
        });
        panels.push(linear("Archive lag, s", None, vec![archive_lag]));
        panels.push(linear("Index lag, MB", None, vec![index_lag]));
    }
    panels
}

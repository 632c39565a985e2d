//! `surgepage demo`.

mod ledger;

use std::path::PathBuf;

use surgepage_bench::Report;

use crate::arguments::OutputArguments;

/// Run a one-minute month-end burst on a temporary local cluster, and check every answer
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage demo")]
pub struct Arguments {
    /// The directory for the report, and for the cluster's data during the run
    #[arg(long, value_name = "DIR", default_value = "surgepage-report")]
    output: PathBuf,
    /// Instead, run pgbench on PostgreSQL, replace its primary, and check the balances
    #[arg(long, conflicts_with = "output")]
    postgres: bool,
    /// Instead, run 48 writers' transfers through a crash of the log leader, and check the balances
    #[arg(long, conflicts_with_all = ["output", "postgres"])]
    ledger: bool,
    #[command(flatten)]
    format: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.postgres {
        return super::postgres::demo::run(&arguments.format);
    } else if arguments.ledger {
        return ledger::run(&arguments.format);
    }
    let cpu_count = std::thread::available_parallelism()?.get();
    let (workload, options) = surgepage_bench::plan_demo(cpu_count, arguments.output);
    super::bench::run_and_print(workload, &options, &arguments.format, describe_report)
}

/// The verdict, without the terms and tables that `bench` prints.
fn describe_report(report: &Report) -> String {
    let verdict = &report.verdict;
    let mut lines = vec![if report.is_correct() {
        format!(
            "Every answer was right: all {} pages that were read, and all {} saved records.",
            verdict.reads_checked, verdict.records_checked
        )
    } else {
        format!("THE CHECK FAILED. {verdict}")
    }];
    lines.push(match (report.holds, report.is_void) {
        (true, _) => "The cluster kept up with the burst, and met its speed goals.".to_owned(),
        (false, true) => "It missed a speed goal, while the host withheld CPU time:".to_owned(),
        (false, false) => "It missed a speed goal, as it does if the machine is busy:".to_owned(),
    });
    lines.extend(report.unmet_conditions.iter().map(|condition| format!("  {condition}")));
    lines.push(String::new());
    lines.extend(report.phases.iter().map(|phase| {
        let latency = phase.read_p99_ms.map_or("over 1% failed".to_owned(), |milliseconds| {
            format!("99% within {milliseconds:.1} ms")
        });
        format!(
            "{:>6}: {:.1} MB/s of writes, and {:.0} reads a second, {latency}",
            phase.name,
            phase.saved_log_bytes as f64 / 1e6 / phase.duration_seconds,
            phase.reads as f64 / phase.duration_seconds,
        )
    }));
    lines.join("\n")
}

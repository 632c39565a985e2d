//! `surgepage demo`.

mod ledger;

use std::path::PathBuf;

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
    super::bench::run_and_print(workload, &options, &arguments.format)
}

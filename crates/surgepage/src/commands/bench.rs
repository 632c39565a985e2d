//! `surgepage bench`.

use std::path::PathBuf;

use anyhow::ensure;
use surgepage_bench::{BenchError, Options, Report, Workload, run_workload};

use crate::arguments::OutputArguments;
use crate::exit_status::UsageError;

/// Run a workload, check every answer, and write a report
///
/// It starts its own cluster unless --cluster names one. The exit status is 0 if the answers were
/// right, 1 if not, and 2 for bad usage.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    surgepage bench workloads/month-end.toml --output results --scale 0.02 --time-scale 0.1")]
pub struct Arguments {
    /// The workload file
    workload: PathBuf,
    #[command(flatten)]
    format: OutputArguments,
    #[command(flatten)]
    options: Options,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let workload = Workload::load(&arguments.workload).map_err(convert_error)?;
    run_and_print(workload, &arguments.options, &arguments.format, Report::to_string)
}

/// Runs `workload` and prints its report. Wrong answers are an error.
pub fn run_and_print(
    workload: Workload,
    options: &Options,
    format: &OutputArguments,
    describe_report: fn(&Report) -> String,
) -> anyhow::Result<()> {
    let report =
        run_workload(&std::env::current_exe()?, workload, options).map_err(convert_error)?;
    if options.get_machine().index == 0 {
        let page = std::path::absolute(options.output.join("report.html"))?;
        format.print(&report, |report| {
            format!("\n{}\n\nReport: {}", describe_report(report), page.display())
        })?;
    } else {
        format.print(&report.verdict, ToString::to_string)?;
    }
    ensure!(report.is_correct(), "the history violates a promise");
    Ok(())
}

pub fn convert_error(error: BenchError) -> anyhow::Error {
    match error {
        BenchError::Usage(message) => UsageError(message).into(),
        error => error.into(),
    }
}

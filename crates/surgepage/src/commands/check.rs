//! `surgepage check`.

use std::path::PathBuf;

use anyhow::ensure;
use surgepage_checker::history::{History, Part};
use surgepage_checker::{Verdict, check_history};

use crate::arguments::OutputArguments;
use crate::exit_status::UsageError;

/// Check recorded histories with replay code that is independent of the servers
///
/// The exit status is 0 if every answer is right, 1 if not, and 2 if a file is invalid.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage check results/*.history")]
pub struct Arguments {
    /// The binary or JSON Lines history files of one run, from one machine or several
    #[arg(required = true, value_name = "HISTORY")]
    paths: Vec<PathBuf>,
    /// Check only this part of the pages, to split the work over machines
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    part: Part,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let history = History::load(&arguments.paths).map_err(|error| UsageError(error.to_string()))?;
    ensure!(
        !history.appends.is_empty() || !history.reads.is_empty(),
        UsageError("the history has no appends and no reads".to_owned())
    );
    let verdict = check_history(history, arguments.part);
    arguments.output.print(&verdict, Verdict::to_string)?;
    ensure!(verdict.is_correct(), "the history violates a promise");
    Ok(())
}

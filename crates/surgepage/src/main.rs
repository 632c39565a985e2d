//! The `surgepage` binary: every node type and every operator command.

mod arguments;
mod commands;
mod descriptor_table;
mod exit_status;
mod log_output;
mod logging;
mod record_format;
mod table;
mod transfer;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A page server that turns a database's log into exact pages, fast, while writes surge.
#[derive(Parser)]
#[command(version, after_help = "Example:\n  surgepage demo")]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LoggingArguments,
}

fn main() -> ExitCode {
    let command_line = CommandLine::parse();
    command_line.logging.install_subscriber();
    raise_open_file_limit();
    descriptor_table::reserve_descriptors();
    let result = log_output::spawn_output_thread().map_err(anyhow::Error::from);
    let result = result.and_then(|()| command_line.command.run());
    log_output::flush_lines();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit_status::report_error(&error),
    }
}

/// The usual soft limit of 1,024 descriptors is below the connection count of a large cluster.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // On failure the process keeps its limit, and reports each connection that it cannot open.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

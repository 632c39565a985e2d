//! The `surgepage` command line: every node type and every operator command.
//!
//! An engine with its own record format calls [`register_record_format`] and [`run_command_line`].

/// Replaces the standard macro, which panics if standard error is closed or its disk is full.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*)));
    }};
}

mod arguments;
mod commands;
mod descriptor_table;
mod exit_status;
mod log_output;
mod logging;
mod new_cluster;
mod orphans;
mod position_arguments;
mod record_format;
mod table;
mod transfer;

use std::ffi::OsString;
use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use crate::record_format::register_record_format;

/// A page server that turns a database's log into exact pages, fast, while writes surge.
#[derive(Parser)]
#[command(version, after_help = "Example:\n  surgepage demo")]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LoggingArguments,
}

/// Runs the command in `arguments`, which start with the program's name. Call it once, from `main`:
/// it installs the process's log output, and exits on a usage error.
pub fn run_command_line(arguments: impl IntoIterator<Item = OsString>) -> ExitCode {
    let command_line = CommandLine::parse_from(arguments);
    command_line.logging.install_subscriber();
    raise_open_file_limit();
    descriptor_table::reserve_descriptors();
    let result = log_output::spawn_output_thread().map_err(anyhow::Error::from);
    let result =
        result.and_then(|()| orphans::run_and_reap_orphans(|| command_line.command.run())?);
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

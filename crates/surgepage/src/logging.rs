//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::log_output::LineWriter;

/// The logging options of every command.
#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LoggingArguments {
    /// A log level, or levels by module, such as `warn,surgepage_log=debug`
    #[arg(long, global = true, env = "SURGEPAGE_LOG", default_value = "info")]
    log_filter: Targets,
    /// The format of log lines on standard error
    #[arg(long, global = true, env = "SURGEPAGE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LoggingArguments {
    /// Sends the process's `tracing` events to standard error.
    pub fn install_subscriber(self) {
        let registry = tracing_subscriber::registry().with(self.log_filter);
        let layer = tracing_subscriber::fmt::layer().with_writer(|| LineWriter);
        match self.log_format {
            LogFormat::Text => registry.with(layer.with_ansi(io::stderr().is_terminal())).init(),
            LogFormat::Json => registry.with(layer.json()).init(),
        }
    }
}

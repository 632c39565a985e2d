//! The options that many commands share: `--cluster` and `--json`.

use std::io::{self, Write};
use std::path::PathBuf;

use serde::Serialize;
use surgepage_protocol::config::{ClusterConfig, ConfigError};

/// The `--cluster` option.
#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The cluster's configuration file
    #[arg(id = "cluster", long, env = "SURGEPAGE_CLUSTER", value_name = "FILE")]
    pub path: PathBuf,
}

impl ClusterArguments {
    /// Reads and validates the configuration file.
    pub fn load_config(&self) -> Result<ClusterConfig, ConfigError> {
        ClusterConfig::load(&self.path)
    }
}

/// The `--json` option.
#[derive(clap::Args)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long)]
    pub json: bool,
}

impl OutputArguments {
    /// Prints `value` and a newline, as JSON or as the result of `format_text`.
    pub fn print<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        let text =
            if self.json { serde_json::to_string_pretty(value)? } else { format_text(value) };
        Ok(writeln!(io::stdout(), "{}", text.trim_end())?)
    }
}

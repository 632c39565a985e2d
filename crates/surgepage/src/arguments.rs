//! The options that many commands share: `--cluster` and `--json`.

use std::io::{self, Write};
use std::path::PathBuf;

use serde::Serialize;
use surgepage_client::Client;
use surgepage_config::{ClusterConfig, ConfigError};
use surgepage_controller::replay::parse_policy;
use surgepage_page_server::check_server_config;
use surgepage_protocol::NodeId;
use surgepage_protocol::duration::parse_duration;

use crate::exit_status::UsageError;
use crate::record_format::create_record_format;

/// The `--cluster` option.
#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The cluster's configuration file
    #[arg(id = "cluster", long, env = "SURGEPAGE_CLUSTER", value_name = "FILE")]
    pub path: PathBuf,
    /// With TLS, use NAME.pem in the certificate directory instead of the configured credential
    #[arg(long, env = "SURGEPAGE_CREDENTIAL", value_name = "NAME")]
    credential: Option<String>,
}

impl ClusterArguments {
    /// Reads and validates the configuration file.
    pub fn load_config(&self) -> Result<ClusterConfig, ConfigError> {
        let mut config = ClusterConfig::load(&self.path)?;
        if let Some(name) = &self.credential {
            config.select_credential(name);
        }
        Ok(config)
    }
}

/// The options of a command that sends requests to a cluster.
#[derive(clap::Args)]
pub struct ClientArguments {
    /// The `--cluster` option.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// How long each request is retried
    #[arg(long, value_name = "DURATION", default_value_t = Client::DEFAULT_TIMEOUT.into())]
    #[arg(value_parser = |text: &str| parse_duration(text).map(humantime::Duration::from))]
    timeout: humantime::Duration,
}

impl ClientArguments {
    /// Creates a client from the configuration file, for a command that keeps no page or position.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        let client = Client::new(&self.cluster.load_config()?)?;
        client.follow_epochs();
        Ok(client.with_timeout(self.timeout.into()))
    }
}

/// The options of a command that runs a node.
#[derive(clap::Args)]
pub struct NodeArguments {
    /// The cluster's configuration file
    #[arg(long, env = "SURGEPAGE_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// The node's id in the configuration file
    #[arg(long, value_name = "N")]
    pub id: u32,
}

impl NodeArguments {
    /// Reads the configuration file, checks that it has `node`, and selects that node's credential.
    pub fn load_config(&self, node: NodeId) -> anyhow::Result<ClusterConfig> {
        let mut config = ClusterConfig::load(&self.cluster)?;
        check_names(&config)?;
        config.select_credential(&node.to_label());
        config
            .find_node(node)
            .map_err(|reason| ConfigError { path: self.cluster.clone(), reason })?;
        Ok(config)
    }
}

/// Checks what any node of the valid `config` would refuse at its start.
pub fn check_node_settings(config: &ClusterConfig) -> Result<(), UsageError> {
    check_names(config)?;
    config.check_fencing().map_err(UsageError)?;
    let result = config.page_servers.iter().try_for_each(check_server_config);
    result.map_err(|error| UsageError(error.to_string()))
}

/// Checks the keys of `config` that name an implementation in this binary.
fn check_names(config: &ClusterConfig) -> Result<(), UsageError> {
    create_record_format(config)?;
    parse_policy(&config.policy).map(drop).map_err(|error| UsageError(error.to_string()))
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

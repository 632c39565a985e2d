//! `surgepage override`.

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use surgepage_protocol::control::overrides::{ChangeOverrides, Override, TimedOverride};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

/// Change a setting of the running cluster for a limited time, and list the changes in force
#[derive(clap::Args)]
#[command(after_help = "Examples:
  surgepage override --cluster cluster.toml drain-backlog --for 10m
  surgepage override --cluster cluster.toml max-apply-lag 200GB --for 2h
  surgepage override --cluster cluster.toml clear")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClientArguments,
    #[command(subcommand)]
    action: Option<Action>,
    /// How long the change lasts; 0s ends it
    #[arg(long = "for", global = true, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Clone, Copy, clap::Subcommand)]
enum Action {
    /// Replace the bound on apply lag
    MaxApplyLag {
        /// The bound, such as 200GB
        size: ByteSize,
    },
    /// Cap the share of each core that background replay uses; a low cap causes pushback
    MaxReplayShare {
        /// The share, from 0.01 to 1
        share: f64,
    },
    /// Replay every pending record, so that a burst starts with the whole bound free
    DrainBacklog,
    /// Stop verifying stored pages
    PauseScrub,
    /// Stop writing page snapshots to the archive
    PauseSnapshots,
    /// Start no shard move, except to restore redundancy
    PauseRebalancing,
    /// End every change
    Clear,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.create_client()?;
    if let Some(action) = arguments.action {
        client.call_leader(&build_request(action, arguments.duration)?).await?;
    }
    let status = client.get_cluster_status().await;
    let overrides = &status.find_leader().context("the log service has no leader")?.overrides;
    arguments.output.print(overrides, |overrides| match overrides.as_slice() {
        [] => "No override is in force.".to_owned(),
        _ => overrides.iter().map(|entry| format!("{entry}\n")).collect(),
    })
}

fn build_request(action: Action, duration: Duration) -> Result<ChangeOverrides, UsageError> {
    let setting = match action {
        Action::MaxApplyLag { size } => Override::MaxApplyLag(size.as_u64()),
        Action::MaxReplayShare { share } => Override::MaxReplayShare(share),
        Action::DrainBacklog => Override::DrainBacklog,
        Action::PauseScrub => Override::PauseScrub,
        Action::PauseSnapshots => Override::PauseSnapshots,
        Action::PauseRebalancing => Override::PauseRebalancing,
        Action::Clear => return Ok(ChangeOverrides::Clear),
    };
    setting.validate().map_err(UsageError)?;
    Ok(ChangeOverrides::Set(TimedOverride { setting, duration }))
}

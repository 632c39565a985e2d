//! `surgepage override`.

use std::fmt::Display;
use std::str::FromStr;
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
    /// The change to make
    action: Option<Action>,
    /// The value of max-apply-lag or max-replay-share
    value: Option<String>,
    /// How long the change lasts; 0s ends it
    #[arg(long = "for", default_value = "1h", value_parser = surgepage_protocol::duration::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Replace the bound on apply lag with VALUE, such as 200GB
    MaxApplyLag,
    /// Cap background replay at VALUE (0.01 to 1) of each core, even if that causes pushback
    MaxReplayShare,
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
        client
            .call_leader(
                &build_request(action, arguments.value.as_deref(), arguments.duration)
                    .map_err(UsageError)?,
            )
            .await?;
    }
    let status = client.get_cluster_status().await;
    let overrides = &status.find_leader().context("the log service has no leader")?.overrides;
    arguments.output.print(overrides, |overrides| match overrides.as_slice() {
        [] => "No override is in force.".to_owned(),
        _ => overrides.iter().map(|entry| format!("{entry}\n")).collect(),
    })
}

fn build_request(
    action: Action,
    value: Option<&str>,
    duration: Duration,
) -> Result<ChangeOverrides, String> {
    let setting = match (action, value) {
        (Action::MaxApplyLag, Some(text)) => {
            Override::MaxApplyLag(parse_value::<ByteSize>(text)?.0)
        }
        (Action::MaxReplayShare, Some(text)) => Override::MaxReplayShare(parse_value(text)?),
        (Action::DrainBacklog, None) => Override::DrainBacklog,
        (Action::PauseScrub, None) => Override::PauseScrub,
        (Action::PauseSnapshots, None) => Override::PauseSnapshots,
        (Action::PauseRebalancing, None) => Override::PauseRebalancing,
        (Action::Clear, None) => return Ok(ChangeOverrides::Clear),
        (_, Some(text)) => return Err(format!("this action takes no VALUE, but got {text:?}")),
        (_, None) => return Err("this action needs a VALUE".to_owned()),
    };
    setting.validate()?;
    Ok(ChangeOverrides::Set(TimedOverride { setting, duration }))
}

fn parse_value<T: FromStr<Err: Display>>(text: &str) -> Result<T, String> {
    text.parse().map_err(|error| format!("VALUE {text:?} is invalid: {error}"))
}

//! `surgepage archive`.

use anyhow::Context;
use surgepage_archive::{Archive, RestorableRange};

use crate::arguments::{ClientArguments, OutputArguments};

/// Show what the archive can restore, or replace a lost archive
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage archive range --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the oldest and the newest restorable position
    #[command(after_help = "Example:\n  surgepage archive range --cluster cluster.toml")]
    Range(CommonArguments),
    /// Print the newest position that was archived by a time
    #[command(after_help = "Example:\n  \
        surgepage archive position 2027-01-31T22:15:00Z --cluster cluster.toml")]
    Position {
        /// A time in UTC, by the object store's clock
        time: humantime::Timestamp,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Start an empty archive at a running cluster's saved position
    #[command(after_help = "Example:\n  surgepage archive create --cluster cluster.toml")]
    Create(CommonArguments),
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::Range(common) | Action::Position { common, .. } | Action::Create(common)) =
        &action;
    let client = common.client.create_client()?;
    let config = client.get_config();
    match action {
        Action::Range(_) => {
            let range = Archive::open(config).await?.find_restorable_range().await?;
            common.output.print(&range, format_range)
        }
        Action::Position { time, .. } => {
            let position = Archive::open(config).await?.find_position_at(time.into()).await?;
            let position =
                position.with_context(|| format!("the archive holds no log from before {time}"))?;
            common.output.print(&position, ToString::to_string)
        }
        Action::Create(_) => {
            let saved = client.get_saved_position().await?;
            Archive::create_at(config, saved).await?;
            common.output.print(&saved, |saved| {
                format!(
                    "the archive starts at position {saved}; restart the page servers one at a \
                     time, so that they write snapshots"
                )
            })
        }
    }
}

fn format_range(&RestorableRange { oldest, newest }: &RestorableRange) -> String {
    match oldest {
        Some(oldest) => format!("positions {oldest} to {newest} are restorable"),
        None => "no position is restorable until every shard has a snapshot".to_owned(),
    }
}

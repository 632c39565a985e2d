//! `surgepage archive`.

use std::time::{Duration, SystemTime};

use anyhow::Context;
use surgepage_archive::{Archive, RestorableRange};
use surgepage_client::{Client, ClusterStatus, Position};
use surgepage_postgres_compute::RestoredDatabase;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::page_server::GetStoredShardMap;
use tokio::time::{Instant, sleep};

use super::log::{find_surviving_log_start, has_every_shard};
use crate::arguments::{ClientArguments, OutputArguments};
use crate::position_arguments::{find_position_at, parse_time_or_utc};
use crate::transfer::has_atomic_batches;

/// How long `create` waits for the page servers to checkpoint the start that a majority holds.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(15);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How long `create` waits for the next upload of log that only a minority of the replicas hold.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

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
        /// A time by the log replicas' clocks. Without a UTC offset, it is in UTC
        #[arg(value_parser = parse_time_or_utc)]
        time: SystemTime,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Start a new archive with the log that a running cluster still holds
    ///
    /// It needs a leader, unless the log needs `log force-recover`.
    #[command(after_help = "Example:\n  surgepage archive create --cluster cluster.toml")]
    Create {
        /// State that the shards without a copy on a running page server are lost for good
        #[arg(long)]
        accept_lost_shards: bool,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(serde::Serialize)]
struct RangeReport {
    #[serde(flatten)]
    range: RestorableRange,
    /// The archive that a branch or an incomplete restore still needs.
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::Range(common) | Action::Position { common, .. } | Action::Create { common, .. }) =
        &action;
    let config = &common.client.cluster.load_config()?;
    match action {
        Action::Range(_) => {
            let archive = Archive::open_read_only(config).await?;
            let mut range = if has_atomic_batches(config) {
                archive.find_restorable_batches().await?
            } else {
                archive.find_restorable_range().await?
            };
            if let Some(oldest) = range.oldest {
                range.newest = RestoredDatabase::find_newest_position(config, range.newest).await?;
                let oldest = RestoredDatabase::find_oldest_position(config, oldest).await?;
                range.oldest = oldest.filter(|oldest| *oldest <= range.newest);
            }
            let source = archive.get_source().map(|source| source.address.archive.url.clone());
            common.output.print(&RangeReport { range, source }, format_range)
        }
        Action::Position { time, .. } => {
            common.output.print(&find_position_at(config, time).await?, ToString::to_string)
        }
        Action::Create { accept_lost_shards, .. } => {
            let client = common.client.create_client()?;
            let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
            let (status, start) = loop {
                let status = client.get_cluster_status().await;
                let (start, may_advance) = find_retained_log_start(&client, &status).await?;
                if !may_advance || Instant::now() >= deadline {
                    break (status, start);
                }
                sleep(CHECKPOINT_POLL_INTERVAL).await;
            };
            let minority_end = find_minority_log_end(&status);
            if (config.is_imported == Some(true) || start > config.start_position)
                && !accept_lost_shards
            {
                check_shards_loaded(&client, status, start).await?;
            }
            Archive::create_at(config, start).await?;
            if let Some(end) = minority_end.filter(|end| *end > start) {
                wait_for_upload(&Archive::open_read_only(config).await?, end).await?;
            }
            common.output.print(&start, |start| {
                format!(
                    "the archive starts at position {start}; if [archive] has changed, restart the \
                     page servers one at a time, so that they write snapshots"
                )
            })
        }
    }
}

/// Fails unless every shard has a complete copy that the log after `start` can continue. That log
/// lacks earlier records and the initial pages of a branch, restore or import, and a new archive names
/// no source.
async fn check_shards_loaded(
    client: &Client,
    status: ClusterStatus,
    start: Position,
) -> anyhow::Result<()> {
    let servers = Vec::from_iter(status.page_servers.into_iter().filter_map(|node| node.status));
    let mut maps = Vec::from_iter(status.shard_map);
    // Before a forced recovery, only the page servers may return a shard map.
    if maps.is_empty() {
        for server in &servers {
            let worker = WorkerId { server: server.id, index: 0 };
            maps.extend(client.call_worker(worker, &GetStoredShardMap {}).await?);
        }
    }
    let newest_map = maps.iter().max_by_key(|map| map.version);
    anyhow::ensure!(
        newest_map.is_some_and(|map| has_every_shard(&servers, map, start)),
        "the running page servers lack a complete copy of every shard, so a new archive would miss \
         pages; run them with the old [archive] until `status` shows no loading shard, and for a \
         branch, first run `branch detach`; if those copies and the old archive are lost for good, \
         pass --accept-lost-shards"
    );
    Ok(())
}

/// Returns the oldest position that a majority of the replicas hold, so that one lost disk does not
/// stop the first upload. They may trim everything before the start of an archive, so if a page
/// server is down or needs older log, it is the oldest position of any replica. It also returns
/// whether that is only until the running nodes have caught up.
async fn find_retained_log_start(
    client: &Client,
    status: &ClusterStatus,
) -> anyhow::Result<(Position, bool)> {
    let Some(leader) = status.find_leader() else {
        let start = find_surviving_log_start(client.get_config()).await;
        return Ok((start.context("the log service has no leader")?, false));
    };
    let starts = list_log_starts(status);
    let majority_start = starts.get(status.log_replicas.len() / 2).copied();
    let is_checkpointed = |start: &Position| {
        let mut servers = status.page_servers.iter().map(|node| node.status.as_ref());
        servers.all(|server| {
            server.is_some_and(|server| server.workers.iter().all(|own| own.checkpointed >= *start))
        })
    };
    let oldest_start = starts.into_iter().fold(leader.trimmed, Position::min);
    let start = majority_start.filter(is_checkpointed).unwrap_or(oldest_start);
    let are_servers_running = status.page_servers.iter().all(|node| node.status.is_some());
    Ok((start, are_servers_running && Some(start) != majority_start))
}

/// Returns the starts of the current replicas' logs, in ascending order.
fn list_log_starts(status: &ClusterStatus) -> Vec<Position> {
    let replicas = status.log_replicas.iter().filter_map(|node| node.status.as_ref());
    let current_replicas = replicas.filter(|replica| replica.is_current && !replica.is_recovering);
    let mut starts = Vec::from_iter(current_replicas.map(|replica| replica.trimmed));
    starts.sort_unstable();
    starts
}

/// Returns the position before which at most a minority of the replicas are known to hold the log,
/// if the log has a leader.
fn find_minority_log_end(status: &ClusterStatus) -> Option<Position> {
    let starts = status.find_leader().map(|_| list_log_starts(status))?;
    starts.get(status.log_replicas.len() / 2).or(starts.last()).copied()
}

/// Waits until the archived log reaches `end`, after which it depends on no single replica's disk.
async fn wait_for_upload(archive: &Archive, end: Position) -> anyhow::Result<()> {
    eprintln!("waiting for the upload of the log before position {end}, which most replicas lack");
    let (mut archived, mut deadline) = (Position(0), Instant::now() + UPLOAD_TIMEOUT);
    while archived < end {
        anyhow::ensure!(
            Instant::now() < deadline,
            "the archive exists, but has received no log for {UPLOAD_TIMEOUT:?}, and most replicas \
             lack the log before position {end}; restart each replica with this [archive], and \
             keep their disks until `surgepage status` shows no problem of the archive"
        );
        sleep(CHECKPOINT_POLL_INTERVAL).await;
        let segment_end = archive.find_last_segment_end().await?;
        if segment_end > archived {
            (archived, deadline) = (segment_end, Instant::now() + UPLOAD_TIMEOUT);
        }
    }
    Ok(())
}

fn format_range(
    RangeReport { range: RestorableRange { oldest, newest }, source }: &RangeReport,
) -> String {
    match (oldest, source) {
        (Some(oldest), None) => format!("positions {oldest} to {newest} are restorable"),
        (Some(oldest), Some(url)) => {
            format!(
                "positions {oldest} to {newest} are restorable, together with the archive at {url}"
            )
        }
        (None, _) => "no position is restorable until every shard has a snapshot".to_owned(),
    }
}

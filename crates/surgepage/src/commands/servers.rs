//! `surgepage servers`.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde::Serialize;
use surgepage_client::Client;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::log::GetShardMapVersion;
use surgepage_protocol::shard::{ServerEntry, ShardMap};
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;
use crate::table::format_table;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// List, add, drain and remove page servers while the cluster runs
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage servers add 2 3 --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the page servers of the shard map
    #[command(after_help = "Example:\n  surgepage servers list --cluster cluster.toml")]
    List(CommonArguments),
    /// Start to move shards to page servers of the configuration file, or cancel their drain
    #[command(after_help = "Example:\n  surgepage servers add 2 3 --cluster cluster.toml")]
    Add(ChangeArguments),
    /// Move every shard off page servers and wait; the move continues if this command ends
    #[command(after_help = "Example:\n  surgepage servers drain 2 3 --cluster cluster.toml")]
    Drain(ChangeArguments),
    /// Remove drained page servers from the shard map
    #[command(after_help = "Example:\n  surgepage servers remove 2 3 --cluster cluster.toml")]
    Remove(ChangeArguments),
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
struct ChangeArguments {
    /// The ids of the page servers
    #[arg(required = true, value_name = "ID", value_parser = |text: &str| text.parse().map(ServerId))]
    ids: Vec<ServerId>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Serialize)]
struct ServerRow<'a> {
    #[serde(flatten)]
    entry: &'a ServerEntry,
    shard_count: usize,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (ids, common) = match &action {
        Action::List(common) => (&[][..], common),
        Action::Add(change) | Action::Drain(change) | Action::Remove(change) => {
            (&change.ids[..], &change.common)
        }
    };
    let client = common.client.create_client()?;
    let config = client.get_config();
    let build_change = |&id| match action {
        Action::Drain(_) => Ok(ChangeServers::Drain(id)),
        Action::Remove(_) => Ok(ChangeServers::Remove(id)),
        _ => match config.page_servers.iter().find(|server| server.id == id) {
            Some(server) => Ok(ChangeServers::Add(server.into())),
            None => {
                Err(UsageError(format!("the configuration has no [[page_server]] with id {id}")))
            }
        },
    };
    let changes = ids.iter().map(build_change).collect::<Result<Vec<_>, _>>()?;
    // A refused change must not leave the earlier ones applied.
    let mut map = client.get_shard_map().await?;
    let connector = Connector::new(config)?;
    try_join_all(changes.iter().map(|change| check_address(&connector, &map, change))).await?;
    for change in &changes {
        map = map.change_servers(change, config.copies)?.unwrap_or(map);
    }
    for change in &changes {
        client.call_leader(change).await?;
    }
    let drained_ids = if matches!(action, Action::Drain(_)) { ids } else { &[] };
    // The planner may have added versions between the changes, and a follower may lack the last.
    let min_version = map.version.max(client.call_leader(&GetShardMapVersion {}).await?);
    let map = wait_for_map(&client, min_version, drained_ids).await?;
    let rows: Vec<_> = (map.servers.iter())
        .map(|entry| ServerRow { entry, shard_count: map.count_shards(entry.id) })
        .collect();
    common.output.print(&rows, |rows| format_rows(rows))
}

/// Refuses to move a server from an address at which it answers to one at which it does not. A
/// server that answers nowhere may not have started yet.
async fn check_address(
    connector: &Connector,
    map: &ShardMap,
    change: &ChangeServers,
) -> anyhow::Result<()> {
    let ChangeServers::Add(ServerEntry { id, address, .. }) = change else { return Ok(()) };
    let endpoint = Endpoint::Worker(WorkerId { server: *id, index: 0 });
    let Err(error) = connector.connect(address, endpoint).await else { return Ok(()) };
    if let Some(ServerEntry { address: old_address, .. }) = map.find_server(*id)
        && old_address != address
        && connector.connect(old_address, endpoint).await.is_ok()
    {
        anyhow::bail!("page server {id} answers at {old_address}, but not at {address}: {error}");
    }
    eprintln!("page server {id} gets no shard until it answers at {address}: {error}");
    Ok(())
}

/// Fails if a server that could take shards runs at another address than the one in `map`.
/// Otherwise it prints the problems that may delay the drain.
async fn check_drain_targets(client: &Client, map: &ShardMap) -> anyhow::Result<()> {
    let status = client.get_cluster_status().await;
    let placement = status.find_leader().and_then(|leader| leader.placement.as_ref());
    let ids = placement.iter().flat_map(|placement| &placement.unreachable_servers);
    for ServerEntry { id, address, is_draining, .. } in ids.filter_map(|id| map.find_server(*id)) {
        anyhow::ensure!(
            is_draining,
            "the drain makes no progress: page server {id} runs, but does not answer at \
             {address}; correct its address, run `surgepage servers add {id}`, and drain again"
        );
    }
    status.problems.iter().for_each(|problem| eprintln!("{problem}"));
    Ok(())
}

/// Waits for a map of at least `min_version` in which `drained_ids` hold no shard.
async fn wait_for_map(
    client: &Client,
    min_version: u64,
    drained_ids: &[ServerId],
) -> anyhow::Result<ShardMap> {
    let (mut printed_count, mut check_time) = (0, Instant::now());
    loop {
        let map = client.get_shard_map().await?;
        if map.version >= min_version {
            let mut entries = drained_ids.iter().filter_map(|id| map.find_server(*id));
            anyhow::ensure!(entries.all(|entry| entry.is_draining), "the drain was cancelled");
            let remaining_count: usize = drained_ids.iter().map(|id| map.count_shards(*id)).sum();
            if remaining_count == 0 {
                return Ok(map);
            } else if std::mem::replace(&mut printed_count, remaining_count) != remaining_count {
                eprintln!("waiting for {remaining_count} shard copies to move");
                check_time = Instant::now();
            } else if check_time.elapsed() >= STALL_CHECK_INTERVAL {
                check_drain_targets(client, &map).await?;
                check_time = Instant::now();
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn format_rows(rows: &[ServerRow<'_>]) -> String {
    let format_row = |ServerRow { entry, shard_count }: &ServerRow<'_>| {
        let state = match (entry.is_draining, shard_count) {
            (false, _) => "active",
            (true, 0) => "drained",
            (true, _) => "draining",
        };
        vec![
            entry.id.to_string(),
            entry.address.clone(),
            entry.zone.as_deref().unwrap_or("-").to_owned(),
            entry.worker_count.to_string(),
            shard_count.to_string(),
            state.to_owned(),
        ]
    };
    format_table(
        &["ID", "ADDRESS", "ZONE", "WORKERS", "SHARDS", "STATE"],
        rows.iter().map(format_row),
    )
}

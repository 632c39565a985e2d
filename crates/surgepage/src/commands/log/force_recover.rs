//! `surgepage log force-recover`.

use anyhow::{Context, anyhow, ensure};
use serde_json::json;
use surgepage_archive::Archive;
use surgepage_client::{Client, ClusterStatus, NodeStatus};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_log::has_quorum;
use surgepage_protocol::control::log::{
    DiskTrust, ForceTrust, GetLineage, OfferShardMap, ReplicaStatus,
};
use surgepage_protocol::control::page_server::{GetServerStatus, GetStoredShardMap, ServerStatus};
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{NodeId, WorkerId};

use crate::arguments::{ClientArguments, OutputArguments};

/// Continue from the longest surviving log, after a majority of log disks is lost
///
/// Saved records that the survivors never received are gone for good. Every log replica and page
/// server must be running, on an empty directory if its disk is lost. The command is refused if the
/// log can recover unaided, or if a page server or the archive holds log that the survivors lack.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log force-recover --cluster cluster.toml \
                        --accept-loss-after 52428800")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The end of the surviving log. Without it, the command only checks, and names that position
    #[arg(long, value_name = "POSITION")]
    accept_loss_after: Option<Position>,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let status = client.get_cluster_status().await;
    let replicas = rank_replicas(&status)?;
    let &ReplicaStatus { id: survivor, log_end, .. } = replicas[0];
    let lineage = client.call_replica(survivor, &GetLineage {}).await?;
    for replica in &replicas[1..] {
        let epoch = client.call_replica(replica.id, &GetLineage {}).await?.get_epoch();
        ensure!(
            [ANY_EPOCH, lineage.get_epoch()].contains(&epoch),
            "log replicas {survivor} and {} hold logs of different epochs, which end at {log_end} \
             and {}; restart the one whose log is obsolete on an empty data directory first",
            replica.id,
            replica.log_end
        );
    }
    check_archive(client.get_config(), log_end).await?;
    let newest_map = check_page_servers(&client, log_end, &lineage).await?;
    ensure!(
        arguments.accept_loss_after == Some(log_end),
        "log replica {survivor} has the longest log, and any record saved after its end is lost; to \
         continue, add --accept-loss-after {log_end}"
    );
    if let Some(map) = newest_map {
        let offer = OfferShardMap { map };
        for replica in &replicas {
            client.call_replica(replica.id, &offer).await?;
        }
    }
    // Just enough replicas become trusted for one quorum, so that quorum includes the survivor.
    let mut trust_levels: Vec<_> = replicas.iter().map(|replica| replica.disk_trust).collect();
    for (index, replica) in replicas.iter().enumerate() {
        client.call_replica(replica.id, &ForceTrust {}).await?;
        trust_levels[index] = DiskTrust::Proven;
        if has_quorum(trust_levels.iter().copied(), replicas.len(), false) {
            break;
        }
    }
    let saved = client.get_saved_position().await?;
    arguments.output.print(&json!({"survivor": survivor, "saved": saved}), |_| {
        format!("The log continues from replica {survivor}, and is saved up to position {saved}.")
    })
}

/// Returns the replicas by their logs, the most up-to-date first, if they cannot elect a leader.
fn rank_replicas(status: &ClusterStatus) -> anyhow::Result<Vec<&ReplicaStatus>> {
    let replicas = status.log_replicas.iter().map(|NodeStatus { id, status, error, .. }| {
        let reason = error.as_deref().unwrap_or_default();
        status.as_ref().with_context(|| format!("log replica {id} must be running: {reason}"))
    });
    let mut replicas = replicas.collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(
        !has_quorum(replicas.iter().map(|replica| replica.disk_trust), replicas.len(), false),
        "enough log disks have survived: the log service needs no forced recovery"
    );
    replicas.sort_by_key(|replica| std::cmp::Reverse((replica.last_term, replica.last_index)));
    Ok(replicas)
}

/// Refuses to reuse positions that hold other records in the archive.
async fn check_archive(config: &ClusterConfig, log_end: Position) -> anyhow::Result<()> {
    if config.archive.is_some() {
        let archived = Archive::open(config).await?.find_log_end().await?;
        ensure!(
            archived <= log_end,
            "the archive's log ends at {archived}, after the surviving log's end {log_end}; use \
             `surgepage restore` instead"
        );
    }
    Ok(())
}

/// Checks every page server, and returns the newest shard map that one of them has followed.
///
/// It asks the servers of `cluster.toml`, since the surviving log may not name the newest ones. Only
/// a server that is not in that map may be down.
async fn check_page_servers(
    client: &Client,
    log_end: Position,
    lineage: &Lineage,
) -> anyhow::Result<Option<ShardMap>> {
    let (mut maps, mut failures) = (Vec::new(), Vec::new());
    for server in &client.get_config().page_servers {
        let worker = WorkerId { server: server.id, index: 0 };
        match client.call_worker(worker, &GetServerStatus {}).await {
            Ok(status) => {
                check_received_log(&status, log_end, lineage)?;
                maps.extend(client.call_worker(worker, &GetStoredShardMap {}).await?);
            }
            Err(error) => failures.push((server.id, error)),
        }
    }
    let newest_map = maps.into_iter().max_by_key(|map| map.version);
    for (id, error) in failures {
        let is_removed = newest_map.as_ref().is_some_and(|map| map.find_server(id).is_none());
        ensure!(is_removed, "page server {id} must be running: {error}");
        eprintln!("page server {id} does not answer, and is not in the shard map; ignoring it");
    }
    for server in newest_map.iter().flat_map(|map| &map.servers) {
        let node = client.get_config().find_node(NodeId::PageServer(server.id));
        node.map_err(|error| anyhow!("{error}, which is in the shard map"))?;
    }
    Ok(newest_map)
}

/// Refuses to reuse positions that hold other records on a page server.
fn check_received_log(
    ServerStatus { id, workers, .. }: &ServerStatus,
    log_end: Position,
    lineage: &Lineage,
) -> anyhow::Result<()> {
    let received = workers.iter().map(|worker| worker.received).max().unwrap_or_default();
    ensure!(
        received <= log_end,
        "page server {id} has received position {received}, after the surviving log's end \
         {log_end}; restart it on an empty data directory first"
    );
    ensure!(
        workers.iter().all(|worker| {
            (worker.received_origin)
                .is_none_or(|origin| lineage.contains_history(worker.received, origin))
        }),
        "page server {id} has received records that differ from the end of the surviving log; \
         restart it on an empty data directory first"
    );
    Ok(())
}

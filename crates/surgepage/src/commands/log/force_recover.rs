//! `surgepage log force-recover`.

use anyhow::{Context, ensure};
use serde_json::json;
use surgepage_client::{ClientError, ClusterStatus, NodeStatus};
use surgepage_format::Position;
use surgepage_log::has_quorum;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::{
    DiskTrust, ForceTrust, GetLineage, JoinRecovery, OfferShardMap, ReplicaStatus,
};
use surgepage_protocol::lineage::ANY_EPOCH;

use super::recovery_checks::{check_archive, check_page_servers};
use crate::arguments::{ClientArguments, OutputArguments};

/// Continue from the longest surviving log, when too few log disks are known to be current
///
/// Saved records that the survivors never received are gone for good. Every log replica and page
/// server must be running, on an empty directory if its disk is lost. The command is refused if the
/// log can recover unaided, or if a page server or the archive holds log that the survivors lack. It
/// asks you to empty such a page server only if its shards can be rebuilt.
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
    ensure!(
        !has_quorum(replicas.iter().map(|replica| replica.disk_trust), replicas.len(), false),
        "enough log disks have survived: the log service needs no forced recovery"
    );
    let archive = check_archive(&client, replicas[0]).await?;
    let newest_map = check_page_servers(&client, replicas[0], &lineage, archive.as_ref()).await?;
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
    let highest_term = replicas.iter().map(|replica| replica.term).fold(0, u64::max);
    let last_term = Some(replicas[0].last_term);
    for replica in &replicas {
        match client.call_replica(replica.id, &JoinRecovery { highest_term, last_term }).await {
            // An earlier release joins only through the messages of the election.
            Err(ClientError::Service(ServiceError::Invalid { .. })) => {}
            result => result?,
        }
    }
    // Just enough replicas become trusted for one quorum, so that quorum includes the survivor.
    let mut trust_levels: Vec<_> = replicas.iter().map(|replica| replica.disk_trust).collect();
    for (index, replica) in replicas.iter().enumerate() {
        client.call_replica(replica.id, &ForceTrust { last_term }).await?;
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

/// Returns the replicas by their logs, the most up-to-date first.
fn rank_replicas(status: &ClusterStatus) -> anyhow::Result<Vec<&ReplicaStatus>> {
    let replicas = status.log_replicas.iter().map(|NodeStatus { id, status, error, .. }| {
        let reason = error.as_deref().unwrap_or_default();
        status.as_ref().with_context(|| format!("log replica {id} must be running: {reason}"))
    });
    let mut replicas = replicas.collect::<anyhow::Result<Vec<_>>>()?;
    replicas.sort_by_key(|replica| std::cmp::Reverse((replica.last_term, replica.last_index)));
    Ok(replicas)
}

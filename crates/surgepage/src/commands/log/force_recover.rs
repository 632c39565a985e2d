//! `surgepage log force-recover`.

use anyhow::{Context, bail, ensure};
use serde_json::json;
use surgepage_client::{Client, ClusterConfig, ClusterStatus, NodeStatus};
use surgepage_format::Position;
use surgepage_log::{has_quorum, select_forced_replicas};
use surgepage_protocol::control::log::{
    DiskTrust, ForceTrust, GetLineage, JoinRecovery, LOST_RECORDS_PROBLEM, OfferShardMap,
    ReplicaStatus,
};
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};

use super::recovery_checks::{check_archive, check_page_servers};
use super::replica_addresses::{announce_moves, plan_recovered_table};
use crate::arguments::{ClientArguments, OutputArguments};

/// Continue from the longest surviving log, when too few log disks are known to be current
///
/// Saved records that the survivors never received are gone for good. Every log replica and page
/// server must be running, on an empty directory if its disk is lost. The command is refused if the
/// log can recover unaided, or if a page server or the archive holds log that the survivors lack. It
/// asks you to empty such a page server only if its shards can be rebuilt. If the archive is lost,
/// run `archive create` first. Each replica gets the address at which it runs, so this also moves
/// most replicas at once.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log force-recover --cluster cluster.toml \
                        --accept-loss-after 52428800")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The end of the surviving log. Without it, the command only checks, and names that position
    #[arg(long, value_name = "POSITION")]
    accept_loss_after: Option<Position>,
    /// Confirm that each log replica with a new address has stopped for good at its old one
    #[arg(long = "old-replicas-are-stopped")]
    are_old_replicas_stopped: bool,
    /// Confirm that each page server with a new address has stopped for good at its old one
    #[arg(long = "old-page-servers-are-stopped")]
    are_old_page_servers_stopped: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    // The recovery is for the replicas of this file, and other nodes may list earlier addresses.
    client.ignore_replica_moves();
    let status = client.get_cluster_status().await;
    let (replicas, lineage) = check_replicas(&client, &status).await?;
    let table = plan_recovered_table(&client, arguments.are_old_replicas_stopped).await?;
    let &ReplicaStatus { id: survivor, log_end, .. } = replicas[0];
    let archive = check_archive(&client, replicas[0]).await?;
    let newest_map = check_page_servers(
        &client,
        replicas[0],
        &lineage,
        archive.as_ref(),
        arguments.are_old_page_servers_stopped,
    )
    .await?;
    ensure!(
        archive.is_some() || client.get_config().archive.is_none(),
        "the archive is missing, and may hold log after the surviving log's end {log_end}; mount it, \
         or if it is lost, run `surgepage archive create` first"
    );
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
    let highest_term = replicas.iter().map(|replica| replica.term).max().unwrap_or_default();
    let last_term = Some(replicas[0].last_term);
    let request = JoinRecovery { highest_term, last_term, replicas: table };
    for replica in &replicas {
        client.call_replica(replica.id, &request).await?;
    }
    announce_moves(client.get_config(), request.replicas).await?;
    let trust_levels = Vec::from_iter(replicas.iter().map(|replica| replica.disk_trust));
    for index in select_forced_replicas(&trust_levels) {
        client.call_replica(replicas[index].id, &ForceTrust { last_term }).await?;
    }
    let saved = client.get_saved_position().await?;
    arguments.output.print(&json!({"survivor": survivor, "saved": saved}), |_| {
        format!("The log continues from replica {survivor}, and is saved up to position {saved}.")
    })
}

/// Returns the start of the log that a forced recovery would continue, for a new archive. It fails if
/// the log needs no forced recovery, or if only this process misses the archive.
pub async fn find_surviving_log_start(config: &ClusterConfig) -> anyhow::Result<Position> {
    let client = &Client::new(config)?;
    client.ignore_replica_moves();
    let status = &client.get_cluster_status().await;
    let (replicas, _) = check_replicas(client, status).await?;
    check_archive(client, replicas[0]).await?;
    Ok(replicas[0].trimmed)
}

/// Fails unless the replicas hold one log, which needs a forced recovery. Returns the result of
/// [`rank_replicas`], and the lineage of the first.
async fn check_replicas<'a>(
    client: &Client,
    status: &'a ClusterStatus,
) -> anyhow::Result<(Vec<&'a ReplicaStatus>, Lineage)> {
    let replicas = rank_replicas(status)?;
    let &ReplicaStatus { id: survivor, log_end, .. } = replicas[0];
    let lineage = client.call_replica(survivor, &GetLineage {}).await?;
    let mut diverged_replica = None;
    for replica in &replicas[1..] {
        let &&ReplicaStatus { id, log_end: other_end, .. } = replica;
        let other_lineage = client.call_replica(id, &GetLineage {}).await?;
        // An emptied replica has an ended epoch until it has copied the start of the current one.
        if other_end < log_end && is_partial_copy(replica, &other_lineage, &lineage) {
            continue;
        }
        let epoch = other_lineage.get_epoch();
        let obsolete_replica = if lineage.includes_epoch(epoch) {
            format!("log replica {id}, whose epoch has ended,")
        } else {
            "the one whose log is obsolete".to_owned()
        };
        ensure!(
            [ANY_EPOCH, lineage.get_epoch()].contains(&epoch),
            "log replicas {survivor} and {id} hold logs of different epochs, which end at {log_end} \
             and {other_end}; restart {obsolete_replica} on an empty data directory first"
        );
        if let Some(origin) = other_lineage.find_origin(other_end)
            && (other_end > log_end || !lineage.contains_history(other_end, origin))
        {
            diverged_replica = Some((id, other_end));
        }
    }
    let mut problems = replicas.iter().flat_map(|replica| &replica.problems);
    ensure!(
        problems.any(|problem| problem.kind == LOST_RECORDS_PROBLEM)
            || !has_quorum(
                replicas.iter().map(|replica| replica.disk_trust),
                replicas.len(),
                false
            ),
        "enough log disks have survived: the log service needs no forced recovery"
    );
    // The highest term can be that of older disks, which have elected a leader since.
    if let Some((id, other_end)) = diverged_replica {
        bail!(
            "log replica {id} holds records up to position {other_end} that log replica {survivor} \
             lacks, although its last entry is older. If the disk of {survivor} is an older copy, \
             those records are saved, so restart {survivor} on an empty data directory first; \
             otherwise do that with {id}"
        );
    }
    Ok((replicas, lineage))
}

/// Returns whether `replica`, which has `own_lineage`, is known to have copied a prefix of a longer log
/// with `lineage`: the leader of its last entry has also written the next record there.
fn is_partial_copy(replica: &ReplicaStatus, own_lineage: &Lineage, lineage: &Lineage) -> bool {
    let next_origin = lineage.find_origin(replica.log_end + 1);
    // A trusted disk would count towards a quorum, although it ignores replicas of a later epoch.
    replica.disk_trust == DiskTrust::Stale
        && next_origin.is_some_and(|origin| own_lineage.get_newest_origin() == Some(origin))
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

#[cfg(test)]
mod tests {
    use surgepage_protocol::lineage::Origin;
    use surgepage_protocol::{Epoch, Term};

    use super::*;

    #[test]
    fn log_of_an_ended_epoch_is_a_partial_copy_only_inside_its_last_term() {
        let mut old_lineage = Lineage::default();
        old_lineage.start_term(Position(0), Origin { epoch: Epoch(7), term: Term(1) });
        let (mut lineage, mut lost_lineage) = (old_lineage.clone(), old_lineage.clone());
        lineage.start_term(Position(100), Origin { epoch: Epoch(8), term: Term(1_000_001) });
        lost_lineage.start_term(Position(50), Origin { epoch: Epoch(7), term: Term(2) });
        for (own_lineage, log_end, disk_trust, expected) in [
            (&old_lineage, 99, DiskTrust::Stale, true),
            (&old_lineage, 99, DiskTrust::Proven, false),
            // Entries without records may follow the last one that the recovery kept.
            (&old_lineage, 100, DiskTrust::Stale, false),
            (&old_lineage, 150, DiskTrust::Stale, false),
            (&lost_lineage, 50, DiskTrust::Stale, false),
        ] {
            let log_end = Position(log_end);
            let replica = ReplicaStatus { log_end, disk_trust, ..ReplicaStatus::default() };
            assert_eq!(is_partial_copy(&replica, own_lineage, &lineage), expected, "{log_end}");
        }
    }
}

//! `surgepage log recover`.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use surgepage_client::{Client, ClusterStatus, NodeStatus};
use surgepage_log::{ReplicaLog, has_quorum};
use surgepage_protocol::control::log::{AttestDisks, DiskTrust, GetLineage, ReplicaStatus};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::{NodeId, ReplicaId};

use super::recovery_checks::{check_archive, find_conflict, query_status_at};
use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

const LOSS_REMEDY: &str =
    "put back the log replicas' current disks, or accept the loss with `log force-recover`";

/// Continue the log after a power loss that has also killed a log replica's machine
///
/// A replica cannot tell after a reboot whether its disk is an older copy, so a bare majority elects
/// no leader. This command states that the other disks are current. Nothing is lost, and the epoch
/// continues, so PostgreSQL keeps its timeline and slots. It is refused if a replica, a page server
/// or the archive holds a later record. If one shows such a record afterwards, writes stop until
/// `log force-recover`.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  surgepage log recover --cluster cluster.toml --lost-replica 2 \
                        --disks-not-rolled-back"
)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The id of a replica that is down or has lost its disk. Repeat it for each such replica
    #[arg(long = "lost-replica", value_name = "N", required = true)]
    lost_replicas: Vec<u32>,
    /// Confirm that no other replica's disk was restored from a backup or snapshot, or has lost
    /// synced writes. Without it, the command only checks
    #[arg(long = "disks-not-rolled-back")]
    are_disks_current: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let lost_ids = Vec::from_iter(arguments.lost_replicas.into_iter().map(ReplicaId));
    for id in &lost_ids {
        client.get_config().find_node(NodeId::LogReplica(*id)).map_err(UsageError)?;
    }
    let status = client.get_cluster_status().await;
    let survivors = list_survivors(&status, &lost_ids)?;
    let longest = (survivors.iter().max_by_key(|replica| (replica.last_term, replica.last_index)))
        .expect("a majority survives");
    let lineage = client.call_replica(longest.id, &GetLineage {}).await?;
    check_replicas(&client, &status, longest, &lineage).await?;
    check_archive(&client, &ReplicaLog { status: (*longest).clone(), lineage: lineage.clone() })
        .await?;
    check_page_servers(&client, longest, &lineage).await?;
    ensure!(
        arguments.are_disks_current,
        "nothing shows a record after position {}; if no surviving disk was restored from a backup \
         or snapshot, add --disks-not-rolled-back",
        longest.log_end
    );
    let mut incarnations = BTreeMap::new();
    for ReplicaStatus { id, incarnation, .. } in &survivors {
        let incarnation =
            incarnation.with_context(|| format!("log replica {id} must run this release"))?;
        incarnations.insert(*id, incarnation);
    }
    let request = AttestDisks { incarnations };
    for replica in &survivors {
        client.call_replica(replica.id, &request).await?;
    }
    let saved = client.get_saved_position().await?;
    arguments.output.print(&json!({"saved": saved}), |_| {
        format!(
            "The log continues, and is saved up to position {saved}. It survives no further failure \
             until you start each lost replica, or move it with `log replace-replica`. Move its \
             directory aside first: if it returns with records that the log lacks, writes stop."
        )
    })
}

/// Returns the replicas other than `lost_ids`, if they are a majority that needs the statement.
fn list_survivors<'a>(
    status: &'a ClusterStatus,
    lost_ids: &[ReplicaId],
) -> anyhow::Result<Vec<&'a ReplicaStatus>> {
    let (replicas, mut survivors) = (&status.log_replicas, Vec::new());
    let trust_levels = replicas.iter().filter_map(|node| Some(node.status.as_ref()?.disk_trust));
    ensure!(
        !has_quorum(trust_levels, replicas.len(), false),
        "enough log replicas answer: the log service needs no recovery"
    );
    for NodeStatus { id, status, error, .. } in replicas {
        let is_intact = |status: &&ReplicaStatus| status.disk_trust != DiskTrust::Stale;
        match (lost_ids.contains(id), status.as_ref().filter(is_intact)) {
            (false, Some(status)) => survivors.push(status),
            (true, None) => {}
            (true, Some(_)) => {
                bail!("log replica {id} is not lost: it answers with an intact disk")
            }
            (false, None) => bail!(
                "log replica {id} must be running on its own disk, or be named by --lost-replica: {}",
                error.as_deref().unwrap_or("its disk is empty, damaged or older")
            ),
        }
    }
    ensure!(
        2 * survivors.len() > replicas.len(),
        "only {} of {} log disks survive, so saved records may be lost; {LOSS_REMEDY}",
        survivors.len(),
        replicas.len()
    );
    Ok(survivors)
}

/// Fails if a replica knows of a saved record that the log of `longest`, which has `lineage`, lacks.
async fn check_replicas(
    client: &Client,
    status: &ClusterStatus,
    longest: &ReplicaStatus,
    lineage: &Lineage,
) -> anyhow::Result<()> {
    let replicas = status.log_replicas.iter().filter_map(|node| node.status.as_ref());
    for &ReplicaStatus { id, saved, .. } in replicas {
        let origin = client.call_replica(id, &GetLineage {}).await?.find_origin(saved);
        ensure!(
            saved <= longest.log_end
                && origin.is_none_or(|origin| lineage.contains_history(saved, origin)),
            "log replica {id} holds saved log up to position {saved} that log replica {} lacks; \
             {LOSS_REMEDY}",
            longest.id
        );
    }
    Ok(())
}

/// The same for the page servers. One that is down may have shared the lost machine.
async fn check_page_servers(
    client: &Client,
    longest: &ReplicaStatus,
    lineage: &Lineage,
) -> anyhow::Result<()> {
    let servers = &client.get_config().page_servers;
    let queries = servers.iter().map(|server| query_status_at(client, server.id, &server.address));
    for (server, result) in servers.iter().zip(join_all(queries).await) {
        match result.map(|(status, _)| find_conflict(&status, longest.log_end, lineage)) {
            Ok(None) => {}
            Ok(Some(conflict)) => bail!("{conflict}; {LOSS_REMEDY}"),
            Err(error) => {
                eprintln!("page server {} is compared when it answers: {error}", server.id)
            }
        }
    }
    Ok(())
}

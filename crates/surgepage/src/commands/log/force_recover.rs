//! `surgepage log force-recover`.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use surgepage_client::{Client, ClientError, ClusterConfig};
use surgepage_format::Position;
use surgepage_log::{RecoveryPlan, RecoveryRequest, RecoveryStep, ReplicaLog};
use surgepage_protocol::control::discovery::MovedReplica;
use surgepage_protocol::control::log::{
    GetLineage, GetReplicaStatus, GetSavedPosition, SavedPosition,
};
use surgepage_protocol::shard::ShardMap;
use tokio::time::{sleep, timeout};

use super::recovery_checks::{check_archive, check_page_servers, read_worker_logs};
use super::replica_addresses::{announce_moves, plan_recovered_table};
use crate::arguments::{ClientArguments, OutputArguments};

/// How often the replicas are read, until the new epoch has begun.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Continue from the longest surviving log, when too few log disks are known to be current
///
/// Saved records that the survivors never received are gone for good. Every log replica and page
/// server must be running, on an empty directory if its disk is lost. The command is refused if the
/// log can recover unaided, or if a page server or the archive holds log that the survivors lack. It
/// asks you to empty such a page server only if its shards can be rebuilt. If the archive is lost,
/// run `archive create` first. Each replica gets the address at which it runs, so this also moves
/// most replicas at once. If the command is interrupted, run it again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log force-recover --cluster cluster.toml \
                        --accept-loss-after 52428800")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The position after which saved records may be lost. Without it, the command only checks, and
    /// names that position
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
    let mut plan = read_checked_plan(&client).await?;
    let table = plan_recovered_table(&client, arguments.are_old_replicas_stopped).await?;
    let archive = check_archive(&client, plan.get_survivor()).await?;
    let are_servers_stopped = arguments.are_old_page_servers_stopped;
    let (intact_end, newest_map) = loop {
        let workers = read_worker_logs(&client).await;
        if let Some(start) = plan.find_replaced_start(&workers) {
            let (id, intact_end) = (plan.get_survivor().status.id, plan.find_intact_end(&workers));
            ensure!(
                arguments.accept_loss_after.is_some_and(|end| (intact_end..=start).contains(&end)),
                "the records that were saved after position {start} differ from the end of the \
                 surviving log, on log replica {id}. They are lost, unless you put back a lost log \
                 disk; to continue, add --accept-loss-after {intact_end}"
            );
            run_steps(&client, plan.list_discard_steps(&workers)).await?;
            plan = read_checked_plan(&client).await?;
        }
        let (survivor, intact_end) = (plan.get_survivor(), plan.find_intact_end(&workers));
        let result = check_page_servers(
            &client,
            survivor,
            intact_end,
            archive.as_ref(),
            are_servers_stopped,
        )
        .await;
        // A page server that has answered only that check may have the only evidence.
        if survivor.status.saved == survivor.status.log_end
            || plan.find_replaced_start(&read_worker_logs(&client).await).is_none()
        {
            break (intact_end, result?);
        }
    };
    let survivor = plan.get_survivor();
    let (id, log_end) = (survivor.status.id, survivor.status.log_end);
    ensure!(
        archive.is_some() || client.get_config().archive.is_none(),
        "the archive is missing, and may hold log after the surviving log's end {log_end}; mount it, \
         or if it is lost, run `surgepage archive create` first"
    );
    ensure!(
        arguments.accept_loss_after.is_some_and(|end| (intact_end..=log_end).contains(&end)),
        "log replica {id} has the longest log, which ends at {log_end} and continues whole. Any \
         record saved after position {intact_end} may be missing from it; to continue, add \
         --accept-loss-after {intact_end}"
    );
    let saved = begin_epoch(&client, &plan, &table, newest_map.as_ref()).await?;
    arguments.output.print(&json!({"survivor": id, "saved": saved}), |_| {
        format!("The log continues from replica {id}, and is saved up to position {saved}.")
    })
}

/// Continues the log of `checked_plan` in a new epoch, and returns its saved position.
async fn begin_epoch(
    client: &Client,
    checked_plan: &RecoveryPlan,
    table: &[MovedReplica],
    map: Option<&ShardMap>,
) -> anyhow::Result<Position> {
    let run_all_steps = async |plan: &RecoveryPlan| {
        run_steps(client, plan.list_join_steps(table)).await?;
        announce_moves(client.get_config(), table.to_vec()).await?;
        let plan = timeout(client.get_timeout(), wait_until_joined(client, plan)).await??;
        ensure!(plan.continues_log(checked_plan), "the surviving log has changed since its check");
        anyhow::Ok(run_steps(client, plan.list_trust_steps(map)).await?)
    };
    let mut step_result = run_all_steps(checked_plan).await;
    // Only a process's memory has its permission to begin the epoch.
    let repeat_after_restarts = async {
        let mut previous_plan = checked_plan.clone();
        loop {
            sleep(POLL_INTERVAL).await;
            let Ok(plan) = read_plan(client).await else { continue };
            if plan.has_later_term(checked_plan) || !plan.has_restarted_replica(&previous_plan) {
                continue;
            }
            if !plan.continues_log(checked_plan) {
                return;
            }
            step_result = run_all_steps(&plan).await;
            previous_plan = plan;
        }
    };
    let wait_for_epoch = async {
        let SavedPosition { position, epoch } = client.call_leader(&GetSavedPosition {}).await?;
        // The previous epoch may still serve if the first step has failed.
        let previous_epoch = checked_plan.get_survivor().lineage.get_epoch();
        ensure!(epoch != previous_epoch, "the log is still in epoch {epoch}");
        Ok(position)
    };
    let result = tokio::select! {
        result = wait_for_epoch => result,
        () = repeat_after_restarts => {
            bail!("a log replica has restarted with another log; run the command again")
        }
    };
    result.map_err(|error| step_result.err().unwrap_or(error)).context(
        "the forced recovery has not finished; check `surgepage status`, and run the command again",
    )
}

/// Returns a new plan, once every disk has stored the steps by which `plan` ends the epoch.
async fn wait_until_joined(client: &Client, plan: &RecoveryPlan) -> anyhow::Result<RecoveryPlan> {
    loop {
        let joined_plan = read_plan(client).await?;
        if joined_plan.has_joined(plan) {
            return Ok(joined_plan);
        }
        ensure!(!joined_plan.has_restarted_replica(plan), "a log replica has restarted");
        sleep(POLL_INTERVAL).await;
    }
}

async fn run_steps(client: &Client, steps: Vec<RecoveryStep>) -> Result<(), ClientError> {
    for (id, request) in steps {
        match &request {
            RecoveryRequest::DiscardTail(request) => client.call_replica(id, request).await?,
            RecoveryRequest::Join(request) => client.call_replica(id, request).await?,
            RecoveryRequest::OfferShardMap(request) => client.call_replica(id, request).await?,
            RecoveryRequest::ForceTrust(request) => client.call_replica(id, request).await?,
        }
    }
    Ok(())
}

/// Returns the start of the log that a forced recovery would continue, for a new archive. It fails if
/// the log needs no forced recovery, or if only this process misses the archive.
pub async fn find_surviving_log_start(config: &ClusterConfig) -> anyhow::Result<Position> {
    let client = &Client::new(config)?;
    client.ignore_replica_moves();
    let plan = read_checked_plan(client).await?;
    check_archive(client, plan.get_survivor()).await?;
    Ok(plan.get_survivor().status.trimmed)
}

/// Fails unless the replicas hold one log, which needs a forced recovery.
async fn read_checked_plan(client: &Client) -> anyhow::Result<RecoveryPlan> {
    let plan = read_plan(client).await?;
    plan.check_logs()?;
    Ok(plan)
}

async fn read_plan(client: &Client) -> anyhow::Result<RecoveryPlan> {
    let mut replicas = Vec::new();
    for id in client.get_config().log_replicas.iter().map(|replica| replica.id) {
        let read_log = async {
            let status = client.call_replica(id, &GetReplicaStatus {}).await?;
            anyhow::Ok(ReplicaLog {
                status,
                lineage: client.call_replica(id, &GetLineage {}).await?,
            })
        };
        replicas.push(read_log.await.with_context(|| format!("log replica {id} must be running"))?);
    }
    Ok(RecoveryPlan::new(replicas))
}

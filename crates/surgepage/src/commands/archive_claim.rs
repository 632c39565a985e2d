//! `surgepage archive claim`, which returns only once the previous owner has stopped serving.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use surgepage_archive::Archive;
use surgepage_client::{Client, ClientError};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_log::has_quorum;
use surgepage_protocol::control::archive::{AnnounceArchiveClaim, OWNER_CHECK_INTERVAL};
use surgepage_protocol::control::log::{
    ComputeLogChecksum, DiskTrust, GetLineage, GetReplicaStatus,
};
use surgepage_protocol::{ReplicaId, ServiceError};
use surgepage_transport::{Connector, Endpoint, TransportError};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::claiming_log::ClaimingLog;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The time that a replica gets to read the owner, after its check has become due.
const OWNER_READ_TIME: Duration = Duration::from_secs(2);

/// What is known about a replica of the previous owner.
enum OldReplica {
    /// No such process listens at its address. Its disk may hold log that is not archived.
    Absent,
    /// It has acknowledged nothing past `log_end`.
    Running {
        trimmed: Position,
        log_end: Position,
        is_fenced: bool,
        disk_trust: DiskTrust,
    },
    Unreachable(TransportError),
}

impl OldReplica {
    fn get_disk_trust(&self) -> Option<DiskTrust> {
        let Self::Running { disk_trust, .. } = self else { return None };
        Some(*disk_trust)
    }
}

/// Gives the archive to the cluster that `leader` leads. Returns the end of the archived log.
pub async fn claim_archive(
    config: &ClusterConfig,
    client: &Client,
    leader: ReplicaId,
    are_old_replicas_stopped: bool,
    accept_loss_after: Option<Position>,
) -> anyhow::Result<Position> {
    let archive = Archive::open(config).await?;
    let log = ClaimingLog::compare_with_archive(&archive, client, leader).await?;
    let saved = log.saved;
    let lineage = client.call_replica(leader, &GetLineage {}).await?;
    let (connector, old_addresses) =
        (&Connector::new(config)?, archive.list_replaced_replicas(config).await?);
    let contact_old_replicas = async |announcement: Option<&AnnounceArchiveClaim>| {
        let calls = old_addresses.iter().map(async |(&id, address)| {
            match contact_old_replica(connector, id, address, announcement).await {
                OldReplica::Unreachable(error) if !are_old_replicas_stopped => anyhow::bail!(
                    "the old log replica {id} at {address} may still acknowledge appends: {error}; \
                     make it reachable, or stop it for good and add --old-replicas-are-stopped"
                ),
                OldReplica::Absent if !are_old_replicas_stopped => anyhow::bail!(
                    "the old log replica {id} at {address} would serve if it started during an \
                     outage of the archive; start it, or stop it for good and add \
                     --old-replicas-are-stopped"
                ),
                state => Ok((id, address, state)),
            }
        });
        join_all(calls).await.into_iter().collect::<anyhow::Result<Vec<_>>>()
    };
    // Every saved record is on a replica of any quorum.
    let check_quorum = |states: &[(ReplicaId, &String, OldReplica)]| {
        let trust_levels = states.iter().filter_map(|(_, _, state)| state.get_disk_trust());
        ensure!(
            old_addresses.is_empty()
                || has_quorum(trust_levels, config.log_replicas.len(), false)
                || accept_loss_after.is_some_and(|position| position <= saved),
            "too few old log replicas answer, so they may hold saved log that is not archived; \
             start them, or add --accept-loss-after {saved} if this log was copied after their last \
             append, or to drop every record that it lacks"
        );
        Ok(())
    };
    let states = contact_old_replicas(None).await?;
    check_old_log_ends(&states, saved)?;
    compare_running_logs(&log, connector, &states, accept_loss_after).await?;
    check_quorum(&states)?;

    let claim_id = Uuid::new_v4();
    archive.move_ownership(config, &lineage, claim_id).await?;
    let deadline = Instant::now() + OWNER_CHECK_INTERVAL + OWNER_READ_TIME;
    let owner_addresses =
        config.log_replicas.iter().map(|replica| replica.address.clone()).collect();
    let fence =
        AnnounceArchiveClaim { archive_id: archive.get_id(), claim_id: None, owner_addresses };
    let incomplete = "the claim is incomplete; run this command again";
    let stopped = "the old replicas accepted log during the claim, and now neither cluster serves; \
                   to keep that log, run this command with the old cluster's file";
    let mut fenced_replicas = BTreeMap::new();
    loop {
        // By the deadline, a replica that this command cannot see has read the new owner.
        let is_overdue = Instant::now() >= deadline;
        let mut fenced_count = 0;
        let states = contact_old_replicas(Some(&fence)).await.context(incomplete)?;
        check_old_log_ends(&states, saved).context(stopped)?;
        for (id, address, state) in states {
            let OldReplica::Running { is_fenced, .. } = state else { continue };
            ensure!(
                is_fenced || !is_overdue,
                "the replica at {address} still serves, so {incomplete}"
            );
            if is_fenced {
                fenced_count += 1;
                fenced_replicas.insert(id, (id, address, state));
            }
        }
        if is_overdue || fenced_count == config.log_replicas.len() {
            break;
        }
        sleep(RETRY_DELAY).await;
    }
    // A firewall can refuse this command's connections to a replica that runs.
    for (&id, address) in &old_addresses {
        if let Some(log_end) =
            archive.find_replaced_log_end(id, claim_id).await.context(incomplete)?
        {
            check_old_log_end(address, log_end, saved).context(stopped)?;
        }
    }
    // Until their fence, the old replicas may have appended at positions below `saved`.
    let log =
        ClaimingLog::compare_with_archive(&archive, client, leader).await.context(incomplete)?;
    let states = Vec::from_iter(fenced_replicas.into_values());
    compare_running_logs(&log, connector, &states, accept_loss_after).await.context(
        "the claim is incomplete, and neither cluster serves; to keep the old replicas' log, run this \
         command with the old cluster's file",
    )?;
    check_quorum(&states).context(incomplete)?;

    // A replica that misses this learns the id from its peers. Earlier releases need none.
    let grant = &AnnounceArchiveClaim { claim_id: Some(claim_id), ..fence };
    let calls = config.log_replicas.iter().map(async |replica| {
        match client.call_replica(replica.id, grant).await {
            Err(ClientError::Service(ServiceError::Invalid { .. })) => Ok(()),
            result => result,
        }
    });
    join_all(calls).await.into_iter().reduce(Result::or).transpose().context(incomplete)?;
    Ok(log.archived)
}

/// Fails unless `log` has the records of each running replica in `states`, up to `accept_loss_after`.
async fn compare_running_logs(
    log: &ClaimingLog<'_>,
    connector: &Connector,
    states: &[(ReplicaId, &String, OldReplica)],
    accept_loss_after: Option<Position>,
) -> anyhow::Result<()> {
    for (id, address, state) in states {
        let &OldReplica::Running { trimmed, log_end, .. } = state else { continue };
        let request_checksum = async |request: &ComputeLogChecksum| {
            let call = async {
                connector.connect(address, Endpoint::LogReplica(*id)).await?.call(request).await
            };
            match timeout(CALL_TIMEOUT, call).await? {
                // An earlier release lacks the method.
                Err(TransportError::Service(ServiceError::Invalid { .. })) => Ok(None),
                result => Ok(result?),
            }
        };
        let name = format!("the old log replica at {address}");
        log.compare_with_old_log(&name, trimmed..log_end, accept_loss_after, request_checksum)
            .await?;
    }
    Ok(())
}

/// Fails if an old replica may have acknowledged log past `saved`.
fn check_old_log_ends(
    states: &[(ReplicaId, &String, OldReplica)],
    saved: Position,
) -> anyhow::Result<()> {
    for (_, address, state) in states {
        if let OldReplica::Running { log_end, .. } = state {
            check_old_log_end(address, *log_end, saved)?;
        }
    }
    Ok(())
}

fn check_old_log_end(address: &str, log_end: Position, saved: Position) -> anyhow::Result<()> {
    ensure!(
        log_end <= saved,
        "the old log replica at {address} holds log up to position {log_end}, but this log ends at \
         {saved}"
    );
    Ok(())
}

/// Returns the state of the replica `id` at `address`, after it has been sent any `announcement`.
async fn contact_old_replica(
    connector: &Connector,
    id: ReplicaId,
    address: &str,
    announcement: Option<&AnnounceArchiveClaim>,
) -> OldReplica {
    let call = async {
        let mut connection = match connector.connect(address, Endpoint::LogReplica(id)).await {
            Err(TransportError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                return Ok(OldReplica::Absent);
            }
            // Another node has taken the address.
            Err(TransportError::Service(ServiceError::Invalid { .. })) => {
                return Ok(OldReplica::Absent);
            }
            result => result?,
        };
        let mut is_fenced = false;
        if let Some(announcement) = announcement {
            match connection.call(announcement).await {
                // An earlier release lacks the method, and learns of the claim from the archive.
                Err(TransportError::Service(ServiceError::Invalid { .. })) => {}
                result => is_fenced = result.map(|()| true)?,
            }
        }
        let status = connection.call(&GetReplicaStatus {}).await?;
        is_fenced |= status.problems.iter().any(|problem| problem.kind == "archive_diverged");
        Ok(OldReplica::Running {
            trimmed: status.trimmed,
            log_end: status.log_end,
            is_fenced,
            disk_trust: status.disk_trust,
        })
    };
    let result = timeout(CALL_TIMEOUT, call).await;
    (result.unwrap_or_else(|error| Err(io::Error::from(error).into())))
        .unwrap_or_else(OldReplica::Unreachable)
}

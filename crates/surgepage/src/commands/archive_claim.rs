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
use surgepage_protocol::control::log::{DiskTrust, GetLineage, GetReplicaStatus};
use surgepage_protocol::{ReplicaId, ServiceError};
use surgepage_transport::{Connector, Endpoint, TransportError};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The time that a replica gets to read the owner, after its check has become due.
const OWNER_READ_TIME: Duration = Duration::from_secs(2);

/// What is known about a replica of the previous owner.
enum OldReplica {
    /// No such process listens at its address. One that starts reads the owner before it serves.
    /// Its disk may hold log that is not archived.
    Absent,
    /// It has acknowledged nothing past `log_end`.
    Running {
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
    let (_, saved) = check_archive_end(&archive, client, leader).await?;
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
                state => Ok((address, state)),
            }
        });
        join_all(calls).await.into_iter().collect::<anyhow::Result<Vec<_>>>()
    };
    // Every saved record is on a replica of any quorum.
    let check_quorum = |trust_levels: Vec<DiskTrust>| {
        ensure!(
            old_addresses.is_empty()
                || has_quorum(trust_levels, config.log_replicas.len(), false)
                || accept_loss_after.is_some_and(|position| position <= saved),
            "too few old log replicas answer with a current disk, so they may hold saved log that is \
             not archived; start them, or add --accept-loss-after {saved} if their logs end there, or \
             to drop the rest"
        );
        Ok(())
    };
    let states = contact_old_replicas(None).await?;
    check_old_log_ends(&states, saved)?;
    check_quorum(states.iter().filter_map(|(_, state)| state.get_disk_trust()).collect())?;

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
        for (address, state) in states {
            let OldReplica::Running { is_fenced, disk_trust, .. } = state else { continue };
            ensure!(
                is_fenced || !is_overdue,
                "the replica at {address} still serves, so {incomplete}"
            );
            if is_fenced {
                fenced_count += 1;
                fenced_replicas.insert(address, disk_trust);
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
    check_quorum(fenced_replicas.into_values().collect()).context(incomplete)?;
    let (archived, _) = check_archive_end(&archive, client, leader).await.context(incomplete)?;

    // A replica that misses this learns the id from its peers. Earlier releases need none.
    let grant = &AnnounceArchiveClaim { claim_id: Some(claim_id), ..fence };
    let calls = config.log_replicas.iter().map(async |replica| {
        match client.call_replica(replica.id, grant).await {
            Err(ClientError::Service(ServiceError::Invalid { .. })) => Ok(()),
            result => result,
        }
    });
    join_all(calls).await.into_iter().reduce(Result::or).transpose().context(incomplete)?;
    Ok(archived)
}

/// Returns the ends of the archived log and of the saved log, unless the former is later.
async fn check_archive_end(
    archive: &Archive,
    client: &Client,
    leader: ReplicaId,
) -> anyhow::Result<(Position, Position)> {
    let archived = archive.find_last_segment_end().await?;
    let saved = client.call_replica(leader, &GetReplicaStatus {}).await?.saved;
    ensure!(
        archived <= saved,
        "the archive holds log up to position {archived}, but this log ends at {saved}"
    );
    Ok((archived, saved))
}

/// Fails if an old replica may have acknowledged log past `saved`.
fn check_old_log_ends(states: &[(&String, OldReplica)], saved: Position) -> anyhow::Result<()> {
    for (address, state) in states {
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
            log_end: status.log_end,
            is_fenced,
            disk_trust: status.disk_trust,
        })
    };
    let result = timeout(CALL_TIMEOUT, call).await;
    (result.unwrap_or_else(|error| Err(io::Error::from(error).into())))
        .unwrap_or_else(OldReplica::Unreachable)
}

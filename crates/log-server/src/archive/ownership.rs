//! Decides whether this replica is part of the archive's owner, and follows `archive claim`.

use std::io;
use std::time::Duration;

use surgepage_archive::{Archive, ArchiveError, Claimant};
use surgepage_log::Replica;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::archive::{
    AnnounceArchiveClaim, ConfirmArchiveOwner, OWNER_CHECK_INTERVAL,
};
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::{ReplicaId, ServiceError, WorkerId};
use surgepage_transport::Endpoint;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::ownership_record::update_record;
use super::update_health;
use super::verify::{UploadError, get_lineage};
use crate::LogHandle;
use crate::handle::connect_to_peer;

const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// A request for the upload task, and the receiver of its result.
pub(super) type Announcement = (AnnounceArchiveClaim, oneshot::Sender<io::Result<()>>);

/// Describes this replica, without what its record or its peers say.
pub(super) fn create_own_claimant(handle: &LogHandle) -> Result<Claimant, ArchiveError> {
    Claimant::new(handle.get_config(), handle.get_id(), handle.0.disk.directory.get_path())
}

/// Returns this replica as a claimant of `archive`, unless the archive has another owner.
pub(super) async fn create_claimant(
    handle: &LogHandle,
    archive: &Archive,
) -> Result<Claimant, UploadError> {
    let (replica, record) = (handle.get_id(), handle.0.archive.record.borrow().clone());
    let mut claimant = create_own_claimant(handle)?;
    claimant.claim_id = record.claim_id;
    let is_blocked = handle.0.archive.health.borrow().is_relocation_unconfirmed();
    if handle.0.peer_addresses.is_empty() {
        return check_only_replica(handle, archive, claimant, is_blocked).await;
    }
    // Without `record.addresses`, as in an empty directory, a move cannot be ruled out.
    claimant.is_relocated = record.addresses.is_empty() || is_blocked;
    claimant.is_confirmed =
        !claimant.is_relocated && record.inherited_archive_id == Some(archive.get_id());
    let incarnation = handle.get_replica_status().incarnation;
    let request = ConfirmArchiveOwner { replica, incarnation, archive_id: archive.get_id() };
    let mut result = archive.check_owner(&claimant, &get_lineage(handle)).await;
    // A replica that was replaced, or was down during a claim, is known only to its peers.
    for &peer in handle.0.peer_addresses.keys() {
        if let Err(ArchiveError::OtherReplicas { .. }) = result
            && let Some(claim_id) = call_peer(handle, peer, &request).await
        {
            (claimant.claim_id, claimant.is_confirmed) = (claim_id, true);
            result = archive.check_owner(&claimant, &get_lineage(handle)).await;
        }
    }
    match result {
        // With `is_blocked`, the replica serves nothing without a conflict either, also after a restart.
        Err(error @ ArchiveError::OtherReplicas { .. })
            if is_blocked && !is_majority_refused(handle).await =>
        {
            Err(UploadError::Unconfirmed(error))
        }
        result => Ok(result.map(|_| claimant)?),
    }
}

/// Like [`create_claimant`], for a replica without peers. At another address than the owner's, its
/// directory may be a clone, so a page server must know the move from `log replace-replica`.
async fn check_only_replica(
    handle: &LogHandle,
    archive: &Archive,
    mut claimant: Claimant,
    is_blocked: bool,
) -> Result<Claimant, UploadError> {
    claimant.is_relocated = true;
    let error = match archive.check_owner(&claimant, &get_lineage(handle)).await {
        Err(error @ ArchiveError::OtherReplicas { .. }) => error,
        result => return Ok(result.map(|_| claimant)?),
    };
    claimant.is_relocated = false;
    archive.check_owner(&claimant, &get_lineage(handle)).await?;
    match is_own_move_announced(handle).await {
        Some(true) => Ok(claimant),
        None if is_blocked => Err(UploadError::Unconfirmed(error)),
        _ => Err(error.into()),
    }
}

/// Returns whether a page server lists the only replica as moved to its configured address, or
/// `None` if that depends on a server that does not answer.
async fn is_own_move_announced(handle: &LogHandle) -> Option<bool> {
    let config = handle.get_config();
    let mut calls = JoinSet::from_iter(config.page_servers.iter().map(|server| {
        let (handle, address) = (handle.clone(), server.address.clone());
        let endpoint = Endpoint::Worker(WorkerId { server: server.id, index: 0 });
        timeout(PEER_TIMEOUT, async move {
            handle.0.connector.connect(&address, endpoint).await?.call(&GetLogView {}).await
        })
    }));
    let (own_address, mut result) = (&config.log_replicas[0].address, Some(false));
    while let Some(reply) = calls.join_next().await {
        let Ok(Ok(Ok(view))) = reply else {
            result = None;
            continue;
        };
        if view.moved_replicas.iter().any(|moved| moved.address == *own_address) {
            return Some(true);
        }
    }
    result
}

/// Returns whether a majority has failed its check of the archive, given that this replica has.
async fn is_majority_refused(handle: &LogHandle) -> bool {
    let mut refused_count = 1;
    for &peer in handle.0.peer_addresses.keys() {
        let status = call_peer(handle, peer, &GetReplicaStatus {}).await;
        let archive = status.and_then(|status| status.archive).unwrap_or_default();
        refused_count += usize::from(archive.archive_id.is_none() && archive.error.is_some());
    }
    2 * refused_count > handle.get_config().log_replicas.len()
}

pub(crate) async fn call_peer<Request: ControlRequest>(
    handle: &LogHandle,
    peer: ReplicaId,
    request: &Request,
) -> Option<Request::Response> {
    let call = async { connect_to_peer(handle, peer).await?.call(request).await };
    timeout(PEER_TIMEOUT, call).await.ok()?.ok()
}

pub(crate) async fn confirm_owner(
    handle: &LogHandle,
    ConfirmArchiveOwner { replica, incarnation, archive_id }: ConfirmArchiveOwner,
) -> Result<Option<Uuid>, ServiceError> {
    if handle.0.archive.status.borrow().archive_id != Some(archive_id) {
        return Err(ServiceError::unavailable(format!("this replica does not own {archive_id}")));
    }
    check_caller(handle, replica, incarnation).await?;
    Ok(handle.0.archive.record.borrow().claim_id)
}

/// Fails unless the address of the peer `replica` leads to the process `incarnation`.
pub(super) async fn check_caller(
    handle: &LogHandle,
    replica: ReplicaId,
    incarnation: Option<u64>,
) -> Result<(), ServiceError> {
    if handle.0.peer_addresses.contains_key(&replica)
        && let Some(status) = call_peer(handle, replica, &GetReplicaStatus {}).await
        && status.incarnation == incarnation
    {
        return Ok(());
    }
    Err(ServiceError::unavailable(format!("the caller is not at log replica {replica}'s address")))
}

/// Refuses an `archive` without log whose pages were imported after this log began to serve. The
/// page servers would never load them.
pub(super) async fn check_import(handle: &LogHandle, archive: &Archive) -> Result<(), UploadError> {
    let record = handle.0.archive.record.borrow().clone();
    let is_accepted = !archive.is_import_with_owner_history()
        || record.archive_id == Some(archive.get_id())
        || record.is_new && handle.inspect_replica(Replica::is_log_unused)
        || record.archive_id.is_none() && archive.has_owner().await?;
    is_accepted.then_some(()).ok_or(UploadError::LateImport)
}

/// Lets the replica serve, after `claimant` was found to own `archive`.
pub(super) fn record_ownership(handle: &LogHandle, archive: &Archive, claimant: &Claimant) {
    if handle.0.peer_addresses.is_empty() && handle.0.archive.record.borrow().was_relocated {
        handle.0.client.publish_configured_addresses();
    }
    let replicas = handle.get_config().log_replicas.iter();
    // After a failed write, the next start at worst waits for the archive.
    let _ = update_record(handle, |record| {
        (record.is_new, record.conflict) = (false, None);
        (record.archive_id, record.claim_id) = (Some(archive.get_id()), claimant.claim_id);
        record.member_directory = Some(claimant.get_directory().to_owned());
        (record.inherited_archive_id, record.was_relocated) = (None, false);
        record.addresses = replicas.map(|replica| replica.address.clone()).collect();
    });
    update_health(handle, |health| (health.was_verified, health.conflict) = (true, None));
}

/// Keeps the replica from serving and trimming until [`record_ownership`], also after a restart.
pub(super) fn record_conflict(handle: &LogHandle, conflict: String) -> io::Result<()> {
    let link = &handle.0.archive;
    handle.set_archived(handle.get_config().start_position);
    link.verified.send_replace(None);
    link.status.send_modify(|status| status.archive_id = None);
    // A replica that reports the conflict has stored it.
    let result = update_record(handle, |record| record.conflict = Some(conflict.clone()));
    update_health(handle, |health| health.conflict = Some(conflict));
    result
}

/// Tells a running `archive claim`, which may not reach this replica, where the fenced log ends.
pub(super) async fn report_log_end(handle: &LogHandle) -> Result<(), ArchiveError> {
    let (archive, claimant) =
        (Archive::open(handle.get_config()).await?, create_own_claimant(handle)?);
    archive.report_replaced_log(&claimant, handle.get_status().log_end).await
}

/// Returns once the archive has another owner, however busy the uploads are.
pub(super) async fn wait_for_conflict(handle: &LogHandle) -> UploadError {
    loop {
        sleep(OWNER_CHECK_INTERVAL).await;
        let verified = handle.0.archive.verified.borrow().clone();
        if let Some((archive, _)) = verified
            && let Err(error) = create_claimant(handle, &archive).await
            && error.is_conflict()
        {
            return error;
        }
    }
}

/// Passes `request` to the upload task, so that no earlier read of the owner outlasts it.
pub(crate) async fn announce_claim(
    handle: &LogHandle,
    request: AnnounceArchiveClaim,
) -> Result<(), ServiceError> {
    if handle.get_config().archive.is_none() {
        return Ok(());
    }
    let (sender, receiver) = oneshot::channel();
    let queue = &handle.0.archive.announcement_sender;
    queue.send((request, sender)).await.map_err(ServiceError::unavailable)?;
    let result = receiver.await.map_err(ServiceError::unavailable)?;
    result.map_err(|error| ServiceError::unavailable(format!("cannot store the claim: {error}")))
}

pub(super) fn apply_claim(handle: &LogHandle, request: AnnounceArchiveClaim) -> io::Result<()> {
    let AnnounceArchiveClaim { archive_id, claim_id, owner_addresses } = request;
    if claim_id.is_some() {
        let record = handle.0.archive.record.borrow().clone();
        let addresses = handle.get_config().log_replicas.iter().map(|replica| &replica.address);
        // The page servers may have led this replica to its peers' former addresses.
        if (record.was_relocated || record.is_new) && addresses.eq(&owner_addresses) {
            handle.0.client.supersede_learned_moves();
        }
        update_record(handle, |record| record.claim_id = claim_id)
    } else if handle.0.archive.record.borrow().archive_id.is_none_or(|id| id == archive_id) {
        record_conflict(handle, ArchiveError::OtherReplicas { owner_addresses }.to_string())
    } else {
        Ok(())
    }
}

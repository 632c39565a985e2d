//! Passes the ownership of the archive on to a replica that moves or is replaced during its outage.
//!
//! Membership belongs to a data directory whose cluster has not moved at once. So the replicas of a
//! cluster that was copied cannot confirm each other.

use std::time::Duration;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::archive::{ArchiveMembership, GetArchiveMembership};
use surgepage_protocol::control::log::GetReplicaStatus;
use tokio::time::sleep;

use super::ownership::{call_peer, check_caller, create_own_claimant};
use super::ownership_record::update_record;
use super::update_health;
use crate::LogHandle;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns what this replica knows to be its cluster's archive, if it is part of the owner.
fn find_membership(handle: &LogHandle) -> Option<ArchiveMembership> {
    let (link, record) = (&handle.0.archive, handle.0.archive.record.borrow().clone());
    let is_in_doubt = {
        let health = link.health.borrow();
        health.conflict.is_some() || health.is_relocation_unconfirmed()
    };
    let archive_id = record.inherited_archive_id.or(record.archive_id)?;
    (record.member_directory.is_some() && !is_in_doubt)
        .then_some(ArchiveMembership { archive_id, claim_id: record.claim_id })
}

pub(crate) async fn get_membership(
    handle: &LogHandle,
    GetArchiveMembership { replica, incarnation }: GetArchiveMembership,
) -> Result<ArchiveMembership, ServiceError> {
    let membership = find_membership(handle)
        .ok_or_else(|| ServiceError::unavailable("this replica is not known to own an archive"))?;
    check_caller(handle, replica, incarnation).await.map(|()| membership)
}

/// Asks the peers until one of them, or the archive, has confirmed this replica.
pub(super) async fn acquire_membership(handle: &LogHandle) {
    let incarnation = handle.get_replica_status().incarnation;
    let request = GetArchiveMembership { replica: handle.get_id(), incarnation };
    let is_decided = || {
        let health = handle.0.archive.health.borrow();
        health.was_verified || health.conflict.is_some()
    };
    for &peer in handle.0.peer_addresses.keys().cycle() {
        if is_decided() || find_membership(handle).is_some() {
            return;
        }
        if let Some(membership) = call_peer(handle, peer, &request).await
            && !is_decided()
            && let Ok(claimant) = create_own_claimant(handle)
        {
            let replicas = handle.get_config().log_replicas.iter();
            // After a failed write, the next start asks again.
            let _ = update_record(handle, |record| {
                record.member_directory = Some(claimant.get_directory().to_owned());
                record.inherited_archive_id = Some(membership.archive_id);
                record.was_relocated = false;
                record.claim_id = record.claim_id.or(membership.claim_id);
                record.addresses = replicas.map(|replica| replica.address.clone()).collect();
            });
            return update_health(handle, |health| {
                (health.is_relocated, health.is_new) = (false, false)
            });
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Lets a new directory serve without the archive once a peer does. Unlike [`acquire_membership`], it
/// also works with peers of earlier releases, and with those that have never reached the archive.
pub(super) async fn wait_for_serving_peer(handle: &LogHandle) {
    let is_blocked = || {
        let health = handle.0.archive.health.borrow();
        health.is_new && !health.was_verified
    };
    for &peer in handle.0.peer_addresses.keys().cycle().take_while(|_| is_blocked()) {
        if let Some(status) = call_peer(handle, peer, &GetReplicaStatus {}).await
            && status.last_index > 0
            && (status.problems.iter()).all(|problem| {
                !["archive_unverified", "archive_diverged"].contains(&&*problem.kind)
            })
        {
            return update_health(handle, |health| health.is_new = false);
        }
        sleep(RETRY_DELAY).await;
    }
}

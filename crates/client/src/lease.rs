//! Leases, and the description by which operators find the holder of a lease or a writer.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::ProtocolVersion;
use surgepage_protocol::control::holders::{Holder, MAX_DESCRIPTION_BYTES, WithHolder};
use surgepage_protocol::control::log::{AcquireLease, ReleaseLease};
use surgepage_protocol::{LeaseId, ServiceError};
use tokio::time::Instant;

use crate::activity::{get_host_name, get_program_name};
use crate::cleanup::CleanupGuard;
use crate::{Client, ClientError};

/// A new lease lasts only this long until the client has its id, and so can release it.
const PROVISIONAL_DURATION: Duration = Duration::from_secs(3);

/// A new lease, which is released in the background unless [`Self::into_id`] is called.
pub struct LeaseGuard(LeaseId, CleanupGuard<ReleaseLease>);

impl LeaseGuard {
    /// Keeps the lease, and returns its id.
    pub fn into_id(self) -> LeaseId {
        self.1.disarm();
        self.0
    }
}

impl Client {
    /// Keeps `position` and every later position readable for up to `duration`.
    ///
    /// The lease ends sooner at `max_lease_duration` or `max_lease_lag`, or if a worker's memory or
    /// disk would otherwise slow writers. A renewal then fails with `LeaseEnded`.
    pub async fn acquire_lease(
        &self,
        position: Position,
        duration: Duration,
    ) -> Result<LeaseId, ClientError> {
        self.acquire_guarded_lease(position, duration).await.map(LeaseGuard::into_id)
    }

    /// Like [`Self::acquire_lease`], for a task that passes the id on to a caller that may have been
    /// cancelled.
    pub async fn acquire_guarded_lease(
        &self,
        position: Position,
        duration: Duration,
    ) -> Result<LeaseGuard, ClientError> {
        let (start_time, first_duration) = (Instant::now(), duration.min(PROVISIONAL_DURATION));
        let request = AcquireLease { lease: None, position, duration: first_duration, tag: None };
        let request = WithHolder { request, holder: Self::describe_holder() };
        loop {
            let lease = self.with_remaining_timeout(start_time).call_leader(&request).await?;
            let guard = LeaseGuard(lease, self.call_on_drop(ReleaseLease { lease }));
            if first_duration == duration {
                return Ok(guard);
            }
            let client = self.with_remaining_timeout(start_time);
            match client.renew_lease(lease, position, duration).await {
                Err(ClientError::Service(ServiceError::LeaseEnded { .. })) => {}
                result => return result.map(|_| guard),
            }
        }
    }

    /// Moves `lease` to `position` and makes it last for `duration` from now.
    pub async fn renew_lease(
        &self,
        lease: LeaseId,
        position: Position,
        duration: Duration,
    ) -> Result<LeaseId, ClientError> {
        self.call_leader(&AcquireLease { lease: Some(lease), position, duration, tag: None }).await
    }

    /// Ends `lease`.
    pub async fn release_lease(&self, lease: LeaseId) -> Result<(), ClientError> {
        self.call_leader(&ReleaseLease { lease }).await
    }

    /// Returns the holder that names this process in `writers list` and `leases list`.
    pub fn describe_holder() -> Holder {
        let (process_id, host, program) = (std::process::id(), get_host_name(), get_program_name());
        let version = ProtocolVersion::CURRENT;
        let mut description = format!("pid {process_id} on {host} ({program}), protocol {version}");
        description.retain(|character| !character.is_control());
        description.truncate(description.floor_char_boundary(MAX_DESCRIPTION_BYTES));
        Holder { description, ..Holder::default() }
    }
}

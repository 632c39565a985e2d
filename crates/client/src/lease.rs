//! Leases, and the description by which operators find the holder of a lease or a writer.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::ProtocolVersion;
use surgepage_protocol::control::holders::{Holder, MAX_DESCRIPTION_BYTES, WithHolder};
use surgepage_protocol::control::log::{AcquireLease, ReleaseLease};
use surgepage_protocol::{LeaseId, ServiceError};
use tokio::time::Instant;

use crate::activity::{get_host_name, get_program_name};
use crate::{Client, ClientError};

/// A new lease lasts only this long until the client has its id, and so can release it.
const PROVISIONAL_DURATION: Duration = Duration::from_secs(3);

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
        let (start_time, first_duration) = (Instant::now(), duration.min(PROVISIONAL_DURATION));
        let request = AcquireLease { lease: None, position, duration: first_duration, tag: None };
        let request = WithHolder { request, holder: Self::describe_holder() };
        loop {
            let lease = self.with_remaining_timeout(start_time).call_leader(&request).await?;
            let cleanup = self.call_on_drop(ReleaseLease { lease });
            if first_duration == duration {
                cleanup.disarm();
                return Ok(lease);
            }
            let client = self.with_remaining_timeout(start_time);
            match client.renew_lease(lease, position, duration).await {
                Err(ClientError::Service(ServiceError::LeaseEnded { .. })) => {}
                result => return result.inspect(|_| cleanup.disarm()),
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

//! A read node's lease. Its position keeps page history for the node, and its tag carries the
//! node's oldest xmin to the primary. Both expire if the node fails.

use std::sync::Arc;
use std::time::Duration;

use surgepage_client::{Client, ClientError, LeaseId, ServiceError};
use surgepage_format::{PageId, Position};
use surgepage_postgres::Lsn;
use surgepage_protocol::control::holders::{Holder, MAX_DESCRIPTION_BYTES, WithHolder};
use surgepage_protocol::control::log::{AcquireLease, GetMinimumLeaseTag};
use tokio::sync::watch;

use super::NodeContext;
use crate::error::{Result, refuse};
use crate::replication::sender::Feedback;

const HOLDER_PREFIX: &str = "read node ";
const LEASE_DURATION: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

pub struct ReaderLease {
    id: Option<LeaseId>,
    position: Position,
    /// A node at a fixed position can read the archive instead.
    is_fixed: bool,
}

impl ReaderLease {
    /// Returns `None` for a node that `is_fixed` at a position that only the archive has.
    pub async fn acquire(
        client: &Client,
        position: Position,
        is_fixed: bool,
    ) -> Result<Option<Self>> {
        let mut lease = Self { id: None, position, is_fixed };
        match lease.renew_or_check_archive(client, None).await {
            Err(ClientError::Service(ServiceError::TooOld { oldest_readable, .. })) => {
                refuse!("LSN {} is too old: the oldest is {}", Lsn(position), Lsn(oldest_readable))
            }
            result => Ok(result.map(|()| lease.id.is_some().then_some(lease))?),
        }
    }

    /// Moves the lease along with replay, and releases it when the node becomes the primary. Fails
    /// if the pages that the node needs are gone, as after a long pause.
    pub async fn keep_renewed(
        mut self,
        context: Arc<NodeContext>,
        feedback: watch::Receiver<Feedback>,
    ) -> Result<()> {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if context.flusher.get_saved_position().is_some() {
                break;
            }
            let Feedback { flushed, xmin, .. } = *feedback.borrow();
            let tag = Some(xmin).filter(|&xmin| xmin != 0);
            let result = self.renew_or_check_archive(&context.client, tag).await;
            // The lease trails replay by one renewal, for the reads that are in flight.
            self.position =
                self.position.max(context.heartbeat.borrow().read_position.min(flushed));
            match result {
                Err(ClientError::Service(ServiceError::TooOld { oldest_readable, .. }))
                    if oldest_readable > self.position
                        && context.flusher.get_saved_position().is_none() =>
                {
                    let (position, oldest) = (Lsn(self.position), Lsn(oldest_readable));
                    refuse!(
                        "the node's lease expired at LSN {position}, and the oldest is now {oldest}"
                    );
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot renew the node's lease");
                    self.id = self.id.filter(|_| error.is_retryable());
                }
                Ok(()) => {}
            }
        }
        if let Some(id) = self.id
            && let Err(error) = context.client.release_lease(id).await
        {
            tracing::warn!(%error, "cannot release the node's lease, which will expire");
        }
        Ok(())
    }

    /// Succeeds if the pages at `position` are readable: under the lease, or for a fixed node without one.
    async fn renew_or_check_archive(
        &mut self,
        client: &Client,
        tag: Option<u64>,
    ) -> Result<(), ClientError> {
        match self.send_renewal(client, tag).await {
            Err(ClientError::Service(ServiceError::TooOld { .. })) if self.is_fixed => {
                self.id = None;
                client.get_page(PageId::default(), self.position).await.map(drop)
            }
            result => result,
        }
    }

    async fn send_renewal(&mut self, client: &Client, tag: Option<u64>) -> Result<(), ClientError> {
        let request =
            AcquireLease { lease: self.id, position: self.position, duration: LEASE_DURATION, tag };
        let request = WithHolder { request, holder: describe_holder(HOLDER_PREFIX) };
        self.id = Some(client.call_leader(&request).await?);
        Ok(())
    }
}

/// Returns this process as a holder whose description starts with `prefix`.
pub fn describe_holder(prefix: &str) -> Holder {
    let mut holder = Client::describe_holder();
    holder.description.insert_str(0, prefix);
    holder.description.truncate(holder.description.floor_char_boundary(MAX_DESCRIPTION_BYTES));
    holder
}

/// Returns whether the log reports that the pages at `position` are gone. It waits for an answer.
pub async fn is_position_expired(client: &Client, position: Position) -> bool {
    let mut lease = ReaderLease { id: None, position, is_fixed: false };
    let result = loop {
        match lease.send_renewal(client, None).await {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, "cannot ask whether the read node is behind the history; retrying");
                tokio::time::sleep(RENEWAL_INTERVAL).await;
            }
            result => break result,
        }
    };
    if let Some(id) = lease.id {
        // Otherwise it expires.
        let _ = client.release_lease(id).await;
    }
    matches!(result, Err(ClientError::Service(ServiceError::TooOld { .. })))
}

/// Follows the oldest xmin of all read nodes, or 0 without any, until the result is dropped.
/// Returns once it is known, because a provisional 0 would let VACUUM cancel their queries.
pub async fn watch_reader_xmin(client: Client) -> watch::Receiver<u64> {
    let (sender, mut receiver) = watch::channel(0);
    tokio::spawn(async move {
        while !sender.is_closed() {
            if let Ok(xmin) = client.call_leader(&GetMinimumLeaseTag {}).await {
                sender.send_replace(xmin.unwrap_or_default());
            }
            tokio::time::sleep(RENEWAL_INTERVAL / 4).await;
        }
    });
    receiver.changed().await.expect("the task runs until the receiver is dropped");
    receiver
}

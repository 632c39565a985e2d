//! The link over which one worker of a page server subscribes to one log replica.

use std::sync::Arc;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{Subscribe, Unsubscribe};
use surgepage_protocol::control::multiplexing::{
    MAX_DIRECT_SERVER_COUNT, MAX_DIRECT_WORKER_COUNT, MAX_SUBSCRIPTIONS_PER_CONNECTION,
};
use surgepage_protocol::frame::Frame;
use surgepage_protocol::shard::ServerEntry;
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};

use crate::multiplexer::{
    IGNORED_REQUEST_ID, MultiplexedConnection, MultiplexedSubscription, Multiplexer,
};

/// Returns whether the workers of one of `servers` share their connections. That saves the replicas
/// a send for each worker and commit, and costs the server a thread switch
/// (journal/design/log/fan-out.md). Only a shared connection can pass through a relay.
pub fn should_multiplex(server_worker_count: u16, servers: &[ServerEntry]) -> bool {
    let worker_count: usize = servers.iter().map(|server| usize::from(server.worker_count)).sum();
    usize::from(server_worker_count) <= MAX_SUBSCRIPTIONS_PER_CONNECTION
        && (servers.len() > MAX_DIRECT_SERVER_COUNT
            || (server_worker_count > 1 && worker_count > MAX_DIRECT_WORKER_COUNT))
}

/// A link to a log replica, with at most one subscription.
pub struct LogChannel(Link);

enum Link {
    Direct(Connection),
    Multiplexed {
        connection: Arc<MultiplexedConnection>,
        /// With the caller's id for it.
        subscription: Option<(u64, MultiplexedSubscription)>,
    },
}

impl LogChannel {
    /// Opens a channel to `replica` at `address`. It has its own connection if there is no
    /// `multiplexer`.
    pub async fn open(
        connector: &Connector,
        multiplexer: Option<&Multiplexer>,
        replica: ReplicaId,
        address: &str,
    ) -> Result<Self, TransportError> {
        if let Some(multiplexer) = multiplexer {
            let connection = multiplexer.get_connection(connector, replica, address).await?;
            return Ok(Self(Link::Multiplexed { connection, subscription: None }));
        }
        let connection = connector.connect(address, Endpoint::LogReplica(replica)).await?;
        Ok(Self(Link::Direct(connection)))
    }

    /// Replaces the subscription. Its frames have `subscription_id`, which must not be 0, as their
    /// request id.
    pub fn subscribe(&mut self, subscription_id: u64, request: &Subscribe) {
        assert_ne!(subscription_id, IGNORED_REQUEST_ID);
        match &mut self.0 {
            Link::Direct(connection) => {
                connection.sender.send(|output| request.encode(output, subscription_id))
            }
            Link::Multiplexed { connection, subscription } => {
                *subscription = None;
                *subscription = Some((subscription_id, connection.subscribe(request)));
            }
        }
    }

    /// Ends the subscription, if there is one.
    pub fn unsubscribe(&mut self) {
        match &mut self.0 {
            Link::Direct(connection) => {
                connection.sender.send(|output| Unsubscribe {}.encode(output, IGNORED_REQUEST_ID))
            }
            Link::Multiplexed { subscription, .. } => *subscription = None,
        }
    }

    /// Returns whether `frame` only tells that the subscription's frames queue behind others.
    pub fn is_congestion_notice(frame: &Frame) -> bool {
        frame.request_id == IGNORED_REQUEST_ID
    }

    /// Waits for the next frame of the current or an earlier subscription, or for the connection to
    /// fail. It is cancel-safe.
    pub async fn read_frame(&mut self) -> Result<Frame, TransportError> {
        match &mut self.0 {
            Link::Direct(connection) => loop {
                let frame = connection.reader.read_frame().await?;
                if frame.request_id != IGNORED_REQUEST_ID {
                    return Ok(frame);
                }
            },
            Link::Multiplexed { connection, subscription } => {
                if let Some((subscription_id, subscription)) = subscription
                    && let Some(frame) = subscription.read_frame().await
                {
                    if Self::is_congestion_notice(&frame) {
                        return Ok(frame);
                    }
                    return Ok(Frame { request_id: *subscription_id, ..frame });
                }
                Err(connection.wait_for_failure().await)
            }
        }
    }
}

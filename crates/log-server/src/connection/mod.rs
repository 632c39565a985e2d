//! Accepts the connections of clients, page servers and other replicas, and paces their frames.

mod calls;
mod leader_requests;
mod session;

use std::io;
use std::sync::Arc;

use surgepage_log::Replica;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::{ProtocolVersion, ServiceError};
use surgepage_transport::{BacklogLimit, IncomingConnection, Listener, TransportError};
use tokio::runtime;

use self::session::{Forwarding, Session};
use crate::append_queue::AppendQueue;
use crate::driver::Driver;
use crate::forwarding::forward_connection;
use crate::peer;
use crate::reader_limits::ReaderLimits;
use crate::subscription::{SubscriptionSession, Subscriptions};

/// Requests are not read while this much of the connection's output is unsent.
const MAX_UNSENT_BYTES: usize = 32 << 20;

/// A connection that sends a request while this much is unsent counts towards [`MAX_BACKLOG_BYTES`]
/// from then on, as does a client that subscribes. That limit closes connections, which
/// replication must be spared.
const MIN_BACKLOG_BYTES: usize = 16 << 10;
const MAX_BACKLOG_BYTES: usize = 128 << 20;

/// A connection lets other tasks run after this many bytes of appends or one other request, so that
/// overload cannot starve replication and heartbeats.
const YIELD_BYTES: usize = 64 << 10;

pub(crate) async fn accept_connections(
    mut listener: Listener,
    subscriptions: Subscriptions,
    peer_runtime: runtime::Handle,
) {
    let network_runtime = runtime::Handle::current();
    let backlog_limit = BacklogLimit::new(MAX_BACKLOG_BYTES);
    let reader_limits = Arc::new(ReaderLimits::new());
    let append_queue = Arc::new(AppendQueue::new());
    loop {
        let append_queue = append_queue.clone();
        let (backlog_limit, reader_limits) = (backlog_limit.clone(), reader_limits.clone());
        let (incoming, subscriptions) = (listener.accept().await, subscriptions.clone());
        let runtime = if incoming.is_from_log_replica() { &peer_runtime } else { &network_runtime };
        runtime.spawn(async move {
            let error = serve_connection(
                incoming,
                subscriptions,
                backlog_limit,
                reader_limits,
                append_queue,
            )
            .await;
            tracing::debug!(%error, "connection closed");
        });
    }
}

async fn serve_connection(
    incoming: IncomingConnection,
    subscriptions: Subscriptions,
    backlog_limit: Arc<BacklogLimit>,
    reader_limits: Arc<ReaderLimits>,
    append_queue: Arc<AppendQueue>,
) -> TransportError {
    let cluster_version = subscriptions.handle.inspect_replica(Replica::get_cluster_version);
    let required_version = cluster_version.max(ProtocolVersion::PREVIOUS);
    let node_version_check = incoming.version.check_node("the connecting node", required_version);
    // Clients may be older. A node of 0.1.x passes for one until its first message as a node.
    if incoming.claims_to_be_node()
        && let Err(error) = node_version_check
    {
        return incoming.refuse_handshake(error);
    }
    let mut subscriber = SubscriptionSession::default();
    subscriber.backlog_limit = (!incoming.is_from_node()).then(|| backlog_limit.clone());
    subscriber.is_outdated = !incoming.version.is_at_least(ProtocolVersion::V0_3);
    let mut connection = match incoming.finish_handshake().await {
        Ok(connection) => connection,
        Err(error) => return error,
    };
    let (sender, mut backlog_limit) = (connection.sender.clone(), Some(backlog_limit));
    let mut session = Session {
        version: connection.get_protocol_version(),
        sender,
        authorizer: connection.reader.create_node_authorizer(),
        node_version_check,
        reader_limits,
        append_queue,
        subscriptions,
        subscriber,
        peer: None,
        has_logged_epoch: false,
        forwarding: None,
        pending_subscription: None,
    };
    let mut unyielded_bytes = 0;
    let error = loop {
        let handle = &session.subscriptions.handle;
        let frame = match peer::read_incoming_frame(handle, &mut connection, session.peer).await {
            Ok(frame) => frame,
            Err(error) => break error,
        };
        let request_id = frame.request_id;
        unyielded_bytes += match frame.kind {
            FrameKind::Append => frame.body.len(),
            FrameKind::Replication => 0,
            _ => YIELD_BYTES,
        };
        if let Err(error) = session.handle_frame(frame).await {
            session.send_error(request_id, &error);
        }
        if let Some(request) = session.pending_subscription.take() {
            let Session { subscriber, subscriptions, sender, .. } = &mut session;
            // Other threads queue the frames, so the limit must apply before the subscription starts.
            if let Some(limit) = backlog_limit.take_if(|_| subscriber.backlog_limit.is_some())
                && let Err(error) = connection.limit_backlog(limit)
            {
                break error.into();
            }
            let result = subscriber.start_subscription(subscriptions, sender, request_id, request);
            if let Err(error) = result.await {
                session.send_error(request_id, &error);
            } else if subscriber.is_subscribed_client()
                && let Err(error) = connection.raise_unsent_limit()
            {
                break error.into();
            }
        }
        match session.forwarding.take() {
            Some(Forwarding::ToLeader(leader)) => {
                break match backlog_limit.map_or(Ok(()), |limit| connection.limit_backlog(limit)) {
                    Ok(()) => forward_connection(&mut connection, *leader).await,
                    Err(error) => error.into(),
                };
            }
            Some(Forwarding::FromFollower) => connection.reader.assume_writer_role(),
            None => {}
        }
        if unyielded_bytes >= YIELD_BYTES {
            unyielded_bytes = 0;
            tokio::task::yield_now().await;
        }
        let unsent_bytes = session.sender.get_queued_bytes();
        if let Some(limit) = backlog_limit.take_if(|_| unsent_bytes > MIN_BACKLOG_BYTES)
            && let Err(error) = connection.limit_backlog(limit)
        {
            break error.into();
        }
        if unsent_bytes > MAX_UNSENT_BYTES {
            session.sender.wait_until_below(MAX_UNSENT_BYTES).await;
        }
        if session.peer.is_none() && session.sender.has_failed() {
            break io::Error::from(io::ErrorKind::ConnectionAborted).into();
        }
    };
    if let TransportError::Decode(error) = &error {
        session.send_error(0, &ServiceError::invalid(error));
    }
    if let Some((peer, incarnation)) = session.peer {
        session.subscriptions.handle.step_replica(|Driver { replica, .. }| {
            if replica.peer_processes.is_current(peer, incarnation) {
                replica.handle_disconnect(peer);
            }
        });
    }
    error
}

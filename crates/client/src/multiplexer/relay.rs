//! Carries the subscriptions of another page server on this server's connection to a log replica.
//!
//! A relay changes only request ids. Positions, shard sets, lineages and flow control stay between
//! the replica and each worker, so a relay can delay or end a subscription, but not falsify it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use surgepage_protocol::control::log::{Subscribe, Unsubscribe};
use surgepage_protocol::control::multiplexing::{
    AcknowledgeFrames, EnableMultiplexing, MAX_SUBSCRIPTIONS_PER_CONNECTION, OpenRelay,
};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error};
use surgepage_protocol::{ReplicaId, ServiceError};
use surgepage_transport::{
    BacklogLimit, Connection, FrameSender, IncomingConnection, TransportError,
};

use super::connection::{MultiplexedConnection, SubscriptionHandle};
use super::routes::{IGNORED_REQUEST_ID, Route};

type Upstream = Arc<MultiplexedConnection>;

/// Serves `incoming` until it or the connection that `connect` returns fails. A request that is
/// refused also ends it, after which its server connects directly.
pub(super) async fn serve_connection<Connect: Future<Output = Result<Upstream, TransportError>>>(
    incoming: IncomingConnection,
    backlog_limit: Arc<BacklogLimit>,
    connect: impl FnOnce(ReplicaId) -> Connect,
) -> Result<Infallible, TransportError> {
    let connection = incoming.finish_handshake().await?;
    connection.limit_backlog(backlog_limit)?;
    let Connection { mut reader, sender } = connection;
    let sender = Arc::new(sender);
    let serve_requests = async {
        let frame = reader.read_frame().await?;
        let call = parse_call(&frame)?;
        if call.method != OpenRelay::METHOD {
            return Err(ServiceError::invalid("a relay's first request must be open_relay").into());
        }
        let upstream = connect(call.parse_params::<OpenRelay>()?.replica).await?;
        sender.send(|output| OpenRelay::encode_reply(output, frame.request_id, &Ok(())));
        let mut session =
            RelaySession { sender: &sender, upstream: &upstream, subscriptions: HashMap::new() };
        loop {
            tokio::select! {
                error = upstream.wait_for_failure() => return Err(error),
                frame = reader.read_frame() => session.handle_request(&frame?).await?,
            }
        }
    };
    serve_requests.await.inspect_err(|error| {
        let error = match error {
            TransportError::Service(error) => error.clone(),
            TransportError::Decode(error) => ServiceError::invalid(error),
            error => ServiceError::unavailable(error),
        };
        sender.send(|output| encode_error(output, IGNORED_REQUEST_ID, WHOLE_REQUEST, &error));
    })
}

fn parse_call(frame: &Frame) -> Result<ControlCall, TransportError> {
    match frame.kind {
        FrameKind::Control => Ok(frame.parse_json()?),
        kind => Err(ServiceError::invalid(format!("a relay takes no {kind:?} frame")).into()),
    }
}

struct RelaySession<'a> {
    sender: &'a Arc<FrameSender>,
    upstream: &'a Upstream,
    /// By the other server's request id.
    subscriptions: HashMap<u64, SubscriptionHandle>,
}

impl RelaySession<'_> {
    /// Unlike a replica, it sends no replies that a server ignores.
    async fn handle_request(&mut self, frame: &Frame) -> Result<(), TransportError> {
        let (call, request_id) = (parse_call(frame)?, frame.request_id);
        match call.method.as_str() {
            Subscribe::METHOD => self.add_subscription(request_id, &call.parse_params()?)?,
            Unsubscribe::METHOD => drop(self.subscriptions.remove(&request_id)),
            AcknowledgeFrames::METHOD => {
                let AcknowledgeFrames { subscription_id, byte_count } = call.parse_params()?;
                if let Some(subscription) = self.subscriptions.get(&subscription_id) {
                    subscription.acknowledge_frames(byte_count);
                }
            }
            EnableMultiplexing::METHOD => {
                self.upstream.confirm_liveness().await?;
                self.sender
                    .send(|output| EnableMultiplexing::encode_reply(output, request_id, &Ok(())));
            }
            method => return Err(ServiceError::unknown_method(method).into()),
        }
        Ok(())
    }

    fn add_subscription(&mut self, id: u64, request: &Subscribe) -> Result<(), TransportError> {
        if self.subscriptions.contains_key(&id) {
            return Err(ServiceError::invalid(format!("subscription {id} exists already")).into());
        } else if self.upstream.routes.lock_table().routes.len() >= MAX_SUBSCRIPTIONS_PER_CONNECTION
        {
            let reason = format!("the relay has {MAX_SUBSCRIPTIONS_PER_CONNECTION} subscriptions");
            return Err(ServiceError::unavailable(reason).into());
        }
        let route = Route::Relayed(self.sender.clone(), id);
        self.subscriptions.insert(id, self.upstream.add_subscription(request, route));
        Ok(())
    }
}

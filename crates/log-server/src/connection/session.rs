//! One connection's state, and the authorization and routing of its frames.

use std::sync::Arc;

use surgepage_log::{Message, Replica, Request};
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error};
use surgepage_protocol::message::Append;
use surgepage_protocol::{Epoch, NodeId, ProtocolVersion, ReplicaId, ServiceError};
use surgepage_transport::{Connection, FrameSender, NodeAuthorizer};
use tokio::sync::OwnedSemaphorePermit;

use super::leader_requests::parse_leader_request;
use crate::append_queue::AppendQueue;
use crate::driver::{Driver, Responder};
use crate::reader_limits::ReaderLimits;
use crate::subscription::{SubscriptionSession, Subscriptions};

pub(super) enum Forwarding {
    ToLeader(Box<Connection>),
    FromFollower,
}

pub(super) struct Session {
    pub sender: FrameSender,
    pub authorizer: NodeAuthorizer,
    pub version: ProtocolVersion,
    /// Whether the peer's version allows it to act as a node.
    pub node_version_check: Result<(), ServiceError>,
    pub reader_limits: Arc<ReaderLimits>,
    pub append_queue: Arc<AppendQueue>,
    pub subscriptions: Subscriptions,
    pub subscriber: SubscriptionSession,
    /// The replica whose messages arrive on this connection, with its incarnation.
    pub peer: Option<(ReplicaId, u64)>,
    pub has_logged_epoch: bool,
    /// The forwarding that the last request has started.
    pub forwarding: Option<Forwarding>,
    /// The current frame's request, which [`super::serve_connection`] starts.
    pub pending_subscription: Option<Subscribe>,
}

impl Session {
    pub async fn handle_frame(&mut self, frame: Frame) -> Result<(), ServiceError> {
        match frame.kind {
            FrameKind::Append => {
                let (append, handle) = (Append::decode(frame.body)?, &self.subscriptions.handle);
                let responder = self.create_responder(frame.request_id, None);
                self.append_queue.submit_append(handle, append, responder).await
            }
            FrameKind::Replication => {
                self.node_version_check.clone()?;
                let message = Message::decode(frame.body)?;
                self.authorizer.authorize_node(NodeId::LogReplica(message.sender))?;
                self.handle_message(Epoch(frame.request_id), message)
            }
            FrameKind::Control => {
                let call = frame.parse_json()?;
                match parse_leader_request(&call)? {
                    Some(request) => {
                        if let Request::ReportProgress(report) = &request {
                            self.node_version_check.clone()?;
                            self.authorizer
                                .authorize_node(NodeId::PageServer(report.worker.server))?;
                        }
                        if matches!(&request, Request::OpenWriter(open) if open.request.is_exclusive)
                        {
                            self.check_metadata_version()?;
                        }
                        let request = request.with_change_version(call.change_version);
                        let permit = self.reader_limits.admit_request(&request).await;
                        let responder = self.create_responder(frame.request_id, permit);
                        let handle = &self.subscriptions.handle;
                        handle.step_replica(|driver| driver.submit_request(request, responder))
                    }
                    None => self.handle_local_call(frame.request_id, &call).await?,
                }
            }
            kind => {
                return Err(ServiceError::invalid(format!(
                    "a log replica takes no {kind:?} frame"
                )));
            }
        }
        Ok(())
    }

    /// Keeps a compute node of 0.2.0 from replacing a primary whose metadata it cannot read.
    pub fn check_metadata_version(&self) -> Result<(), ServiceError> {
        let has_metadata =
            |replica: &Replica| replica.get_log().get_state().get_metadata().is_some();
        if self.version.is_at_least(ProtocolVersion::V0_3)
            || !self.subscriptions.handle.inspect_replica(has_metadata)
        {
            return Ok(());
        }
        Err(ServiceError::invalid(format!(
            "the writer has protocol version {}, but the log's metadata needs version {}; upgrade it",
            self.version.0,
            ProtocolVersion::V0_3
        )))
    }

    fn handle_message(&mut self, peer_epoch: Epoch, message: Message) {
        let (peer, _) = *self.peer.insert((message.sender, message.incarnation));
        let result = self.subscriptions.handle.step_replica(|Driver { replica, .. }| {
            replica.admit_peer_epoch(peer_epoch, &message).then(|| replica.handle_message(message))
        });
        if result.is_none() && !std::mem::replace(&mut self.has_logged_epoch, true) {
            tracing::error!(
                %peer,
                "ignoring a log replica whose log has another epoch; `status` names the remedy"
            );
        }
    }

    fn create_responder(
        &self,
        request_id: u64,
        _permit: Option<OwnedSemaphorePermit>,
    ) -> Responder {
        Responder::Connection { sender: self.sender.clone(), request_id, _permit }
    }

    pub fn send_error(&self, request_id: u64, error: &ServiceError) {
        self.sender.send(|output| encode_error(output, request_id, WHOLE_REQUEST, error));
    }
}

//! Incoming connections from clients, page servers and other replicas.

use std::io;
use std::sync::Arc;

use surgepage_log::storage::ReadError;
use surgepage_log::{FailoverRequest, Message, PartitionReporter, Replica, Request};
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::clients::{LimitClient, ListClients, ReportClient};
use surgepage_protocol::control::discovery::{
    GetLogView, GetReplicaLocation, MoveReplica, ShareLogView,
};
use surgepage_protocol::control::failover::{
    GetHotPages, GetLastFence, ListNodes, NodeReport, ReadNodeReport, SetHotPages, Switchover,
};
use surgepage_protocol::control::feed::JoinFeed;
use surgepage_protocol::control::holders::{
    CancelOpenWriter, ListLeases, ListWriters, RenewWriter, RevokeLease, RevokeWriter,
};
use surgepage_protocol::control::leader_health::{
    AcceptForwarding, ForwardToLeader, GetLeaderHealth, ReportWorkerPartition,
    ReportWriterPartition,
};
use surgepage_protocol::control::log::{
    AcquireLease, AttestDisks, CloseWriter, ComputeLogChecksum, ConfirmAppend, CreateLog,
    DeclareLogTail, FetchEntry, ForceTrust, GetLineage, GetLoggedShardMap, GetMinimumLeaseTag,
    GetReplicaStatus, GetSavedPosition, GetShardMap, GetShardMapVersion, JoinRecovery,
    OfferShardMap, OpenWriter, ReleaseLease, Subscribe, Unsubscribe, VerifyEntries,
};
use surgepage_protocol::control::metadata::{
    GetMetadata, GetMetadataProgress, ReadMetadataObject, SetMetadata,
};
use surgepage_protocol::control::multiplexing::{AcknowledgeFrames, EnableMultiplexing};
use surgepage_protocol::control::node::InjectFault;
use surgepage_protocol::control::overrides::ChangeOverrides;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error, encode_frame};
use surgepage_protocol::message::Append;
use surgepage_protocol::{NodeId, ProtocolVersion, ReplicaId, ServiceError};
use surgepage_transport::{
    BacklogLimit, Connection, FrameSender, IncomingConnection, Listener, NodeAuthorizer,
    TransportError, fault,
};
use tokio::runtime;
use tokio::sync::OwnedSemaphorePermit;

use crate::driver::{Driver, Responder};
use crate::forwarding::{connect_to_leader, forward_connection};
use crate::reader_limits::ReaderLimits;
use crate::subscription::{SubscriptionSession, Subscriptions};
use crate::{archive, peer, placement, repair};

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
    loop {
        let (backlog_limit, reader_limits) = (backlog_limit.clone(), reader_limits.clone());
        let (incoming, subscriptions) = (listener.accept().await, subscriptions.clone());
        let runtime = if incoming.is_from_log_replica() { &peer_runtime } else { &network_runtime };
        runtime.spawn(async move {
            let error =
                serve_connection(incoming, subscriptions, backlog_limit, reader_limits).await;
            tracing::debug!(%error, "connection closed");
        });
    }
}

async fn serve_connection(
    incoming: IncomingConnection,
    subscriptions: Subscriptions,
    backlog_limit: Arc<BacklogLimit>,
    reader_limits: Arc<ReaderLimits>,
) -> TransportError {
    let cluster_version = subscriptions.handle.inspect_replica(Replica::get_cluster_version);
    let node_version_check = incoming.version.check_node("the connecting node", cluster_version);
    // Clients state version 1 too, so such a node is refused at its first message as a node.
    if incoming.version == ProtocolVersion::V0_2
        && let Err(error) = node_version_check
    {
        return incoming.refuse_handshake(error);
    }
    let mut subscriber = SubscriptionSession::default();
    subscriber.backlog_limit = (!incoming.is_from_node()).then(|| backlog_limit.clone());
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

enum Forwarding {
    ToLeader(Box<Connection>),
    FromFollower,
}

struct Session {
    sender: FrameSender,
    authorizer: NodeAuthorizer,
    version: ProtocolVersion,
    /// Whether the peer's version allows it to act as a node.
    node_version_check: Result<(), ServiceError>,
    reader_limits: Arc<ReaderLimits>,
    subscriptions: Subscriptions,
    subscriber: SubscriptionSession,
    /// The replica whose messages arrive on this connection, with its incarnation.
    peer: Option<(ReplicaId, u64)>,
    has_logged_epoch: bool,
    /// The forwarding that the last request has started.
    forwarding: Option<Forwarding>,
    /// The current frame's request, which [`serve_connection`] starts.
    pending_subscription: Option<Subscribe>,
}

impl Session {
    async fn handle_frame(&mut self, frame: Frame) -> Result<(), ServiceError> {
        match frame.kind {
            FrameKind::Append => {
                let request = Request::Append(Append::decode(frame.body)?);
                self.submit_request(frame.request_id, request, None)
            }
            FrameKind::Replication => {
                self.node_version_check.clone()?;
                let message = Message::decode(frame.body)?;
                self.authorizer.authorize_node(NodeId::LogReplica(message.sender))?;
                self.handle_message(frame.request_id, message)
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
                        self.submit_request(frame.request_id, request, permit)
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
    fn check_metadata_version(&self) -> Result<(), ServiceError> {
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

    fn handle_message(&mut self, peer_epoch: u64, message: Message) {
        let (peer, _) = *self.peer.insert((message.sender, message.incarnation));
        let result = self.subscriptions.handle.step_replica(|Driver { replica, .. }| {
            replica.admit_peer_epoch(peer_epoch, &message).then(|| replica.handle_message(message))
        });
        if result.is_none() && !std::mem::replace(&mut self.has_logged_epoch, true) {
            tracing::error!(
                %peer,
                "ignoring a log replica whose log has another epoch; restart the replica whose log \
                 is obsolete on an empty data directory"
            );
        }
    }

    /// Answers the control requests that any replica takes.
    async fn handle_local_call(
        &mut self,
        request_id: u64,
        call: &ControlCall,
    ) -> Result<(), ServiceError> {
        let handle = &self.subscriptions.handle;
        let report_partition = |leader, reporter| {
            handle.step_replica(|driver| driver.replica.handle_partition_report(leader, reporter));
            Ok(())
        };
        match call.method.as_str() {
            Subscribe::METHOD => {
                handle.check_shard_count().await?;
                self.subscriber.end_subscription(request_id);
                self.pending_subscription = Some(call.parse_params()?);
            }
            Unsubscribe::METHOD => {
                self.subscriber.end_subscription(request_id);
                self.answer_call(request_id, call, |Unsubscribe {}| Ok(()))
            }
            EnableMultiplexing::METHOD => {
                self.subscriber.enable_multiplexing();
                self.answer_call(request_id, call, |EnableMultiplexing {}| Ok(()))
            }
            AcknowledgeFrames::METHOD => self.answer_call(request_id, call, |request| {
                self.subscriber.acknowledge_frames(request);
                Ok(())
            }),
            JoinFeed::METHOD => self.answer_call(request_id, call, |request: JoinFeed| {
                self.subscriptions.feeds.join_feed(handle, &request)
            }),
            GetShardMap::METHOD => {
                handle.send_shard_map(&self.sender, request_id, call.parse_params()?).await?
            }
            GetShardMapVersion::METHOD => {
                self.answer_call(request_id, call, |GetShardMapVersion {}| {
                    Ok(handle.inspect_replica(|replica| {
                        replica.get_log().get_state().get_shard_map().get_id().version
                    }))
                })
            }
            GetLogView::METHOD => self.answer_call(request_id, call, |GetLogView {}| {
                Ok(handle.inspect_replica(Replica::build_log_view))
            }),
            GetReplicaLocation::METHOD => {
                self.answer_call(request_id, call, |GetReplicaLocation {}| {
                    Ok(handle.inspect_replica(Replica::get_location))
                })
            }
            ShareLogView::METHOD => {
                let ShareLogView { sender, view } = call.parse_params()?;
                self.authorizer.authorize_node(NodeId::LogReplica(sender))?;
                handle.step_replica(|driver| driver.replica.handle_shared_view(&view));
                self.answer_call(request_id, call, |_: ShareLogView| Ok(()))
            }
            FetchEntry::METHOD => self.send_entry(request_id, call).await?,
            GetReplicaStatus::METHOD => {
                self.answer_call(request_id, call, |GetReplicaStatus {}| Ok(handle.get_status()))
            }
            GetLeaderHealth::METHOD => self.answer_call(request_id, call, |GetLeaderHealth {}| {
                Ok(handle.inspect_replica(Replica::assess_leader))
            }),
            ReportWriterPartition::METHOD => {
                self.answer_call(request_id, call, |ReportWriterPartition { leader, client_id }| {
                    report_partition(leader, PartitionReporter::Writer(client_id))
                })
            }
            ReportWorkerPartition::METHOD => {
                self.answer_call(request_id, call, |ReportWorkerPartition { leader }| {
                    report_partition(leader, PartitionReporter::Worker)
                })
            }
            ForwardToLeader::METHOD => {
                // The leader would see only this replica's version.
                self.check_metadata_version()?;
                let leader = connect_to_leader(handle, call.parse_params()?).await?;
                self.forwarding = Some(Forwarding::ToLeader(Box::new(leader)));
                self.answer_call(request_id, call, |_: ForwardToLeader| Ok(()))
            }
            AcceptForwarding::METHOD => {
                let AcceptForwarding {} = call.parse_params()?;
                self.forwarding = Some(Forwarding::FromFollower);
                self.answer_call(request_id, call, |AcceptForwarding {}| Ok(()))
            }
            ChangeServers::METHOD => {
                placement::change_servers(handle, call.parse_params()?, call.change_version)
                    .await?;
                self.sender.send(|output| ChangeServers::encode_reply(output, request_id, &Ok(())));
            }
            GetMetadataProgress::METHOD => {
                self.answer_call(request_id, call, |GetMetadataProgress {}| {
                    Ok(handle.0.metadata_copy.borrow().attempted_snapshot.clone())
                })
            }
            ReadMetadataObject::METHOD => {
                let reply = archive::read_metadata_object(handle, call.parse_params()?).await;
                self.answer_call(request_id, call, |_: ReadMetadataObject| reply)
            }
            InjectFault::METHOD => self.answer_call(request_id, call, |request| {
                fault::inject_fault(handle.get_config(), request)
            }),
            ComputeLogChecksum::METHOD => {
                self.answer_call(request_id, call, |ComputeLogChecksum { start, end }| {
                    Ok(handle.inspect_replica(|replica| {
                        replica.get_log().compute_batch_checksum(start, end)
                    }))
                })
            }
            VerifyEntries::METHOD => {
                let VerifyEntries { after_index } = call.parse_params()?;
                let result = crate::repair::verify_entries(handle, after_index).await;
                self.answer_call(request_id, call, |_: VerifyEntries| Ok(result?))
            }
            JoinRecovery::METHOD => self.answer_call(
                request_id,
                call,
                |JoinRecovery { highest_term, last_term, replicas }| {
                    handle.step_replica(|driver| {
                        driver.replica.check_recovery_request(last_term)?;
                        driver.replica.join_recovery(highest_term)?;
                        driver.replica.merge_moves(&replicas);
                        Ok(())
                    })
                },
            ),
            CreateLog::METHOD => self.answer_call(request_id, call, |CreateLog { incarnation }| {
                handle.step_replica(|driver| driver.replica.allow_log_creation(incarnation))
            }),
            GetLoggedShardMap::METHOD => {
                let map = handle.inspect_replica(Replica::find_logged_shard_map);
                let map =
                    handle.run_blocking(|_| map.map(|map| map.decode_map()).transpose()).await;
                self.answer_call(request_id, call, |GetLoggedShardMap {}| Ok(map?))
            }
            GetLineage::METHOD => self.answer_call(request_id, call, |GetLineage {}| {
                Ok(handle.inspect_replica(Replica::compute_end_lineage))
            }),
            OfferShardMap::METHOD => self.answer_call(request_id, call, |OfferShardMap { map }| {
                handle.step_replica(|driver| driver.replica.offer_shard_map(map))
            }),
            AttestDisks::METHOD => self.answer_call(request_id, call, |request: AttestDisks| {
                tracing::warn!(?request, "an operator states that these disks are current");
                handle.step_replica(|driver| driver.replica.attest_disks(request))
            }),
            ForceTrust::METHOD => self.answer_call(request_id, call, |ForceTrust { last_term }| {
                handle.step_replica(|driver| {
                    driver.replica.check_recovery_request(last_term)?;
                    tracing::warn!("an operator forces trust in this replica's disk");
                    driver.replica.force_trust();
                    Ok(())
                })
            }),
            method => return Err(ServiceError::unknown_method(method)),
        }
        Ok(())
    }

    async fn send_entry(&self, request_id: u64, call: &ControlCall) -> Result<(), ServiceError> {
        let FetchEntry { index } = call.parse_params()?;
        match repair::fetch_local_entries(&self.subscriptions.handle, index).await {
            Ok(entries) if !entries.is_empty() => {
                self.send_frame(FrameKind::Replication, request_id, |body| {
                    entries.iter().for_each(|entry| entry.encode(body))
                })
            }
            Err(ReadError::Trimmed { log_start }) => {
                self.answer_call(request_id, call, |_: FetchEntry| Ok(log_start))
            }
            Ok(_) => return Err(ServiceError::unavailable(format!("entry {index} is unknown"))),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn answer_call<Call: ControlRequest>(
        &self,
        request_id: u64,
        call: &ControlCall,
        compute_reply: impl FnOnce(Call) -> Result<Call::Response, ServiceError>,
    ) {
        let reply = call.parse_params().map_err(ServiceError::from).and_then(compute_reply);
        self.sender.send(|output| Call::encode_reply(output, request_id, &reply));
    }

    fn submit_request(
        &self,
        request_id: u64,
        request: Request,
        _permit: Option<OwnedSemaphorePermit>,
    ) {
        let responder = Responder::Connection { sender: self.sender.clone(), request_id, _permit };
        self.subscriptions.handle.step_replica(|driver| driver.submit_request(request, responder));
    }

    fn send_frame(
        &self,
        kind: FrameKind,
        request_id: u64,
        write_body: impl FnOnce(&mut bytes::BytesMut),
    ) {
        self.sender
            .send(|output| encode_frame(output, kind, request_id, WHOLE_REQUEST, write_body));
    }

    fn send_error(&self, request_id: u64, error: &ServiceError) {
        self.sender.send(|output| encode_error(output, request_id, WHOLE_REQUEST, error));
    }
}

/// Returns `None` if `call` is not one of the requests that only the leader answers.
fn parse_leader_request(call: &ControlCall) -> Result<Option<Request>, ServiceError> {
    Ok(Some(match call.method.as_str() {
        ReportProgress::METHOD => Request::ReportProgress(call.parse_params()?),
        GetSavedPosition::METHOD => Request::GetSavedPosition,
        ConfirmAppend::METHOD => Request::ConfirmAppend(call.parse_params()?),
        DeclareLogTail::METHOD => Request::DeclareLogTail(call.parse_params()?),
        OpenWriter::METHOD => Request::OpenWriter(call.parse_params()?),
        CloseWriter::METHOD => Request::CloseWriter(call.parse_params()?),
        CancelOpenWriter::METHOD => Request::CancelOpenWriter(call.parse_params()?),
        RenewWriter::METHOD => Request::RenewWriter(call.parse_params()?),
        RevokeWriter::METHOD => Request::RevokeWriter(call.parse_params()?),
        RevokeLease::METHOD => Request::RevokeLease(call.parse_params()?),
        ListWriters::METHOD => Request::ListWriters,
        ReportClient::METHOD => Request::ReportClient(Box::new(call.parse_params()?)),
        LimitClient::METHOD => Request::LimitClient(call.parse_params()?),
        MoveReplica::METHOD => Request::MoveReplica(call.parse_params()?),
        ListClients::METHOD => Request::ListClients,
        SetMetadata::METHOD => Request::SetMetadata(call.parse_params()?),
        GetMetadata::METHOD => Request::GetMetadata,
        GetLastFence::METHOD => Request::GetLastFence,
        NodeReport::METHOD => {
            FailoverRequest::Report(call.parse_params::<NodeReport>()?.into()).into()
        }
        ReadNodeReport::METHOD => {
            FailoverRequest::Report(Box::new(call.parse_params::<ReadNodeReport>()?.into())).into()
        }
        ListNodes::METHOD => FailoverRequest::ListNodes.into(),
        Switchover::METHOD => FailoverRequest::Switchover(call.parse_params()?).into(),
        SetHotPages::METHOD => FailoverRequest::SetHotPages(call.parse_params()?).into(),
        GetHotPages::METHOD => FailoverRequest::GetHotPages.into(),
        ListLeases::METHOD => Request::ListLeases,
        AcquireLease::METHOD => Request::AcquireLease(call.parse_params()?),
        ChangeOverrides::METHOD => Request::ChangeOverrides(call.parse_params()?),
        ReleaseLease::METHOD => Request::ReleaseLease(call.parse_params()?),
        GetMinimumLeaseTag::METHOD => Request::GetMinimumLeaseTag,
        _ => return Ok(None),
    }))
}

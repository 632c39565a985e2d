//! The control requests that any replica answers.

use surgepage_log::storage::ReadError;
use surgepage_log::{PartitionReporter, RecoveryRequest, Replica};
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::discovery::{GetLogView, GetReplicaLocation, ShareLogView};
use surgepage_protocol::control::feed::JoinFeed;
use surgepage_protocol::control::leader_health::{
    AcceptForwarding, ForwardToLeader, GetLeaderHealth, ReportWorkerPartition,
    ReportWriterPartition,
};
use surgepage_protocol::control::log::{
    AttestDisks, ComputeLogChecksum, CreateLog, DiscardTail, FetchEntry, ForceTrust, GetLineage,
    GetLoggedShardMap, GetReplicaStatus, GetShardMap, GetShardMapVersion, JoinRecovery,
    OfferShardMap, Subscribe, Unsubscribe, VerifyEntries,
};
use surgepage_protocol::control::metadata::{GetMetadataProgress, ReadMetadataObject};
use surgepage_protocol::control::multiplexing::{AcknowledgeFrames, EnableMultiplexing};
use surgepage_protocol::control::node::{InjectFault, ProbeNode};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{FrameKind, WHOLE_REQUEST, encode_frame};
use surgepage_protocol::{NodeId, ServiceError};
use surgepage_transport::fault;

use super::session::{Forwarding, Session};
use crate::forwarding::connect_to_leader;
use crate::handle::connect_to_peer;
use crate::{archive, placement, repair};

impl Session {
    /// Answers the control requests that any replica takes.
    pub(super) async fn handle_local_call(
        &mut self,
        request_id: u64,
        call: &ControlCall,
    ) -> Result<(), ServiceError> {
        let handle = &self.subscriptions.handle;
        let report_partition = |leader, reporter| {
            handle.step_replica(|driver| driver.replica.handle_partition_report(leader, reporter));
            Ok(())
        };
        let run_recovery_step =
            |request| handle.step_replica(|driver| driver.replica.handle_recovery_request(request));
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
            ProbeNode::METHOD => {
                let (request, handle, sender) =
                    (call.parse_params()?, handle.clone(), self.sender.clone());
                // The connection's other requests do not wait for a hung disk.
                tokio::spawn(async move {
                    let connect = |peer| connect_to_peer(&handle, peer);
                    let reply = Ok(handle.0.prober.probe_node(request, connect).await);
                    sender.send(|output| ProbeNode::encode_reply(output, request_id, &reply));
                });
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
            DiscardTail::METHOD => self.answer_call(request_id, call, |request: DiscardTail| {
                tracing::warn!(?request, "an operator drops records that were never saved");
                run_recovery_step(RecoveryRequest::DiscardTail(request))
            }),
            JoinRecovery::METHOD => self.answer_call(request_id, call, |request: JoinRecovery| {
                run_recovery_step(RecoveryRequest::Join(request))
            }),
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
            OfferShardMap::METHOD => {
                self.answer_call(request_id, call, |request: OfferShardMap| {
                    run_recovery_step(RecoveryRequest::OfferShardMap(request))
                })
            }
            AttestDisks::METHOD => self.answer_call(request_id, call, |request: AttestDisks| {
                tracing::warn!(?request, "an operator states that these disks are current");
                handle.step_replica(|driver| driver.replica.attest_disks(request))
            }),
            ForceTrust::METHOD => self.answer_call(request_id, call, |request: ForceTrust| {
                run_recovery_step(RecoveryRequest::ForceTrust(request))
                    .inspect(|()| tracing::warn!("an operator forces trust in this replica's disk"))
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

    fn send_frame(
        &self,
        kind: FrameKind,
        request_id: u64,
        write_body: impl FnOnce(&mut bytes::BytesMut),
    ) {
        self.sender
            .send(|output| encode_frame(output, kind, request_id, WHOLE_REQUEST, write_body));
    }
}

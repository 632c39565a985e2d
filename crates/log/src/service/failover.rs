//! Answers the requests of compute nodes and of their operator from the [`Election`].
//!
//! [`Election`]: super::election::Election

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::failover::{
    MAX_HOT_PAGES_BYTES, NodeReply, NodeReport, SetHotPages,
};

use super::LeaderService;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::ControlCommand;
use crate::{FailoverRequest, Reply, Response};

impl LeaderService {
    /// No reply waits for a commit. That of a deposed leader can only lead to a refused fence.
    pub(super) fn handle_failover_request(
        &mut self,
        request: FailoverRequest,
        consensus: &Consensus,
    ) -> Reply {
        self.election.observe_fence(self.proposer.state.get_last_fence());
        Ok(match request {
            FailoverRequest::Report(report) => {
                Response::NodeReply(self.handle_node_report(*report, consensus)?)
            }
            FailoverRequest::ListNodes => Response::Nodes(self.election.list_nodes()),
            FailoverRequest::Switchover(request) => {
                self.election.start_switchover(&request).map(|()| Response::Done)?
            }
            FailoverRequest::SetHotPages(SetHotPages { writer, value }) => {
                if value.len() > MAX_HOT_PAGES_BYTES {
                    let reason = format!("value must have at most {MAX_HOT_PAGES_BYTES} bytes");
                    return Err(ServiceError::invalid(reason));
                }
                if self.proposer.state.find_open_exclusive_writer() == Some(writer) {
                    self.hot_pages = Some(value);
                }
                Response::Done
            }
            FailoverRequest::GetHotPages => Response::HotPages(self.hot_pages.clone()),
        })
    }

    /// Lets the next leader continue the primary's silence.
    pub(super) fn replicate_primary_silence(&mut self) {
        let replicated = self.proposer.state.get_annotations().primary_silence;
        if let Some(silence) = self.election.find_silence_change(replicated) {
            let annotation = Annotation::PrimarySilence(silence);
            self.proposer.propose_control(ControlCommand::Annotate(annotation));
        }
    }

    fn handle_node_report(
        &mut self,
        report: NodeReport,
        consensus: &Consensus,
    ) -> Result<NodeReply, ServiceError> {
        let (id, saved) = (report.id, consensus.log.get_commit().position);
        Ok(NodeReply {
            fence: consensus.log.get_state().get_last_fence(),
            saved,
            directive: self.election.handle_report(report, saved)?,
            has_successor: self.election.successor.is_some(),
            is_successor: self.election.successor == Some(id),
            full_worker: self.admission.limiter.find_full_worker(),
            requests_shutdown: self.election.is_shutdown_requested(),
        })
    }
}

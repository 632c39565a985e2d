//! Replicates the exclusive writer's metadata record.

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::metadata::SetMetadata;

use super::LeaderService;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::ControlCommand;

impl LeaderService {
    pub(super) fn set_metadata(
        &mut self,
        request: SetMetadata,
        consensus: &Consensus,
    ) -> Result<(), ServiceError> {
        let (state, writer) = (&self.proposer.state, request.writer);
        request.validate()?;
        if state.find_open_exclusive_writer() != Some(writer) {
            let reason = format!("session {writer} is not the open exclusive session");
            return Err(ServiceError::Fenced { reason });
        }
        let last_request = state.get_metadata().map(|record| (record.writer, record.sequence));
        if last_request.is_some_and(|last| last.0 == writer && last.1 >= request.sequence) {
            return Ok(());
        }
        // A record is too large for the reserve of control entries.
        if !consensus.has_quorum_with_space() {
            return Err(ServiceError::unavailable("the log's disks are full"));
        }
        let annotation = Annotation::Metadata(self.epoch, request);
        self.proposer.propose_control(ControlCommand::Annotate(annotation));
        Ok(())
    }
}

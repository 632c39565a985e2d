//! The leader's trim position. See [`crate::Replica::get_safe_trim_position`] for its use.

use surgepage_format::Position;
use surgepage_protocol::ServiceError;

use super::LeaderService;
use crate::EncodedShardMap;
use crate::annotations::Annotation;
use crate::consensus::Consensus;
use crate::entry::ControlCommand;

/// The trim position is replicated each time it advances by this part of a segment.
const TRIM_STEPS_PER_SEGMENT: u64 = 32;

impl LeaderService {
    pub(super) fn update_trim_position(&mut self, consensus: &mut Consensus) {
        let has_archive = self.config.archive.is_some();
        let position = self.reports.compute_trim_position(consensus.get_time(), has_archive);
        // A load can replay the log only if nothing may be trimmed, and this position frees nothing,
        // unless the headers of small batches have filled the log.
        let may_replay = !has_archive
            && consensus.has_quorum_with_space()
            && !self.reports.loading_workers.is_empty()
            && self.is_in_first_segment(position);
        consensus.trim_position = if may_replay { Position(0) } else { position };
        let trim_position = consensus.trim_position.min(self.proposer.get_log_end());
        self.max_trim_position = self.max_trim_position.max(trim_position);
    }

    fn is_in_first_segment(&self, position: Position) -> bool {
        position.bytes_since(self.config.start_position) < self.segment_bytes
    }

    /// Without an archive, the first such entry allows the replicas to trim. Later ones let a replica
    /// that is down trim as far as the others, even if no later leader hears from every worker. With
    /// an archive, it can compare that with its log instead.
    pub(super) fn replicate_trim_position(&mut self, consensus: &Consensus) {
        let position = consensus.trim_position.min(self.proposer.get_log_end());
        let replicated = self.proposer.state.get_annotations().trim_position;
        // The headers of small batches can fill segments before their records would fill one.
        // Otherwise a position in the first segment frees nothing, and its entry would keep a wiped
        // store from replaying the whole log.
        let may_free_segment = consensus.log.has_earlier_segments()
            && (!self.is_in_first_segment(position)
                || self.is_in_first_segment(self.proposer.get_log_end()));
        let is_first_due = replicated <= self.config.start_position
            && position > self.config.start_position
            && (may_free_segment || !consensus.has_quorum_with_space());
        let is_step_due = !self.is_in_first_segment(position)
            && position.bytes_since(replicated) > self.segment_bytes / TRIM_STEPS_PER_SEGMENT;
        // `position` comes from the committed map, and a proposed one may have fewer copies.
        if self.config.archive.is_none()
            && (is_first_due || is_step_due)
            && self.proposer.state.get_shard_map().get_summary().is_redundant
        {
            let annotation = Annotation::TrimPosition(position);
            self.proposer.propose_control(ControlCommand::Annotate(annotation));
        }
    }

    /// Refuses a `map` that drops a second copy of pages whose log the replicas may trim.
    pub(super) fn check_second_copies(&self, map: &EncodedShardMap) -> Result<(), ServiceError> {
        let state = &self.proposer.state;
        let trim_position = state.get_annotations().trim_position;
        if self.config.archive.is_none()
            && trim_position > self.config.start_position
            && state.get_shard_map().get_summary().is_redundant
            && !map.get_summary().is_redundant
        {
            return Err(ServiceError::invalid(format!(
                "with no_archive, each shard needs two copies, since the log may be trimmed up to \
                 position {trim_position}"
            )));
        }
        Ok(())
    }
}

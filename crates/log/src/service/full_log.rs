//! Keeps a full log able to elect a leader and to free space.

use std::time::Duration;

use surgepage_protocol::ServiceError;

use super::LeaderService;
use crate::Request;
use crate::consensus::Consensus;

/// Below this share of the reserve, entries are small and infrequent. Requests must still succeed,
/// because a page server that loads shards makes some.
const THROTTLED_RESERVE: f64 = 0.5;
const MAX_THROTTLED_ENTRY_BYTES: usize = 1024;
const THROTTLED_SEAL_INTERVAL: Duration = Duration::from_millis(100);

/// This share of the reserve is left for elections.
const MIN_RESERVE: f64 = 1.0 / 32.0;

fn compute_reserve(consensus: &Consensus) -> f64 {
    if consensus.has_quorum_with_space() {
        return 1.0;
    }
    consensus.log.compute_control_reserve(consensus.has_space)
}

/// Returns the shortest time between two entries that the log's space allows.
pub(super) fn get_min_seal_interval(consensus: &Consensus) -> Duration {
    if compute_reserve(consensus) > THROTTLED_RESERVE {
        Duration::ZERO
    } else {
        THROTTLED_SEAL_INTERVAL
    }
}

impl LeaderService {
    /// Refuses `request` if its entry would use the space that the next leader's first entry needs.
    pub(super) fn check_control_reserve(
        &self,
        request: &Request,
        consensus: &Consensus,
    ) -> Result<(), ServiceError> {
        let reserve = compute_reserve(consensus);
        let has_room = matches!(request, Request::GetSavedPosition)
            || self.proposer.get_open_bytes() < MAX_THROTTLED_ENTRY_BYTES;
        if reserve > THROTTLED_RESERVE || (reserve > MIN_RESERVE && has_room) {
            return Ok(());
        }
        match request {
            // Pushback holds a new batch. The reply to any other append waits for an entry.
            Request::Append(append)
                if matches!(
                    self.proposer.state.check_sequence(append.writer, append.sequence),
                    Ok(None) | Err(ServiceError::OutOfSequence { .. })
                ) =>
            {
                Ok(())
            }
            Request::ReportProgress(_)
            | Request::ReportClient(_)
            | Request::ConfirmAppend(_)
            | Request::RenewWriter(_)
            | Request::Failover(_)
            | Request::ListWriters
            | Request::ListLeases
            | Request::ListClients => Ok(()),
            // Without an archive, only a move can end the wait for a lost page server.
            Request::ReplaceShardMap(_) | Request::MoveReplica(_) => Ok(()),
            Request::Change { request, .. } => self.check_control_reserve(request, consensus),
            _ => Err(ServiceError::unavailable(
                "the log's disks are full, and so is their reserve for control entries",
            )),
        }
    }

    /// Advances the trim position of a leader that has no room to commit its first entry.
    pub(super) fn trim_before_first_commit(&mut self, consensus: &mut Consensus) {
        let map = self.proposer.state.get_shard_map();
        // A worker follows only committed maps.
        let mut reports = self.reports.latest.values();
        if reports.any(|(_, report)| report.shard_map_version == map.get_id().version) {
            self.reports.set_shard_map(map.get_summary());
            self.update_trim_position(consensus);
        }
    }
}

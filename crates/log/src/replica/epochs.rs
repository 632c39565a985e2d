//! Which epochs a replica follows, and the requests of a forced recovery.

use surgepage_protocol::control::log::{
    DiskTrust, ForceTrust, INTERRUPTED_RECOVERY_PROBLEM, JoinRecovery, OfferShardMap,
};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::lineage::{ANY_EPOCH, get_term_sequence};
use surgepage_protocol::{Epoch, ServiceError, Term};

use super::Replica;
use crate::{Message, RecoveryRequest, UNKNOWN_ADDRESS};

/// Later terms then stay below 2^63, which a page server's lineage file needs.
const MAX_RECOVERED_SEQUENCE: u64 = 1 << 30;

impl Replica {
    /// Returns whether a message from a replica in `peer_epoch` may be handled.
    ///
    /// Raft never compares committed entries, and those of two epochs can differ. So a replica
    /// follows an unknown epoch only if it took part in a forced recovery, as its term shows.
    pub fn accepts_peer_epoch(&self, peer_epoch: Epoch) -> bool {
        self.get_log().get_state().get_lineage().includes_epoch(peer_epoch)
            || self.consensus.may_follow_new_epoch()
    }

    /// Returns whether `message`, whose sender is in `peer_epoch`, may be handled. It records a refused
    /// sender as a problem.
    pub fn admit_peer_epoch(&mut self, peer_epoch: Epoch, message: &Message) -> bool {
        // A replica that copies the log has the current epoch's term, but states an ended epoch or none.
        let is_accepted =
            self.accepts_peer_epoch(peer_epoch) && !self.consensus.is_from_other_recovery(message);
        if !is_accepted {
            let now = self.consensus.get_time();
            self.peer_processes.reject_other_epoch(now, message.sender, message.incarnation);
        } else if self.gate.find_other_address() == Some(UNKNOWN_ADDRESS)
            && peer_epoch != ANY_EPOCH
            && peer_epoch == self.find_end_epoch()
        {
            // The sender is not misplaced, and has reached this replica at the address in its table.
            self.gate.confirm_address();
            self.consensus.set_suspended(false);
        }
        is_accepted
    }

    /// Takes one step of a forced recovery. It can lose saved records.
    pub fn handle_recovery_request(
        &mut self,
        request: RecoveryRequest,
    ) -> Result<(), ServiceError> {
        match request {
            RecoveryRequest::DiscardTail(request) => self.consensus.discard_tail(request),
            RecoveryRequest::Join(JoinRecovery { highest_term, last_term, replicas }) => {
                self.check_last_term(last_term)?;
                if get_term_sequence(highest_term) > MAX_RECOVERED_SEQUENCE {
                    return Err(ServiceError::invalid(format!(
                        "the sequence of highest_term {highest_term} is above \
                         {MAX_RECOVERED_SEQUENCE}"
                    )));
                }
                self.consensus.join_recovery(highest_term);
                self.update_service();
                self.merge_moves(&replicas);
                Ok(())
            }
            RecoveryRequest::OfferShardMap(OfferShardMap { map }) => {
                map.check_shard_count(self.config.shard_count).map_err(ServiceError::invalid)?;
                self.offered_map = map;
                Ok(())
            }
            RecoveryRequest::ForceTrust(ForceTrust { last_term, incarnation }) => {
                self.check_last_term(last_term)?;
                if incarnation.is_some_and(|checked| checked != self.consensus.incarnation) {
                    return Err(self.describe_restart());
                }
                self.consensus.force_trust()
            }
        }
    }

    pub(super) fn describe_restart(&self) -> ServiceError {
        let id = self.consensus.id;
        ServiceError::Fenced {
            reason: format!("log replica {id} has restarted since its disk was checked"),
        }
    }

    /// Refuses a request of a forced recovery if a leader has written the log after `last_term`.
    fn check_last_term(&self, last_term: Option<Term>) -> Result<(), ServiceError> {
        let own_term = self.get_log().get_end().term;
        match last_term.filter(|term| *term < own_term) {
            Some(term) => Err(ServiceError::Fenced {
                reason: format!("the log has continued in term {own_term}, after last_term {term}"),
            }),
            None => Ok(()),
        }
    }

    pub(super) fn find_recovery_problem(&self) -> Option<Problem> {
        // A stale replica may be copying the entries of an ended epoch from the current one.
        let is_waiting = self.consensus.awaits_new_epoch()
            && self.consensus.get_leader().is_none()
            && self.consensus.get_vote().trust != DiskTrust::Stale;
        let cause = "a forced recovery has ended this replica's epoch, and no leader has the next \
                     one; unless `log force-recover` is running, run it again";
        is_waiting
            .then(|| Problem::new(INTERRUPTED_RECOVERY_PROBLEM, Impact::NodeUnavailable, cause))
    }
}

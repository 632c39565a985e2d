//! Holds back the first positions of a new epoch until every reader's epoch lease has ended. A
//! page server that is cut off would otherwise answer for them from the previous log.

use surgepage_log::{Replica, Reply, Response};
use surgepage_protocol::control::encode_control_reply;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_transport::FrameSender;

pub(crate) struct EpochGate {
    /// The epoch whose positions may be given out.
    pub open_epoch: u64,
    /// Whether writers must wait for [`crate::witness`].
    pub is_witness_pending: bool,
    held_replies: Vec<(FrameSender, u64, Reply)>,
}

impl EpochGate {
    /// Only a record proves that the wait for its epoch ended before this process started.
    pub fn new(replica: &Replica) -> Self {
        let origin =
            replica.compute_end_lineage().find_origin(replica.get_log().get_end().position);
        Self {
            open_epoch: origin.map_or(ANY_EPOCH, |origin| origin.epoch),
            is_witness_pending: false,
            held_replies: Vec::new(),
        }
    }

    /// Every writer session ends with its epoch, so no append precedes these replies.
    pub fn should_hold(&self, reply: &Reply) -> bool {
        match reply {
            Ok(Response::OpenedWriter(opened)) => {
                opened.epoch != self.open_epoch || self.is_witness_pending
            }
            Ok(Response::SavedPosition(saved)) => saved.epoch != self.open_epoch,
            _ => false,
        }
    }

    pub fn hold_reply(&mut self, sender: FrameSender, request_id: u64, reply: Reply) {
        self.held_replies.push((sender, request_id, reply));
    }

    pub fn open_for_epoch(&mut self, epoch: u64) {
        self.open_epoch = epoch;
        for (sender, request_id, reply) in std::mem::take(&mut self.held_replies) {
            if self.should_hold(&reply) {
                self.hold_reply(sender, request_id, reply);
            } else {
                sender.send(|output| encode_control_reply(output, request_id, &reply));
            }
        }
    }
}

/// Returns the epoch of the last entry, which may not be known to be committed.
pub(crate) fn find_end_epoch(replica: &Replica) -> u64 {
    let log = replica.get_log();
    if log.get_commit().term == log.get_end().term {
        replica.get_epoch()
    } else {
        replica.compute_end_lineage().get_epoch()
    }
}

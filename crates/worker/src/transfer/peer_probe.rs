//! Notices the return of a peer, while its shards wait for the archive.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_protocol::WorkerId;
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::shard::ShardId;

use super::source_check::start_peer_check;
use crate::output::PendingCall;
use crate::state::SharedState;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Asks each of some peers in turn for one of its shards.
pub(super) struct PeerProbe {
    /// The next one is first.
    copies: VecDeque<(WorkerId, ShardId)>,
    call: Option<PendingCall<PageList>>,
    next_probe_time: Instant,
}

impl PeerProbe {
    pub fn new(copies: impl IntoIterator<Item = (WorkerId, ShardId)>, now: Instant) -> Self {
        Self {
            copies: copies.into_iter().collect(),
            call: None,
            next_probe_time: now + PROBE_INTERVAL,
        }
    }

    /// Returns a peer that can answer at the saved position.
    pub fn poll_peer(&mut self, state: &mut SharedState, now: Instant) -> Option<WorkerId> {
        let (&(peer, shard), saved) =
            (self.copies.front()?, state.log.saved.max(state.get_received_position()));
        if now < self.next_probe_time {
            return None;
        }
        let call = self
            .call
            .get_or_insert_with(|| start_peer_check(&mut state.outbox, peer, shard, saved));
        let result = call.take_result()?;
        (self.call, self.next_probe_time) = (None, now + PROBE_INTERVAL);
        self.copies.rotate_left(1);
        result.ok().map(|_| peer)
    }
}

//! Asks all peers at once whether they can provide shards, to find the shards without a copy.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::shard::ShardId;

use super::sources::SourceSelector;
use crate::output::{Outbox, PendingCall};
use crate::transfer::source_check::start_peer_check;

/// A peer that has not answered by then is checked again before its first batch.
pub(super) const SURVEY_TIMEOUT: Duration = Duration::from_millis(500);

/// The timeout before a load from the archive. Each call ends sooner by itself.
pub(super) const FULL_SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct PeerSurvey {
    calls: Vec<(WorkerId, ShardId, PendingCall<PageList>)>,
    pub deadline: Instant,
}

impl PeerSurvey {
    /// Checks each peer of `copies` for its shard at `saved`.
    pub fn start(
        copies: BTreeMap<WorkerId, ShardId>,
        saved: Position,
        outbox: &mut Outbox,
        deadline: Instant,
    ) -> Self {
        let start_check =
            |(peer, shard)| (peer, shard, start_peer_check(outbox, peer, shard, saved));
        Self { calls: copies.into_iter().map(start_check).collect(), deadline }
    }

    /// Passes the results that have arrived to `sources`. Returns whether the survey has ended.
    pub fn collect_results(&mut self, sources: &mut SourceSelector, now: Instant) -> bool {
        self.calls.retain(|(peer, shard, call)| {
            let Some(result) = call.take_result() else { return true };
            sources.record_check(*peer, *shard, result.err().as_ref(), now);
            false
        });
        self.calls.is_empty() || now >= self.deadline
    }
}

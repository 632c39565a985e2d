//! What a worker knows about the log, and the lineage that its records came from.
//!
//! Each commit stores the origin of its last record, which alone decides which log may continue
//! the store. The lineage file adds the older epochs, for reads while the log is down.

use std::time::Instant;

use surgepage_format::Position;
use surgepage_protocol::Epoch;
use surgepage_protocol::control::progress::ProgressReply;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_store::{ShardState, Store};

use crate::lookahead::Lookahead;

pub(crate) struct LogState {
    /// The highest saved position that any replica has named.
    pub saved: Position,
    /// The cluster's horizon. A rebuilt copy's own history can start later.
    pub horizon: Position,
    pub lineage: Lineage,
    /// Whether `lineage` covers the received position. After a skip, only a new subscription's does.
    pub is_lineage_current: bool,
    /// The leader's latest reply.
    pub progress: ProgressReply,
    pub last_frame_time: Instant,
    /// The log that this process has indexed, with the records of other shards.
    pub indexed_bytes: u64,
    /// Only the frames of a subscription that started in this generation count.
    pub subscription_generation: u64,
    /// The store's horizon stays at or before this position, so that images from it can be installed.
    pub max_horizon: Position,
    /// Whether the received position must stay where it is.
    pub is_paused: bool,
    /// It may be obsolete, so reads use [`Self::get_lookahead`].
    pub lookahead: Option<Lookahead>,
}

impl LogState {
    pub fn new(received: Position, lineage: Option<Lineage>, now: Instant) -> Self {
        Self {
            saved: received,
            horizon: Position(0),
            is_lineage_current: lineage.is_some(),
            lineage: lineage.unwrap_or_default(),
            progress: ProgressReply::default(),
            last_frame_time: now,
            indexed_bytes: 0,
            subscription_generation: 0,
            max_horizon: Position::MAX,
            is_paused: false,
            lookahead: None,
        }
    }

    pub fn get_lookahead_scope(&self) -> (u64, Epoch) {
        (self.subscription_generation, self.lineage.get_epoch())
    }

    #[inline]
    pub fn get_lookahead(&self) -> Option<&Lookahead> {
        self.lookahead.as_ref().filter(|lookahead| lookahead.scope == self.get_lookahead_scope())
    }

    /// Makes the current subscriptions and their buffered frames obsolete.
    pub fn invalidate_subscriptions(&mut self) {
        self.subscription_generation += 1;
    }

    pub fn apply_progress_reply(&mut self, reply: ProgressReply, store: &mut Store) {
        // Before the first reply, only frames have raised `saved`.
        let known_epoch = if self.progress.epoch == ANY_EPOCH {
            self.lineage.get_epoch()
        } else {
            self.progress.epoch
        };
        if ![ANY_EPOCH, reply.epoch].contains(&known_epoch) {
            // A new epoch may be shorter, and the frames that are still buffered may be lost ones.
            if !PlantedBug::KeepStaleSavedPosition.is_active() {
                self.saved = store.get_positions().received;
            }
            self.invalidate_subscriptions();
        }
        (self.saved, self.progress) = (self.saved.max(reply.saved), reply);
        // Frames carry the horizon too, but they wait for the memory or disk space that it frees.
        if reply.epoch == self.lineage.get_epoch() {
            self.horizon = self.horizon.max(reply.horizon);
            store.advance_horizon(reply.horizon.min(self.max_horizon));
        }
    }
}

/// Returns whether `store` has shards that a restart would drop, because its last commit does not
/// tell which log they came from.
pub(crate) fn lacks_origin(store: &Store, log_start: Position) -> bool {
    store.get_checkpointed_origin().is_none()
        && !store.has_legacy_manifest()
        && store.get_positions().checkpointed > log_start
        && !store.list_shards().0.is_empty()
}

/// Returns the lineage of the records in a newly opened `store`, or `None` if it is unknown.
/// `stored` is the content of the lineage file, and `log_start` the cluster's `start_position`.
///
/// It first drops shards that were loaded from the archive, if the worker stopped before it could
/// compare them with the log. They are loaded again.
pub fn recover_lineage(
    store: &mut Store,
    stored: Option<&Lineage>,
    log_start: Position,
) -> Option<Lineage> {
    let (received, origin) = (store.get_positions().received, store.get_checkpointed_origin());
    if lacks_origin(store, log_start) {
        store.drop_shards(store.list_shards().0);
    }
    let mut lineage = Lineage::default();
    let is_ready = |shard| matches!(store.get_shard_state(shard), ShardState::Ready { .. });
    if !store.list_shards().0.into_iter().any(is_ready) {
        return Some(lineage);
    }
    let is_consistent = |lineage: &&Lineage| match origin {
        Some(_) => lineage.find_origin(received) == origin,
        // Commits of release 0.1.0 have no origin.
        None => lineage.get_newest_origin().is_some(),
    };
    if let Some(stored) = stored.filter(is_consistent) {
        return Some(stored.clone());
    }
    if received > log_start {
        lineage.start_term(log_start, origin?);
    }
    Some(lineage)
}

//! Receives frames ahead of the index and adds them to the lookahead, while reads wait behind a
//! long backlog.

use surgepage_protocol::records::RecordsFrame;

use super::event::SubscriptionMessage;
use super::source::Subscription;
use crate::lookahead::Lookahead;
use crate::output::SubscriptionId;
use crate::state::SharedState;

/// A shorter backlog is indexed within a few milliseconds.
const MIN_BACKLOG_STEPS: usize = 16;

/// One scan queues at most this much, which is more than the entries of the largest batch, and at
/// most this fraction of the memory that the cache can give up.
const MAX_SCANNED_BYTES: u64 = 48 << 20;
const EVICTABLE_BYTES_PER_SCANNED_BYTE: u64 = 4;

/// The memory of a queued message besides its entries.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// Invariant: the lookahead has every frame of the subscription since the scan started.
pub(super) struct QueueScan {
    subscription: SubscriptionId,
    shard_set_digest: u64,
    remaining_bytes: usize,
}

impl QueueScan {
    /// Starts a lookahead if the log from `message`, which is being indexed, is a long backlog.
    pub fn start(
        (id, message): &(SubscriptionId, SubscriptionMessage),
        primary: &Subscription,
        step_bytes: usize,
        state: &mut SharedState,
    ) -> Option<Self> {
        let SubscriptionMessage::Records(header, entries) = message else { return None };
        let own_share = entries.len() as f64 / header.end.bytes_since(header.start).max(1) as f64;
        let backlog_bytes = state.log.saved.bytes_since(header.start) as f64 * own_share;
        if backlog_bytes < (MIN_BACKLOG_STEPS * step_bytes) as f64
            || (primary.id, primary.generation) != (*id, state.log.subscription_generation)
            || primary.lineage.as_ref() != Some(&state.log.lineage)
        {
            return None;
        }
        let (scope, received) = (state.log.get_lookahead_scope(), state.get_received_position());
        state.log.lookahead = Some(Lookahead::new(scope, received));
        let available_bytes =
            state.store.get_usage().max_record_memory_bytes / EVICTABLE_BYTES_PER_SCANNED_BYTE;
        Some(Self {
            subscription: primary.id,
            shard_set_digest: state.store.list_shards().compute_digest(),
            remaining_bytes: available_bytes.min(MAX_SCANNED_BYTES) as usize,
        })
    }

    /// Takes the next queued message. Returns the scan if it can take another.
    pub fn add_message(
        mut self,
        (id, message): &(SubscriptionId, SubscriptionMessage),
        state: &mut SharedState,
    ) -> Option<Self> {
        let (is_own, mut byte_count) = (*id == self.subscription, MESSAGE_OVERHEAD_BYTES);
        match message {
            // The frames after a reply may be from another epoch.
            SubscriptionMessage::Reply(_) if is_own => return None,
            SubscriptionMessage::Reply(_) => {}
            SubscriptionMessage::Records(header, entries) => {
                byte_count += entries.len();
                let (lookahead, header) = (state.log.lookahead.as_mut()?, *header);
                let has_same_shards = header.shard_set_digest == self.shard_set_digest;
                if is_own
                    && !(has_same_shards && lookahead.add_frame(RecordsFrame { header, entries }))
                {
                    return None;
                }
            }
        }
        self.remaining_bytes = self.remaining_bytes.checked_sub(byte_count)?;
        Some(self)
    }
}

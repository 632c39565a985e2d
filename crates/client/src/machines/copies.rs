//! What a client knows about each worker, and the order in which it asks a shard's copies.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use surgepage_format::PageId;
use surgepage_protocol::shard::hash_stripe;

use super::latency::LatencyEstimate;

/// The reads that stay with a worker under pressure carry the news of its recovery.
const MAX_MOVED_PERCENT: u8 = 80;

/// A reference to a worker that holds a copy of a shard.
pub trait ShardCopy: Clone {
    /// Returns what reads have found out about the worker.
    fn get_health(&self) -> &CopyHealth;
    /// Returns the last pressure that the worker reported on its current connection.
    fn get_pressure(&self) -> u8;
}

/// What reads have found out about one worker.
#[derive(Default)]
pub struct CopyHealth {
    /// Reads try a suspect worker last, until it returns a page again.
    is_suspect: AtomicBool,
    /// Whether a probe of the worker is in flight or has just failed.
    is_probed: AtomicBool,
    pub(super) latency: LatencyEstimate,
    /// The single reads that asked the worker first, and missed the latency target.
    pub(super) slow_read_count: AtomicU64,
}

impl CopyHealth {
    /// Returns whether reads try the worker last.
    pub fn is_suspect(&self) -> bool {
        self.is_suspect.load(Relaxed)
    }

    /// Ends the probe that [`super::RoundIo::watch_probe`] was given, and allows the next one.
    pub fn finish_probe(&self, has_returned_page: bool) {
        if has_returned_page {
            self.set_suspect(false);
        }
        self.is_probed.store(false, Relaxed);
    }

    pub(crate) fn take_slow_read_count(&self) -> u64 {
        self.slow_read_count.swap(0, Relaxed)
    }

    pub(super) fn set_suspect(&self, is_suspect: bool) {
        self.is_suspect.store(is_suspect, Relaxed);
    }

    /// Returns whether the caller may start a probe. A worker has one at a time.
    pub(super) fn try_start_probe(&self) -> bool {
        !self.is_probed.swap(true, Relaxed)
    }
}

/// Sorts `copies`, which are in the order of the shard map, by preference for `page_id`.
///
/// A first copy under more pressure than another leaves that copy the difference, as a percentage
/// of its reads. Every client moves the same stripes, so that the caches still hold different pages.
/// A first copy that answers much more slowly also loses reads, but never to one under more pressure.
pub(super) fn rank_copies(copies: &mut [impl ShardCopy], page_id: PageId) {
    let first_pressure = copies.first().map_or(0, ShardCopy::get_pressure);
    if first_pressure > 0
        && let Some((min_pressure, rank)) =
            copies.iter().map(ShardCopy::get_pressure).zip(0..).min()
        && hash_stripe(page_id) % 100
            < (first_pressure.saturating_sub(min_pressure)).min(MAX_MOVED_PERCENT).into()
    {
        copies.swap(0, rank);
    } else if let [first, second, ..] = &*copies
        // Most reads end here, without a cache miss for the second copy.
        && first.get_health().latency.may_divert_reads()
        && !first.get_health().is_suspect()
        && second.get_pressure() <= first_pressure
        && first.get_health().latency.try_divert_read(&second.get_health().latency)
    {
        copies.swap(0, 1);
    }
}

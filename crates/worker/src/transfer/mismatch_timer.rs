//! Decides when the copy of a shard may replace its only source's pages with damage markers.
//!
//! The source may be lost after that copy, although its disk only returned wrong bytes for a
//! while. So each page must have failed in every attempt for [`MARKER_DELAY`]. An attempt reads the
//! whole shard, so the delays of its pages run at the same time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_format::PageId;
use surgepage_protocol::shard::ShardId;

use super::step::TransferError;

const MARKER_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct MismatchTimer {
    /// The pages that failed in each shard's last attempt, with the end of their first failed one.
    mismatch_times: BTreeMap<ShardId, BTreeMap<PageId, Instant>>,
}

impl MismatchTimer {
    /// Takes the damaged pages of a finished attempt to copy `shard`, and fails unless it may be kept.
    /// Each has the time of its failed request, since the attempt may have lasted much longer.
    pub(super) fn check_copy(
        &mut self,
        shard: ShardId,
        request_times: BTreeMap<PageId, Instant>,
        now: Instant,
    ) -> Result<(), TransferError> {
        let earlier_times = self.mismatch_times.remove(&shard).unwrap_or_default();
        let get_entry = |page_id| (page_id, earlier_times.get(&page_id).copied().unwrap_or(now));
        let times = BTreeMap::from_iter(request_times.keys().copied().map(get_entry));
        let is_recent = |page_id: &PageId| request_times[page_id] < times[page_id] + MARKER_DELAY;
        let Some(page_id) = times.keys().copied().find(is_recent) else {
            return Ok(());
        };
        self.mismatch_times.insert(shard, times);
        Err(TransferError::RecentMismatch(page_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "only differences from this instant matter")]
    fn each_page_must_fail_in_every_attempt_for_the_whole_delay() {
        let (mut timer, start) = (MismatchTimer::default(), Instant::now());
        let mut is_kept = |seconds, blocks: &[u32]| {
            let now = start + Duration::from_secs(seconds);
            let request_times = blocks.iter().map(|block| (PageId::new(1, *block), now)).collect();
            timer.check_copy(ShardId(0), request_times, now).is_ok()
        };
        assert!(!is_kept(0, &[1, 2]));
        assert!(!is_kept(20, &[1]));
        assert!(!is_kept(40, &[1, 2]));
        assert!(!is_kept(69, &[1, 2]));
        assert!(is_kept(70, &[1, 2]));
        assert!(!is_kept(71, &[1]));
        assert!(is_kept(72, &[]));
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "only differences from this instant matter")]
    fn rest_of_a_slow_attempt_does_not_count_toward_the_delay() {
        let (mut timer, start) = (MismatchTimer::default(), Instant::now());
        let mut is_kept = |request_seconds, end_seconds| {
            let get_time = |seconds| start + Duration::from_secs(seconds);
            let request_times = [(PageId::new(1, 1), get_time(request_seconds))].into();
            timer.check_copy(ShardId(0), request_times, get_time(end_seconds)).is_ok()
        };
        assert!(!is_kept(0, 0));
        assert!(!is_kept(1, 60));
        assert!(is_kept(61, 61));
    }
}

//! Tells the processes of one scan which extents the agent is already reading ahead.
//!
//! A claim only saves a duplicate read, so a lost or a wrong one costs only time.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::PageKey;
use crate::shared_memory::{wait_for_change, wake_waiters};

const SLOT_COUNT: usize = 1024;
/// A process that has waited this long reads its pages itself.
const WAIT_TIMEOUT: Duration = Duration::from_millis(100);

/// Each slot has the tag of an extent, or 0.
#[repr(C)]
pub struct ExtentClaims([AtomicU32; SLOT_COUNT]);

impl ExtentClaims {
    /// Claims the extent of `key`, unless it or another extent has its slot.
    pub fn try_claim(&self, key: PageKey) -> bool {
        let (slot, tag) = self.find_slot(key);
        slot.compare_exchange(0, tag, SeqCst, SeqCst).is_ok()
    }

    /// Ends any claim on the extent of `key`.
    pub fn release_claim(&self, key: PageKey) {
        let (slot, tag) = self.find_slot(key);
        if slot.compare_exchange(tag, 0, SeqCst, SeqCst).is_ok() {
            wake_waiters(slot, u32::MAX);
        }
    }

    /// Waits for the end of a claim on the extent of `key`, and returns whether there was one.
    pub fn wait_for_release(&self, key: PageKey) -> bool {
        let (slot, tag) = self.find_slot(key);
        let is_claimed = slot.load(SeqCst) == tag;
        if is_claimed {
            wait_for_change(slot, tag, WAIT_TIMEOUT);
            self.release_claim(key);
        }
        is_claimed
    }

    fn find_slot(&self, key: PageKey) -> (&AtomicU32, u32) {
        let hash = key.compute_extent_hash();
        (&self.0[hash as usize % SLOT_COUNT], (hash >> 32) as u32 | 1)
    }
}

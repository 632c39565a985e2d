//! Lays the partitions' indexes out in memory that the agent and PostgreSQL's processes share.
//!
//! A lock is never held across I/O. The death of any of these processes ends the node, so a lock
//! needs no recovery.

use std::fs::File;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{io, slice};

use super::ExtentClaims;
use super::partition::{Bucket, Header, Partition, Slot};
use crate::shared_memory::SharedMemory;

const MAX_PARTITION_COUNT: usize = 64;
const MIN_PARTITION_SLOTS: usize = 1024;
/// The clock, the claims and each partition start on their own pair of cache lines.
const ALIGNMENT: usize = 128;
const PARTITIONS_OFFSET: usize = ALIGNMENT + size_of::<ExtentClaims>();
const SPIN_COUNT: u32 = 1000;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_micros(20);

/// A partition's buckets and then its slots follow this.
#[repr(C)]
struct PartitionStart {
    is_locked: AtomicBool,
    header: Header,
}

pub struct SharedIndex {
    memory: SharedMemory,
    partition_bytes: usize,
    pub partition_count: usize,
    pub slots_per_partition: usize,
}

impl SharedIndex {
    /// Maps `file` as the index of at most `capacity` pages, which must not be 0.
    ///
    /// # Safety
    /// `file` must start empty, and be changed only through indexes of this `capacity`.
    pub unsafe fn map(file: &File, capacity: usize) -> io::Result<Self> {
        let partition_count = (capacity / MIN_PARTITION_SLOTS).clamp(1, MAX_PARTITION_COUNT);
        let slots_per_partition = capacity / partition_count;
        let table_bytes = slots_per_partition * (size_of::<Bucket>() + size_of::<Slot>());
        let partition_bytes =
            (size_of::<PartitionStart>() + table_bytes).next_multiple_of(ALIGNMENT);
        let memory =
            SharedMemory::map(file, PARTITIONS_OFFSET + partition_count * partition_bytes)?;
        Ok(Self { memory, partition_bytes, partition_count, slots_per_partition })
    }

    /// Returns the logical time, which each fill ticket advances.
    pub fn get_clock(&self) -> &AtomicU64 {
        // SAFETY: the mapping starts with the clock.
        unsafe { &*self.memory.get_address().cast() }
    }

    pub fn get_warm_up_budget(&self) -> &AtomicU64 {
        // SAFETY: the budget follows the clock, before the claims.
        unsafe { &*self.memory.get_address().cast::<AtomicU64>().add(1) }
    }

    pub fn get_claims(&self) -> &ExtentClaims {
        // SAFETY: the claims follow the clock, and zeros are valid for them.
        unsafe { &*self.memory.get_address().byte_add(ALIGNMENT).cast() }
    }

    pub fn run_locked<T>(&self, index: usize, action: impl FnOnce(&mut Partition) -> T) -> T {
        assert!(index < self.partition_count);
        // SAFETY: the partition is inside the mapping and aligned, zeros are valid for its types,
        // and the lock makes the references exclusive.
        unsafe {
            let start: *mut PartitionStart = self
                .memory
                .get_address()
                .byte_add(PARTITIONS_OFFSET + index * self.partition_bytes)
                .cast();
            let (buckets, count) = (start.add(1).cast::<Bucket>(), self.slots_per_partition);
            acquire_lock(&(*start).is_locked);
            let result = action(&mut Partition {
                header: &mut (*start).header,
                buckets: slice::from_raw_parts_mut(buckets, count),
                slots: slice::from_raw_parts_mut(buckets.add(count).cast(), count),
            });
            (*start).is_locked.store(false, Release);
            result
        }
    }
}

fn acquire_lock(is_locked: &AtomicBool) {
    let mut spin_count = 0;
    while is_locked.load(Relaxed) || is_locked.swap(true, Acquire) {
        if spin_count < SPIN_COUNT {
            spin_count += 1;
            std::hint::spin_loop();
        } else {
            std::thread::sleep(LOCK_RETRY_INTERVAL);
        }
    }
}

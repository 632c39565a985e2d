//! Raises the estimates of index growth when new pages fall in the shards of a few workers.
//!
//! A worker reports its headroom multiplied by its [`ServingTopology::get_scale_factor`], as if new
//! pages were spread evenly. So an estimate must be at least each worker's own part times that factor.

use surgepage_format::PageId;
use surgepage_protocol::shard::ServingTopology;

/// What a worker may get beyond its share. It covers chance, and fits in the memory that it keeps free.
pub(super) const SLACK_BYTES: u64 = 256 << 10;

/// Returns whether some worker of `topology` serves only a part of the shards.
pub(super) fn allows_skew(topology: &ServingTopology) -> bool {
    topology.get_max_scale_factor() > 1.0
}

/// The skew of a stream of batches, as a leaky bucket for each worker that the total drains.
#[derive(Debug, Default)]
pub(super) struct StreamSkew {
    pub topology: ServingTopology,
    /// The total at which each worker's bucket is empty.
    drained_totals: Vec<u64>,
}

impl StreamSkew {
    pub fn new(topology: ServingTopology) -> Self {
        Self { drained_totals: vec![0; topology.get_workers().len()], topology }
    }

    /// Returns the total that follows `total_bytes` when `page_id` adds `byte_count`.
    #[inline]
    pub fn add_page(&mut self, page_id: PageId, byte_count: u64, total_bytes: u64) -> u64 {
        let mut new_total = total_bytes + byte_count;
        for &index in self.topology.find_page_copy_set(page_id) {
            let factor = self.topology.get_scale_factor(index as usize);
            let [scaled_bytes, slack_bytes] =
                [byte_count, SLACK_BYTES].map(|bytes| (bytes as f64 * factor) as u64);
            let drained_total = &mut self.drained_totals[index as usize];
            *drained_total =
                (*drained_total).clamp(total_bytes, total_bytes + slack_bytes) + scaled_bytes;
            new_total = new_total.max(drained_total.saturating_sub(slack_bytes));
        }
        new_total
    }
}

/// The skew of one batch.
pub(super) struct BatchSkew {
    topology: ServingTopology,
    /// Each worker's part. It stays empty while the whole batch is within the slack.
    worker_bytes: Vec<u64>,
}

impl BatchSkew {
    pub fn new(topology: ServingTopology) -> Self {
        Self { topology, worker_bytes: Vec::new() }
    }

    /// Takes `byte_count` for `page_id`, after which the batch has `total_bytes`. Returns the estimate.
    pub fn add_page(&mut self, page_id: PageId, byte_count: u64, total_bytes: u64) -> u64 {
        if total_bytes <= SLACK_BYTES || !allows_skew(&self.topology) {
            return total_bytes;
        }
        self.worker_bytes.resize(self.topology.get_workers().len(), 0);
        let scaled_parts = self.topology.find_page_copy_set(page_id).iter().map(|&index| {
            let worker_bytes = &mut self.worker_bytes[index as usize];
            *worker_bytes += byte_count;
            let factor = self.topology.get_scale_factor(index as usize);
            (worker_bytes.saturating_sub(SLACK_BYTES) as f64 * factor) as u64
        });
        scaled_parts.fold(total_bytes, u64::max)
    }

    pub fn remove_page(&mut self, page_id: PageId, byte_count: u64) {
        if !self.worker_bytes.is_empty() {
            for &index in self.topology.find_page_copy_set(page_id) {
                let worker_bytes = &mut self.worker_bytes[index as usize];
                *worker_bytes = worker_bytes.saturating_sub(byte_count);
            }
        }
    }
}

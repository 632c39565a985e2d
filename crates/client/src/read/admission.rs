//! Bounds the reads that a client has in progress, whatever they wait for.
//!
//! A burst of any size is admitted, because its memory is already the caller's. Only a queue that
//! stays over the limit refuses reads, and only those of workers that have more than their share of
//! it. So an unavailable shard does not block the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use surgepage_protocol::ServiceError;
use tokio::time::Instant;

/// The limit on requests in progress. Each may hold a receive buffer of its pages' size.
const MAX_LENGTH: usize = 16_384;

/// How long the queue may be over [`MAX_LENGTH`] before it refuses reads.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// A shorter queue does not count reads by worker, and has recovered from any overload.
const SHORT_LENGTH: usize = MAX_LENGTH / 2;

/// The requests in progress whose shards have the same first copy.
pub(crate) type WorkerQueueLength = Arc<AtomicUsize>;

pub(crate) struct ReadQueue {
    length: AtomicUsize,
    base_time: Instant,
    /// When refusals begin, in microseconds after `base_time`, or 0 if the queue has not been full.
    refusal_micros: AtomicU64,
    /// The requests that wait for no single worker. Each kind has a share, as a worker does.
    pub(super) saved_position_length: WorkerQueueLength,
    pub(super) file_size_length: WorkerQueueLength,
}

/// Counts one request until it is dropped.
pub(super) struct QueueEntry<'a> {
    queue: &'a ReadQueue,
    worker_length: Option<WorkerQueueLength>,
}

impl ReadQueue {
    pub fn new() -> Self {
        Self {
            length: 0.into(),
            base_time: Instant::now(),
            refusal_micros: 0.into(),
            saved_position_length: Arc::default(),
            file_size_length: Arc::default(),
        }
    }

    /// Admits a request that starts at `now`. `find_worker` returns the queue length of the
    /// request's first copy, and the number of workers, if the client has a shard map.
    #[inline]
    pub(super) fn admit_request(
        &self,
        now: Instant,
        find_worker: impl FnOnce() -> Option<(WorkerQueueLength, usize)>,
    ) -> Result<QueueEntry<'_>, ServiceError> {
        let length = self.length.fetch_add(1, Relaxed);
        let mut entry = QueueEntry { queue: self, worker_length: None };
        if length < SHORT_LENGTH {
            return Ok(entry);
        }
        let has_worker_room = find_worker().is_some_and(|(worker_length, worker_count)| {
            let worker_length = entry.worker_length.insert(worker_length).fetch_add(1, Relaxed);
            worker_length < SHORT_LENGTH.div_ceil(worker_count)
        });
        if length < MAX_LENGTH || self.is_burst(now) || has_worker_room {
            return Ok(entry);
        }
        Err(ServiceError::overloaded(format_args!(
            "the client has had over {MAX_LENGTH} reads in progress for {BURST_DURATION:?}; \
             retry later, or start fewer at once"
        )))
    }

    /// Returns whether the queue, which is full at `now`, became so within [`BURST_DURATION`].
    fn is_burst(&self, now: Instant) -> bool {
        let micros = (now - self.base_time).as_micros() as u64;
        let end_micros = micros + BURST_DURATION.as_micros() as u64;
        let result = self.refusal_micros.compare_exchange(0, end_micros, Relaxed, Relaxed);
        result.err().is_none_or(|refusal_micros| micros < refusal_micros)
    }
}

impl Drop for QueueEntry<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.queue.length.fetch_sub(1, Relaxed) == SHORT_LENGTH {
            self.queue.refusal_micros.store(0, Relaxed);
        }
        if let Some(worker_length) = &self.worker_length {
            worker_length.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_refuses_only_after_a_burst_and_only_the_worker_that_fills_it() {
        let (queue, start) = (ReadQueue::new(), Instant::now());
        let workers: [WorkerQueueLength; 2] = Default::default();
        let admit = |seconds, index: usize| {
            let now = start + Duration::from_secs_f64(seconds);
            queue.admit_request(now, || Some((workers[index].clone(), workers.len())))
        };
        for burst_start in [0.0, 5.0] {
            let mut entries = Vec::from_iter((0..50_000).map(|_| admit(burst_start, 0).unwrap()));
            assert!(admit(burst_start + 0.9, 0).is_ok());
            let later = burst_start + 1.1;
            assert!(admit(later, 0).is_err_and(|error| error.is_retryable()));
            let other_entries = Vec::from_iter(std::iter::from_fn(|| admit(later, 1).ok()));
            assert_eq!(other_entries.len(), MAX_LENGTH / 4);
            drop(other_entries);
            entries.truncate(MAX_LENGTH - 10);
            entries.extend(std::iter::from_fn(|| admit(later, 0).ok()));
            assert_eq!(entries.len(), MAX_LENGTH);
        }
    }
}

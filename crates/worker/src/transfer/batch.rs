//! Copies a batch of shards from one peer, with several requests in flight.

use std::time::{Duration, Instant};

use surgepage_protocol::WorkerId;
use surgepage_protocol::control::statistics::LatencyHistogram;
use surgepage_protocol::shard::ShardId;

use super::copy::PageCopier;
use super::pacer::TransferPacer;
use super::step::{Progress, StepContext, TransferError};
use crate::output::{Call, PendingCall};

pub(super) const COPIERS_PER_BATCH: usize = 8;

const TARGET_BATCH_DURATION: Duration = Duration::from_millis(400);
const LATENCY_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);

pub(super) struct BatchCopy {
    pub peer: WorkerId,
    copiers: Vec<PageCopier>,
    /// The other copiers continue after a failure, so that their shards are not copied twice.
    first_error: Option<TransferError>,
    shard_count: usize,
    start_time: Instant,
    next_sample_time: Instant,
    latency_call: Option<PendingCall<LatencyHistogram>>,
}

impl BatchCopy {
    pub fn new(peer: WorkerId, shards: &[ShardId], copies_damage: bool, now: Instant) -> Self {
        let chunks = shards.chunks(shards.len().div_ceil(COPIERS_PER_BATCH));
        Self {
            peer,
            copiers: chunks
                .map(|shards| PageCopier::for_shards(peer, shards, copies_damage))
                .collect(),
            first_error: None,
            shard_count: shards.len(),
            start_time: now,
            next_sample_time: now + LATENCY_SAMPLE_INTERVAL,
            latency_call: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.copiers.iter().filter_map(PageCopier::get_deadline).min()
    }

    /// Returns the shard count of the batch that follows this one, which ended at `now`.
    pub fn compute_next_shard_count(&self, now: Instant) -> usize {
        let growth = TARGET_BATCH_DURATION.div_duration_f64(now - self.start_time).min(4.0);
        COPIERS_PER_BATCH.max((self.shard_count as f64 * growth) as usize)
    }

    /// `own_latency` is the total read latency of this worker.
    pub fn run_step(
        &mut self,
        context: &mut StepContext,
        pacer: &mut TransferPacer,
        own_latency: &LatencyHistogram,
    ) -> Result<Progress, TransferError> {
        if let Some(result) = self.latency_call.as_ref().and_then(PendingCall::take_result) {
            (self.latency_call, self.next_sample_time) =
                (None, context.now + LATENCY_SAMPLE_INTERVAL);
            if let Ok(peer_latency) = result {
                pacer.adjust_rate((context.state.id, *own_latency), (self.peer, peer_latency));
            }
        } else if self.latency_call.is_none() && context.now >= self.next_sample_time {
            self.latency_call =
                Some(context.state.outbox.start_call(Call::GetReadLatency(self.peer)));
        }
        for index in 0..self.copiers.len() {
            match self.copiers[index].run_step(context, pacer) {
                Ok(Progress::Blocked) => continue,
                // The copier keeps its turn until it blocks, so its pages get consecutive slots.
                Ok(Progress::Advanced) => self.copiers.rotate_left(index),
                result => {
                    self.first_error = self.first_error.take().or(result.err());
                    self.copiers.remove(index);
                }
            }
            return Ok(Progress::Advanced);
        }
        if !self.copiers.is_empty() {
            return Ok(Progress::Blocked);
        }
        self.first_error.take().map_or(Ok(Progress::Finished), Err)
    }
}

//! Copies a batch of shards from one peer, with several requests in flight.

use std::time::{Duration, Instant};

use surgepage_controller::transfer::{EndLoad, TransferPacer};
use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::shard::ShardId;

use super::copy::PageCopier;
use super::step::{Progress, StepContext, TransferError};
use crate::output::{Call, PendingCall};

pub(super) const COPIERS_PER_BATCH: usize = 8;

/// Each batch starts a new subscription, which delays the reads of the newest position.
const TARGET_BATCH_DURATION: Duration = Duration::from_millis(1500);
const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);

pub(super) struct BatchCopy {
    pub peer: WorkerId,
    copiers: Vec<PageCopier>,
    /// The other copiers continue after a failure, so that their shards are not copied twice.
    first_error: Option<TransferError>,
    shard_count: usize,
    start_time: Instant,
    next_sample_time: Instant,
    load_call: Option<PendingCall<EndLoad>>,
}

impl BatchCopy {
    pub fn new(
        peer: WorkerId,
        shards: &[ShardId],
        fallback_peers: Option<&[WorkerId]>,
        now: Instant,
    ) -> Self {
        let chunks = shards.chunks(shards.len().div_ceil(COPIERS_PER_BATCH));
        Self {
            peer,
            copiers: chunks
                .map(|shards| PageCopier::for_shards(peer, shards, fallback_peers))
                .collect(),
            first_error: None,
            shard_count: shards.len(),
            start_time: now,
            next_sample_time: now,
            load_call: None,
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

    /// Adds each finished shard to `copied_shards`, with the position from which it is complete.
    pub fn run_step(
        &mut self,
        context: &mut StepContext,
        pacer: &mut TransferPacer,
        copied_shards: &mut Vec<(ShardId, Position)>,
    ) -> Result<Progress, TransferError> {
        self.sample_loads(context, pacer);
        let result = self.run_copier_step(context, pacer);
        self.copiers.iter_mut().for_each(|copier| copied_shards.append(&mut copier.copied_shards));
        let pinned_positions = self.copiers.iter().filter_map(PageCopier::get_pinned_position);
        context.state.log.max_horizon = pinned_positions.min().unwrap_or(Position::MAX);
        result
    }

    fn sample_loads(&mut self, context: &mut StepContext, pacer: &mut TransferPacer) {
        let StepContext { state, measure_load, now, .. } = context;
        if let Some(result) = self.load_call.as_ref().and_then(PendingCall::take_result) {
            (self.load_call, self.next_sample_time) = (None, *now + LOAD_SAMPLE_INTERVAL);
            if let Ok(peer_load) = result {
                pacer.adjust_rate((state.id, measure_load()), (self.peer, peer_load), *now);
            }
        } else if self.load_call.is_none() && *now >= self.next_sample_time {
            self.load_call = Some(state.outbox.start_call(Call::GetPeerLoad(self.peer)));
        }
    }

    fn run_copier_step(
        &mut self,
        context: &mut StepContext,
        pacer: &mut TransferPacer,
    ) -> Result<Progress, TransferError> {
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

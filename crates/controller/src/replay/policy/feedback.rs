//! The default policy: feed-forward from the ingest rate, with a correction from the lag.

use std::time::Duration;

use super::ReplayPolicy;
use crate::filter::SmoothedRatio;
use crate::replay::{ReplayPlan, ReplaySettings, WorkerSample};

#[derive(Default)]
pub(super) struct FeedbackPolicy {
    previous_sample: Option<(Duration, WorkerSample)>,
    ingest_rate: SmoothedRatio,
    replay_up_to: surgepage_format::Position,
}

impl ReplayPolicy for FeedbackPolicy {
    fn compute_plan(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        settings: &ReplaySettings,
    ) -> ReplayPlan {
        let (previous_time, previous) =
            self.previous_sample.replace((now, *sample)).unwrap_or((now, *sample));
        let seconds = (now - previous_time).as_secs_f64();
        let bound = settings.max_apply_lag_bytes as f64;
        let max_age = settings.max_record_age.as_secs_f64().max(0.01);
        let byte_count = sample.received.bytes_since(previous.received) as f64;
        let age = 8.0 * (byte_count / bound + seconds / max_age);
        self.ingest_rate.add_sample(byte_count, seconds, age);
        let ingest_rate = self.ingest_rate.get_ratio().unwrap_or(0.0);
        let log_end = sample.get_requested_log_end();
        let cursor = self.replay_up_to.max(sample.replayed);
        let lag = log_end.bytes_since(cursor) as f64;
        let pace = (ingest_rate * (4.0 * lag / bound - 1.0)).max(lag / max_age);
        let advance = (pace * seconds).max(lag - 0.6 * bound).ceil();
        self.replay_up_to = (cursor + advance as u64).min(sample.received);
        ReplayPlan { replay_up_to: self.replay_up_to, ..ReplayPlan::UNLIMITED }
    }
}

//! Paces a worker's progress reports to the log leader.

use std::time::{Duration, Instant};

use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};

use crate::output::{Call, Outbox, PendingCall};
use crate::state::SharedState;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(5);

/// A failed report is repeated this soon, so that the leader does not take the worker for silent.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The round trip is the mean over about this many reports.
const SMOOTHING_COUNT: u32 = 64;

/// A longer round trip counts as this, so that one pause does not look like a slow link.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(250);

enum ReportState {
    WaitingUntil(Instant),
    /// With the time at which the report was sent.
    Reporting(Instant, PendingCall<ProgressReply>),
}

pub(crate) struct ProgressReporter {
    state: ReportState,
    pub mean_round_trip: Duration,
}

impl ProgressReporter {
    pub fn new(now: Instant) -> Self {
        Self { state: ReportState::WaitingUntil(now), mean_round_trip: Duration::ZERO }
    }

    /// Returns when the next report is due, unless one is in flight.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.state {
            ReportState::WaitingUntil(time) => Some(time),
            ReportState::Reporting(..) => None,
        }
    }

    pub fn send_report(&mut self, report: ReportProgress, outbox: &mut Outbox, now: Instant) {
        self.state = ReportState::Reporting(now, outbox.start_call(Call::ReportProgress(report)));
    }

    /// Applies the result of the report in flight, if it has arrived.
    pub fn apply_result(&mut self, state: &mut SharedState, now: Instant) {
        let ReportState::Reporting(send_time, call) = &self.state else { return };
        let mut max_delay = Duration::MAX;
        match call.take_result() {
            None => return,
            Some(Ok(reply)) => state.log.apply_progress_reply(reply, &mut state.store),
            Some(Err(error)) => {
                tracing::debug!(%error, "cannot report progress to the log leader");
                state.log.progress.is_in_sync = false;
                max_delay = MAX_RETRY_DELAY;
            }
        }
        let earlier_sum = self.mean_round_trip * (SMOOTHING_COUNT - 1);
        self.mean_round_trip =
            (earlier_sum + MAX_ROUND_TRIP.min(now - *send_time)) / SMOOTHING_COUNT;
        let interval = Duration::from_micros(state.log.progress.report_interval_micros);
        self.state =
            ReportState::WaitingUntil(now + interval.clamp(MIN_REPORT_INTERVAL, max_delay));
    }
}

//! Paces a worker's progress reports to the log leader.

use std::time::{Duration, Instant};

use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};

use crate::output::{Call, Outbox, PendingCall};
use crate::state::SharedState;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(5);

/// A failed report is repeated this soon, so that the leader does not take the worker for silent.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(20);

pub(crate) enum ProgressReporter {
    WaitingUntil(Instant),
    Reporting(PendingCall<ProgressReply>),
}

impl ProgressReporter {
    /// Returns when the next report is due, unless one is in flight.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self {
            Self::WaitingUntil(time) => Some(*time),
            Self::Reporting(_) => None,
        }
    }

    pub fn send_report(&mut self, report: ReportProgress, outbox: &mut Outbox) {
        *self = Self::Reporting(outbox.start_call(Call::ReportProgress(report)));
    }

    /// Applies the result of the report in flight, if it has arrived.
    pub fn apply_result(&mut self, state: &mut SharedState, now: Instant) {
        let Self::Reporting(call) = self else { return };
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
        let interval = Duration::from_micros(state.log.progress.report_interval_micros);
        *self = Self::WaitingUntil(now + interval.clamp(MIN_REPORT_INTERVAL, max_delay));
    }
}

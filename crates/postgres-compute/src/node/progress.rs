//! Reports the progress of a node's start, and ends a start that takes too long.

use std::fmt;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_postgres::Lsn;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::error::{ComputeError, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// Without a timeout from the user, how long a step with a position may fail to advance it, and how
/// long the WAL receiver may take to connect.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// What a starting node is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StartStep {
    RestoringFiles,
    Fencing,
    DownloadingWal { position: Position, end: Position },
    ReplayingWal { position: Position, end: Position },
    ConnectingWalReceiver,
    RestoringRetainedWal,
}

impl fmt::Display for StartStep {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::RestoringFiles => write!(formatter, "reaching the cluster and restoring files"),
            Self::Fencing => write!(formatter, "fencing the previous primary"),
            Self::DownloadingWal { position, end } => {
                write!(formatter, "downloading WAL, at {} of {}", Lsn(position), Lsn(end))
            }
            Self::ReplayingWal { position, end } if position < end => {
                write!(formatter, "replaying WAL, at {} of {}", Lsn(position), Lsn(end))
            }
            Self::ReplayingWal { .. } => {
                write!(
                    formatter,
                    "waiting for PostgreSQL to open: a primary must save a checkpoint"
                )
            }
            Self::ConnectingWalReceiver => write!(
                formatter,
                "waiting for PostgreSQL's WAL receiver, whose errors are in the server's log"
            ),
            Self::RestoringRetainedWal => write!(formatter, "restoring the WAL that slots retain"),
        }
    }
}

/// Lets a start or a promotion outlast an outage of the cluster.
pub struct OutageRetry {
    /// What the log says about each failure.
    warning: &'static str,
    timeout: Duration,
    attempt_start_time: Instant,
    outage_start_time: Option<Instant>,
}

impl OutageRetry {
    /// Starts the first attempt. Without a `timeout`, an outage may last for [`STALL_TIMEOUT`].
    pub fn new(warning: &'static str, timeout: Option<Duration>) -> Self {
        let timeout = timeout.unwrap_or(STALL_TIMEOUT);
        Self { warning, timeout, attempt_start_time: Instant::now(), outage_start_time: None }
    }

    /// Returns when the next attempt is due, or fails with `error` if there is none.
    pub async fn handle_error(&mut self, error: ComputeError) -> Result<()> {
        // An attempt that has run for so long has reached the cluster.
        self.outage_start_time.take_if(|_| self.attempt_start_time.elapsed() >= self.timeout);
        let outage_duration = self.outage_start_time.get_or_insert_with(Instant::now).elapsed();
        if !error.is_transient() || outage_duration >= self.timeout {
            return Err(error);
        }
        tracing::warn!(%error, "{}; retrying", self.warning);
        sleep(POLL_INTERVAL).await;
        self.attempt_start_time = Instant::now();
        Ok(())
    }
}

/// Logs `progress` until the start has taken `timeout` or, without one, has stalled.
pub async fn monitor_start(
    progress: &watch::Sender<StartStep>,
    timeout: Option<Duration>,
) -> ComputeError {
    let start_time = Instant::now();
    let (mut step, mut change_time, mut report_time) = (*progress.borrow(), start_time, start_time);
    loop {
        sleep(POLL_INTERVAL).await;
        if step != *progress.borrow() {
            (step, change_time) = (*progress.borrow(), Instant::now());
        }
        if report_time.elapsed() >= REPORT_INTERVAL {
            tracing::info!("the node is {step}");
            report_time = Instant::now();
        }
        let can_stall = matches!(
            step,
            StartStep::DownloadingWal { .. }
                | StartStep::ReplayingWal { .. }
                | StartStep::ConnectingWalReceiver
        );
        let failure = match timeout {
            // PostgreSQL has opened, and an abandoned slot can retain any amount of WAL.
            _ if step == StartStep::RestoringRetainedWal => continue,
            Some(timeout) if start_time.elapsed() >= timeout => {
                format!("did not start within {timeout:?}")
            }
            None if can_stall && change_time.elapsed() >= STALL_TIMEOUT => {
                format!("made no progress for {STALL_TIMEOUT:?}")
            }
            _ => continue,
        };
        return ComputeError::Refused(format!("the node {failure} (see --timeout); it was {step}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn timeout_does_not_apply_to_the_retained_wal() {
        for (step, expects_failure) in
            [(StartStep::Fencing, true), (StartStep::RestoringRetainedWal, false)]
        {
            let progress = watch::Sender::new(step);
            let monitor = monitor_start(&progress, Some(Duration::ZERO));
            let result = tokio::time::timeout(3 * POLL_INTERVAL, monitor).await;
            assert_eq!(result.is_ok(), expects_failure, "{step}");
        }
    }
}

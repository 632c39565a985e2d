//! Decides whether a stalled upload is worth waiting for.
//!
//! On a lossy link, TCP's retransmission timeouts look like a partition. A new connection starts the
//! upload again, so a stall may last as long as the upload has advanced.

use std::io;
use std::ops::Range;
use std::time::Duration;

use surgepage_transport::{FrameReader, UploadState};
use tokio::time::Instant;

const MAX_STALL_DURATION: Duration = Duration::from_secs(60);

/// Watches one connection from one reply to the next.
#[derive(Default)]
pub(super) struct UploadMonitor {
    /// The first and the latest time at which the upload was seen to advance.
    advancing_times: Option<Range<Instant>>,
}

impl UploadMonitor {
    /// Returns the state of the upload, which counts as advancing during a tolerated stall.
    pub fn sample_state(&mut self, reader: &FrameReader) -> io::Result<UploadState> {
        let state = self.record_state(reader.get_upload_state()?, Instant::now());
        if state == UploadState::Advancing {
            reader.extend_upload_timeout(self.get_max_stall())?;
        }
        Ok(state)
    }

    fn record_state(&mut self, state: UploadState, now: Instant) -> UploadState {
        match (state, &self.advancing_times) {
            (UploadState::Advancing, _) => self.advancing_times.get_or_insert(now..now).end = now,
            (UploadState::Stalled, Some(times)) if now - times.end < self.get_max_stall() => {
                return UploadState::Advancing;
            }
            _ => {}
        }
        state
    }

    fn get_max_stall(&self) -> Duration {
        let duration = self.advancing_times.as_ref().map(|times| times.end - times.start);
        duration.unwrap_or_default().min(MAX_STALL_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use UploadState::{Advancing, Stalled};

    use super::*;

    #[test]
    fn stall_may_last_as_long_as_the_upload_has_advanced() {
        let (mut monitor, start) = (UploadMonitor::default(), Instant::now());
        let samples = [(Stalled, 0), (Advancing, 1), (Advancing, 11), (Stalled, 20), (Stalled, 22)];
        let states = samples.map(|(state, seconds)| {
            monitor.record_state(state, start + Duration::from_secs(seconds))
        });
        assert_eq!(states, [Stalled, Advancing, Advancing, Advancing, Stalled]);
    }
}

//! Deletes a store that is behind the trimmed log, and the files of a corrupt one. Either may be
//! the last copy of its pages, so a [`SourceCheck`] must succeed first.

use std::path::PathBuf;
use std::time::Instant;

use surgepage_format::Position;

use super::loader::{MAX_ADMISSION_DISK_USAGE, ShardLoader};
use super::source_check::{MIN_RETRY_INTERVAL, SourceCheck};
use super::step::Progress;
use crate::output::{Call, PendingCall};
use crate::state::SharedState;

/// The state of a store that can never catch up, because the log is trimmed past it.
pub(crate) struct StaleStore {
    /// The store is not stale after all if its received position changes.
    received: Position,
    check: Option<SourceCheck>,
    next_check_time: Instant,
    /// Why the store is kept.
    pub failure: Option<String>,
}

impl StaleStore {
    pub fn new(received: Position, now: Instant) -> Self {
        Self { received, check: None, next_check_time: now, failure: None }
    }

    /// Has `loader` empty the store once that is safe. Returns whether the store is no longer stale.
    pub fn poll_discard(
        &mut self,
        state: &mut SharedState,
        loader: &mut ShardLoader,
        now: Instant,
    ) -> bool {
        if state.get_received_position() != self.received {
            return true;
        }
        match self.check.as_mut().map(|check| check.run_step(state)) {
            None if now >= self.next_check_time && state.assignment.shards.map.version > 0 => {
                let has_pages = state.store.get_usage().stored_page_count > 0;
                let shards = state.assignment.get_durable_shards().iter().filter(|_| has_pages);
                self.check =
                    Some(SourceCheck::start(shards.copied().collect(), &mut state.outbox, now));
            }
            Some(Ok(Progress::Finished)) => {
                loader.discard_stale_shards(state);
                return true;
            }
            Some(Err(error)) => {
                self.next_check_time = end_failed_check(&mut self.check, now);
                self.failure = Some(error.to_string());
            }
            _ => {}
        }
        false
    }
}

/// The directory of a corrupt store. It is deleted only if the disk is nearly full.
pub(crate) struct CorruptStore {
    pub path: PathBuf,
    check: Option<SourceCheck>,
    deletion: Option<PendingCall<()>>,
    next_check_time: Instant,
}

impl CorruptStore {
    pub fn new(path: PathBuf, now: Instant) -> Self {
        Self { path, check: None, deletion: None, next_check_time: now }
    }

    /// Returns whether the directory has been deleted.
    pub fn poll_deletion(&mut self, state: &mut SharedState, now: Instant) -> bool {
        let path = self.path.display();
        let error = match (self.check.as_mut().map(|check| check.run_step(state)), &self.deletion) {
            (None, None)
                if now >= self.next_check_time
                    && state.assignment.shards.map.version > 0
                    && state.disk_space.budget.usage >= MAX_ADMISSION_DISK_USAGE =>
            {
                let shards = &state.assignment.shards.held - state.assignment.get_durable_shards();
                self.check =
                    Some(SourceCheck::start(Vec::from_iter(shards), &mut state.outbox, now));
                return false;
            }
            (Some(Ok(Progress::Finished)), _) => {
                tracing::warn!(%path, "deleting a corrupt store, because the disk is nearly full");
                let call = state.outbox.start_call(Call::DeleteCorruptStore(self.path.clone()));
                (self.check, self.deletion) = (None, Some(call));
                return false;
            }
            (Some(Err(error)), _) => error,
            (_, Some(call)) => match call.take_result() {
                Some(Err(error)) => error.into(),
                result => return result.is_some(),
            },
            _ => return false,
        };
        tracing::warn!(%path, %error, "cannot delete a corrupt store yet");
        (self.deletion, self.next_check_time) = (None, end_failed_check(&mut self.check, now));
        false
    }
}

/// Returns the time of the next check.
fn end_failed_check(check: &mut Option<SourceCheck>, now: Instant) -> Instant {
    check.take().map_or(now + MIN_RETRY_INTERVAL, |check| check.compute_retry_time(now))
}

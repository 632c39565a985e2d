//! Decides from the archive's state what a replica reports, and whether it serves at all.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::Replica;
use surgepage_protocol::control::problem::{Impact, Problem};

/// How long a replica whose log has been used delays its service for the first check.
const FIRST_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// After this long without a completed step, the archive counts as failing.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What the archive task has found so far. Times count from the start of the process.
#[derive(Default)]
pub(super) struct ArchiveHealth {
    /// Whether the archive has been this log's at some time in this process.
    pub was_verified: bool,
    /// Whether the data directory may be a copy, whose original still owns the archive.
    pub is_relocated: bool,
    /// Whether the directory was empty, and no peer that serves has been seen. Its log may be a copy's.
    pub is_new: bool,
    /// The end of the archived log when the archive was opened.
    pub archive_end: Position,
    /// Why the archive is not this log's. Only a successful check clears it.
    pub conflict: Option<String>,
    pub error: Option<String>,
    pub retention_error: Option<String>,
    pub last_step_time: Duration,
}

impl ArchiveHealth {
    /// Returns whether most replicas have moved, and neither the archive nor a peer has accepted that.
    pub fn is_relocation_unconfirmed(&self) -> bool {
        self.is_relocated && !self.was_verified
    }

    pub fn find_error(&self, now: Duration) -> Option<String> {
        let is_stalled = now.saturating_sub(self.last_step_time) > STALL_TIMEOUT;
        let stall =
            is_stalled.then(|| format!("the archive has not answered for over {STALL_TIMEOUT:?}"));
        self.conflict.clone().or_else(|| self.error.clone()).or(stall)
    }

    /// A log that never had a writer serves only once it owns the archive, since its empty disks
    /// may have replaced a lost log. Any other log outlasts an outage of the archive.
    pub fn find_problem(&self, now: Duration, replica: &Replica) -> Option<Problem> {
        if let Some(conflict) = &self.conflict {
            return Some(Problem::new("archive_diverged", Impact::Diverged, conflict));
        }
        let is_blocked = !self.was_verified
            && (self.is_relocated
                || self.is_new
                || replica.is_log_unused()
                || replica.get_log().get_end().position < self.archive_end);
        match self.find_error(now) {
            Some(error) if is_blocked => {
                let cause = format!("the log is not served until the archive is checked: {error}");
                let impact = if replica.is_leader() {
                    Impact::WritesStopped
                } else {
                    Impact::NodeUnavailable
                };
                Some(Problem::new("archive_unverified", impact, cause))
            }
            Some(error) => Some(Problem::new("archive_failing", Impact::Degraded, error)),
            None if is_blocked || !self.was_verified && now < FIRST_CHECK_TIMEOUT => {
                let cause = "the log is being compared with the archive";
                Some(Problem::new("archive_unverified", Impact::NodeUnavailable, cause))
            }
            None => self.retention_error.as_ref().map(|error| {
                let cause = format!("cannot delete expired archive objects: {error}");
                Problem::new("archive_retention_failing", Impact::Degraded, cause)
            }),
        }
    }
}

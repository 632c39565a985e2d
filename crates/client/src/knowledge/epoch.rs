//! The log epoch that reads name, so that no page server answers from a lost log.
//!
//! A position does not say which epoch it belongs to, and may come from another process. So a read
//! needs an epoch that a majority of replicas confirmed at most [`EPOCH_LEASE`] before it began.
//! A pinned client needs none, because all its positions belong to its epoch.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Mutex, OnceLock};

use surgepage_protocol::control::discovery::EPOCH_LEASE;
use surgepage_protocol::lineage::ANY_EPOCH;
use tokio::time::Instant;

use crate::ClientError;

/// Returns the epoch that a majority of `votes` names. A replica without a log or without an
/// answer has [`ANY_EPOCH`]. A minority proves nothing: a new log may have replaced the others.
pub(crate) fn find_majority_epoch(votes: &[u64]) -> Option<u64> {
    votes.iter().copied().find(|&epoch| {
        epoch != ANY_EPOCH && 2 * votes.iter().filter(|vote| **vote == epoch).count() > votes.len()
    })
}

pub(crate) struct EpochLease {
    epoch: AtomicU64,
    base_time: Instant,
    /// The end of the lease, in microseconds after `base_time`.
    expiry_micros: AtomicU64,
    /// The time of the newest evidence. Its lock orders the updates.
    evidence_time: Mutex<Instant>,
    /// The only epoch that the client accepts, if it has one.
    pinned_epoch: OnceLock<u64>,
}

impl EpochLease {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: ANY_EPOCH.into(),
            base_time: now,
            expiry_micros: 0.into(),
            evidence_time: now.into(),
            pinned_epoch: OnceLock::new(),
        }
    }

    /// Returns the epoch to name in a request.
    #[inline]
    pub fn get_epoch(&self) -> u64 {
        self.pinned_epoch.get().copied().unwrap_or_else(|| self.epoch.load(Acquire))
    }

    /// Returns whether a read that began at `start_time` may use [`Self::get_epoch`].
    #[inline]
    pub fn is_valid_at(&self, start_time: Instant) -> bool {
        if let Some(&pinned_epoch) = self.pinned_epoch.get() {
            return pinned_epoch == self.epoch.load(Acquire);
        }
        ((start_time - self.base_time).as_micros() as u64) < self.expiry_micros.load(Acquire)
    }

    /// Takes the epoch that the replicas confirmed in answer to requests sent at `request_time`.
    pub fn confirm_epoch(&self, epoch: u64, request_time: Instant) {
        let mut evidence_time = self.evidence_time.lock().expect("no holder panics");
        if request_time >= *evidence_time && epoch != ANY_EPOCH {
            *evidence_time = request_time;
            self.epoch.store(epoch, Release);
            let expiry_micros = (request_time + EPOCH_LEASE - self.base_time).as_micros() as u64;
            self.expiry_micros.store(expiry_micros, Release);
        }
    }

    /// Takes the epoch of a leader's reply, which may have been under way for any time.
    pub fn observe_epoch(&self, epoch: u64, now: Instant) {
        if self.epoch.load(Acquire) != epoch {
            let mut evidence_time = self.evidence_time.lock().expect("no holder panics");
            *evidence_time = now.max(*evidence_time);
            self.expiry_micros.store(0, Release);
            self.epoch.store(epoch, Release);
        }
    }

    /// Takes the epoch of a replica that may be behind, unless one is known.
    pub fn initialize_epoch(&self, epoch: u64) {
        let _ = self.epoch.compare_exchange(ANY_EPOCH, epoch, Release, Acquire);
    }

    pub fn pin_epoch(&self) {
        let _ = self.pinned_epoch.set(self.get_epoch());
    }

    pub fn is_pinned(&self) -> bool {
        self.pinned_epoch.get().is_some()
    }

    /// Fails if the log has left the pinned epoch.
    pub fn check_pin(&self) -> Result<(), ClientError> {
        let current_epoch = self.epoch.load(Acquire);
        match self.pinned_epoch.get() {
            Some(&pinned_epoch) if pinned_epoch != current_epoch => {
                Err(ClientError::EpochEnded { pinned_epoch, current_epoch })
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_confirms_an_epoch() {
        for (votes, expected_epoch) in [
            ([8, 8, 7], Some(8)),
            ([ANY_EPOCH, 7, 7], Some(7)),
            ([7, ANY_EPOCH, ANY_EPOCH], None),
            ([7, 8, ANY_EPOCH], None),
            ([ANY_EPOCH; 3], None),
        ] {
            assert_eq!(find_majority_epoch(&votes), expected_epoch, "{votes:?}");
        }
    }

    #[test]
    fn late_confirmation_does_not_restore_an_ended_epoch() {
        let start_time = Instant::now();
        let lease = EpochLease::new(start_time);
        lease.confirm_epoch(7, start_time);
        assert!(lease.is_valid_at(start_time) && !lease.is_valid_at(start_time + EPOCH_LEASE));
        lease.observe_epoch(8, start_time + EPOCH_LEASE / 2);
        lease.confirm_epoch(7, start_time + EPOCH_LEASE / 4);
        assert_eq!((lease.get_epoch(), lease.is_valid_at(start_time)), (8, false));
    }
}

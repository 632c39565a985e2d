//! The log epoch that reads name, so that no page server answers from a lost log.
//!
//! A position does not say which epoch it belongs to, and may come from another process. So a read
//! needs an epoch that a majority of replicas confirmed at most [`EPOCH_LEASE`] before it began.
//! The same holds for the history id within an epoch, which changes when the log may have lost records.
//!
//! A program may keep pages and positions, so a client also stays in the first epoch that it learns,
//! until the program accepts the next. A pinned client has no positions of another process, and so
//! needs no lease.

use std::sync::Mutex;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use surgepage_protocol::Epoch;
use surgepage_protocol::control::discovery::EPOCH_LEASE;
use surgepage_protocol::lineage::ANY_EPOCH;
use tokio::time::Instant;

use crate::ClientError;

/// Returns the epoch and history id that a majority of `votes` names. A replica without a log or without an
/// answer has [`ANY_EPOCH`]. A minority proves nothing: a new log may have replaced the others.
pub(crate) fn find_majority_epoch(votes: &[(Epoch, u32)]) -> Option<(Epoch, u32)> {
    votes.iter().copied().find(|vote| {
        vote.0 != ANY_EPOCH && 2 * votes.iter().filter(|other| *other == vote).count() > votes.len()
    })
}

pub(crate) struct EpochLease {
    /// The log's epoch, by the newest evidence.
    epoch: AtomicU64,
    /// The history id of the newest confirmation.
    history_id: AtomicU32,
    base_time: Instant,
    /// The end of the lease, in microseconds after `base_time`.
    expiry_micros: AtomicU64,
    /// Its lock orders the updates.
    evidence: Mutex<Evidence>,
    /// The only epoch in which calls succeed. [`ANY_EPOCH`] allows every epoch.
    accepted_epoch: AtomicU64,
    /// Whether reads in `accepted_epoch` need no lease.
    is_pinned: AtomicBool,
}

struct Evidence {
    /// The time of the newest evidence.
    time: Instant,
    /// Whether the first evidence sets `accepted_epoch`.
    keeps_first_epoch: bool,
    /// The epochs that [`EpochLease::accept_epoch`] has left, whose replies may still arrive.
    ended_epochs: Vec<Epoch>,
}

impl EpochLease {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: ANY_EPOCH.0.into(),
            history_id: 0.into(),
            base_time: now,
            expiry_micros: 0.into(),
            evidence: Evidence { time: now, keeps_first_epoch: true, ended_epochs: Vec::new() }
                .into(),
            accepted_epoch: ANY_EPOCH.0.into(),
            is_pinned: false.into(),
        }
    }

    /// Returns the epoch to name in a request.
    #[inline]
    pub fn get_epoch(&self) -> Epoch {
        self.get_accepted_epoch().unwrap_or_else(|| Epoch(self.epoch.load(Acquire)))
    }

    /// Returns the history id to name with [`Self::get_epoch`]. While the epoch changes, the two may
    /// not match, and no worker accepts them.
    #[inline]
    pub fn get_history_id(&self) -> u32 {
        self.history_id.load(Acquire)
    }

    /// Returns the only epoch in which calls succeed, if there is one.
    #[inline]
    pub fn get_accepted_epoch(&self) -> Option<Epoch> {
        Some(Epoch(self.accepted_epoch.load(Acquire))).filter(|epoch| *epoch != ANY_EPOCH)
    }

    /// Returns whether a read that began at `start_time` may use [`Self::get_epoch`].
    #[inline]
    pub fn is_valid_at(&self, start_time: Instant) -> bool {
        let start_micros = (start_time - self.base_time).as_micros() as u64;
        (self.is_pinned() || start_micros < self.expiry_micros.load(Acquire))
            && self.check_pin().is_ok()
    }

    /// Takes the epoch that the replicas confirmed in answer to requests sent at `request_time`.
    pub fn confirm_epoch(&self, (epoch, history_id): (Epoch, u32), request_time: Instant) {
        let mut evidence = self.evidence.lock().expect("no holder panics");
        if request_time >= evidence.time && epoch != ANY_EPOCH {
            evidence.time = request_time;
            self.history_id.store(history_id, Release);
            self.store_epoch(&evidence, epoch);
            let expiry_micros = (request_time + EPOCH_LEASE - self.base_time).as_micros() as u64;
            self.expiry_micros.store(expiry_micros, Release);
        }
    }

    /// Takes the history id of one current replica, if this client is pinned to its `epoch`. Such a
    /// client gets positions without a majority, and no page server of a lost history may answer them.
    pub fn observe_history(&self, (epoch, history_id): (Epoch, u32)) {
        let _evidence = self.evidence.lock().expect("no holder panics");
        if self.is_pinned() && self.get_accepted_epoch() == Some(epoch) {
            self.history_id.store(history_id, Release);
        }
    }

    /// Takes the epoch of a leader's reply, which may have been under way for any time. It fails
    /// unless calls succeed in that epoch.
    pub fn observe_epoch(&self, epoch: Epoch, now: Instant) -> Result<(), ClientError> {
        let mut evidence = self.evidence.lock().expect("no holder panics");
        if evidence.ended_epochs.contains(&epoch) {
            return compare_epochs(Some(epoch), self.get_epoch());
        }
        self.record_reply(&mut evidence, epoch, now);
        self.check_pin()
    }

    /// Like [`Self::observe_epoch`], but first makes `epoch` the accepted one.
    pub fn accept_epoch(&self, epoch: Epoch, now: Instant) {
        let mut evidence = self.evidence.lock().expect("no holder panics");
        self.record_reply(&mut evidence, epoch, now);
        if let Some(previous) = self.get_accepted_epoch() {
            evidence.ended_epochs.push(previous);
            evidence.ended_epochs.retain(|ended| *ended != epoch);
            self.accepted_epoch.store(epoch.0, Release);
        }
    }

    fn record_reply(&self, evidence: &mut Evidence, epoch: Epoch, now: Instant) {
        if Epoch(self.epoch.load(Acquire)) != epoch {
            evidence.time = now.max(evidence.time);
            self.expiry_micros.store(0, Release);
        }
        self.store_epoch(evidence, epoch);
    }

    fn store_epoch(&self, evidence: &Evidence, epoch: Epoch) {
        self.epoch.store(epoch.0, Release);
        if evidence.keeps_first_epoch {
            let _ = self.accepted_epoch.compare_exchange(ANY_EPOCH.0, epoch.0, AcqRel, Acquire);
        }
    }

    /// Takes the epoch of a replica that may be behind, unless one is known.
    pub fn initialize_epoch(&self, epoch: Epoch) {
        let _ = self.epoch.compare_exchange(ANY_EPOCH.0, epoch.0, Release, Acquire);
    }

    pub fn follow_epochs(&self) {
        let mut evidence = self.evidence.lock().expect("no holder panics");
        (evidence.keeps_first_epoch, evidence.ended_epochs) = (false, Vec::new());
        self.is_pinned.store(false, Release);
        self.accepted_epoch.store(ANY_EPOCH.0, Release);
    }

    pub fn pin_epoch(&self) {
        let _evidence = self.evidence.lock().expect("no holder panics");
        self.accepted_epoch.store(self.get_epoch().0, Release);
        self.is_pinned.store(true, Release);
    }

    #[inline]
    pub fn is_pinned(&self) -> bool {
        self.is_pinned.load(Acquire)
    }

    /// Fails if the log has left the accepted epoch.
    #[inline]
    pub fn check_pin(&self) -> Result<(), ClientError> {
        self.check_call_epoch(self.get_accepted_epoch())
    }

    /// Fails if the log has left `call_epoch`, the accepted epoch at the start of a call. That call's
    /// arguments stay those of the old log, even if another thread has accepted the new one.
    #[inline]
    pub fn check_call_epoch(&self, call_epoch: Option<Epoch>) -> Result<(), ClientError> {
        compare_epochs(
            call_epoch.or_else(|| self.get_accepted_epoch()),
            Epoch(self.epoch.load(Acquire)),
        )
    }
}

#[inline]
fn compare_epochs(expected_epoch: Option<Epoch>, current_epoch: Epoch) -> Result<(), ClientError> {
    match expected_epoch {
        Some(pinned_epoch) if pinned_epoch != current_epoch => {
            Err(ClientError::EpochEnded { pinned_epoch, current_epoch })
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_confirms_an_epoch() {
        let (old, new) = (Epoch(7), Epoch(8));
        for (votes, expected_epoch) in [
            ([new, new, old], Some(new)),
            ([ANY_EPOCH, old, old], Some(old)),
            ([old, ANY_EPOCH, ANY_EPOCH], None),
            ([old, new, ANY_EPOCH], None),
            ([ANY_EPOCH; 3], None),
        ] {
            let majority = find_majority_epoch(&votes.map(|epoch| (epoch, 0)));
            assert_eq!(majority, expected_epoch.map(|epoch| (epoch, 0)), "{votes:?}");
        }
        assert_eq!(find_majority_epoch(&[(old, 1), (old, 2), (ANY_EPOCH, 0)]), None);
        assert_eq!(find_majority_epoch(&[(old, 1), (old, 2), (old, 2)]), Some((old, 2)));
    }

    #[test]
    fn late_confirmation_does_not_restore_an_ended_epoch() {
        let start_time = Instant::now();
        let lease = EpochLease::new(start_time);
        lease.follow_epochs();
        lease.confirm_epoch((Epoch(7), 0), start_time);
        assert!(lease.is_valid_at(start_time) && !lease.is_valid_at(start_time + EPOCH_LEASE));
        lease.observe_epoch(Epoch(8), start_time + EPOCH_LEASE / 2).unwrap();
        lease.confirm_epoch((Epoch(7), 0), start_time + EPOCH_LEASE / 4);
        assert_eq!((lease.get_epoch(), lease.is_valid_at(start_time)), (Epoch(8), false));
    }

    #[test]
    fn late_reply_of_an_ended_epoch_fails_only_its_own_call() {
        let now = Instant::now();
        let lease = EpochLease::new(now);
        lease.initialize_epoch(Epoch(6));
        lease.observe_epoch(Epoch(7), now).unwrap();
        let expected =
            Err(ClientError::EpochEnded { pinned_epoch: Epoch(7), current_epoch: Epoch(8) });
        assert_eq!(lease.observe_epoch(Epoch(8), now), expected);
        lease.accept_epoch(Epoch(8), now);
        assert_eq!(lease.observe_epoch(Epoch(7), now), expected);
        assert_eq!(lease.check_call_epoch(Some(Epoch(7))), expected);
        assert_eq!((lease.check_pin(), lease.get_epoch()), (Ok(()), Epoch(8)));
    }
}

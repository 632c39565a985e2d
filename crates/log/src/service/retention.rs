//! Turns `history` and the leases into the replicated horizon.
//!
//! Clocks are never compared between replicas. A new leader restarts every lease's duration, and a
//! replica dates a position by when it learned of it, so a leader change only retains more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::control::log::AcquireLease;
use surgepage_protocol::{LeaseId, ServiceError};

use super::proposer::Proposer;
use crate::entry::ControlCommand;
use crate::state::Lease;

const MAX_LEASES: usize = 4096;

/// How many samples of the saved position span `history`.
const SAMPLES_PER_HISTORY: u32 = 1000;

/// The saved position over the last `history`. Every replica keeps it, in case it becomes leader.
#[derive(Default)]
pub(crate) struct SavedHistory {
    samples: VecDeque<(Duration, Position)>,
    /// The saved position as it was at least `history` ago.
    expired_position: Position,
}

impl SavedHistory {
    pub fn add_sample(&mut self, now: Duration, saved: Position, history: Duration) {
        if self.samples.back().is_none_or(|(time, _)| now - *time >= history / SAMPLES_PER_HISTORY)
        {
            self.samples.push_back((now, saved));
        }
        while let Some((_, position)) =
            self.samples.pop_front_if(|(time, _)| now - *time >= history)
        {
            self.expired_position = position;
        }
    }
}

/// The leases' deadlines on this leader's clock.
#[derive(Default)]
pub(super) struct LeaseDeadlines(BTreeMap<LeaseId, Duration>);

impl LeaseDeadlines {
    pub fn acquire_lease(
        &mut self,
        AcquireLease { lease, position, duration, tag }: AcquireLease,
        config: &ClusterConfig,
        proposer: &mut Proposer,
    ) -> Result<LeaseId, ServiceError> {
        let state = &proposer.state;
        if duration > config.max_lease_duration {
            return Err(ServiceError::invalid(format!(
                "the lease duration {duration:?} is above max_lease_duration, {:?}",
                config.max_lease_duration
            )));
        }
        if position < state.horizon {
            return Err(ServiceError::TooOld {
                requested: position,
                oldest_readable: state.horizon,
            });
        }
        let lineage = state.get_lineage();
        let [epoch_first_id, term_first_id] =
            [lineage.get_epoch_start(), lineage.get_newest_origin()]
                .map(|origin| LeaseId(state.compute_first_id(origin.unwrap_or_default().term)));
        if let Some(lease) = lease
            && !state.leases.contains_key(&lease)
            && !(epoch_first_id..=state.last_lease).contains(&lease)
        {
            let reason = format!("lease {lease} was never granted in this epoch of the log");
            return Err(ServiceError::Invalid { reason });
        }
        let lease = lease.unwrap_or(term_first_id.max(LeaseId(state.last_lease.0 + 1)));
        if state.leases.len() >= MAX_LEASES && !state.leases.contains_key(&lease) {
            return Err(ServiceError::unavailable(format!("all {MAX_LEASES} leases are in use")));
        }
        self.0.remove(&lease);
        proposer
            .propose_control(ControlCommand::SetLease(lease, Lease { position, duration, tag }));
        Ok(lease)
    }

    /// Ends the leases that are past their duration or `max_lease_lag`, and moves the horizon.
    pub fn advance_horizon(
        &mut self,
        now: Duration,
        history: &SavedHistory,
        config: &ClusterConfig,
        proposer: &mut Proposer,
    ) {
        let mut horizon = history.expired_position;
        for (id, lease) in proposer.state.leases.clone() {
            let deadline = *self.0.entry(id).or_insert(now.saturating_add(lease.duration));
            let lag_bytes = proposer.get_log_end().bytes_since(lease.position);
            if now >= deadline || lag_bytes > config.max_lease_lag.as_u64() {
                proposer.propose_control(ControlCommand::ReleaseLease(id));
            } else {
                horizon = horizon.min(lease.position);
            }
        }
        self.0.retain(|id, _| proposer.state.leases.contains_key(id));
        if horizon > proposer.state.horizon {
            proposer.propose_control(ControlCommand::AdvanceHorizon(horizon));
        }
    }
}

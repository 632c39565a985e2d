//! Turns `history` and the leases into the replicated horizon.
//!
//! Clocks are never compared between replicas. A new leader restarts every lease's duration, and a
//! replica dates a position by when it learned of it, so a leader change only retains more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::control::holders::{LeaseEntry, WithHolder};
use surgepage_protocol::control::log::AcquireLease;
use surgepage_protocol::{LeaseId, ServiceError};

use super::proposer::Proposer;
use super::reports::WorkerReports;
use crate::annotations::Annotation;
use crate::entry::{ControlCommand, Lease};

pub(super) const MAX_LEASES: usize = 4096;

const UNKNOWN_END_REASON: &str = "it was released, or it ended under an earlier log leader";

/// A shortage ends the leases in the oldest quarter of the log that only leases retain, and then
/// gives workers this long to reclaim it.
const REVOCATION_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Returns the log's bytes per second before an election that ends at `now`.
    pub fn compute_earlier_rate(&self, now: Duration) -> f64 {
        let samples = [1600, 600].map(|millis| {
            self.samples.iter().rfind(|(time, _)| now - *time >= Duration::from_millis(millis))
        });
        match samples {
            [Some(first), Some(last)] if first.0 < last.0 => {
                last.1.bytes_since(first.1) as f64 / (last.0 - first.0).as_secs_f64()
            }
            _ => 0.0,
        }
    }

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
pub(super) struct LeaseDeadlines {
    deadlines: BTreeMap<LeaseId, Duration>,
    /// Why this leader ended each of its most recently ended leases.
    end_reasons: VecDeque<(LeaseId, String)>,
    next_revocation_time: Duration,
}

impl LeaseDeadlines {
    pub fn acquire_lease(
        &mut self,
        WithHolder { request, holder }: WithHolder<AcquireLease>,
        reports: &WorkerReports,
        config: &ClusterConfig,
        proposer: &mut Proposer,
    ) -> Result<LeaseId, ServiceError> {
        holder.validate()?;
        let AcquireLease { lease, position, duration, tag } = request;
        let state = &proposer.state;
        if duration > config.max_lease_duration {
            return Err(ServiceError::invalid(format!(
                "the lease duration {duration:?} is above max_lease_duration, {:?}",
                config.max_lease_duration
            )));
        }
        let lineage = state.get_lineage();
        let [epoch_first_id, term_first_id] =
            [lineage.get_epoch_start(), lineage.get_newest_origin()]
                .map(|origin| LeaseId(state.compute_first_id(origin.unwrap_or_default().term)));
        if let Some(lease) = lease.filter(|lease| !state.leases.contains_key(lease)) {
            if !(epoch_first_id..=state.last_lease).contains(&lease)
                && !(1..=state.get_last_version_1_lease()).contains(&lease.0)
            {
                let reason = format!("lease {lease} was never granted in this epoch of the log");
                return Err(ServiceError::Invalid { reason });
            }
            let entry = self.end_reasons.iter().find(|(id, _)| *id == lease);
            let reason = entry.map_or(UNKNOWN_END_REASON, |(_, reason)| reason).to_owned();
            return Err(ServiceError::LeaseEnded { lease, reason });
        }
        // A forced recovery can move the horizon back, behind what workers have reclaimed.
        let is_retained = lease.is_some_and(|lease| state.leases[&lease].position <= position);
        let reclaimed = if is_retained { Position(0) } else { reports.find_oldest_readable() };
        let oldest_readable = state.horizon.max(reclaimed);
        if position < oldest_readable {
            return Err(ServiceError::TooOld { requested: position, oldest_readable });
        }
        let lease = lease.unwrap_or(term_first_id.max(LeaseId(state.last_lease.0 + 1)));
        if state.leases.len() >= MAX_LEASES && !state.leases.contains_key(&lease) {
            return Err(ServiceError::unavailable(format!("all {MAX_LEASES} leases are in use")));
        }
        self.deadlines.remove(&lease);
        proposer
            .propose_control(ControlCommand::SetLease(lease, Lease { position, duration, tag }));
        let known_description = proposer.state.get_annotations().leases.get(&lease);
        if !holder.description.is_empty() && known_description != Some(&holder.description) {
            let annotation = Annotation::Lease(lease, holder.description);
            proposer.propose_control(ControlCommand::Annotate(annotation));
        }
        Ok(lease)
    }

    pub fn revoke_lease(
        &mut self,
        lease: LeaseId,
        proposer: &mut Proposer,
    ) -> Result<(), ServiceError> {
        if !proposer.state.leases.contains_key(&lease) {
            return Err(ServiceError::invalid(format!("lease {lease} is not held")));
        }
        self.end_reasons.push_front((lease, "an operator released it".to_owned()));
        proposer.propose_control(ControlCommand::ReleaseLease(lease));
        Ok(())
    }

    pub fn list_leases(&self, now: Duration, proposer: &Proposer) -> Vec<LeaseEntry> {
        let create_entry = |(&id, &Lease { position, duration, tag })| {
            let remaining_time = self.deadlines.get(&id).map(|time| time.saturating_sub(now));
            LeaseEntry {
                id,
                position,
                lag_bytes: proposer.get_log_end().bytes_since(position),
                remaining_seconds: remaining_time.unwrap_or(duration).as_secs_f64(),
                tag,
                holder: proposer.state.get_annotations().leases.get(&id).cloned(),
            }
        };
        proposer.state.leases.iter().map(create_entry).collect()
    }

    /// Ends the leases that are past their duration or `max_lease_lag`, or that a worker has no room
    /// for, and moves the horizon.
    pub fn advance_horizon(
        &mut self,
        now: Duration,
        history: &SavedHistory,
        reports: &WorkerReports,
        config: &ClusterConfig,
        proposer: &mut Proposer,
    ) {
        let mut horizon = history.expired_position;
        let shortage = reports.find_shortage(now).filter(|_| now >= self.next_revocation_time);
        let positions = proposer.state.leases.values().map(|lease| lease.position);
        let oldest = positions.fold(horizon, Position::min);
        let revoked_end = oldest + horizon.bytes_since(oldest).div_ceil(4);
        for (id, lease) in proposer.state.leases.clone() {
            let deadline = *self.deadlines.entry(id).or_insert(now.saturating_add(lease.duration));
            let lag_bytes = proposer.get_log_end().bytes_since(lease.position);
            let reason = if now >= deadline {
                format!("it was not renewed within {:?}", lease.duration)
            } else if lag_bytes > config.max_lease_lag.as_u64() {
                format!("it was {lag_bytes} bytes behind the log, which is above max_lease_lag")
            } else if let Some((worker, resource)) =
                shortage.filter(|_| lease.position < revoked_end)
            {
                self.next_revocation_time = now + REVOCATION_INTERVAL;
                format!("{worker} had no {resource} left for its {lag_bytes} bytes of log")
            } else {
                horizon = horizon.min(lease.position);
                continue;
            };
            self.end_reasons.push_front((id, reason));
            proposer.propose_control(ControlCommand::ReleaseLease(id));
        }
        self.end_reasons.truncate(MAX_LEASES);
        self.deadlines.retain(|id, _| proposer.state.leases.contains_key(id));
        if horizon > proposer.state.horizon {
            proposer.propose_control(ControlCommand::AdvanceHorizon(horizon));
        }
    }
}

//! Expires the replicated live controls.
//!
//! Clocks are never compared between replicas. The leader replicates each override's remaining
//! time, so a leader change extends an override by at most [`REFRESH_INTERVAL`] and the outage.

use std::mem::discriminant;
use std::time::Duration;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::overrides::{ChangeOverrides, TimedOverride};

use super::proposer::Proposer;
use crate::entry::ControlCommand;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct OverrideTimer {
    /// The time, on this leader's clock, from which the replicated durations count.
    start_time: Duration,
}

impl OverrideTimer {
    pub fn new(now: Duration) -> Self {
        Self { start_time: now }
    }

    /// Returns the overrides that have not expired, with their remaining time.
    pub fn list_overrides(&self, now: Duration, proposer: &Proposer) -> Vec<TimedOverride> {
        let elapsed = now.saturating_sub(self.start_time);
        let entries = proposer.state.overrides.iter().filter(|entry| entry.duration > elapsed);
        entries
            .map(|entry| TimedOverride { duration: entry.duration - elapsed, ..*entry })
            .collect()
    }

    pub fn change_overrides(
        &mut self,
        now: Duration,
        change: ChangeOverrides,
        proposer: &mut Proposer,
    ) -> Result<(), ServiceError> {
        let mut overrides = Vec::new();
        if let ChangeOverrides::Set(new_entry) = change {
            new_entry.setting.validate().map_err(ServiceError::invalid)?;
            overrides = self.list_overrides(now, proposer);
            overrides
                .retain(|entry| discriminant(&entry.setting) != discriminant(&new_entry.setting));
            overrides.push(new_entry);
        }
        self.propose_overrides(now, overrides, proposer);
        Ok(())
    }

    pub fn refresh_overrides(&mut self, now: Duration, proposer: &mut Proposer) {
        let elapsed = now.saturating_sub(self.start_time);
        let is_due = |entry: &TimedOverride| elapsed >= entry.duration.min(REFRESH_INTERVAL);
        if proposer.state.overrides.iter().any(is_due) {
            self.propose_overrides(now, self.list_overrides(now, proposer), proposer);
        }
    }

    fn propose_overrides(
        &mut self,
        now: Duration,
        overrides: Vec<TimedOverride>,
        proposer: &mut Proposer,
    ) {
        self.start_time = now;
        proposer.propose_control(ControlCommand::SetOverrides(overrides));
    }
}

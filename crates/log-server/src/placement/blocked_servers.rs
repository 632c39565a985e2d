//! Finds the servers that have been unable to load shards for long, without having failed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use surgepage_placement::PlannerInput;
use surgepage_protocol::ServerId;
use surgepage_protocol::control::archive::ServerFault;

use super::fault_timers::FaultTimers;

/// A server reports no deferral once its moves are redirected. It stays blocked for this many
/// timeouts, so that moves do not alternate between two full servers.
const DEFERRAL_LIFETIME_FACTOR: u32 = 15;

#[derive(Default)]
pub(super) struct BlockDetector {
    /// Since when each server has been silent or deferring.
    start_times: BTreeMap<ServerId, Instant>,
    /// When each server was last blocked by a deferral.
    deferral_times: BTreeMap<ServerId, Instant>,
}

impl BlockDetector {
    /// Records the state in `input`, and returns [`PlannerInput::blocked_servers`].
    pub fn update_servers(
        &mut self,
        now: Instant,
        timeout: Duration,
        input: &PlannerInput,
        timers: &mut FaultTimers,
    ) -> BTreeSet<ServerId> {
        let ids = input.silent_servers.union(&input.deferring_servers);
        self.start_times =
            ids.map(|id| (*id, self.start_times.get(id).copied().unwrap_or(now))).collect();
        let entries = self.start_times.iter().filter(|(id, time)| {
            timers.measure_fault(now, **id, ServerFault::Blocked, **time) >= timeout
        });
        let mut blocked_ids = BTreeSet::from_iter(entries.map(|(id, _)| *id));
        let deferring_ids = blocked_ids.intersection(&input.deferring_servers);
        self.deferral_times.extend(deferring_ids.map(|id| (*id, now)));
        let lifetime = timeout.saturating_mul(DEFERRAL_LIFETIME_FACTOR);
        self.deferral_times.retain(|_, time| now - *time < lifetime);
        blocked_ids.extend(self.deferral_times.keys());
        blocked_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_is_blocked_after_the_timeout_and_only_a_deferral_is_remembered() {
        let (start, timeout) = (Instant::now(), Duration::from_secs(20));
        let faulty_input = PlannerInput {
            silent_servers: [ServerId(0)].into(),
            deferring_servers: [ServerId(1)].into(),
            ..PlannerInput::default()
        };
        let (healthy_input, mut detector) = (PlannerInput::default(), BlockDetector::default());
        let mut timers = FaultTimers::new(start, Default::default());
        for (seconds, input, expected_ids) in [
            (0, &faulty_input, &[][..]),
            (19, &healthy_input, &[]),
            (20, &faulty_input, &[]),
            (40, &faulty_input, &[0, 1]),
            (41, &healthy_input, &[1]),
            (340, &healthy_input, &[]),
        ] {
            let ids = detector.update_servers(
                start + Duration::from_secs(seconds),
                timeout,
                input,
                &mut timers,
            );
            assert_eq!(ids, expected_ids.iter().copied().map(ServerId).collect(), "{seconds} s");
        }
    }
}

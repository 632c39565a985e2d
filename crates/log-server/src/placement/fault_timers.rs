//! Carries the durations of the page servers' faults from one leader to the next, so that frequent
//! elections postpone no repair.
//!
//! The leader's status lists the durations, and each follower keeps the latest list. A new leader
//! continues a timer only if it sees the same fault from the start of its term.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use surgepage_protocol::ServerId;
use surgepage_protocol::control::archive::{FaultTimer, ServerFault};

/// A shorter fault is not listed, and does not continue a timer. A healthy worker reports and
/// commits within this time.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(1);

/// A fault that is first seen within this time of the term's start may be an earlier one.
const MAX_DETECTION_DELAY: Duration = Duration::from_millis(1500);

/// When each fault started, as the latest leader has stated it.
#[derive(Clone, Default)]
pub(crate) struct FaultStartTimes(BTreeMap<(ServerId, ServerFault), Instant>);

impl FaultStartTimes {
    /// Converts the `timers` of a status that arrived at `now`.
    pub fn from_timers(now: Instant, timers: &[FaultTimer]) -> Self {
        let entries = timers.iter().filter_map(|timer| {
            let duration = Duration::try_from_secs_f64(timer.seconds).ok()?;
            Some(((timer.server, timer.fault), now.checked_sub(duration)?))
        });
        Self(entries.collect())
    }
}

/// The timers of one term.
pub(super) struct FaultTimers {
    term_start: Instant,
    inherited: FaultStartTimes,
    /// The faults that were measured since the last [`Self::take_timers`].
    durations: BTreeMap<(ServerId, ServerFault), Duration>,
}

impl FaultTimers {
    pub fn new(term_start: Instant, inherited: FaultStartTimes) -> Self {
        Self { term_start, inherited, durations: BTreeMap::new() }
    }

    /// Records a fault that this leader has seen since `start_time`. Returns its duration, including
    /// the earlier terms.
    pub fn measure_fault(
        &mut self,
        now: Instant,
        server: ServerId,
        fault: ServerFault,
        start_time: Instant,
    ) -> Duration {
        let mut duration = now - start_time;
        if duration < MIN_FAULT_DURATION {
            return duration;
        }
        if start_time <= self.term_start + MAX_DETECTION_DELAY
            && let Some(earlier_start) = self.inherited.0.get(&(server, fault))
        {
            duration = duration.max(now - *earlier_start);
        }
        let longest_duration = self.durations.entry((server, fault)).or_default();
        *longest_duration = duration.max(*longest_duration);
        duration
    }

    /// Records the `servers` that this leader drains for a fault. Until it can judge the faults, it
    /// adds those of the previous leader, whose moves it would otherwise cancel.
    pub fn continue_drains(&mut self, now: Instant, servers: &mut BTreeSet<ServerId>) {
        let keys = servers.iter().map(|server| (*server, ServerFault::Drained));
        self.durations.extend(keys.map(|key| (key, Duration::ZERO)));
        if self.is_starting(now) {
            let keys = self.inherited.0.keys().filter(|(_, fault)| *fault == ServerFault::Drained);
            servers.extend(keys.map(|(server, _)| *server));
        }
    }

    fn is_starting(&self, now: Instant) -> bool {
        now < self.term_start + MAX_DETECTION_DELAY + MIN_FAULT_DURATION
    }

    /// Returns the measured faults, and the inherited ones that this leader cannot judge yet.
    pub fn take_timers(&mut self, now: Instant) -> Vec<FaultTimer> {
        let mut durations = std::mem::take(&mut self.durations);
        if self.is_starting(now) {
            for (key, start_time) in &self.inherited.0 {
                durations.entry(*key).or_insert(now - *start_time);
            }
        }
        let create_timer = |((server, fault), duration): (_, Duration)| FaultTimer {
            server,
            fault,
            seconds: duration.as_secs_f64(),
        };
        durations.into_iter().map(create_timer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs terms of `term_millis`, in each of which the server is silent from the given time on, if
    /// at all. Returns the last duration of its silence, in milliseconds.
    fn measure_silence(term_millis: u64, silence_starts: &[Option<u64>]) -> u128 {
        let (mut now, mut timers, mut duration) = (Instant::now(), Vec::new(), Duration::ZERO);
        for start_millis in silence_starts {
            let mut term = FaultTimers::new(now, FaultStartTimes::from_timers(now, &timers));
            let start_time = start_millis.map(|millis| now + Duration::from_millis(millis));
            now += Duration::from_millis(term_millis);
            if let Some(start_time) = start_time {
                duration = term.measure_fault(now, ServerId(0), ServerFault::Silent, start_time);
            }
            timers = term.take_timers(now);
        }
        duration.as_millis()
    }

    #[test]
    fn timer_continues_only_while_each_leader_sees_the_fault() {
        assert_eq!(measure_silence(2000, &[Some(0); 10]), 20_000);
        assert_eq!(measure_silence(5000, &[Some(0), None, Some(0)]), 5000);
        assert_eq!(measure_silence(5000, &[Some(0), Some(2000)]), 3000);
    }

    #[test]
    fn new_leader_continues_a_drain_until_it_can_judge_the_server() {
        let now = Instant::now();
        let mut timers = FaultTimers::new(now, FaultStartTimes::default());
        timers.continue_drains(now, &mut [ServerId(1)].into());
        let inherited = FaultStartTimes::from_timers(now, &timers.take_timers(now));
        let mut timers = FaultTimers::new(now, inherited);
        for (seconds, is_drained) in [(0, true), (2, true), (3, false)] {
            let mut servers = BTreeSet::new();
            timers.continue_drains(now + Duration::from_secs(seconds), &mut servers);
            assert_eq!(servers.contains(&ServerId(1)), is_drained, "{seconds} s");
        }
    }

    #[test]
    fn leader_that_has_had_no_time_for_reports_only_passes_the_timer_on() {
        let now = Instant::now();
        let timer = FaultTimer { server: ServerId(0), fault: ServerFault::Silent, seconds: 2.0 };
        let mut timers = FaultTimers::new(now, FaultStartTimes::from_timers(now, &[timer]));
        assert_eq!(timers.measure_fault(now, timer.server, timer.fault, now), Duration::ZERO);
        assert_eq!(timers.take_timers(now), [timer]);
    }
}

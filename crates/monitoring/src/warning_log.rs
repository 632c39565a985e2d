//! Writes a log line at the start and at the end of each warning and problem of a node.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_protocol::control::problem::{Problem, Warning};

/// A condition that returns within this time has not ended.
const HOLD_TIME: Duration = Duration::from_secs(3);

/// A timer that is this late shows that the process did not run.
const MIN_STALL: Duration = Duration::from_millis(100);

#[derive(Debug, PartialEq)]
struct Episode {
    start_time: Instant,
    last_time: Instant,
    /// The latest cause.
    cause: String,
}

/// The conditions that have started and not ended, by kind.
#[derive(Default)]
struct Episodes(BTreeMap<String, Episode>);

impl Episodes {
    fn record_sample(&mut self, now: Instant, conditions: impl Iterator<Item = (String, String)>) {
        let mut causes: BTreeMap<String, Vec<String>> = BTreeMap::new();
        conditions.for_each(|(kind, cause)| causes.entry(kind).or_default().push(cause));
        for (kind, causes) in causes {
            let cause = causes.join("; ");
            let start_time = self.0.get(&kind).map(|episode| episode.start_time);
            if start_time.is_none() {
                tracing::warn!(kind, cause, "condition started");
            }
            let start_time = start_time.unwrap_or(now);
            self.0.insert(kind, Episode { start_time, last_time: now, cause });
        }
        let has_ended = |_: &String, episode: &mut Episode| now - episode.last_time >= HOLD_TIME;
        for (kind, Episode { start_time, last_time, cause }) in self.0.extract_if(.., has_ended) {
            let [duration_ms, ended_ms_ago] =
                [last_time - start_time, now - last_time].map(|time| time.as_millis() as u64);
            tracing::warn!(kind, cause, duration_ms, ended_ms_ago, "condition ended");
        }
    }
}

/// The conditions of one node.
#[derive(Default)]
pub struct WarningLog {
    problems: Episodes,
    warnings: Episodes,
}

impl WarningLog {
    /// Takes the node's current conditions. Returns the warnings that have not ended.
    pub fn record_sample(
        &mut self,
        now: Instant,
        problems: Vec<Problem>,
        warnings: Vec<Warning>,
    ) -> Vec<Warning> {
        self.problems.record_sample(now, problems.into_iter().map(|item| (item.kind, item.cause)));
        self.warnings.record_sample(now, warnings.into_iter().map(|item| (item.kind, item.cause)));
        self.warnings.0.iter().map(|(kind, episode)| Warning::new(kind, &episode.cause)).collect()
    }
}

/// Sleeps for `duration`. Returns a warning if the process overslept.
pub async fn sleep_and_detect_stall(duration: Duration) -> Option<Warning> {
    let deadline = Instant::now() + duration;
    tokio::time::sleep_until(deadline.into()).await;
    let millis = Some(deadline.elapsed()).filter(|delay| *delay >= MIN_STALL)?.as_millis();
    let cause = format!("the process was paused or got no CPU time for at least {millis} ms");
    Some(Warning::new("process_stalled", cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intermittent_warning_is_one_episode_with_its_latest_cause() {
        let (mut log, start_time) = (WarningLog::default(), Instant::now());
        let [first, second] = ["first", "second"].map(|cause| vec![Warning::new("slow", cause)]);
        let last_time = start_time + HOLD_TIME;
        log.record_sample(start_time, Vec::new(), first.clone());
        assert_eq!(log.record_sample(start_time + HOLD_TIME / 2, Vec::new(), Vec::new()), first);
        assert_eq!(log.record_sample(last_time, Vec::new(), second.clone()), second);
        let expected = Episode { start_time, last_time, cause: "second".to_owned() };
        assert_eq!(log.warnings.0["slow"], expected);
        assert_eq!(log.record_sample(last_time + HOLD_TIME, Vec::new(), Vec::new()), []);
    }
}

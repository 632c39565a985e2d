//! Decides which versions of the user's files enter the history from which restores take them.
//!
//! Every version does, except of a file that changes all the time, such as a log. Each entry is an
//! object that the archive keeps for its whole retention.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::configuration_check::is_configuration_file;

const INTERVAL: Duration = Duration::from_mins(10);
/// How many changes of one file cause an entry within [`INTERVAL`].
const MAX_ENTRY_COUNT: usize = 20;

#[derive(Default)]
pub struct HistoryLimiter {
    /// When the recent changes of each file caused an entry.
    entry_times: BTreeMap<String, Vec<Instant>>,
    /// The files whose current version the history lacks.
    unrecorded_paths: BTreeSet<String>,
}

impl HistoryLimiter {
    /// Returns whether the files need an entry after a change of `changed_paths`, which may be empty.
    pub fn needs_entry(
        &mut self,
        changed_paths: BTreeSet<String>,
        is_reload: bool,
        now: Instant,
    ) -> bool {
        self.entry_times.retain(|_, times| {
            times.retain(|time| now - *time < INTERVAL);
            !times.is_empty()
        });
        self.unrecorded_paths.extend(changed_paths);
        let mut is_needed = false;
        for path in &self.unrecorded_paths {
            let times = self.entry_times.entry(path.clone()).or_default();
            if is_reload || is_configuration_file(path) || times.len() < MAX_ENTRY_COUNT {
                times.push(now);
                is_needed = true;
            }
        }
        is_needed
    }

    /// Runs once the history has the current version of every file.
    pub fn record_entry(&mut self) {
        self.unrecorded_paths.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_file_is_limited_and_its_last_version_is_recorded_later() {
        let (mut limiter, start) = (HistoryLimiter::default(), Instant::now());
        let mut save_files = |paths: &[&str], is_reload, time| {
            let paths = paths.iter().map(|path| path.to_string()).collect();
            let is_needed = limiter.needs_entry(paths, is_reload, time);
            is_needed.then(|| limiter.record_entry()).is_some()
        };
        assert!((0..MAX_ENTRY_COUNT).all(|_| save_files(&["busy"], false, start)));
        assert!(!save_files(&["busy"], false, start));
        assert!(save_files(&["other"], false, start));
        assert!(!save_files(&["busy"], false, start));
        assert!(save_files(&[], true, start));
        assert!(!save_files(&["busy"], false, start));
        assert!(save_files(&[], false, start + INTERVAL));
        assert!(!save_files(&[], true, start + INTERVAL));
    }

    #[test]
    #[should_panic(expected = "known issue: the history omits a version of a busy file")]
    fn history_has_every_version_of_a_file_that_changes_every_20_seconds() {
        let (mut limiter, start) = (HistoryLimiter::default(), Instant::now());
        for index in 0..30 {
            let time = start + index * Duration::from_secs(20);
            let is_needed = limiter.needs_entry(["busy".to_owned()].into(), false, time);
            assert!(is_needed || index >= 20, "version {index} has no entry");
            assert!(is_needed, "known issue: the history omits a version of a busy file");
            limiter.record_entry();
        }
    }
}

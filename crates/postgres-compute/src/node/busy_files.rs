//! Warns of a user's file that changes all the time, such as an application's log. The archive keeps
//! each of its versions for the whole retention, since a restore can need any of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_mins(10);
/// How many changes of one file within [`INTERVAL`] cause a warning.
const WARNING_CHANGE_COUNT: usize = 20;

/// The start of each file's current interval, and its changes since then.
#[derive(Default)]
pub struct BusyFileMonitor(BTreeMap<String, (Instant, usize)>);

impl BusyFileMonitor {
    /// Counts a saved change of each of `paths`, and warns at most once in a file's interval.
    pub fn record_changes(&mut self, paths: BTreeSet<String>) {
        self.0.retain(|_, (start_time, _)| start_time.elapsed() < INTERVAL);
        for path in paths {
            let (_, change_count) = self.0.entry(path.clone()).or_insert((Instant::now(), 0));
            *change_count += 1;
            if *change_count == WARNING_CHANGE_COUNT {
                tracing::warn!(
                    file = path,
                    "a file changes often, and the archive keeps each version for its retention: \
                     move the file to the data directory's log/ unless other nodes need it"
                );
            }
        }
    }
}

//! Finds bit rot with a slow scrub, whose reads repair it, and supplies entries to damaged peers.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_log::entry::Entry;
use surgepage_log::storage::{ReadError, ReadStart};
use tokio::time::{Instant, sleep};

use crate::LogHandle;
use crate::handle::UNREPAIRED_PROBLEM;

const FETCH_BYTES: usize = 1 << 20;

/// The scrub's read rate. It covers a whole burst's log, 420 GB, in about a day.
const SCRUB_BYTES_PER_SECOND: f64 = 5e6;

/// The time between the end of one scrub and the start of the next.
const SCRUB_INTERVAL: Duration = Duration::from_secs(600);

const SCRUB_START_DELAY: Duration = Duration::from_secs(1);

/// Answers `FetchEntry`. It repairs nothing, so two replicas never wait for each other.
pub(crate) async fn fetch_local_entries(
    handle: &LogHandle,
    index: u64,
) -> Result<Vec<Entry>, ReadError> {
    let start = ReadStart::AfterIndex(index.saturating_sub(1));
    let (cached_entries, last_index) = handle.inspect_replica(|replica| {
        (replica.get_log().read_committed(start, FETCH_BYTES), replica.get_log().get_stable_index())
    });
    match cached_entries {
        Some(entries) => Ok(entries),
        None => handle.run_blocking(move |node| node.storage.read_entries(start, last_index)).await,
    }
}

/// Answers `VerifyEntries`.
pub(crate) async fn verify_entries(handle: &LogHandle, after_index: u64) -> Result<u64, ReadError> {
    match fetch_local_entries(handle, after_index.saturating_add(1)).await {
        Ok(entries) => Ok(entries.last().map_or(after_index, |entry| entry.end.index)),
        Err(ReadError::Trimmed { log_start }) => Ok(log_start.index),
        Err(error) => Err(error),
    }
}

/// Reads every header, and every committed entry that is not being written, again and again.
pub(crate) async fn run_scrub(handle: LogHandle) {
    sleep(SCRUB_START_DELAY).await;
    loop {
        let failure_count = count_failed_repairs(&handle);
        match scrub_log(&handle).await {
            Err(error) => tracing::error!(%error, "the scrub of the log failed"),
            Ok(()) if count_failed_repairs(&handle) <= failure_count => {
                handle.0.disk_problems.clear_problem(UNREPAIRED_PROBLEM)
            }
            Ok(()) => {}
        }
        // After a failed repair, the next scrub starts early.
        let next_scrub_time = Instant::now() + SCRUB_INTERVAL;
        while Instant::now() < next_scrub_time && count_failed_repairs(&handle) <= failure_count {
            sleep(SCRUB_START_DELAY).await;
        }
    }
}

fn count_failed_repairs(handle: &LogHandle) -> u64 {
    let gauges = &handle.0.gauges;
    gauges.damage_count.load(Relaxed).saturating_sub(gauges.repair_count.load(Relaxed))
}

async fn scrub_log(handle: &LogHandle) -> Result<(), ReadError> {
    let last_index = handle.inspect_replica(|replica| replica.get_log().get_cache_start().index);
    let (mut index, mut segment_count) = (0, 0);
    while index < last_index {
        while handle.inspect_replica(|replica| {
            replica.get_log().get_state().get_overrides().is_scrub_paused
        }) {
            sleep(SCRUB_START_DELAY).await;
        }
        let entries = match handle.read_segments(ReadStart::AfterIndex(index), last_index).await {
            Err(ReadError::Trimmed { log_start }) => {
                index = log_start.index;
                continue;
            }
            // The failed repair is logged, and the next scrub tries again.
            Err(error) if let Some(damage) = error.get_repairable_entry() => {
                index = damage.get_index().max(index + 1);
                sleep(SCRUB_START_DELAY).await;
                continue;
            }
            result => result?,
        };
        index = entries.last().map_or(last_index, |entry| entry.end.index);
        let byte_count: usize = entries.iter().map(Entry::get_byte_count).sum();
        sleep(Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND)).await;
    }
    loop {
        let repair_header = handle.run_blocking(move |node| {
            let _guard = node.maintenance_lock.lock();
            node.storage.repair_header(segment_count)
        });
        let Some(was_damaged) = repair_header.await? else { return Ok(()) };
        handle.0.gauges.damage_count.fetch_add(was_damaged.into(), Relaxed);
        handle.0.gauges.repair_count.fetch_add(was_damaged.into(), Relaxed);
        segment_count += 1;
    }
}

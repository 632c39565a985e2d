//! Trims the log and keeps spare segment files ready, off the write path.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_log::{Limits, Replica};

use crate::LogHandle;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// How often the directory is listed for the status.
const CAPACITY_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until a file operation fails.
pub(crate) async fn run_maintenance(handle: &LogHandle) -> io::Error {
    let (mut had_space, mut next_capacity_time) = (true, Instant::now());
    loop {
        let trim_position = handle.inspect_replica(Replica::get_safe_trim_position);
        // A full log keeps nothing for the metadata, so that it never stops writers.
        let metadata_start = handle.inspect_replica(|replica| {
            let record = replica.get_log().get_state().get_metadata().filter(|_| had_space);
            record.map_or(Position::MAX, |record| record.state.log_start)
        });
        let is_capacity_due = Instant::now() >= next_capacity_time;
        if is_capacity_due {
            next_capacity_time = Instant::now() + CAPACITY_INTERVAL;
        }
        let result = handle.run_blocking(move |node| {
            let _guard = node.maintenance_lock.lock();
            if is_capacity_due {
                if let Some(file) = node.storage.find_lost_segment()? {
                    let path = node.disk.directory.get_path().join(file.to_string());
                    return Err(io::Error::other(format!("{} was deleted or cut", path.display())));
                }
                let capacity_bytes = node.disk.compute_capacity(Limits::default().segment_bytes)?;
                node.gauges.capacity_bytes.store(capacity_bytes, Relaxed);
                if node.disk.exceeds_quota(Limits::default().segment_bytes, 0)? {
                    node.storage.remove_spare_file()?;
                }
            }
            let max_bytes = node.gauges.capacity_bytes.load(Relaxed) / 2;
            let metadata_start = node.storage.limit_retained_start(metadata_start, max_bytes);
            node.storage.trim_segments(trim_position.min(metadata_start))?;
            node.storage.reserve_space()
        });
        let has_space = match result.await {
            Ok(has_space) => has_space,
            Err(error) => return error,
        };
        if std::mem::replace(&mut had_space, has_space) != has_space {
            tracing::warn!(is_disk_full = !has_space, "log disk space changed");
            handle.step_replica(|driver| driver.replica.set_has_space(has_space));
        }
        let segment_started = handle.0.maintenance_wakeup.notified();
        let _ = tokio::time::timeout(MAINTENANCE_INTERVAL, segment_started).await;
    }
}

//! The thread that writes and syncs. Whatever arrives during one sync shares the next one.

use std::io;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use surgepage_log::storage::{SegmentWriter, StorageWrite};
use tokio::sync::oneshot;

use crate::LogHandle;

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// How often a sync is recorded by a write of its own, and how long the log is idle before the last is.
const SYNC_RECORD_DELAY: Duration = Duration::from_millis(20);

/// Starts the thread, and returns a receiver of the error that ends it.
pub(crate) fn spawn_writer(
    handle: LogHandle,
    writer: SegmentWriter,
    receiver: Receiver<StorageWrite>,
) -> io::Result<oneshot::Receiver<io::Error>> {
    let (failure_sender, failure_receiver) = oneshot::channel();
    std::thread::Builder::new().name("log-writer".to_owned()).spawn(move || {
        perform_writes(&handle, writer, &receiver).map_err(|error| failure_sender.send(error))
    })?;
    Ok(failure_receiver)
}

fn perform_writes(
    handle: &LogHandle,
    mut writer: SegmentWriter,
    receiver: &Receiver<StorageWrite>,
) -> io::Result<()> {
    let (mut writes, mut record_time) = (Vec::new(), Instant::now());
    loop {
        writes.extend(receiver.recv_timeout(SYNC_RECORD_DELAY));
        if writes.is_empty() {
            writer.record_sync()?;
            let Ok(first_write) = receiver.recv() else { return Ok(()) };
            writes.push(first_write);
        }
        while !writes.is_empty() {
            writes.extend(receiver.try_iter());
            let start_time = Instant::now();
            let write_count = writer.perform_writes(&writes)?;
            if write_count == 0 {
                std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
                continue;
            }
            let latency = start_time.elapsed();
            handle.step_replica(|driver| {
                driver.sync_latency.record_latency(latency, 1);
                driver.replica.handle_writes_completed(write_count)
            });
            if matches!(writes[0], StorageWrite::StartSegment(_)) {
                handle.0.maintenance_wakeup.notify_one();
            }
            writes.drain(..write_count);
            if record_time.elapsed() >= SYNC_RECORD_DELAY {
                writer.record_sync()?;
                record_time = Instant::now();
            }
        }
    }
}

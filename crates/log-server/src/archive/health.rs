//! Passes the archive's state on to the replica's gate and its status.

use std::time::Duration;

use surgepage_log::ArchiveEvent;
use tokio::time::sleep;

use crate::LogHandle;

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn report_event(handle: &LogHandle, event: ArchiveEvent) {
    handle.step_replica(|driver| driver.replica.handle_archive_event(event));
}

/// Sets the error of the last attempt, and returns the previous one.
pub(super) fn replace_error(handle: &LogHandle, error: Option<String>) -> Option<String> {
    let previous_error = handle.0.archive.error.send_replace(error);
    report_failure(handle);
    previous_error
}

/// Reports a stall, which no attempt does. It never returns.
pub(super) async fn refresh_failure(handle: &LogHandle) {
    loop {
        sleep(REFRESH_INTERVAL).await;
        report_failure(handle);
    }
}

fn report_failure(handle: &LogHandle) {
    let failure = handle.0.archive.find_failure();
    handle.0.archive.status.send_modify(|status| status.error.clone_from(&failure));
    report_event(handle, ArchiveEvent::Failure(failure));
}

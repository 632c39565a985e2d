//! Tells the gate whether a restore still reads from a source that has no pin for it.

use std::time::Duration;

use surgepage_archive::{Archive, ArchiveError};
use surgepage_log::ArchiveEvent;
use tokio::time::sleep;

use super::health::report_event;
use crate::LogHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn report_source(
    handle: &LogHandle,
    archive: &Archive,
) -> Result<(), ArchiveError> {
    report_event(handle, ArchiveEvent::UnpinnedSource(archive.find_unpinned_source().await?));
    Ok(())
}

/// Ends the refusal of appends once the source is pinned or copied. It never returns.
pub(super) async fn follow_source(handle: &LogHandle) {
    loop {
        sleep(POLL_INTERVAL).await;
        let verified = handle.0.archive.verified.borrow().clone();
        if handle.inspect_replica(|replica| replica.get_gate_record().unpinned_source.is_some())
            && let Some((archive, _)) = verified
        {
            // The uploads report an archive that fails.
            let _ = report_source(handle, &archive).await;
        }
    }
}

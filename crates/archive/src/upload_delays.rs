//! The ranges of the log that were uploaded late, so that their objects' times do not date them.

use object_store::PutMode;
use object_store::path::Path;
use surgepage_format::Position;

use crate::{Archive, ArchiveError, SegmentRange};

const DELAY_DIRECTORY: &str = "delays";

fn build_delay_path(range: SegmentRange) -> Path {
    format!("{DELAY_DIRECTORY}/{:016x}-{:016x}", range.end.0, range.start.0).into()
}

impl Archive {
    /// Records that `range` was saved, but not archived in time.
    pub async fn record_upload_delay(&self, range: SegmentRange) -> Result<(), ArchiveError> {
        self.write_body(&build_delay_path(range), &[], PutMode::Overwrite).await
    }

    /// Fails if log was overdue while the archived log ended at `position`.
    pub(crate) async fn check_upload_delays(&self, position: Position) -> Result<(), ArchiveError> {
        let delays = self.list_delays().await?.into_iter();
        for delay in delays.filter(|delay| (delay.start..delay.end).contains(&position)) {
            // The nodes of a deleted branch can write into the next archive on its prefix.
            let body = self.find_body(&build_delay_path(delay)).await;
            if matches!(body, Err(ArchiveError::ForeignObject { .. })) {
                continue;
            }
            return Err(ArchiveError::Invalid(format!(
                "the position at that time is unknown, because uploads were delayed at position \
                 {position}: it includes no later append, but may lack many earlier ones"
            )));
        }
        Ok(())
    }

    pub(crate) async fn delete_delays_before(
        &self,
        position: Position,
    ) -> Result<(), ArchiveError> {
        let delays = self.list_delays().await?.into_iter().filter(|delay| delay.end <= position);
        self.delete_all(delays.map(build_delay_path).collect()).await
    }

    async fn list_delays(&self) -> Result<Vec<SegmentRange>, ArchiveError> {
        let objects = self.list_directory(&DELAY_DIRECTORY.into()).await?;
        Ok(objects.iter().filter_map(|object| SegmentRange::from_path(&object.location)).collect())
    }
}

//! Keeps pages that never reached the log from passing for unwritten ones.
//!
//! A record format may name a marker page that exists while a file has such pages. The marker is
//! in another shard, so a worker would need a request of its own.

use std::collections::BTreeSet;

use surgepage_format::FileId;
use surgepage_protocol::ServiceError;
use tokio::time::Instant;

use super::Read;
use crate::ClientError;
use crate::machines::PageSlot;

impl Read<'_> {
    /// Fails if the marker of one of `files` exists.
    pub(super) async fn check_absence_markers(
        &self,
        files: impl IntoIterator<Item = FileId>,
    ) -> Result<(), ClientError> {
        let format_name = &self.client.shared.config.record_format;
        let markers = files.into_iter().filter_map(|file| file.find_absence_marker(format_name));
        for page_id in BTreeSet::from_iter(markers) {
            let mut slot = PageSlot { page_id, caller_index: 0, body: None };
            Box::pin(self.run_rounds(std::slice::from_mut(&mut slot), Instant::now())).await?;
            if slot.into_page().is_some() {
                return Err(ServiceError::corrupt(page_id.file.describe_absence()).into());
            }
        }
        Ok(())
    }
}

//! Keeps the absent pages of a PostgreSQL database that was copied without WAL from passing for
//! unwritten ones.

use std::collections::BTreeSet;

use surgepage_format::FileId;
use surgepage_protocol::ServiceError;

use super::Read;
use crate::ClientError;
use crate::machines::PageSlot;

impl Read<'_> {
    /// Fails if one of `files` is in such a database.
    pub(super) async fn check_file_copies(
        &self,
        files: impl IntoIterator<Item = FileId>,
    ) -> Result<(), ClientError> {
        if self.client.shared.config.record_format != "postgres" {
            return Ok(());
        }
        for page_id in BTreeSet::from_iter(files.into_iter().map(FileId::get_file_copy_marker)) {
            let mut slot = PageSlot { page_id, caller_index: 0, body: None };
            Box::pin(self.run_rounds(std::slice::from_mut(&mut slot), tokio::time::Instant::now()))
                .await?;
            if slot.into_page().is_some() {
                let reason = page_id.file.describe_file_copy();
                return Err(ServiceError::corrupt(reason).into());
            }
        }
        Ok(())
    }
}

//! Keeps releases up to 0.2.0 from opening an archive.
//!
//! They skip the segments that name their origin, so their `restore` would succeed with an old
//! position. They do refuse an `identity` in format version 3, which release 0.3.0 reads.

use object_store::PutMode;

use crate::envelope::is_compressed;
use crate::paths::IDENTITY_PATH;
use crate::{Archive, ArchiveError};

impl Archive {
    /// Stores the same `identity` in format version 3, unless it has that version.
    pub async fn raise_identity_version(&self) -> Result<(), ArchiveError> {
        // `branch delete` may remove such an archive, and a late write must not restore it.
        if self.source.is_some() {
            return Ok(());
        }
        let path = IDENTITY_PATH.into();
        let object = self.backend.get(&path, None).await?;
        if is_compressed(&object) {
            return Ok(());
        }
        let body = self.get_envelope(&path).extract_body(object, &path)?;
        self.write_identity(&body, PutMode::Overwrite).await
    }

    pub(crate) async fn write_identity(
        &self,
        body: &[u8],
        mode: PutMode,
    ) -> Result<(), ArchiveError> {
        let path = IDENTITY_PATH.into();
        let object = self.get_envelope(&path).build_raw_frame_object(body, &path);
        self.backend.put(&path, object, mode).await.map(drop)
    }
}

//! What a reconstruction covers, and the resources that it may use.

use std::path::PathBuf;
use std::sync::Arc;

use surgepage_format::RecordFormat;

/// The resources of a reconstruction.
#[derive(Clone)]
pub struct ReconstructOptions {
    /// The cluster's record format.
    pub format: Arc<dyn RecordFormat>,
    /// An existing directory with room for the shards' log since their snapshots.
    pub scratch_directory: PathBuf,
    /// The memory for buffered records, and for the pages of one [`Reconstruction::read_pages`].
    pub memory_limit_bytes: usize,
}

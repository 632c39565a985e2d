//! Metadata snapshots: everything that a new compute node needs besides pages and WAL.
//!
//! A snapshot is copied after a checkpoint, while the server runs, as a base backup is. Crash
//! recovery from that checkpoint makes it consistent once it has replayed all WAL that was inserted
//! during the copy.

mod file_set;
mod store;

use std::path::Path;

pub use file_set::{FileSet, ListedFile, list_files};
use serde::{Deserialize, Serialize};
pub use store::MetadataStore;
use surgepage_format::Position;
use surgepage_postgres::WalIdentity;
use surgepage_postgres::wal::WAL_PAGE_BYTES;

use crate::control_file::{CONTROL_FILE_PATH, ControlFile};
use crate::error::Result;
use crate::wal_directory::WalDirectory;

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub identity: WalIdentity,
    /// Where recovery starts.
    pub redo_start: Position,
    /// The WAL before `redo_start` that recovery validates: the start of its segment and its page.
    wal_headers: Vec<(Position, Vec<u8>)>,
    files: FileSet,
}

impl Snapshot {
    /// Copies `files`, which must have been listed after `control_file` was read.
    pub fn capture(
        data_directory: &Path,
        control_file: ControlFile,
        files: &[ListedFile],
    ) -> Result<Self> {
        let (identity, redo_start) = (control_file.get_identity(), control_file.get_redo_start());
        let mut wal_directory = WalDirectory::open_for_reading(data_directory, identity);
        let mut wal_headers = Vec::new();
        for alignment in [identity.segment_bytes.into(), WAL_PAGE_BYTES] {
            let offset = redo_start.0 % alignment;
            let start = Position(redo_start.0 - offset);
            let mut bytes = vec![0; offset.min(WAL_PAGE_BYTES) as usize];
            wal_directory.read_at(start, &mut bytes)?;
            wal_headers.push((start, bytes));
        }
        let mut files = FileSet::copy_metadata(data_directory, files)?;
        files.add_file(CONTROL_FILE_PATH, control_file.encode_as_crashed());
        Ok(Self { identity, redo_start, wal_headers, files })
    }

    /// Fills the empty `data_directory`, except for the WAL from `redo_start` on.
    pub fn restore(&self, data_directory: &Path) -> Result<()> {
        self.files.create_files(data_directory)?;
        let mut wal_directory = WalDirectory::open_for_writing(data_directory, self.identity);
        self.wal_headers.iter().try_for_each(|(start, bytes)| wal_directory.write_at(*start, bytes))
    }
}

//! The root and the directory of a stored run, in postcard's encoding.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surgepage_format::{Position, Truncation};

use super::{EntryList, Key, RunName, SortedEntries, SortedLog};
use crate::{Archive, ArchiveError};

/// The location of a block. A directory block is a sorted list of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockPointer {
    /// The key and the position of the first entry that the block holds or leads to.
    pub first: (Key, Position),
    pub is_directory: bool,
    pub pack_index: u32,
    pub bytes: Range<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Root {
    pub truncations: Vec<(Position, Truncation)>,
    pub pointers: Vec<BlockPointer>,
}

/// Any failure but the store's makes the run unusable.
fn name_run(run: RunName) -> impl Fn(ArchiveError) -> ArchiveError {
    move |error| {
        if error.is_outage() {
            error
        } else {
            ArchiveError::UnusableRun { run, cause: error.into() }
        }
    }
}

fn decode_value<T: DeserializeOwned>(run: RunName, body: &[u8]) -> Result<T, ArchiveError> {
    let result = postcard::from_bytes(body);
    result.map_err(|error| name_run(run)(ArchiveError::corrupt(run.to_path(), error)))
}

impl Archive {
    pub(crate) async fn read_root(&self, run: RunName) -> Result<SortedLog, ArchiveError> {
        let body = self.read_body(&run.to_path()).await.map_err(name_run(run))?;
        let Root { truncations, pointers } = decode_value(run, &body)?;
        let entries = SortedEntries::Stored(run, pointers);
        Ok(SortedLog { range: run.range, truncations, entries })
    }

    /// Returns `bytes` of a pack of `run`.
    pub(super) async fn read_pack_range(
        &self,
        run: RunName,
        pack_index: u32,
        bytes: Range<u64>,
    ) -> Result<Bytes, ArchiveError> {
        self.read_exact_range(&run.build_pack_path(pack_index), bytes).await.map_err(name_run(run))
    }

    pub(crate) async fn read_directory(
        &self,
        run: RunName,
        pointer: &BlockPointer,
    ) -> Result<Vec<BlockPointer>, ArchiveError> {
        let block = self.read_pack_range(run, pointer.pack_index, pointer.bytes.clone()).await?;
        decode_value(run, &self.extract_block_body(run, pointer, block)?)
    }

    pub(crate) async fn read_entries(
        &self,
        run: RunName,
        pointer: &BlockPointer,
    ) -> Result<EntryList, ArchiveError> {
        let block = self.read_pack_range(run, pointer.pack_index, pointer.bytes.clone()).await?;
        self.decode_entries(run, pointer, block)
    }

    pub(super) fn decode_entries(
        &self,
        run: RunName,
        pointer: &BlockPointer,
        block: Bytes,
    ) -> Result<EntryList, ArchiveError> {
        let entries = EntryList::decode_block(self.extract_block_body(run, pointer, block)?.into());
        let starts_at_pointer = |entries: &EntryList| {
            entries.get_entry(0).is_some_and(|entry| (entry.key, entry.position) == pointer.first)
        };
        entries.filter(starts_at_pointer).ok_or_else(|| {
            let path = run.build_pack_path(pointer.pack_index);
            name_run(run)(ArchiveError::corrupt(path, "a block does not match its directory"))
        })
    }

    fn extract_block_body(
        &self,
        run: RunName,
        pointer: &BlockPointer,
        block: Bytes,
    ) -> Result<Bytes, ArchiveError> {
        let path = run.build_pack_path(pointer.pack_index);
        self.get_envelope(&path).extract_body(block, &path).map_err(name_run(run))
    }
}

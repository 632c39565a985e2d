//! Writes sorted entries as the packs and the root of a run.

use object_store::PutMode;
use surgepage_format::{Position, Truncation};
use tokio::task::JoinSet;

use super::entries::BlockEncoder;
use super::run::Root;
use super::{BlockPointer, Entry, EntryKind, IndexOptions, Key, RunName};
use crate::{Archive, ArchiveError};

/// The size at which a pack is uploaded.
const PACK_BYTES: usize = 4 << 20;

const MAX_UPLOADS_IN_FLIGHT: usize = 2;

/// A block that has this many times [`IndexOptions::block_bytes`] ends even inside a page's records.
const MAX_BLOCK_SIZE_FACTOR: usize = 16;

pub(super) struct RunWriter<'a> {
    archive: &'a Archive,
    options: &'a IndexOptions,
    run: RunName,
    block: BlockEncoder,
    /// For each height of the directory, the pointers that no directory block holds yet.
    pointers: Vec<Vec<BlockPointer>>,
    pack: Vec<u8>,
    pack_index: u32,
    uploads: JoinSet<Result<bool, ArchiveError>>,
}

impl<'a> RunWriter<'a> {
    pub fn new(archive: &'a Archive, options: &'a IndexOptions, run: RunName) -> Self {
        let (block, pointers, pack, pack_index, uploads) = Default::default();
        Self { archive, options, run, block, pointers, pack, pack_index, uploads }
    }

    /// A block ends where a reader needs no earlier one: between keys, or before an image.
    pub fn push_entry(&mut self, entry: Entry) {
        if let Some(last) = self.block.last {
            let (byte_count, limit_bytes) = (self.block.bytes.len(), self.options.block_bytes);
            let is_independent = last.0 != entry.key || entry.kind != EntryKind::Record;
            if byte_count >= limit_bytes * if is_independent { 1 } else { MAX_BLOCK_SIZE_FACTOR } {
                self.finish_block();
            }
        }
        self.block.push_entry(entry);
    }

    pub fn has_full_pack(&self) -> bool {
        self.pack.len() >= PACK_BYTES
    }

    pub async fn upload_pack(&mut self) -> Result<(), ArchiveError> {
        self.wait_for_uploads(
            self.archive.backend.get_max_writes_in_flight().min(MAX_UPLOADS_IN_FLIGHT) - 1,
        )
        .await?;
        let (backend, path) =
            (self.archive.backend.clone(), self.run.build_pack_path(self.pack_index));
        let pack = std::mem::take(&mut self.pack);
        self.pack_index += 1;
        self.uploads.spawn(async move { backend.put(&path, pack, PutMode::Overwrite).await });
        Ok(())
    }

    /// Makes the run visible.
    pub async fn publish(
        mut self,
        truncations: Vec<(Position, Truncation)>,
    ) -> Result<(), ArchiveError> {
        self.finish_block();
        if !self.pack.is_empty() {
            self.upload_pack().await?;
        }
        self.wait_for_uploads(0).await?;
        let pointers = self.pointers.into_iter().rev().flatten().collect();
        let body = postcard::to_stdvec(&Root { truncations, pointers }).expect("a root serializes");
        let (path, mut object) = (self.run.to_path(), Vec::new());
        self.archive.get_envelope(&path).append_compressed(&mut object, &body, &path);
        self.archive.backend.put(&path, object, PutMode::Overwrite).await.map(drop)
    }

    async fn wait_for_uploads(&mut self, max_remaining_count: usize) -> Result<(), ArchiveError> {
        while self.uploads.len() > max_remaining_count
            && let Some(result) = self.uploads.join_next().await
        {
            result.map_err(object_store::Error::from)??;
        }
        Ok(())
    }

    fn finish_block(&mut self) {
        let BlockEncoder { bytes, first, .. } = std::mem::take(&mut self.block);
        first.inspect(|first| self.append_block(0, *first, &bytes));
    }

    fn append_block(&mut self, height: usize, first: (Key, Position), body: &[u8]) {
        let (offset, path) = (self.pack.len() as u64, self.run.build_pack_path(self.pack_index));
        self.archive.get_envelope(&path).append_compressed(&mut self.pack, body, &path);
        let (pack_index, bytes) = (self.pack_index, offset..self.pack.len() as u64);
        self.pointers.resize_with(self.pointers.len().max(height + 1), Vec::new);
        let pointers = &mut self.pointers[height];
        pointers.push(BlockPointer { first, is_directory: height > 0, pack_index, bytes });
        if pointers.len() == self.options.pointers_per_directory {
            let pointers = std::mem::take(pointers);
            let body = postcard::to_stdvec(&pointers).expect("a directory serializes");
            self.append_block(height + 1, pointers[0].first, &body);
        }
    }
}

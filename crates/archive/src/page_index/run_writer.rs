//! Writes blocks and their directories as the packs of a run.

use object_store::PutMode;
use object_store::path::Path;
use surgepage_format::Position;
use tokio::task::JoinSet;

use super::block::{BlockDecoder, BlockEncoder};
use super::{BlockPointer, IndexOptions, Key, RunName};
use crate::{Archive, ArchiveError};

/// The size at which a pack is uploaded.
const PACK_BYTES: usize = 4 << 20;

/// Leaves room for the block that fills a pack.
const PACK_CAPACITY_BYTES: usize = PACK_BYTES + (1 << 20);

pub(super) struct RunWriter<'a> {
    archive: &'a Archive,
    options: &'a IndexOptions,
    run: RunName,
    /// The blocks that are not in the directory yet, in any order of their keys.
    new_pointers: Vec<BlockPointer>,
    /// For each height of the directory, the pointers that no directory block holds yet.
    pointers: Vec<Vec<BlockPointer>>,
    pack: Vec<u8>,
    pack_index: u32,
    pack_path: Path,
    uploads: JoinSet<Result<bool, ArchiveError>>,
}

impl<'a> RunWriter<'a> {
    pub fn new(archive: &'a Archive, options: &'a IndexOptions, run: RunName) -> Self {
        let (new_pointers, pointers, pack_index, uploads) = Default::default();
        let (pack, pack_path) = (Vec::new(), run.build_pack_path(0));
        Self { archive, options, run, new_pointers, pointers, pack, pack_index, pack_path, uploads }
    }

    /// Moves the entries of `block`, if it has any, to the pack.
    pub fn write_block(&mut self, block: &mut BlockEncoder) {
        if let Some(BlockDecoder { entry, .. }) = BlockDecoder::start(&block.bytes) {
            let pointer = self.append_block((entry.key, entry.position), false, &block.bytes);
            self.new_pointers.push(pointer);
            block.clear();
        }
    }

    pub fn count_new_pointers(&self) -> usize {
        self.new_pointers.len()
    }

    /// Adds the written blocks to the directory. Later blocks must have no lower keys.
    pub fn extend_directory(&mut self) {
        let mut pointers = std::mem::take(&mut self.new_pointers);
        pointers.sort_by_key(|pointer| pointer.first);
        pointers.into_iter().for_each(|pointer| self.push_pointer(0, pointer));
    }

    /// Returns the top of the directory, and starts another one.
    pub fn finish_directory(&mut self) -> Vec<BlockPointer> {
        self.extend_directory();
        self.pointers.drain(..).rev().flatten().collect()
    }

    pub fn has_full_pack(&self) -> bool {
        self.pack.len() >= PACK_BYTES
    }

    pub async fn upload_pack(&mut self) -> Result<(), ArchiveError> {
        let backend = self.archive.backend.clone();
        let upload_count = backend.get_max_writes_in_flight().min(self.options.uploads_in_flight);
        self.wait_for_uploads(upload_count - 1).await?;
        self.pack_index += 1;
        let path =
            std::mem::replace(&mut self.pack_path, self.run.build_pack_path(self.pack_index));
        let pack = backend.buffer_pool.share_buffer(std::mem::take(&mut self.pack));
        self.uploads.spawn(async move { backend.put(&path, pack, PutMode::Overwrite).await });
        Ok(())
    }

    /// Waits until every block is stored.
    pub async fn finish(mut self) -> Result<(), ArchiveError> {
        if !self.pack.is_empty() {
            self.upload_pack().await?;
        }
        self.wait_for_uploads(0).await
    }

    async fn wait_for_uploads(&mut self, max_remaining_count: usize) -> Result<(), ArchiveError> {
        while self.uploads.len() > max_remaining_count
            && let Some(result) = self.uploads.join_next().await
        {
            result.map_err(object_store::Error::from)??;
        }
        Ok(())
    }

    fn append_block(
        &mut self,
        first: (Key, Position),
        is_directory: bool,
        body: &[u8],
    ) -> BlockPointer {
        if self.pack.is_empty() {
            self.pack = self.archive.backend.buffer_pool.take_buffer(PACK_CAPACITY_BYTES);
            self.pack.clear();
        }
        let (offset, envelope) =
            (self.pack.len() as u64, self.archive.get_envelope(&self.pack_path));
        match self.options.is_compressed {
            true => envelope.append_compressed(&mut self.pack, body, &self.pack_path),
            false => envelope.append_plain(&mut self.pack, body, &self.pack_path),
        }
        let (pack_index, bytes) = (self.pack_index, offset..self.pack.len() as u64);
        BlockPointer { first, is_directory, pack_index, bytes }
    }

    fn push_pointer(&mut self, height: usize, pointer: BlockPointer) {
        self.pointers.resize_with(self.pointers.len().max(height + 1), Vec::new);
        let pointers = &mut self.pointers[height];
        pointers.push(pointer);
        if pointers.len() == self.options.pointers_per_directory {
            let pointers = std::mem::take(pointers);
            let body = postcard::to_stdvec(&pointers).expect("a directory serializes");
            let pointer = self.append_block(pointers[0].first, true, &body);
            self.push_pointer(height + 1, pointer);
        }
    }
}

//! Reads sorted entries in order.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tokio::task::JoinHandle;

use super::block::BlockDecoder;
use super::run::build_block_error;
use super::{BlockPointer, Entry, EntryList, RunName, SortedEntries};
use crate::{Archive, ArchiveError};

/// The size at which a request takes no further block. One is in flight while another is decoded.
const READ_BYTES: u64 = 512 << 10;

type ReadTask = JoinHandle<Result<Bytes, ArchiveError>>;

pub(crate) struct Cursor(Source);

enum Source {
    InMemory { list: Arc<EntryList>, index: usize },
    Stored { body: Bytes, decoder: BlockDecoder, scan: Box<RunScan> },
    Ended,
}

impl Cursor {
    /// With `stripe_hashes`, it may omit the entries of other hashes.
    pub async fn open(
        archive: &Archive,
        entries: &SortedEntries,
        stripe_hashes: Option<Arc<BTreeSet<u32>>>,
    ) -> Result<Self, ArchiveError> {
        let (run, pointers) = match entries {
            SortedEntries::InMemory(list) => {
                return Ok(Self(Source::InMemory { list: list.clone(), index: 0 }));
            }
            SortedEntries::Stored(run, pointers) => (*run, pointers),
        };
        let (archive, unread) = (archive.clone(), pointers.iter().rev().cloned().collect());
        let (read, blocks, pack_index) = Default::default();
        let mut scan =
            Box::new(RunScan { archive, run, stripe_hashes, unread, read, blocks, pack_index });
        scan.start_read().await?;
        Ok(Self(match scan.take_block().await? {
            Some((body, decoder)) => Source::Stored { body, decoder, scan },
            None => Source::Ended,
        }))
    }

    /// Returns the current entry, unless the entries have ended.
    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        match &self.0 {
            Source::InMemory { list, index } => list.get_entry(*index),
            Source::Stored { body, decoder, .. } => Some(decoder.entry.borrow_from(body)),
            Source::Ended => None,
        }
    }

    pub async fn advance(&mut self) -> Result<(), ArchiveError> {
        if self.advance_in_block() { Ok(()) } else { Box::pin(self.advance_to_next_block()).await }
    }

    /// Returns `false` if [`Self::advance_to_next_block`] must follow.
    #[inline]
    pub(super) fn advance_in_block(&mut self) -> bool {
        match &mut self.0 {
            Source::InMemory { list, index } => {
                *index += 1;
                list.prefetch_after(*index);
                true
            }
            Source::Stored { body, decoder, .. } => decoder.advance(body) == Some(true),
            Source::Ended => true,
        }
    }

    pub(super) async fn advance_to_next_block(&mut self) -> Result<(), ArchiveError> {
        if let Source::Stored { body, decoder, scan } = &mut self.0 {
            decoder.advance(body).ok_or_else(|| build_block_error(scan.run, scan.pack_index))?;
            match scan.take_block().await? {
                Some(block) => (*body, *decoder) = block,
                None => self.0 = Source::Ended,
            }
        }
        Ok(())
    }
}

struct RunScan {
    archive: Archive,
    run: RunName,
    stripe_hashes: Option<Arc<BTreeSet<u32>>>,
    /// The blocks that no request covers yet, next one last.
    unread: Vec<BlockPointer>,
    /// A request for adjacent blocks of entries.
    read: Option<(Vec<BlockPointer>, ReadTask)>,
    blocks: VecDeque<(BlockPointer, Bytes)>,
    /// The pack of the current block.
    pack_index: u32,
}

impl RunScan {
    async fn take_block(&mut self) -> Result<Option<(Bytes, BlockDecoder)>, ArchiveError> {
        if self.blocks.is_empty()
            && let Some((pointers, task)) = self.read.take()
        {
            let mut bytes = task.await.map_err(object_store::Error::from)??;
            for pointer in pointers {
                let block = bytes.split_to((pointer.bytes.end - pointer.bytes.start) as usize);
                self.blocks.push_back((pointer, block));
            }
            self.start_read().await?;
        }
        let Some((pointer, block)) = self.blocks.pop_front() else { return Ok(None) };
        self.pack_index = pointer.pack_index;
        self.archive.open_block(self.run, &pointer, block).map(Some)
    }

    /// Returns whether the next of `unread` can lead to one of `stripe_hashes`.
    fn is_next_selected(&self) -> bool {
        let mut hashes = self.unread.iter().rev().map(|pointer| pointer.first.0.get_stripe_hash());
        let (Some(selected), Some(first)) = (&self.stripe_hashes, hashes.next()) else {
            return true;
        };
        let last = hashes.next().unwrap_or(u32::MAX);
        selected.range(first..).next().is_some_and(|hash| *hash <= last)
    }

    async fn start_read(&mut self) -> Result<(), ArchiveError> {
        let first = loop {
            let is_selected = self.is_next_selected();
            match self.unread.pop() {
                None => return Ok(()),
                Some(_) if !is_selected => {}
                Some(pointer) if pointer.is_directory => {
                    let pointers = self.archive.read_directory(self.run, &pointer).await?;
                    self.unread.extend(pointers.into_iter().rev());
                }
                Some(pointer) => break pointer,
            }
        };
        let (pack_index, mut bytes) = (first.pack_index, first.bytes.clone());
        let mut pointers = vec![first];
        while self.is_next_selected()
            && let Some(next) = self.unread.pop_if(|next| {
                !next.is_directory
                    && (next.pack_index, next.bytes.start) == (pack_index, bytes.end)
                    && bytes.end - bytes.start < READ_BYTES
            })
        {
            bytes.end = next.bytes.end;
            pointers.push(next);
        }
        let (archive, run) = (self.archive.clone(), self.run);
        let task =
            tokio::spawn(async move { archive.read_pack_range(run, pack_index, bytes).await });
        self.read = Some((pointers, task));
        Ok(())
    }
}

//! Reads all entries of a [`SortedLog`] in order.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tokio::task::JoinHandle;

use super::{BlockPointer, Entry, EntryList, RunName, SortedEntries, SortedLog};
use crate::{Archive, ArchiveError};

/// The size at which a request takes no further block. One is in flight while another is decoded.
const READ_BYTES: u64 = 512 << 10;

type ReadTask = JoinHandle<Result<Bytes, ArchiveError>>;

pub(crate) struct Cursor {
    block: Arc<EntryList>,
    index: usize,
    scan: Option<RunScan>,
}

impl Cursor {
    pub async fn open(archive: &Archive, log: &SortedLog) -> Result<Self, ArchiveError> {
        match &log.entries {
            SortedEntries::InMemory(block) => {
                Ok(Self { block: block.clone(), index: 0, scan: None })
            }
            SortedEntries::Stored(run, pointers) => {
                let (archive, unread) = (archive.clone(), pointers.iter().rev().cloned().collect());
                let mut scan =
                    RunScan { archive, run: *run, unread, read: None, blocks: VecDeque::new() };
                scan.start_read().await?;
                let mut cursor = Self { block: Arc::default(), index: 0, scan: Some(scan) };
                cursor.load_block().await.map(|()| cursor)
            }
        }
    }

    /// Returns the current entry, unless the log has ended.
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        self.block.get_entry(self.index)
    }

    pub async fn advance(&mut self) -> Result<(), ArchiveError> {
        self.index += 1;
        if self.get_entry().is_some() { Ok(()) } else { Box::pin(self.load_block()).await }
    }

    async fn load_block(&mut self) -> Result<(), ArchiveError> {
        if let Some(scan) = &mut self.scan
            && let Some(block) = scan.take_block().await?
        {
            (self.block, self.index) = (Arc::new(block), 0);
        }
        Ok(())
    }
}

struct RunScan {
    archive: Archive,
    run: RunName,
    /// The blocks that no request covers yet, next one last.
    unread: Vec<BlockPointer>,
    /// A request for adjacent blocks of entries.
    read: Option<(Vec<BlockPointer>, ReadTask)>,
    blocks: VecDeque<(BlockPointer, Bytes)>,
}

impl RunScan {
    async fn take_block(&mut self) -> Result<Option<EntryList>, ArchiveError> {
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
        let block = self.blocks.pop_front();
        block
            .map(|(pointer, block)| self.archive.decode_entries(self.run, &pointer, block))
            .transpose()
    }

    async fn start_read(&mut self) -> Result<(), ArchiveError> {
        while let Some(pointer) = self.unread.pop_if(|pointer| pointer.is_directory) {
            let pointers = self.archive.read_directory(self.run, &pointer).await?;
            self.unread.extend(pointers.into_iter().rev());
        }
        let Some(first) = self.unread.pop() else { return Ok(()) };
        let (pack_index, mut bytes) = (first.pack_index, first.bytes.clone());
        let mut pointers = vec![first];
        while let Some(next) = self.unread.pop_if(|next| {
            !next.is_directory
                && (next.pack_index, next.bytes.start) == (pack_index, bytes.end)
                && bytes.end - bytes.start < READ_BYTES
        }) {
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

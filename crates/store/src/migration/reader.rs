//! Reads the journal and the history file of format version 1, through a cache.
//!
//! An entry begins at a multiple of 8 bytes, with a `u32` checksum that is salted with its address,
//! a `u8` kind and a 3-byte length. A record's body is its position (`u64`), the address of its
//! page's previous record (`u64`), its page's ordinal (`u32`), 4 more bytes and its payload.

use std::collections::VecDeque;
use std::io;

use hashbrown::HashMap;
use surgepage_format::Position;

use super::format::{Address, HISTORY_START, SegmentTable, Update};
use crate::catalog::Ordinal;
use crate::open_checks::read_bytes;
use crate::storage::{AlignedBuffer, BlockingIo, StoreFile, compute_salted_checksum};

const HEADER_BYTES: usize = 8;
const CACHED_BLOCK_BYTES: u64 = 128 << 10;
const CACHED_BLOCK_COUNT: usize = 4;

pub(super) struct OldRecord {
    pub position: Position,
    pub previous: Address,
    pub ordinal: Ordinal,
    pub payload: Vec<u8>,
}

pub(super) enum Entry {
    Padding,
    /// The index in its file of the next segment of the journal.
    JournalSegment(u32),
    HistorySegment(u32),
    Update(Update),
    Record(OldRecord),
}

pub(super) struct JournalReader<'a> {
    pub disk: &'a mut dyn BlockingIo,
    pub segment_tables: [SegmentTable; 2],
    segment_bytes: u64,
    blocks: HashMap<Address, AlignedBuffer>,
    block_order: VecDeque<Address>,
}

impl<'a> JournalReader<'a> {
    pub fn new(
        disk: &'a mut dyn BlockingIo,
        segment_tables: [SegmentTable; 2],
        segment_bytes: u64,
    ) -> Self {
        Self {
            disk,
            segment_tables,
            segment_bytes,
            blocks: HashMap::new(),
            block_order: VecDeque::new(),
        }
    }

    /// Returns the entry at `address` and the address after it, or `None` if it is damaged.
    pub fn read_entry(&mut self, address: Address) -> io::Result<Option<(Entry, Address)>> {
        let header = self.read_range(address, HEADER_BYTES)?;
        let length = u32::from_le_bytes([header[5], header[6], header[7], 0]);
        if !(HEADER_BYTES as u64..=self.segment_bytes - address % self.segment_bytes)
            .contains(&length.into())
        {
            return Ok(None);
        }
        let bytes = self.read_range(address, length as usize)?;
        let body = Some(&bytes[HEADER_BYTES..])
            .filter(|_| bytes[..4] == compute_salted_checksum(&bytes, address));
        let next_address = address + u64::from(length).next_multiple_of(8);
        Ok(body.and_then(|body| Some((decode_entry(header[4], body)?, next_address))))
    }

    /// Returns zeros outside the known segments.
    fn read_range(&mut self, address: Address, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(byte_count);
        while bytes.len() < byte_count {
            let address = address + bytes.len() as u64;
            let offset = address % CACHED_BLOCK_BYTES;
            let block = &self.load_block(address - offset)?[offset as usize..];
            bytes.extend_from_slice(&block[..block.len().min(byte_count - bytes.len())]);
        }
        Ok(bytes)
    }

    fn load_block(&mut self, address: Address) -> io::Result<&[u8]> {
        if !self.blocks.contains_key(&address) {
            let index = usize::from(address >= HISTORY_START);
            let (file, table) = (
                [StoreFile::ObsoleteJournal, StoreFile::ObsoleteHistory][index],
                &self.segment_tables[index],
            );
            let segment = table
                .segments
                .get((address.wrapping_sub(table.start) / self.segment_bytes) as usize);
            let block = match segment {
                Some((file_index, _)) => {
                    let offset =
                        u64::from(*file_index) * self.segment_bytes + address % self.segment_bytes;
                    read_bytes(self.disk, file, offset, CACHED_BLOCK_BYTES as usize)?
                }
                None => AlignedBuffer::new(CACHED_BLOCK_BYTES as usize),
            };
            if self.block_order.len() == CACHED_BLOCK_COUNT {
                self.blocks.remove(&self.block_order.pop_front().expect("the cache is full"));
            }
            self.block_order.push_back(address);
            self.blocks.insert(address, block);
        }
        Ok(&self.blocks[&address])
    }
}

fn decode_entry(kind: u8, body: &[u8]) -> Option<Entry> {
    Some(match kind {
        1 => Entry::Padding,
        2 => Entry::JournalSegment(u32::from_le_bytes(body.try_into().ok()?)),
        3 => Entry::Update(postcard::from_bytes(body).ok()?),
        4 => Entry::Record(OldRecord {
            position: Position(u64::from_le_bytes(*body.first_chunk()?)),
            previous: u64::from_le_bytes(*body.get(8..)?.first_chunk()?),
            ordinal: u32::from_le_bytes(*body.get(16..)?.first_chunk()?),
            payload: body.get(24..)?.to_vec(),
        }),
        5 => Entry::HistorySegment(u32::from_le_bytes(body.try_into().ok()?)),
        _ => return None,
    })
}

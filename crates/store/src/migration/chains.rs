//! Gathers the chains of records of format version 1.
//!
//! Following one chain costs a random read for each record. So as many chains as fit in memory are
//! followed together, in one pass from the newest address to the oldest.

use std::collections::{BinaryHeap, VecDeque};
use std::io;

use super::format::{Address, Stamp};
use super::reader::{Entry, JournalReader, OldRecord};
use crate::catalog::Ordinal;

/// A page's records from `last_record` back to `floor`.
#[derive(Clone, Copy)]
pub(super) struct Chain {
    pub ordinal: Ordinal,
    pub floor: Stamp,
    pub last_record: Address,
}

/// The records of a chain, newest first, or `None` if one is damaged.
type ChainRecords = Option<Vec<OldRecord>>;

pub(super) struct ChainQueue {
    unloaded_chains: VecDeque<Chain>,
    loaded_chains: VecDeque<ChainRecords>,
    max_bytes: usize,
}

impl ChainQueue {
    pub fn new(chains: impl Iterator<Item = Chain>, max_bytes: usize) -> Self {
        Self { unloaded_chains: chains.collect(), loaded_chains: VecDeque::new(), max_bytes }
    }

    pub fn pop_chain(&mut self, reader: &mut JournalReader<'_>) -> io::Result<ChainRecords> {
        if self.loaded_chains.is_empty() {
            self.load_chains(reader)?;
        }
        Ok(self.loaded_chains.pop_front().expect("each chain is taken once"))
    }

    /// Loads the first chain, and as many more as fit in `max_bytes`.
    fn load_chains(&mut self, reader: &mut JournalReader<'_>) -> io::Result<()> {
        let get_bytes = |record: &OldRecord| 2 * size_of::<OldRecord>() + record.payload.len();
        let Self { unloaded_chains: chains, loaded_chains, max_bytes } = self;
        loaded_chains.resize_with(chains.len(), || Some(Vec::new()));
        let mut links =
            BinaryHeap::from_iter(chains.iter().map(|chain| chain.last_record).zip(0..));
        let mut used_bytes = 0;
        while let Some((address, index)) = links.pop() {
            let Chain { ordinal, floor, .. } = chains[index];
            if index >= loaded_chains.len() || address <= floor.last_record {
                continue;
            }
            match reader.read_entry(address)? {
                Some((Entry::Record(record), _))
                    if record.ordinal == ordinal && record.previous < address =>
                {
                    if record.position > floor.position {
                        used_bytes += get_bytes(&record);
                        links.push((record.previous, index));
                        loaded_chains[index].get_or_insert_default().push(record);
                    }
                }
                _ => {
                    used_bytes -=
                        loaded_chains[index].take().iter().flatten().map(get_bytes).sum::<usize>()
                }
            }
            while used_bytes > *max_bytes && loaded_chains.len() > 1 {
                let records = loaded_chains.pop_back().flatten();
                used_bytes -= records.iter().flatten().map(get_bytes).sum::<usize>();
            }
        }
        chains.drain(..loaded_chains.len());
        Ok(())
    }
}

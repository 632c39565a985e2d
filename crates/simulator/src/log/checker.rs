//! The one true log, assembled from what the replicas commit, and the checks against it.

use std::collections::BTreeMap;

use surgepage_format::Position;
use surgepage_log::entry::{Batch, Entry, LogPoint};
use surgepage_log::storage::StorageWrite;
use surgepage_log::{Output, Replica};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{Epoch, ReplicaId, Term, WriterId};

use super::decode_newer_map;
use crate::world::World;

#[derive(Default)]
pub struct LogChecker {
    /// Every entry that any replica has considered committed, from index 1.
    committed_entries: Vec<Entry>,
    /// Every entry that any leader has created, by term and index, with its predecessor's term.
    created_entries: BTreeMap<(Term, u64), (Entry, Term)>,
    /// The term of the last entry of each process.
    last_terms: BTreeMap<Option<u64>, Term>,
    leaders: BTreeMap<Term, ReplicaId>,
    last_sequences: BTreeMap<WriterId, u64>,
    /// The largest horizon and trim position that any replica has had.
    pub horizon: Position,
    pub trim_position: Position,
    /// The horizon before a forced recovery.
    lost_horizon: Option<Position>,
    /// The end of the archived log.
    pub archived: Position,
    /// The current epoch, once it has committed an entry.
    pub epoch: Option<Epoch>,
    /// The newest committed map.
    pub shard_map: ShardMap,
}

impl LogChecker {
    pub fn new(start_position: Position) -> Self {
        Self { archived: start_position, ..Self::default() }
    }

    pub fn has_lost_epoch(&self) -> bool {
        self.lost_horizon.is_some()
    }

    /// Returns the largest horizon of any epoch.
    pub fn get_highest_horizon(&self) -> Position {
        self.horizon.max(self.lost_horizon.unwrap_or_default())
    }

    /// Returns the index of the first entry that ends at or after the saved `position`.
    pub fn find_index(&self, position: Position) -> u64 {
        1 + self.committed_entries.partition_point(|entry| entry.end.position < position) as u64
    }

    /// Returns the committed entry with `index`.
    pub fn find_entry(&self, index: u64) -> Option<&Entry> {
        self.committed_entries.get(index as usize - 1)
    }

    /// Forgets the committed entries that the surviving log, which ends at `log_end`, lacks.
    pub fn end_epoch(&mut self, log_end: LogPoint) {
        let LogPoint { mut term, mut index, .. } = log_end;
        while index > 0
            && self
                .committed_entries
                .get(index as usize - 1)
                .is_none_or(|entry| entry.end.term != term)
        {
            (term, index) = (self.created_entries[&(term, index)].1, index - 1);
        }
        self.committed_entries.truncate(index as usize);
        let batches = self.committed_entries.iter().flat_map(Entry::iterate_appends);
        self.last_sequences = batches.map(|batch| (batch.writer, batch.sequence)).collect();
        (self.epoch, self.lost_horizon) = (None, Some(self.horizon));
        self.horizon = self.horizon.min(self.get_commit().position);
    }

    /// Returns the end of the saved log.
    pub fn get_commit(&self) -> LogPoint {
        self.committed_entries.last().map(|entry| entry.end).unwrap_or_default()
    }

    /// Iterates over the saved batches that end after `position`.
    pub fn iterate_batches_after(&self, position: Position) -> impl Iterator<Item = Batch<'_>> {
        let index = self.committed_entries.partition_point(|entry| entry.end.position <= position);
        let batches = self.committed_entries[index..].iter().flat_map(Entry::iterate_batches);
        batches.skip_while(move |batch| batch.get_end() <= position)
    }

    pub fn check_entry(&self, entry: &Entry) {
        let index = entry.end.index;
        assert!(*entry == self.committed_entries[index as usize - 1], "P1: entry {index} changed");
    }

    /// Checks a replica after one step, which produced `output`.
    pub fn observe_replica(&mut self, replica: &Replica, output: &Output, world: &mut World) {
        let status = replica.get_status();
        let mut previous_term =
            self.last_terms.insert(status.incarnation, status.last_term).unwrap_or(Term(0));
        if replica.is_leader() {
            let leader = self.leaders.entry(status.term).or_insert_with(|| {
                world.write_trace(format_args!("replica {} leads term {}", status.id, status.term));
                world.count_occurrence("election");
                status.id
            });
            assert_eq!(*leader, status.id, "term {} has two leaders", status.term);
            for write in &output.writes {
                let StorageWrite::Entry(entry) = write else { continue };
                let key = (entry.end.term, entry.end.index);
                let duplicate =
                    self.created_entries.insert(key, (copy_entry(entry), previous_term));
                assert!(duplicate.is_none(), "two entries have the term and index {key:?}");
                previous_term = entry.end.term;
            }
        }
        if replica.get_log().get_commit().index > self.get_commit().index {
            // A new epoch may continue from an older map.
            let version =
                self.epoch.replace(replica.get_epoch()).map_or(0, |_| self.shard_map.version);
            if let Some(map) = decode_newer_map(replica, version) {
                self.shard_map = map;
            }
        }
        self.observe_commit(replica.get_log().get_commit());
        self.horizon = self.horizon.max(status.horizon);
    }

    fn observe_commit(&mut self, commit: LogPoint) {
        let (mut new_entries, mut term, mut index) = (Vec::new(), commit.term, commit.index);
        while index > self.get_commit().index {
            let (entry, previous_term) = &self.created_entries[&(term, index)];
            new_entries.push(entry.clone());
            (term, index) = (*previous_term, index - 1);
        }
        if let Some(entry) = self.committed_entries.get((index as usize).wrapping_sub(1)) {
            assert_eq!(entry.end.term, term, "P1: committed entry {index} was replaced");
        }
        for entry in new_entries.into_iter().rev() {
            for Batch { writer, sequence, .. } in entry.iterate_appends() {
                let last_sequence = self.last_sequences.insert(writer, sequence).unwrap_or(0);
                assert_eq!(
                    sequence,
                    last_sequence + 1,
                    "P2: writer {writer} is saved out of order"
                );
            }
            self.committed_entries.push(entry);
        }
    }
}

/// A clone would keep the leader's whole buffer allocated, megabytes for each term.
fn copy_entry(entry: &Entry) -> Entry {
    let mut bytes = Vec::new();
    entry.encode(&mut bytes);
    Entry::decode(&mut bytes.into(), 0).expect("an encoded entry decodes")
}

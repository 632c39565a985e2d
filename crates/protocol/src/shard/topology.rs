//! Which workers serve shards together. It is built before the log replica is locked, and is flat,
//! so that the leader adopts a new map and drops the old one without any work for each shard.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use super::ShardMap;
use crate::WorkerId;

/// The serving workers and their copy sets: the distinct lists of a shard's serving copies. A copy
/// set names workers by their index in [`Self::get_workers`]. Cloning shares the data.
#[derive(Clone, Debug, Default)]
pub struct ServingTopology(Arc<Tables>);

#[derive(Debug, Default)]
struct Tables {
    workers: Vec<WorkerId>,
    copy_sets: IndexLists,
    /// The indexes of each worker's copy sets.
    worker_copy_sets: IndexLists,
}

/// Lists of indexes, in two allocations.
#[derive(Debug, Default)]
struct IndexLists {
    ranges: Vec<std::ops::Range<u32>>,
    indexes: Vec<u32>,
}

impl IndexLists {
    fn push_list(&mut self, list: impl IntoIterator<Item = u32>) {
        let start = self.indexes.len() as u32;
        self.indexes.extend(list);
        self.ranges.push(start..self.indexes.len() as u32);
    }

    #[inline]
    fn get_list(&self, index: usize) -> &[u32] {
        let range = &self.ranges[index];
        &self.indexes[range.start as usize..range.end as usize]
    }
}

impl From<&ShardMap> for ServingTopology {
    fn from(map: &ShardMap) -> Self {
        let mut known_sets = HashSet::new();
        let lists = map.shards.iter().map(|copies| &copies.serving);
        let distinct_sets: Vec<_> = lists.filter(|list| known_sets.insert(*list)).collect();
        let workers: BTreeSet<_> = distinct_sets.iter().copied().flatten().copied().collect();
        let mut tables = Tables { workers: workers.into_iter().collect(), ..Tables::default() };
        let mut sets_by_worker = vec![Vec::new(); tables.workers.len()];
        for (set_index, copy_set) in (0..).zip(distinct_sets) {
            tables.copy_sets.push_list(copy_set.iter().map(|worker| {
                let worker_index = tables.workers.partition_point(|other| other < worker);
                sets_by_worker[worker_index].push(set_index);
                worker_index as u32
            }));
        }
        sets_by_worker.into_iter().for_each(|list| tables.worker_copy_sets.push_list(list));
        Self(Arc::new(tables))
    }
}

impl ServingTopology {
    /// Returns the workers that serve a shard, in id order.
    #[inline]
    pub fn get_workers(&self) -> &[WorkerId] {
        &self.0.workers
    }

    /// Returns the index of `worker`, if it serves a shard.
    pub fn find_worker_index(&self, worker: WorkerId) -> Option<usize> {
        self.0.workers.binary_search(&worker).ok()
    }

    /// Iterates over the copy sets that contain `worker_index`.
    #[inline]
    pub fn iterate_worker_copy_sets(&self, worker_index: usize) -> impl Iterator<Item = &[u32]> {
        let set_indexes = self.0.worker_copy_sets.get_list(worker_index).iter();
        set_indexes.map(|&index| self.0.copy_sets.get_list(index as usize))
    }
}

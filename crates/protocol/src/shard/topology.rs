//! Which workers serve shards together. It is built before the log replica is locked, and is flat,
//! so that the leader adopts a new map and drops the old one without any work for each shard.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use surgepage_format::PageId;

use super::{ShardId, ShardMap};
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
    /// The index of each shard's copy set.
    shard_copy_sets: Vec<u32>,
    /// See [`ServingTopology::get_scale_factor`].
    scale_factors: Vec<f64>,
    max_scale_factor: f64,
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
        let (mut set_indexes, mut distinct_sets) = (HashMap::new(), Vec::new());
        let shard_copy_sets = Vec::from_iter(map.shards.iter().map(|copies| {
            *set_indexes.entry(&copies.serving).or_insert_with(|| {
                distinct_sets.push(&copies.serving);
                distinct_sets.len() as u32 - 1
            })
        }));
        let workers: BTreeSet<_> = distinct_sets.iter().copied().flatten().copied().collect();
        let mut tables =
            Tables { workers: workers.into_iter().collect(), shard_copy_sets, ..Tables::default() };
        let mut sets_by_worker = vec![Vec::new(); tables.workers.len()];
        for (set_index, copy_set) in (0..).zip(distinct_sets) {
            tables.copy_sets.push_list(copy_set.iter().map(|worker| {
                let worker_index = tables.workers.partition_point(|other| other < worker);
                sets_by_worker[worker_index].push(set_index);
                worker_index as u32
            }));
        }
        sets_by_worker.into_iter().for_each(|list| tables.worker_copy_sets.push_list(list));
        let mut shard_counts = vec![0.0; tables.workers.len()];
        for &set_index in &tables.shard_copy_sets {
            let copy_set = tables.copy_sets.get_list(set_index as usize);
            copy_set.iter().for_each(|&index| shard_counts[index as usize] += 1.0);
        }
        tables.scale_factors =
            shard_counts.iter().map(|count| map.shards.len() as f64 / count).collect();
        tables.max_scale_factor = tables.scale_factors.iter().copied().fold(0.0, f64::max);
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

    /// Returns the copy set of the shard that holds `page_id`. The map must have shards.
    #[inline]
    pub fn find_page_copy_set(&self, page_id: PageId) -> &[u32] {
        let shard = ShardId::for_page(page_id, self.0.shard_copy_sets.len() as u32);
        self.0.copy_sets.get_list(self.0.shard_copy_sets[shard.0 as usize] as usize)
    }

    /// Returns the number of all shards, divided by the number that `worker_index` serves.
    #[inline]
    pub fn get_scale_factor(&self, worker_index: usize) -> f64 {
        self.0.scale_factors[worker_index]
    }

    /// Returns the largest [`Self::get_scale_factor`], or 0 without workers.
    #[inline]
    pub fn get_max_scale_factor(&self) -> f64 {
        self.0.max_scale_factor
    }

    /// Iterates over the copy sets that contain `worker_index`.
    #[inline]
    pub fn iterate_worker_copy_sets(&self, worker_index: usize) -> impl Iterator<Item = &[u32]> {
        let set_indexes = self.0.worker_copy_sets.get_list(worker_index).iter();
        set_indexes.map(|&index| self.0.copy_sets.get_list(index as usize))
    }
}

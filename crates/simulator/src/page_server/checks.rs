//! Checks a worker's positions, reports and metadata. The reader checks its pages.

use std::collections::BTreeSet;

use surgepage_format::{FileId, Position};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::shard::{ShardId, ShardMap};
use surgepage_protocol::{Epoch, WorkerId};
use surgepage_store::{ShardState, Store};

use super::history_checks::HistoryChecker;
use super::model::PageModel;
use crate::environment::Environment;
use crate::log::writer::{BLOCK_COUNT, FILE_COUNT};

/// What one worker has promised, over all its processes.
#[derive(Default)]
pub struct WorkerChecker {
    id: WorkerId,
    /// The largest positions that it has had.
    checkpointed: Position,
    pub applied: Position,
    /// The shards that it has reported as loaded, and has been assigned ever since.
    loaded_shards: BTreeSet<ShardId>,
    /// Whether `loaded_shards` has grown since they were last looked for on the disk.
    pub has_unchecked_shards: bool,
    /// The epoch of the last progress reply to its current process.
    pub reply_epoch: Option<Epoch>,
    pub history: HistoryChecker,
}

impl WorkerChecker {
    pub fn new(id: WorkerId, start_position: Position) -> Self {
        Self { id, checkpointed: start_position, applied: start_position, ..Self::default() }
    }

    /// Checks the newly opened `store` of a worker whose disk has lost nothing.
    pub fn check_restart(&self, store: &Store) {
        store.assert_invariants();
        let positions = store.get_positions();
        let is_current =
            positions.received >= self.checkpointed && positions.applied >= self.applied;
        assert!(is_current, "P1: {} lost a reported checkpoint", self.id);
        for &shard in &self.loaded_shards {
            let is_ready = matches!(store.get_shard_state(shard), ShardState::Ready { .. });
            assert!(is_ready, "P1: {} lost {shard:?}, which it had reported as loaded", self.id);
        }
    }

    /// Checks that the log which such a worker needs is kept.
    pub fn check_log_retention(&self, Environment { world, log, .. }: &Environment) {
        let is_kept = log.trim_position <= self.checkpointed
            || !world.config.no_archive
            || log.shard_map.shards.iter().all(|copies| !copies.serving.contains(&self.id));
        assert!(
            is_kept,
            "P1: the log is trimmed past checkpoint {} of {}",
            self.checkpointed, self.id
        );
    }

    pub fn handle_shard_map(&mut self, map: &ShardMap) {
        self.loaded_shards.retain(|shard| map.shards[shard.0 as usize].serving.contains(&self.id));
    }

    /// `map` is the one that the worker follows.
    pub fn check_report(
        &mut self,
        report: &ReportProgress,
        map: &ShardMap,
        Environment { log, pages, world, .. }: &mut Environment,
    ) {
        if report.is_load_deferred {
            world.count_occurrence("load deferred");
        }
        if report.loading_shard_count == 0 && report.shard_map_version == map.version {
            let previous_shards =
                std::mem::replace(&mut self.loaded_shards, map.list_shards(self.id).0);
            self.handle_shard_map(map);
            self.has_unchecked_shards |= !self.loaded_shards.is_subset(&previous_shards);
        }
        let horizon = log.get_highest_horizon().max(world.config.start_position);
        // A copy from a peer has only the history that the peer has kept.
        assert!(
            report.oldest_readable <= horizon.max(pages.dropped_horizon.get()),
            "{} has no history before {}, but the horizon is {horizon}",
            self.id,
            report.oldest_readable
        );
        // A worker with lost records has no position in this log.
        assert!(
            self.reply_epoch != log.epoch
                || report.saved <= pages.saved.max(report.received)
                || log.epoch.is_none(),
            "{} takes {} for the end of a log that is saved up to {}",
            self.id,
            report.saved,
            pages.saved
        );
    }

    /// Checks `store` after a turn. `previous_received` is absent if it had no shards before that.
    pub fn check_turn(
        &mut self,
        store: &Store,
        previous_received: Option<Position>,
        Environment { world, pages, .. }: &mut Environment,
    ) {
        store.assert_invariants();
        let positions = store.get_positions();
        self.checkpointed = self.checkpointed.max(positions.checkpointed);
        self.applied = self.applied.max(positions.applied);
        if previous_received.is_none_or(|previous| previous == positions.received) {
            return;
        }
        let lag_bytes = positions.received.bytes_since(positions.applied);
        assert!(
            lag_bytes <= world.config.max_apply_lag.as_u64(),
            "P4: {} has indexed up to a lag of {lag_bytes}",
            self.id
        );
        if store.get_usage().suspended_page_count > 0 {
            world.count_occurrence("indexing beside suspended pages");
        }
        if store.has_deferred_records() {
            world.count_occurrence("loading shard behind the applied position");
        }
        if store.compute_memory_usage() >= 1.0 {
            world.count_occurrence("memory exhausted");
        }
        if world.draw_bool(0.02) && pages.lost_epoch.is_none() {
            let shard = ShardId(world.random.u32(..world.config.shard_count));
            let position = Position(world.random.u64(positions.horizon.0..=positions.received.0));
            if store.check_readable(shard, position).is_ok() {
                check_metadata(store, shard, position, pages, world.config.shard_count);
            }
        }
    }
}

/// Checks the page list, on which copies and snapshots depend, and the file sizes.
fn check_metadata(
    store: &Store,
    shard: ShardId,
    position: Position,
    model: &PageModel,
    shard_count: u32,
) {
    let listed: BTreeSet<_> =
        store.list_stripes(shard, 0, BLOCK_COUNT as usize).iter_pages().collect();
    let is_complete =
        model.list_pages(shard, shard_count, position).iter().all(|id| listed.contains(id));
    assert!(is_complete, "P1: the page list of {shard:?} is incomplete at position {position}");
    for file in (0..FILE_COUNT).map(FileId) {
        let compute_size = |shard| {
            let page_ids = model.list_pages(shard, shard_count, position);
            page_ids.iter().rfind(|id| id.file == file).map_or(0, |id| u64::from(id.block) + 1)
        };
        let true_size = (0..shard_count).map(ShardId).map(compute_size).max().unwrap_or(0);
        let size = store.get_file_size(file, position, [shard]).expect("the shard is readable");
        let is_right = (compute_size(shard)..=true_size).contains(&size);
        assert!(
            is_right,
            "P2: file {file} has the size {size} of {true_size} at position {position}"
        );
    }
}

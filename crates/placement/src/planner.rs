//! Computes the next shard map from the current one and the state of the page servers.
//!
//! A shard has at most one move at a time, in three map versions: the new copy loads; it replaces
//! the old copy in `serving`; the old copy is dropped. Only a copy that covers the horizon replaces
//! a live one. After a change of `copies`, a move has no old or no new copy. The map holds all
//! state, so a new leader continues a move.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId};

use crate::first_copies::balance_first_copies;
use crate::load::LoadTable;

/// What the log leader knows about the page servers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlannerInput {
    /// The servers that have not reported recently. No move to them starts.
    pub silent_servers: BTreeSet<ServerId>,
    /// The silent servers that have exceeded `rereplication_timeout`. Their copies are replaced.
    pub failed_servers: BTreeSet<ServerId>,
    /// The servers that report, but no longer store the log. They are drained.
    pub stalled_servers: BTreeSet<ServerId>,
    /// The servers that are not known to answer at their address. No copy is dropped for theirs.
    pub unverified_servers: BTreeSet<ServerId>,
    /// The workers whose reports do not show that they serve the current map, for example after the
    /// loss of a disk. No copy is dropped for theirs.
    pub unconfirmed_workers: BTreeSet<WorkerId>,
    /// The servers that lack the spare capacity to load their new shards.
    pub deferring_servers: BTreeSet<ServerId>,
    /// The workers that can answer for all their shards of the current map.
    pub loaded_workers: BTreeSet<WorkerId>,
    /// The loaded workers that can do so back to the horizon.
    pub ready_workers: BTreeSet<WorkerId>,
    /// Whether clients have had time to learn which copies left `serving`.
    pub may_drop_copies: bool,
    /// Whether moves that only even out the load may start.
    pub may_rebalance: bool,
    /// Whether a shard can be rebuilt when none of its copies answers.
    pub has_archive: bool,
    /// Whether a server without shards can rebuild any shard from the replicas' log.
    pub is_log_complete: bool,
    /// How many copies each shard should have, or `None` to keep their number.
    pub copy_count: Option<usize>,
}

/// Returns the next version of `current`, or `None` if there is nothing to change.
pub fn plan_next_map(current: &ShardMap, input: &PlannerInput) -> Option<ShardMap> {
    let mut loads = LoadTable::new(current, |server| {
        !server.is_draining
            && !input.failed_servers.contains(&server.id)
            && !input.stalled_servers.contains(&server.id)
    });
    for copies in &current.shards {
        let workers = copies.serving.iter().chain(&copies.loading);
        for &worker in workers.filter(|worker| !copies.leaving.contains(worker)) {
            loads.adjust_count(worker, 1);
        }
    }
    let mut replay_servers = BTreeSet::new();
    if input.is_log_complete {
        replay_servers.extend(current.servers.iter().map(|server| server.id));
        for copies in &current.shards {
            for worker in copies.serving.iter().chain(&copies.loading).chain(&copies.leaving) {
                replay_servers.remove(&worker.server);
            }
        }
    }
    let mut planner = Planner { input, loads, replay_servers };
    let mut shards = current.shards.clone();
    shards.iter_mut().for_each(|copies| planner.advance_move(copies));
    planner.loads.exclude_targets(&input.silent_servers);
    for copies in shards.iter_mut().filter(|copies| !copies.is_moving()) {
        planner.change_copy_count(copies);
        if !copies.is_moving() {
            planner.start_repair(copies);
        }
    }
    shards.iter_mut().for_each(|copies| planner.redirect_deferred_move(copies));
    if input.may_rebalance && input.silent_servers == input.failed_servers {
        planner.start_rebalancing(&mut shards);
        let is_settled = |copies: &ShardCopies| {
            !copies.is_moving()
                && copies.serving.iter().all(|copy| planner.loads.contains_server(copy.server))
        };
        if shards.iter().all(is_settled) {
            balance_first_copies(&mut shards);
        }
    }
    let is_changed = shards != current.shards;
    is_changed.then(|| ShardMap {
        version: current.version + 1,
        epoch: current.epoch,
        servers: current.servers.clone(),
        shards,
    })
}

struct Planner<'a> {
    input: &'a PlannerInput,
    /// The copy counts after every started move.
    loads: LoadTable,
    /// The servers that can replay the log from its start, because they hold no shard.
    replay_servers: BTreeSet<ServerId>,
}

impl Planner<'_> {
    /// Takes the next step of the shard's move, or cancels it.
    fn advance_move(&mut self, copies: &mut ShardCopies) {
        if let ([], &[target]) = (&copies.leaving[..], &copies.loading[..]) {
            if !self.loads.contains_server(target.server) {
                copies.loading.clear();
            } else if self.input.ready_workers.contains(&target) {
                copies.serving.append(&mut copies.loading);
            }
            return;
        }
        let (Some(&source), Some(&target)) = (copies.leaving.first(), copies.loading.first())
        else {
            return self.finish_move(copies);
        };
        if !self.is_move_still_useful(copies, source, target) {
            self.loads.adjust_count(target, -1);
            self.loads.adjust_count(source, 1);
            copies.loading.clear();
            copies.leaving.clear();
        } else if self.can_replace(source, target) {
            for worker in copies.serving.iter_mut().filter(|worker| **worker == source) {
                *worker = target;
            }
            copies.loading.clear();
        }
    }

    /// Gives a move that waits for spare capacity to a less loaded server, such as a replacement.
    fn redirect_deferred_move(&mut self, copies: &mut ShardCopies) {
        let is_deferring = |worker: WorkerId| self.input.deferring_servers.contains(&worker.server);
        if let (&[source], &[target]) = (&copies.leaving[..], &copies.loading[..])
            && is_deferring(target)
            && let other_copies = list_other_copies(copies, source)
            && let Some(new_target) = self.loads.choose_worker(&other_copies)
            && !is_deferring(new_target)
            && self.is_repair(copies, source, new_target)
            && self.loads.predict_load(new_target.server, 1)
                < self.loads.predict_load(target.server, 0)
        {
            self.loads.adjust_count(target, -1);
            self.loads.adjust_count(new_target, 1);
            copies.loading = vec![new_target];
        }
    }

    /// Drops the replaced copy once a serving one is reachable and has the shard. If every serving copy has failed, a
    /// loaded one serves again instead.
    fn finish_move(&mut self, copies: &mut ShardCopies) {
        let Some(&source) = copies.leaving.first() else { return };
        let has_failed = |worker: &WorkerId| self.input.failed_servers.contains(&worker.server);
        let is_unavailable = copies.serving.iter().all(has_failed);
        let is_reachable = copies.serving.iter().any(|worker| {
            !self.input.unverified_servers.contains(&worker.server)
                && !self.input.unconfirmed_workers.contains(worker)
        });
        if is_unavailable
            && self.input.loaded_workers.contains(&source)
            && let Some(failed_copy) = copies.serving.first_mut()
        {
            self.loads.adjust_count(*failed_copy, -1);
            self.loads.adjust_count(source, 1);
            std::mem::swap(failed_copy, &mut copies.leaving[0]);
        } else if (self.input.may_drop_copies && is_reachable)
            || (is_unavailable && has_failed(&source) && self.input.has_archive)
        {
            copies.leaving.clear();
        }
    }

    /// A failed copy answers for no old position, so its replacement need not wait to cover them.
    fn can_replace(&self, source: WorkerId, target: WorkerId) -> bool {
        self.input.ready_workers.contains(&target)
            || (self.input.failed_servers.contains(&source.server)
                && self.input.loaded_workers.contains(&target))
    }

    /// A move stops being useful when its target fails or drains, or its failed source returns.
    /// Only an answer shows that return, since a new leader counts no server as failed at first.
    fn is_move_still_useful(
        &self,
        copies: &ShardCopies,
        source: WorkerId,
        target: WorkerId,
    ) -> bool {
        self.loads.contains_server(target.server)
            && (self.is_repair(copies, source, target)
                || self.input.unverified_servers.contains(&source.server)
                || self.loads.predict_load(source.server, 1)
                    > self.loads.predict_load(target.server, 0))
    }

    /// Returns whether the move leaves a failed or draining server, or ends a zone conflict.
    fn is_repair(&self, copies: &ShardCopies, source: WorkerId, target: WorkerId) -> bool {
        let other_copies = list_other_copies(copies, source);
        !self.loads.contains_server(source.server)
            || (self.loads.has_zone_conflict(source, &other_copies)
                && !self.loads.has_zone_conflict(target, &other_copies))
    }

    /// Starts to add one copy, or drops one while enough others are ready.
    fn change_copy_count(&mut self, copies: &mut ShardCopies) {
        let copy_count = self.input.copy_count.unwrap_or(copies.serving.len());
        let is_ready = |worker: &WorkerId| self.input.ready_workers.contains(worker);
        if copies.serving.len() < copy_count
            && copies.serving.iter().any(is_ready)
            && let Some(target) = self.loads.choose_worker(&copies.serving)
        {
            self.loads.adjust_count(target, 1);
            copies.loading = vec![target];
        } else if copies.serving.len() > copy_count
            && let Some(source) = (copies.serving.iter().copied())
                .filter(|source| {
                    list_other_copies(copies, *source)
                        .iter()
                        .filter(|other| is_ready(other))
                        .count()
                        >= copy_count
                })
                .min_by_key(|source| self.loads.get_copy_count(*source).map(Reverse))
        {
            self.loads.adjust_count(source, -1);
            copies.serving.retain(|worker| *worker != source);
            copies.leaving = vec![source];
        }
    }

    fn start_repair(&mut self, copies: &mut ShardCopies) {
        let has_failed = |worker: &WorkerId| self.input.failed_servers.contains(&worker.server);
        let is_silent = |worker: &WorkerId| self.input.silent_servers.contains(&worker.server);
        let needs_replay = !self.input.has_archive
            && copies.serving.iter().all(|worker| has_failed(worker) || is_silent(worker));
        let is_eligible = |server| !needs_replay || self.replay_servers.contains(&server);
        // A failed copy goes before a draining one, which still answers. A zone conflict is
        // ended at the more loaded worker.
        let mut sources = copies.serving.clone();
        sources.sort_by_key(|worker| {
            (!has_failed(worker), self.loads.get_copy_count(*worker).map(Reverse))
        });
        for source in sources {
            if let Some(target) =
                self.loads.choose_eligible_worker(&list_other_copies(copies, source), is_eligible)
                && self.is_repair(copies, source, target)
            {
                return self.start_move(copies, source, target);
            }
        }
    }

    /// Moves copies away from the most loaded workers. Each copy is considered once.
    fn start_rebalancing(&mut self, shards: &mut [ShardCopies]) {
        let mut candidates = BTreeMap::<WorkerId, Vec<usize>>::new();
        for (shard_index, copies) in shards.iter().enumerate() {
            for &worker in &copies.serving {
                candidates.entry(worker).or_default().push(shard_index);
            }
        }
        while let Some(source) = (self.loads)
            .find_most_loaded(|worker| candidates.get(&worker).is_some_and(|list| !list.is_empty()))
            && self.loads.choose_worker(&[]).is_some_and(|best| self.is_imbalanced(source, best))
            && let Some(shard_index) = candidates.get_mut(&source).and_then(Vec::pop)
        {
            let copies = &mut shards[shard_index];
            let other_copies = list_other_copies(copies, source);
            if !copies.is_moving()
                && let Some(target) = self.loads.choose_worker(&other_copies)
                && self.is_imbalanced(source, target)
                && self.loads.has_zone_conflict(target, &other_copies)
                    <= self.loads.has_zone_conflict(source, &other_copies)
            {
                self.start_move(copies, source, target);
            }
        }
    }

    /// Returns whether `source` would still be the more loaded one after a move to `target`.
    fn is_imbalanced(&self, source: WorkerId, target: WorkerId) -> bool {
        self.loads.predict_load(source.server, -1) > self.loads.predict_load(target.server, 1)
    }

    fn start_move(&mut self, copies: &mut ShardCopies, source: WorkerId, target: WorkerId) {
        self.loads.adjust_count(source, -1);
        self.loads.adjust_count(target, 1);
        copies.leaving = vec![source];
        copies.loading = vec![target];
    }
}

fn list_other_copies(copies: &ShardCopies, excluded: WorkerId) -> Vec<WorkerId> {
    copies.serving.iter().copied().filter(|&worker| worker != excluded).collect()
}

//! Computes the next shard map from the current one and the state of the page servers.
//!
//! A shard has at most one move at a time, in three map versions: the new copy loads; it replaces
//! the old copy in `serving`; the old copy is dropped. Only a copy that covers the horizon replaces
//! a live one. After a change of `copies`, a move has no old or no new copy. The map holds all
//! state, so a new leader continues a move.
//!
//! Each step checks the shard again: it lowers neither the number of live copies nor that of their
//! zones while that can be avoided, and any other move yields to the replacement of a lost copy.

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
    /// The servers that report, but no longer store the log or keep up with it. They are drained.
    pub stalled_servers: BTreeSet<ServerId>,
    /// The servers that are not known to answer at their address. No move to them starts, and no
    /// copy is dropped for theirs.
    pub unverified_servers: BTreeSet<ServerId>,
    /// The workers whose reports do not show that they serve the current map, for example after the
    /// loss of a disk. No copy is dropped for theirs.
    pub unconfirmed_workers: BTreeSet<WorkerId>,
    /// The servers that lack the spare capacity to load their new shards.
    pub deferring_servers: BTreeSet<ServerId>,
    /// The servers that have been silent or deferring for `rereplication_timeout`. They get a copy
    /// only if no other server can take it.
    pub blocked_servers: BTreeSet<ServerId>,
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
    let (mut replay_servers, mut nonempty_workers) = (BTreeSet::new(), BTreeSet::new());
    if input.is_log_complete {
        replay_servers.extend(current.servers.iter().map(|server| server.id));
        for copies in &current.shards {
            nonempty_workers.extend(copies.serving.iter().chain(&copies.leaving));
            for worker in copies.serving.iter().chain(&copies.loading).chain(&copies.leaving) {
                replay_servers.remove(&worker.server);
            }
        }
    }
    let unusable_servers = &input.silent_servers | &input.unverified_servers;
    loads.exclude_targets(&unusable_servers);
    let mut planner = Planner { input, loads, replay_servers, nonempty_workers };
    let mut shards = current.shards.clone();
    shards.iter_mut().for_each(|copies| planner.advance_move(copies));
    for copies in shards.iter_mut().filter(|copies| !copies.is_moving()) {
        planner.change_copy_count(copies);
        if !copies.is_moving() {
            planner.start_repair(copies);
        }
    }
    shards.iter_mut().for_each(|copies| planner.redirect_waiting_move(copies));
    // A new copy serves only when its worker has loaded all its shards, so more would delay a repair.
    let is_repairing = (shards.iter())
        .any(|copies| !copies.loading.is_empty() && planner.find_lost_copy(copies).is_some());
    if input.may_rebalance
        && !is_repairing
        && unusable_servers.iter().all(|id| !planner.loads.contains_server(*id))
    {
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
    /// The workers that cannot, although the log is complete, because they answer for a shard.
    nonempty_workers: BTreeSet<WorkerId>,
}

impl Planner<'_> {
    /// Takes the next step of the shard's move, or cancels it.
    fn advance_move(&mut self, copies: &mut ShardCopies) {
        let Some(&target) = copies.loading.first() else { return self.finish_move(copies) };
        if !self.loads.contains_server(target.server) {
            return self.cancel_move(copies);
        }
        if let Some(lost_copy) = self.find_lost_copy(copies)
            && !copies.leaving.iter().any(|source| self.is_lost(*source))
        {
            self.cancel_move(copies);
            if self.can_load_now(target.server)
                && !self.loads.has_zone_conflict(target, &list_other_copies(copies, lost_copy))
            {
                self.start_move(copies, lost_copy, target);
            }
            return;
        }
        let Some(&source) = copies.leaving.first() else {
            if self.input.ready_workers.contains(&target) {
                copies.serving.append(&mut copies.loading);
            }
            return;
        };
        if !self.is_move_still_useful(copies, source, target) {
            self.cancel_move(copies);
        } else if self.can_replace(source, target)
            && (self.input.silent_servers.contains(&source.server)
                || !self.is_zone_loss_avoidable(source, target, &list_other_copies(copies, source)))
        {
            replace_serving_copy(copies, source, target);
        }
    }

    /// Cancels a move whose target is still loading.
    fn cancel_move(&mut self, copies: &mut ShardCopies) {
        copies.loading.drain(..).for_each(|target| self.loads.adjust_count(target, -1));
        copies.leaving.drain(..).for_each(|source| self.loads.adjust_count(source, 1));
    }

    /// Gives a repair to another server if its target cannot load the shard, or if it waits for spare
    /// capacity and the other one is less loaded, such as a replacement.
    fn redirect_waiting_move(&mut self, copies: &mut ShardCopies) {
        let (&[source], &[target]) = (&copies.leaving[..], &copies.loading[..]) else { return };
        let is_blocked = self.input.blocked_servers.contains(&target.server)
            && !self.can_load_now(target.server);
        let lacks_source = self.nonempty_workers.contains(&target)
            && copies.serving.iter().all(|copy| self.input.failed_servers.contains(&copy.server));
        if (is_blocked || lacks_source || self.input.deferring_servers.contains(&target.server))
            && let Some(new_target) = self.choose_repair_target(copies, source)
            && self.can_load_now(new_target.server)
            && !self.input.blocked_servers.contains(&new_target.server)
            && (is_blocked
                || lacks_source
                || self.loads.predict_load(new_target.server, 1)
                    < self.loads.predict_load(target.server, 0))
        {
            self.cancel_move(copies);
            self.start_move(copies, source, new_target);
        }
    }

    /// Drops the replaced copy once the serving ones are reachable and have the shard. One of them
    /// suffices if the replaced copy is not live. If it is better than a serving one, it returns.
    fn finish_move(&mut self, copies: &mut ShardCopies) {
        let Some(&source) = copies.leaving.first() else { return };
        let has_failed = |worker: &WorkerId| self.input.failed_servers.contains(&worker.server);
        let is_confirmed = |worker: &WorkerId| {
            !self.input.unverified_servers.contains(&worker.server)
                && !self.input.unconfirmed_workers.contains(worker)
        };
        let is_live = !self.is_lost(source)
            && (is_confirmed(&source) || self.input.loaded_workers.contains(&source));
        let worse_copy = self.find_lost_copy(copies).or_else(|| {
            (copies.serving.iter().copied()).find(|&copy| {
                self.is_zone_loss_avoidable(source, copy, &list_other_copies(copies, copy))
            })
        });
        if let Some(worse_copy) = worse_copy
            && is_live
            && (self.is_lost(worse_copy) || self.input.ready_workers.contains(&source))
        {
            self.start_move(copies, worse_copy, source);
            return replace_serving_copy(copies, worse_copy, source);
        }
        let is_covered = match is_live {
            true => worse_copy.is_none() && copies.serving.iter().all(is_confirmed),
            false => copies.serving.iter().any(is_confirmed),
        };
        let is_unavailable = copies.serving.iter().all(has_failed);
        if (self.input.may_drop_copies && is_covered)
            || (is_unavailable && has_failed(&source) && self.input.has_archive)
        {
            copies.leaving.clear();
        }
    }

    /// Returns whether `worker` no longer stores the log, so that its copies need a repair first.
    fn is_lost(&self, worker: WorkerId) -> bool {
        self.input.failed_servers.contains(&worker.server)
            || self.input.stalled_servers.contains(&worker.server)
    }

    /// Returns a lost serving copy. A failed one goes before a stalled one, which still answers.
    fn find_lost_copy(&self, copies: &ShardCopies) -> Option<WorkerId> {
        let lost_copies = copies.serving.iter().copied().filter(|copy| self.is_lost(*copy));
        lost_copies.min_by_key(|copy| !self.input.failed_servers.contains(&copy.server))
    }

    fn can_load_now(&self, server: ServerId) -> bool {
        !self.input.silent_servers.contains(&server)
            && !self.input.deferring_servers.contains(&server)
    }

    /// Returns whether replacing `source` by `target` costs the shard a zone, although `source` could
    /// stay or move to an unused zone. A silent server there counts until it has failed.
    fn is_zone_loss_avoidable(
        &self,
        source: WorkerId,
        target: WorkerId,
        other_copies: &[WorkerId],
    ) -> bool {
        !self.is_lost(source)
            && self.loads.has_zone_conflict(target, other_copies)
            && !self.loads.has_zone_conflict(source, other_copies)
            && self.loads.has_server_in_unused_zone(other_copies)
    }

    /// A failed copy answers for no old position, so its replacement need not wait to cover them.
    fn can_replace(&self, source: WorkerId, target: WorkerId) -> bool {
        self.input.ready_workers.contains(&target)
            || (self.input.failed_servers.contains(&source.server)
                && self.input.loaded_workers.contains(&target))
    }

    /// A move stops being useful when its failed source returns, when it would lose a zone, or when
    /// it only evens out the load and its target stays silent. Only an answer shows that return,
    /// since a new leader counts no server as failed at first.
    fn is_move_still_useful(
        &self,
        copies: &ShardCopies,
        source: WorkerId,
        target: WorkerId,
    ) -> bool {
        if self.input.unverified_servers.contains(&source.server) {
            return true;
        }
        let is_target_absent = self.input.blocked_servers.contains(&target.server)
            && self.input.silent_servers.contains(&target.server);
        !self.is_zone_loss_avoidable(source, target, &list_other_copies(copies, source))
            && (self.is_repair(copies, source, target)
                || (!is_target_absent
                    && self.loads.predict_load(source.server, 1)
                        > self.loads.predict_load(target.server, 0)))
    }

    /// Returns whether the move leaves a failed or draining server, or ends a zone conflict.
    fn is_repair(&self, copies: &ShardCopies, source: WorkerId, target: WorkerId) -> bool {
        let other_copies = list_other_copies(copies, source);
        !self.loads.contains_server(source.server)
            || (self.loads.has_zone_conflict(source, &other_copies)
                && !self.loads.has_zone_conflict(target, &other_copies))
    }

    /// Starts to add one copy unless another is lost, or drops one while enough others are ready.
    fn change_copy_count(&mut self, copies: &mut ShardCopies) {
        let copy_count = self.input.copy_count.unwrap_or(copies.serving.len());
        if copies.serving.len() < copy_count
            && self.find_lost_copy(copies).is_none()
            && copies.serving.iter().any(|worker| self.input.ready_workers.contains(worker))
            && let Some(target) = self.loads.choose_worker(&copies.serving)
        {
            self.loads.adjust_count(target, 1);
            copies.loading = vec![target];
        } else if copies.serving.len() > copy_count
            && let Some(source) = (self.list_copies_by_urgency(copies).into_iter())
                .find(|source| self.is_surplus_copy(copies, *source, copy_count))
            && (self.is_lost(source) || self.find_lost_copy(copies).is_none())
        {
            self.loads.adjust_count(source, -1);
            copies.serving.retain(|worker| *worker != source);
            copies.leaving = vec![source];
        }
    }

    /// Returns whether `copy_count` ready copies remain without `source`, and no other choice keeps
    /// more zones.
    fn is_surplus_copy(&self, copies: &ShardCopies, source: WorkerId, copy_count: usize) -> bool {
        let other_copies = list_other_copies(copies, source);
        let mut ready_copies = other_copies.clone();
        ready_copies.retain(|copy| self.input.ready_workers.contains(copy));
        let is_better_choice = |&other: &WorkerId| {
            let mut remaining_copies = other_copies.clone();
            remaining_copies.retain(|copy| *copy != other);
            let is_zone_kept = self.loads.has_zone_conflict(source, &remaining_copies);
            (is_zone_kept && self.loads.has_zone_conflict(other, &remaining_copies))
                || self.is_zone_loss_avoidable(source, other, &remaining_copies)
        };
        ready_copies.len() >= copy_count
            && (self.is_lost(source)
                || self.loads.has_zone_conflict(source, &ready_copies)
                || !other_copies.iter().any(is_better_choice))
    }

    /// A failed copy goes before a stalled one, that before a draining one, and otherwise the copy on
    /// the more loaded worker goes first.
    fn list_copies_by_urgency(&self, copies: &ShardCopies) -> Vec<WorkerId> {
        let mut workers = copies.serving.clone();
        workers.sort_by_key(|&worker| {
            let has_failed = self.input.failed_servers.contains(&worker.server);
            (!has_failed, !self.is_lost(worker), self.loads.get_copy_count(worker).map(Reverse))
        });
        workers
    }

    fn start_repair(&mut self, copies: &mut ShardCopies) {
        for source in self.list_copies_by_urgency(copies) {
            let other_copies = list_other_copies(copies, source);
            if self.loads.contains_server(source.server)
                && !self.loads.has_zone_conflict(source, &other_copies)
            {
                continue;
            }
            if let Some(target) = self.choose_repair_target(copies, source) {
                return self.start_move(copies, source, target);
            }
        }
    }

    /// Returns the best replacement of `source`, if it needs one that can start now.
    fn choose_repair_target(&self, copies: &ShardCopies, source: WorkerId) -> Option<WorkerId> {
        let has_failed = |worker: &WorkerId| self.input.failed_servers.contains(&worker.server);
        let is_silent = |worker: &WorkerId| self.input.silent_servers.contains(&worker.server);
        let needs_replay = !self.input.has_archive
            && copies.serving.iter().all(|worker| has_failed(worker) || is_silent(worker));
        let other_copies = list_other_copies(copies, source);
        [false, true].into_iter().find_map(|may_be_blocked| {
            let is_eligible = |server| {
                server != source.server
                    && (!needs_replay || self.replay_servers.contains(&server))
                    && (may_be_blocked || !self.input.blocked_servers.contains(&server))
            };
            self.loads.choose_eligible_worker(&other_copies, is_eligible).filter(|&target| {
                self.is_repair(copies, source, target)
                    && !self.is_zone_loss_avoidable(source, target, &other_copies)
            })
        })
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

fn replace_serving_copy(copies: &mut ShardCopies, source: WorkerId, target: WorkerId) {
    for worker in copies.serving.iter_mut().filter(|worker| **worker == source) {
        *worker = target;
    }
    copies.loading.clear();
}

fn list_other_copies(copies: &ShardCopies, excluded: WorkerId) -> Vec<WorkerId> {
    copies.serving.iter().copied().filter(|&worker| worker != excluded).collect()
}

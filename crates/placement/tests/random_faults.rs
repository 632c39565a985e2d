//! Runs the planner under random faults and operator changes, and checks every step of every shard.

use std::collections::BTreeSet;

use surgepage_config::{ClusterConfig, PageServerConfig};
use surgepage_placement::{PlannerInput, build_initial_map, plan_next_map};
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{ServerId, WorkerId};

const SEED_COUNT: u64 = 1500;
const FAULT_STEP_COUNT: usize = 40;
const MAX_VERSION_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Health {
    Healthy,
    /// Silent for less than `rereplication_timeout`.
    Paused,
    Failed,
    Stalled,
    /// It has reported for long without answering at its address.
    Unreachable,
    /// It has deferred its loads for long.
    Full,
}

use Health::*;

struct Scenario {
    seed: u64,
    random: fastrand::Rng,
    map: ShardMap,
    healths: Vec<Health>,
    copy_count: usize,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let (server_count, zone_count) = (random.u32(3..=8), random.u32(0..=4));
        let build_server = |id: u32| PageServerConfig {
            id: ServerId(id),
            worker_count: random.u16(1..=2),
            zone: id.checked_rem(zone_count).map(|zone| zone.to_string()),
            ..PageServerConfig::default()
        };
        let page_servers = (0..server_count).map(build_server).collect();
        let copies = random.u32(1..=3);
        let config = ClusterConfig { page_servers, copies, shard_count: 16, ..Default::default() };
        let (map, healths) = (build_initial_map(&config), vec![Healthy; server_count as usize]);
        Self { seed, random, map, healths, copy_count: copies as usize }
    }

    fn inject_event(&mut self) {
        let index = self.random.usize(..self.healths.len());
        match self.random.u32(..12) {
            0..=2 => self.healths[index] = Healthy,
            3..=5 => {
                let faults = [Paused, Paused, Failed, Failed, Stalled, Unreachable, Full];
                self.healths[index] = self.random.choice(faults).unwrap();
            }
            6 | 7 => self.map.servers[index].is_draining = self.random.bool(),
            8 => self.copy_count = self.random.usize(1..=3),
            _ => {}
        }
    }

    fn get_health(&self, server: ServerId) -> Health {
        self.healths[server.0 as usize]
    }

    fn is_live(&self, worker: &WorkerId) -> bool {
        matches!(self.get_health(worker.server), Healthy | Full)
    }

    fn is_lost(&self, worker: &WorkerId) -> bool {
        matches!(self.get_health(worker.server), Failed | Stalled)
    }

    fn list_servers(&self, healths: &[Health]) -> BTreeSet<ServerId> {
        let ids = self.map.servers.iter().map(|server| server.id);
        ids.filter(|id| healths.contains(&self.get_health(*id))).collect()
    }

    /// Lists the servers that are not draining, and have one of `healths`.
    fn list_targets(&self, healths: &[Health]) -> BTreeSet<ServerId> {
        let mut ids = self.list_servers(healths);
        ids.retain(|id| !self.map.find_server(*id).unwrap().is_draining);
        ids
    }

    fn count_zones(&self, ids: impl IntoIterator<Item = ServerId>) -> usize {
        let get_zone = |id| self.map.find_server(id).unwrap().zone.clone().ok_or(id);
        ids.into_iter().map(get_zone).collect::<BTreeSet<_>>().len()
    }

    /// A healthy worker has finished its loads with the probability `load_probability`.
    fn build_input(&mut self, load_probability: f64) -> PlannerInput {
        let loading_workers: BTreeSet<_> =
            self.map.shards.iter().flat_map(|copies| copies.loading.clone()).collect();
        let mut input = PlannerInput {
            silent_servers: self.list_servers(&[Paused, Failed, Unreachable]),
            unverified_servers: self.list_servers(&[Paused, Failed, Unreachable]),
            failed_servers: self.list_servers(&[Failed]),
            stalled_servers: self.list_servers(&[Stalled]),
            blocked_servers: self.list_servers(&[Failed, Unreachable, Full]),
            may_drop_copies: true,
            may_rebalance: true,
            has_archive: true,
            copy_count: Some(self.copy_count),
            ..PlannerInput::default()
        };
        for server in &self.map.servers {
            for index in 0..server.worker_count {
                let worker = WorkerId { server: server.id, index };
                let is_loaded =
                    match (self.get_health(server.id), loading_workers.contains(&worker)) {
                        (Healthy | Full, false) => true,
                        (Healthy, true) => self.random.f64() < load_probability,
                        (Full, true) => {
                            input.deferring_servers.insert(server.id);
                            false
                        }
                        _ => false,
                    };
                input.loaded_workers.extend(is_loaded.then_some(worker));
            }
        }
        PlannerInput { ready_workers: input.loaded_workers.clone(), ..input }
    }

    /// Returns whether the planner has changed the map.
    fn run_step(&mut self, input: &PlannerInput) -> bool {
        let Some(next_map) = plan_next_map(&self.map, input) else { return false };
        for (before, after) in self.map.shards.iter().zip(&next_map.shards) {
            self.check_step(before, after);
        }
        self.map = next_map;
        true
    }

    fn run_until_stable(&mut self, load_probability: f64) {
        let is_stable = (0..MAX_VERSION_COUNT).any(|_| {
            let input = self.build_input(load_probability);
            !self.run_step(&input)
        });
        assert!(is_stable, "seed {}: the map keeps changing", self.seed);
    }

    fn describe_state(&self) -> String {
        let servers = self.map.servers.iter().zip(&self.healths);
        let servers = servers.map(|(server, health)| (&server.zone, server.is_draining, health));
        format!("seed {}, {} copies, {:?}", self.seed, self.copy_count, Vec::from_iter(servers))
    }

    fn check_step(&self, before: &ShardCopies, after: &ShardCopies) {
        let describe_step = || format!("{}\n{before:?}\n{after:?}", self.describe_state());
        let list_live_servers = |copies: &ShardCopies| -> BTreeSet<ServerId> {
            let workers = copies.serving.iter().chain(&copies.leaving);
            workers.filter(|worker| self.is_live(worker)).map(|worker| worker.server).collect()
        };
        let (old_ids, new_ids) = (list_live_servers(before), list_live_servers(after));
        let copy_count = self.copy_count.min(before.serving.len());
        assert!(new_ids.len() >= old_ids.len().min(copy_count), "copies: {}", describe_step());

        let targets = self.list_targets(&[Healthy, Paused, Unreachable, Full]);
        let is_zone_available = |id: &ServerId| {
            self.count_zones(targets.iter().chain([id]).copied())
                == self.count_zones(targets.iter().copied())
        };
        let required_ids =
            old_ids.iter().filter(|id| new_ids.contains(id) || is_zone_available(id));
        let zone_count = self.count_zones(required_ids.copied()).min(copy_count);
        assert!(self.count_zones(new_ids) >= zone_count, "zones: {}", describe_step());

        let workers = Vec::from_iter(after.serving.iter().chain(&after.loading));
        let servers = BTreeSet::from_iter(workers.iter().map(|worker| worker.server));
        assert_eq!(servers.len(), workers.len(), "servers: {}", describe_step());
    }

    /// Checks that each shard with a lost copy replaces it on a healthy server, if one is free.
    fn check_repairs(&self) {
        for copies in &self.map.shards {
            let mut targets = self.list_targets(&[Healthy]);
            copies.serving.iter().for_each(|copy| _ = targets.remove(&copy.server));
            if copies.serving.iter().any(|copy| self.is_lost(copy))
                && copies.serving.iter().any(|copy| self.is_live(copy))
                && !targets.is_empty()
            {
                let is_repairing = matches!(
                    (&copies.leaving[..], &copies.loading[..]),
                    ([source], [target]) if self.is_lost(source)
                        && matches!(self.get_health(target.server), Healthy | Paused)
                );
                assert!(is_repairing, "{}\n{copies:?}", self.describe_state());
            }
        }
    }

    fn check_final_map(&self) {
        let zone_count = self.count_zones(self.list_servers(&[Healthy])).min(self.copy_count);
        for copies in &self.map.shards {
            let ids = copies.serving.iter().map(|copy| copy.server);
            assert_eq!(
                (copies.is_moving(), copies.serving.len(), self.count_zones(ids)),
                (false, self.copy_count, zone_count),
                "{}\n{copies:?}",
                self.describe_state()
            );
        }
    }
}

#[test]
fn no_step_loses_a_copy_or_a_zone_and_no_move_delays_a_repair() {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::new(seed);
        for _ in 0..FAULT_STEP_COUNT {
            scenario.inject_event();
            let input = scenario.build_input(0.4);
            let may_drop_copies = scenario.random.bool();
            scenario.run_step(&PlannerInput { may_drop_copies, ..input });
            if scenario.random.u32(..4) == 0 {
                scenario.run_until_stable(0.0);
                scenario.check_repairs();
            }
        }
        scenario.healths.fill(Healthy);
        scenario.map.servers.iter_mut().for_each(|server| server.is_draining = false);
        scenario.run_until_stable(1.0);
        scenario.check_final_map();
    }
}

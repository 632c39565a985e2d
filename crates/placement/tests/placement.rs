//! Tests of the initial placement and of the planner.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_config::{ClusterConfig, PageServerConfig};
use surgepage_placement::{PlannerInput, choose_shard_count, plan_next_map};
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ServerId, WorkerId};

/// Returns server `id`, in zone `id % zone_count`, or in no zone if `zone_count` is 0.
fn build_server(id: u32, worker_count: u16, zone_count: u32) -> PageServerConfig {
    let zone = id.checked_rem(zone_count).map_or(String::new(), |zone| format!("zone = '{zone}'"));
    toml::from_str(&format!(
        "id = {id}\naddress = 'server-{id}:1'\ndata_directory = ''\nmemory_limit = 1\n\
         worker_count = {worker_count}\n{zone}"
    ))
    .unwrap()
}

fn build_map(worker_counts: &[u16], zone_count: u32) -> ShardMap {
    let page_servers =
        (0..).zip(worker_counts).map(|(id, &count)| build_server(id, count, zone_count)).collect();
    surgepage_placement::build_initial_map(&ClusterConfig {
        page_servers,
        ..ClusterConfig::default()
    })
}

/// Returns the largest minus the smallest number of occurrences of a worker.
fn compute_spread(workers: impl Iterator<Item = WorkerId>) -> usize {
    let mut counts = BTreeMap::<WorkerId, usize>::new();
    workers.for_each(|worker| *counts.entry(worker).or_default() += 1);
    counts.values().max().unwrap() - counts.values().min().unwrap()
}

fn assert_redundant_and_balanced(map: &ShardMap, max_spread: usize) {
    for copies in &map.shards {
        assert_eq!((copies.serving.len(), copies.loading.len()), (2, 0));
        let [first, second] =
            [0, 1].map(|index| map.find_server(copies.serving[index].server).unwrap());
        assert_ne!(first.id, second.id);
        assert!(first.zone.is_none() || first.zone != second.zone);
    }
    let spread = compute_spread(map.shards.iter().flat_map(|copies| copies.serving.clone()));
    assert!(spread <= max_spread, "copy counts differ by {spread}");
}

#[test]
fn initial_map_is_redundant_and_balanced() {
    let layouts: [(&[u16], u32); 7] = [
        (&[1; 2], 0),
        (&[4; 3], 0),
        (&[4; 4], 2),
        (&[2; 4], 3),
        (&[8, 4, 4, 2, 1], 0),
        (&[8; 16], 3),
        (&[1; 1000], 3),
    ];
    for (worker_counts, zone_count) in layouts {
        let map = build_map(worker_counts, zone_count);
        assert_redundant_and_balanced(&map, 2);
        let spread = compute_spread(map.shards.iter().map(|copies| copies.serving[0]));
        assert!(spread <= 4, "first copy counts differ by {spread}");
    }
}

#[test]
fn server_shares_shards_with_every_server_of_other_zones() {
    let map = build_map(&[4; 18], 3);
    let partners: BTreeSet<ServerId> = (map.shards.iter())
        .filter(|copies| copies.serving.iter().any(|worker| worker.server == ServerId(0)))
        .flat_map(|copies| copies.serving.iter().map(|worker| worker.server))
        .collect();
    assert_eq!(partners.len(), 1 + 12);
}

#[test]
fn worker_shares_shards_with_every_worker_of_other_servers() {
    let map = build_map(&[4; 4], 0);
    let worker = WorkerId { server: ServerId(0), index: 3 };
    let shared_shards = map.shards.iter().filter(|copies| copies.serving[0] == worker);
    let partners: BTreeSet<WorkerId> = shared_shards.map(|copies| copies.serving[1]).collect();
    assert_eq!(partners.len(), 12);
}

fn build_input(failed_ids: &[u32]) -> PlannerInput {
    let failed_servers: BTreeSet<_> = failed_ids.iter().copied().map(ServerId).collect();
    PlannerInput {
        copy_count: None,
        silent_servers: failed_servers.clone(),
        failed_servers,
        may_drop_copies: true,
        may_rebalance: true,
        has_archive: true,
        ..PlannerInput::default()
    }
}

/// Plans until the map is stable, with every load finishing at once. Returns the move count.
fn run_planner(map: &mut ShardMap, failed_ids: &[u32]) -> usize {
    let mut input = build_input(failed_ids);
    input.ready_workers = map.shards.iter().flat_map(|copies| copies.loading.clone()).collect();
    let mut move_count = 0;
    for _ in 0..20 {
        let Some(next_map) = plan_next_map(map, &input) else { return move_count };
        *map = next_map;
        let loading: Vec<_> = map.shards.iter().flat_map(|copies| copies.loading.clone()).collect();
        move_count += loading.len();
        input.ready_workers = loading.into_iter().collect();
    }
    panic!("the map is not stable after 20 versions");
}

fn apply_change(map: &mut ShardMap, change: ChangeServers) {
    *map = map.change_servers(&change, 2).unwrap().unwrap();
    assert_eq!(map.change_servers(&change, 2), Ok(None));
}

#[test]
fn initial_map_needs_no_move() {
    for (worker_counts, zone_count) in
        [(&[4; 3][..], 0), (&[2; 5], 2), (&[2; 4], 3), (&[8, 4, 4, 2, 1], 0), (&[1; 1000], 3)]
    {
        assert_eq!(run_planner(&mut build_map(worker_counts, zone_count), &[]), 0);
    }
}

#[test]
fn growing_and_draining_move_only_the_necessary_copies() {
    for (server_count, zone_count) in [(2, 0), (2, 2), (16, 3), (998, 0)] {
        let mut map = build_map(&vec![2; server_count as usize], zone_count);
        let new_ids = [server_count, server_count + 1];
        for id in new_ids {
            apply_change(&mut map, ChangeServers::Add((&build_server(id, 2, zone_count)).into()));
        }
        let move_count = run_planner(&mut map, &[]);
        assert_redundant_and_balanced(&map, 3);
        assert_eq!(
            move_count,
            new_ids.map(|id| map.count_shards(ServerId(id))).iter().sum::<usize>()
        );

        assert!(map.change_servers(&ChangeServers::Remove(ServerId(server_count)), 2).is_err());
        for id in new_ids {
            apply_change(&mut map, ChangeServers::Drain(ServerId(id)));
        }
        assert_eq!(run_planner(&mut map, &[]), move_count);
        for id in new_ids {
            apply_change(&mut map, ChangeServers::Remove(ServerId(id)));
        }
        assert_redundant_and_balanced(&map, 3);
    }
}

#[test]
fn drain_below_the_copy_count_is_refused() {
    let error = build_map(&[1; 2], 0).change_servers(&ChangeServers::Drain(ServerId(0)), 2);
    assert!(error.unwrap_err().to_string().contains("add a server first"));
}

#[test]
fn old_copy_serves_until_the_new_one_is_ready() {
    let mut map = build_map(&[1; 3], 0);
    apply_change(&mut map, ChangeServers::Drain(ServerId(0)));
    let moving_map = plan_next_map(&map, &build_input(&[])).unwrap();
    assert_eq!(plan_next_map(&moving_map, &build_input(&[])), None);
    assert!(map.shards.iter().zip(&moving_map.shards).all(|(old, new)| old.serving == new.serving));
}

#[test]
fn lost_zone_is_replaced_and_used_again_when_it_returns() {
    let mut map = build_map(&[2; 4], 2);
    assert_eq!(run_planner(&mut map, &[0, 2]), 4096);
    assert_eq!([0, 1, 2, 3].map(|id| map.count_shards(ServerId(id))), [0, 4096, 0, 4096]);
    run_planner(&mut map, &[]);
    assert_redundant_and_balanced(&map, 3);
}

#[test]
fn rereplication_is_cancelled_when_the_server_returns() {
    let map = build_map(&[2; 4], 0);
    let repairing_map = plan_next_map(&map, &build_input(&[1])).unwrap();
    assert_eq!(plan_next_map(&repairing_map, &build_input(&[])).unwrap().shards, map.shards);
}

#[test]
fn new_leader_continues_a_rereplication_until_the_server_answers() {
    let map = plan_next_map(&build_map(&[2; 4], 0), &build_input(&[1])).unwrap();
    // A new leader has yet to count any server as silent or as failed.
    for unverified_ids in [&[0, 1, 2, 3][..], &[1]] {
        let unverified_servers = unverified_ids.iter().copied().map(ServerId).collect();
        let input = PlannerInput { unverified_servers, may_rebalance: false, ..build_input(&[]) };
        assert!(plan_next_map(&map, &input).is_none(), "{unverified_ids:?}");
    }
}

#[test]
fn silent_server_keeps_its_copies_and_gets_no_new_ones() {
    let map = build_map(&[1; 4], 0);
    let mut input = build_input(&[0]);
    input.silent_servers.insert(ServerId(1));
    let next_map = plan_next_map(&map, &input).unwrap();
    let mut moved = next_map.shards.iter().flat_map(|copies| [&copies.loading, &copies.leaving]);
    assert!(moved.all(|workers| workers.iter().all(|worker| worker.server != ServerId(1))));
}

#[test]
fn shard_without_a_live_copy_moves_only_with_an_archive() {
    for has_archive in [false, true] {
        let input = PlannerInput { has_archive, ..build_input(&[0, 1]) };
        let map = plan_next_map(&build_map(&[1; 4], 0), &input).unwrap();
        let lost_copies = (map.shards.iter())
            .find(|copies| copies.serving.iter().all(|worker| worker.server < ServerId(2)));
        assert_eq!(lost_copies.unwrap().loading.len(), usize::from(has_archive));
    }
}

/// Asserts that every worker's copies and first copies are within 10% of the mean.
fn assert_within_ten_percent(map: &ShardMap, worker_count: usize) {
    for copy_count in [2, 1] {
        let mut counts = BTreeMap::<WorkerId, usize>::new();
        let workers = map.shards.iter().flat_map(|copies| &copies.serving[..copy_count]);
        workers.for_each(|worker| *counts.entry(*worker).or_default() += 1);
        let mean = (map.shards.len() * copy_count) as f64 / worker_count as f64;
        let distinct_counts: BTreeSet<usize> = counts.values().copied().collect();
        println!("{distinct_counts:?} around {mean}");
        assert_eq!(counts.len(), worker_count);
        assert!(distinct_counts.iter().all(|&count| (count as f64 / mean - 1.0).abs() <= 0.1));
    }
}

fn build_map_with_chosen_shard_count(server_count: u32) -> ShardMap {
    let page_servers = (0..server_count).map(|id| build_server(id, 4, 3)).collect();
    let config = ClusterConfig { page_servers, ..ClusterConfig::default() };
    surgepage_placement::build_initial_map(&ClusterConfig {
        shard_count: choose_shard_count(&config),
        ..config
    })
}

#[test]
fn load_of_4000_workers_is_balanced_after_creation_growth_and_loss() {
    assert_eq!(build_map_with_chosen_shard_count(4).shards.len(), 4096);
    assert_within_ten_percent(&build_map_with_chosen_shard_count(1000), 4000);
    let mut map = build_map_with_chosen_shard_count(150);
    map.servers.extend((150..1000).map(|id| (&build_server(id, 4, 3)).into()));
    run_planner(&mut map, &[]);
    assert_within_ten_percent(&map, 4000);
    run_planner(&mut map, &[7]);
    assert_within_ten_percent(&map, 3996);
}

#[test]
fn delta_reproduces_each_later_map() {
    let mut maps = vec![build_map(&[2; 5], 2)];
    let mut map = maps[0].clone();
    let mut moved_server = map.servers[1].clone();
    moved_server.address = "elsewhere:1".to_owned();
    for change in [
        ChangeServers::Add((&build_server(9, 2, 2)).into()),
        ChangeServers::Add(moved_server),
        ChangeServers::Drain(ServerId(2)),
        ChangeServers::Remove(ServerId(2)),
    ] {
        apply_change(&mut map, change);
        maps.extend(plan_next_map(&map, &build_input(&[])));
        run_planner(&mut map, &[]);
        maps.push(map.clone());
    }
    for (index, base) in maps.iter().enumerate() {
        for target in &maps[index..] {
            assert_eq!(base.apply_delta(&target.compute_delta(base).unwrap()).as_ref(), Ok(target));
        }
    }
    assert!(maps[1].apply_delta(&map.compute_delta(&maps[0]).unwrap()).is_err());
}

#[test]
fn repair_proceeds_when_every_serving_copy_fails_before_the_replaced_one_is_dropped() {
    let build_worker = |id| WorkerId { server: ServerId(id), index: 0 };
    for (failed_ids, expected_first_id) in [(&[0, 1][..], 2), (&[0, 1, 2], 0)] {
        let mut map = build_map(&[1; 6], 0);
        map.shards[0].serving = vec![build_worker(0), build_worker(1)];
        map.shards[0].leaving = vec![build_worker(2)];
        let input = PlannerInput {
            unverified_servers: failed_ids.iter().copied().map(ServerId).collect(),
            loaded_workers: (failed_ids.len() as u32..3).map(build_worker).collect(),
            ..build_input(failed_ids)
        };
        map = plan_next_map(&map, &input).unwrap();
        let copies = &map.shards[0];
        assert_eq!(copies.serving[0], build_worker(expected_first_id));
        assert!(!copies.leaving.contains(&build_worker(2)));
        run_planner(&mut map, failed_ids);
        let mut workers = map.shards.iter().flat_map(|copies| &copies.serving);
        assert!(workers.all(|worker| !failed_ids.contains(&worker.server.0)));
    }
}

#[test]
fn unreachable_shard_keeps_its_replaced_copy_and_delays_no_other_drop() {
    let build_worker = |id| WorkerId { server: ServerId(id), index: 0 };
    let mut map = build_map(&[1; 5], 0);
    for (copies, serving_ids) in map.shards.iter_mut().zip([[0, 1], [0, 3], [3, 4]]) {
        copies.serving = serving_ids.map(build_worker).into();
        copies.leaving = vec![build_worker(2)];
    }
    let input = PlannerInput {
        unverified_servers: [0, 1].map(ServerId).into(),
        may_rebalance: false,
        ..build_input(&[])
    };
    map = plan_next_map(&map, &input).unwrap();
    assert_eq!(map.shards[0].leaving, [build_worker(2)]);
    assert_eq!(map.shards[1].leaving, [build_worker(2)]);
    assert_eq!(map.shards[2].leaving, []);

    // A replaced copy that does not answer is worth less than a single serving one.
    let input = PlannerInput { unverified_servers: [0, 1, 2].map(ServerId).into(), ..input };
    map = plan_next_map(&map, &input).unwrap();
    assert_eq!(map.shards[0].leaving, [build_worker(2)]);
    assert_eq!(map.shards[1].leaving, []);
}

#[test]
fn deferred_repair_moves_to_a_replacement_server() {
    let mut map = build_map(&[2; 4], 0);
    let mut input = PlannerInput { may_rebalance: false, ..build_input(&[0]) };
    map = plan_next_map(&map, &input).unwrap();
    input.deferring_servers = [1, 2, 3].map(ServerId).into();
    assert_eq!(plan_next_map(&map, &input), None);

    apply_change(&mut map, ChangeServers::Add((&build_server(4, 2, 0)).into()));
    map = plan_next_map(&map, &input).unwrap();
    let targets = Vec::from_iter(map.shards.iter().flat_map(|copies| &copies.loading));
    assert_eq!(targets.len(), map.shards.len() / 2);
    assert!(targets.iter().all(|worker| worker.server == ServerId(4)));
    assert_eq!(plan_next_map(&map, &input), None);
}

#[test]
fn new_server_gets_no_shard_until_it_answers() {
    let mut map = build_map(&[1; 3], 0);
    apply_change(&mut map, ChangeServers::Add((&build_server(3, 1, 0)).into()));
    for failed_ids in [&[][..], &[0]] {
        let unverified_servers = failed_ids.iter().chain(&[3]).copied().map(ServerId).collect();
        let input = PlannerInput { unverified_servers, ..build_input(failed_ids) };
        let next_map = plan_next_map(&map, &input).unwrap_or_else(|| map.clone());
        assert_eq!(next_map.count_shards(ServerId(3)), 0);
    }
}

#[test]
fn move_whose_only_source_fails_turns_to_a_server_that_can_replay_the_log() {
    let page_servers = (0..2).map(|id| build_server(id, 1, 0)).collect();
    let config = ClusterConfig { page_servers, copies: 1, ..ClusterConfig::default() };
    let mut map = surgepage_placement::build_initial_map(&config);
    map.servers[0].is_draining = true;
    map = plan_next_map(&map, &build_input(&[])).unwrap();
    let input = PlannerInput { has_archive: false, is_log_complete: true, ..build_input(&[0]) };
    assert_eq!(plan_next_map(&map, &input), None);

    apply_change(&mut map, ChangeServers::Add((&build_server(2, 1, 0)).into()));
    map = plan_next_map(&map, &input).unwrap();
    assert_eq!([0, 1, 2].map(|id| map.count_shards(ServerId(id))), [map.shards.len() / 2; 3]);
    assert_eq!(plan_next_map(&map, &input), None);
}

//! Drains and adds page servers, and proposes the shipped planner's maps as the log server does.

use std::time::Duration;

use surgepage_log::{EncodedShardMap, Replica, Request};
use surgepage_placement::{PlannerInput, plan_next_map};
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::shard::ShardMap;

use crate::log::decode_newer_map;
use crate::log::replica::ReplicaMachine;
use crate::world::{Address, World};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// Proposes the next map to each leader. With `may_start_moves`, it changes the servers with
/// `change_probability`.
pub fn propose_next_map(
    replicas: &[ReplicaMachine],
    may_start_moves: bool,
    change_probability: f64,
    world: &mut World,
) {
    for (index, machine) in replicas.iter().enumerate() {
        let Some(leader) = machine.get_replica().filter(|replica| replica.is_leader()) else {
            continue;
        };
        let Some(map) = &decode_newer_map(leader, 0) else { continue };
        let next_map = if may_start_moves && world.draw_bool(change_probability) {
            change_random_server(map, world)
        } else {
            plan_next_map(map, &build_planner_input(leader, map, may_start_moves, world))
        };
        if let Some(map) = next_map {
            world.write_trace(format_args!(
                "replica {index} proposes map {}: {:?}",
                map.version, map.shards
            ));
            world.count_occurrence("shard map proposed");
            world.send_request(
                Address::Operator,
                index,
                Request::ReplaceShardMap(EncodedShardMap::new(&map)),
            );
        }
    }
}

fn change_random_server(map: &ShardMap, world: &mut World) -> Option<ShardMap> {
    let index = world.random.usize(..map.servers.len());
    let change = if map.servers[index].is_draining {
        ChangeServers::Add((&world.config.page_servers[index]).into())
    } else {
        ChangeServers::Drain(map.servers[index].id)
    };
    map.change_servers(&change, world.config.copies).ok()?
}

fn build_planner_input(
    leader: &Replica,
    map: &ShardMap,
    may_rebalance: bool,
    world: &mut World,
) -> PlannerInput {
    let (mut reports, horizon) =
        (leader.list_reports().unwrap_or_default(), leader.get_log().get_state().horizon);
    reports.retain(|(age, report)| {
        *age < SILENCE_TIMEOUT && report.is_loaded(map.version, leader.get_min_checkpoint())
    });
    let ready_reports = reports.iter().filter(|(_, report)| report.oldest_readable <= horizon);
    PlannerInput {
        loaded_workers: reports.iter().map(|(_, report)| report.worker).collect(),
        ready_workers: ready_reports.map(|(_, report)| report.worker).collect(),
        may_drop_copies: world.draw_bool(0.3),
        may_rebalance,
        has_archive: !world.config.no_archive,
        ..PlannerInput::default()
    }
}

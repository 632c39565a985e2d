//! Repairs a replica's damaged entries from the other replicas, and reads its whole log back.

use surgepage_format::Position;
use surgepage_log::storage::{ReadError, ReadStart};

use super::checker::LogChecker;
use super::replica::ReplicaMachine;
use crate::world::World;

/// Repairs the damage that the replica at `index` has found. Returns whether it did.
pub fn repair_damage(replicas: &mut [ReplicaMachine], index: usize, world: &mut World) -> bool {
    let Some(process) = &mut replicas[index].process else { return false };
    let Some(damage) = process.damage.take() else { return false };
    let start = ReadStart::AfterIndex(damage.get_index() - 1);
    let peers = replicas.iter_mut().enumerate().filter(|(peer, _)| *peer != index);
    let processes = peers.flat_map(|(_, machine)| &mut machine.process);
    let replies: Vec<_> = processes.map(|peer| peer.read_committed(start)).collect();
    let process = replicas[index].process.as_ref().expect("the process is running");
    let is_repaired = replies.into_iter().any(|reply| match reply.as_deref() {
        Ok(entries) => {
            let last_index = process.replica.get_log().get_stable_index();
            let entry_count = entries.partition_point(|entry| entry.end.index <= last_index);
            process.storage.repair_entries(damage, &entries[..entry_count]).is_ok()
        }
        Err(ReadError::Trimmed { log_start }) if start.is_before(*log_start) => {
            process
                .storage
                .advance_log_start(process.replica.get_log().clamp_to_segments(*log_start));
            true
        }
        _ => false,
    });
    if is_repaired {
        world.count_occurrence("repaired entry");
    }
    is_repaired
}

/// Checks that the replica at `index` holds all of the log that is not trimmed.
pub fn check_stored_log(
    replicas: &mut [ReplicaMachine],
    index: usize,
    log: &LogChecker,
    world: &mut World,
) {
    let mut position = log.trim_position.max(world.config.start_position);
    while position < log.get_commit().position {
        let process = replicas[index].process.as_mut().expect("every replica is running");
        match process.read_committed(ReadStart::AfterPosition(position)) {
            Ok(entries) => {
                entries.iter().for_each(|entry| log.check_entry(entry));
                position = entries.last().expect("the replica has caught up").end.position;
            }
            Err(ReadError::Damaged(_)) if repair_damage(replicas, index, world) => {}
            Err(error) => {
                panic!("P1: replica {index} cannot read position {position}: {error}")
            }
        }
    }
}

/// Has a random replica read a random part of its log, so that it finds damage.
pub fn scrub_random_entries(replicas: &mut [ReplicaMachine], world: &mut World) {
    let Some(process) = &mut replicas[world.draw_replica()].process else { return };
    let (start, end) = (process.storage.get_log_start(), process.replica.get_log().get_commit());
    if start.position < end.position {
        let position = Position(world.random.u64(start.position.0..end.position.0));
        let _ = process.read_committed(ReadStart::AfterPosition(position));
    }
}

//! The probes between replicas, and the reports of clients that cannot reach the leader.

use std::time::Duration;

use surgepage_log::{HEALTH_PROBE_INTERVAL, LinkSample, PartitionReporter};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::SegmentCounts;

use super::replica::ReplicaMachine;
use crate::world::{Address, Event, PACKETS_PER_LOSS, World};

pub fn exchange_probes(replicas: &mut [ReplicaMachine], world: &mut World) {
    world.schedule_event(HEALTH_PROBE_INTERVAL, Event::HealthProbes);
    let can_call = |caller, index| {
        let replica = Address::Replica(index);
        world.is_connected(caller, replica) && world.is_connected(replica, caller)
    };
    let running_indexes = Vec::from_iter((0..replicas.len()).filter(|&index| {
        replicas[index].process.is_some() && world.now >= replicas[index].paused_until
    }));
    let healths = Vec::from_iter(
        replicas.iter().map(|machine| machine.get_replica().map(|replica| replica.assess_leader())),
    );
    for &index in &running_indexes {
        let Some(process) = &mut replicas[index].process else { continue };
        let address = Address::Replica(index);
        for &peer in running_indexes.iter().filter(|&&peer| peer != index) {
            if let Some(health) = healths[peer].filter(|_| can_call(address, peer)) {
                let round_trip = Duration::from_micros(world.network.max_delay_micros)
                    + world.get_link_delay(address)
                    + world.get_link_delay(Address::Replica(peer));
                let lost = u32::from(world.network.lossy_senders.contains(&address));
                let segments = SegmentCounts { sent: PACKETS_PER_LOSS, lost };
                let sample = LinkSample { round_trip, segments };
                process.replica.handle_probe_reply(ReplicaId(peer as u32), sample, health);
            }
        }
        for &(caller, receiver) in &world.network.blocked_links {
            let reporter = match caller {
                Address::Writer(writer_index) => PartitionReporter::Writer(writer_index as u64),
                Address::PageServer(_) => PartitionReporter::Worker,
                _ => continue,
            };
            if let (Address::Replica(silent_index), true) = (receiver, can_call(caller, index)) {
                process.replica.handle_partition_report(ReplicaId(silent_index as u32), reporter);
            }
        }
    }
}

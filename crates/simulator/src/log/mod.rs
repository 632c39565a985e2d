//! The log service in the simulation: its replicas, their disks, its clients and its checker.

pub mod archive_objects;
pub mod checker;
mod conditions;
pub mod disk;
mod frames;
pub mod health_probes;
pub mod lease_holder;
mod process;
pub mod repair;
pub mod replica;
mod subscriber;
pub mod writer;

use surgepage_log::{Replica, Reply};
use surgepage_protocol::ServiceError;
use surgepage_protocol::shard::ShardMap;

use crate::world::World;

/// Returns the committed shard map of `replica`, if its version is above `version`.
pub fn decode_newer_map(replica: &Replica, version: u64) -> Option<ShardMap> {
    let map = replica.get_log().get_state().get_shard_map();
    (map.get_id().version > version).then(|| map.decode_map().expect("a committed map decodes"))
}

/// Updates a client's guess of the leader's index after `reply`.
pub fn follow_redirect(leader: &mut usize, reply: &Reply, world: &mut World) {
    match reply {
        Err(ServiceError::NotLeader { leader: Some(id) }) => *leader = id.0 as usize,
        Err(ServiceError::NotLeader { .. } | ServiceError::Unavailable { .. }) => {
            *leader = world.draw_replica()
        }
        _ => {}
    }
}

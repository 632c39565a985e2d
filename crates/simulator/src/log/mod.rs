//! The log service in the simulation: its replicas, their disks, its clients and its checker.

pub mod checker;
pub mod disk;
pub mod lease_holder;
pub mod replica;
pub mod writer;

use surgepage_log::Reply;
use surgepage_protocol::ServiceError;

use crate::world::World;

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

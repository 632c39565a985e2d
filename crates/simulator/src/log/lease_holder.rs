//! A reader that asks for the saved position and takes leases, and checks what it is promised.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::{Reply, Request, RequestToken, Response};
use surgepage_protocol::control::log::AcquireLease;
use surgepage_protocol::control::log::SavedPosition;

use super::checker::LogChecker;
use super::follow_redirect;
use crate::world::{Address, Event, World};

const LEASE_DURATION: Duration = Duration::from_millis(1400);

/// How long a lease lasts at least, on the fastest replica's clock.
const GUARANTEED_DURATION: Duration = Duration::from_secs(1);

/// How long a worker's report of a shortage may end leases, on the slowest replica's clock.
const SHORTAGE_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct LeaseHolder {
    leader: usize,
    /// The time of each request in flight, and the saved position at that time.
    requests: BTreeMap<RequestToken, (Duration, Position)>,
    /// The end time and the position of each lease.
    leases: Vec<(Duration, Position)>,
    shortage_end_time: Duration,
}

impl LeaseHolder {
    pub fn new(world: &mut World) -> Self {
        world.schedule_event(Duration::ZERO, Event::Tick(Address::LeaseHolder));
        Self::default()
    }

    /// Forgets the leases, which end with the log's epoch.
    pub fn handle_epoch_end(&mut self) {
        *self = Self::default();
    }

    /// Forgets the leases, which the leader may end to free a worker's memory or disk.
    pub fn handle_shortage(&mut self, world: &World) {
        self.leases.clear();
        self.shortage_end_time = world.now + SHORTAGE_DURATION;
    }

    pub fn handle_tick(&mut self, world: &mut World, log: &LogChecker) {
        world.schedule_within(0..200_000, Event::Tick(Address::LeaseHolder));
        self.leases.retain(|(end_time, _)| world.now < *end_time);
        for (end_time, position) in &self.leases {
            if world.now + GUARANTEED_DURATION > *end_time + world.config.history * 3 / 2 {
                world.count_occurrence("lease checked past the history");
            }
            assert!(
                log.horizon <= *position,
                "horizon {} passed a lease at {position}",
                log.horizon
            );
        }
        let position = log.get_commit().position;
        let request = if world.draw_bool(0.05) {
            Request::AcquireLease(
                AcquireLease { lease: None, position, duration: LEASE_DURATION, tag: None }.into(),
            )
        } else {
            Request::GetSavedPosition
        };
        // Asking any replica now and then reaches deposed leaders.
        let replica = if world.draw_bool(0.3) { world.draw_replica() } else { self.leader };
        let token = world.send_request(Address::LeaseHolder, replica, request);
        self.requests.insert(token, (world.now, position));
    }

    pub fn handle_reply(&mut self, token: RequestToken, reply: Reply, world: &mut World) {
        let Some((send_time, position)) = self.requests.remove(&token) else { return };
        follow_redirect(&mut self.leader, &reply, world);
        match reply {
            Ok(Response::SavedPosition(SavedPosition { position: saved, .. })) => {
                assert!(saved >= position, "the saved position {saved} is older than {position}")
            }
            Ok(_) if send_time >= self.shortage_end_time => {
                world.count_occurrence("lease");
                self.leases.push((send_time + GUARANTEED_DURATION, position));
            }
            _ => {}
        }
    }
}

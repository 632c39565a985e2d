//! A log replica's machine: its disk, its clock and its process, which does what the log server does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use surgepage_format::native::NativeFormat;
use surgepage_log::storage::{LogDamage, LogStorage, StorageError};
use surgepage_log::{ArchiveEvent, Output, Replica, TICK_INTERVAL};
use surgepage_protocol::ReplicaId;

use super::checker::LogChecker;
use super::disk::SimulatedDisk;
use super::process::{LIMITS, Process};
use super::subscriber::SubscriberConnection;
use crate::world::{Address, Event, ReplicaEvent, World};

pub struct ReplicaMachine {
    index: usize,
    pub disk: Arc<SimulatedDisk>,
    pub process: Option<Process>,
    subscribers: Vec<SubscriberConnection>,
    pub paused_until: Duration,
    pub max_write_micros: u64,
    /// How fast its clock runs.
    clock_rate: f64,
    /// The host from which the replica has moved. Its process may still run.
    pub previous_host: Option<Box<Self>>,
    is_previous_host: bool,
}

fn address_event(index: usize, is_previous_host: bool, event: ReplicaEvent) -> Event {
    let event = if is_previous_host { ReplicaEvent::PreviousHost(event.into()) } else { event };
    Event::Replica(index, event)
}

impl ReplicaMachine {
    pub const NORMAL_WRITE_MICROS: u64 = 3000;

    pub fn new(index: usize, world: &mut World) -> Self {
        world.schedule_within(0..100_000, Event::Replica(index, ReplicaEvent::Start));
        world.schedule_within(0..10_000, Event::Replica(index, ReplicaEvent::Tick));
        Self {
            index,
            disk: Arc::default(),
            process: None,
            subscribers: Vec::new(),
            paused_until: Duration::ZERO,
            max_write_micros: Self::NORMAL_WRITE_MICROS,
            clock_rate: 0.7 + 0.6 * world.random.f64(),
            previous_host: None,
            is_previous_host: false,
        }
    }

    /// Starts the replica on another host: with an empty disk, with a copy of its disk, or with the
    /// previous host's disk and mark. The old process keeps running, and some peers keep its address.
    pub fn move_to_other_host(&mut self, max_downtime_micros: u64, world: &mut World) {
        let disk = match self.previous_host.take() {
            Some(host) if world.random.bool() => host.disk,
            _ => {
                let disk = Arc::<SimulatedDisk>::default();
                if world.random.bool() {
                    disk.lock_state().files = self.disk.lock_state().files.clone();
                    disk.lock_state().was_damaged = self.disk.lock_state().was_damaged;
                }
                disk
            }
        };
        self.previous_host = Some(Box::new(Self {
            disk: std::mem::replace(&mut self.disk, disk),
            process: self
                .process
                .take()
                .map(|process| Process { is_write_scheduled: false, ..process }),
            subscribers: Vec::new(),
            previous_host: None,
            is_previous_host: true,
            ..*self
        }));
        for peer in 0..world.config.log_replicas.len() {
            world.network.outdated_routes.remove(&(peer, self.index));
            if world.draw_bool(0.4) {
                world.network.outdated_routes.insert((peer, self.index));
            }
        }
        world.network.incarnations.entry((self.index, false)).or_default();
        self.crash_process(max_downtime_micros, world);
    }

    fn address_own_event(&self, event: ReplicaEvent) -> Event {
        address_event(self.index, self.is_previous_host, event)
    }

    /// Ends the process, and starts it again within `max_downtime_micros`.
    pub fn crash_process(&mut self, max_downtime_micros: u64, world: &mut World) {
        self.process = None;
        self.subscribers.clear();
        world.schedule_within(0..max_downtime_micros, self.address_own_event(ReplicaEvent::Start));
        for peer in (0..world.config.log_replicas.len()).filter(|peer| *peer != self.index) {
            if world.random.bool() {
                let event = Event::Replica(peer, ReplicaEvent::Disconnect(self.index));
                world.send_packet(Address::Replica(self.index), Address::Replica(peer), event);
            }
        }
    }

    pub fn handle_event(
        &mut self,
        event: ReplicaEvent,
        world: &mut World,
        checker: &mut LogChecker,
    ) {
        if let ReplicaEvent::PreviousHost(event) = event {
            if let Some(host) = &mut self.previous_host {
                host.handle_event(*event, world, checker);
            }
            return;
        }
        if world.now < self.paused_until {
            return world
                .schedule_event(self.paused_until - world.now, self.address_own_event(event));
        }
        if matches!(event, ReplicaEvent::Tick) && !self.is_previous_host {
            if let Some(host) = &mut self.previous_host {
                host.handle_event(ReplicaEvent::Tick, world, checker);
            }
            world.schedule_event(TICK_INTERVAL, Event::Replica(self.index, ReplicaEvent::Tick));
        }
        let result = match (&mut self.process, event) {
            (None, ReplicaEvent::Start) => self.start_process(world),
            (None, _) => return drop(world.accept_replica_connections(self.index)),
            (Some(process), event) => {
                let elapsed = world.now - process.start_time;
                process.replica.advance_time(elapsed.mul_f64(self.clock_rate));
                process.replica.set_archived(checker.archived);
                let epoch = process.replica.get_epoch();
                process.replica.handle_archive_event(ArchiveEvent::Verified(epoch));
                let result = process.apply_event(event, world);
                // A step that ends in a disk error may have trimmed the log first.
                checker.trim_position =
                    checker.trim_position.max(process.replica.get_trim_position());
                result.map_err(StorageError::from)
            }
        };
        if let Err(error) = result {
            world.write_trace(format_args!("replica {} exits: {error}", self.index));
            world.count_occurrence("exit on a disk error");
            if world.random.bool() {
                self.disk.lock_state().lose_power(&mut world.random);
            }
            return self.crash_process(500_000, world);
        }
        self.dispatch_output(world, checker);
        if !self.is_previous_host {
            self.feed_subscribers(world, checker);
        }
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        Some(&self.process.as_ref()?.replica)
    }

    fn feed_subscribers(&mut self, world: &mut World, checker: &LogChecker) {
        let Some(process) = &mut self.process else { return };
        let sockets = world.accept_replica_connections(self.index);
        self.subscribers.extend(sockets.into_iter().map(SubscriberConnection::new));
        self.subscribers
            .retain_mut(|subscriber| subscriber.exchange_messages(process, checker, world));
    }

    fn start_process(&mut self, world: &mut World) -> Result<(), StorageError> {
        let (config, id) = (world.config.clone(), ReplicaId(self.index as u32));
        let (storage, mut recovered) =
            LogStorage::open(self.disk.clone(), &config, LIMITS.segment_bytes)?;
        if let Some(damage) = recovered.damage {
            assert!(self.disk.lock_state().was_damaged, "intact replica {id} reports: {damage}");
        }
        if let Some(LogDamage::MissingStart { .. }) = recovered.damage {
            world.count_occurrence("damaged log discarded");
            storage.discard_log(&mut recovered)?;
        }
        let (vote, log_end) = (recovered.vote, recovered.get_end());
        world.write_trace(format_args!("replica {id} starts with {vote:?} at {log_end:?}"));
        let writer = storage.start_writer(&recovered, world.random.u64(..))?;
        let format = Arc::new(NativeFormat::default());
        self.process = Some(Process {
            replica: Replica::new(config, id, format, LIMITS, recovered, world.random.u64(..)),
            storage,
            damage: None,
            writer,
            start_time: world.now,
            queued_writes: Vec::new(),
            is_write_scheduled: false,
            requests: BTreeMap::new(),
        });
        Ok(())
    }

    fn dispatch_output(&mut self, world: &mut World, checker: &mut LogChecker) {
        let Some(process) = &mut self.process else { return };
        let (address, mut output) = (Address::Replica(self.index), Output::default());
        process.replica.poll_output(&mut output);
        checker.observe_replica(&process.replica, &output, world);
        if world.network.incarnations.contains_key(&(self.index, false)) {
            let incarnation = process.replica.get_status().incarnation;
            world.network.incarnations.insert((self.index, self.is_previous_host), incarnation);
        }
        let address_own_event = |event| address_event(self.index, self.is_previous_host, event);
        for (peer_id, message) in output.messages {
            let (peer, mut bytes) = (peer_id.0 as usize, BytesMut::new());
            message.encode(&mut bytes);
            let is_outdated = world.network.outdated_routes.contains(&(self.index, peer));
            if let Some(&incarnation) = world.network.incarnations.get(&(peer, is_outdated)) {
                process.replica.peer_processes.set_incarnation(peer_id, incarnation);
            }
            let event = address_event(
                peer,
                is_outdated,
                ReplicaEvent::Message(process.replica.get_epoch(), bytes.freeze()),
            );
            world.send_packet(address, Address::Replica(peer), event);
        }
        for (token, reply) in output.replies {
            let (client, token) = process.requests.remove(&token).expect("a request has one reply");
            world.send_packet(address, client, Event::Reply(client, token, reply));
        }
        for read in output.reads {
            world.schedule_within(0..2000, address_own_event(ReplicaEvent::Read(read)));
        }
        process.queued_writes.extend(output.writes);
        if !process.queued_writes.is_empty()
            && !std::mem::replace(&mut process.is_write_scheduled, true)
        {
            world
                .schedule_within(50..self.max_write_micros, address_own_event(ReplicaEvent::Write));
        }
    }
}

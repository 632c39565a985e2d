//! A log replica's machine: its disk, its clock and its process, which does what the log server does.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use surgepage_format::Position;
use surgepage_format::native::NativeFormat;
use surgepage_log::entry::Entry;
use surgepage_log::fanout::{Fanout, FrameTarget, Subscriber};
use surgepage_log::storage::{
    DamagedEntry, LogDamage, LogStorage, ReadError, ReadStart, SegmentWriter, StorageError,
    StorageWrite,
};
use surgepage_log::{Limits, Message, Output, Replica, RequestToken, TICK_INTERVAL};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::shard::ShardSet;
use surgepage_protocol::{ReplicaId, ServiceError};

use super::checker::LogChecker;
use super::disk::SimulatedDisk;
use crate::world::{Address, Event, ReplicaEvent, World};

/// Small enough that every run recycles segments and reads old entries from disk.
const LIMITS: Limits =
    Limits { segment_bytes: 32 << 10, cache_bytes: 32 << 10, window_bytes: 8 << 10 };

pub struct ReplicaMachine {
    index: usize,
    pub disk: Arc<SimulatedDisk>,
    pub process: Option<Process>,
    pub paused_until: Duration,
    pub max_write_micros: u64,
    /// How fast its clock runs.
    clock_rate: f64,
}

pub struct Process {
    pub replica: Replica,
    pub storage: Arc<LogStorage>,
    /// Damage that a read has found, and that awaits another replica's copy.
    pub damage: Option<DamagedEntry>,
    writer: SegmentWriter,
    start_time: Duration,
    queued_writes: Vec<StorageWrite>,
    is_write_scheduled: bool,
    /// The client and the client's token for each token given to the replica.
    requests: BTreeMap<RequestToken, (Address, RequestToken)>,
}

#[derive(Default)]
struct FrameCollector(Vec<(RecordsHeader, Bytes)>);

impl FrameTarget for FrameCollector {
    fn send_frame(&mut self, frame: &RecordsFrame<'_>) {
        self.0.push((frame.header, Bytes::copy_from_slice(frame.entries)));
    }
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
            paused_until: Duration::ZERO,
            max_write_micros: Self::NORMAL_WRITE_MICROS,
            clock_rate: 0.7 + 0.6 * world.random.f64(),
        }
    }

    /// Ends the process, and starts it again within `max_downtime_micros`.
    pub fn crash_process(&mut self, max_downtime_micros: u64, world: &mut World) {
        self.process = None;
        world.schedule_within(
            0..max_downtime_micros,
            Event::Replica(self.index, ReplicaEvent::Start),
        );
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
        if world.now < self.paused_until {
            return world
                .schedule_event(self.paused_until - world.now, Event::Replica(self.index, event));
        }
        if matches!(event, ReplicaEvent::Tick) {
            world.schedule_event(TICK_INTERVAL, Event::Replica(self.index, ReplicaEvent::Tick));
        }
        let result = match (&mut self.process, event) {
            (None, ReplicaEvent::Start) => self.start_process(world),
            (None, _) => return,
            (Some(process), event) => {
                let elapsed = world.now - process.start_time;
                process.replica.advance_time(elapsed.mul_f64(self.clock_rate));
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
    }

    /// Returns the next frames of a subscription to `shards` after `start`.
    pub fn read_frames(
        &mut self,
        start: Position,
        shards: &ShardSet,
        world: &World,
    ) -> Result<Vec<(RecordsHeader, Bytes)>, ServiceError> {
        let process = self.process.as_mut().filter(|_| world.now >= self.paused_until);
        let process = process.ok_or_else(|| ServiceError::unavailable("no reply"))?;
        process.replica.check_proven()?;
        let entries = match process.read_committed(ReadStart::AfterPosition(start)) {
            Err(ReadError::Trimmed { log_start }) => {
                return Err(ServiceError::TooOld {
                    requested: start,
                    oldest_readable: log_start.position,
                });
            }
            entries => entries?,
        };
        if entries.is_empty() && !process.replica.is_current() {
            return Err(ServiceError::unavailable("the replica is behind"));
        }
        let mut fanout =
            Fanout::new(Arc::new(NativeFormat::default()), world.config.shard_count, start);
        fanout.add_subscriber(Subscriber::new(
            FrameCollector::default(),
            start,
            Some(shards.clone()),
        ));
        fanout.set_progress(process.replica.get_log().get_progress());
        fanout.push_entries(&entries).expect("saved batches are contiguous and valid");
        fanout.send_frames(true);
        Ok(fanout.remove_subscribers(|_| true).remove(0).target.0)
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
        for (peer, message) in output.messages {
            let (peer, mut bytes) = (peer.0 as usize, BytesMut::new());
            message.encode(&mut bytes);
            let event = Event::Replica(peer, ReplicaEvent::Message(bytes.freeze()));
            world.send_packet(address, Address::Replica(peer), event);
        }
        for (token, reply) in output.replies {
            let (client, token) = process.requests.remove(&token).expect("a request has one reply");
            world.send_packet(address, client, Event::Reply(client, token, reply));
        }
        for read in output.reads {
            world.schedule_within(0..2000, Event::Replica(self.index, ReplicaEvent::Read(read)));
        }
        process.queued_writes.extend(output.writes);
        if !process.queued_writes.is_empty()
            && !std::mem::replace(&mut process.is_write_scheduled, true)
        {
            world.schedule_within(
                50..self.max_write_micros,
                Event::Replica(self.index, ReplicaEvent::Write),
            );
        }
    }
}

impl Process {
    pub fn read_committed(&mut self, start: ReadStart) -> Result<Vec<Entry>, ReadError> {
        let log = self.replica.get_log();
        match log.read_committed(start, LIMITS.window_bytes) {
            Some(entries) => Ok(entries),
            None => self.read_segments(start, log.get_stable_index()),
        }
    }

    fn read_segments(
        &mut self,
        start: ReadStart,
        last_index: u64,
    ) -> Result<Vec<Entry>, ReadError> {
        let result = self.storage.read_entries(start, last_index);
        if let Err(ReadError::Damaged(damage)) = result {
            self.damage = Some(damage);
        }
        result
    }

    fn apply_event(&mut self, event: ReplicaEvent, world: &mut World) -> io::Result<()> {
        match event {
            ReplicaEvent::Start => {}
            ReplicaEvent::Tick => {
                self.replica.handle_tick();
                self.storage.trim_segments(self.replica.get_trim_position())?;
                self.replica.set_has_space(self.storage.reserve_space()?);
            }
            ReplicaEvent::Write => {
                self.is_write_scheduled = false;
                let write_count = self.writer.perform_writes(&self.queued_writes)?;
                self.queued_writes.drain(..write_count);
                self.replica.handle_writes_completed(write_count);
            }
            // A read that an earlier process requested ends with that process.
            ReplicaEvent::Read(read)
                if read.last_index > self.replica.get_log().get_stable_index() => {}
            ReplicaEvent::Read(read) => {
                let result = self.read_segments(read.start, read.last_index);
                if let Err(error) = &result {
                    world.write_trace(format_args!("{read:?} fails: {error}"));
                }
                let is_trimmed = matches!(result, Err(ReadError::Trimmed { .. }));
                world.count_occurrence(if is_trimmed {
                    "snapshot sent"
                } else {
                    "catch-up from disk"
                });
                self.replica.handle_entries_read(read, result);
            }
            ReplicaEvent::Message(bytes) => {
                self.replica.handle_message(Message::decode(bytes).expect("a sent message decodes"))
            }
            ReplicaEvent::Disconnect(peer) => {
                self.replica.handle_disconnect(ReplicaId(peer as u32))
            }
            ReplicaEvent::Request(client, client_token, request) => {
                let token = RequestToken(world.allocate_id());
                self.requests.insert(token, (client, client_token));
                self.replica.handle_request(token, request);
            }
        }
        Ok(())
    }
}

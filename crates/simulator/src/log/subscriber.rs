//! A replica's end of a page server's connection, which does what the log server's does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::Position;
use surgepage_format::native::NativeFormat;
use surgepage_log::fanout::{Fanout, FrameTarget, Subscriber};
use surgepage_log::storage::{ReadError, ReadStart};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::shard::ShardSet;
use surgepage_worker::{LogCommand, LogEvent, SubscriptionId, SubscriptionMessage};

use super::checker::LogChecker;
use super::frames::check_frame;
use super::process::Process;
use crate::world::{Socket, World};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(80);
const BATCHES_PER_ARCHIVE_READ: usize = 50;

#[derive(Default)]
struct FrameCollector(Vec<(RecordsHeader, Bytes)>);

impl FrameTarget for FrameCollector {
    fn send_frame(&mut self, frame: &RecordsFrame<'_>) {
        self.0.push((frame.header, Bytes::copy_from_slice(frame.entries)));
    }
}

struct Subscription {
    id: SubscriptionId,
    shards: ShardSet,
    position: Position,
    /// The newest leader that the subscriber has been told of.
    origin: Origin,
    next_heartbeat_time: Duration,
}

pub struct SubscriberConnection {
    socket: Socket<LogEvent, LogCommand>,
    subscription: Option<Subscription>,
}

impl SubscriberConnection {
    pub fn new(socket: Socket<LogEvent, LogCommand>) -> Self {
        Self { socket, subscription: None }
    }

    /// Handles the commands that have arrived, and sends the frames that are due. Returns whether
    /// the connection is still open.
    pub fn exchange_messages(
        &mut self,
        process: &mut Process,
        log: &LogChecker,
        world: &mut World,
    ) -> bool {
        while let Some(command) = self.socket.receive_message(world) {
            self.subscription = None;
            match command {
                LogCommand::Connect(_) => self.socket.send_message(LogEvent::Connected, world),
                LogCommand::Subscribe(id, request) => {
                    self.start_subscription(id, request, process, world)
                }
                LogCommand::Unsubscribe | LogCommand::Disconnect => {}
            }
        }
        while let Some(subscription) = self.subscription.as_mut().filter(|_| self.socket.has_room())
        {
            let id = subscription.id;
            let messages =
                subscription.take_due_messages(process, log, world).unwrap_or_else(|error| {
                    if matches!(error, ServiceError::TooOld { .. }) {
                        world.count_occurrence("store behind the trimmed log");
                    }
                    self.subscription = None;
                    vec![SubscriptionMessage::Reply(Err(error))]
                });
            if messages.is_empty() {
                break;
            }
            for message in messages {
                self.socket.send_message(LogEvent::Message(id, message), world);
            }
        }
        !self.socket.is_closed(world)
    }

    fn start_subscription(
        &mut self,
        id: SubscriptionId,
        request: Subscribe,
        process: &Process,
        world: &mut World,
    ) {
        let reply = process.replica.check_subscription(request.origin, request.start);
        self.subscription = reply.as_ref().ok().map(|lineage| Subscription {
            id,
            shards: request.shards.expect("a worker names its shards"),
            position: request.start,
            origin: lineage.get_newest_origin().unwrap_or_default(),
            next_heartbeat_time: world.now,
        });
        self.socket.send_message(LogEvent::Message(id, SubscriptionMessage::Reply(reply)), world);
    }
}

impl Subscription {
    fn take_due_messages(
        &mut self,
        process: &mut Process,
        log: &LogChecker,
        world: &World,
    ) -> Result<Vec<SubscriptionMessage>, ServiceError> {
        let (local_log, is_heartbeat) =
            (process.replica.get_log(), world.now >= self.next_heartbeat_time);
        if !is_heartbeat && local_log.get_commit().position <= self.position {
            return Ok(Vec::new());
        }
        let lineage = local_log.get_state().get_lineage();
        let origin = lineage.get_newest_origin().unwrap_or_default();
        if origin.epoch != self.origin.epoch || (is_heartbeat && !process.replica.is_current()) {
            return Err(ServiceError::unavailable("the replica is behind, or in a new epoch"));
        }
        if std::mem::replace(&mut self.origin, origin) != origin {
            return Ok(vec![SubscriptionMessage::Reply(Ok(lineage.clone()))]);
        }
        self.next_heartbeat_time = world.now + HEARTBEAT_INTERVAL;
        let frames = self.read_frames(process, is_heartbeat, log, world)?;
        let messages = frames.into_iter().map(|(header, entries)| {
            check_frame(&header, &entries, self.position, &self.shards, world, log);
            self.position = header.end;
            SubscriptionMessage::Records(header, entries)
        });
        Ok(messages.collect())
    }

    fn read_frames(
        &self,
        process: &mut Process,
        is_heartbeat: bool,
        log: &LogChecker,
        world: &World,
    ) -> Result<Vec<(RecordsHeader, Bytes)>, ServiceError> {
        let start = self.position;
        let mut fanout =
            Fanout::new(Arc::new(NativeFormat::default()), world.config.shard_count, start);
        fanout.add_subscriber(Subscriber::new(
            FrameCollector::default(),
            start,
            Some(self.shards.clone()),
        ));
        fanout.set_progress(process.replica.get_log().get_progress());
        let result = match process.read_committed(ReadStart::AfterPosition(start)) {
            Err(ReadError::Trimmed { log_start }) if world.config.no_archive => {
                return Err(ServiceError::TooOld {
                    requested: start,
                    oldest_readable: log_start.position,
                });
            }
            Err(ReadError::Trimmed { log_start }) => {
                assert!(
                    log_start.position <= log.archived,
                    "P1: the log is trimmed past the archive"
                );
                let batches = log.iterate_batches_after(start).take(BATCHES_PER_ARCHIVE_READ);
                let mut batches = batches.take_while(|batch| batch.start < log_start.position);
                batches.try_for_each(|batch| fanout.push_batch(batch.start, batch.records))
            }
            entries => fanout.push_entries(&entries?),
        };
        result.expect("saved batches are contiguous and valid");
        fanout.send_frames(is_heartbeat);
        Ok(fanout.remove_subscribers(|_| true).remove(0).target.0)
    }
}

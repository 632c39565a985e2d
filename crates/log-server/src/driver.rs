//! Steps the replica, and passes its output to sockets, the writer thread and waiting callers.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc;

use bytes::BytesMut;
use surgepage_log::storage::StorageWrite;
use surgepage_log::{
    EntryRead, GateRecord, Output, Replica, Reply, Request, RequestToken, Response,
};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::encode_control_reply;
use surgepage_protocol::control::statistics::LatencyHistogram;
use surgepage_protocol::frame::{FrameKind, encode_header};
use surgepage_transport::FrameSender;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

/// Messages for a peer are dropped while this much is unsent. The protocol recovers from the loss.
const MAX_PEER_QUEUE_BYTES: usize = 64 << 20;

/// A message up to this size is written by the thread that produced it, which saves a wake-up.
const MAX_IMMEDIATE_BYTES: usize = 32 << 10;

/// The most connections whose replies one thread writes in turn, which takes under 1 ms. Those of
/// further connections leave through their own tasks.
const MAX_UNFLUSHED_CONNECTIONS: usize = 128;

/// Where a reply goes.
pub(crate) enum Responder {
    Connection { sender: FrameSender, request_id: u64, _permit: Option<OwnedSemaphorePermit> },
    Channel(oneshot::Sender<Reply>),
}

fn encode_reply(output: &mut BytesMut, request_id: u64, reply: &Reply) {
    match reply {
        Ok(Response::Appended(appended)) => appended.encode(output, request_id),
        reply => encode_control_reply(output, request_id, reply),
    }
}

/// The output that is handled after the replies, once the replica is unlocked.
pub(crate) struct DeferredOutput {
    /// A leader's messages without entries. Sending one takes tens of microseconds, for which a
    /// follower's acknowledgement would otherwise wait.
    pub notifications: Vec<(FrameSender, BytesMut)>,
    /// The connections with earlier replies that their thread has not taken yet. It lacks a
    /// CPU then, so the thread of this step writes them.
    pub overdue_senders: Vec<FrameSender>,
    /// Whether [`Driver::unflushed_senders`] has become non-empty.
    pub has_unflushed_replies: bool,
    pub reads: Vec<EntryRead>,
    pub gate_record: Option<GateRecord>,
}

/// The replica, and the destinations of its output.
pub(crate) struct Driver {
    pub replica: Replica,
    pub peer_senders: BTreeMap<ReplicaId, FrameSender>,
    /// The connections whose replies wait for [`FrameSender::flush_frames`].
    pub unflushed_senders: Vec<FrameSender>,
    pub sync_latency: LatencyHistogram,
    start_time: Instant,
    /// When the timer task wakes next.
    pub timer_deadline: Instant,
    output: Output,
    frame_buffer: BytesMut,
    responders: HashMap<RequestToken, Responder>,
    next_token: u64,
    write_sender: mpsc::Sender<StorageWrite>,
}

impl Driver {
    pub fn new(replica: Replica, write_sender: mpsc::Sender<StorageWrite>) -> Self {
        Self {
            replica,
            peer_senders: BTreeMap::new(),
            unflushed_senders: Vec::new(),
            sync_latency: LatencyHistogram::default(),
            start_time: Instant::now(),
            timer_deadline: Instant::now(),
            output: Output::default(),
            frame_buffer: BytesMut::new(),
            responders: HashMap::new(),
            next_token: 0,
            write_sender,
        }
    }

    pub fn advance_time(&mut self) {
        self.replica.advance_time(self.start_time.elapsed());
    }

    pub fn submit_request(&mut self, request: Request, responder: Responder) {
        let token = RequestToken(self.next_token);
        self.next_token += 1;
        self.responders.insert(token, responder);
        self.replica.handle_request(token, request);
    }

    /// Queues the replica's output without blocking, and returns what no commit waits for.
    pub fn dispatch_output(&mut self) -> DeferredOutput {
        self.replica.poll_output(&mut self.output);
        let notifications = self.send_messages();
        for write in self.output.writes.drain(..) {
            // The writer thread ends only after a failure, which stops the process.
            let _ = self.write_sender.send(write);
        }
        let has_many_replies = self.output.replies.len() > 1;
        let overdue_senders =
            if has_many_replies { std::mem::take(&mut self.unflushed_senders) } else { Vec::new() };
        self.send_replies();
        DeferredOutput {
            notifications,
            overdue_senders,
            has_unflushed_replies: has_many_replies && !self.unflushed_senders.is_empty(),
            reads: std::mem::take(&mut self.output.reads),
            gate_record: self.output.gate_record.take(),
        }
    }

    fn send_messages(&mut self) -> Vec<(FrameSender, BytesMut)> {
        let mut notifications = Vec::new();
        for (peer, message) in self.output.messages.drain(..) {
            let sender = self.peer_senders.get(&peer);
            let Some(sender) =
                sender.filter(|sender| sender.get_queued_bytes() < MAX_PEER_QUEUE_BYTES)
            else {
                continue;
            };
            let parts = message.encode_parts();
            let byte_count: usize = parts.iter().map(|(bytes, _)| bytes.len()).sum();
            let is_notification = parts.len() == 1 && self.replica.is_leader();
            let header = encode_header(FrameKind::Replication, self.replica.get_epoch().0, &parts);
            let parts = [header].into_iter().chain(parts.into_iter().map(|(bytes, _)| bytes));
            if byte_count > MAX_IMMEDIATE_BYTES {
                sender.send_parts(parts);
            } else {
                self.frame_buffer.clear();
                self.frame_buffer.extend(parts);
                if is_notification {
                    notifications.push((sender.clone(), self.frame_buffer.split()));
                } else {
                    sender.send_now(&self.frame_buffer);
                }
            }
        }
        notifications
    }

    fn send_replies(&mut self) {
        // Many replies are only queued here, in order, and leave once the replica is unlocked.
        let is_immediate = self.output.replies.len() == 1;
        for (token, reply) in self.output.replies.drain(..) {
            match self.responders.remove(&token).expect("a request has one reply") {
                Responder::Channel(sender) => drop(sender.send(reply)),
                Responder::Connection { sender, request_id, .. } if is_immediate => {
                    self.frame_buffer.clear();
                    encode_reply(&mut self.frame_buffer, request_id, &reply);
                    sender.send_now(&self.frame_buffer);
                }
                Responder::Connection { sender, request_id, .. } => {
                    let encode = |output: &mut _| encode_reply(output, request_id, &reply);
                    if self.unflushed_senders.len() >= MAX_UNFLUSHED_CONNECTIONS {
                        sender.send(encode);
                    } else if sender.hold_frames(encode) {
                        self.unflushed_senders.push(sender);
                    }
                }
            }
        }
    }

    /// Moves the timer's deadline to the replica's next poll time, if that is earlier, and returns
    /// whether it did.
    pub fn advance_timer_deadline(&mut self) -> bool {
        let poll_time = self.replica.get_next_poll_time().map(|time| self.start_time + time);
        let earlier_time = poll_time.filter(|time| *time < self.timer_deadline);
        earlier_time.inspect(|time| self.timer_deadline = *time).is_some()
    }
}

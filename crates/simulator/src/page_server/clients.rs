//! A page server's connections to readers and to other page servers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Instant;

use bytes::BytesMut;
use surgepage_protocol::frame::Frame;
use surgepage_worker::{ClientId, ReplySink, Worker};

use super::host::SimulatedHost;
use crate::world::{Socket, World};

#[derive(Clone, Default)]
struct SendQueue {
    frames: Rc<RefCell<BytesMut>>,
    is_socket_full: Rc<Cell<bool>>,
    needs_drain_notification: Rc<Cell<bool>>,
}

impl ReplySink for SendQueue {
    fn send_frames(&self, frames: &[u8]) {
        self.frames.borrow_mut().extend_from_slice(frames);
    }

    fn queue_frames(&self, encode: &mut dyn FnMut(&mut BytesMut)) {
        encode(&mut self.frames.borrow_mut());
    }

    fn get_queued_bytes(&self) -> usize {
        self.frames.borrow().len()
    }

    fn get_send_window(&self) -> usize {
        if self.is_socket_full.get() { 0 } else { usize::MAX }
    }

    fn request_drain_notification(&self) {
        self.needs_drain_notification.set(true);
    }
}

pub struct ClientConnection {
    id: ClientId,
    socket: Socket<Frame>,
    queue: SendQueue,
}

impl ClientConnection {
    pub fn accept(socket: Socket<Frame>, worker: &mut Worker<SimulatedHost>, now: Instant) -> Self {
        let queue = SendQueue::default();
        Self { id: worker.handle_connect(now, Box::new(queue.clone())), socket, queue }
    }

    /// Gives `worker` the requests that it accepts. Returns whether the connection is still open.
    pub fn pass_requests(
        &self,
        worker: &mut Worker<SimulatedHost>,
        now: Instant,
        world: &World,
    ) -> bool {
        while worker.can_accept_request(self.id)
            && let Some(frame) = self.socket.receive_message(world)
        {
            let call = worker.handle_request(now, self.id, &frame);
            assert!(call.is_none(), "no client sends {call:?}");
        }
        let is_closed = self.socket.is_closed(world);
        if is_closed {
            worker.handle_disconnect(self.id);
        }
        !is_closed
    }

    /// Sends the replies that the socket has room for. Returns whether `worker` needs a turn.
    pub fn send_replies(&self, worker: &mut Worker<SimulatedHost>, world: &mut World) -> bool {
        while self.socket.has_room()
            && self.socket.send_first_frame(&mut self.queue.frames.borrow_mut(), world)
        {}
        self.queue.is_socket_full.set(self.queue.get_queued_bytes() > 0);
        let has_drained =
            self.queue.get_queued_bytes() == 0 && self.queue.needs_drain_notification.take();
        if has_drained {
            world.count_occurrence("reply window reopened");
            worker.handle_drain(self.id);
        }
        has_drained
    }
}

//! Connections that deliver in order and lose nothing, as TCP does. Loss and partitions delay them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use surgepage_protocol::frame::{Frame, MAX_BODY_BYTES};

use super::{Address, World};

/// The unreceived messages at which a sender that observes flow control stops.
const WINDOW_MESSAGE_COUNT: usize = 32;

/// The messages in one direction, each with its arrival time.
type Pipe<T> = Rc<RefCell<VecDeque<(Duration, T)>>>;

/// One end of a connection. Dropping it closes the connection.
pub struct Socket<Sent, Received = Sent> {
    address: Address,
    peer: Address,
    outgoing: Pipe<Sent>,
    incoming: Pipe<Received>,
}

impl<Sent, Received> Socket<Sent, Received> {
    /// Returns the ends at `address` and at `peer` of a new connection.
    pub fn create_pair(address: Address, peer: Address) -> (Self, Socket<Received, Sent>) {
        let (outgoing, incoming) = (Pipe::default(), Pipe::default());
        let peer_end = Socket {
            address: peer,
            peer: address,
            outgoing: incoming.clone(),
            incoming: outgoing.clone(),
        };
        (Self { address, peer, outgoing, incoming }, peer_end)
    }

    pub fn send_message(&self, message: Sent, world: &mut World) {
        let mut outgoing = self.outgoing.borrow_mut();
        let previous_time = outgoing.back().map(|(time, _)| *time);
        let mut time = world.now + world.draw_stream_delay();
        match previous_time {
            Some(previous_time) if previous_time >= time => time = previous_time,
            _ => world.wake_machine(self.peer, time),
        }
        outgoing.push_back((time, message));
    }

    pub fn receive_message(&self, world: &World) -> Option<Received> {
        let has_arrived = |(time, _): &mut (Duration, _)| {
            *time <= world.now && world.is_connected(self.peer, self.address)
        };
        Some(self.incoming.borrow_mut().pop_front_if(has_arrived)?.1)
    }

    pub fn has_room(&self) -> bool {
        self.outgoing.borrow().len() < WINDOW_MESSAGE_COUNT
    }

    /// Returns whether the peer has closed the connection, and all its messages are received.
    pub fn is_closed(&self, world: &World) -> bool {
        Rc::strong_count(&self.incoming) == 1
            && self.incoming.borrow().is_empty()
            && world.is_connected(self.peer, self.address)
    }
}

impl Socket<Frame> {
    /// Sends the frames that `encode` appends.
    pub fn send_frames(&self, world: &mut World, encode: impl FnOnce(&mut BytesMut)) {
        let mut bytes = BytesMut::new();
        encode(&mut bytes);
        while self.send_first_frame(&mut bytes, world) {}
    }

    /// Removes and sends the first frame of `bytes`. Returns whether there was one.
    pub fn send_first_frame(&self, bytes: &mut BytesMut, world: &mut World) -> bool {
        let frame = Frame::decode(bytes, MAX_BODY_BYTES).expect("an encoded frame decodes");
        frame.map(|frame| self.send_message(frame, world)).is_some()
    }
}

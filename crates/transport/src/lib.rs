//! Framed TCP connections between surgepage nodes and clients, on tokio.
//!
//! A [`Connection`] is a [`FrameReader`] and a [`FrameSender`]. Sending never waits: frames queue
//! in a buffer that a background task writes, so they batch without a timer.

mod connection;
pub mod fault;
mod handshake;
mod listener;
mod reader;
mod sender;

pub use connection::{Connection, TransportError, parse_reply};
pub use handshake::{Acceptor, Connector, Endpoint, IncomingConnection};
pub use listener::Listener;
pub use reader::FrameReader;
pub use sender::FrameSender;

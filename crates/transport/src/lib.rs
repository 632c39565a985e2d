//! Framed TCP connections between surgepage nodes and clients, on tokio.
//!
//! A [`Connection`] is a [`FrameReader`] and a [`FrameSender`]. Sending never waits: frames queue
//! in a buffer that a background task writes, so they batch without a timer.
//!
//! With TLS, a [`Listener`]'s connections deliver only the frames that the peer's role may send.
//! Either end closes a connection whose peer's certificate expires or loses its authority.

mod acceptor;
mod access;
mod backlog;
mod batch;
mod buffer_pool;
mod connection;
mod connector;
mod credential;
mod descriptors;
mod error;
pub mod fault;
mod https;
mod listener;
mod peers;
mod preamble;
mod reader;
mod receive_buffer;
mod resolver;
mod segment_counts;
mod send_queue;
mod sender;
mod stream;
mod subscriber_tls;
mod tls;
mod tls_input;
mod tls_session;
mod trust;
mod write_half;

pub use acceptor::IncomingConnection;
pub use access::NodeAuthorizer;
pub use backlog::BacklogLimit;
pub use buffer_pool::prefault_receive_buffers;
pub use connection::{Connection, parse_reply};
pub use connector::Connector;
pub use descriptors::{SocketTasks, request_reserved_connections};
pub use error::TransportError;
pub use https::HttpsAcceptor;
pub use listener::{Listener, resolve_own_address};
pub use preamble::Endpoint;
pub use reader::FrameReader;
pub use segment_counts::UploadState;
pub use sender::FrameSender;

/// Registers the destructors of this crate's thread-locals for the calling thread. They then outlive
/// every thread-local that the thread first uses later.
pub fn initialize_thread_locals() {
    buffer_pool::POOL.with(|_| ());
    receive_buffer::SPARE_BUFFERS.with(|_| ());
    sender::ENCODING_BUFFER.with(|_| ());
    tls_input::CIPHERTEXT.with(|_| ());
    write_half::CIPHERTEXT.with(|_| ());
}

//! Both ends of PostgreSQL's physical replication protocol.

mod authentication;
mod certificate;
mod certificate_path;
mod connection;
mod connection_string;
mod continuity;
mod parameters;
pub mod sender;
mod socket;
mod stream;
mod stream_end;
mod wire;

pub use connection::StreamOptions;
pub use parameters::ConnectionParameters;
pub use stream::stream_wal;
pub use stream_end::{end_stream, is_server_stopped};

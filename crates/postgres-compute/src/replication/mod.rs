//! Both ends of PostgreSQL's physical replication protocol.

mod connection;
pub mod sender;
mod stream;
mod wire;

pub use stream::{StreamOptions, stream_wal};

//! Both ends of PostgreSQL's physical replication protocol.

mod connection;
mod continuity;
pub mod sender;
mod stream;
mod wire;

pub use stream::{StreamOptions, stream_wal};

//! Connects PostgreSQL 18 to a cluster whose record format is `postgres`.
//!
//! - [`Backup`] loads a base backup into a new cluster.
//! - [`stream_wal`] follows a stock primary as its synchronous standby.
//! - [`ComputeNode`] runs PostgreSQL itself on the cluster, from an empty directory.

mod control_file;
mod error;
mod import;
mod log_reader;
mod node;
mod replication;
mod restore;
mod shipper;
mod snapshot;
mod symbolic_links;
mod transaction_history;
mod wal_directory;
mod xlog_record;

pub use error::ComputeError;
pub use import::Backup;
pub use node::{
    ComputeNode, FailoverOptions, Member, MemberStatus, NodeOptions, Role, request_promotion,
    run_automatic_node,
};
pub use replication::{
    ConnectionParameters, StreamOptions, end_stream, is_server_stopped, stream_wal,
};
pub use restore::RestoredDatabase;
pub use transaction_history::{Commit, TransactionHistory};

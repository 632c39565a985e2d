//! A page server's worker without I/O or clocks: a seeded simulator steps the same code that the
//! page server runs.
//!
//! The caller passes each input to a `handle_*` method of [`Worker`], and then calls
//! [`Worker::run_turn`] and [`Worker::poll_output`]. After a turn without work it may sleep until
//! the next input, a disk completion or [`Worker::get_deadline`].
//!
//! Infrequent effects leave as [`Output`] values. Those of the read path go through two traits, so
//! that they need no copy: [`ReplySink`] for replies, and [`Host`] for the disk queue and the clock.

mod assignment;
mod chain_speed;
mod commits;
mod disk_latency;
mod disk_space;
mod follower;
mod history_limit;
mod host;
mod hot_pages;
mod log_state;
mod lookahead;
mod output;
mod progress;
mod readiness;
mod reads;
mod replay;
mod scrub;
mod state;
mod store_io;
mod transfer;
mod worker;

pub use assignment::AssignedShards;
pub use commits::CommitTicket;
pub use follower::{INDEX_STEP_BYTES, LogEvent, SourceClass, SubscriptionMessage};
pub use host::{DiskSpace, Host, ReplySink, UncheckedReply};
pub use log_state::recover_lineage;
pub use output::{
    Call, CallError, CallId, CallReply, IntervalId, LogCommand, Output, PageHistories,
    ReconstructedPages, SnapshotPace, SnapshotPages, SourceId, SubscriptionId,
};
pub use reads::ClientId;
pub use store_io::DiskFailure;
pub use transfer::has_complete_log;
pub use worker::{OpenedStore, Worker, WorkerSettings};

/// The kind of the problem of a worker that cannot load its missing shards.
pub const REBUILD_FAILING_PROBLEM: &str = "rebuild_failing";

//! A log replica without I/O: a seeded simulator steps the same code that the log server runs.
//!
//! [`Replica`] takes requests, messages, completed writes and the time, and produces [`Output`].
//! [`storage`] performs its writes and reads on an abstract disk. [`fanout`] turns committed
//! entries into each subscriber's frames.

mod annotations;
mod consensus;
pub mod entry;
pub mod fanout;
mod feed_tree;
mod forced_recovery;
mod gate;
mod handover;
mod local_log;
mod output;
mod peer_processes;
mod replica;
mod request;
mod service;
mod shard_map;
mod state;
pub mod storage;
#[cfg(test)]
mod tests;

pub use consensus::quorum::has_quorum;
pub use consensus::{DiskProof, EntryRead, Message};
pub use feed_tree::FeedTrees;
pub use forced_recovery::{
    RecoveryPlan, RecoveryRefusal, RecoveryRequest, RecoveryStep, ReplicaLog, WorkerLog,
};
pub use gate::{
    ArchiveEvent, GateRecord, HoldReason, OTHER_OWNER_CAUSE, RecoveryAddresses, RefusalReason,
    ReplicaTable, UNKNOWN_ADDRESS, Verdict,
};
pub use handover::{HEALTH_PROBE_INTERVAL, HandoverCause, LinkSample, PartitionReporter};
pub use local_log::LocalLog;
pub use output::Output;
pub use peer_processes::PeerProcesses;
pub use replica::{CoreStatus, LogCreation, Replica, TICK_INTERVAL};
pub use request::{ChangeSubject, FailoverRequest, Reply, Request, RequestToken, Response};
pub use service::OversizedBatch;
pub use shard_map::EncodedShardMap;
pub use state::{LogState, MAX_SESSIONS};

/// The sizes of a replica's files and buffers. Tests shrink them to reach the rare paths.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The size of a segment file.
    pub segment_bytes: usize,
    /// How much of the newest log stays in memory. It must be at least `segment_bytes`, so that
    /// nothing reads or repairs the segment that is being written.
    pub cache_bytes: usize,
    /// How much log may be unacknowledged by one follower.
    pub window_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { segment_bytes: 32 << 20, cache_bytes: 64 << 20, window_bytes: 16 << 20 }
    }
}

fn encode_postcard(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the log's types serialize")
}

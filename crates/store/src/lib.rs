//! The page store of one worker. It does no I/O and reads no clock: it emits [`IoRequest`]s, takes
//! their completions, and does all other work in steps of some tens of microseconds.
//!
//! A page is a list of versions (images on disk) and its records, which are side by side in a
//! buffer in memory or in runs on disk. A read takes the newest version at or before its position
//! and applies the records in between. Replay turns pending records into a new version.
//!
//! Only a commit makes anything durable. Disk space is reused only after a commit has stopped
//! naming it, so a crash always returns to the last commit.
//!
//! The caller's loop is:
//! 1. [`Store::ingest`] while [`Store::can_ingest`], and [`Store::complete_io`];
//! 2. [`Store::start_read`], and [`Store::run_read_step`] until it returns `false`;
//! 3. for one quantum: [`Store::run_urgent_step`], [`Store::run_maintenance_step`] and, within the
//!    replay budget, [`Store::run_oldest_step`];
//! 4. [`Store::start_commit`] and [`Store::resume_suspended_replay`] periodically, and
//!    [`Store::poll_io`] until it returns `None`.

mod absent_ranges;
mod backlog;
mod builder;
mod catalog;
mod checksum;
mod config;
mod damage;
mod error;
mod expiry_queue;
mod ingest;
mod invariants;
mod location;
mod maintenance;
mod memory;
mod migration;
mod open_checks;
mod ordinal;
mod pages;
mod policy;
mod position_queue;
mod prefetch;
mod read;
mod readability;
mod reconstruction;
mod record;
mod recovery;
mod recovery_expiry;
mod replay;
pub mod simulated_disk;
mod slot_owners;
mod status;
mod storage;
mod store;
mod suspended_pages;
mod transfer;
mod truncation;
mod unreadable_sectors;

pub use catalog::ShardState;
pub use config::{StoreConfig, StoreOwner};
pub use error::{IngestError, InstallError, OpenError, ReadError};
pub use policy::StorePolicy;
pub use read::{ReadKind, ReadReply, ReadRequest, WaitCause};
pub use replay::VersionRequest;
pub use status::{StoreCounters, StorePositions, StoreUsage};
pub use storage::{
    AlignedBuffer, BLOCK_BYTES, BlockingIo, IoBuffer, IoKind, IoPriority, IoRequest, IoTag,
    StoreFile,
};
pub use store::Store;

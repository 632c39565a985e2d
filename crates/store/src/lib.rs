//! The page store of one worker. It does no I/O and reads no clock: it emits [`IoRequest`]s, takes
//! their completions, and does all other work in steps of some tens of microseconds.
//!
//! A page is a list of versions (images on disk) and a chain of records in the journal, each of
//! which links to the page's previous record. A read takes the newest version at or before its
//! position and applies the records in between. Replay turns a chain into a new version.
//!
//! Only a commit makes anything durable. Disk space is reused only after a commit has stopped
//! naming it, so a crash always returns to the last commit.
//!
//! The caller's loop is:
//! 1. [`Store::ingest`] while [`Store::can_ingest`], and [`Store::complete_io`];
//! 2. [`Store::start_read`], and [`Store::run_read_step`] until it returns `false`;
//! 3. for one quantum: [`Store::run_urgent_step`], [`Store::run_maintenance_step`] and, within the
//!    replay budget, [`Store::run_oldest_step`];
//! 4. [`Store::start_commit`] periodically, and [`Store::poll_io`] until it returns `None`.

mod cache;
mod catalog;
mod checkpoint;
mod commit;
mod config;
mod error;
mod free_space;
mod gather;
mod gathered_records;
mod history;
mod images;
mod ingest;
mod install;
mod interval_read;
mod io;
mod journal;
mod listing;
mod maintenance;
mod manifest;
mod memory;
mod prefetch;
mod provenance;
mod read;
mod reconstruction;
mod recovery;
mod replay;
mod shard_transfer;
pub mod simulated_disk;
mod slots;
mod status;
mod store;

pub use catalog::ShardState;
pub use config::StoreConfig;
pub use error::{IngestError, InstallError, OpenError, ReadError};
pub use io::{
    AlignedBuffer, BLOCK_BYTES, IoBuffer, IoKind, IoPriority, IoRequest, IoTag, StoreFile,
};
pub use manifest::MANIFEST_FILE_BYTES;
pub use provenance::StoreOwner;
pub use read::{ReadKind, ReadReply, ReadRequest, WaitCause};
pub use status::{StoreCounters, StorePositions, StoreUsage};
pub use store::Store;

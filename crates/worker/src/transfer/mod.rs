//! Brings pages from elsewhere into a worker's store: whole shards, single damaged pages, and
//! versions that save redo.

mod archive_load;
mod archive_repair;
mod batch;
mod copy;
mod discard;
mod loader;
mod mismatch_timer;
mod peer_probe;
mod repair;
mod source_check;
mod step;
#[cfg(test)]
mod tests;
mod version_copy;

pub(crate) use discard::{CorruptStore, StaleStore};
pub(crate) use loader::{DISK_SPACE, MEMORY, ShardLoader};
pub(crate) use mismatch_timer::MismatchTimer;
pub(crate) use repair::PageRepairer;
pub use source_check::has_complete_log;
pub(crate) use step::StepContext;
pub(crate) use version_copy::VersionCopier;

//! Brings pages from elsewhere into a worker's store: whole shards, and single damaged pages.

mod archive_load;
mod batch;
mod copy;
mod loader;
mod repair;
mod step;

pub(crate) use loader::ShardLoader;
pub(crate) use repair::PageRepairer;
pub(crate) use step::StepContext;

//! A worker's thread: the sockets, the disk queue and the tasks around one [`surgepage_worker::Worker`].

mod cell;
mod connection;
mod control;
mod handle;
mod host;
mod lineage_file;
mod log_sources;
mod messages;
mod outputs;
mod polling;
mod receive_gate;
mod scheduler;
mod thread;

pub(crate) use self::handle::WorkerHandle;
pub(crate) use self::thread::{build_store_config, spawn_worker};
pub(crate) use lineage_file::read_stored_epoch;

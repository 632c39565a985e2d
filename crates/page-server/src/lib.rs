//! The page server process: sockets, threads and disks around [`surgepage_worker`].
//!
//! Each worker is a thread that owns a store, a log subscription and its clients' connections, so
//! the read path takes no shared lock. The main thread does what is rare or slow: it accepts
//! connections, watches the cluster, and talks to other servers and the archive. It reaches a worker
//! only with the messages of a `WorkerHandle`.

mod archive_reads;
mod background_thread;
mod client_connection;
mod cluster;
mod corrupt_store;
mod error;
mod inspect;
mod layout;
mod memory;
mod pinning;
mod process;
mod server;
mod store_files;
mod transfer;
mod warnings;
mod worker;

pub use error::ServerError;
pub use inspect::{ServerInspection, WorkerInspection, inspect_server};
pub use layout::get_store_path;
pub use process::{check_server_config, run};
pub use surgepage_worker::has_complete_log;

//! The library that makes unmodified PostgreSQL a stateless compute node, and what it shares with
//! the node's agent, which is the `surgepage postgres start` process.
//!
//! The library's source is in `library/`. It knows PostgreSQL's files and memory, and nothing of
//! the cluster: the agent holds every connection.

pub mod file_name;
pub mod flush_queue;
pub mod hot_pages;
pub mod image_scanner;
pub mod log_patterns;
pub mod message;
pub mod page_cache;
pub mod polling;
pub mod retention;
pub mod scan_detector;
pub mod settings;
pub mod shared_memory;
pub mod slot_state;
pub mod slru;
pub mod stored_lengths;
pub mod wal_record;

/// The shared object, for both `LD_PRELOAD` and `shared_preload_libraries`.
pub static LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libsurgepage.so"));

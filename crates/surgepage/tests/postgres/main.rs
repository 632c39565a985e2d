//! Runs PostgreSQL against a real local cluster.

mod backup;
mod cancellation;
mod epochs;
mod faults;
mod harness;
mod import;
mod large_record;
mod log_proxy;
mod metadata;
mod page_cache;
mod primary;
mod promises;
mod read_node;
mod retention;
mod settings;
mod stream;
mod stream_connection;
mod stream_continuity;
mod suites;
mod takeover;
mod unsupported_wal;
mod visibility_map;
mod wal_consumers;

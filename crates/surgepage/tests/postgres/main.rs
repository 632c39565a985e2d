//! Runs PostgreSQL against a real local cluster.

mod epochs;
mod faults;
mod harness;
mod import;
mod large_record;
mod log_proxy;
mod metadata;
mod primary;
mod promises;
mod read_node;
mod retention;
mod stream;
mod stream_continuity;
mod suites;
mod wal_consumers;

//! Runs PostgreSQL against a real local cluster.

mod faults;
mod harness;
mod import;
mod primary;
mod read_node;
mod retention;
mod stream;
mod suites;

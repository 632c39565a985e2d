//! Tests of the archive against an in-memory model, in a directory and on an S3 server.

mod branch_faults;
mod branch_remains;
mod branches;
mod compatibility;
mod damaged_objects;
mod export;
mod fixture;
mod interrupted_commands;
mod lineage;
mod log;
mod log_scan;
mod long_lived_reader;
mod missing_objects;
mod mock_store;
mod named_objects;
mod ownership;
mod page_index;
mod page_reader;
mod pages;
mod parallel_uploads;
mod retention;
mod s3;
mod scrub;
mod shard_log;
mod snapshot_writer;
mod transfer;

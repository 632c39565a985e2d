//! Tests of the archive against an in-memory model, in a directory and on an S3 server.

mod branches;
mod compatibility;
mod damaged_objects;
mod export;
mod fixture;
mod lineage;
mod log;
mod named_objects;
mod ownership;
mod page_reader;
mod pages;
mod retention;
mod s3;
mod scrub;
mod shard_log;
mod snapshot_writer;
mod transfer;

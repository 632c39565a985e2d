//! Tests of the archive against an in-memory model, in a directory and on an S3 server.

mod compatibility;
mod fixture;
mod log;
mod ownership;
mod pages;
mod s3;
mod shard_log;
mod transfer;

//! Tests of the archive against an in-memory model, in a directory and on an S3 server.

mod fixture;
mod log;
mod pages;
mod s3;
mod transfer;

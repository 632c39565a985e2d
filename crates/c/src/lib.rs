//! `libsurgepage.so`. `c/surgepage.h` documents each function, and what its pointers must be.

mod batch;
mod client;
mod error;
mod subscription;
mod thread;
mod transaction;
mod types;
mod writer;

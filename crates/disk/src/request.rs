//! Disk requests and their results.

use std::io;

use crate::DiskFile;
use crate::file::Operation;

/// The scheduling class of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client waits for it, so it goes to the device at once.
    Foreground,
    /// It is split and paced, so that it delays foreground requests by about 0.5 ms at most.
    Background,
}

/// One operation on a file.
pub struct Request<Buffer> {
    /// The file.
    pub file: DiskFile,
    /// The operation.
    pub operation: Operation,
    /// The file offset, a multiple of [`crate::BLOCK_BYTES`].
    pub offset: u64,
    /// The data, aligned to [`crate::BLOCK_BYTES`] in address and length. The type can also carry
    /// whatever identifies the request to its caller. Only a read borrows it mutably.
    pub buffer: Buffer,
    /// The scheduling class.
    pub priority: Priority,
}

/// A finished request.
pub struct Completion<Buffer> {
    /// The request, with its buffer.
    pub request: Request<Buffer>,
    /// The outcome. A failed write may have written any part of its range.
    pub result: io::Result<()>,
}

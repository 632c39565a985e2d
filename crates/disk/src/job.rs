//! What a disk queue and its engines exchange.

use std::io;
use std::ops::Range;
use std::time::Instant;

use crate::Request;

/// A request and its progress. Each system call covers one part of the buffer.
pub(crate) struct Job<Buffer> {
    pub request: Request<Buffer>,
    /// Whether its parts wait for the background window.
    pub is_paced: bool,
    pub finished_bytes: usize,
    pub part_bytes: usize,
    pub part_start_time: Instant,
}

/// A job and the result of its latest system call.
pub(crate) type FinishedPart<Buffer> = (Job<Buffer>, io::Result<usize>);

impl<Buffer: AsRef<[u8]> + AsMut<[u8]>> Job<Buffer> {
    pub fn get_part_offset(&self) -> u64 {
        self.request.offset + self.finished_bytes as u64
    }

    pub fn get_part_range(&self) -> Range<usize> {
        self.finished_bytes..self.finished_bytes + self.part_bytes
    }

    #[inline(always)]
    pub fn run_part(mut self) -> FinishedPart<Buffer> {
        let (offset, range) = (self.get_part_offset(), self.get_part_range());
        let Request { file, operation, buffer, .. } = &mut self.request;
        let result = file.run_system_call(*operation, offset, buffer, range);
        (self, result)
    }
}

//! Interleaved byte streams in a temporary file. Each run of a stream begins with the location of
//! the previous one, so the memory of a stream does not grow with its length.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use surgepage_format::{BLOCK_BYTES, compute_checksum};

use crate::ArchiveError;
use crate::direct_write::write_direct;

const RUN_HEADER_BYTES: usize = 16;

/// Consecutive bytes of one stream in the file. The default precedes a stream's first run.
#[derive(Clone, Copy, Default)]
struct Run {
    offset: u64,
    length: u32,
    checksum: u32,
}

#[derive(Clone, Default)]
pub(crate) struct SpillStream {
    last_run: Run,
    /// The bytes that follow the runs.
    pub buffer: Vec<u8>,
}

pub(crate) struct SpillFile {
    directory: PathBuf,
    file: File,
    length: u64,
}

impl SpillFile {
    /// Creates an unnamed file in `directory`, which a crash does not leave behind.
    pub fn create(directory: &Path) -> Result<Self, ArchiveError> {
        let file = tempfile::tempfile_in(directory).map_err(ArchiveError::for_file(directory))?;
        Ok(Self { directory: directory.to_owned(), file, length: 0 })
    }

    /// Makes the buffer of each of `streams` a run.
    pub fn flush_streams<'a>(
        &mut self,
        streams: impl Iterator<Item = &'a mut SpillStream>,
    ) -> Result<(), ArchiveError> {
        let streams = Vec::from_iter(streams.filter(|stream| !stream.buffer.is_empty()));
        let lengths = streams.iter().map(|stream| RUN_HEADER_BYTES + stream.buffer.len());
        let mut output = Vec::with_capacity(lengths.sum());
        for SpillStream { last_run, buffer } in streams {
            let start = output.len();
            output.put_u64_le(last_run.offset);
            output.put_u32_le(last_run.length);
            output.put_u32_le(last_run.checksum);
            output.extend_from_slice(&std::mem::take(buffer));
            let (offset, bytes) = (self.length + start as u64, &output[start..]);
            *last_run =
                Run { offset, length: bytes.len() as u32, checksum: compute_checksum(bytes) };
        }
        write_direct(&self.file, self.length, &output)
            .map_err(ArchiveError::for_file(&self.directory))?;
        self.length += output.len().next_multiple_of(BLOCK_BYTES) as u64;
        Ok(())
    }

    /// Returns the flushed bytes of `stream`, a run at a time.
    pub fn read_stream(
        &self,
        stream: &SpillStream,
    ) -> Result<impl Iterator<Item = Result<Bytes, ArchiveError>> + use<'_>, ArchiveError> {
        let runs = self.list_runs(stream).map_err(ArchiveError::for_file(&self.directory))?;
        Ok(runs
            .into_iter()
            .rev()
            .map(|run| self.read_run(run).map_err(ArchiveError::for_file(&self.directory))))
    }

    /// Returns the runs of `stream`, newest first. [`Self::read_run`] verifies their headers.
    fn list_runs(&self, stream: &SpillStream) -> io::Result<Vec<Run>> {
        let (mut runs, mut run) = (Vec::new(), stream.last_run);
        while run.length > 0 {
            runs.push(run);
            let mut header = [0; RUN_HEADER_BYTES];
            self.file.read_exact_at(&mut header, run.offset)?;
            let mut fields = &header[..];
            let (offset, length) = (fields.get_u64_le(), fields.get_u32_le());
            if offset.saturating_add(length.into()) > run.offset {
                return Err(io::Error::other("a temporary file has an invalid run header"));
            }
            run = Run { offset, length, checksum: fields.get_u32_le() };
        }
        Ok(runs)
    }

    fn read_run(&self, run: Run) -> io::Result<Bytes> {
        let mut bytes = vec![0; run.length as usize];
        self.file.read_exact_at(&mut bytes, run.offset)?;
        if compute_checksum(&bytes) != run.checksum {
            return Err(io::Error::other("a temporary file failed its checksum"));
        }
        Ok(Bytes::from(bytes).slice(RUN_HEADER_BYTES..))
    }
}

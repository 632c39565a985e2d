//! Overlaps a blocking caller's next direct read with its work on the previous one.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};

use surgepage_format::AlignedBuffer;

use crate::file::{DiskFile, Operation};

/// Reads announced ranges of a file on a thread of its own, which ends with this value.
pub struct ReadAhead {
    file: DiskFile,
    requests: Sender<(u64, AlignedBuffer)>,
    results: Receiver<io::Result<AlignedBuffer>>,
    /// The offset and the length of the read whose result has not been taken.
    started_range: Option<(u64, usize)>,
    spare_buffer: AlignedBuffer,
}

impl ReadAhead {
    /// Starts the thread.
    pub fn new(file: DiskFile) -> io::Result<Self> {
        let ((requests, receiver), (sender, results)) =
            (channel::<(u64, AlignedBuffer)>(), channel());
        let own_file = file.clone();
        std::thread::Builder::new().name("read-ahead".into()).spawn(move || {
            for (offset, mut buffer) in receiver {
                let result = own_file.run_operation(Operation::Read, offset, &mut buffer);
                let _ = sender.send(result.map(|()| buffer));
            }
        })?;
        Ok(Self { file, requests, results, started_range: None, spare_buffer: Default::default() })
    }

    /// Starts to read a range, unless one is started. It must not change before the next
    /// [`Self::read_range`].
    pub fn start_read(&mut self, offset: u64, byte_count: usize) {
        if self.started_range.is_none() {
            if self.spare_buffer.len() != byte_count {
                self.spare_buffer = AlignedBuffer::new(byte_count);
            }
            let buffer = std::mem::take(&mut self.spare_buffer);
            self.requests.send((offset, buffer)).expect("the thread runs");
            self.started_range = Some((offset, byte_count));
        }
    }

    /// Fills `output` from `offset`. A started read of another range is discarded.
    pub fn read_range(&mut self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        if let Some(range) = self.started_range.take() {
            self.spare_buffer = self.results.recv().expect("the thread runs")?;
            if range == (offset, output.len()) {
                output.copy_from_slice(&self.spare_buffer);
                return Ok(());
            }
        }
        self.file.run_operation(Operation::Read, offset, output)
    }
}

#[cfg(test)]
mod tests {
    use surgepage_format::BLOCK_BYTES;

    use super::*;

    #[test]
    fn a_read_gets_its_own_range_whichever_was_announced() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut contents) = (directory.path().join("file"), vec![0; 4 * BLOCK_BYTES]);
        (0..).zip(contents.chunks_mut(BLOCK_BYTES)).for_each(|(index, block)| block.fill(index));
        std::fs::write(&path, &contents).unwrap();
        let mut reader = ReadAhead::new(DiskFile::open(&path).unwrap()).unwrap();
        let ranges = [(0, BLOCK_BYTES), (BLOCK_BYTES, BLOCK_BYTES), (BLOCK_BYTES, 2 * BLOCK_BYTES)];
        for (announced_offset, announced_bytes) in ranges {
            for (offset, byte_count) in ranges {
                let mut output = AlignedBuffer::new(byte_count);
                reader.start_read(announced_offset as u64, announced_bytes);
                reader.read_range(offset as u64, &mut output).unwrap();
                assert_eq!(output[..], contents[offset..][..byte_count]);
            }
        }
    }
}

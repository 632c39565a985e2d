//! Writes history files on a thread of their own, so that disk latency never delays a client.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use surgepage_checker::history::{ChunkEncoder, Header, encode_file_end, encode_file_start};

use crate::error::{IoContext, Result};

const CHUNK_BYTES: usize = 64 << 10;

/// Clients block when this many chunks wait for the disk.
const MAX_QUEUED_CHUNKS: usize = 4096;

/// A history file that is being written.
pub(crate) struct HistoryFile {
    path: PathBuf,
    /// `None` ends the file.
    chunks: SyncSender<Option<Vec<u8>>>,
    writer_thread: JoinHandle<io::Result<()>>,
}

impl HistoryFile {
    pub fn create(path: &Path, header: &Header) -> Result<Self> {
        let mut file = File::create(path).name_operation(format!("create {}", path.display()))?;
        let (chunks, receiver) = sync_channel::<Option<Vec<u8>>>(MAX_QUEUED_CHUNKS);
        let file_start = encode_file_start(header);
        let writer_thread = std::thread::spawn(move || {
            file.write_all(&file_start)?;
            while let Some(chunk) = receiver.recv().map_err(io::Error::other)? {
                file.write_all(&chunk)?;
            }
            file.write_all(&encode_file_end())
        });
        Ok(Self { path: path.to_owned(), chunks, writer_thread })
    }

    pub fn create_recorder(&self) -> Recorder {
        Recorder { encoder: ChunkEncoder::default(), chunks: self.chunks.clone() }
    }

    /// Ends the file after the chunks that recorders have flushed.
    pub fn finish(self) -> Result<()> {
        // Sending fails only after a write error, which the thread returns.
        let _ = self.chunks.send(None);
        let result = self.writer_thread.join().expect("the writer thread does not panic");
        result.name_operation(format!("write {}", self.path.display()))
    }
}

/// One thread's buffer of events for a [`HistoryFile`].
pub(crate) struct Recorder {
    encoder: ChunkEncoder,
    chunks: SyncSender<Option<Vec<u8>>>,
}

impl Recorder {
    pub fn record(&mut self, push_event: impl FnOnce(&mut ChunkEncoder)) {
        push_event(&mut self.encoder);
        if self.encoder.get_pending_bytes() >= CHUNK_BYTES {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        // Sending fails only after a write error, which `HistoryFile::finish` returns.
        let _ = self.chunks.send(Some(self.encoder.take_chunk()));
    }
}

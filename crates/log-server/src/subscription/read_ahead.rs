//! Reads the segments ahead of a cohort, so that the disk works while entries are split and sent.

use surgepage_format::Position;
use surgepage_log::entry::Entry;
use surgepage_log::storage::{ReadError, ReadStart};
use tokio::sync::mpsc;

use crate::LogHandle;

/// Each read has about 1 MiB.
const MAX_BUFFERED_READS: usize = 4;

type ReadResult = Result<Vec<Entry>, ReadError>;

#[derive(Default)]
pub(super) struct SequentialReader {
    /// The end of the entries that were returned last.
    position: Position,
    /// The reads after `position`. Their task ends when this is dropped.
    buffered_reads: Option<mpsc::Receiver<ReadResult>>,
}

impl SequentialReader {
    pub fn has_read_ahead(&self, position: Position) -> bool {
        self.position == position && self.buffered_reads.is_some()
    }

    /// Like [`LogHandle::read_entries`], for the entries that end after `position`.
    pub async fn read_entries(&mut self, handle: &LogHandle, position: Position) -> ReadResult {
        if !self.has_read_ahead(position) {
            self.buffered_reads = is_evicted(handle, position).then(|| {
                let (sender, receiver) = mpsc::channel(MAX_BUFFERED_READS);
                tokio::spawn(read_evicted_entries(handle.clone(), position, sender));
                receiver
            });
        }
        if let Some(mut buffered_reads) = self.buffered_reads.take()
            && let Some(entries) = buffered_reads.recv().await.transpose()?
        {
            self.position = entries.last().map_or(position, |entry| entry.end.position);
            self.buffered_reads = Some(buffered_reads);
            return Ok(entries);
        }
        handle.read_entries(ReadStart::AfterPosition(position)).await
    }
}

fn is_evicted(handle: &LogHandle, position: Position) -> bool {
    position < handle.inspect_replica(|replica| replica.get_log().get_cache_start().position)
}

/// Reads from `position` until an error or the entries in memory.
async fn read_evicted_entries(
    handle: LogHandle,
    mut position: Position,
    results: mpsc::Sender<ReadResult>,
) {
    while is_evicted(&handle, position)
        && let Ok(permit) = results.reserve().await
    {
        let result = handle.read_entries(ReadStart::AfterPosition(position)).await;
        let end = result.iter().flatten().last().map(|entry| entry.end.position);
        permit.send(result);
        let Some(end) = end else { return };
        position = end;
    }
}

//! Captured workloads, for benchmarks and for comparisons with PostgreSQL.
//!
//! A capture is a plain base backup whose `pg_wal` also holds the segments that follow it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use surgepage_format::{
    PAGE_SIZE, Page, PageId, Position, RecordError, RecordFormat, RecordSink, RedoError, Truncation,
};

use crate::bytes::Fields;
use crate::{Lsn, PostgresFormat, RelationFile, WalCutter, WalError, WalIdentity};

/// A capture that cannot be read or replayed.
#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    /// A file cannot be read.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, io::Error),
    /// A directory cannot be listed.
    #[error(transparent)]
    List(#[from] walkdir::Error),
    /// The backup label or the first WAL segment is not what `pg_basebackup` writes.
    #[error("{0} is not part of a valid base backup")]
    InvalidBackup(PathBuf),
    /// The WAL is not valid.
    #[error(transparent)]
    Wal(#[from] WalError),
    /// A record is refused.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// A record fails in redo.
    #[error(transparent)]
    Redo(#[from] RedoError),
}

fn read_file(path: &Path) -> Result<Vec<u8>, CaptureError> {
    fs::read(path).map_err(|error| CaptureError::Read(path.to_owned(), error))
}

/// Reads a capture's WAL as batches, from the start of its backup.
#[derive(Debug)]
pub struct CapturedWal {
    wal_directory: PathBuf,
    identity: WalIdentity,
    cutter: WalCutter,
    /// Ends at the end of a segment. The cutter is at `buffer_offset`.
    buffer: Vec<u8>,
    buffer_offset: usize,
}

impl CapturedWal {
    /// Opens the capture in `directory`.
    pub fn open(directory: &Path) -> Result<Self, CaptureError> {
        let label_path = directory.join("backup_label");
        let label = String::from_utf8_lossy(&read_file(&label_path)?).into_owned();
        let (start, segment_name) =
            parse_backup_label(&label).ok_or(CaptureError::InvalidBackup(label_path))?;
        let wal_directory = directory.join("pg_wal");
        let segment_path = wal_directory.join(segment_name);
        let buffer = read_file(&segment_path)?;
        let identity =
            WalIdentity::from_segment(&buffer).ok_or(CaptureError::InvalidBackup(segment_path))?;
        let buffer_offset = (start.0 % u64::from(identity.segment_bytes)) as usize;
        let cutter = WalCutter::new(identity, start);
        Ok(Self { wal_directory, identity, cutter, buffer, buffer_offset })
    }

    /// Returns the system and timeline of the WAL.
    pub fn get_identity(&self) -> WalIdentity {
        self.identity
    }

    /// Returns the end of the last batch.
    pub fn get_position(&self) -> Position {
        self.cutter.get_position()
    }

    /// Returns the path of the segment that holds `position`.
    pub fn get_segment_path(&self, position: Position) -> PathBuf {
        self.wal_directory.join(self.identity.format_segment_name(position))
    }

    /// Returns the start and bytes of the next batch, as [`WalCutter::cut_batch`] cuts it, or
    /// `None` while the next segment is not written.
    pub fn read_batch(
        &mut self,
        max_batch_bytes: usize,
    ) -> Result<Option<(Position, &[u8])>, CaptureError> {
        let start = self.get_position();
        loop {
            let offset = self.buffer_offset;
            let length = self.cutter.cut_batch(&self.buffer[offset..], max_batch_bytes)?;
            if length > 0 {
                self.buffer_offset += length;
                return Ok(Some((start, &self.buffer[offset..offset + length])));
            }
            let segment_start = start + (self.buffer.len() - offset) as u64;
            let path = self.get_segment_path(segment_start);
            let segment = if path.exists() { read_file(&path)? } else { Vec::new() };
            // A preallocated or recycled segment has an earlier page address.
            if segment.read_array(8).map_or(0, u64::from_le_bytes) < segment_start.0 {
                return Ok(None);
            }
            self.buffer.drain(..offset);
            self.buffer_offset = 0;
            self.buffer.extend(segment);
        }
    }
}

/// Returns the backup's start, and the name of the segment that holds it.
fn parse_backup_label(label: &str) -> Option<(Position, &str)> {
    let (lsn, remainder) = label.strip_prefix("START WAL LOCATION: ")?.split_once(" (file ")?;
    Some((lsn.parse::<Lsn>().ok()?.0, remainder.split_once(')')?.0))
}

/// A whole database in memory, to which records are applied at once.
#[derive(Clone, Debug, Default)]
pub struct PageSet {
    /// The pages that exist.
    pub pages: BTreeMap<PageId, Box<Page>>,
    first_error: Option<RedoError>,
}

impl PageSet {
    /// Reads the relation files in `data_directory`.
    pub fn read_directory(data_directory: &Path) -> Result<Self, CaptureError> {
        let mut pages = BTreeMap::new();
        for entry in walkdir::WalkDir::new(data_directory).follow_links(true) {
            let path = entry?.into_path();
            let relative_path = path.strip_prefix(data_directory).ok().and_then(Path::to_str);
            if let Some((file, first_block)) = relative_path.and_then(RelationFile::parse_path) {
                for (page, block) in read_file(&path)?.as_chunks().0.iter().zip(first_block..) {
                    pages.insert(file.get_page_id(block), Box::new(*page));
                }
            }
        }
        Ok(Self { pages, first_error: None })
    }

    /// Applies `batch`, which begins at `start`.
    pub fn apply_batch(&mut self, start: Position, batch: &[u8]) -> Result<(), CaptureError> {
        PostgresFormat.split_batch(start, batch, self)?;
        self.first_error.take().map_or(Ok(()), |error| Err(error.into()))
    }
}

impl RecordSink for PageSet {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let page = self.pages.entry(page_id).or_insert_with(|| Box::new([0; PAGE_SIZE]));
        let payload = payload_parts.concat();
        if let Err(error) = PostgresFormat.apply_record(page_id, position, &payload, page) {
            self.first_error.get_or_insert(error);
        }
    }

    fn push_truncation(&mut self, _position: Position, truncation: Truncation) {
        let first = PageId { file: truncation.first_file, block: 0 };
        let last = PageId { file: truncation.last_file, block: u32::MAX };
        let removed = self.pages.extract_if(first..=last, |&id, _| truncation.removes_page(id));
        removed.for_each(drop);
    }
}

//! Captured PostgreSQL WAL as the log of a run, in place of generated records.
//!
//! The base backup's pages are preloaded below the backup's start, and one writer then appends the
//! WAL at the workload's rates. The rest of the crate names pages by one block number, which
//! [`PageNumbering`] maps to relations.

mod check;
mod numbering;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use surgepage_client::{Bytes, Writer};
use surgepage_config::ClusterConfig;
use surgepage_format::{Position, RecordFormat};
use surgepage_postgres::capture::{CaptureError, CapturedWal, PageSet};
use surgepage_postgres::{Lsn, PostgresFormat, encode_import_record};

use self::numbering::{PageNumbering, RecordCounts};
use crate::error::Result;
use crate::{BenchError, Workload};

/// Poisson arrivals can offer more than the mean, so this much more WAL is required.
const WAL_MARGIN: f64 = 1.02;
/// This much more is read if it exists, for short runs, whose offers vary more.
const SPARE_WAL_BYTES: usize = 16 << 20;
const MAX_PRELOAD_BATCH_BYTES: u64 = 1 << 20;

/// A capture in memory.
pub(crate) struct Capture {
    pub numbering: PageNumbering,
    /// Where `preload_batches` start. They end at `wal_start`.
    log_start: Position,
    preload_batches: Vec<Bytes>,
    wal_start: Position,
    wal: Bytes,
    /// The offsets in `wal` at which a batch may start or end.
    record_boundaries: Vec<usize>,
    /// Every client knows it at once, as the backends of a primary do.
    saved_position: AtomicU64,
}

impl Capture {
    /// Reads as much of the capture in `directory` as the scaled `workload` needs, and gives the
    /// workload the capture's page count and a single writer.
    pub fn load(directory: &Path, workload: &mut Workload) -> Result<Self> {
        let required_bytes = (estimate_log_bytes(workload) * WAL_MARGIN) as usize;
        let batch_bytes = (workload.max_apply_lag.as_u64() / 16).min(MAX_PRELOAD_BATCH_BYTES);
        let mut capture =
            Self::read_files(directory, required_bytes + SPARE_WAL_BYTES, batch_bytes as usize)
                .map_err(|error| BenchError::invalid_file(directory, error))?;
        let preload_bytes = capture.preload_batches.iter().map(|batch| batch.len() as u64).sum();
        let reason = if capture.wal.len() < required_bytes {
            let wal_bytes = capture.wal.len();
            format!("the workload needs {required_bytes} bytes of WAL, but it has {wal_bytes}")
        } else if !(1..=capture.wal_start.0).contains(&preload_bytes) {
            let start = Lsn(capture.wal_start);
            format!("its {preload_bytes} bytes of pages and initial WAL must fit below LSN {start}")
        } else {
            capture.log_start = Position(capture.wal_start.0 - preload_bytes);
            workload.pages = capture.numbering.count_preloaded_pages();
            workload.writers = Some(1);
            return Ok(capture);
        };
        Err(BenchError::invalid_file(directory, reason))
    }

    fn read_files(
        directory: &Path,
        wal_bytes: usize,
        preload_batch_bytes: usize,
    ) -> Result<Self, CaptureError> {
        let mut reader = CapturedWal::open(directory)?;
        let initial_batches = read_first_segment(&mut reader, preload_batch_bytes)?;
        let wal_start = reader.get_position();
        let (mut wal, mut record_boundaries) = (Vec::new(), vec![0]);
        let mut record_counts = RecordCounts::default();
        while wal.len() < wal_bytes
            && let Some((start, record)) = reader.read_batch(0)?
        {
            PostgresFormat.split_batch(start, record, &mut record_counts)?;
            wal.extend_from_slice(record);
            record_boundaries.push(wal.len());
        }
        let backup = PageSet::read_directory(directory)?;
        Ok(Self {
            numbering: PageNumbering::new(&backup, &record_counts),
            log_start: wal_start,
            preload_batches: [encode_backup(backup, preload_batch_bytes), initial_batches].concat(),
            wal_start,
            wal: wal.into(),
            record_boundaries,
            saved_position: wal_start.0.into(),
        })
    }

    pub fn configure_cluster(&self, config: &mut ClusterConfig) {
        config.record_format = "postgres".to_owned();
        config.start_position = self.log_start;
    }

    /// Saves the backup's pages.
    pub async fn preload_pages(&self, writer: Writer) -> Result<()> {
        for batch in &self.preload_batches {
            writer.append(batch.clone()).await?;
        }
        Ok(writer.close().await?)
    }

    /// Returns the records that end after the first `start_offset` bytes of WAL and within the
    /// first `end_offset`, and their count.
    pub fn get_records(&self, start_offset: u64, end_offset: u64) -> (&[u8], usize) {
        let [first, last] = [start_offset, end_offset].map(|offset| {
            self.record_boundaries.partition_point(|&boundary| boundary as u64 <= offset) - 1
        });
        (&self.wal[self.record_boundaries[first]..self.record_boundaries[last]], last - first)
    }

    pub fn get_saved_position(&self) -> Position {
        Position(self.saved_position.load(Relaxed))
    }

    pub fn set_saved_position(&self, position: Position) {
        self.saved_position.store(position.0, Relaxed);
    }
}

/// Reads the WAL to the end of its first segment, for the preload. A backup ends with a segment
/// switch, whose padding would take the place of records in the first phase.
fn read_first_segment(
    reader: &mut CapturedWal,
    batch_bytes: usize,
) -> Result<Vec<Bytes>, CaptureError> {
    let end = reader.get_position().0.next_multiple_of(reader.get_identity().segment_bytes.into());
    let mut batches = Vec::new();
    while reader.get_position().0 < end
        && let Some((_, batch)) = reader.read_batch(batch_bytes)?
    {
        batches.push(Bytes::copy_from_slice(batch));
    }
    Ok(batches)
}

/// Encodes the pages of `backup` as batches of about `batch_bytes`.
fn encode_backup(backup: PageSet, batch_bytes: usize) -> Vec<Bytes> {
    let (mut batches, mut batch) = (Vec::new(), Vec::new());
    let mut pages = backup.pages.into_iter().peekable();
    while let Some((page_id, page)) = pages.next() {
        encode_import_record(&mut batch, page_id, &page);
        if batch.len() >= batch_bytes || pages.peek().is_none() {
            batches.push(std::mem::take(&mut batch).into());
        }
    }
    batches
}

/// Returns the mean of the log bytes that `workload` offers.
fn estimate_log_bytes(workload: &Workload) -> f64 {
    let (mut previous_rate, mut total) = (0.0, 0.0);
    for phase in &workload.phases {
        let ramp_bytes = (previous_rate - phase.log_rate) / 2.0 * phase.ramp.as_secs_f64();
        total += phase.log_rate * phase.duration.as_secs_f64() + ramp_bytes;
        previous_rate = phase.log_rate;
    }
    total
}

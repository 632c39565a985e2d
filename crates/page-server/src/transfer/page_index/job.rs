//! Builds consecutive runs of one level, within a reservation of memory.

use surgepage_archive::{
    Archive, ArchiveError, IndexOptions, IndexWriter, ReaderOptions, RunName, SegmentRange,
    get_level_bytes,
};
use tokio::sync::watch;

use super::rotation::Rotation;
use crate::memory::make_room;
use crate::server::Server;

/// A server runs one more job of level 0 for this much memory of its stores, so that the requests of
/// one overlap the computation of the others. It runs half as many merges of level 1.
const STORE_BYTES_PER_SLOT: u64 = 256 << 20;
const MAX_SLOT_COUNT: usize = 4;

/// The peak memory of a job for each byte of its log, up to the size of a run of level 0.
const MEMORY_PER_LOG_BYTE: u64 = 4;

/// What a job on a server with all slots takes in addition, for more requests in flight.
const PARALLEL_REQUEST_BYTES: u64 = 32 << 20;

/// The cache for the blocks that hold start pages and truncations.
const CACHE_BYTES: u64 = 12 << 20;

/// The ranges that a job has tried, each with its run or its error.
pub(super) type JobResult = Vec<(SegmentRange, Result<RunName, ArchiveError>)>;

#[derive(Clone)]
pub(super) struct Job {
    pub level: usize,
    pub ranges: Vec<SegmentRange>,
    pub rotation: Rotation,
    pub is_compressed: bool,
}

/// Returns how many jobs of `level` the server runs at once.
pub(super) fn count_job_slots(server: &Server, level: usize) -> usize {
    let store_bytes = server.memory.store_bytes * server.workers.len() as u64;
    (MAX_SLOT_COUNT.min((store_bytes / STORE_BYTES_PER_SLOT) as usize) >> level).max(1)
}

impl Job {
    /// Builds runs up to the first failure or the rotation's end. Without enough memory, it builds none.
    pub async fn build_runs(
        &self,
        server: &Server,
        archive: Archive,
        is_paused: watch::Receiver<bool>,
    ) -> JobResult {
        let log_bytes: u64 =
            self.ranges.iter().map(|range| range.end.bytes_since(range.start)).sum();
        let is_parallel =
            count_job_slots(server, 0) == MAX_SLOT_COUNT && log_bytes >= get_level_bytes(0);
        let memory_bytes = MEMORY_PER_LOG_BYTE * log_bytes.min(get_level_bytes(0))
            + if is_parallel { PARALLEL_REQUEST_BYTES } else { 0 };
        if !make_room(&server.own_config, memory_bytes).await.unwrap_or(false) {
            tracing::warn!(memory_bytes, "memory_limit leaves no room to index the archive");
            return Vec::new();
        }
        let (runs_in_flight, segments_in_flight, uploads_in_flight) =
            if is_parallel { (16, 3, 4) } else { (4, 1, 2) };
        let (format, cache_bytes) = (server.format.clone(), CACHE_BYTES);
        let reader_options =
            ReaderOptions { format, cache_bytes, runs_in_flight, segments_in_flight };
        let options = IndexOptions {
            is_compressed: self.is_compressed,
            uploads_in_flight,
            ..IndexOptions::default()
        };
        let (mut writer, mut results) =
            (IndexWriter::new(archive, reader_options, options), JobResult::new());
        for &range in &self.ranges {
            let result = writer.build_run(range, is_paused.clone()).await;
            let is_last = result.is_err() || self.rotation.has_ended();
            results.push((range, result));
            if is_last {
                break;
            }
        }
        results
    }
}

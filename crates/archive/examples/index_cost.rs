//! Measures the CPU time of each level of the page index, on one thread.
//!
//! Usage: `index_cost DIRECTORY LOG_MIB PAGE_COUNT`. The log resembles that of month-end.toml.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use surgepage_archive::{
    Archive, IndexOptions, IndexPlan, IndexWriter, LogUploader, ReaderOptions, SegmentRange,
    get_level_bytes,
};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::native::{NativeFormat, Operation, encode_record};
use surgepage_format::{PageId, Position, mix_bits};

const WRITER_COUNT: u64 = 48;
const RECORDS_PER_NEW_PAGE: u64 = 70;

/// Returns the block of the record `index`: one of four hot ones, a new one, or one by Zipf's law.
fn select_block(index: u64, page_count: u64) -> u32 {
    let random = mix_bits(index);
    let fraction = (random >> 32) as f64 / f64::from(u32::MAX);
    let rank = match random % 50 {
        0 => page_count + (random >> 8) % 4,
        1..=20 => {
            let row = index * 2 / 5 / RECORDS_PER_NEW_PAGE / WRITER_COUNT;
            return (page_count + row * WRITER_COUNT + (random >> 8) % WRITER_COUNT) as u32;
        }
        _ => (page_count as f64).powf(fraction) as u64,
    };
    (mix_bits(rank) % page_count) as u32
}

async fn upload_log(archive: &Archive, log_bytes: u64, page_count: u64) -> Result<()> {
    let (mut uploader, mut indexes) = (LogUploader::new(archive.clone(), Position(0)), 0..);
    let (mut batch, mut end) = (Vec::new(), Position(0));
    while end.0 < log_bytes {
        let mut segment = uploader.start_segment();
        while segment.get_end().bytes_since(end) < surgepage_archive::SEGMENT_BYTES {
            batch.clear();
            for index in indexes.by_ref().take(100) {
                let words: [_; 22] = std::array::from_fn(|word| mix_bits(index << 5 | word as u64));
                let bytes = words.map(u64::to_le_bytes);
                let value = &bytes.as_flattened()[..29 + words[21] as usize % 141];
                let operation = Operation::InsertOrSplit { key: mix_bits(!index), value };
                encode_record(
                    &mut batch,
                    PageId::new(1, select_block(index, page_count)),
                    operation,
                )?;
            }
            segment.push_batch(&batch);
        }
        end = segment.get_end();
        uploader.submit_segment(segment).await?;
    }
    Ok(uploader.finish().await.map(drop)?)
}

fn read_cpu_seconds() -> Result<f64> {
    Ok(Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64())
}

/// Builds the runs of `jobs`, prints their cost, and deletes their inputs.
async fn measure_level(
    archive: &Archive,
    jobs: &[&[SegmentRange]],
    log: SegmentRange,
) -> Result<()> {
    let counters = archive.get_read_counters();
    counters.request_count.store(0, Relaxed);
    counters.byte_count.store(0, Relaxed);
    let (start_time, start_cpu_seconds) = (Instant::now(), read_cpu_seconds()?);
    for ranges in jobs {
        let format = Arc::new(NativeFormat::default());
        let reader_options = ReaderOptions {
            format,
            cache_bytes: 12 << 20,
            runs_in_flight: 16,
            segments_in_flight: 3,
        };
        let is_compressed = ranges.len() == 1;
        let options = IndexOptions { is_compressed, ..IndexOptions::default() };
        let mut writer = IndexWriter::new(archive.clone(), reader_options, options);
        for range in *ranges {
            writer.build_run(*range, tokio::sync::watch::channel(false).1).await?;
        }
    }
    let gigabytes = log.end.0 as f64 / 1e9;
    println!(
        "runs of {} MiB: {:.2} CPU s/GB, {:.2} s/GB, {:.0} reads/GB, {:.2} GB read/GB",
        jobs[0][0].end.0 >> 20,
        (read_cpu_seconds()? - start_cpu_seconds) / gigabytes,
        start_time.elapsed().as_secs_f64() / gigabytes,
        counters.request_count.load(Relaxed) as f64 / gigabytes,
        counters.byte_count.load(Relaxed) as f64 / 1e9 / gigabytes,
    );
    Ok(archive
        .delete_runs(&IndexPlan::new(archive.list_runs().await?, log).superseded_runs)
        .await?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    // A page server has the same setting.
    surgepage_disk::limit_heap_retention(3 << 19);
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().context("DIRECTORY is missing")?)?;
    let mut parse_count =
        || anyhow::Ok(arguments.next().context("a count is missing")?.parse::<u64>()?);
    let (log_bytes, page_count) = (parse_count()? << 20, parse_count()?);
    let config = ClusterConfig {
        cluster_id: uuid::Uuid::new_v4(),
        archive: Some(ArchiveConfig::for_directory(&directory.path().canonicalize()?)),
        ..ClusterConfig::default()
    };
    let archive = Archive::open_or_create(&config).await?;
    upload_log(&archive, log_bytes, page_count).await?;
    let log = SegmentRange { start: Position(0), end: Position(log_bytes) };
    for level in (0..).take_while(|level| get_level_bytes(*level) / 16 < log_bytes) {
        let run_bytes = get_level_bytes(level).min(log_bytes);
        let starts = (0..log_bytes / run_bytes).map(|index| Position(index * run_bytes));
        let ranges =
            Vec::from_iter(starts.map(|start| SegmentRange { start, end: start + run_bytes }));
        measure_level(
            &archive,
            &Vec::from_iter(ranges.chunks(if level == 0 { 8 } else { 1 })),
            log,
        )
        .await?;
    }
    Ok(())
}

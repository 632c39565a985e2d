//! Measures what one worker reads from the archive to rebuild its shards, with and without the
//! by-shard log, and checks that both give the same pages.
//!
//! Usage: `rebuild_reads DIRECTORY SHARD_COUNT WORKER_COUNT CHUNK_COUNT`. Shards have two copies.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use surgepage_archive::{
    Archive, LogUploader, ReconstructOptions, StoredPage, compute_chunk_bytes,
};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::native::{NativeFormat, Operation, encode_record};
use surgepage_format::{PageId, Position, mix_bits};
use surgepage_protocol::shard::{ShardId, ShardSet};

/// The pages of 3 TB.
const PAGE_COUNT: u64 = 366_000_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().context("DIRECTORY is missing")?)?;
    let mut parse_count =
        || anyhow::Ok(arguments.next().context("a count is missing")?.parse::<u32>()?);
    let (shard_count, worker_count, chunk_count) = (parse_count()?, parse_count()?, parse_count()?);
    let config = ClusterConfig {
        cluster_id: uuid::Uuid::new_v4(),
        shard_count,
        archive: Some(ArchiveConfig::for_directory(&directory.path().canonicalize()?)),
        ..ClusterConfig::default()
    };
    let options = ReconstructOptions {
        format: Arc::new(NativeFormat::default()),
        scratch_directory: directory.path().to_owned(),
        memory_limit_bytes: 32 << 20,
    };
    let shards = (1..=(2 * shard_count).div_ceil(worker_count))
        .map(|index| ShardId(mix_bits(index.into()) as u32 % shard_count));
    let (archive, shards) = (Archive::open_or_create(&config).await?, ShardSet(shards.collect()));
    let end = Position(u64::from(chunk_count) * compute_chunk_bytes(shard_count));
    let own_bytes = upload_log(&archive, shard_count, &shards, end).await?;
    println!("{end} bytes of log, {own_bytes} of them on the worker's {} shards", shards.0.len());
    let rebuild = async |source: &str| {
        let counters = archive.get_read_counters();
        let counters = [&counters.byte_count, &counters.request_count];
        counters.iter().for_each(|counter| counter.store(0, Relaxed));
        let pages = read_pages(&archive, &shards, end, options.clone()).await?;
        let [byte_count, request_count] = counters.map(|counter| counter.load(Relaxed));
        let ratio = byte_count as f64 / own_bytes as f64;
        println!(
            "{source}: {byte_count} bytes in {request_count} reads, {ratio:.2} times its share"
        );
        anyhow::Ok(pages)
    };
    let expected_pages = rebuild("segments").await?;
    let start_time = Instant::now();
    for chunk in 0..chunk_count {
        archive.write_shard_log(chunk.into(), &options).await?;
    }
    println!("sorted at {:.0} MB/s", end.0 as f64 / 1e6 / start_time.elapsed().as_secs_f64());
    ensure!(rebuild("by shard").await? == expected_pages, "the pages differ");
    Ok(())
}

/// Archives records of about 130 bytes up to `end`, and returns the bytes of those on `shards`.
async fn upload_log(
    archive: &Archive,
    shard_count: u32,
    shards: &ShardSet,
    end: Position,
) -> Result<u64> {
    let mut uploader = LogUploader::new(archive.clone(), Position(0));
    let (mut keys, mut own_bytes) = ((1..).map(mix_bits), 0);
    while uploader.start_segment().get_end() < end {
        let mut segment = uploader.start_segment();
        while !segment.is_full() {
            let mut batch = Vec::new();
            for key in keys.by_ref().take(224) {
                let (offset, page_id) = (batch.len(), PageId::new(1, (key % PAGE_COUNT) as u32));
                let data = &[key as u8; 105];
                encode_record(
                    &mut batch,
                    page_id,
                    Operation::Write { offset: (key >> 52) as u16, data },
                )?;
                if shards.0.contains(&ShardId::for_page(page_id, shard_count)) {
                    own_bytes += (batch.len() - offset) as u64;
                }
            }
            segment.push_batch(&batch);
        }
        uploader.submit_segment(segment).await?;
    }
    uploader.finish().await?;
    Ok(own_bytes)
}

async fn read_pages(
    archive: &Archive,
    shards: &ShardSet,
    position: Position,
    options: ReconstructOptions,
) -> Result<Vec<StoredPage>> {
    let reconstruction = archive.reconstruct_pages(shards, position, options).await?;
    let mut all_pages = Vec::new();
    for &shard in &shards.0 {
        let mut next_page = Some(PageId::default());
        while let Some(first_page) = next_page {
            let pages;
            (pages, next_page) = reconstruction.read_pages(shard, first_page).await?;
            all_pages.extend(pages);
        }
    }
    Ok(all_pages)
}

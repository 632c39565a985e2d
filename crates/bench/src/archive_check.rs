//! Checks the archive from outside the cluster: its log, and a sample of restored pages.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::{Archive, ArchiveError, IndexPlan, ReconstructOptions, SegmentRange};
use surgepage_checker::generator::Random;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::native::NativeFormat;
use surgepage_format::{PageId, Position, RecordFormat};
use surgepage_postgres::PostgresFormat;
use surgepage_protocol::shard::{ShardId, ShardSet};
use tokio::time::sleep;

use crate::load::RunContext;
use crate::monitor::IndexProgress;

/// All saved log must be in the archive this long after the last phase.
pub(crate) const MAX_ARCHIVE_DELAY: Duration = Duration::from_secs(10);

/// How long a late archive is awaited, so that its delay is measured and its pages are checked.
pub(crate) const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MIN_SAMPLE_PAGES: usize = 1024;
const MAX_SAMPLE_PAGES: usize = 4096;
const PAGES_PER_REQUEST: usize = 128;
const RESTORE_MEMORY_BYTES: usize = 128 << 20;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Waits until the archive has all of the log from `start` to `end`, at most until `deadline`.
/// Returns the time at which it was first seen without a gap.
pub(crate) async fn wait_until_archived(
    config: &ClusterConfig,
    start: Position,
    end: Position,
    deadline: Instant,
) -> Result<Instant> {
    let (archive, archived_time) = loop {
        // Opening it again notices an archive that has been deleted.
        let archive = Archive::open(config).await?;
        let archived = archive.find_log_end().await?;
        if archived >= end {
            break (archive, Instant::now());
        } else if Instant::now() >= deadline {
            return Err(ArchiveError::NotYetArchived { requested: end, archived }.into());
        }
        sleep(POLL_INTERVAL).await
    };
    let range = archive.find_restorable_range().await?;
    match range.oldest {
        Some(oldest) if oldest <= start && range.newest >= end => Ok(archived_time),
        Some(oldest) => {
            let newest = range.newest;
            Err(format!("it restores {oldest} to {newest}, but the run wrote {start} to {end}")
                .into())
        }
        None => Err("it can restore no position".into()),
    }
}

/// Returns how much of the log up to `saved` the index of `archive` holds.
pub(crate) async fn read_index_progress(
    archive: &Archive,
    saved: Position,
) -> Result<IndexProgress> {
    let (start, runs) = tokio::try_join!(archive.read_log_start(), archive.list_runs())?;
    let plan = IndexPlan::new(runs, SegmentRange { start, end: saved });
    let position = plan.list_unindexed_ranges().next().map_or(saved, |range| range.start);
    Ok(IndexProgress { position, unindexed_bytes: plan.count_unindexed_bytes() })
}

/// Restores a sample of blocks `0..block_count` at `position`, and compares it with the cluster's
/// pages, which the checker verifies. Returns the counts of all pages and of the wrong ones.
pub(crate) async fn check_restored_sample(
    run: &RunContext,
    client: &Client,
    block_count: u32,
    position: Position,
    scratch_directory: &Path,
) -> Result<(u64, u64)> {
    let (shards, page_ids) = select_sample(run, block_count);
    let mut unmatched_pages = BTreeMap::new();
    for page_ids in page_ids.chunks(PAGES_PER_REQUEST) {
        unmatched_pages.extend(page_ids.iter().zip(client.get_pages(page_ids, position).await?));
    }
    wait_until_archived(&run.config, position, position, Instant::now() + ARCHIVE_TIMEOUT).await?;
    let format: Arc<dyn RecordFormat> = match run.capture {
        Some(_) => Arc::new(PostgresFormat),
        None => Arc::new(NativeFormat { allows_compute: true }),
    };
    let options = ReconstructOptions {
        format: format.clone(),
        scratch_directory: scratch_directory.to_owned(),
        memory_limit_bytes: RESTORE_MEMORY_BYTES,
    };
    let archive = Archive::open(&run.config).await?;
    let reconstruction = archive.reconstruct_pages(&shards, position, options).await?;
    let mut wrong_count = 0;
    for shard in shards.0 {
        let mut next_page = Some(PageId::new(0, 0));
        while let Some(first_page) = next_page {
            let pages;
            (pages, next_page) = reconstruction.read_pages(shard, first_page).await?;
            for page in pages {
                let Some(expected) = unmatched_pages.remove(&page.page_id) else { continue };
                let is_equal = page.image.zip(expected).is_some_and(|(mut image, expected)| {
                    format.finish_page(page.page_id, &mut image);
                    image[..] == expected[..]
                });
                wrong_count += usize::from(!is_equal);
            }
        }
    }
    let missing_count = unmatched_pages.values().flatten().count();
    Ok((page_ids.len() as u64, (wrong_count + missing_count) as u64))
}

/// Selects the shards of a hot page, of the last page and of random pages, and pages in them.
fn select_sample(run: &RunContext, block_count: u32) -> (ShardSet, Vec<PageId>) {
    let random = &mut Random::new(run.workload.seed);
    let shard_pages = block_count.div_ceil(run.config.shard_count) as usize;
    let mut blocks = vec![run.generator.draw_hot_block(0, random), block_count - 1];
    blocks.extend(
        (0..MIN_SAMPLE_PAGES.div_ceil(shard_pages)).map(|_| random.draw_below(block_count)),
    );
    let get_shard = |block| ShardId::for_page(run.get_page_id(block), run.config.shard_count);
    let shards = ShardSet(blocks.iter().copied().map(get_shard).collect());
    let candidates: Vec<u32> =
        (0..block_count).filter(|block| shards.0.contains(&get_shard(*block))).collect();
    let step = candidates.len().div_ceil(MAX_SAMPLE_PAGES);
    let blocks = candidates.into_iter().step_by(step).chain(blocks);
    let mut page_ids: Vec<PageId> = blocks.map(|block| run.get_page_id(block)).collect();
    page_ids.sort_unstable();
    page_ids.dedup();
    (shards, page_ids)
}

//! The limits on new pages, through the leader's API.

use std::time::Duration;

use surgepage_controller::pushback::{BatchSize, WriteLimiter};
use surgepage_format::{PageId, Position, RecordSink};
use surgepage_protocol::control::progress::{MemoryHeadroom, ReportProgress};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardCopies, ShardId, ShardMap};
use surgepage_protocol::{ServerId, WorkerId};

const SHARD_COUNT: u32 = 64;
const FREE_BYTES: u64 = 8 << 20;

/// What the leader charges for the first page of a stripe, and its part in the index.
const STRIPE_BYTES: u64 = 560;
const STRIPE_INDEX_BYTES: u64 = 400;

/// Each server has one shard.
fn build_map() -> ShardMap {
    let shards = (0..SHARD_COUNT).map(|index| ShardCopies {
        serving: vec![WorkerId { server: ServerId(index), index: 0 }],
        ..ShardCopies::default()
    });
    ShardMap { shards: shards.collect(), ..ShardMap::default() }
}

fn create_limiter(map: &ShardMap) -> WriteLimiter<()> {
    WriteLimiter::new(Duration::ZERO, Position(0)..Position(0), 1 << 40, map)
}

fn create_limiter_with_reports() -> WriteLimiter<()> {
    let (map, bytes) = (build_map(), FREE_BYTES * u64::from(SHARD_COUNT));
    let headroom = MemoryHeadroom { free_bytes: bytes, index_bytes: bytes, reserve_bytes: bytes };
    let mut limiter = create_limiter(&map);
    for copies in &map.shards {
        let (worker, memory_headroom) = (copies.serving[0], Some(headroom.into()));
        let report =
            ReportProgress { worker, is_serving: true, memory_headroom, ..Default::default() };
        limiter.handle_report(Duration::ZERO, Position(0), &report);
    }
    limiter
}

/// Returns the first page of every stripe, or of those in one shard.
fn list_new_stripes(is_skewed: bool) -> impl Iterator<Item = PageId> {
    let page_ids = (0..).map(|stripe| PageId::new(1, stripe * STRIPE_PAGES));
    page_ids.filter(move |id| !is_skewed || ShardId::for_page(*id, SHARD_COUNT) == ShardId(0))
}

/// Returns the memory of the one-page batches that are admitted without a further report.
fn measure_admitted_bytes(mut limiter: WriteLimiter<()>, is_skewed: bool) -> u64 {
    let batches = (1..2_000_000).zip(list_new_stripes(is_skewed)).take_while(|&(end, page_id)| {
        let is_admitted = limiter.try_admit(Duration::ZERO, Position(end - 1), 1);
        limiter.get_index_growth_mut().push_record(page_id, Position(end), &[]);
        limiter.get_index_growth_mut().finish_batch(Some(Position(end)));
        is_admitted
    });
    batches.count() as u64 * STRIPE_BYTES
}

#[test]
fn small_batches_in_one_shard_get_only_the_memory_of_its_worker() {
    let skewed_bytes = measure_admitted_bytes(create_limiter_with_reports(), true);
    assert!((FREE_BYTES..FREE_BYTES + (1 << 20)).contains(&skewed_bytes), "{skewed_bytes}");
    let even_bytes = measure_admitted_bytes(create_limiter_with_reports(), false);
    assert!(even_bytes > FREE_BYTES * u64::from(SHARD_COUNT) / 10 * 9, "{even_bytes}");
}

#[test]
fn large_batch_in_one_shard_must_fit_in_its_worker() {
    let stripe_count = FREE_BYTES / STRIPE_INDEX_BYTES * 5 / 4;
    for is_skewed in [false, true] {
        let mut limiter = create_limiter_with_reports();
        let byte_count = 13 * stripe_count;
        assert!(limiter.may_fill_index(byte_count));
        let mut estimator = limiter.create_index_estimator();
        for page_id in list_new_stripes(is_skewed).take(stripe_count as usize) {
            estimator.push_record(page_id, Position(1), &[]);
        }
        let size = BatchSize { byte_count, index_bytes: estimator.get_peak_bytes() };
        drop(estimator);
        assert_eq!(limiter.try_admit(Duration::ZERO, Position(0), size), !is_skewed);
    }
}

#[test]
fn configured_memory_limits_new_pages_before_the_first_report() {
    for has_map in [false, true] {
        let mut limiter = create_limiter(&if has_map { build_map() } else { ShardMap::default() });
        limiter.set_configured_memory([4 * FREE_BYTES, 1 << 40]);
        limiter.set_shard_map(Duration::ZERO, &build_map());
        let byte_count = measure_admitted_bytes(limiter, true);
        assert!((FREE_BYTES..FREE_BYTES + (1 << 20)).contains(&byte_count), "{byte_count}");
    }
}

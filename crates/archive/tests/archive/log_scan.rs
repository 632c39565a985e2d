//! Reads of log that no run holds: concurrent ones share a pass, and later ones continue a version.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::{Either, select, try_join_all};
use surgepage_archive::{PageReader, ReaderOptions};
use surgepage_format::native::{NativeFormat, Operation};
use surgepage_format::{PageId, mix_bits};
use surgepage_protocol::page_interval::PageContent;

use crate::fixture::{Fixture, Pages};
use crate::page_reader::build_reader_options;

const SEGMENT_COUNT: usize = 6;

/// A segment of this many records is a group by itself, and exceeds the cache.
const SEGMENT_LENGTH: usize = 1100;
const RECORD_COUNT: usize = SEGMENT_COUNT * SEGMENT_LENGTH;
const PAGE_COUNT: u32 = 128;

async fn create_fixture() -> Result<(Fixture, PageReader)> {
    let mut fixture = Fixture::create().await?;
    let values = Vec::from_iter((0..=255).map(|byte| [byte; 4000]));
    fixture.set_operations((0..RECORD_COUNT).map(|index| {
        let key = mix_bits(index as u64);
        let (offset, data) = ((key >> 32) as u16 % 4000, &values[index % 256][..]);
        let operation = if index % 499 == 498 {
            Operation::Truncate
        } else {
            Operation::Write { offset, data }
        };
        (PageId::new(1, key as u32 % PAGE_COUNT), operation)
    }));
    fixture.upload_log(0..RECORD_COUNT, SEGMENT_LENGTH).await?;
    let options = build_reader_options(Arc::new(NativeFormat::default()));
    let reader = PageReader::new(
        fixture.archive.clone(),
        ReaderOptions { segments_in_flight: 1, ..options },
    );
    Ok((fixture, reader))
}

/// Returns how many segments have been downloaded since the last call.
fn take_download_count(fixture: &Fixture) -> u64 {
    fixture.archive.get_read_counters().request_count.swap(0, Relaxed)
}

async fn assert_page_matches(
    (fixture, reader): &(Fixture, PageReader),
    block: u32,
    (record_count, expected): &(usize, Pages),
) -> Result<()> {
    let page_id = PageId::new(1, block);
    let content = reader.read_page(page_id, fixture.get_position(*record_count), &[]).await?;
    let expected = expected.get(&page_id).cloned().map_or(PageContent::Absent, PageContent::Image);
    assert!(content == expected, "page {page_id} differs after {record_count} records");
    Ok(())
}

fn compute_state(fixture: &Fixture, record_count: usize) -> (usize, Pages) {
    (record_count, fixture.compute_pages(record_count))
}

#[tokio::test]
async fn reads_that_arrive_during_a_scan_share_the_next_one() -> Result<()> {
    let setup = create_fixture().await?;
    let states = [0, 37, 211, 499].map(|count| compute_state(&setup.0, RECORD_COUNT - count));
    let request_count = &setup.0.archive.get_read_counters().request_count;
    take_download_count(&setup.0);
    let reads = (0..PAGE_COUNT).map(async |block| {
        // Some reads arrive after each download.
        while request_count.load(Relaxed) < u64::from(block) % SEGMENT_COUNT as u64 {
            tokio::task::yield_now().await;
        }
        assert_page_matches(&setup, block, &states[block as usize / 32]).await
    });
    try_join_all(reads).await?;
    let download_count = take_download_count(&setup.0);
    assert!(download_count <= 4 * SEGMENT_COUNT as u64, "{download_count} downloads");
    Ok(())
}

#[tokio::test]
async fn read_continues_from_the_newest_cached_version_before_its_position() -> Result<()> {
    let setup = create_fixture().await?;
    assert_page_matches(&setup, 0, &compute_state(&setup.0, 2500)).await?;
    // Each step has its record count, and the segments after the previous version.
    for (record_count, expected_count) in [(5000, 3), (2600, 1), (6000, 2), (1, 1), (6100, 1)] {
        take_download_count(&setup.0);
        assert_page_matches(&setup, 0, &compute_state(&setup.0, record_count)).await?;
        assert_eq!(take_download_count(&setup.0), expected_count, "for {record_count} records");
    }
    Ok(())
}

#[tokio::test]
async fn short_scan_overtakes_a_long_one_and_a_cancelled_one_stops_no_other() -> Result<()> {
    let setup = create_fixture().await?;
    let [early, late] = [100, RECORD_COUNT].map(|count| compute_state(&setup.0, count));
    let request_count = &setup.0.archive.get_read_counters().request_count;
    take_download_count(&setup.0);
    let short_read = async {
        while request_count.load(Relaxed) == 0 {
            tokio::task::yield_now().await;
        }
        assert_page_matches(&setup, 1, &early).await
    };
    let long_reads = [2, 3].map(|block| assert_page_matches(&setup, block, &late).boxed_local());
    let [first_read, second_read] = long_reads;
    let Either::Left((result, long_reads)) =
        select(short_read.boxed_local(), select(first_read, second_read)).await
    else {
        panic!("a scan of {SEGMENT_COUNT} segments has finished before one of a single segment");
    };
    result?;
    drop(long_reads);
    assert_page_matches(&setup, 3, &late).await
}

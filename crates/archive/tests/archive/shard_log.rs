//! Rebuilds from the by-shard copy of the log.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use surgepage_archive::compute_chunk_bytes;

use crate::fixture::{Fixture, Pages, SHARD_COUNT};
use crate::pages::expire_log;

const RECORD_COUNT: usize = 40_000;

/// Archives a log of several chunks, and sorts those that are complete.
async fn create_sorted_archive() -> Result<Fixture> {
    let mut fixture = Fixture::create().await?;
    fixture.set_record_count(RECORD_COUNT);
    fixture.upload_log(0..RECORD_COUNT, 1000).await?;
    let chunk_bytes = compute_chunk_bytes(SHARD_COUNT);
    let [first, last] = [0, RECORD_COUNT].map(|count| fixture.get_position(count).0 / chunk_bytes);
    for chunk in first..last {
        fixture.archive.write_shard_log(chunk, &fixture.build_options()).await?;
    }
    Ok(fixture)
}

/// Rebuilds each shard by itself, and returns the bytes that all rebuilds have read.
async fn rebuild_each_shard(fixture: &Fixture, record_count: usize) -> Result<u64> {
    let (position, mut pages) = (fixture.get_position(record_count), Pages::new());
    let byte_count = &fixture.archive.get_read_counters().byte_count;
    byte_count.store(0, Relaxed);
    for shard in 0..SHARD_COUNT {
        pages.extend(fixture.read_shards(&fixture.archive, shard..shard + 1, position).await?);
    }
    assert!(pages == fixture.compute_pages(record_count), "after {record_count} records");
    Ok(byte_count.load(Relaxed))
}

#[tokio::test]
async fn rebuilds_of_all_shards_together_read_the_log_less_than_twice() -> Result<()> {
    let fixture = create_sorted_archive().await?;
    let log_bytes = fixture.get_position(30_000).bytes_since(fixture.get_position(0));
    assert!(rebuild_each_shard(&fixture, 30_000).await? < 2 * log_bytes);
    fixture.write_snapshot(0..3, 9000..9500).await?;
    fixture.write_snapshot(3..SHARD_COUNT, 17_001..18_000).await?;
    for record_count in (0..RECORD_COUNT).step_by(3 * 970).chain([RECORD_COUNT]) {
        rebuild_each_shard(&fixture, record_count).await?;
    }

    let chunk_count = fixture.list_files("shard-log/indexes").len();
    expire_log(&fixture.archive, fixture.get_position(20_000)).await?;
    for directory in ["shard-log/indexes", "shard-log/packs"] {
        assert_eq!(fixture.list_files(directory).len(), chunk_count - 2);
    }
    rebuild_each_shard(&fixture, 20_000).await.map(drop)
}

#[tokio::test]
async fn segments_replace_a_damaged_chunk() -> Result<()> {
    let (fixture, other) = tokio::try_join!(create_sorted_archive(), create_sorted_archive())?;
    let position = fixture.get_position(7500);
    for directory in ["shard-log/indexes", "shard-log/packs"] {
        let paths = fixture.list_files(directory);
        let original = fs::read(&paths[1])?;
        let replacements = [
            Some(Vec::new()),
            Some(original[..original.len() / 2].to_vec()),
            Some(original[..original.len() - 1].to_vec()),
            Some(fs::read(&paths[0])?),
            Some(fs::read(&other.list_files(directory)[1])?),
            None,
        ];
        for contents in replacements {
            contents
                .map_or_else(|| fs::remove_file(&paths[1]), |bytes| fs::write(&paths[1], bytes))?;
            // The first shard of a pair may be read from the chunk before the second one fails.
            let mut pages = Pages::new();
            for shard in (0..SHARD_COUNT).step_by(2) {
                pages.extend(
                    fixture.read_shards(&fixture.archive, shard..shard + 2, position).await?,
                );
            }
            assert!(pages == fixture.compute_pages(7500));
        }
        fs::write(&paths[1], original)?;
    }
    Ok(())
}

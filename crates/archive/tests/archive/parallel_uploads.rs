//! Uploads that fail, overtake each other and outlive their uploader never pass a gap off as archived.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use fastrand::Rng;
use surgepage_archive::{Archive, ArchiveError, LogUploader, SegmentStamp};
use surgepage_format::Position;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::{Epoch, Term};

use crate::fixture::Fixture;
use crate::mock_store::MockStore;

const BATCH_COUNT: u64 = 200;

/// The log crosses the fixture's directory boundary.
const BATCH_BYTES: u64 = 300;

/// Some batches are compressible, so that objects of both kinds reuse each other's buffers.
fn build_batch(start: Position) -> Vec<u8> {
    let (mut random, mut batch) = (Rng::with_seed(start.0), vec![0; BATCH_BYTES as usize]);
    let random_bytes = if random.bool() { batch.len() } else { 8 };
    random.fill(&mut batch[..random_bytes]);
    batch
}

async fn claim_archive(archive: &Archive) -> Result<Lineage> {
    let mut lineage = Lineage::default();
    lineage.start_term(Position(0), Origin { epoch: Epoch(7), term: Term(1) });
    archive.claim_verified_ownership(&lineage, Position(0)).await?;
    Ok(lineage)
}

/// Asserts that the archive has the right batches from `start` to at least `end`.
async fn assert_log_is_archived(archive: &Archive, start: Position, end: Position) -> Result<()> {
    let mut position = start;
    for segment in archive.list_segments_after(start).await? {
        for batch in archive.read_segment(segment).await? {
            assert!(batch.start <= position && batch.bytes == build_batch(batch.start));
            position = position.max(batch.get_end());
        }
    }
    assert!(position >= end, "the log is reported as archived up to {end}, but ends at {position}");
    Ok(())
}

/// Uploads up to 30 segments, and then either waits for them or returns in the middle.
async fn submit_segments(
    uploader: &mut LogUploader,
    lineage: &Lineage,
    log_end: Position,
    random: &mut Rng,
) -> Result<(), ArchiveError> {
    for _ in 0..random.usize(1..30) {
        let mut segment = uploader.start_segment();
        let batch_count = log_end.bytes_since(segment.get_end()) / BATCH_BYTES;
        if batch_count == 0 {
            break;
        }
        for _ in 0..random.u64(1..=batch_count.min(3)) {
            segment.push_batch(&build_batch(segment.get_end()));
        }
        let origin = lineage.name_origin(segment.get_end());
        segment.stamp = Some(SegmentStamp { origin, time: SystemTime::now() });
        uploader.submit_segment(segment).await?;
        if random.u8(..8) == 0
            && let Ok(result) = tokio::time::timeout(Duration::ZERO, uploader.finish()).await
        {
            result?;
        }
    }
    if random.bool() { uploader.finish().await.map(drop) } else { Ok(()) }
}

/// Uploads the log with one uploader after another. Returns how many of them failed.
async fn upload_with_interruptions(fixture: &Fixture, start_faults: impl FnOnce()) -> Result<u32> {
    let (archive, start) = (&fixture.archive, fixture.get_position(0));
    let (lineage, log_end) = (claim_archive(archive).await?, start + BATCH_COUNT * BATCH_BYTES);
    start_faults();
    let (mut random, mut archived, mut failure_count) = (Rng::with_seed(1), start, 0);
    while archived < log_end {
        let mut uploader = LogUploader::new(archive.clone(), archived);
        let result = submit_segments(&mut uploader, &lineage, log_end, &mut random).await;
        failure_count += u32::from(result.is_err());
        assert_log_is_archived(archive, archived, uploader.get_archived()).await?;
        let last_end = archive.find_last_segment_end().await?;
        let found_end = archive.find_log_end().await?;
        let is_directory = fixture.config.archive.as_ref().unwrap().endpoint.is_none();
        assert!(found_end >= last_end || !is_directory, "a gap follows {found_end}");
        assert!(found_end >= uploader.get_archived());
        assert_log_is_archived(archive, archived, found_end).await?;
        archived = found_end;
    }
    assert_log_is_archived(archive, start, log_end).await?;
    Ok(failure_count)
}

#[tokio::test]
async fn failed_and_reordered_uploads_leave_no_gap_in_the_archived_log() -> Result<()> {
    for seed in 0..3 {
        let store = MockStore::start().await?;
        let fixture = Fixture::create_with(|_| store.build_config("archive")).await?;
        let start_faults = || store.lock_state().upload_faults = Some(Rng::with_seed(seed));
        assert!(upload_with_interruptions(&fixture, start_faults).await? > 0);
    }
    Ok(())
}

#[tokio::test]
async fn interrupted_uploads_to_a_directory_leave_no_gap_at_all() -> Result<()> {
    assert_eq!(upload_with_interruptions(&Fixture::create().await?, || {}).await?, 0);
    Ok(())
}

#[tokio::test]
async fn compressed_segment_without_a_known_checksum_is_suspect_only_if_truncated() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    fixture.log = Some(claim_archive(&fixture.archive).await?);
    fixture.upload_log(0..300, 100).await?;
    let path = &fixture.list_files("log")[1];
    let object = std::fs::read(path)?;
    std::fs::write(path, &object[..object.len() - 1])?;
    let segments = fixture.archive.list_segments_after(fixture.get_position(0)).await?;
    let expected = Vec::from_iter(segments.iter().map(|&segment| {
        assert!(segment.object_bytes < segment.range.end.bytes_since(segment.range.start));
        (segment, None)
    }));
    assert_eq!(fixture.archive.find_mismatched_segments(&expected).await?, [segments[1]]);
    Ok(())
}

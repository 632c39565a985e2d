//! Objects of a log that a forced recovery has replaced, and the times in segments' names.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{Archive, LogUploader, SegmentBuilder, SegmentStamp, SnapshotWriter};
use surgepage_format::Position;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{Epoch, Term};

use crate::fixture::{Fixture, SHARD_COUNT};
use crate::pages::expire_log;

pub const LOST_ORIGIN: Origin = Origin { epoch: Epoch(7), term: Term(1) };
pub const NEW_ORIGIN: Origin = Origin { epoch: Epoch(8), term: Term(1_000_001) };

/// Makes the log with `terms` the owner, through a handle of its own, and returns its lineage.
pub async fn change_owner(fixture: &Fixture, terms: &[(Position, Origin)]) -> Result<Lineage> {
    let (archive, mut lineage) = (Archive::open(&fixture.config).await?, Lineage::default());
    terms.iter().for_each(|&(start, origin)| lineage.start_term(start, origin));
    archive.claim_verified_ownership(&lineage, Position(0)).await?;
    Ok(lineage)
}

/// Returns a segment with a batch of 10 equal bytes for each of `values`.
fn build_segment(start: Position, values: &[u8], origin: Option<Origin>) -> SegmentBuilder {
    let mut segment = SegmentBuilder::new(start);
    values.iter().for_each(|&value| segment.push_batch(&[value; 10]));
    segment.stamp = origin.map(|origin| SegmentStamp { origin, time: SystemTime::now() });
    segment
}

async fn upload_segment(fixture: &Fixture, start: Position, segment: SegmentBuilder) -> Result<()> {
    let mut uploader = LogUploader::new(fixture.archive.clone(), start);
    uploader.submit_segment(segment).await?;
    Ok(uploader.finish().await.map(drop)?)
}

async fn upload_batches(
    fixture: &Fixture,
    start: Position,
    values: &[u8],
    origin: Option<Origin>,
) -> Result<()> {
    upload_segment(fixture, start, build_segment(start, values, origin)).await
}

/// Returns the first byte of each archived batch after `position`.
async fn read_values(archive: &Archive, mut position: Position) -> Result<Vec<u8>> {
    let (end, mut values) = (archive.find_last_segment_end().await?, Vec::new());
    while position < end {
        for batch in archive.read_batches(position).await? {
            values.push(batch.bytes[0]);
            position = batch.get_end();
        }
    }
    Ok(values)
}

#[tokio::test]
async fn owner_log_is_readable_beside_a_late_segment_of_another_log() -> Result<()> {
    for late_values in [&[2, 9][..], &[2, 9, 9], &[2, 9, 9, 9]] {
        // A replica of release 0.2.0 names no origin.
        for late_origin in [Some(LOST_ORIGIN), None] {
            let fixture = Fixture::create().await?;
            let start = fixture.get_position(0);
            change_owner(&fixture, &[(start, LOST_ORIGIN)]).await?;
            upload_batches(&fixture, start, &[1], late_origin).await?;
            // This handle has now read the first owner.
            assert_eq!(read_values(&fixture.archive, start).await?, [1]);
            change_owner(&fixture, &[(start, LOST_ORIGIN), (start + 20, NEW_ORIGIN)]).await?;
            upload_batches(&fixture, start + 10, late_values, late_origin).await?;
            assert_eq!(read_values(&Archive::open(&fixture.config).await?, start).await?, [1]);
            upload_batches(&fixture, start + 10, &[2, 3, 4], Some(NEW_ORIGIN)).await?;
            assert_eq!(read_values(&fixture.archive, start).await?, [1, 2, 3, 4]);
            assert_eq!(fixture.archive.find_restorable_range().await?.newest, start + 40);
            assert_eq!(
                fixture.archive.find_position_at(SystemTime::now()).await?,
                Some(start + 40)
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn repair_by_a_replaced_log_overwrites_no_segment_of_the_owner() -> Result<()> {
    let fixture = Fixture::create().await?;
    let start = fixture.get_position(0);
    change_owner(&fixture, &[(start, LOST_ORIGIN)]).await?;
    change_owner(&fixture, &[(start, LOST_ORIGIN), (start + 10, NEW_ORIGIN)]).await?;
    upload_batches(&fixture, start, &[1, 2], Some(NEW_ORIGIN)).await?;
    for origin in [Some(LOST_ORIGIN), None] {
        fixture.archive.replace_segment(build_segment(start, &[1, 9], origin)).await?;
    }
    assert_eq!(read_values(&fixture.archive, start).await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn loss_of_the_newest_owner_hides_none_of_its_segments() -> Result<()> {
    let fixture = Fixture::create().await?;
    let start = fixture.get_position(0);
    change_owner(&fixture, &[(start, LOST_ORIGIN)]).await?;
    change_owner(&fixture, &[(start, LOST_ORIGIN), (start + 10, NEW_ORIGIN)]).await?;
    upload_batches(&fixture, start, &[1, 2], Some(NEW_ORIGIN)).await?;
    fs::remove_file(fixture.list_files("owners").pop().unwrap())?;
    assert_eq!(read_values(&Archive::open(&fixture.config).await?, start).await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn claim_keeps_the_segments_of_0_2_0_after_the_loss_of_their_owner() {
    let fixture = Fixture::create().await.unwrap();
    let (start, mut log) = (fixture.get_position(0), Lineage::default());
    log.start_term(start, LOST_ORIGIN);
    fixture.archive.claim_ownership(&log).await.unwrap();
    upload_batches(&fixture, start, &[1], None).await.unwrap();
    // Release 0.2.0 has begun this epoch and uploaded its log, and the epoch's owner is missing.
    log.start_term(start + 10, NEW_ORIGIN);
    upload_batches(&fixture, start + 10, &[2], None).await.unwrap();
    assert_eq!(read_values(&fixture.archive, start).await.unwrap(), [1, 2]);
    let verified_end = fixture.archive.find_log_end().await.unwrap();
    fixture.archive.claim_verified_ownership(&log, verified_end).await.unwrap();
    assert_eq!(read_values(&fixture.archive, start).await.unwrap(), [1, 2]);
    assert!(fixture.archive.read_lineage().await.unwrap().names_origins);
}

#[tokio::test]
async fn objects_of_a_lost_log_are_ignored_and_expire() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    let [start, fork, lost_end] = [0, 100, 150].map(|count| fixture.get_position(count));
    let lost_log = change_owner(&fixture, &[(start, LOST_ORIGIN)]).await?;
    fixture.upload_log(0..100, 50).await?;
    // This snapshot would empty every shard.
    let mut writer = SnapshotWriter::new(Archive::open(&fixture.config).await?, lost_end);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        writer.write_pages(shard, lost_end, &[]).await?;
    }
    writer.publish_from_log(lost_end, &lost_log).await?;
    let log = change_owner(&fixture, &[(start, LOST_ORIGIN), (fork, NEW_ORIGIN)]).await?;
    upload_batches(&fixture, fork, &[9], Some(LOST_ORIGIN)).await?;
    let lost_files = [fixture.list_files("manifests").pop(), fixture.list_files("log").pop()];
    fixture.log = Some(log);
    fixture.upload_log(100..300, 50).await?;
    fixture.assert_pages_match(200).await?;

    expire_log(&fixture.archive, Position::MAX).await?;
    fixture.assert_pages_match(200).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 250..260).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    fixture.assert_pages_match(300).await?;
    assert!(lost_files.iter().all(|path| !path.as_ref().unwrap().exists()));
    Ok(())
}

#[tokio::test]
async fn copied_archive_keeps_the_times_of_its_segments() -> Result<()> {
    let fixture = Fixture::create().await?;
    let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    // The first three directories have segments of release 0.2.0, and the last two have stamps.
    let starts = [1, 2, 3, 4, 5].map(|directory| Position(directory << 30));
    for (index, start) in (0..).zip(starts) {
        let mut segment = build_segment(start, &[1], None);
        let stamp = SegmentStamp { origin: NEW_ORIGIN, time: build_time(10 * index) };
        segment.stamp = (index >= 3).then_some(stamp);
        upload_segment(&fixture, start, segment).await?;
    }
    for path in fixture.list_files("") {
        File::open(path)?.set_modified(build_time(1000))?;
    }
    for (seconds, index) in [(29, None), (30, Some(3)), (39, Some(3)), (40, Some(4))] {
        let position = fixture.archive.find_position_at(build_time(seconds)).await?;
        assert_eq!(position, index.map(|index: usize| starts[index] + 10), "{seconds}");
    }
    Ok(())
}

#[tokio::test]
async fn copied_archive_keeps_the_time_of_its_start() -> Result<()> {
    let (fixture, time) = (Fixture::create().await?, SystemTime::now());
    File::open(&fixture.list_files("")[0])?.set_modified(time + Duration::from_hours(1))?;
    let archive = Archive::open(&fixture.config).await?;
    assert_eq!(archive.find_position_at(time).await?, Some(fixture.get_position(0)));
    assert_eq!(archive.find_position_at(time - Duration::from_hours(1)).await?, None);
    Ok(())
}

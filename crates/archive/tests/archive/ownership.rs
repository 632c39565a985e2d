//! The owner of an archive, and segments of two logs.

use std::fs;

use anyhow::Result;
use futures_util::future::join_all;
use surgepage_archive::{Archive, ArchiveError, LogChecksums, LogUploader};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::Position;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::{Epoch, Term};

use crate::fixture::{Fixture, assert_error};

fn build_lineage(epochs: &[u64]) -> Lineage {
    let mut lineage = Lineage::default();
    epochs.iter().for_each(|&epoch| {
        lineage.start_term(Position(0), Origin { epoch: Epoch(epoch), term: Term(1) })
    });
    lineage
}

pub async fn check_concurrent_claims(fixture: &Fixture) {
    let claim = async |epoch| fixture.archive.claim_ownership(&build_lineage(&[epoch])).await;
    let (winners, losers): (Vec<_>, _) =
        join_all((1..=16).map(&claim)).await.into_iter().partition(Result::is_ok);
    assert_eq!(winners.len(), 1);
    losers.into_iter().for_each(|result| assert_error(result, "belongs to another log"));
}

#[tokio::test]
async fn one_of_concurrent_logs_becomes_the_owner() -> Result<()> {
    check_concurrent_claims(&Fixture::create().await?).await;
    Ok(())
}

#[tokio::test]
async fn ownership_passes_only_to_a_later_epoch_of_the_same_log() -> Result<()> {
    let fixture = Fixture::create().await?;
    let claim =
        async |epochs: &[u64]| fixture.archive.claim_ownership(&build_lineage(epochs)).await;
    claim(&[7]).await?;
    claim(&[7, 8]).await?;
    for epochs in [&[7][..], &[7, 9], &[9]] {
        assert_error(claim(epochs).await, "belongs to another log, of epoch 8");
    }
    assert_eq!(fixture.archive.read_owner_epoch().await?, Epoch(8));
    Ok(())
}

#[tokio::test]
async fn listed_owner_that_cannot_be_read_is_not_replaced() -> Result<()> {
    let (fixture, lineage) = (Fixture::create().await?, build_lineage(&[7]));
    fixture.archive.claim_ownership(&lineage).await?;
    // The listing still names generation 1, whose object is then not found.
    let path = &fixture.list_files("owners").pop().unwrap();
    fs::rename(path, path.with_file_name("1"))?;
    assert_error(fixture.archive.claim_ownership(&build_lineage(&[9])).await, "is missing");
    Ok(())
}

#[tokio::test]
async fn copy_replaces_a_lost_owner() -> Result<()> {
    let (fixture, lineage) = (Fixture::create().await?, build_lineage(&[7]));
    fixture.archive.claim_ownership(&lineage).await?;
    let paths = fixture.list_files("owners");
    fs::remove_file(paths.last().unwrap())?;
    assert_eq!(Archive::open(&fixture.config).await?.read_owner_epoch().await?, Epoch(7));
    assert!(fixture.archive.claim_ownership(&build_lineage(&[9])).await.is_err());
    fixture.archive.claim_ownership(&lineage).await?;
    assert_eq!(fixture.list_files("owners"), paths);
    Ok(())
}

#[tokio::test]
async fn object_of_another_archive_with_the_same_cluster_id_is_refused() -> Result<()> {
    let fixture = Fixture::create().await?;
    let twin_directory = fixture.directory.path().join("twin");
    let archive = Some(ArchiveConfig::for_directory(&twin_directory));
    let twin =
        Archive::open_or_create(&ClusterConfig { archive, ..fixture.config.clone() }).await?;
    for archive in [&twin, &fixture.archive] {
        archive.put_object("name", "contents".into()).await?;
    }
    fs::copy(twin_directory.join("objects/name"), &fixture.list_files("objects")[0])?;
    assert_error(fixture.archive.get_object("name").await, "name belongs to another archive");
    Ok(())
}

#[tokio::test]
async fn segments_of_two_logs_are_never_combined() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..100, 100).await?;
    let (start, end) = (fixture.get_position(0), fixture.get_position(100));
    let upload_other_log = async |length: u64| {
        let mut uploader = LogUploader::new(fixture.archive.clone(), start);
        let mut segment = uploader.start_segment();
        segment.push_batch(&vec![1; length as usize]);
        uploader.submit_segment(segment).await?;
        uploader.finish().await
    };
    assert_error(upload_other_log(end.bytes_since(start)).await, "exists with other contents");
    fixture.assert_pages_match(100).await?;
    upload_other_log(end.bytes_since(start) + 1).await?;
    assert_error(fixture.read_pages(&fixture.archive, end).await, "holds different records");
    assert_error(fixture.archive.read_batches(start).await, "holds different records");
    Ok(())
}

/// Uploads one segment with a batch of 10 equal bytes for each of `values`.
async fn upload_batches(
    mut uploader: LogUploader,
    values: &[u8],
) -> Result<Position, ArchiveError> {
    let mut segment = uploader.start_segment();
    values.iter().for_each(|&value| segment.push_batch(&[value; 10]));
    uploader.submit_segment(segment).await?;
    uploader.finish().await
}

#[tokio::test]
async fn late_segment_of_another_log_is_refused_whatever_its_end() -> Result<()> {
    for late_values in [&[1, 9][..], &[1, 9, 9], &[1, 9, 9, 9]] {
        let fixture = Fixture::create().await?;
        let create_uploader = |start| LogUploader::new(fixture.archive.clone(), start);
        let start = fixture.get_position(0);
        upload_batches(create_uploader(start), &[1]).await?;
        upload_batches(create_uploader(start + 10), &[2, 3]).await?;
        upload_batches(create_uploader(start), late_values).await?;
        assert_error(fixture.archive.read_batches(start + 10).await, "holds different records");
    }
    Ok(())
}

#[tokio::test]
async fn late_segment_that_ends_in_another_gib_is_not_read() {
    let fixture = Fixture::create().await.unwrap();
    // The owner's segment ends after the first GiB, and the late one inside it.
    let start = Position((1 << 30) - 25);
    for values in [&[1, 2, 3][..], &[1, 9]] {
        upload_batches(LogUploader::new(fixture.archive.clone(), start), values).await.unwrap();
    }
    assert_error(fixture.archive.read_batches(start + 10).await, "holds different records");
}

#[tokio::test]
async fn header_tells_whether_a_segment_holds_the_same_batches() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..300, 100).await?;
    let (archive, start) = (&fixture.archive, fixture.get_position(0));
    let (segments, mut checksums) =
        (archive.list_segments_after(start).await?, LogChecksums::new(start));
    for segment in &segments {
        for batch in archive.read_segment(*segment).await? {
            let mut bytes = batch.bytes.to_vec();
            bytes[0] ^= u8::from(batch.start == fixture.get_position(150));
            checksums.push_batch(bytes.len(), surgepage_format::compute_checksum(&bytes));
        }
    }
    let expected = (segments.iter())
        .map(|segment| (*segment, Some(checksums.find_checksum(segment.range).unwrap())));
    assert_eq!(archive.find_mismatched_segments(&Vec::from_iter(expected)).await?, [segments[1]]);
    Ok(())
}

#[tokio::test]
async fn empty_directories_of_a_late_upload_do_not_block_a_new_archive() -> Result<()> {
    let fixture = Fixture::create().await?;
    let (root, start) = (fixture.directory.path().join("archive"), fixture.get_position(0));
    fs::remove_dir_all(&root)?;
    let segment_directory = root.join("log/000000000");
    fs::create_dir_all(&segment_directory)?;
    fs::write(segment_directory.join("segment"), [])?;
    assert_error(Archive::create_at(&fixture.config, start).await, "identity is missing");
    fs::remove_file(segment_directory.join("segment"))?;
    Ok(Archive::create_at(&fixture.config, start).await?)
}

//! An archive of format version 1: one imported page, and two records in two segments.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use surgepage_archive::{Archive, LogUploader, SnapshotWriter, StoredPage};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::fixture::{Fixture, build_config};
use crate::ownership::check_concurrent_claims;

const CLUSTER_ID: &str = "893a4d22-8557-451b-95e8-0923a74788ae";

/// Copies the archive to `directory`, and opens it.
async fn open_copy(directory: &Path) -> Result<Archive> {
    let mut command = Command::new("cp");
    assert!(command.args(["-r", "tests/archive/version-1"]).arg(directory).status()?.success());
    let config = build_config(ArchiveConfig::for_directory(directory), Position(0));
    let config = ClusterConfig { cluster_id: CLUSTER_ID.parse()?, shard_count: 1, ..config };
    Ok(Archive::open(&config).await?)
}

#[tokio::test]
async fn version_1_archive_is_read_owned_and_continued_in_its_format() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    let directory = fixture.directory.path().join("old");
    fixture.archive = open_copy(&directory).await?;
    check_concurrent_claims(&fixture).await;

    let (archive, page_id, mut batch) = (&fixture.archive, PageId::new(1, 0), Vec::new());
    encode_record(&mut batch, page_id, Operation::Write { offset: 48, data: b"third" })?;
    let mut uploader = LogUploader::new(archive.clone(), archive.find_log_end().await?);
    let mut segment = uploader.start_segment();
    segment.push_batch(&batch);
    uploader.submit_segment(segment).await?;
    let pages = fixture.read_shards(archive, 0..1, uploader.finish().await?).await?;
    let mut expected_page = [b'i'; PAGE_SIZE];
    for (offset, text) in [(16, "first"), (32, "second"), (48, "third")] {
        expected_page[offset..][..text.len()].copy_from_slice(text.as_bytes());
    }
    assert!(pages == [(page_id, Box::new(expected_page))].into());
    for path in fixture.list_files(&directory) {
        assert_eq!(fs::read(path)?[8..12], 1_u32.to_le_bytes());
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "known issue: a version 1 archive accepts a foreign snapshot")]
async fn version_1_archive_refuses_a_snapshot_of_another_with_the_same_cluster_id() {
    let fixture = Fixture::create().await.unwrap();
    let [own_path, twin_path] = ["own", "twin"].map(|name| fixture.directory.path().join(name));
    let (own, twin) = (open_copy(&own_path).await.unwrap(), open_copy(&twin_path).await.unwrap());
    let (log_end, page_id) = (own.find_log_end().await.unwrap(), PageId::new(1, 0));
    let own_pages = fixture.read_shards(&own, 0..1, log_end).await.unwrap();
    let mut writer = SnapshotWriter::new(twin, log_end);
    let page = StoredPage { page_id, image: Some(Box::new([b't'; PAGE_SIZE])) };
    writer.write_pages(ShardId(0), log_end, &[page]).await.unwrap();
    writer.publish(log_end).await.unwrap();
    let mut command = Command::new("cp");
    command.arg("-r").args(["packs", "manifests"].map(|name| twin_path.join(name))).arg(own_path);
    assert!(command.status().unwrap().success());

    let result = fixture.read_shards(&own, 0..1, log_end).await;
    assert!(
        !result.is_ok_and(|pages| pages != own_pages),
        "known issue: a version 1 archive accepts a foreign snapshot"
    );
}

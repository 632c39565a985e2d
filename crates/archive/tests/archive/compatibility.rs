//! An archive of format version 1: one imported page, and two records in two segments.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use surgepage_archive::{Archive, LogUploader};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PAGE_SIZE, PageId, Position};

use crate::fixture::{Fixture, assert_error, build_config};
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
async fn version_1_archive_gets_no_pin_that_its_replicas_would_ignore() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let archive = open_copy(&directory.path().join("old")).await?;
    let target = ArchiveConfig::for_directory(&directory.path().join("branch"));
    let target = build_config(target, archive.find_log_end().await?);
    assert_error(archive.create_branch(&target).await, "would ignore the pin");
    Ok(())
}

//! Ownership of a prefix, the archived log, and named objects.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};

use anyhow::Result;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use surgepage_archive::Archive;
use surgepage_config::{ArchiveConfig, ClusterConfig};
use uuid::Uuid;

use crate::fixture::{Fixture, assert_error};

pub async fn check_ownership(fixture: &Fixture) {
    let config = fixture.config.clone();
    let other_cluster = ClusterConfig { cluster_id: Uuid::new_v4(), ..config.clone() };
    assert_error(Archive::open_or_create(&other_cluster).await, "belongs to cluster");
    assert_error(
        Archive::open(&ClusterConfig { shard_count: 9, ..config }).await,
        "shard_count = 8",
    );
}

pub async fn check_named_objects(archive: &Archive) -> Result<()> {
    for (name, contents) in [("a/2", "old"), ("a/2", "new"), ("a/1", ""), ("b", "other")] {
        archive.put_object(name, contents.into()).await?;
    }
    assert_eq!(archive.list_objects("a").await?, ["a/1", "a/2"]);
    assert_eq!(archive.get_object("a/2").await?, Some("new".into()));
    archive.delete_object("a/2").await?;
    assert_eq!(archive.get_object("a/2").await?, None);
    assert_eq!(archive.list_objects("").await?, ["a/1", "b"]);
    assert_error(archive.get_object("../identity").await, "not a relative path");
    Ok(())
}

#[tokio::test]
async fn prefix_belongs_to_one_cluster() -> Result<()> {
    let fixture = Fixture::create().await?;
    check_ownership(&fixture).await;
    let archive = Some(ArchiveConfig::for_directory(&fixture.directory.path().join("unused")));
    assert_error(
        Archive::open(&ClusterConfig { archive, ..fixture.config }).await,
        "no archive at",
    );
    Ok(())
}

#[tokio::test]
async fn named_objects_round_trip() -> Result<()> {
    check_named_objects(&Fixture::create().await?.archive).await
}

#[tokio::test]
async fn log_ends_at_a_gap_until_another_uploader_fills_it() -> Result<()> {
    for missing_index in [0, 3] {
        let fixture = Fixture::create().await?;
        fixture.upload_log(0..1500, 250).await?;
        fs::remove_file(&fixture.list_files("log")[missing_index])?;
        assert_eq!(
            fixture.archive.find_log_end().await?,
            fixture.get_position(250 * missing_index)
        );
        let result = fixture.read_pages(&fixture.archive, fixture.get_position(1400)).await;
        assert_error(result, "is not archived");

        fixture.upload_log(250 * missing_index..1200, 170).await?;
        assert_eq!(fixture.archive.find_log_end().await?, fixture.get_position(1500));
        fixture.assert_pages_match(1500).await?;
    }
    Ok(())
}

#[tokio::test]
async fn batches_are_readable_from_any_position() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..1000, 250).await?;
    for record_count in (0..1000).step_by(25) {
        let batches = fixture.archive.read_batches(fixture.get_position(record_count)).await?;
        assert_eq!(batches[0].start, fixture.get_position(record_count / 10 * 10));
    }
    assert_error(fixture.archive.read_batches(fixture.get_position(1000)).await, "is not archived");
    Ok(())
}

#[tokio::test]
async fn owner_and_group_can_use_a_directory_archive() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..10, 10).await?;
    for path in fixture.list_files("") {
        assert_eq!(path.metadata()?.mode() & 0o777, 0o660);
        assert_eq!(path.parent().unwrap().metadata()?.mode() & 0o777, 0o770);
    }
    Ok(())
}

#[test]
fn deletion_fails_if_its_directory_cannot_be_synced() -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let fixture = runtime.block_on(Fixture::create())?;
    // The second deletion also removes the directory.
    let names = ["directory/first", "directory/second"];
    for name in names {
        runtime.block_on(fixture.archive.put_object(name, "contents".into()))?;
    }
    let (rules, failure) =
        ([(libc::SYS_fsync, Vec::new())], SeccompAction::Errno(libc::EIO as u32));
    let architecture = std::env::consts::ARCH.try_into()?;
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, failure, architecture)?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?;
    // Only new threads inherit the filter.
    let runtime = tokio::runtime::Runtime::new()?;
    for name in names {
        assert_error(runtime.block_on(fixture.archive.delete_object(name)), "os error 5");
    }
    Ok(())
}

#[tokio::test]
async fn only_a_directory_whose_creator_was_killed_gets_its_mode_later() -> Result<()> {
    for (initial_mode, expected_mode) in [(0o1700, 0o770), (0o700, 0o700)] {
        let directory = tempfile::tempdir()?;
        let root = directory.path().join("archive");
        let paths = [root.clone(), root.join("objects")];
        for path in &paths {
            fs::DirBuilder::new().mode(initial_mode).create(path)?;
        }
        let fixture = Fixture::create_with(|_| ArchiveConfig::for_directory(&root)).await?;
        fixture.archive.put_object("name", "contents".into()).await?;
        for path in paths {
            assert_eq!(path.metadata()?.mode() & 0o1777, expected_mode, "{path:?}");
        }
    }
    Ok(())
}

//! Branches and restores that serve from their source.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{Archive, link_restore};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::{PageId, Position};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT, assert_error, build_config};
use crate::page_reader::{assert_positions_match, build_run, create_reader};
use crate::pages::expire_log;

/// Returns an archive with three snapshots of each shard, and an index.
pub async fn create_parent() -> Result<Fixture> {
    let parent = Fixture::create().await?;
    parent.upload_log(0..RECORD_COUNT, 100).await?;
    for indexes in [210..300, 1000..1100, 1700..1750] {
        parent.write_snapshot(0..SHARD_COUNT, indexes).await?;
    }
    for start in (0..RECORD_COUNT).step_by(400) {
        build_run(&parent, start..start + 400).await?;
    }
    Ok(parent)
}

/// Compares both single reads and a rebuild with the model.
pub async fn assert_cluster_matches(fixture: &Fixture, record_counts: &[usize]) -> Result<()> {
    assert_positions_match(fixture, &create_reader(&fixture.archive), record_counts.to_vec())
        .await?;
    for &record_count in record_counts {
        fixture.assert_pages_match(record_count).await?;
    }
    Ok(())
}

#[tokio::test]
async fn three_generations_stay_exact_through_retention_and_detaching() -> Result<()> {
    let parent = create_parent().await?;
    let mut child = parent.create_branch(650, 3, 1).await?;
    child.upload_log(650..1500, 100).await?;
    build_run(&child, 650..1000).await?;
    let mut grandchild = child.create_branch(1200, 13, 2).await?;
    grandchild.upload_log(1200..1600, 100).await?;
    let old_reader = create_reader(&grandchild.archive);
    // Before its own position, a branch is its parent at the requested position, not at the branch's.
    assert_positions_match(&grandchild, &old_reader, [400, 900]).await?;

    for fixture in [&parent, &child, &grandchild] {
        expire_log(&fixture.archive, Position::MAX).await?;
    }
    assert_eq!(parent.list_files("manifests").len(), 2);
    assert_eq!(parent.list_files("log").len(), 5 + 4, "the pin keeps no later log");
    assert_eq!(parent.archive.list_runs().await?.len(), 2 + 1);
    assert_cluster_matches(&parent, &[1750, RECORD_COUNT]).await?;
    assert_cluster_matches(&child, &[650, 1500]).await?;
    assert_cluster_matches(&grandchild, &[1200, 1333, 1600]).await?;
    let expired = parent.get_position(900);
    assert_error(
        create_reader(&parent.archive).read_page(PageId::new(1, 1), expired, &[]).await,
        "older",
    );
    assert_eq!(
        parent.archive.find_restorable_range().await?.oldest,
        Some(parent.get_position(1750))
    );

    assert_error(Archive::delete_branch(&child.config).await, "detach or delete it first");
    child.archive.detach_branch(child.build_options()).await?;
    assert!(parent.archive.list_branches().await?.is_empty());
    fs::remove_dir_all(parent.directory.path().join("archive"))?;
    assert_positions_match(&grandchild, &old_reader, [1555]).await?;
    grandchild.archive.detach_branch(grandchild.build_options()).await?;
    for (fixture, record_counts) in [(&mut child, [650, 1500]), (&mut grandchild, [1200, 1600])] {
        fixture.archive = Archive::open(&fixture.config).await?;
        assert!(fixture.archive.get_source().is_none());
        assert_cluster_matches(fixture, &record_counts).await?;
        assert_error(Archive::delete_branch(&fixture.config).await, "is detached");
        fs::remove_dir_all(fixture.directory.path().join("archive"))?;
    }
    Ok(())
}

#[tokio::test]
async fn deleting_a_branch_frees_its_space_and_keeps_the_pin_of_another() -> Result<()> {
    let parent = create_parent().await?;
    let (first, second) =
        (parent.create_branch(650, 8, 1).await?, parent.create_branch(650, 8, 2).await?);
    first.upload_log(650..800, 100).await?;
    build_run(&first, 650..800).await?;
    let parent_files = parent.list_files("");
    Archive::delete_branch(&first.config).await?;
    assert!(first.list_files("").is_empty());
    assert_eq!(parent.list_files("").len(), parent_files.len() - 2, "a pin has two copies");
    // A damaged pin still holds.
    for directory in ["branches", "branch-copies"] {
        fs::write(&parent.list_files(directory)[0], [])?;
    }
    expire_log(&parent.archive, Position::MAX).await?;
    assert_cluster_matches(&second, &[650]).await?;

    let pins = parent.archive.list_branches().await?;
    assert_eq!(Vec::from_iter(pins.iter().map(|pin| pin.id)), [second.config.cluster_id]);
    assert_error(parent.archive.delete_listed_branch(&pins[0], false).await, "pin is damaged");
    parent.archive.delete_listed_branch(&pins[0], true).await?;
    expire_log(&parent.archive, Position::MAX).await?;
    let counts =
        ["manifests", "packs", "log", "page-index/roots"].map(|name| parent.list_files(name).len());
    assert_eq!(counts, [1, 1, 4, 1]);
    let result = create_reader(&second.archive)
        .read_page(PageId::new(1, 1), second.config.start_position, &[])
        .await;
    assert_error(result, "older than the archive");
    Ok(())
}

#[tokio::test]
async fn repeated_creation_of_an_expired_branch_keeps_its_pin() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    branch.upload_log(650..800, 100).await?;
    expire_log(&parent.archive, Position::MAX).await?;
    assert_error(parent.archive.create_branch(&branch.config).await, "started cluster");
    expire_log(&parent.archive, Position::MAX).await?;
    assert_eq!(parent.archive.list_branches().await?.len(), 1);
    assert_cluster_matches(&branch, &[650, 800]).await
}

#[tokio::test]
async fn branch_outside_the_retention_is_refused_and_leaves_no_pin() -> Result<()> {
    let parent = create_parent().await?;
    // The retention's start has passed the position, but the pass has deleted nothing yet.
    expire_log(&parent.archive, Position(0)).await?;
    parent.assert_pages_match(650).await?;
    assert_error(parent.create_branch(650, 8, 1).await, "older than the archive retains");
    assert!(parent.archive.list_branches().await?.is_empty());
    parent.create_branch(RECORD_COUNT, 8, 1).await?;
    Ok(())
}

#[tokio::test]
async fn branch_is_refused_where_a_pass_that_cannot_write_may_delete() -> Result<()> {
    let parent = create_parent().await?;
    parent.archive.delete_expired(&mut Duration::ZERO.into(), Position::MAX).await?;
    let staging_path = parent.directory.path().join("archive/staging");
    fs::remove_dir(&staging_path)?;
    fs::write(&staging_path, [])?;
    // With `protected` = 0, the archive is as that pass leaves it after it has listed the pins.
    let mut unrecorded_time = Duration::from_hours(30 * 24).into();
    assert!(parent.archive.delete_expired(&mut unrecorded_time, Position(0)).await.is_err());
    fs::remove_file(&staging_path)?;
    assert_error(parent.create_branch(650, 8, 1).await, "has not recorded what it expires");
    assert!(parent.archive.list_branches().await?.is_empty());
    parent.create_branch(RECORD_COUNT, 8, 1).await?;

    // The next leader lacks the unrecorded time, so the position is inside its retention.
    parent.archive.delete_expired(&mut Duration::ZERO.into(), Position::MAX).await?;
    assert_cluster_matches(&parent.create_branch(650, 8, 1).await?, &[650]).await
}

#[tokio::test]
async fn unmounted_parent_is_an_outage_that_suggests_no_new_archive() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    let [path, moved_path] = ["archive", "moved"].map(|name| parent.directory.path().join(name));
    fs::rename(&path, &moved_path)?;
    let reader = create_reader(&branch.archive);
    let result = reader.read_page(PageId::new(1, 1), branch.config.start_position, &[]).await;
    assert!(result.as_ref().is_err_and(|error| error.is_outage()));
    assert_error(result, "mount it, or put it back");
    fs::rename(&moved_path, &path)?;
    assert_positions_match(&branch, &reader, [650]).await
}

#[tokio::test]
async fn time_after_a_pinned_range_is_not_resolved_to_that_range() -> Result<()> {
    let parent = Fixture::create().await?;
    parent.upload_log(0..500, 100).await?;
    parent.upload_log(500..1000, 100).await?;
    let time = SystemTime::now();
    let _branch = parent.create_branch(450, 8, 1).await?;
    parent.upload_log(1000..RECORD_COUNT, 100).await?;
    parent.write_snapshot(0..SHARD_COUNT, 1700..1750).await?;
    expire_log(&parent.archive, Position::MAX).await?;
    assert_eq!(parent.archive.find_position_at(time).await?, None);
    Ok(())
}

#[tokio::test]
async fn restore_serves_before_its_copy_and_refuses_a_source_with_a_gap() -> Result<()> {
    let source = create_parent().await?;
    let source_files = source.list_files("");
    let build_target = |name, record_count| {
        let archive = ArchiveConfig::for_directory(&source.directory.path().join(name));
        build_config(archive, source.get_position(record_count))
    };
    let (target, read_only) =
        (build_target("target", 1400), Archive::open_read_only(&source.config).await?);
    let archive = link_restore(&read_only, &target).await?;
    let first_shards = ShardSet((0..3).map(ShardId).collect());
    for shards in [ShardSet::default(), first_shards, archive.list_shards()] {
        let archive = Archive::open(&target).await?;
        assert!(archive.get_source().is_some());
        assert_positions_match(&source, &create_reader(&archive), [1400]).await?;
        archive.copy_source_pages(&shards, source.build_options(), 2).await?;
    }
    assert_eq!(source.list_files(""), source_files);

    fs::remove_file(&source.list_files("log")[12])?;
    assert_error(link_restore(&read_only, &build_target("other", 1400)).await, "is missing");
    fs::remove_dir_all(source.directory.path().join("archive"))?;
    let archive = Archive::open(&target).await?;
    assert!(archive.get_source().is_none());
    assert_positions_match(&source, &create_reader(&archive), [1400]).await
}

/// Links a restore of `source` after `record_count` records, in the directory `name`.
pub async fn link_target(
    source: &Fixture,
    name: &str,
    record_count: usize,
) -> Result<(ClusterConfig, Archive)> {
    let archive = ArchiveConfig::for_directory(&source.directory.path().join(name));
    let config = build_config(archive, source.get_position(record_count));
    let archive = link_restore(&source.archive, &config).await?;
    Ok((config, archive))
}

#[tokio::test]
async fn pin_of_a_restore_outlasts_the_retention_and_ends_with_the_copy() -> Result<()> {
    let source = create_parent().await?;
    let (config, archive) = link_target(&source, "target", 650).await?;
    assert!(archive.find_unpinned_source().await?.is_some());
    archive.pin_source().await?;
    assert_eq!(archive.find_unpinned_source().await?, None);
    archive.claim_ownership(&Lineage::default()).await?;
    let pins = source.archive.list_branches().await?;
    assert_error(
        source.archive.delete_listed_branch(&pins[0], false).await,
        "is a started restore",
    );

    expire_log(&source.archive, Position::MAX).await?;
    assert_error(source.archive.check_archived(config.start_position).await, "older than");
    assert_positions_match(&source, &create_reader(&archive), [650]).await?;
    archive.complete_restore(source.build_options()).await?;
    assert!(source.archive.list_branches().await?.is_empty());
    assert_eq!(archive.find_unpinned_source().await?, None);
    fs::remove_dir_all(source.directory.path().join("archive"))?;
    assert_positions_match(&source, &create_reader(&Archive::open(&config).await?), [650]).await
}

#[tokio::test]
async fn restore_outside_the_retention_stays_unpinned_and_passes_no_pin_on() -> Result<()> {
    let source = create_parent().await?;
    expire_log(&source.archive, Position(0)).await?;
    let (config, archive) = link_target(&source, "target", 650).await?;
    assert_error(archive.pin_source().await, "older than the archive retains");
    assert!(source.archive.list_branches().await?.is_empty());
    assert!(archive.find_unpinned_source().await?.is_some());

    let branch_archive = ArchiveConfig::for_directory(&source.directory.path().join("branch"));
    let branch = build_config(branch_archive, config.start_position);
    assert_error(archive.create_branch(&branch).await, "without a pin");
    archive.complete_restore(source.build_options()).await?;
    assert_eq!(archive.find_unpinned_source().await?, None);
    Ok(archive.create_branch(&branch).await?)
}

#[tokio::test]
async fn restore_whose_pin_is_deleted_cannot_start() -> Result<()> {
    let source = create_parent().await?;
    let (config, archive) = link_target(&source, "target", 650).await?;
    archive.pin_source().await?;
    source.archive.delete_listed_branch(&source.archive.list_branches().await?[0], false).await?;
    assert!(source.archive.list_branches().await?.is_empty());
    assert!(archive.find_unpinned_source().await?.is_some());
    assert_error(Archive::open(&config).await, "is not complete");
    Ok(())
}

#[tokio::test]
async fn pin_of_a_restore_outlasts_its_archive_until_that_is_stated_to_be_lost() -> Result<()> {
    let source = create_parent().await?;
    link_target(&source, "target", 650).await?.1.pin_source().await?;
    fs::remove_dir_all(source.directory.path().join("target"))?;
    let pins = source.archive.list_branches().await?;
    assert_error(source.archive.delete_listed_branch(&pins[0], false).await, "--is-lost");
    assert_eq!(source.archive.list_branches().await?.len(), 1);
    source.archive.delete_listed_branch(&pins[0], true).await?;
    assert!(source.archive.list_branches().await?.is_empty());
    Ok(())
}

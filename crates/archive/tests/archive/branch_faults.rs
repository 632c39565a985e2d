//! Branches and restores that meet lost, late and damaged objects, and mistakes of the operator.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use surgepage_archive::{Archive, PageDirectory, import_pages, link_restore};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::branches::{assert_cluster_matches, create_parent, link_target};
use crate::fixture::{Fixture, RECORD_COUNT, assert_error, build_config};
use crate::mock_store::MockStore;
use crate::page_reader::{build_run, create_reader};
use crate::pages::expire_log;

/// Returns `config` with the archive `name` in the directory of `fixture`.
fn move_archive(fixture: &Fixture, config: &ClusterConfig, name: &str) -> ClusterConfig {
    let archive = Some(ArchiveConfig::for_directory(&fixture.directory.path().join(name)));
    ClusterConfig { archive, ..config.clone() }
}

#[tokio::test]
async fn pin_outlasts_the_loss_of_each_copy_in_turn() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    // After the first step, the pin is as release 0.3.0 writes it.
    for directory in ["branch-copies", "branches", "branch-copies"] {
        fs::remove_dir_all(parent.directory.path().join("archive").join(directory))?;
        expire_log(&parent.archive, Position::MAX).await?;
    }
    assert_cluster_matches(&branch, &[650]).await?;
    Archive::delete_branch(&branch.config).await?;
    assert!(parent.archive.list_branches().await?.is_empty());
    Ok(())
}

/// Runs `command` on a branch of a new parent, and returns the pin count after a retention pass. As
/// with release 0.3.0, the command deletes only the first copy of the pin.
async fn count_pins_after_release_by_0_3_0(
    command: impl AsyncFnOnce(&Fixture) -> Result<()>,
) -> Result<usize> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    let copy_path = parent.list_files("branch-copies").remove(0);
    let copy = fs::read(&copy_path)?;
    command(&branch).await?;
    fs::create_dir_all(copy_path.parent().unwrap())?;
    fs::write(copy_path, copy)?;
    expire_log(&parent.archive, Position::MAX).await?;
    Ok(parent.archive.list_branches().await?.len())
}

#[tokio::test]
async fn pin_that_0_3_0_releases_after_the_copy_is_not_repaired() -> Result<()> {
    let detach = async |branch: &Fixture| {
        Ok(branch.archive.detach_branch(branch.build_options()).await.map(drop)?)
    };
    assert_eq!(count_pins_after_release_by_0_3_0(detach).await?, 0);
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "known issue: a branch that 0.3.0 has deleted keeps its pin")]
async fn pin_of_a_branch_that_0_3_0_deletes_is_not_repaired() {
    let delete = async |branch: &Fixture| Ok(Archive::delete_branch(&branch.config).await?);
    let pin_count = count_pins_after_release_by_0_3_0(delete).await.unwrap();
    assert_eq!(pin_count, 0, "known issue: a branch that 0.3.0 has deleted keeps its pin");
}

#[tokio::test]
async fn late_write_of_the_ages_admits_no_pin_of_an_expired_position() -> Result<()> {
    let parent = create_parent().await?;
    parent.archive.delete_expired(&mut Duration::ZERO.into(), Position::MAX).await?;
    let ages_path = parent.directory.path().join("archive/ages");
    let earlier_ages = fs::read(&ages_path)?;
    // With `protected` = 0, the archive is as a pass leaves it after it has listed the pins.
    expire_log(&parent.archive, Position(0)).await?;
    fs::write(ages_path, earlier_ages)?;
    assert_error(parent.create_branch(650, 8, 1).await, "older than the archive retains");
    Ok(())
}

#[tokio::test]
async fn archives_with_one_cluster_id_share_no_pin() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    let copy = move_archive(&parent, &branch.config, "copy");
    assert_error(parent.archive.create_branch(&copy).await, "belongs to another archive");
    assert!(Archive::find_unlinked(&copy).await?.is_none());
    let restore = link_restore(&parent.archive, &copy).await?;
    assert_error(restore.pin_source().await, "belongs to another archive");
    assert!(restore.find_unpinned_source().await?.is_some());
    restore.complete_restore(parent.build_options()).await?;
    expire_log(&parent.archive, Position::MAX).await?;
    assert_cluster_matches(&branch, &[650]).await
}

#[tokio::test]
async fn failed_creation_binds_neither_the_url_nor_the_position() -> Result<()> {
    let parent = create_parent().await?;
    let config = build_config(parent.config.archive.clone().unwrap(), parent.get_position(650));
    let wrong_config = move_archive(&parent, &config, "archive/identity/branch");
    assert!(parent.archive.create_branch(&wrong_config).await.is_err());
    let mut config = move_archive(&parent, &config, "branch");
    parent.archive.claim_branch(&config, None).await?;
    config.start_position = parent.get_position(700);
    parent.archive.create_branch(&config).await?;
    let pins = parent.archive.list_branches().await?.into_iter();
    let pins = Vec::from_iter(pins.map(|pin| (pin.position, pin.details.unwrap().address.archive)));
    assert_eq!(pins, [(config.start_position, config.archive.unwrap())]);
    Ok(())
}

#[tokio::test]
async fn pin_of_an_unmounted_branch_is_deleted_only_if_that_is_stated_to_be_lost() -> Result<()> {
    let parent = create_parent().await?;
    let child = parent.create_branch(650, 8, 1).await?;
    let _grandchild = child.create_branch(650, 8, 2).await?;
    let pin = &parent.archive.list_branches().await?[0];
    assert_error(parent.archive.delete_listed_branch(pin, true).await, "detach or delete it first");
    fs::remove_dir_all(child.directory.path().join("archive"))?;
    assert_error(parent.archive.delete_listed_branch(pin, false).await, "--is-lost");
    assert_error(parent.archive.create_branch(&child.config).await, "belongs to another archive");
    assert_eq!(parent.archive.list_branches().await?.len(), 1);
    parent.archive.delete_listed_branch(pin, true).await?;
    assert!(parent.archive.list_branches().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn creation_adopts_no_object_of_a_branch_that_0_3_0_has_half_deleted() -> Result<()> {
    let parent = create_parent().await?;
    let deleted = parent.create_branch(650, 8, 1).await?;
    deleted.upload_log(650..800, 100).await?;
    build_run(&deleted, 650..800).await?;
    fs::remove_file(deleted.directory.path().join("archive/source-linked"))?;
    fs::remove_dir_all(deleted.directory.path().join("archive/log"))?;
    parent.archive.create_branch(&deleted.config).await?;
    let branch = parent.open_descendant(&deleted.config, 650, 2).await?;
    branch.upload_log(650..800, 100).await?;
    assert_cluster_matches(&branch, &[800]).await
}

#[tokio::test]
async fn uploads_of_a_deleted_branch_block_no_cluster_on_its_prefix() -> Result<()> {
    let (parent, store) = (create_parent().await?, MockStore::start().await?);
    store.lock_state().is_versioned = true;
    for seed in 1..3 {
        let config = build_config(store.build_config("branch"), parent.get_position(650));
        parent.archive.create_branch(&config).await?;
        let branch = parent.open_descendant(&config, 650, seed).await?;
        branch.archive.claim_ownership(&Lineage::default()).await?;
        branch.upload_log(650..800, 100).await?;
        assert_cluster_matches(&branch, &[800]).await?;
        let pin = &parent.archive.list_branches().await?[0];
        parent.archive.delete_listed_branch(pin, false).await?;
        assert!(branch.archive.check_identity().await.is_err());
        branch.upload_log(650..900, 100).await?;
        if seed == 2 {
            Archive::delete_branch(&config).await?;
        }
    }
    assert_eq!(store.list_keys(""), [""; 0]);
    Ok(())
}

#[tokio::test]
async fn deletion_keeps_nested_archives_and_other_files() -> Result<()> {
    let parent = create_parent().await?;
    for name in ["staging", "objects", "log/nested"] {
        let branch = parent.create_branch(650, 8, 1).await?;
        let nested_path = branch.directory.path().join("archive").join(name);
        let nested = Fixture::create_with(|_| ArchiveConfig::for_directory(&nested_path)).await?;
        nested.upload_log(0..100, 100).await?;
        fs::write(nested_path.parent().unwrap().join("notes.txt"), "a user's file")?;
        fs::write(nested_path.join("empty"), [])?;
        let mut expected_files = branch.list_files("");
        expected_files.retain(|path| path.starts_with(&nested_path) || path.ends_with("notes.txt"));
        branch.upload_log(650..800, 100).await?;
        branch.archive.put_object("engine/identity", "own".into()).await?;
        Archive::delete_branch(&branch.config).await?;
        assert_eq!(branch.list_files(""), expected_files, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn copy_that_the_store_damages_replaces_no_source() -> Result<()> {
    let (parent, store) = (create_parent().await?, MockStore::start().await?);
    for (is_branch, directory) in [(true, "packs"), (true, "manifests"), (false, "packs")] {
        let name = format!("{is_branch}-{directory}");
        let config = build_config(store.build_config(&name), parent.get_position(650));
        if is_branch {
            parent.archive.create_branch(&config).await?;
        } else {
            link_restore(&parent.archive, &config).await?.pin_source().await?;
        }
        let target = parent.open_descendant(&config, 650, 1).await?;
        let copy_pages = async || match is_branch {
            true => target.archive.detach_branch(target.build_options()).await,
            false => target.archive.complete_restore(target.build_options()).await,
        };
        store.lock_state().damaged_prefix = Some(format!("{name}/{directory}/"));
        assert_error(copy_pages().await, "the source is still needed");
        assert_eq!(parent.archive.list_branches().await?.len(), 1);
        assert_cluster_matches(&target, &[650]).await?;

        // An object of an earlier run is damaged after it was read back.
        let first_shard = ShardSet([ShardId(0)].into());
        target.archive.copy_source_pages(&first_shard, target.build_options(), 1).await?;
        for key in store.list_keys(&format!("{name}/{directory}/")) {
            store.lock_state().objects.insert(key, "damaged".into());
        }
        copy_pages().await?;
        assert!(parent.archive.list_branches().await?.is_empty());
        assert_cluster_matches(&parent.open_descendant(&config, 650, 1).await?, &[650]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn failed_restore_keeps_the_pin_that_its_branch_needs() -> Result<()> {
    let source = create_parent().await?;
    let (config, archive) = link_target(&source, "target", 650).await?;
    archive.pin_source().await?;
    let branch = source.open_descendant(&config, 650, 1).await?.create_branch(650, 8, 2).await?;
    let packs = source.list_files("packs");
    let contents = Vec::from_iter(packs.iter().map(|path| fs::read(path).unwrap()));
    packs.iter().try_for_each(|path| fs::write(path, []))?;
    assert_error(archive.complete_restore(source.build_options()).await, "packs/");
    packs.iter().zip(contents).try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    expire_log(&source.archive, Position::MAX).await?;
    assert_cluster_matches(&branch, &[650]).await
}

#[tokio::test]
async fn pinned_position_is_resumed_after_it_has_left_the_retention() -> Result<()> {
    let source = create_parent().await?;
    let (restore_config, restore) = link_target(&source, "target", 650).await?;
    restore.pin_source().await?;
    let config = build_config(source.config.archive.clone().unwrap(), source.get_position(700));
    let branch_config = move_archive(&source, &config, "branch");
    source.archive.claim_branch(&branch_config, Some("--at noon".to_owned())).await?;
    expire_log(&source.archive, Position::MAX).await?;

    source.restore(&source.archive, &restore_config).await?;
    source.archive.create_branch(&branch_config).await?;
    let branch = source.open_descendant(&branch_config, 700, 1).await?;
    let find_position = |request| branch.archive.find_requested_position(None, request);
    assert_eq!(
        [Some("--at noon"), Some("--at ten"), None].map(find_position),
        [Some(config.start_position), None, None]
    );
    assert_cluster_matches(&branch, &[700]).await
}

#[tokio::test]
async fn pin_of_a_branch_without_credentials_is_deleted_if_that_is_stated_to_be_lost() -> Result<()>
{
    let (parent, store) = (create_parent().await?, MockStore::start().await?);
    let config = build_config(store.build_config("branch"), parent.get_position(650));
    parent.archive.create_branch(&config).await?;
    drop(store);
    let pin = &parent.archive.list_branches().await?[0];
    assert_error(parent.archive.delete_listed_branch(pin, false).await, "credentials.toml");
    parent.archive.delete_listed_branch(pin, true).await?;
    assert!(parent.archive.list_branches().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn creation_deletes_nothing_of_a_detached_branch_that_has_lost_its_marker() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    branch.archive.detach_branch(branch.build_options()).await?;
    expire_log(&parent.archive, Position::MAX).await?;
    fs::remove_file(branch.directory.path().join("archive/import-complete"))?;
    let expected_files = branch.list_files("");
    for start_position in [branch.config.start_position, parent.get_position(RECORD_COUNT)] {
        let config = ClusterConfig { start_position, ..branch.config.clone() };
        assert!(parent.archive.create_branch(&config).await.is_err());
        assert_eq!(branch.list_files(""), expected_files);
    }
    Ok(())
}

#[tokio::test]
async fn import_that_the_store_damages_is_incomplete_until_it_is_repeated() -> Result<()> {
    let (store, directory) = (MockStore::start().await?, tempfile::tempdir()?);
    fs::write(directory.path().join("1"), [7; PAGE_SIZE])?;
    let config = build_config(store.build_config("import"), Position(0));
    let pages = Arc::new(PageDirectory::open(directory.path())?);
    store.lock_state().damaged_prefix = Some("import/packs/".to_owned());
    assert_error(import_pages(&config, pages.clone()).await, "the source is still needed");
    assert!(Archive::open(&config).await.is_err());
    import_pages(&config, pages).await?;
    let reader = create_reader(&Archive::open(&config).await?);
    let page = reader.read_page(PageId::new(1, 0), Position(0), &[]).await?;
    assert!(page == PageContent::Image([7; PAGE_SIZE].into()));
    Ok(())
}

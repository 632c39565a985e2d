//! Commands on a prefix or a source that an earlier command, a loss or retention has changed.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{Archive, SegmentRange, link_restore};
use surgepage_format::Position;

use crate::branches::{create_parent, link_target};
use crate::fixture::assert_error;
use crate::pages::expire_log;

#[tokio::test]
async fn repeated_restore_without_a_pin_refuses_an_expired_position() -> Result<()> {
    let source = create_parent().await?;
    let (config, _) = link_target(&source, "target", 650).await?;
    link_restore(&source.archive, &config).await?;
    expire_log(&source.archive, Position::MAX).await?;
    assert!(link_restore(&source.archive, &config).await.is_err());
    Ok(())
}

#[tokio::test]
async fn restore_replaces_a_branch_only_if_it_was_never_linked() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    assert_error(link_restore(&parent.archive, &branch.config).await, "already holds a branch");
    Archive::delete_branch(&branch.config).await?;
    parent.archive.claim_branch(&branch.config, None).await?;
    let restore = link_restore(&parent.archive, &branch.config).await?;
    assert!(!restore.get_source().unwrap().is_branch);
    assert!(parent.archive.list_branches().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn branch_commands_succeed_once_the_parent_has_another_archive() -> Result<()> {
    let parent = create_parent().await?;
    let (detached, lost) =
        (parent.create_branch(650, 8, 1).await?, parent.create_branch(650, 8, 2).await?);
    detached.archive.detach_branch(detached.build_options()).await?;
    fs::remove_dir_all(parent.directory.path().join("archive"))?;
    Archive::open_or_create(&parent.config).await?;
    Archive::open(&detached.config).await?.detach_branch(detached.build_options()).await?;
    Ok(Archive::delete_branch(&lost.config).await?)
}

#[tokio::test]
async fn deletion_removes_a_damaged_segment_and_keeps_the_file_of_a_user() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    branch.upload_log(650..800, 100).await?;
    fs::write(&branch.list_files("log")[0], [])?;
    let user_path = branch.directory.path().join("archive/log/000000010000000000000001");
    fs::write(&user_path, "text")?;
    Archive::delete_branch(&branch.config).await?;
    assert_eq!(branch.list_files(""), [user_path]);
    Ok(())
}

#[tokio::test]
async fn upload_delay_of_a_deleted_branch_does_not_apply_to_the_next_one() -> Result<()> {
    let parent = create_parent().await?;
    let deleted = parent.create_branch(650, 8, 1).await?;
    Archive::delete_branch(&deleted.config).await?;
    parent.archive.create_branch(&deleted.config).await?;
    let old_archive = deleted.archive.clone();
    let mut branch = deleted;
    branch.archive = Archive::open(&branch.config).await?;
    branch.upload_log(650..800, 100).await?;
    let delay = SegmentRange { start: branch.get_position(650), end: branch.get_position(900) };
    let time = SystemTime::now() + Duration::from_secs(60);
    old_archive.record_upload_delay(delay).await?;
    assert_eq!(branch.archive.find_position_at(time).await?, Some(branch.get_position(800)));
    branch.archive.record_upload_delay(delay).await?;
    assert_error(branch.archive.find_position_at(time).await, "uploads were delayed");
    Ok(())
}

#[tokio::test]
async fn handle_of_a_deleted_branch_changes_no_object_of_the_next_one() -> Result<()> {
    let parent = create_parent().await?;
    parent.archive.put_object("name", "parent".into()).await?;
    let deleted = parent.create_branch(650, 8, 1).await?;
    Archive::delete_branch(&deleted.config).await?;
    parent.archive.create_branch(&deleted.config).await?;
    assert_error(deleted.archive.put_object("name", "deleted".into()).await, "replaced");
    assert_error(deleted.archive.delete_object("name").await, "replaced");
    let contents = Archive::open(&deleted.config).await?.get_object("name").await?;
    assert_eq!(contents, Some("parent".into()));
    Ok(())
}

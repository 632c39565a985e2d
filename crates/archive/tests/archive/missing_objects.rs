//! A position is restorable while any chain of snapshots and log to it is complete. Otherwise the
//! scrub says so.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{Archive, UnrecordedTime, link_restore};
use surgepage_format::native::Operation;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::branches::{assert_cluster_matches, create_parent, link_target};
use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT, assert_error};
use crate::page_reader::{assert_positions_match, create_reader};
use crate::pages::expire_log;
use crate::scrub::find_damage;

#[tokio::test]
async fn scrub_reports_each_object_whose_loss_or_damage_fails_an_export() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    expire_log(&parent.archive, parent.get_position(1500)).await?;
    expire_log(&parent.archive, Position::MAX).await?;
    let mut failure_count = 0;
    for path in parent.list_files("") {
        // Without the identity, nothing opens the archive. The scrub itself deletes a damaged index.
        if path.ends_with("identity") || path.to_str().unwrap().contains("/page-index/") {
            continue;
        }
        let contents = fs::read(&path)?;
        for is_lost in [true, false] {
            if is_lost { fs::remove_file(&path) } else { fs::write(&path, "damaged") }?;
            let results = [
                parent
                    .read_shards(&parent.archive, 0..2, parent.get_position(RECORD_COUNT - 100))
                    .await,
                branch.read_shards(&branch.archive, 0..2, branch.config.start_position).await,
            ];
            if results.iter().any(Result::is_err) {
                let items = parent.archive.list_scrub_items().await?;
                assert!(
                    !find_damage(&parent, &items).await?.is_empty(),
                    "{path:?}, lost: {is_lost}"
                );
                failure_count += 1;
            }
            fs::write(&path, &contents)?;
        }
    }
    assert!(failure_count >= 20, "{failure_count}");
    assert!(find_damage(&parent, &parent.archive.list_scrub_items().await?).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn scrub_reports_a_damaged_named_object() -> Result<()> {
    let fixture = create_parent().await?;
    fixture.archive.put_object("native/control", "contents".into()).await?;
    fs::write(&fixture.list_files("objects")[0], "damaged")?;
    let damage = find_damage(&fixture, &fixture.archive.list_scrub_items().await?).await?;
    assert!(damage.len() == 1 && damage[0].contains("objects/native/control"), "{damage:?}");
    Ok(())
}

#[tokio::test]
async fn replica_that_has_manifests_before_their_packs_restores_its_newest_position() -> Result<()>
{
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 500..600).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    let older_packs = fixture.list_files("packs");
    for indexes in [1000..1100, 1700..1750] {
        fixture.write_snapshot(0..SHARD_COUNT, indexes).await?;
    }
    let mut packs = fixture.list_files("packs");
    packs.retain(|path| !older_packs.contains(path));
    packs.iter().try_for_each(fs::remove_file)?;
    assert_cluster_matches(&fixture, &[RECORD_COUNT]).await?;
    let (config, archive) = link_target(&fixture, "target", RECORD_COUNT).await?;
    archive.complete_restore(fixture.build_options()).await?;
    let target = fixture.open_descendant(&config, RECORD_COUNT, 1).await?;
    target.assert_pages_match(RECORD_COUNT).await?;

    older_packs.iter().try_for_each(fs::remove_file)?;
    assert_eq!(fixture.archive.find_restorable_range().await?.oldest, None);
    assert_error(fixture.read_pages(&fixture.archive, config.start_position).await, "packs/");
    Ok(())
}

#[tokio::test]
async fn damaged_snapshot_of_a_pin_supersedes_nothing() -> Result<()> {
    let parent = create_parent().await?;
    let mut manifests = parent.list_files("manifests");
    let name = manifests.remove(1).file_name().unwrap().to_str().unwrap().to_owned();
    let branch = parent.create_branch(1200, 8, 1).await?;
    fs::remove_file(&parent.list_files(format!("packs/{}", name.rsplit('-').next().unwrap()))[0])?;
    assert_error(expire_log(&parent.archive, Position::MAX).await, "is damaged");
    assert_cluster_matches(&branch, &[1200]).await
}

#[tokio::test]
async fn damaged_block_of_a_source_fails_only_its_pages_until_they_are_overwritten() -> Result<()> {
    let (mut source, image) = (Fixture::create().await?, [7; PAGE_SIZE]);
    let page_ids = [0, 1].map(|block| PageId::new(1, block));
    let writes = page_ids.map(|page_id| (page_id, Operation::Image(&image)));
    source.set_operations([writes[0], writes[1], writes[0]].into_iter());
    source.upload_log(0..3, 1).await?;
    source.write_snapshot(0..SHARD_COUNT, 2..2).await?;
    expire_log(&source.archive, Position::MAX).await?;
    let (config, archive) = link_target(&source, "target", 3).await?;
    let path = &source.list_files("packs")[0];
    let contents = fs::read(path)?;
    fs::write(path, vec![0; contents.len()])?;

    let (position, shard) = (config.start_position, ShardId::for_page(page_ids[0], SHARD_COUNT));
    let (reader, expected) = (create_reader(&archive), PageContent::Image(image.into()));
    assert!(reader.read_page(page_ids[0], position, &[]).await? == expected);
    assert_error(reader.read_page(page_ids[1], position, &[]).await, "packs/");
    let shards = ShardSet([shard].into());
    let reconstruction =
        archive.reconstruct_pages(&shards, position, source.build_options()).await?;
    let (histories, _) = reconstruction.read_histories(shard, PageId::default()).await?;
    let loaded = histories.into_iter().map(|(_, mut intervals)| intervals.remove(0).content);
    assert!(loaded.eq([expected, PageContent::Damaged]));
    assert_error(archive.complete_restore(source.build_options()).await, "packs/");

    fs::write(path, contents)?;
    link_restore(&source.archive, &config).await?.complete_restore(source.build_options()).await?;
    assert_positions_match(&source, &reader, [3]).await
}

#[tokio::test]
async fn owner_outlasts_the_damage_of_each_copy_in_turn() -> Result<()> {
    let fixture = create_parent().await?;
    fixture.archive.claim_ownership(&Lineage::default()).await?;
    for index in [1, 0, 1] {
        fs::write(&fixture.list_files("owners")[index], "damaged")?;
        let archive = Archive::open(&fixture.config).await?;
        let pages = fixture.read_pages(&archive, fixture.get_position(650)).await?;
        assert!(pages == fixture.compute_pages(650));
        archive.delete_expired(&mut UnrecordedTime::default(), Position::MAX).await?;
    }
    Ok(())
}

#[tokio::test]
async fn time_before_a_gap_is_not_resolved() -> Result<()> {
    let (fixture, now) = (Fixture::create().await?, SystemTime::now());
    fixture.upload_log(0..300, 100).await?;
    let paths = fixture.list_files("log");
    for (path, hours) in paths.iter().zip([5, 3, 1]) {
        File::open(path)?.set_modified(now - Duration::from_hours(hours))?;
    }
    let time = now - Duration::from_hours(2);
    let find_position = async || {
        let position = fixture.archive.find_position_at(time).await?.unwrap();
        fixture.archive.check_no_gap_after(position, time).await.map(|()| position)
    };
    assert_eq!(find_position().await?, fixture.get_position(200));
    fs::remove_file(&paths[1])?;
    assert_error(find_position().await, "under log/ is missing");
    Ok(())
}

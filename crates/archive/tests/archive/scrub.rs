//! What a scrub finds.

use std::fs;

use anyhow::Result;
use surgepage_archive::ScrubItem;
use surgepage_format::Position;

use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT};
use crate::page_reader::build_run;
use crate::pages::expire_log;

pub async fn find_damage(fixture: &Fixture, items: &[ScrubItem]) -> Result<Vec<String>> {
    let mut damage = Vec::new();
    for &item in items {
        let error = fixture
            .archive
            .scrub_item(item, fixture.get_position(RECORD_COUNT), &mut async |_| {})
            .await?;
        damage.extend(error.map(|error| error.to_string()));
    }
    Ok(damage)
}

#[tokio::test]
async fn scrub_names_each_damaged_or_lost_object_and_ignores_expired_ones() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 500..600).await?;
    build_run(&fixture, 0..1000).await?;
    let items = fixture.archive.list_scrub_items().await?;
    assert!(find_damage(&fixture, &items).await?.is_empty());
    for directory in ["log", "packs", "manifests"] {
        let path = fixture.list_files(directory).remove(0);
        let original = fs::read(&path)?;
        let mut damaged = original.clone();
        damaged[original.len() - 9] ^= 1;
        fs::write(&path, damaged)?;
        let damage = find_damage(&fixture, &items).await?;
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(damage.len() == 1 && damage[0].contains(name), "{directory}: {damage:?}");
        fs::remove_file(&path)?;
        let expected_count = usize::from(directory != "manifests");
        assert_eq!(find_damage(&fixture, &items).await?.len(), expected_count, "{directory}");
        fs::write(path, original)?;
    }

    fs::write(&fixture.list_files("page-index/packs")[0], [0; 100])?;
    assert!(find_damage(&fixture, &items).await?.is_empty());
    assert!(fixture.list_files("page-index").is_empty());
    fixture.write_snapshot(0..SHARD_COUNT, 1700..1800).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    assert!(find_damage(&fixture, &items).await?.is_empty());
    Ok(())
}

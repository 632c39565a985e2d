//! Import, export and restore.

use std::sync::Arc;
use std::{fs, io};

use anyhow::Result;
use surgepage_archive::{
    Archive, Extent, PageDirectory, PageSource, SnapshotWriter, StoredPage, export_pages,
    import_pages,
};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::{Page, PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::fixture::{Fixture, Pages, SHARD_COUNT, assert_error, build_config};
use crate::pages::fill_archive;

/// A source whose reads fail.
struct FailingSource(Arc<PageDirectory>);

impl PageSource for FailingSource {
    fn describe(&self) -> String {
        self.0.describe()
    }

    fn list_extents(&self) -> io::Result<Vec<Extent>> {
        self.0.list_extents()
    }

    fn read_pages(&self, _first: PageId, _pages: &mut [Page]) -> io::Result<()> {
        Err(io::Error::other("injected failure"))
    }
}

pub fn build_target(fixture: &Fixture, start_position: Position) -> ClusterConfig {
    build_config(
        ArchiveConfig::for_directory(&fixture.directory.path().join("target")),
        start_position,
    )
}

/// Returns the file summaries of an export of `pages` that has completed `shard_count` shards.
async fn summarize_first_shards(
    fixture: &Fixture,
    pages: &Pages,
    shard_count: u32,
) -> Result<serde_json::Value> {
    let (partial, position) = (Fixture::create().await?, fixture.get_position(0));
    let mut writer = SnapshotWriter::new(partial.archive.clone(), position);
    for (&page_id, image) in pages {
        let shard = ShardId::for_page(page_id, SHARD_COUNT);
        if shard.0 < shard_count {
            let page = StoredPage { page_id, image: Some(image.clone()) };
            writer.write_pages(shard, position, &[page]).await?;
        }
    }
    writer.publish(position).await?;
    let directory = partial.directory.path().join("export");
    export_pages(&partial.archive, position, &directory, partial.build_options()).await?;
    let progress = fs::read(directory.join("export.json"))?;
    Ok(serde_json::from_slice::<serde_json::Value>(&progress)?["files"].take())
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_export_and_import_resume() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    let output_directory = fixture.directory.path().join("export");
    let export = |record_count| {
        let position = fixture.get_position(record_count);
        export_pages(&fixture.archive, position, &output_directory, fixture.build_options())
    };
    let expected_pages = fixture.compute_pages(1333);
    assert_eq!(export(1333).await?.page_count, expected_pages.len() as u64);
    assert_error(export(1400).await, "already holds an export");

    let progress_path = output_directory.join("export.json");
    let mut progress: serde_json::Value = serde_json::from_slice(&fs::read(&progress_path)?)?;
    progress["exported_shard_count"] = 3.into();
    progress["files"] = summarize_first_shards(&fixture, &expected_pages, 3).await?;
    fs::write(progress_path, progress.to_string())?;
    assert_error(PageDirectory::open(&output_directory), "not complete");
    assert_eq!(export(1333).await?.resumed_shard_count, 3);

    let source = Arc::new(PageDirectory::open(&output_directory)?);
    assert_error(import_pages(&fixture.config, source.clone()).await, "a started cluster");
    let target = build_target(&fixture, Position(0));
    assert_error(import_pages(&target, Arc::new(FailingSource(source.clone()))).await, "injected");
    assert_error(Archive::open_or_create(&target).await, "not complete");
    import_pages(&target, source.clone()).await?;

    fs::remove_file(fixture.directory.path().join("target/import-complete"))?;
    fs::remove_file(&fixture.list_files("../target/manifests")[0])?;
    assert!(import_pages(&target, source).await?.resumed_shard_count < SHARD_COUNT);
    assert!(
        fixture.read_pages(&Archive::open(&target).await?, Position(0)).await? == expected_pages
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_copies_the_pages_of_a_position_and_the_named_objects() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    fixture.archive.put_object("engine/control", "contents".into()).await?;
    let restore = async |target| fixture.restore(&fixture.archive, target).await;
    let future_target = build_target(&fixture, Position::MAX);
    assert_error(restore(&future_target).await, "is not archived");
    assert_error(restore(&fixture.config).await, "its own cluster_id");

    let target = build_target(&fixture, fixture.get_position(905));
    restore(&target).await?;
    let archive = Archive::open(&target).await?;
    assert!(
        fixture.read_pages(&archive, target.start_position).await? == fixture.compute_pages(905)
    );
    assert_eq!(archive.get_object("engine/control").await?, Some("contents".into()));
    assert_eq!(restore(&target).await?.resumed_shard_count, SHARD_COUNT);
    Ok(())
}

#[test]
fn invalid_page_files_are_refused() -> Result<()> {
    for (name, length, expected_text) in [
        ("7", 100, "100 bytes"),
        ("07", 8192, "decimal"),
        ("table", 8192, "decimal"),
        ("7", 0, "no pages"),
    ] {
        let directory = tempfile::tempdir()?;
        fs::write(directory.path().join(name), vec![1; length])?;
        assert_error(PageDirectory::open(directory.path()), expected_text);
    }
    Ok(())
}

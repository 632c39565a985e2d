//! The primary deletes no archived object on the evidence of a failed read, and renews its pins.

use std::fs;

use anyhow::Result;

use super::{get_archive_directory, list_objects, publish_snapshot, write_random_file};
use crate::harness::{TestDatabase, wait_until};

#[test]
fn chunks_of_a_snapshot_outlast_a_failed_read_of_it() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    write_random_file(&primary, "pg_multixact/members/1000", 200_000)?;
    publish_snapshot(&primary)?;
    let [chunks, snapshots] =
        ["chunks", "snapshots"].map(|name| list_objects(&database, name).unwrap());
    write_random_file(&primary, "pg_multixact/members/1000", 200_000)?;
    publish_snapshot(&primary)?;
    drop(primary);
    snapshots.iter().try_for_each(|path| fs::write(path, "a damaged reply"))?;
    publish_snapshot(&database.start_node(&[])?)?;
    assert!(!chunks.is_empty() && chunks.iter().all(|path| path.exists()), "{chunks:?}");
    Ok(())
}

#[test]
fn primary_replaces_lost_pins() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    publish_snapshot(&primary)?;
    let directory = get_archive_directory(&database).join("pins");
    let paths = ["postgres", "postgres-wal"].map(|name| directory.join(name));
    let wait_for_pins =
        || wait_until("both pins exist", || Ok(paths.iter().all(|path| path.exists())));
    wait_for_pins()?;
    paths.iter().try_for_each(fs::remove_file)?;
    wait_for_pins()
}

//! A restore has the version of each user file that was in force at its position.

use std::fs;

use anyhow::Result;

use super::{check_restored_primary, publish_snapshot, save_record_after};
use crate::harness::TestDatabase;

#[test]
fn history_has_every_version_of_a_busy_file() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    publish_snapshot(&primary)?;
    let mut positions = Vec::new();
    for version in 0..30 {
        fs::write(primary.get_data_directory().join("busy"), version.to_string())?;
        // The statement waits for the save, and changes no other file. A commit separates the
        // position from that of the next save.
        positions.push(save_record_after(&primary, "alter system reset geqo")?);
        save_record_after(&primary, "")?;
    }
    check_restored_primary(&database, positions[25], |node| {
        assert_eq!(fs::read_to_string(node.get_data_directory().join("busy"))?, "25");
        Ok(())
    })?;
    assert_eq!(primary.read_log().matches("a file changes often").count(), 1);
    Ok(())
}

//! A node opens before it has its old SLRU segments, and nothing in it can observe that.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_local_postgres::NodeProcess;

use super::{
    check_restored_primary, create_database_without_copies, list_objects, promote_node,
    publish_snapshot, save_record_after, shut_down_node,
};
use crate::harness::{TestDatabase, wait_until, wait_until_true};

const MEMBERS_DIRECTORY: &str = "pg_multixact/members";
/// Reads from every segment.
const MEMBERS_QUERY: &str = "select count(*), sum(hashtext(id || xid::text || mode))
     from generate_series(1, 2000, 7) id, pg_get_multixact_members(id::text::xid)";

/// Fills about 40 segments with multixacts of 101 members. Returns the result of [`MEMBERS_QUERY`].
fn create_multixacts(database: &TestDatabase) -> Result<(NodeProcess, String)> {
    let primary = database.start_node(&["-cmax_prepared_transactions=100", "-cautovacuum=off"])?;
    let mut script = "set synchronous_commit = off; create table t as select 1 n;".to_owned();
    for index in 0..100 {
        script += &format!("begin; select from t for share; prepare transaction '{index}';");
    }
    script += "do 'begin for i in 1..21000 loop perform from t for share; commit; end loop; end';";
    script.extend((0..100).map(|index| format!("commit prepared '{index}';")));
    primary.endpoint.run_sql(&script)?;
    publish_snapshot(&primary)?;
    let expected = primary.endpoint.run_sql(MEMBERS_QUERY)?;
    Ok((primary, expected))
}

fn read_segments(data_directory: &Path) -> Result<Vec<(std::ffi::OsString, Vec<u8>)>> {
    let mut segments = Vec::new();
    for entry in data_directory.join(MEMBERS_DIRECTORY).read_dir()? {
        let entry = entry?;
        segments.push((entry.file_name(), fs::read(entry.path())?));
    }
    segments.sort();
    Ok(segments)
}

/// Archives segment 0 again, as the oldest file, and returns both copies of its new chunk.
fn isolate_first_chunk(database: &TestDatabase, primary: &NodeProcess) -> Result<Vec<PathBuf>> {
    let previous_chunks = list_objects(database, "chunks")?;
    let path = primary.get_data_directory().join(MEMBERS_DIRECTORY).join("0000");
    // The last 12 bytes of a page of members are unused. A rewrite of the whole file would let a
    // concurrent snapshot copy it while it is truncated.
    let file = fs::File::options().write(true).open(path)?;
    file.write_all_at(&[1], 8191)?;
    file.set_modified(std::time::UNIX_EPOCH)?;
    publish_snapshot(primary)?;
    let mut chunks = list_objects(database, "chunks")?;
    chunks.retain(|path| !previous_chunks.contains(path));
    assert_eq!(chunks.len(), 2, "expected both copies of one chunk: {chunks:?}");
    Ok(chunks)
}

/// Makes reads of an object fail with an I/O error, as in an outage, until it is dropped.
pub struct UnreachableObject(PathBuf, tempfile::TempPath);

impl UnreachableObject {
    pub fn new(path: &Path) -> Result<Self> {
        let saved_path = tempfile::NamedTempFile::new()?.into_temp_path();
        fs::rename(path, &saved_path)?;
        // Opening a socket file fails with ENXIO.
        let socket_path = saved_path.with_extension("socket");
        std::os::unix::net::UnixListener::bind(&socket_path)?;
        fs::rename(socket_path, path)?;
        Ok(Self(path.to_owned(), saved_path))
    }
}

impl Drop for UnreachableObject {
    fn drop(&mut self) {
        fs::rename(&self.1, &self.0).unwrap();
    }
}

#[test]
fn queries_backups_and_promotions_wait_for_an_old_segment() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (primary, expected) = create_multixacts(&database)?;
    // No primary will run to turn full-page images on for the backup.
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('backup')")?;
    let chunks = isolate_first_chunk(&database, &primary)?;
    let segments = read_segments(&primary.get_data_directory())?;
    drop(primary);
    let outage = UnreachableObject::new(&chunks[0])?;
    let read_node = database.start_node(&["--read-node"])?;
    let mut successor = database.start_node(&["--read-node"])?;
    let endpoint = &read_node.endpoint;
    thread::scope(|scope| {
        let outage = outage;
        let query = scope.spawn(|| endpoint.run_sql(MEMBERS_QUERY));
        let backup = scope.spawn(|| endpoint.take_base_backup(&[]));
        wait_until_true(
            endpoint,
            "select phase ~ 'estimating|streaming' from pg_stat_progress_basebackup",
        )?;
        let promotion = scope.spawn(|| promote_node(&database, &successor));
        wait_until("the fetch is retried", || {
            Ok([&read_node, &successor]
                .iter()
                .all(|node| node.read_log().matches("retrying").count() > 1))
        })?;
        assert!(!query.is_finished() && !backup.is_finished() && !promotion.is_finished());
        assert!(!successor.read_log().contains("published a metadata snapshot"));
        drop(outage);
        assert_eq!(query.join().unwrap()?, expected);
        assert!(read_segments(&backup.join().unwrap()?.data_directory)? == segments);
        promotion.join().unwrap()
    })?;
    shut_down_node(&mut successor)?;
    shut_down_node(&mut database.start_node(&[])?)?;
    assert_eq!(database.start_node(&["--read-node"])?.endpoint.run_sql(MEMBERS_QUERY)?, expected);
    Ok(())
}

#[test]
fn truncation_removes_a_segment_that_is_not_restored_yet() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (primary, _) = create_multixacts(&database)?;
    let outage = UnreachableObject::new(&isolate_first_chunk(&database, &primary)?[0])?;
    let read_node = database.start_node(&["--read-node", "-chot_standby_feedback=off"])?;
    primary.endpoint.run_sql("alter database template0 allow_connections true")?;
    primary.endpoint.run_program("vacuumdb", &["--all", "--freeze"])?;
    drop(outage);
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    let query = format!("select pg_ls_dir('{MEMBERS_DIRECTORY}') order by 1");
    let expected = primary.endpoint.run_sql(&query)?;
    assert!(!expected.contains("0000"), "{expected}");
    assert_eq!(read_node.endpoint.run_sql(&query)?, expected);
    Ok(())
}

#[test]
fn restart_reuses_only_segments_with_the_archived_checksum() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (mut primary, expected) = create_multixacts(&database)?;
    let chunks = isolate_first_chunk(&database, &primary)?;
    primary.send_signal(Signal::SIGKILL);
    // A power loss can zero a file and keep its length and modification time.
    let path = primary.get_data_directory().join(MEMBERS_DIRECTORY).join("0001");
    let metadata = path.metadata()?;
    fs::write(&path, vec![0; metadata.len() as usize])?;
    fs::File::open(&path)?.set_modified(metadata.modified()?)?;
    chunks.iter().try_for_each(fs::remove_file)?;
    primary.restart(database.create_command("start"))?;
    assert_eq!(primary.endpoint.run_sql(MEMBERS_QUERY)?, expected);
    assert!(!primary.read_log().contains("trying an older metadata snapshot"));
    Ok(())
}

fn check_node_failure(database: &TestDatabase, options: &[&str]) -> Result<()> {
    let log = match database.start_node(options) {
        Ok(mut node) => node.wait_for_exit().map(|_| node.read_log())?,
        Err(error) => error.to_string(),
    };
    assert!(log.contains("cannot restore pg_multixact/members/0000"), "{log}");
    Ok(())
}

#[test]
fn primary_archives_a_segment_again_that_a_read_node_found_damaged() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (mut primary, expected) = create_multixacts(&database)?;
    let chunks = isolate_first_chunk(&database, &primary)?;
    primary.send_signal(Signal::SIGKILL);
    chunks.iter().try_for_each(|path| fs::write(path, "damaged"))?;
    check_node_failure(&database, &["--read-node"])?;
    primary.restart(database.create_command("start"))?;
    publish_snapshot(&primary)?;
    for node in [&primary, &database.start_node(&["--read-node"])?] {
        assert_eq!(node.endpoint.run_sql(MEMBERS_QUERY)?, expected);
        assert!(!node.read_log().contains("trying an older metadata snapshot"));
    }
    Ok(())
}

#[test]
fn lost_old_segment_ends_the_node_and_the_next_uses_an_older_snapshot() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (primary, expected) = create_multixacts(&database)?;
    let chunks = isolate_first_chunk(&database, &primary)?;
    drop(primary);
    chunks.iter().try_for_each(fs::remove_file)?;
    check_node_failure(&database, &[])?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(MEMBERS_QUERY)?, expected);
    Ok(())
}

#[test]
fn lost_old_segment_fails_a_start_before_it_fences_the_primary() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (primary, _) = create_multixacts(&database)?;
    let chunks = isolate_first_chunk(&database, &primary)?;
    chunks.iter().try_for_each(|path| fs::write(path, "damaged"))?;
    check_node_failure(&database, &[])?;
    primary.endpoint.run_sql("insert into t values (2)")?;
    Ok(())
}

#[test]
fn restore_uses_an_older_snapshot_if_a_segment_is_lost() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let (primary, expected) = create_multixacts(&database)?;
    primary.endpoint.run_sql("alter system set work_mem = '9MB'")?;
    let chunks = isolate_first_chunk(&database, &primary)?;
    let position = save_record_after(&primary, "insert into t values (2)")?;
    drop(primary);
    chunks.iter().try_for_each(fs::remove_file)?;
    check_restored_primary(&database, position, |node| {
        assert_eq!(node.endpoint.run_sql(MEMBERS_QUERY)?, expected);
        assert_eq!(node.endpoint.run_sql("table t; show work_mem")?, "1\n2\n9MB");
        Ok(())
    })
}

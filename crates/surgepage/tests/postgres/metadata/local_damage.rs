//! Damage to a node's directory stays in that directory.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::Backup;
use surgepage_postgres_preload::message::FILE_JOURNAL_PATH;
use surgepage_postgres_process::{BIN_DIRECTORY_VARIABLE, Installation, TemporaryServer};

use super::{append_line, publish_snapshot, save_record_after, shut_down_node, write_random_file};
use crate::harness::{BINARY, Session, TestDatabase, assert_error_contains, wait_until};

/// Runs a checkpoint, and waits until `primary` has published it or has reported damage.
fn attempt_snapshot(primary: &NodeProcess) -> Result<()> {
    let count_snapshots = || primary.read_log().matches("published a metadata snapshot").count();
    let snapshot_count = count_snapshots();
    let _ = primary.endpoint.run_sql("create table other (); checkpoint");
    wait_until("the node publishes a snapshot or stops", || {
        Ok(count_snapshots() > snapshot_count
            || primary.read_log().contains("error: another program"))
    })
    .with_context(|| primary.read_log())
}

#[test]
fn removed_database_file_stops_the_node_and_the_next_one_has_it() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('s', true)")?;
    for path in ["pg_relation_filepath('t')", "'pg_xact/0000'", "'pg_replslot/s'", "'pg_notify'"] {
        let script = "drop table if exists t, other; create table t as select 7";
        let path = primary.endpoint.run_sql(&format!("{script}; select {path}"))?;
        publish_snapshot(&primary)?;
        fs::rename(
            primary.get_data_directory().join(&path),
            primary.endpoint.socket_directory.join("moved"),
        )?;
        attempt_snapshot(&primary)?;
        drop(primary);
        primary = database.start_node(&[])?;
        let rows =
            primary.endpoint.run_sql("table t; select slot_name from pg_replication_slots")?;
        assert_eq!(rows, "7\ns", "{path}");
    }
    Ok(())
}

#[test]
fn truncated_relation_file_stops_the_node_unless_postgres_truncated_it() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    for name in ["t", "vacuumed", "dropped", "truncated"] {
        primary
            .endpoint
            .run_sql(&format!("create table {name} as select generate_series(1, 1000)"))?;
    }
    publish_snapshot(&primary)?;
    let script = "insert into vacuumed table t; insert into dropped table t;
        begin; create table aborted as table t; rollback;
        begin; create table emptied as table t; truncate emptied; commit;
        delete from vacuumed; vacuum vacuumed; drop table dropped; truncate truncated";
    primary.endpoint.run_sql(script)?;
    publish_snapshot(&primary)?;
    let path = primary.endpoint.run_sql("select pg_relation_filepath('t')")?;
    fs::File::options().write(true).open(primary.get_data_directory().join(path))?.set_len(8192)?;
    attempt_snapshot(&primary)?;
    drop(primary);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select count(*) from t")?, "1000");
    Ok(())
}

#[test]
fn relation_file_that_loses_its_newest_pages_stops_the_node() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-cautovacuum=off"])?;
    primary.endpoint.run_sql("create extension pg_buffercache")?;
    let insertion = "insert into t select generate_series(1, 999)";
    // The later files displace that of `t` from the library's table of extensions.
    let other_insertions = "do $$ begin for n in 1..2000 loop
        execute format('create table t%s as select 1', n); commit; end loop; end $$";
    for script in [
        insertion.to_owned(),
        format!("{insertion}; vacuum full t"),
        format!("{insertion}; {other_insertions}"),
    ] {
        primary.endpoint.run_sql("drop table if exists t, other; create table t as select 0")?;
        publish_snapshot(&primary)?;
        // A checkpoint would write buffered pages back to the file.
        let path = primary.endpoint.run_sql(&format!(
            "set synchronous_commit = off; {script};
             select pg_relation_filepath('t') from pg_buffercache_evict_relation('t')"
        ))?;
        save_record_after(&primary, "")?;
        let path = primary.get_data_directory().join(path);
        fs::File::options().write(true).open(path)?.set_len(8192)?;
        attempt_snapshot(&primary)?;
        let log = primary.read_log();
        drop(primary);
        primary = database.start_node(&["-cautovacuum=off"])?;
        assert_eq!(primary.endpoint.run_sql("select count(*) from t")?, "1000", "{script}");
        assert!(log.contains("another program has removed or truncated"), "{log}");
    }
    Ok(())
}

#[test]
fn statement_on_a_cut_relation_file_fails_and_changes_nothing() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-cautovacuum=off"])?;
    let mut row_count = 0;
    primary.endpoint.run_sql("create table t (n int); create extension pg_buffercache")?;
    // The length comes from an extension, from a checkpoint's record of one, and from the start.
    for (added_count, checkpoint, statement) in [
        (1000, "", "insert into t values (0)"),
        (1000, "checkpoint", "vacuum full t"),
        (0, "", "select count(*) from t"),
    ] {
        let mut session = Session::connect(&primary.endpoint)?;
        let path =
            session.run_sql("select pg_relation_filepath('t') from pg_relation_size('t')")?;
        session.run_sql("select from t limit 0")?;
        row_count += added_count;
        primary.endpoint.run_sql(&format!(
            "insert into t select generate_series(1, {added_count}); {checkpoint};
             select pg_buffercache_evict_relation('t')"
        ))?;
        let path = primary.get_data_directory().join(path);
        fs::File::options().write(true).open(path)?.set_len(8192)?;
        assert!(session.run_sql(statement).is_err(), "{statement}");
        assert!(!primary.wait_for_exit()?.success());
        assert!(primary.read_log().contains("another program"), "{}", primary.read_log());
        primary = database.start_node(&["-cautovacuum=off"])?;
        assert_eq!(primary.endpoint.run_sql("select count(*) from t")?, row_count.to_string());
        publish_snapshot(&primary)?;
        primary = database.start_node(&["-cautovacuum=off"])?;
    }
    Ok(())
}

#[test]
fn statement_on_a_relation_without_its_last_segment_fails() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-cautovacuum=off"])?;
    let path =
        primary.endpoint.run_sql("create table t (n int); select pg_relation_filepath('t')")?;
    let path = primary.get_data_directory().join(path);
    // Empty pages fill the first segment without a gigabyte of WAL.
    fs::File::options().write(true).open(&path)?.set_len(1 << 30)?;
    primary.endpoint.run_sql("insert into t select generate_series(1, 1000)")?;
    let query = "select count(*) from t where ctid >= '(131071,0)'";
    assert_eq!(primary.endpoint.run_sql(query)?, "1000");
    fs::remove_file(path.with_extension("1"))?;
    let result = primary.endpoint.run_sql(query);
    assert!(result.is_err(), "{result:?}");
    assert!(!primary.wait_for_exit()?.success());
    assert!(primary.read_log().contains("another program"), "{}", primary.read_log());
    Ok(())
}

#[test]
fn base_backup_of_a_cut_relation_file_fails() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    let path = primary.endpoint.run_sql(
        "create table t as select generate_series(1, 1000); select pg_relation_filepath('t')",
    )?;
    publish_snapshot(&primary)?;
    let mut node = database.start_node(&["--read-node"])?;
    fs::File::options().write(true).open(node.get_data_directory().join(path))?.set_len(8192)?;
    assert!(node.endpoint.take_base_backup(&[]).is_err());
    assert!(!node.wait_for_exit()?.success());
    assert!(node.read_log().contains("another program"), "{}", node.read_log());
    Ok(())
}

#[test]
fn damaged_prepared_transaction_is_refused_by_an_import_and_outlasts_a_primary() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let flip_bit = |data_directory: &Path| {
        let entry = data_directory.join("pg_twophase").read_dir()?.next();
        let path = entry.context("no transaction is prepared")??.path();
        let mut bytes = fs::read(&path)?;
        bytes[20] ^= 1;
        anyhow::Ok(fs::write(path, bytes)?)
    };
    let mut server = TemporaryServer::start_new(&installation, &["max_prepared_transactions = 1"])?;
    server.endpoint.run_sql("begin; create table t as select 7; prepare transaction 'p'")?;
    server.stop()?;
    flip_bit(&server.data_directory)?;
    assert_error_contains(Backup::open(&server.data_directory), "fails its CRC");
    flip_bit(&server.data_directory)?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&[])?;
    flip_bit(&primary.get_data_directory())?;
    // PostgreSQL ignores a file with such a name.
    fs::write(primary.get_data_directory().join("pg_twophase/note"), "text")?;
    publish_snapshot(&primary)?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("commit prepared 'p'; table t")?, "7");
    Ok(())
}

#[test]
fn user_file_is_deleted_only_from_an_intact_data_directory() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    ["key", ".hidden"].iter().try_for_each(|name| append_line(&primary, name, "text"))?;
    publish_snapshot(&primary)?;
    let mut session = Session::connect(&primary.endpoint)?;
    for name in ["pg_logical/replorigin_checkpoint", "key"] {
        fs::remove_file(primary.get_data_directory().join(name))?;
    }
    let _ = session.run_sql("select pg_reload_conf()");
    drop(primary);
    let has_key = |node: &NodeProcess| node.get_data_directory().join("key").exists();
    let mut primary = database.start_node(&[])?;
    assert!(has_key(&primary));

    shut_down_node(&mut primary)?;
    fs::remove_dir_all(primary.get_data_directory())?;
    fs::create_dir(primary.get_data_directory())?;
    append_line(&primary, ".hidden", "text")?;
    primary.restart(database.create_command("start"))?;
    assert!(has_key(&primary));

    fs::remove_file(primary.get_data_directory().join("key"))?;
    assert_eq!(primary.endpoint.run_sql("select pg_reload_conf()")?, "t");
    assert!(!has_key(&database.start_node(&[])?));
    Ok(())
}

#[test]
fn renamed_large_file_has_one_of_its_names_at_all_times() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    let expected = write_random_file(&primary, "old", 2 << 20)?;
    publish_snapshot(&primary)?;
    fs::rename(primary.get_data_directory().join("old"), primary.get_data_directory().join("new"))?;
    primary.endpoint.run_sql("select pg_reload_conf()")?;
    for expected_presence in [[true, false], [false, true]] {
        let node = database.start_node(&["--read-node"])?;
        let has_file = |name| {
            fs::read(node.get_data_directory().join(name)).is_ok_and(|bytes| bytes == expected)
        };
        assert_eq!(["old", "new"].map(has_file), expected_presence);
        publish_snapshot(&primary)?;
    }
    Ok(())
}

#[test]
fn unreadable_files_keep_their_last_saved_version() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    // Root can read any file, so the agent runs under PostgreSQL's account.
    let (account, config_path) =
        (&database.installation.account, database.cluster.get_config_path());
    let binary = config_path.with_file_name("surgepage");
    fs::copy(BINARY, &binary)?;
    wait_until("the account owns the archive", || {
        Ok(account.take_ownership(&config_path.with_file_name("")).is_ok())
    })?;
    // A process that another test forked during the copy keeps the file open until its `exec`.
    wait_until("the copy is executable", || Ok(Command::new(&binary).output().is_ok()))?;
    let mut command = Command::new(binary);
    command.args(["postgres", "start", "--cluster"]).arg(config_path);
    command.env(BIN_DIRECTORY_VARIABLE, &database.installation.bin_directory);
    account.configure_command(&mut command);
    let primary = NodeProcess::start(command, &database.installation)?;
    fs::create_dir(primary.get_data_directory().join("keys"))?;
    append_line(&primary, "keys/key", "text")?;
    append_line(&primary, "postgresql.conf", "geqo = off")?;
    publish_snapshot(&primary)?;
    let set_modes = |mode| {
        let paths = ["keys", "postgresql.conf"].map(|name| primary.get_data_directory().join(name));
        paths
            .iter()
            .try_for_each(|path| fs::set_permissions(path, fs::Permissions::from_mode(mode)))
    };
    set_modes(0)?;
    publish_snapshot(&primary)?;
    let successor = database.start_node(&[])?;
    assert_eq!(successor.endpoint.run_sql("show geqo")?, "off");
    assert!(successor.get_data_directory().join("keys/key").exists());
    Ok(set_modes(0o700)?)
}

#[test]
fn start_follows_no_link_in_the_node_directory() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    shut_down_node(&mut primary)?;
    let (outside, data_directory) = (tempfile::tempdir()?, primary.get_data_directory());
    let outside_path = outside.path().join("file");
    fs::remove_file(data_directory.join("pg_ident.conf"))?;
    symlink(&outside_path, data_directory.join("pg_ident.conf"))?;
    primary.restart(database.create_command("start"))?;
    assert!(!outside_path.exists());

    shut_down_node(&mut primary)?;
    fs::write(&outside_path, "")?;
    fs::remove_dir_all(&data_directory)?;
    symlink(outside.path(), &data_directory)?;
    assert_error_contains(primary.restart(database.create_command("start")), "symbolic link");
    assert!(outside_path.exists());
    Ok(())
}

#[test]
fn file_journal_has_allocated_space_for_removals_on_a_full_disk() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t ()")?;
    publish_snapshot(&primary)?;
    let metadata = fs::metadata(primary.get_data_directory().join(FILE_JOURNAL_PATH))?;
    assert!(metadata.blocks() * 512 > metadata.len() + (1 << 20), "{} blocks", metadata.blocks());
    Ok(())
}

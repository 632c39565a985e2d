//! A primary's restarts, local disk use and refusals.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::fs::{CWD, Mode, mkfifoat};
use surgepage_client::{ClientError, Position, ServiceError};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};
use surgepage_protocol::control::holders::ListWriters;

use crate::harness::{
    ChildGuard, Session, TestDatabase, assert_error_contains, run_amcheck, wait_until,
    wait_until_true,
};

const OPTIONS: [&str; 2] = ["--set=shared_buffers=1MB", "--set=max_prepared_transactions=4"];

/// Leaves one of each kind of state that is not an ordinary table page.
fn build_state_script(suffix: &str) -> String {
    format!(
        "set allow_in_place_tablespaces = on;
         create tablespace space_{suffix} location '';
         create database database_{suffix};
         create table rows_{suffix} (id serial primary key, tags int[]) tablespace space_{suffix};
         insert into rows_{suffix} (tags) select array[n] from generate_series(1, 30000) n;
         create index on rows_{suffix} using gin (tags);
         delete from rows_{suffix} where id > 1000;
         vacuum rows_{suffix};
         insert into rows_{suffix} (tags) select array[n] from generate_series(1, 2000) n;
         create unlogged table unlogged_{suffix} (id int primary key);
         insert into unlogged_{suffix} values (1);
         select pg_switch_wal();"
    )
}

#[test]
fn new_primary_recovers_everything_after_a_crash_and_after_a_shutdown() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&OPTIONS)?;
    primary.endpoint.run_sql(&build_state_script("a"))?;
    let checkpoint = primary.endpoint.run_sql(
        "begin; update rows_a set tags = '{0}' where id = 1; prepare transaction 'transfer';
         checkpoint; select checkpoint_lsn from pg_control_checkpoint()",
    )?;
    wait_until("the snapshot is published", || Ok(primary.read_log().contains(&checkpoint)))?;
    primary.endpoint.run_sql(&(build_state_script("b") + "vacuum full pg_class"))?;
    drop(primary);

    for unlogged_count in [0, 50000] {
        let mut primary = database.start_node(&OPTIONS)?;
        assert_eq!(primary.endpoint.run_sql("select gid from pg_prepared_xacts")?, "transfer");
        for suffix in ["a", "b"] {
            let counts = primary.endpoint.run_sql(&format!(
                "select count(*) from rows_{suffix};
                 set enable_seqscan = off;
                 select count(*) from rows_{suffix} where tags @> '{{7}}';
                 select count(*) from unlogged_{suffix};
                 delete from unlogged_{suffix};
                 insert into unlogged_{suffix} select generate_series(1, 50000);
                 alter index unlogged_{suffix}_pkey set tablespace space_{suffix};
                 select count(*) from unlogged_{suffix} where id > 0;
                 \\connect database_{suffix}
                 select count(*) from pg_am"
            ))?;
            assert_eq!(counts, format!("3000\n2\n{unlogged_count}\n50000\n7"));
        }
        primary.send_signal(Signal::SIGTERM);
        assert!(primary.wait_for_exit()?.success());
    }
    let primary = database.start_node(&OPTIONS)?;
    let script = "commit prepared 'transfer'; select tags from rows_a where id = 1";
    assert_eq!(primary.endpoint.run_sql(script)?, "{0}");
    run_amcheck(&primary.endpoint)
}

#[test]
fn evicted_pages_leave_the_disk_and_stay_readable_past_the_history() -> Result<()> {
    let history = std::time::Duration::from_secs(1);
    let Some(database) = TestDatabase::create(|config| config.history = history)? else {
        return Ok(());
    };
    let primary = database.start_node(&OPTIONS)?;
    // An unrelated long transaction must not retain the pages.
    let mut long_session = Session::connect(&primary.endpoint)?;
    long_session.run_sql("begin; select pg_current_xact_id()")?;
    let mut session = Session::connect(&primary.endpoint)?;
    let path = primary.get_data_directory().join(session.run_sql(
        "begin; create table t as select generate_series(1, 200000) n; select pg_relation_filepath('t')",
    )?);
    assert!(path.metadata()?.blocks() * 512 > 4 << 20, "an open transaction retains its pages");
    session.run_sql("commit")?;
    // An extent tree may keep a block of its own.
    wait_until("the file is a hole", || Ok(path.metadata()?.blocks() * 512 < 8192))?;
    std::thread::sleep(2 * history);
    session.run_sql("create table later ()")?;
    std::thread::sleep(2 * history);
    session.check_rows("select sum(n) from t", "20000100000")
}

#[test]
fn unsafe_settings_and_statements_are_refused_without_fencing_the_primary() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    for (options, expected) in [
        (&["-cio_method=io_uring"][..], "io_uring"),
        (&["-cwal_level=minimal", "-cmax_wal_senders=0"], "does not support wal_level = 'minimal'"),
        (&["-cfsync=false"], "does not support fsync = 'off'"),
        (&["-cwal_sync_method=open_datasync"], "does not support wal_sync_method"),
        (&["-crestart_after_crash=on"], "does not support restart_after_crash"),
        (&["-cdata_directory=other"], "data_directory cannot be overridden"),
        (&["-cunknown=1"], "unrecognized configuration parameter"),
        (&["--lsn=FF/0"], "past the end of the log"),
        (&["--lsn=0/1"], "too old"),
    ] {
        assert_error_contains(database.start_node(options), expected);
    }
    let start_in = |directory| {
        run_command(database.create_command("start").args(["--listen=", "--dir"]).arg(directory))
    };
    assert_error_contains(start_in(primary.endpoint.socket_directory.clone()), "is running in");
    assert_error_contains(start_in(primary.get_data_directory()), "neither empty nor");

    let long_path = primary.endpoint.socket_directory.join("x".repeat(100));
    assert_error_contains(start_in(long_path), "must be shorter");

    let location = primary.endpoint.socket_directory.display();
    for statement in [
        "create database copied strategy FILE_COPY",
        "alter database template1 set tablespace pg_default",
        &format!("create tablespace outside location '{location}'"),
        "alter system set wal_level = minimal",
    ] {
        assert_error_contains(primary.endpoint.run_sql(statement), "surgepage does not support");
    }
    let script = "alter system set wal_level = logical; alter system reset all;
                  create table t (n int); copy t from program 'echo 7'; select n from t";
    assert_eq!(primary.endpoint.run_sql(script)?, "7");
    Ok(())
}

#[test]
fn nodes_start_on_a_log_that_ends_inside_the_padding_of_a_segment_switch() -> Result<()> {
    const SEGMENT_START: usize = 16 << 20;
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &[])?;
    let database = TestDatabase::import(&server, |_| {})?;
    server.start()?;
    let script = "create table t as select 1 n; select pg_switch_wal() - '0/0'";
    let end = server.endpoint.run_sql(script)?.parse::<usize>()?.next_multiple_of(8192) + 8192;
    let start = database.cluster.get_config().start_position.0 as usize;
    let segment = std::fs::read(server.data_directory.join("pg_wal/000000010000000000000001"))?;
    let batch = segment[start - SEGMENT_START..end - SEGMENT_START].to_vec();
    let client = database.cluster.create_client()?;
    database
        .runtime
        .block_on(async { client.open_exclusive_writer().await?.append(batch).await })?;

    crate::stream_end::end_stream(&database, "--accept-loss")?;
    let (read_node, primary) = (database.start_node(&["--read-node"])?, database.start_node(&[])?);
    primary.endpoint.run_sql("insert into t values (2)")?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    for node in [read_node, database.start_node(&[])?] {
        assert_eq!(node.endpoint.run_sql("select sum(n) from t")?, "3");
    }
    Ok(())
}

/// The new log has no state for the WAL before its start, so the primary must declare the padding.
#[test]
fn primary_starts_on_a_restore_from_inside_the_padding_of_a_segment_switch() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let script = "create table t as select 1 n; select pg_switch_wal() - '0/0'";
    let position = primary.endpoint.run_sql(script)?.parse::<u64>()?.next_multiple_of(8192) + 8192;
    primary.endpoint.run_sql("drop table t")?;
    crate::metadata::check_restored_primary(&database, Position(position), |node| {
        assert_eq!(node.endpoint.run_sql("insert into t values (2); select sum(n) from t")?, "3");
        Ok(())
    })
}

#[test]
fn rewrite_keeps_its_rows_if_a_checkpoint_passes_between_logging_and_writing() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut command = database.create_command("start");
    command.env("SURGEPAGE_TEST_PAUSE_FILE", "pause").arg("-ccheckpoint_timeout=1h");
    let primary = NodeProcess::start(command, &database.installation)?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql("create table t as select generate_series(1, 1000)")?;
    let pause_path = primary.get_data_directory().join("pause");
    std::fs::write(&pause_path, "")?;
    let rewrite = std::thread::spawn(move || session.run_sql("vacuum full t"));
    wait_until_true(
        &primary.endpoint,
        "select true from pg_stat_activity where wait_event = 'DataFileExtend'",
    )?;
    let checkpoint = primary
        .endpoint
        .run_sql("checkpoint; select checkpoint_lsn from pg_control_checkpoint()")?;
    wait_until("the snapshot is published", || Ok(primary.read_log().contains(&checkpoint)))?;
    std::fs::remove_file(pause_path)?;
    rewrite.join().unwrap()?;
    drop(primary);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select count(*) from t")?, "1000");
    Ok(())
}

/// Before it renames the manifest, PostgreSQL syncs the file that has the final name. The kernel
/// refuses to sync a FIFO, so the error shows that the library passed the call on.
#[test]
fn server_side_backup_is_synced() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let endpoint = primary.endpoint.clone();
    let query = "select pid from pg_stat_activity where backend_type = 'checkpointer'";
    let checkpointer = Pid::from_raw(endpoint.run_sql(query)?.parse()?);
    let backup_directory = endpoint.socket_directory.join("backup");
    let target = format!("--target=server:{}", backup_directory.display());
    // The backup creates its directory, which must be empty, and then waits for a checkpoint.
    kill(checkpointer, Signal::SIGSTOP)?;
    let backup = std::thread::spawn(move || {
        endpoint.run_program("pg_basebackup", &[&target, "--wal-method=none", "--checkpoint=fast"])
    });
    let result = wait_until("the backup's directory exists", || {
        let path = backup_directory.join("backup_manifest");
        let is_created = mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).is_ok();
        Ok(is_created && database.installation.account.take_ownership(&path).is_ok())
    });
    kill(checkpointer, Signal::SIGCONT)?;
    result?;
    assert_error_contains(backup.join().unwrap(), "could not fsync file");
    Ok(())
}

#[test]
fn shared_writers_stay_refused_after_the_primary_has_died() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    database.start_node(&[])?.send_signal(Signal::SIGKILL);
    let client = database.cluster.create_client()?;
    wait_until("an expiring session would have expired", || {
        let writers = database.runtime.block_on(client.call_leader(&ListWriters {}))?;
        Ok(writers.iter().all(|writer| writer.idle_seconds > 9.0))
    })?;
    let error = database.runtime.block_on(client.open_writer()).err();
    assert!(matches!(error, Some(ClientError::Service(ServiceError::Fenced { .. }))), "{error:?}");
    Ok(())
}

#[test]
fn read_node_starts_in_the_root_of_a_new_volume_whose_path_has_a_comma() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let volume = tempfile::TempDir::with_prefix("east,1")?;
    std::fs::create_dir(volume.path().join("lost+found"))?;
    let mut command = database.create_command("start");
    command.args(["--read-node", "--listen=", "--dir"]).arg(volume.path());
    let mut node = ChildGuard::spawn(command.stdout(Stdio::piped()))?;
    let mut line = String::new();
    BufReader::new(node.0.stdout.as_mut().unwrap()).read_line(&mut line)?;
    assert!(line.contains("is ready"), "the node has printed {line:?}");
    kill(Pid::from_raw(node.0.id().cast_signed()), Signal::SIGTERM)?;
    assert!(node.0.wait()?.success());
    Ok(())
}

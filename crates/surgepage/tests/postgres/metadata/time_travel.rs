//! Finding a bad statement, and opening the database before it.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use surgepage_client::{ClientError, PageId, ServiceError};
use surgepage_local_cluster::LocalCluster;
use surgepage_local_postgres::NodeProcess;

use super::{run_cluster_command, save_record_after, wait_until_restorable};
use crate::harness::{BINARY, Session, TIMEOUT, TestDatabase, assert_error_contains, wait_until};

#[test]
fn bad_delete_is_found_and_undone_from_the_archive() -> Result<()> {
    let Some(database) = TestDatabase::create(|config| config.history = Duration::from_secs(1))?
    else {
        return Ok(());
    };
    let primary = database.start_node(&["-cmax_prepared_transactions=1"])?;
    let run_sql = |script: &str| primary.endpoint.run_sql(script);
    run_sql("create table t as select generate_series(1, 1000) n")?;
    let file = run_sql("select pg_relation_filenode('t')")?;
    // The prepared commit has invalidations and a dropped relation before its id.
    let xid = run_sql(
        "begin; savepoint s; delete from t where n > 10; release s; create table u (); drop table u;
         select pg_current_xact_id(); prepare transaction 'bad'",
    )?;
    run_sql("insert into t values (0); select pg_switch_wal()")?;
    let time_before = run_sql("set timezone = 'Asia/Kolkata'; select clock_timestamp()")?;
    run_sql("commit prepared 'bad'")?;
    let position = save_record_after(&primary, "insert into t values (-1)")?;

    let commits =
        run_cluster_command(&database, &["postgres", "commits", "--json", "--min-changes=900"])?;
    let commits: Vec<Value> = serde_json::from_str(&commits)?;
    let bad_commit = commits.last().context("no commit is listed")?;
    assert_eq!(bad_commit["xid"].to_string(), xid);
    assert!(bad_commit["relations"].to_string().contains(&format!("/{file}\"")), "{bad_commit}");
    let commit_time = bad_commit["time"].as_str().context("it has no time")?;

    let client = database.cluster.create_client()?.with_timeout(TIMEOUT).without_old_positions();
    save_record_after(&primary, "insert into t values (-2)")?;
    wait_until("only the archive has the position", || {
        let result = database.runtime.block_on(client.get_page(PageId::default(), position));
        Ok(matches!(result, Err(ClientError::Service(ServiceError::TooOld { .. }))))
    })?;
    for (option, expected_count) in [
        (format!("--before-xid={xid}"), "1001"),
        (format!("--at={time_before}"), "1001"),
        (format!("--at={commit_time}"), "11"),
    ] {
        let node = database.start_node(&[&option])?;
        assert_eq!(node.endpoint.run_sql("select count(*) from t")?, expected_count, "{option}");
    }
    assert_error_contains(database.start_node(&["--before-xid=99999999"]), "has not ended");
    assert_error_contains(
        database.start_node(&["--at=2020-01-01 00:00:00+00"]),
        "no log from before",
    );

    let directory = tempfile::tempdir()?;
    let path = directory.path().to_str().context("the path is not UTF-8")?;
    run_cluster_command(&database, &["branch", "create", "--before-xid", &xid, "--dir", path])?;
    let mut branch = LocalCluster::open(BINARY.as_ref(), directory.path())?;
    branch.replace_ports()?;
    branch.start_all()?;
    database.runtime.block_on(branch.wait_until_ready(TIMEOUT))?;
    let mut command = Command::new(BINARY);
    command
        .args(["postgres", "start", "-cmax_prepared_transactions=1", "--cluster"])
        .arg(branch.get_config_path());
    let branch_primary = NodeProcess::start(command, &database.installation)?;
    let script = "rollback prepared 'bad'; delete from t where n > 500; vacuum t; checkpoint; select count(*) from t";
    assert_eq!(branch_primary.endpoint.run_sql(script)?, "501");
    assert_eq!(run_sql("select count(*) from t")?, "13");
    Ok(())
}

#[test]
fn times_and_ids_are_found_in_a_long_log() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let run_sql = |script: &str| primary.endpoint.run_sql(script);
    run_sql("create table t (n int)")?;
    let mut commits = Vec::new();
    for index in 0..12 {
        // The row has the id of a subtransaction, and the message spans batches.
        let xid = run_sql(&format!(
            "begin; savepoint s; insert into t values ({index}) returning xmin; release s;
             select from pg_logical_emit_message(true, '', repeat('x', 6000000)); commit"
        ))?;
        commits.push((xid.trim().to_owned(), run_sql("select clock_timestamp()")?));
    }
    let position = save_record_after(&primary, "checkpoint")?;
    wait_until_restorable(&database, position)?;
    for index in [0, 5, 11] {
        let (xid, time) = &commits[index];
        for (option, row_count) in
            [(format!("--before-xid={xid}"), index), (format!("--at={time}"), index + 1)]
        {
            let node = database.start_node(&[&option])?;
            let actual = node.endpoint.run_sql("select count(*) from t")?;
            assert_eq!(actual, row_count.to_string(), "{option}");
        }
    }
    for option in ["--role=auto", "--read-node", "--lsn=0/1", "--before-xid=3"] {
        let result = database.start_node(&[&format!("--at={}", commits[0].1), option]);
        assert_error_contains(result, "cannot be used with");
    }

    // Without the log service, only a later transaction shows that no earlier one is missing.
    drop(primary);
    database.cluster.kill_all();
    let directory = tempfile::tempdir()?;
    let path = directory.path().to_str().context("the path is not UTF-8")?;
    let restore_at = |time: &str| {
        run_cluster_command(&database, &["restore", "--no-wait", "--at", time, "--dir", path])
    };
    assert_error_contains(restore_at(&commits[11].1), "earlier commits may be missing");
    assert_error_contains(database.start_node(&["--before-xid=99999999"]), "may have ended after");
    restore_at(&commits[10].1).map(drop)
}

#[test]
fn node_before_a_drop_of_a_database_has_that_database() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off", "-ccheckpoint_timeout=1h"])?;
    let run_sql = |script: &str| primary.endpoint.run_sql(script);
    run_sql(
        "create table t (n int); create database ledger;\n\\connect ledger\ncreate table u as select 7",
    )?;
    let time = run_sql("select clock_timestamp()")?;
    // The paused checkpointer lets another transaction commit in the middle of the statement.
    let query = "select pid from pg_stat_activity where backend_type = 'checkpointer'";
    let checkpointer = Pid::from_raw(run_sql(query)?.parse()?);
    let mut session = Session::connect(&primary.endpoint)?;
    kill(checkpointer, Signal::SIGSTOP)?;
    let statement = std::thread::spawn(move || session.run_sql("drop database ledger"));
    let query = "select backend_xid from pg_stat_activity
                 where wait_event in ('CheckpointStart', 'CheckpointDone')";
    let xid = wait_until(query, || Ok(!run_sql(query)?.is_empty()))
        .and_then(|()| Ok(run_sql(&format!("insert into t values (1); {query}"))?));
    kill(checkpointer, Signal::SIGCONT)?;
    statement.join().unwrap()?;
    let later_time = run_sql("select clock_timestamp()")?;
    for option in [format!("--at={time}"), format!("--before-xid={}", xid?)] {
        let node = database.start_node(&[&option])?;
        assert_eq!(node.endpoint.run_sql("\\connect ledger\ntable u")?, "7", "{option}");
    }
    let node = database.start_node(&[&format!("--at={later_time}")])?;
    assert_eq!(
        node.endpoint.run_sql("table t; select from pg_database where datname = 'ledger'")?,
        "1"
    );
    Ok(())
}

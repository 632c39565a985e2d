//! A replaced primary answers nothing from its old state.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{Session, TestDatabase, wait_until};
use crate::takeover::promote_node;

#[test]
fn replaced_primary_reads_no_table_through_a_function() -> Result<()> {
    const STATEMENTS: [&str; 4] = [
        "select lo_get(777)",
        "select pg_sequence_last_value('s')",
        "do $$ begin assert lo_get(777) = 'old'; end $$",
        "call get_object(null)",
    ];
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-clog_statement=all"])?;
    primary.endpoint.run_sql(
        "select lo_from_bytea(777, 'old'); create sequence s;
         create procedure get_object(out data bytea) language plpgsql as 'begin data = lo_get(777); end'",
    )?;
    let mut sessions = Vec::new();
    for statement in STATEMENTS {
        let mut session = Session::connect(&primary.endpoint)?;
        session.run_sql(statement)?;
        sessions.push((session, statement));
    }
    primary.send_signal(Signal::SIGSTOP);
    let new_primary = database.start_node(&[])?;
    new_primary.endpoint.run_sql("select lo_put(777, 0, 'new'), nextval('s')")?;
    let start_read = |(mut session, statement): (Session, &'static str)| {
        (statement, thread::spawn(move || session.run_sql(&format!("/* late */ {statement}"))))
    };
    let reads: Vec<_> = sessions.into_iter().map(start_read).collect();
    wait_until("each statement has begun", || {
        Ok(primary.read_log().matches("statement: /* late */").count() == STATEMENTS.len())
    })?;
    assert_eq!(new_primary.endpoint.run_sql("select lo_get(777) = 'new'")?, "t");
    primary.send_signal(Signal::SIGCONT);
    for (statement, read) in reads {
        let result = read.join().unwrap();
        assert!(result.is_err(), "{statement} returned {result:?}");
    }
    Ok(())
}

/// The first record of a new primary has 42 to 114 bytes, and PostgreSQL syncs at a segment's end.
#[test]
fn replaced_primary_reads_no_old_row_after_a_promotion_near_the_end_of_a_segment() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let server = TemporaryServer::create(&installation, &["--wal-segsize=1"])?;
    let database = TestDatabase::import(&server, |_| {})?;
    let options = ["--read-node", "-cautovacuum=off", "-cbgwriter_delay=10s"];
    let mut primary = database.start_node(&options[1..])?;
    primary.endpoint.run_sql("create table t as select -1 n")?;
    for remaining_bytes in [0, 8, 24, 40, 64, 88, 112, 120] {
        let successor = database.start_node(&options)?;
        let [mut reader, mut writer] =
            [Session::connect(&primary.endpoint)?, Session::connect(&successor.endpoint)?];
        writer.run_sql("table t")?;
        // An empty message's record has 51 bytes.
        reader.run_sql(&format!(
            "do $$ declare gap int; begin loop
                 gap := 1048576 - {remaining_bytes} - (pg_current_wal_insert_lsn() - '0/0') % 1048576;
                 exit when gap between 56 and 256;
                 perform pg_logical_emit_message(false, '', repeat('x', 100));
             end loop;
             perform pg_logical_emit_message(false, '', repeat('x', gap - 51), true); end $$"
        ))?;
        let has_committed = AtomicBool::new(false);
        thread::scope(|scope| {
            let reads = scope.spawn(|| {
                loop {
                    let is_late = has_committed.load(SeqCst);
                    match reader.run_sql("table t") {
                        Ok(_) if !is_late => thread::sleep(Duration::from_millis(1)),
                        result => break result,
                    }
                }
            });
            let promotion = scope.spawn(|| promote_node(&database, &successor));
            let update = format!("update t set n = {remaining_bytes}");
            while writer.run_sql("select pg_is_in_recovery()").is_ok_and(|row| row == "t")
                && !promotion.is_finished()
            {
                thread::sleep(Duration::from_millis(1));
            }
            let result = writer.run_sql(&update);
            has_committed.store(true, SeqCst);
            promotion.join().unwrap().and(result)?;
            let result = reads.join().unwrap();
            anyhow::ensure!(
                result.is_err(),
                "{result:?} at {remaining_bytes} bytes before the end"
            );
            Ok(())
        })?;
        primary = successor;
    }
    Ok(())
}

/// None of these commits waits for the log, which has fenced the node.
#[test]
fn replaced_primary_acknowledges_no_commit_of_an_open_transaction() -> Result<()> {
    const TRANSACTIONS: [&str; 4] = [
        "begin; set local synchronous_commit = off; insert into logged values (1)",
        "begin; insert into unlogged values (1)",
        "begin; notify channel",
        "begin; select pg_notify('channel', '')",
    ];
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-clog_statement=all", "-cautovacuum=off"])?;
    primary
        .endpoint
        .run_sql("create table logged (n int); create unlogged table unlogged (n int)")?;
    let mut sessions = Vec::new();
    for transaction in TRANSACTIONS {
        let mut session = Session::connect(&primary.endpoint)?;
        session.run_sql(transaction)?;
        sessions.push((session, transaction));
    }
    primary.send_signal(Signal::SIGSTOP);
    let _new_primary = database.start_node(&[])?;
    let start_commit = |(mut session, transaction): (Session, &'static str)| {
        (transaction, thread::spawn(move || session.run_sql("/* late */ commit")))
    };
    let commits: Vec<_> = sessions.into_iter().map(start_commit).collect();
    wait_until("each commit has begun", || {
        Ok(primary.read_log().matches("statement: /* late */").count() == TRANSACTIONS.len())
    })?;
    primary.send_signal(Signal::SIGCONT);
    for (transaction, commit) in commits {
        assert!(commit.join().unwrap().is_err(), "the node committed {transaction:?}");
    }
    Ok(())
}

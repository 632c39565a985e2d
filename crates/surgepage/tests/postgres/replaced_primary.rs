//! A replaced primary answers nothing from its old state.

use std::thread;

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::harness::{Session, TestDatabase, wait_until};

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

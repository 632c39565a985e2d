//! A successor assigns no sequence value or transaction id again that a client relies on.

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_local_postgres::NodeProcess;

use crate::harness::{Session, TestDatabase, disable_primary_lease, wait_until};

/// Runs `scripts` in one session each, while no background process saves WAL. Returns the last
/// result and a successor of the primary.
fn run_before_crash(database: &TestDatabase, scripts: &[&str]) -> Result<(String, NodeProcess)> {
    let settings = ["-cautovacuum=off", "-cwal_writer_delay=10s", "-cbgwriter_delay=10s"];
    let primary = database.start_node(&settings)?;
    disable_primary_lease(&primary.endpoint)?;
    primary.endpoint.run_sql("create table t (n int); create sequence s")?;
    let query = "select pid from pg_stat_activity where backend_type = 'surgepage heartbeat'";
    let heartbeat = Pid::from_raw(primary.endpoint.run_sql(query)?.parse()?);
    // In its wait, the worker holds no lock.
    wait_until("the worker is paused in its wait", || {
        kill(heartbeat, Signal::SIGSTOP)?;
        let is_waiting =
            !primary.endpoint.run_sql(&format!("{query} and wait_event = 'Extension'"))?.is_empty();
        if !is_waiting {
            kill(heartbeat, Signal::SIGCONT)?;
        }
        Ok(is_waiting)
    })?;
    let (mut sessions, mut result) = (Vec::new(), Ok(String::new()));
    for script in scripts {
        sessions.push(Session::connect(&primary.endpoint)?);
        result = result.and_then(|_| sessions.last_mut().unwrap().run_sql(script));
    }
    let successor = database.start_node(&[]);
    let _ = kill(heartbeat, Signal::SIGKILL);
    Ok((result?, successor?))
}

#[test]
fn committed_sequence_value_is_not_repeated() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (value, successor) =
        run_before_crash(&database, &["begin; select nextval('s')", "select nextval('s')"])?;
    assert_eq!(successor.endpoint.run_sql(&format!("select nextval('s') > {value}"))?, "t");
    Ok(())
}

#[test]
fn lost_transaction_is_not_reported_as_committed() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let script = "begin; insert into t values (1); savepoint s; select pg_current_xact_id()";
    let (xid, successor) = run_before_crash(&database, &[script])?;
    let script = format!("insert into t values (2); select pg_xact_status('{xid}')");
    assert_eq!(successor.endpoint.run_sql(&script)?, "aborted");
    Ok(())
}

//! Nodes with `--role auto` elect a primary, replace it, and rejoin.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use surgepage_local_cluster::PortReservation;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_preload::message::PRIMARY_LEASE;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::harness::{BINARY, Session, TestDatabase, assert_error_contains, wait_until};
use crate::log_proxy::{Partition, ProxiedNode};
use crate::stream_end::{end_stream, import_server, start_stream, stop_stream};
use crate::takeover::promote_node;

fn create_start_command(database: &TestDatabase, name: &str, options: &[&str]) -> Command {
    let mut command = database.create_command("start");
    command.args(["--role=auto", "--name", name]).args(options);
    command
}

pub fn start_node(database: &TestDatabase, name: &str, options: &[&str]) -> Result<NodeProcess> {
    Ok(NodeProcess::start(create_start_command(database, name, options), &database.installation)?)
}

/// Waits until `postgres nodes` shows exactly these names and roles.
pub fn wait_for_roles(database: &TestDatabase, expected: &str) -> Result<()> {
    wait_until(&format!("the nodes are {expected}"), || {
        let text = run_command(database.create_command("nodes").arg("--json"))?;
        let rows: Vec<Value> = serde_json::from_str(&text)?;
        let roles = rows.iter().map(|row| format!("{}: {}", row["name"], row["role"]));
        Ok(Vec::from_iter(roles).join(", ").replace('"', "") == expected)
    })
}

pub fn switch_over(database: &TestDatabase, name: &str) -> Result<()> {
    Ok(run_command(database.create_command("switchover").args(["--timeout=3m", "--to", name]))
        .map(drop)?)
}

pub fn read_postmaster_id(node: &NodeProcess) -> Result<Pid> {
    let text = fs::read_to_string(node.get_data_directory().join("postmaster.pid"))?;
    Ok(Pid::from_raw(text.lines().next().context("the file is empty")?.parse()?))
}

fn fetch_path(address: &str, path: &str) -> Result<String> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
    stream.read_to_string(&mut response)?;
    Ok(response)
}

pub fn wait_for_checks(address: &str, expected: [u16; 2]) -> Result<()> {
    wait_until(&format!("/primary and /replica return {expected:?}"), || {
        let responses = [fetch_path(address, "/primary")?, fetch_path(address, "/replica")?];
        Ok(responses.map(|response| response[9..12].parse().ok()) == expected.map(Some))
    })
}

#[test]
fn nodes_replace_a_killed_hung_or_crashed_primary_and_switch_over() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let reservation = PortReservation::acquire()?;
    let address = reservation.get_address();
    let mut first = start_node(&database, "a", &[])?;
    let second = start_node(&database, "b", &["--priority=2", "--http-address", &address])?;
    let third = start_node(&database, "c", &["--priority=0"])?;
    wait_for_roles(&database, "a: primary, b: read node, c: read node")?;
    wait_for_checks(&address, [503, 200])?;
    first.endpoint.run_sql("create table t as select 1 n")?;

    // A primary that restarts does not take over again.
    first.send_signal(Signal::SIGKILL);
    first.restart(create_start_command(&database, "a", &[]))?;
    wait_for_roles(&database, "a: read node, b: primary, c: read node")?;
    wait_for_checks(&address, [200, 503])?;
    assert!(fetch_path(&address, "/metrics")?.contains("\nsurgepage_postgres_takeovers_total 1"));
    second.endpoint.run_sql("insert into t values (2)")?;

    kill(read_postmaster_id(&second)?, Signal::SIGSTOP)?;
    wait_for_roles(&database, "a: primary, b: read node, c: read node")?;
    wait_for_checks(&address, [503, 200])?;
    first.endpoint.run_sql("insert into t values (3)")?;

    assert_error_contains(switch_over(&database, "c"), "has --priority 0");
    assert_error_contains(switch_over(&database, "d"), "is not a running node");
    switch_over(&database, "b")?;
    second.endpoint.run_sql("insert into t values (4)")?;
    wait_for_roles(&database, "a: read node, b: primary, c: read node")?;

    let mut session = Session::connect(&second.endpoint)?;
    kill(Pid::from_raw(session.run_sql("select pg_backend_pid()")?.parse()?), Signal::SIGKILL)?;
    wait_for_roles(&database, "a: primary, b: read node, c: read node")?;
    third.endpoint.wait_for_replay(&first.endpoint)?;
    assert_eq!(third.endpoint.run_sql("select sum(n) from t")?, "10");
    Ok(())
}

#[test]
fn primary_with_a_stopped_postmaster_is_replaced_although_its_sessions_commit() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (first, second) = (start_node(&database, "a", &[])?, start_node(&database, "b", &[])?);
    let mut session = Session::connect(&first.endpoint)?;
    session.run_sql("create table t (n int)")?;
    kill(read_postmaster_id(&first)?, Signal::SIGSTOP)?;
    let mut commit_count = 0;
    wait_until("the session ends", || {
        let is_committed = session.run_sql("insert into t values (1)").is_ok();
        commit_count += u32::from(is_committed);
        Ok(!is_committed)
    })?;
    wait_for_roles(&database, "a: read node, b: primary")?;
    assert!(!first.read_log().contains("has not answered"), "the timeout of a hang has passed");
    let row_count: u32 = second.endpoint.run_sql("select count(*) from t")?.parse()?;
    assert!((commit_count..=commit_count + 1).contains(&row_count), "{row_count} rows");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: no node replaces a primary that no client reaches")]
fn primary_that_no_client_reaches_is_replaced() {
    let has_taken_over = || -> Result<_> {
        let Some(database) = TestDatabase::create(|_| {})? else { return Ok(false) };
        // Nothing listens at the primary's address.
        let reservation = PortReservation::acquire()?;
        let options = ["--failover-after=1s", "--advertise", &reservation.get_address()];
        let _first = start_node(&database, "a", &options)?;
        let second = start_node(&database, "b", &["--failover-after=1s"])?;
        Ok(second.endpoint.run_sql("select not pg_is_in_recovery() from pg_sleep(5)")? == "t")
    };
    assert!(
        has_taken_over().unwrap(),
        "known issue: no node replaces a primary that no client reaches"
    );
}

#[test]
fn primary_that_is_cut_off_releases_its_clients() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let first = ProxiedNode::start(&database, &["--role=auto", "--name=a"])?;
    first.endpoint.run_sql("create table t (n int); create unlogged table u as select 7")?;
    let _never_primary = start_node(&database, "b", &["--priority=0"])?;
    let mut session = Session::connect(&first.endpoint)?;
    first.set_partition(Partition::Both);
    assert!(session.run_sql("insert into t values (1)").is_err());
    assert_error_contains(first.endpoint.run_sql("table t"), "cannot reach the cluster's log");
    wait_until("status fails for lack of a primary", || {
        let mut command = Command::new(BINARY);
        let output = command
            .args(["status", "--cluster"])
            .arg(database.cluster.get_config_path())
            .output()?;
        Ok(!output.status.success() && String::from_utf8(output.stdout)?.contains("no_primary"))
    })?;

    // Nobody has replaced it, so it continues without a restart.
    first.set_partition(Partition::None);
    wait_until("the primary answers", || {
        Ok(first.endpoint.run_sql("table u").is_ok_and(|rows| rows == "7"))
    })?;

    let third = start_node(&database, "c", &[])?;
    first.set_partition(Partition::Both);
    wait_for_roles(&database, "a: unreachable, b: read node, c: primary")?;
    third.endpoint.run_sql("insert into t values (2)")?;
    first.set_partition(Partition::None);
    wait_for_roles(&database, "a: read node, b: read node, c: primary")
}

#[test]
fn successor_of_a_clean_shutdown_keeps_unlogged_tables() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut first = start_node(&database, "a", &["--failover-after=1h"])?;
    let second = start_node(&database, "b", &[])?;
    first.endpoint.run_sql("create unlogged table t as select 7")?;
    first.send_signal(Signal::SIGTERM);
    assert!(first.wait_for_exit()?.success());
    wait_for_roles(&database, "b: primary")?;
    assert_eq!(second.endpoint.run_sql("table t")?, "7");

    // Replay of higher settings pauses a read node, which then restarts by itself.
    let third = start_node(&database, "c", &[])?;
    let manual = database.start_node(&["--name=d", "-cmax_connections=200"])?;
    manual.endpoint.run_sql("create table u as select 8")?;
    wait_until("the read node follows", || Ok(third.endpoint.run_sql("table u").is_ok()))?;
    wait_for_roles(&database, "b: read node, c: read node, d: primary")
}

#[test]
fn switchover_keeps_unlogged_tables_and_asynchronous_commits() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let options = ["--failover-after=1h", "-csynchronous_commit=off", "-cwal_writer_delay=10s"];
    let mut manual = database.start_node(&options[1..])?;
    manual.endpoint.run_sql("create unlogged table u as select 7; create table t as select 0 n")?;
    let first = start_node(&database, "a", &options)?;
    let second = start_node(&database, "b", &options)?;
    let _preferred = start_node(&database, "c", &["--failover-after=1h", "--priority=2"])?;
    let mut primary = &manual;
    for (count, (name, node)) in (1..).zip([("a", &first), ("b", &second), ("a", &first)]) {
        primary.endpoint.run_sql("update t set n = n + 1")?;
        switch_over(&database, name)?;
        primary = node;
        assert_eq!(primary.endpoint.run_sql("select * from u, t")?, format!("7|{count}"));
        wait_until("the previous primary follows", || {
            Ok(first.endpoint.is_ready() && second.endpoint.is_ready())
        })?;
    }
    assert!(manual.wait_for_exit()?.success());
    Ok(())
}

#[test]
fn switchover_keeps_the_primary_if_the_successor_could_not_restart() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let successor = start_node(&database, "a", &["--failover-after=1h"])?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql("create unlogged table u as select 7")?;
    let path = successor.get_data_directory().join("pg_hba.conf");
    writeln!(fs::File::options().append(true).open(path)?, "local all all typo")?;
    assert_error_contains(switch_over(&database, "a"), "authentication method \"typo");
    session.check_rows("insert into u values (8); select count(*) from u", "2")
}

#[test]
fn switchover_fences_a_primary_whose_shutdown_stalls() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (first, second) = (start_node(&database, "a", &[])?, start_node(&database, "b", &[])?);
    let mut session = Session::connect(&first.endpoint)?;
    let process_id = session.run_sql("create table t as select 7; select pg_backend_pid()")?;
    kill(Pid::from_raw(process_id.parse()?), Signal::SIGSTOP)?;
    switch_over(&database, "b")?;
    assert_eq!(second.endpoint.run_sql("table t")?, "7");
    wait_for_roles(&database, "a: read node, b: primary")
}

#[test]
fn switchover_to_the_primary_succeeds_only_while_it_answers() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut node = start_node(&database, "a", &[])?;
    switch_over(&database, "a")?;
    node.send_signal(Signal::SIGSTOP);
    let result =
        run_command(database.create_command("switchover").args(["--timeout=2s", "--to=a"]));
    node.send_signal(Signal::SIGCONT);
    assert!(result.is_err(), "{result:?}");
    Ok(())
}

#[test]
fn import_of_a_running_server_gets_no_primary_without_an_operator() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    server.endpoint.run_sql("create table t as select 7")?;
    let database = TestDatabase::import(&server.take_base_backup()?, |_| {})?;
    let node = start_node(&database, "a", &[])?;
    wait_until("status names the next step", || {
        assert_eq!(node.endpoint.run_sql("select pg_is_in_recovery()")?, "t");
        let mut command = Command::new(BINARY);
        command.args(["status", "--cluster"]).arg(database.cluster.get_config_path());
        Ok(String::from_utf8(command.output()?.stdout)?.contains("end-stream --accept-loss"))
    })?;
    end_stream(&database, "--accept-loss")?;
    wait_for_roles(&database, "a: primary")?;
    assert_eq!(node.endpoint.run_sql("insert into t values (8); table t")?, "7\n8");
    Ok(())
}

#[test]
fn successor_that_started_without_commit_timestamps_keeps_them() -> Result<()> {
    const QUERY: &str = "select pg_xact_commit_timestamp(xmin) from t";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let first = database.start_node(&["--name=a", "-ctrack_commit_timestamp=on"])?;
    let second = start_node(&database, "b", &["--failover-after=1h"])?;
    let read_node = database.start_node(&["--read-node"])?;
    first
        .endpoint
        .run_sql("alter system set track_commit_timestamp = on; create table t as select 7")?;
    let expected = first.endpoint.run_sql(QUERY)?;
    assert_error_contains(promote_node(&database, &read_node), "delete all commit timestamps");
    switch_over(&database, "b")?;
    assert_eq!(second.endpoint.run_sql(QUERY)?, expected);
    Ok(())
}

#[test]
fn statement_of_a_closed_session_takes_no_effect_when_the_log_returns() -> Result<()> {
    const COUNT_CHANGES: &str =
        "select count(*) from pg_logical_slot_get_changes('s', null, null) where data ~ 'INSERT'";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let node = ProxiedNode::start(&database, &["--role=auto", "-cwal_level=logical"])?;
    let run_when_serving = |script: &str| {
        let mut rows = None;
        wait_until("the primary answers", || {
            rows = node.endpoint.run_sql(script).ok();
            Ok(rows.is_some())
        })
        .map(|()| rows.unwrap_or_default())
    };
    node.endpoint.run_sql(
        "create table t (n int); select pg_create_logical_replication_slot('s', 'test_decoding');
         insert into t values (1)",
    )?;
    let statements =
        [COUNT_CHANGES, "insert into t values (2)", "alter system set work_mem = '7MB'"];
    let mut sessions = Vec::new();
    for statement in statements {
        sessions.push((Session::connect(&node.endpoint)?, statement));
    }
    node.set_partition(Partition::Both);
    // No statement may begin under the last lease.
    std::thread::sleep(2 * PRIMARY_LEASE);
    std::thread::scope(|scope| {
        for (mut session, statement) in sessions {
            scope.spawn(move || assert!(session.run_sql(statement).is_err()));
        }
    });
    node.set_partition(Partition::None);
    let query = "select count(*) = 1 from pg_stat_activity where backend_type = 'client backend'";
    wait_until("the closed sessions have ended", || Ok(run_when_serving(query)? == "t"))?;
    assert_eq!(run_when_serving(COUNT_CHANGES)?, "1");
    assert_eq!(
        run_when_serving("select count(*) from pg_file_settings where name = 'work_mem'")?,
        "0"
    );
    Ok(())
}

#[test]
fn restart_of_a_streamed_server_causes_no_takeover() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    let node = start_node(&database, "a", &[])?;
    server.endpoint.run_sql("create unlogged table t as select 7")?;
    server.stop()?;
    stop_stream(stream)?;
    wait_until("the node refuses to take over", || {
        let text = run_command(&mut database.create_command("nodes"))?;
        let result = node.endpoint.run_sql("select pg_is_in_recovery()");
        anyhow::ensure!(!result.is_ok_and(|row| row == "f"), "the node has taken over");
        Ok(text.contains("may start again"))
    })?;

    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql("insert into t values (8)")?;
    server.stop()?;
    stop_stream(stream)?;
    end_stream(&database, &server.data_directory)?;
    wait_for_roles(&database, "a: primary")?;
    assert_eq!(node.endpoint.run_sql("table t")?, "7\n8");
    Ok(())
}

#[test]
fn successor_starts_again_if_a_slot_needs_a_changed_setting() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut first = start_node(&database, "a", &["-cwal_level=logical"])?;
    let second = start_node(&database, "b", &[])?;
    let third = start_node(&database, "c", &["--priority=2", "-cwal_level=replica"])?;
    first.endpoint.run_sql("alter system set wal_level = logical")?;
    first.endpoint.run_sql("select pg_create_logical_replication_slot('s', 'pgoutput')")?;
    assert_eq!(second.endpoint.run_sql("show wal_level")?, "replica");

    // A restart does not help this node, so it tries only one.
    assert_error_contains(switch_over(&database, "c"), "wal_level = logical");
    wait_for_roles(&database, "a: primary, b: read node, c: read node")?;
    assert_error_contains(switch_over(&database, "c"), "wal_level = logical");
    first.send_signal(Signal::SIGKILL);
    wait_for_roles(&database, "a: unreachable, b: primary, c: read node")?;
    assert_eq!(second.endpoint.run_sql("select slot_name from pg_replication_slots")?, "s");
    assert_eq!(third.read_log().matches("starts again to apply its configuration").count(), 1);
    Ok(())
}

#[test]
fn session_of_a_promoted_node_keeps_the_catalog_rows_of_a_logical_slot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let options = ["-cwal_level=logical", "-cautovacuum=off"];
    let first = start_node(&database, "a", &options)?;
    let second = start_node(&database, "b", &options)?;
    first.endpoint.run_sql("create table t (n int)")?;
    first.endpoint.run_sql("select pg_create_logical_replication_slot('s', 'test_decoding')")?;
    let file_number = first.endpoint.run_sql("select pg_relation_filenode('t')")?;
    first.endpoint.run_sql("insert into t values (7)")?;
    first.endpoint.run_sql("drop table t")?;
    second.endpoint.wait_for_replay(&first.endpoint)?;

    // This scan computes the session's horizon, and on a primary marks dead index entries.
    let query = format!(
        "set enable_seqscan = off; set enable_bitmapscan = off;
         select count(relname) from pg_class where reltablespace = 0 and relfilenode = {file_number}"
    );
    let mut session = Session::connect(&second.endpoint)?;
    session.check_rows(&query, "0")?;
    switch_over(&database, "b")?;
    session.check_rows(&query, "0")?;
    let query =
        "select data from pg_logical_slot_get_changes('s', null, null) where data ~ 'INSERT'";
    assert_eq!(second.endpoint.run_sql(query)?, "table public.t: INSERT: n[integer]:7");
    Ok(())
}

#[test]
fn catalog_scan_across_a_promotion_keeps_the_rows_of_a_logical_slot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let options = ["-cwal_level=logical", "-cautovacuum=off"];
    let first = start_node(&database, "a", &options)?;
    let second = start_node(&database, "b", &options)?;
    // Only a full page is pruned.
    let create_tables = |prefix| {
        (0..100).map(|index| format!("create table {prefix}{index} ();")).collect::<String>()
    };
    let script = [create_tables("a"), "create table t (n int);".into(), create_tables("b")];
    first.endpoint.run_sql(&script.concat())?;
    first.endpoint.run_sql("select pg_create_logical_replication_slot('s', 'test_decoding')")?;
    let file_number = first.endpoint.run_sql("select pg_relation_filenode('t')")?;
    first.endpoint.run_sql("insert into t values (7); drop table t")?;
    second.endpoint.wait_for_replay(&first.endpoint)?;

    let mut lock_holder = Session::connect(&second.endpoint)?;
    lock_holder.run_sql("select pg_advisory_lock(1)")?;
    let mut session = Session::connect(&second.endpoint)?;
    // This scan computes the session's horizon.
    let query = format!(
        "set enable_seqscan = off; set enable_bitmapscan = off; set synchronize_seqscans = off;
         select count(relname) from pg_class where reltablespace = 0 and relfilenode = {file_number};
         reset enable_seqscan"
    );
    session.check_rows(&query, "0")?;
    let scan = std::thread::spawn(move || {
        session.run_sql(
            "select count(pg_advisory_lock_shared(1)::text || relkind::text) from pg_class",
        )
    });
    wait_until("the scan waits on its first row", || {
        Ok(second.endpoint.run_sql("select count(*) from pg_locks where not granted")? == "1")
    })?;
    switch_over(&database, "b")?;
    drop(lock_holder);
    let scan_result = scan.join().expect("the thread does not panic");
    let query =
        "select data from pg_logical_slot_get_changes('s', null, null) where data ~ 'INSERT'";
    assert_eq!(second.endpoint.run_sql(query)?, "table public.t: INSERT: n[integer]:7");
    assert!(format!("{:#}", scan_result.unwrap_err()).contains("canceling statement"));
    Ok(())
}

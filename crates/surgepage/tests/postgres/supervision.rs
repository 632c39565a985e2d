//! A compute node counts as healthy only while it serves, and serves again after each fault.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use surgepage_client::Client;
use surgepage_local_cluster::{NodeId, PortReservation};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;
use surgepage_protocol::control::failover::ListNodes;

use crate::failover::{
    read_postmaster_id, start_node, switch_over, wait_for_checks, wait_for_roles,
};
use crate::harness::{ChildGuard, Session, TestDatabase, wait_until, wait_until_true};
use crate::log_proxy::ProxiedNode;

type Fault = fn(&NodeProcess) -> Result<()>;

const SMART_SHUTDOWN: Fault = |node| Ok(kill(read_postmaster_id(node)?, Signal::SIGTERM)?);
const IMMEDIATE_SHUTDOWN: Fault = |node| Ok(kill(read_postmaster_id(node)?, Signal::SIGQUIT)?);
const REMOVED_PID_FILE: Fault =
    |node| Ok(fs::remove_file(node.get_data_directory().join("postmaster.pid"))?);

/// A read-only file system refuses the same call.
const READ_ONLY_FILES: Fault = |node| {
    let path = node.get_data_directory().join("global/pg_control");
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(0o400))?)
};

fn wait_for_commit(node: &NodeProcess) -> Result<()> {
    wait_until("a new session commits", || {
        Ok(node.endpoint.run_sql("insert into t values (1)").is_ok())
    })
}

#[test]
fn only_node_serves_again_after_each_unrequested_stop() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let node = start_node(&database, "a", &[])?;
    node.endpoint.run_sql("create table t (n int)")?;
    for apply_fault in [SMART_SHUTDOWN, IMMEDIATE_SHUTDOWN, REMOVED_PID_FILE] {
        let mut session = Session::connect(&node.endpoint)?;
        apply_fault(&node)?;
        wait_until("the session ends", || {
            Ok(session.run_sql("insert into t values (1)").is_err())
        })?;
        wait_for_commit(&node)?;
    }
    Ok(())
}

#[test]
fn primary_that_accepts_no_session_is_replaced() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let manual = database.start_node(&["--name=m"])?;
    manual.endpoint.run_sql("create table t (n int)")?;
    let first = start_node(&database, "a", &["-ccheckpoint_timeout=1h"])?;
    let _session = Session::connect(&manual.endpoint)?;
    SMART_SHUTDOWN(&manual)?;
    wait_for_commit(&first)?;
    wait_until("the session is closed", || Ok(manual.read_log().contains("fast shutdown")))?;

    let second = start_node(&database, "b", &[])?;
    READ_ONLY_FILES(&first)?;
    wait_for_commit(&second)
}

#[test]
fn immediate_shutdown_of_a_primary_without_a_role_is_a_failure() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    IMMEDIATE_SHUTDOWN(&primary)?;
    assert!(!primary.wait_for_exit()?.success());
    Ok(())
}

#[test]
fn checks_pass_only_while_a_node_serves() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let reservations = [PortReservation::acquire()?, PortReservation::acquire()?];
    let addresses = reservations.each_ref().map(PortReservation::get_address);
    let primary = database.start_node(&["--http-address", &addresses[0]])?;
    let read_node = database.start_node(&["--read-node", "--http-address", &addresses[1]])?;
    primary.endpoint.run_sql("create table t (n int)")?;
    for (value, expected_status) in [("on", 503), ("off", 200)] {
        primary
            .endpoint
            .run_sql(&format!("alter system set default_transaction_read_only = {value}"))?;
        primary.endpoint.run_sql("select pg_reload_conf()")?;
        wait_for_checks(&addresses[0], [expected_status, 503])?;
        let is_committed = primary.endpoint.run_sql("insert into t values (1)").is_ok();
        assert_eq!(is_committed, expected_status == 200);
    }

    let mut servers = database.cluster.list_nodes();
    servers.retain(|node| matches!(node, NodeId::PageServer(_)));
    wait_for_checks(&addresses[1], [503, 200])?;
    servers.iter().for_each(|server| database.cluster.pause(*server));
    addresses.iter().try_for_each(|address| wait_for_checks(address, [503, 503]))?;
    servers.iter().for_each(|server| database.cluster.resume(*server));
    wait_for_checks(&addresses[0], [200, 503])?;
    primary.endpoint.run_sql("insert into t values (1)")?;
    wait_for_checks(&addresses[1], [503, 200])?;
    wait_until_true(&read_node.endpoint, "select count(*) = 2 from t")
}

#[test]
fn healthy_primary_stays_when_idle_and_under_load() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["--name=a", "-cunix_socket_directories="])?;
    let _successor = start_node(&database, "b", &[])?;
    let client = database.runtime.block_on(async { Client::new(database.cluster.get_config()) })?;
    let mut last_gap_time = Instant::now();
    wait_until("the reports have no gap that --failover-after=500ms could see", || {
        let nodes = database.runtime.block_on(client.call_leader(&ListNodes {}))?.nodes;
        if nodes[0].report_age >= Duration::from_millis(400) {
            last_gap_time = Instant::now();
        }
        Ok(last_gap_time.elapsed() >= Duration::from_secs(2))
    })?;

    primary.endpoint.run_sql("create table t (n int)")?;
    let start_time = Instant::now();
    let run_load = || {
        while start_time.elapsed() < Duration::from_secs(5) {
            primary.endpoint.run_sql("insert into t select generate_series(1, 2000)")?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        [(); 3]
            .map(|()| scope.spawn(run_load))
            .into_iter()
            .try_for_each(|load| load.join().unwrap())
    })?;
    wait_for_roles(&database, "a: primary, b: read node")
}

#[test]
fn client_that_stops_reading_does_not_block_a_promotion() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql("create table t as select n from generate_series(1, 1000) n")?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    let mut idle_session = Session::connect(&read_node.endpoint)?;
    let mut command = read_node.endpoint.create_command("psql");
    command.args(["-c", "copy (select repeat('x', 100000) from t) to stdout"]);
    let _client = ChildGuard::spawn(command.stdout(Stdio::piped()))?;
    let query = "select count(*) = 1 from pg_stat_activity where wait_event = 'ClientWrite'";
    wait_until_true(&read_node.endpoint, query)?;
    primary.endpoint.run_sql("truncate t")?;

    database.runtime.block_on(request_promotion(&read_node.endpoint.socket_directory))?;
    idle_session.check_rows("insert into t values (1); table t", "1")
}

#[test]
fn start_outlasts_a_timeout_of_each_call() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    database.start_node(&[])?.endpoint.run_sql("create table t as select 1")?;
    let primary = ProxiedNode::start_with_outage_of_each_method(&database, &["--timeout=5m"])?;
    assert!(primary.read_log().contains("cannot start; retrying"), "{}", primary.read_log());
    wait_for_commit(&primary)
}

#[test]
fn read_node_and_its_promotion_outlast_a_timeout_of_each_call() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select 1")?;
    let options = ["--timeout=5m", "--read-node"];
    let node = ProxiedNode::start_with_outage_of_each_method(&database, &options)?;
    database.runtime.block_on(request_promotion(&node.endpoint.socket_directory))?;
    wait_for_commit(&node)
}

#[test]
fn restart_shrinks_a_page_cache_that_no_longer_fits() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.send_signal(Signal::SIGKILL);
    let mut command = database.create_command("start");
    command.arg("--page-cache-size=1EB");
    primary.restart(command)?;
    assert!(primary.read_log().contains("using half of that"));
    Ok(primary.endpoint.run_sql("create table t as select 1").map(drop)?)
}

#[test]
fn fixed_node_reads_the_archive_after_its_lease_has_ended() -> Result<()> {
    let Some(database) = TestDatabase::create(|config| {
        (config.max_lease_lag, config.history) =
            (bytesize::ByteSize::mb(5), Duration::from_secs(2));
    })?
    else {
        return Ok(());
    };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select n from generate_series(1, 1000) n")?;
    let lsn = primary.endpoint.run_sql("select pg_current_wal_flush_lsn()")?;
    let fixed_node = database.start_node(&["--lsn", &lsn])?;
    let client = database.runtime.block_on(async { Client::new(database.cluster.get_config()) })?;
    let position = lsn.parse::<surgepage_postgres::Lsn>().unwrap().0;
    wait_until("the horizon passes the node", || {
        primary
            .endpoint
            .run_sql("select pg_logical_emit_message(true, 'p', repeat('x', 200000))")?;
        let status = database.runtime.block_on(client.get_cluster_status());
        Ok(status.find_leader().is_some_and(|leader| leader.horizon > position))
    })?;
    // The node renews its lease every second.
    let query = "select from pg_sleep(3); select count(*) from t";
    assert_eq!(fixed_node.endpoint.run_sql(query)?.trim(), "1000");
    Ok(())
}

#[test]
fn switchover_applies_a_lowered_setting() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let first = start_node(&database, "a", &["--failover-after=1h"])?;
    first.endpoint.run_sql("alter system set max_connections = 50")?;
    let second = start_node(&database, "b", &[])?;
    assert_eq!(second.endpoint.run_sql("show max_connections")?, "100");
    switch_over(&database, "b")?;
    assert_eq!(second.endpoint.run_sql("show max_connections")?, "50");
    Ok(())
}

//! A start or a promotion that fails, or a node that is killed, changes nothing for the next one.

use std::fs;
use std::process::Command;
use std::time::Instant;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_client::Client;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::{Installation, TemporaryServer};
use surgepage_protocol::NodeId;

use super::restored_stock_files::stream_until_shutdown;
use super::{get_archive_directory, list_objects, promote_node, shut_down_node};
use crate::epochs::force_recovery;
use crate::harness::{ChildGuard, TIMEOUT, TestDatabase, assert_error_contains, wait_until};
use crate::log_proxy::ProxiedNode;
use crate::stream_end::end_stream;

/// Starts a primary that registers, and then cannot use the history of the user's files.
fn fail_start_after_registration(database: &TestDatabase) -> Result<()> {
    let prefix = format!("objects/postgres/{}", database.cluster.get_config().cluster_id);
    let path = get_archive_directory(database).join(prefix).join("user-files");
    let (moved_path, registrations) =
        (path.with_extension("moved"), list_objects(database, "primaries").unwrap_or_default());
    fs::create_dir_all(&path)?;
    fs::rename(&path, &moved_path)?;
    fs::write(&path, "")?;
    assert_error_contains(database.start_node(&[]), "user-files");
    assert_ne!(list_objects(database, "primaries")?, registrations);
    fs::remove_file(&path)?;
    Ok(fs::rename(moved_path, path)?)
}

#[test]
fn slots_of_a_clean_shutdown_outlast_a_forced_recovery_and_a_failed_start() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('s', true)")?;
    shut_down_node(&mut primary)?;
    force_recovery(&database)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    fail_start_after_registration(&database)?;
    let query = "select slot_name from pg_replication_slots";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(query)?, "s");
    Ok(())
}

#[test]
fn end_of_a_stream_is_checked_after_a_failed_start() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &[])?;
    let database = TestDatabase::import(&server, |_| {})?;
    stream_until_shutdown(&database, &mut server, "create table t ()")?;
    fail_start_after_registration(&database)?;
    server.start()?;
    assert_error_contains(database.start_node(&[]), "has run since it shut down");
    Ok(())
}

#[test]
fn end_of_a_stream_fences_a_stalled_takeover_before_it_deletes_its_state() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &[])?;
    let database = TestDatabase::import(&server, |_| {})?;
    stream_until_shutdown(&database, &mut server, "create unlogged table t as select 7")?;
    end_stream(&database, "--accept-loss")?;
    let node = database.start_node(&["--read-node"])?;
    let text = fs::read_to_string(node.get_data_directory().join("postmaster.pid"))?;
    let postmaster_id = Pid::from_raw(text.lines().next().unwrap_or_default().parse()?);
    kill(postmaster_id, Signal::SIGSTOP)?;
    let promotion_result = std::thread::scope(|scope| {
        let promotion = scope.spawn(|| promote_node(&database, &node));
        let signal_path = node.get_data_directory().join("promote");
        let result = wait_until("the node has taken over", || Ok(signal_path.exists()))
            .and_then(|()| end_stream(&database, &server.data_directory));
        kill(postmaster_id, Signal::SIGCONT)?;
        result.map(|()| promotion.join().unwrap())
    })?;
    assert_error_contains(promotion_result, "ended during the promotion");
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn alter_system_stays_local_after_a_failed_promotion() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let read_node = database.start_node(&["--read-node"])?;
    let signal_path = read_node.get_data_directory().join("standby.signal");
    fs::remove_file(&signal_path)?;
    fs::create_dir(&signal_path)?;
    assert_error_contains(promote_node(&database, &read_node), "standby.signal");
    let _primary = database.start_node(&[])?;
    read_node.endpoint.run_sql("alter system set jit = off")?;
    Ok(())
}

#[test]
fn start_ignores_a_socket_lock_whose_process_id_is_reused() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    shut_down_node(&mut primary)?;
    let mut command = Command::new("sleep");
    database.installation.account.configure_command(command.arg("1000"));
    let process = ChildGuard::spawn(&mut command)?;
    let lock_path = primary.endpoint.socket_directory.join(".s.PGSQL.5432.lock");
    fs::write(lock_path, format!("{}\n", process.0.id()))?;
    Ok(primary.restart(database.create_command("start"))?)
}

#[test]
fn start_ends_at_its_timeout_while_the_log_does_not_answer() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let replicas = &database.cluster.get_config().log_replicas;
    replicas.iter().for_each(|replica| database.cluster.pause(NodeId::LogReplica(replica.id)));
    assert_error_contains(database.start_node(&["--timeout=1s"]), "did not start within 1s");
    Ok(())
}

#[test]
fn start_repeats_a_fence_that_has_timed_out() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = database.start_node(&[])?;
    old_primary.endpoint.run_sql("create table t as select 1")?;
    let (delay, start_time) = (Client::DEFAULT_TIMEOUT * 3 / 2, Instant::now());
    let primary = ProxiedNode::start_with_fence_delay(&database, &[], delay)?;
    assert!(start_time.elapsed() >= delay);
    // The delayed request for another session could fence the node's own.
    assert_eq!(primary.count_requested_sessions(), 1);
    assert_eq!(primary.endpoint.run_sql("insert into t values (2); table t")?, "1\n2");
    Ok(())
}

#[test]
fn promotion_repeats_a_fence_that_has_timed_out() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = database.start_node(&[])?;
    old_primary.endpoint.run_sql("create table t as select 1")?;
    let delay = Client::DEFAULT_TIMEOUT * 3 / 2;
    let node = ProxiedNode::start_with_fence_delay(&database, &["--read-node"], delay)?;
    let start_time = Instant::now();
    promote_node(&database, &node)?;
    assert!(start_time.elapsed() >= delay);
    assert_eq!(node.endpoint.run_sql("insert into t values (2); table t")?, "1\n2");
    Ok(())
}

#[test]
fn start_repeats_a_takeover_that_fails_after_its_fence() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = database.start_node(&[])?;
    old_primary.endpoint.run_sql("create table t as select 1")?;
    let duration = Client::DEFAULT_TIMEOUT * 3 / 2;
    let primary = ProxiedNode::start_with_outage_after_fence(&database, &[], duration)?;
    assert_eq!(primary.count_requested_sessions(), 2, "{}", primary.read_log());
    assert_eq!(primary.endpoint.run_sql("insert into t values (2); table t")?, "1\n2");
    Ok(())
}

#[test]
fn promotion_repeats_a_takeover_that_fails_after_its_fence() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = database.start_node(&[])?;
    old_primary.endpoint.run_sql("create table t as select 1")?;
    let node =
        ProxiedNode::start_with_outage_after_fence(&database, &["--read-node"], 10 * TIMEOUT)?;
    std::thread::scope(|scope| {
        let promotion = scope.spawn(|| promote_node(&database, &node));
        let result = crate::harness::wait_until("the takeover is repeated", || {
            Ok(promotion.is_finished() || node.read_log().contains("previous primary; retrying"))
        });
        node.end_fence_delay();
        promotion.join().unwrap().and(result)
    })?;
    assert!(node.count_requested_sessions() >= 2, "{}", node.read_log());
    assert_eq!(node.endpoint.run_sql("insert into t values (2); table t")?, "1\n2");
    Ok(())
}

/// Requires that `node` has refused its promotion because of `setting`, and still answers.
fn check_capacity_refusal(
    node: &NodeProcess,
    result: Result<impl std::fmt::Debug, impl std::fmt::Display>,
    setting: &str,
) -> Result<()> {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(&format!("has fenced nobody: {setting} is ")), "{message}");
    assert_eq!(node.endpoint.run_sql("select pg_is_in_recovery()")?, "t");
    Ok(())
}

#[test]
fn stalled_promotion_spares_a_later_primary_with_higher_capacity() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let _old_primary = database.start_node(&[])?;
    for (setting, statements) in [
        ("max_connections", ["begin; create table a (); commit", "drop table a"]),
        (
            "max_prepared_transactions",
            ["begin; create table b (); prepare transaction 'p'", "commit prepared 'p'"],
        ),
    ] {
        let delay = std::time::Duration::from_secs(3600);
        let node = ProxiedNode::start_with_fence_delay(&database, &["--read-node"], delay)?;
        let directory = node.endpoint.socket_directory.clone();
        let promotion = database.runtime.spawn(async move { request_promotion(&directory).await });
        wait_until("the fence is requested", || Ok(node.count_requested_sessions() > 0))?;
        let primary = database.start_node(&[&format!("-c{setting}=200")])?;
        primary.endpoint.run_sql(statements[0])?;
        node.end_fence_delay();
        check_capacity_refusal(&node, database.runtime.block_on(promotion)?, setting)?;
        primary.endpoint.run_sql(statements[1])?;
    }
    Ok(())
}

#[test]
fn stalled_promotion_spares_a_primary_that_logs_its_higher_capacity_late() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let _old_primary = database.start_node(&[])?;
    let delay = std::time::Duration::from_secs(3600);
    let node = ProxiedNode::start_with_fence_delay(&database, &["--read-node"], delay)?;
    let primary = database.start_node(&["--read-node", "-cmax_prepared_transactions=1"])?;
    let start_promotion = |node: &NodeProcess| {
        let directory = node.endpoint.socket_directory.clone();
        database.runtime.spawn(async move { request_promotion(&directory).await })
    };
    let text = fs::read_to_string(primary.get_data_directory().join("postmaster.pid"))?;
    let postmaster_id = Pid::from_raw(text.lines().next().unwrap_or_default().parse()?);
    kill(postmaster_id, Signal::SIGSTOP)?;
    let first_promotion = start_promotion(&primary);
    let signal_path = primary.get_data_directory().join("promote");
    let has_fenced = wait_until("the primary has fenced", || Ok(signal_path.exists()));
    let stalled_promotion = start_promotion(&node);
    let is_requested =
        wait_until("the fence is requested", || Ok(node.count_requested_sessions() > 0));
    kill(postmaster_id, Signal::SIGCONT)?;
    has_fenced.and(is_requested)?;
    database.runtime.block_on(first_promotion)??;
    primary.endpoint.run_sql("begin; create table t (); prepare transaction 'p'")?;
    node.end_fence_delay();
    let result = database.runtime.block_on(stalled_promotion)?;
    check_capacity_refusal(&node, result, "max_prepared_transactions")?;
    primary.endpoint.run_sql("commit prepared 'p'")?;
    Ok(())
}

//! Read nodes that follow the log or stay at one LSN.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_config::ClusterConfig;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::Endpoint;
use surgepage_protocol::control::holders::ListLeases;
use surgepage_protocol::control::log::GetReplicaStatus;

use crate::harness::{
    Session, TestDatabase, assert_error_contains, run_amcheck, wait_until, wait_until_true,
};
use crate::log_proxy::{Partition, ProxiedNode};

const SCHEMA: &str = "
    create table state as select 0 as version;
    create table entries (key int, amount int, tags int[], location point, name text);
    create index on entries (key) include (amount);
    create index on entries using hash (name);
    create index on entries using gin (tags);
    create index on entries using gist (location);
    create index on entries using spgist (name);
    create index on entries using brin (amount);
    create function add_entries(count int) returns void language sql as $$
        insert into entries select key, random(1, 1000), array[0, key], point(key, key), 'n' || key
        from (select random(1, 1000000) key from generate_series(1, count)) $$;
    select add_entries(8000)";

/// Empties a range of index pages, and splits others.
const CHANGE: &str = "
    update state set version = version + 1;
    delete from entries where key / 100000 = (select version % 10 from state);
    update entries set amount = amount + 1 where key % 50 = (select version % 50 from state);
    select add_entries(800)";

/// Planner settings, and a condition that every row meets.
const SCANS: [(&str, &str); 7] = [
    ("seqscan", "true"),
    ("indexscan", "key > 0"),
    ("indexscan", "key > 0 and name <> '' order by key desc"),
    ("bitmapscan", "tags @> '{0}'"),
    ("indexscan", "location >> point(0, 0)"),
    ("indexscan", "name ^@ 'n'"),
    ("bitmapscan", "amount > 0"),
];

/// Returns the version and a digest of the rows, on which every kind of scan must agree.
fn read_digest(session: &mut Session) -> Result<(String, String)> {
    let version =
        session.run_sql("begin isolation level repeatable read; select version from state")?;
    let mut digests = Vec::new();
    for (scan, condition) in SCANS {
        digests.push(session.run_sql(&format!(
            "set enable_seqscan = off; set enable_indexscan = off; set enable_bitmapscan = off;
             set enable_{scan} = on;
             select count(*), sum(key::int8 * amount) from (select key, amount from entries where {condition})"
        ))?);
    }
    session.run_sql("commit")?;
    assert!(digests.iter().all(|digest| *digest == digests[0]), "version {version}: {digests:?}");
    Ok((version, digests.remove(0)))
}

fn collect_digests(endpoint: &Endpoint, is_done: &AtomicBool) -> Result<Vec<(String, String)>> {
    let (mut session, mut digests) = (Session::connect(endpoint)?, Vec::new());
    while !is_done.load(Ordering::Relaxed) || digests.is_empty() {
        match read_digest(&mut session) {
            Ok(digest) => digests.push(digest),
            Err(error) if format!("{error:#}").contains("conflict with recovery") => {
                session = Session::connect(endpoint)?
            }
            Err(error) => return Err(error),
        }
    }
    Ok(digests)
}

/// `SURGEPAGE_READ_NODE_ROUNDS` lengthens the test.
#[test]
fn read_nodes_return_what_a_stock_standby_returns_and_can_be_promoted() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let round_count =
        std::env::var("SURGEPAGE_READ_NODE_ROUNDS").map_or(Ok(12), |text| text.parse())?;
    let primary = database.start_node(&["-cshared_buffers=4MB"])?;
    primary.endpoint.run_sql(SCHEMA)?;
    let mut standby = primary.endpoint.take_base_backup(&["--write-recovery-conf"])?;
    standby.append_settings(&[
        "max_worker_processes = 10",
        "hot_standby_feedback = on",
        "fsync = off",
    ])?;
    standby.start()?;
    let small_node = database.start_node(&["--read-node", "-cshared_buffers=2MB"])?;
    let large_node = database.start_node(&["--read-node", "-chot_standby_feedback=off"])?;
    let replicas =
        [&standby.endpoint, &small_node.endpoint, &small_node.endpoint, &large_node.endpoint];

    let (is_done, mut session) = (AtomicBool::new(false), Session::connect(&primary.endpoint)?);
    let mut expected_digests = BTreeMap::from([read_digest(&mut session)?]);
    thread::scope(|scope| {
        let readers = replicas.map(|endpoint| scope.spawn(|| collect_digests(endpoint, &is_done)));
        let result = (0..round_count).try_for_each(|round: u32| {
            session.run_sql(CHANGE)?;
            expected_digests.extend([read_digest(&mut session)?]);
            session.run_sql(if round % 3 == 2 { "vacuum entries" } else { "reset all" }).map(drop)
        });
        is_done.store(true, Ordering::Relaxed);
        for reader in readers {
            let digests = reader.join().unwrap()?;
            println!("a reader checked {} snapshots", digests.len());
            for (version, digest) in digests {
                ensure!(digest == expected_digests[&version], "version {version} differs");
            }
        }
        result
    })?;
    let last_digest = read_digest(&mut session)?;
    for endpoint in replicas {
        endpoint.wait_for_replay(&primary.endpoint)?;
        assert_eq!(read_digest(&mut Session::connect(endpoint)?)?, last_digest);
    }

    database.runtime.block_on(request_promotion(&small_node.endpoint.socket_directory))?;
    small_node.endpoint.run_sql(CHANGE)?;
    large_node.endpoint.wait_for_replay(&small_node.endpoint)?;
    let [promoted_digest, follower_digest] =
        [&small_node, &large_node].map(|node| read_digest(&mut Session::connect(&node.endpoint)?));
    assert_eq!(promoted_digest?, follower_digest?);
    run_amcheck(&small_node.endpoint)
}

#[test]
fn vacuum_waits_for_the_xmin_of_a_read_node_or_cancels_its_query() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    for has_feedback in [false, true] {
        primary
            .endpoint
            .run_sql("drop table if exists t; create table t as select generate_series(1, 1000)")?;
        let feedback_option = format!("-chot_standby_feedback={has_feedback}");
        let node = database.start_node(&[
            "--read-node",
            "-cmax_standby_streaming_delay=0",
            &feedback_option,
        ])?;
        // The table's pages are not in the node's buffers, so it skips their redo.
        let mut session = Session::connect(&node.endpoint)?;
        session.run_sql("begin isolation level repeatable read; select 1")?;
        if has_feedback {
            wait_until_true(
                &primary.endpoint,
                "select backend_xmin is not null from pg_stat_activity
                 where backend_type = 'surgepage heartbeat'",
            )?;
        }
        primary.endpoint.run_sql("delete from t; vacuum (truncate off) t")?;
        node.endpoint.wait_for_replay(&primary.endpoint)?;
        if has_feedback {
            session.check_rows("select count(*) from t", "1000")?;
        } else {
            assert!(session.run_sql("select count(*) from t").is_err());
            assert!(node.read_log().contains("conflict with recovery"));
        }
    }
    Ok(())
}

#[test]
fn fixed_node_keeps_its_lsn_readable_past_the_history() -> Result<()> {
    let history = Duration::from_secs(1);
    let Some(database) = TestDatabase::create(|config| config.history = history)? else {
        return Ok(());
    };
    let primary = database.start_node(&[])?;
    let (runtime, client) = (&database.runtime, database.cluster.create_client()?);
    let early_position = runtime.block_on(client.get_saved_position())?;
    // This lease covers the time until the node has its own.
    let lease = runtime.block_on(client.acquire_lease(early_position, crate::harness::TIMEOUT))?;
    // The LSN is inside the next record.
    let lsn = primary.endpoint.run_sql("create table t as select generate_series(1, 1000) n; select pg_current_wal_flush_lsn() + 12")?;
    primary.endpoint.run_sql("update t set n = 0; drop table t")?;
    let node = database.start_node(&["--lsn", &lsn])?;
    runtime.block_on(client.release_lease(lease))?;
    thread::sleep(2 * history);
    let client = client.without_old_positions();
    crate::harness::wait_until("earlier positions expire", || {
        Ok(runtime.block_on(client.get_page(Default::default(), early_position)).is_err())
    })?;
    assert_eq!(node.endpoint.run_sql("select sum(n) from t")?, "500500");
    assert_error_contains(node.endpoint.run_sql("delete from t"), "read-only");
    assert_error_contains(
        runtime.block_on(request_promotion(&node.endpoint.socket_directory)),
        "cannot be promoted",
    );
    Ok(())
}

#[test]
fn read_node_starts_again_after_a_pause_that_outlasts_its_lease() -> Result<()> {
    let shorten_history = |config: &mut ClusterConfig| config.history = Duration::from_secs(5);
    let Some(database) = TestDatabase::create(shorten_history)? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let mut read_node = database.start_node(&["--read-node"])?;
    read_node.endpoint.run_sql("select pg_wal_replay_pause()")?;
    wait_until_true(&read_node.endpoint, "select pg_get_wal_replay_pause_state() = 'paused'")?;
    read_node.send_signal(Signal::SIGSTOP);
    primary.endpoint.run_sql("create table t as select 7")?;
    expire_read_nodes(&database)?;
    read_node.send_signal(Signal::SIGCONT);
    wait_until_following(&read_node)?;
    database.runtime.block_on(request_promotion(&read_node.endpoint.socket_directory))?;
    read_node.endpoint.run_sql("insert into t values (8)")?;
    Ok(())
}

#[test]
fn expired_read_node_starts_again_after_an_outage_of_the_log() -> Result<()> {
    let shorten_history = |config: &mut ClusterConfig| config.history = Duration::from_secs(5);
    let Some(database) = TestDatabase::create(shorten_history)? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let read_node = ProxiedNode::start(&database, &["--read-node"])?;
    read_node.endpoint.run_sql("select pg_wal_replay_pause()")?;
    wait_until_true(&read_node.endpoint, "select pg_get_wal_replay_pause_state() = 'paused'")?;
    let startup_id = read_node
        .endpoint
        .run_sql("select pid from pg_stat_activity where backend_type = 'startup'")?;
    read_node.set_partition(Partition::Both);
    primary.endpoint.run_sql("create table t as select 7")?;
    expire_read_nodes(&database)?;
    // PostgreSQL ends as it does when redo reads an expired page.
    kill(Pid::from_raw(startup_id.parse()?), Signal::SIGKILL)?;
    wait_until("the request to the log has timed out", || {
        let log = read_node.read_log();
        Ok(log.contains("\nerror: ") || log.contains("behind the history; retrying"))
    })?;
    read_node.set_partition(Partition::None);
    wait_until_following(&read_node)
}

/// Ends all leases, and waits until the horizon has passed the current end of the log.
fn expire_read_nodes(database: &TestDatabase) -> Result<()> {
    let (client, runtime) = (database.cluster.create_client()?, &database.runtime);
    let position = runtime.block_on(client.get_saved_position())?;
    wait_until("the history has passed the read node", || {
        for lease in runtime.block_on(client.call_leader(&ListLeases {}))? {
            let _ = runtime.block_on(client.release_lease(lease.id));
        }
        Ok(runtime.block_on(client.call_leader(&GetReplicaStatus {}))?.horizon >= position)
    })
}

fn wait_until_following(read_node: &NodeProcess) -> Result<()> {
    wait_until("the read node follows again", || {
        let log = read_node.read_log();
        ensure!(!log.contains("\nerror: "), "the read node has ended:\n{log}");
        Ok(read_node.endpoint.run_sql("table t").is_ok_and(|rows| rows == "7"))
    })
}

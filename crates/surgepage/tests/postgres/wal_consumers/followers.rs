//! Stock consumers follow a loaded primary through random failovers.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use surgepage_postgres_process::{Endpoint, TemporaryServer};
use tempfile::TempDir;

use super::{
    FAILOVERS, NodePair, check_segments, create_database, get_wal_directory, read_segments,
};
use crate::harness::{ChildGuard, run_amcheck, wait_until, wait_until_true};

/// Without a key, a repeated transaction shows as extra rows. Long records cross segment ends.
const CREATE_TABLE: &str = "create table events (body text)";
const INSERT_EVENTS: &str = "begin;
    insert into events select random()::text from generate_series(1, 20);
    select pg_logical_emit_message(false, '', repeat(md5(random()::text), 5000));
    select pg_sleep(0.01);
    commit;";

fn compute_table_digests(endpoint: &Endpoint) -> Result<String> {
    let tables =
        ["pgbench_accounts", "pgbench_branches", "pgbench_tellers", "pgbench_history", "events"];
    let queries = tables.map(|table| {
        format!("select count(*), md5(string_agg(t::text, '' order by t::text)) from {table} t;")
    });
    Ok(endpoint.run_sql(&queries.concat())?)
}

fn spawn_receiver(primary: &Endpoint, directory: &Path) -> Result<ChildGuard> {
    let mut command = primary.create_command("pg_receivewal");
    ChildGuard::spawn(
        command
            .args(["--slot=receiver", "--synchronous", "-D"])
            .arg(directory)
            .stderr(Stdio::null()),
    )
}

/// `SURGEPAGE_FAULT_ROUNDS` lengthens the test.
#[test]
fn subscriber_standby_and_pg_receivewal_follow_through_failovers() -> Result<()> {
    let Some(database) = create_database(&["wal_buffers = 64kB", "max_wal_size = 8MB"], |_| {})?
    else {
        return Ok(());
    };
    let round_count = std::env::var("SURGEPAGE_FAULT_ROUNDS").map_or(Ok(3), |text| text.parse())?;
    let mut random = fastrand::Rng::with_seed(round_count as u64);
    let mut failovers: Vec<_> = FAILOVERS.into_iter().cycle().take(round_count).collect();
    random.shuffle(&mut failovers);

    let directory = TempDir::new()?;
    let [wal_path, link_path, script_path] =
        ["wal", "primary", "script"].map(|name| directory.path().join(name));
    std::fs::create_dir(&wal_path)?;
    std::fs::write(&script_path, INSERT_EVENTS)?;
    database.installation.account.take_ownership(directory.path())?;
    let mut nodes = NodePair::start(&database)?;
    std::os::unix::fs::symlink(&nodes.primary.endpoint.socket_directory, &link_path)?;
    let connection = format!("host={} port=5432 user=postgres", link_path.display());

    nodes.primary.endpoint.run_program("pgbench", &["--initialize"])?;
    nodes.run_sql(&format!(
        "{CREATE_TABLE}; create publication everything for all tables;
         select pg_create_physical_replication_slot(name, true)
         from unnest(array['receiver', 'standby']) name"
    ))?;
    let settings = ["fsync = off", "wal_retrieve_retry_interval = 100ms"];
    let mut backup = nodes.primary.endpoint.take_base_backup(&["--wal-method=none"])?;
    let mut standby = nodes.primary.endpoint.take_base_backup(&[])?;
    standby.append_settings(&settings)?;
    standby.append_settings(&[
        &format!("primary_conninfo = '{connection}'"),
        "primary_slot_name = standby",
    ])?;
    std::fs::write(standby.data_directory.join("standby.signal"), "")?;
    standby.start()?;
    let subscriber = TemporaryServer::start_new(&database.installation, &settings)?;
    subscriber.endpoint.run_program("pgbench", &["--initialize", "--init-steps=tp"])?;
    subscriber.endpoint.run_sql(&format!(
        "{CREATE_TABLE}; create subscription follower connection '{connection}' publication everything"
    ))?;
    wait_until_true(
        &subscriber.endpoint,
        "select bool_and(srsubstate in ('r', 's')) from pg_subscription_rel",
    )?;

    for failover in failovers {
        let _receiver = spawn_receiver(&nodes.primary.endpoint, &wal_path)?;
        let row_count = nodes.run_sql("select count(*) from events")?;
        let mut command = nodes.primary.endpoint.create_command("pgbench");
        command.args(["-n", "--time=600", "--client=4", "--builtin=tpcb-like@4", "--file"]);
        let _pgbench = ChildGuard::spawn(
            command.arg(&script_path).stdout(Stdio::null()).stderr(Stdio::null()),
        )?;
        wait_until_true(
            &nodes.primary.endpoint,
            &format!("select count(*) > {row_count} from events"),
        )?;
        std::thread::sleep(Duration::from_millis(random.u64(..1500)));
        nodes.replace_primary(failover).with_context(|| format!("{failover:?}"))?;
        std::fs::remove_file(&link_path)?;
        std::os::unix::fs::symlink(&nodes.primary.endpoint.socket_directory, &link_path)?;
    }

    let _receiver = spawn_receiver(&nodes.primary.endpoint, &wal_path)?;
    let last_name = nodes.run_sql(
        "insert into events values ('last'); select pg_walfile_name(pg_switch_wal() - 1)",
    )?;
    let end = nodes.run_sql("select pg_logical_emit_message(false, '', '', true)")?;
    wait_until_true(
        &nodes.primary.endpoint,
        &format!(
            "select restart_lsn >= '{end}' from pg_replication_slots where slot_name = 'receiver'"
        ),
    )?;
    backup.append_settings(&[
        "fsync = off",
        &format!("restore_command = 'cp {}/%f %p'", wal_path.display()),
        "hot_standby = off",
    ])?;
    std::fs::write(backup.data_directory.join("recovery.signal"), "")?;
    backup.start()?;
    let expected = compute_table_digests(&nodes.primary.endpoint)?;
    for server in [&subscriber, &standby] {
        wait_until_true(&server.endpoint, "select exists (select from events where body = 'last')")
            .with_context(|| server.read_log())?;
    }
    for server in [&subscriber, &standby, &backup] {
        assert_eq!(compute_table_digests(&server.endpoint)?, expected, "{}", server.read_log());
    }
    run_amcheck(&backup.endpoint)?;

    let received = read_segments(&wal_path, "", &last_name)?;
    let reference_node = database.start_node(&["--read-node", "-cwal_keep_size=1TB"])?;
    wait_until("the node has all WAL", || {
        Ok(received.keys().all(|name| get_wal_directory(&reference_node).join(name).exists()))
    })?;
    println!("{} segments were received, and the tables have:\n{expected}", received.len());
    check_segments(&get_wal_directory(&reference_node), &received)
}

//! Replication slots and origins, with a stock server as the oracle.

use anyhow::{Context, Result};
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::{Endpoint, TemporaryServer};

use super::{FAILOVERS, Failover, NodePair, create_database, get_wal_directory};
use crate::harness::{Session, assert_error_contains, wait_until_true};

const LIST_SLOTS: &str = "select slot_name, plugin, database, xmin, catalog_xmin, restart_lsn,
    confirmed_flush_lsn, two_phase, failover, invalidation_reason
    from pg_replication_slots where not temporary order by 1";

#[test]
fn created_and_dropped_slots_and_origins_survive_every_failover() -> Result<()> {
    let Some(database) = create_database(&[], |_| {})? else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    nodes.run_sql("select pg_replication_origin_create('upstream'); create table t (n int)")?;
    for (round, failover) in (1..).zip(FAILOVERS) {
        let mut session = Session::connect(&nodes.primary.endpoint)?;
        session.run_sql("select pg_create_physical_replication_slot('temporary', true, true)")?;
        nodes.run_sql(&format!(
            "select pg_create_physical_replication_slot('dropped', true); checkpoint;
             select pg_replication_origin_session_setup('upstream');
             begin; select pg_replication_origin_xact_setup('{round}/0', now());
             insert into t values (1); commit;
             select pg_create_physical_replication_slot('physical_{round}', true);
             select pg_create_logical_replication_slot('logical_{round}', 'pgoutput', false, true, true);
             select pg_drop_replication_slot('dropped')"
        ))?;
        let expected = nodes.run_sql(LIST_SLOTS)?;
        nodes.replace_primary(failover)?;
        assert_eq!(nodes.run_sql(LIST_SLOTS)?, expected, "{failover:?}");
        let query = "select count(*), pg_replication_origin_progress('upstream', false)
                     from pg_replication_slots";
        assert_eq!(nodes.run_sql(query)?, format!("{}|{round}/0", 2 * round));
    }
    Ok(())
}

fn decode_changes(endpoint: &Endpoint, action: &str) -> Result<String> {
    Ok(endpoint.run_sql(&format!(
        "select data from pg_logical_slot_{action}_changes('decoder', null, null,
             'include-xids', 'off', 'skip-empty-xacts', 'on')"
    ))?)
}

/// Leaves a slot that restarts among running transactions, and needs old and rewritten catalogs.
fn write_undecoded_changes(endpoint: &Endpoint) -> Result<()> {
    endpoint.run_sql(
        "create table t (n int, old_column text default 'old');
         select pg_create_logical_replication_slot('decoder', 'test_decoding', false, true)",
    )?;
    let mut sessions = [Session::connect(endpoint)?, Session::connect(endpoint)?];
    for index in 0..8 {
        sessions[index % 2].run_sql(&format!("commit; begin; insert into t values ({index})"))?;
        endpoint.run_sql(
            "select pg_log_standby_snapshot(); select pg_logical_emit_message(false, '', '', true)",
        )?;
        decode_changes(endpoint, "get")?;
    }
    for session in &mut sessions {
        session.run_sql("commit")?;
    }
    endpoint.run_sql(
        "begin; insert into t values (10); alter table t add new_column int default 5;
         insert into t values (11); alter table t drop old_column; insert into t values (12); commit;
         vacuum full pg_attribute; vacuum full pg_class;
         alter table t rename to renamed; insert into renamed values (13);
         begin; insert into renamed values (14); prepare transaction 'pending'",
    )?;
    Ok(())
}

#[test]
fn logical_slot_decodes_as_on_stock_after_every_failover() -> Result<()> {
    let Some(database) = create_database(&[], |_| {})? else { return Ok(()) };
    let settings = ["wal_level = logical", "max_prepared_transactions = 1", "fsync = off"];
    let stock = TemporaryServer::start_new(&database.installation, &settings)?;
    let mut nodes = NodePair::start(&database)?;
    write_undecoded_changes(&stock.endpoint)?;
    write_undecoded_changes(&nodes.primary.endpoint)?;
    let compare_changes = |endpoint: &Endpoint| {
        let (expected, actual) =
            (decode_changes(&stock.endpoint, "peek")?, decode_changes(endpoint, "peek")?);
        assert!(expected.contains("n[integer]:6") && expected.contains("n[integer]:14"));
        // Waiting for replay writes messages.
        let lines: Vec<_> = actual.lines().filter(|line| !line.starts_with("message:")).collect();
        assert_eq!(lines.join("\n"), expected);
        anyhow::Ok(())
    };
    for failover in [Failover::Promotion].into_iter().chain(FAILOVERS) {
        nodes.remove_old_wal()?;
        nodes.replace_primary(failover)?;
        nodes.run_sql("vacuum pg_class, pg_attribute")?;
        compare_changes(&nodes.primary.endpoint).with_context(|| format!("{failover:?}"))?;
    }
    stock.endpoint.run_sql("commit prepared 'pending'")?;
    nodes.run_sql("commit prepared 'pending'")?;
    compare_changes(&nodes.primary.endpoint)
}

#[test]
fn slot_past_max_slot_wal_keep_size_is_invalidated_for_good() -> Result<()> {
    let Some(database) = create_database(&["max_slot_wal_keep_size = 4MB"], |_| {})? else {
        return Ok(());
    };
    let mut nodes = NodePair::start(&database)?;
    let segment_name = nodes.run_sql(
        "select pg_walfile_name(lsn) from pg_create_logical_replication_slot('decoder', 'test_decoding')",
    )?;
    nodes.replace_primary(Failover::Promotion)?;
    nodes.run_sql("create table t as select generate_series(1, 100000); checkpoint")?;
    for failover in FAILOVERS {
        nodes.replace_primary(failover)?;
        let query = "checkpoint; select wal_status, invalidation_reason from pg_replication_slots";
        assert_eq!(nodes.run_sql(query)?, "lost|wal_removed", "{failover:?}");
        assert_error_contains(decode_changes(&nodes.primary.endpoint, "peek"), "can no longer");
        assert!(!get_wal_directory(&nodes.primary).join(&segment_name).exists());
    }
    Ok(())
}

#[test]
fn read_node_refuses_persistent_slots_and_keeps_temporary_ones_in_a_promotion() -> Result<()> {
    let Some(database) = create_database(&[], |_| {})? else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    nodes.run_sql("select pg_create_physical_replication_slot('kept', true)")?;
    let mut session = Session::connect(&nodes.read_node.endpoint)?;
    for call in
        ["physical_replication_slot('local')", "logical_replication_slot('local', 'pgoutput')"]
    {
        let result = session.run_sql(&format!("select pg_create_{call}"));
        assert_error_contains(result, "create the slot on the primary");
    }
    session.run_sql("select pg_create_physical_replication_slot('local', true, true)")?;
    nodes.replace_primary(Failover::Promotion)?;
    session.check_rows("select slot_name from pg_replication_slots order by 1", "kept\nlocal")?;
    session.run_sql("select pg_drop_replication_slot('local')").map(drop)
}

#[test]
fn node_that_cannot_keep_the_slots_is_refused_before_fencing() -> Result<()> {
    let Some(database) = create_database(&[], |_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("select pg_create_logical_replication_slot('decoder', 'pgoutput')")?;
    let promote_node = |endpoint: &Endpoint| {
        database.runtime.block_on(request_promotion(&endpoint.socket_directory))
    };
    for (name, value) in [("wal_level", "replica"), ("max_replication_slots", "0")] {
        let option = format!("-c{name}={value}");
        assert_error_contains(database.start_node(&[&option]), name);
        let read_node = database.start_node(&["--read-node", &option])?;
        assert_error_contains(promote_node(&read_node.endpoint), name);
    }
    let read_node = database.start_node(&["--read-node"])?;
    let mut session = Session::connect(&read_node.endpoint)?;
    session.run_sql("select pg_create_physical_replication_slot('decoder', true, true)")?;
    assert_error_contains(promote_node(&read_node.endpoint), "temporary replication slot");
    primary.endpoint.run_sql("create table still_primary ()")?;
    Ok(())
}

#[test]
fn scan_across_a_promotion_keeps_the_rows_of_a_user_catalog_table() -> Result<()> {
    let Some(database) = create_database(&["autovacuum = off"], |_| {})? else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    // The later LSN of the rolled-back deletion lets the read node set hint bits on its page.
    nodes.run_sql(
        "create extension pageinspect;
         create table rates (id int primary key) with (user_catalog_table = true);
         insert into rates select generate_series(1, 2000);
         select pg_create_logical_replication_slot('decoder', 'pgoutput');
         delete from rates where id > 500 and id % 2 = 0;
         begin; delete from rates where id = 1001; rollback;
         select pg_logical_emit_message(false, '', '', true)",
    )?;
    let endpoint = nodes.read_node.endpoint.clone();
    endpoint.wait_for_replay(&nodes.primary.endpoint)?;
    let (mut lock_holder, mut session) =
        (Session::connect(&endpoint)?, Session::connect(&endpoint)?);
    lock_holder.run_sql("select pg_advisory_lock(1)")?;
    // The lookup of a deleted row computes the session's horizon.
    session.run_sql("set enable_seqscan = off; set enable_bitmapscan = off")?;
    session.run_sql("select * from rates where id = 1000")?;
    session.run_sql("reset enable_seqscan; set enable_indexonlyscan = off")?;
    let scan = std::thread::spawn(move || {
        session.run_sql("select count(pg_advisory_lock_shared(1)::text || id) from rates")
    });
    wait_until_true(&endpoint, "select true from pg_locks where not granted")?;
    nodes.replace_primary(Failover::Promotion)?;
    drop(lock_holder);
    let scan_result = scan.join().expect("the thread does not panic");
    let count_versions = "select count(t_xmin)
        from generate_series(0, pg_relation_size('rates') / 8192 - 1) block,
            heap_page_items(get_raw_page('rates', block))";
    assert_eq!(nodes.run_sql(count_versions)?, "2000", "the scan returned {scan_result:?}");
    Ok(())
}

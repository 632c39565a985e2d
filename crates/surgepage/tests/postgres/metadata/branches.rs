//! A branch or a restore changes nothing that its source uses.

use anyhow::Result;
use surgepage_postgres_process::TemporaryServer;

use super::{check_copied_primary, save_record_after, shut_down_node};
use crate::harness::{Session, TestDatabase, wait_until, wait_until_true};

const LIST_SUBSCRIPTIONS: &str = "select subname, subenabled, subslotname from pg_subscription";
const LIST_SLOTS: &str = "select slot_name from pg_replication_slots";

#[test]
fn branch_neither_consumes_nor_drops_the_slot_of_its_parents_subscription() -> Result<()> {
    check_subscription_of_copy(&["branch", "create"])
}

#[test]
fn restore_neither_consumes_nor_drops_the_slot_of_its_sources_subscription() -> Result<()> {
    check_subscription_of_copy(&["restore"])
}

fn check_subscription_of_copy(subcommand: &[&str]) -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let publisher = TemporaryServer::start_new(&database.installation, &["wal_level = logical"])?;
    publisher.endpoint.run_sql("create table t (n int); create publication p for table t")?;
    let mut primary = database.start_node(&[])?;
    let (socket_directory, port) =
        (publisher.endpoint.socket_directory.display(), publisher.endpoint.port);
    let format_subscription = |name: &str| {
        format!(
            "create subscription {name} connection 'host={socket_directory} port={port} user=postgres'
             publication p with (copy_data = false)"
        )
    };
    primary.endpoint.run_sql(&format!(
        "create table t (n int); insert into t values (1);
         alter database template1 set default_transaction_read_only = on; {}",
        format_subscription("s")
    ))?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('standby', true)")?;
    let position = save_record_after(&primary, "")?;
    shut_down_node(&mut primary)?;
    publisher.endpoint.run_sql("insert into t values (10)")?;

    check_copied_primary(&database, subcommand, position, |copy, start_next_primary| {
        let script = format!("alter subscription s set (binary = true); {LIST_SUBSCRIPTIONS}");
        assert_eq!(copy.endpoint.run_sql(&script)?, "s|f|");
        copy.endpoint.run_sql(&format!("drop subscription s; {}", format_subscription("own")))?;
        let primary = database.start_node(&[])?;
        assert_eq!(primary.endpoint.run_sql(LIST_SLOTS)?, "standby");
        assert_eq!(copy.endpoint.run_sql(LIST_SLOTS)?, "");
        wait_until("the source has the published row", || {
            Ok(primary.endpoint.run_sql("select sum(n) from t")? == "11")
        })?;

        // The copy's own subscription outlasts a crash.
        drop(copy);
        let copy = start_next_primary()?;
        let script = format!("alter subscription own set (binary = true); {LIST_SUBSCRIPTIONS}");
        assert_eq!(copy.endpoint.run_sql(&script)?, "own|t|own");
        publisher.endpoint.run_sql("insert into t values (100)")?;
        wait_until("the copy has only the later row", || {
            Ok(copy.endpoint.run_sql("select sum(n) from t")? == "101")
        })
    })
}

#[test]
fn dropped_subscription_of_a_restore_keeps_the_slot_of_its_sources_table_copy() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let publisher = TemporaryServer::start_new(&database.installation, &["wal_level = logical"])?;
    publisher.endpoint.run_sql("create table t as select 1 n; create publication p for table t")?;
    let primary = database.start_node(&[])?;
    let mut lock_holder = Session::connect(&primary.endpoint)?;
    // The trigger keeps the initial copy of the table from ending.
    lock_holder.run_sql(
        "select pg_advisory_lock(1); create table t (n int);
         create function wait_for_lock() returns trigger language plpgsql
             as 'begin perform pg_advisory_xact_lock(1); return new; end';
         create trigger delay before insert on t for each row execute function wait_for_lock();
         alter table t enable always trigger delay",
    )?;
    let (socket_directory, port) =
        (publisher.endpoint.socket_directory.display(), publisher.endpoint.port);
    primary.endpoint.run_sql(&format!(
        "create subscription s connection 'host={socket_directory} port={port} user=postgres'
         publication p"
    ))?;
    wait_until_true(&primary.endpoint, "select true from pg_locks where not granted")?;
    let position = save_record_after(&primary, "")?;
    let list_slots = format!("{LIST_SLOTS} order by 1");
    let expected = publisher.endpoint.run_sql(&list_slots)?;
    assert!(expected.contains("_sync_"), "{expected}");
    check_copied_primary(&database, &["restore"], position, |copy, _| {
        let script = "drop subscription s; select count(*) from pg_replication_origin";
        assert_eq!(copy.endpoint.run_sql(script)?, "0");
        Ok(())
    })?;
    assert_eq!(publisher.endpoint.run_sql(&list_slots)?, expected);
    drop(lock_holder);
    wait_until_true(&primary.endpoint, "select srsubstate in ('s', 'r') from pg_subscription_rel")
}

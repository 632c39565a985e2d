//! A branch or a restore changes nothing that its source uses.

use anyhow::Result;
use surgepage_postgres_process::TemporaryServer;

use super::{check_copied_primary, save_record_after, shut_down_node};
use crate::harness::{TestDatabase, wait_until};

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

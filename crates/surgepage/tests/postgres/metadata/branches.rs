//! A branch changes nothing that its parent uses.

use anyhow::Result;
use surgepage_postgres_process::TemporaryServer;

use super::{check_copied_primary, save_record_after, shut_down_node};
use crate::harness::{TestDatabase, wait_until};

#[test]
fn branch_does_not_consume_the_slot_of_its_parents_subscription() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let publisher = TemporaryServer::start_new(&database.installation, &["wal_level = logical"])?;
    publisher.endpoint.run_sql("create table t (n int); create publication p for table t")?;
    let mut primary = database.start_node(&[])?;
    let (socket_directory, port) =
        (publisher.endpoint.socket_directory.display(), publisher.endpoint.port);
    primary.endpoint.run_sql(&format!(
        "create table t (n int); insert into t values (1);
         alter system set max_logical_replication_workers = 3;
         create subscription s connection 'host={socket_directory} port={port} user=postgres'
         publication p with (copy_data = false)"
    ))?;
    let position = save_record_after(&primary, "")?;
    shut_down_node(&mut primary)?;
    publisher.endpoint.run_sql("insert into t values (10)")?;

    check_copied_primary(&database, &["branch", "create"], position, |branch| {
        assert_eq!(branch.endpoint.run_sql("show max_logical_replication_workers")?, "0");
        let script = "insert into t values (100); checkpoint; select sum(n) from t";
        assert_eq!(branch.endpoint.run_sql(script)?, "101");
        let primary = database.start_node(&[])?;
        wait_until("the parent has the published row", || {
            Ok(primary.endpoint.run_sql("select sum(n) from t")? == "11")
        })?;
        assert_eq!(branch.endpoint.run_sql("select sum(n) from t")?, "101");
        Ok(())
    })
}

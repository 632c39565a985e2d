//! A page server's disk fills, and `DROP TABLE` frees it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use surgepage_client::Client;

use crate::harness::{Session, TestDatabase, assert_error_contains, run_amcheck, wait_until};
use crate::small_disk::{DISK_BYTES, mount_small_disk};

const SCHEMA: &str = "create table payments (id int primary key, amount int);
    insert into payments select n, 0 from generate_series(1, 100) n;
    create table audit (id serial primary key, detail text);
    create table staging (id int primary key);
    alter table audit alter detail set storage plain";

/// Adds about 4 MB that do not compress.
const INSERT_ROWS: &str = "insert into audit (detail)
    select string_agg(encode(sha512(random()::text::bytea), 'base64'), '')
    from generate_series(1, 45000) n group by n % 1000";

/// Returns a database whose only page server is on `disk`.
fn create_database(disk: &Path) -> Result<Option<TestDatabase>> {
    TestDatabase::create(|config| {
        config.page_servers.truncate(1);
        config.page_servers[0].data_directory = disk.join("data");
        (config.copies, config.history) = (1, Duration::from_secs(2));
    })
}

/// Only root can run PostgreSQL as another user inside the mount namespace.
fn mount_disk_as_root() -> Option<std::path::PathBuf> {
    rustix::process::geteuid().is_root().then(mount_small_disk)?
}

#[test]
fn tables_stop_growing_before_the_log_stops_and_a_drop_frees_the_disk() -> Result<()> {
    let Some(disk) = mount_disk_as_root() else { return Ok(()) };
    let Some(database) = create_database(&disk)? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql(SCHEMA)?;
    let mut results = (0..DISK_BYTES / 2_000_000).map(|_| session.run_sql(INSERT_ROWS));
    let result = results.find(Result::is_err).expect("the inserts exceed the disk");
    assert_error_contains(result, "No space left on device");
    assert!(primary.read_log().contains("a page server is nearly full"));

    session.run_sql("update payments set amount = 7 where id = 1; truncate staging")?;
    run_amcheck(&primary.endpoint)?;
    session.run_sql("drop table audit")?;
    let insert = "insert into staging select generate_series(1, 100000)";
    wait_until("tables grow again", || Ok(session.run_sql(insert).is_ok()))?;
    drop(primary);

    let primary = database.start_node(&[])?;
    let query = "select sum(amount) from payments; select count(*) from staging";
    Session::connect(&primary.endpoint)?.check_rows(query, "7\n100000")?;
    run_amcheck(&primary.endpoint)
}

#[test]
fn drop_frees_a_disk_that_another_process_has_filled() -> Result<()> {
    let Some(disk) = mount_disk_as_root() else { return Ok(()) };
    let Some(database) = create_database(&disk)? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql(SCHEMA)?;
    (0..12).try_for_each(|_| session.run_sql(INSERT_ROWS).map(drop))?;
    let client = database.runtime.block_on(async { Client::new(database.cluster.get_config()) })?;
    let mut file_count = 0;
    // The server returns its unused space in a shortage.
    wait_until("the log has stopped for disk space", || {
        file_count += 1;
        let statistics = rustix::fs::statvfs(&disk)?;
        let byte_count = (statistics.f_bavail * statistics.f_frsize).saturating_sub(8 << 20);
        _ = std::fs::write(disk.join(format!("filler-{file_count}")), vec![1; byte_count as usize]);
        let status = database.runtime.block_on(client.get_cluster_status());
        Ok(status.problems.iter().any(|entry| entry.problem.kind == "resource_exhausted"))
    })?;

    // Only the last of these flushes has a truncation.
    session.run_sql("update payments set amount = 7 where id = 1")?;
    session.run_sql("select pg_logical_emit_message(true, 'large', repeat('x', 400000))")?;
    session.run_sql("begin; drop table audit; checkpoint; commit")?;
    let insert = "insert into staging select generate_series(1, 20000)";
    wait_until("writes resume", || Ok(session.run_sql("update payments set amount = 8").is_ok()))?;
    for index in 1..=file_count {
        std::fs::remove_file(disk.join(format!("filler-{index}")))?;
    }
    wait_until("tables grow again", || Ok(session.run_sql(insert).is_ok()))?;
    run_amcheck(&primary.endpoint)
}

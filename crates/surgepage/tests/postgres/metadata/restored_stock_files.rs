//! A primary's retention keeps what an import and the end of a stream have archived.

use anyhow::Result;
use surgepage_postgres_process::{Installation, TemporaryServer};

use super::{check_restored_primary, publish_snapshot};
use crate::harness::{ChildGuard, TestDatabase, wait_until_true};
use crate::stream::create_stream_command;
use crate::stream_end::end_stream;

/// Streams the statement `script` and the shutdown of the stopped `server`, and ends the stream.
pub fn stream_until_shutdown(
    database: &TestDatabase,
    server: &mut TemporaryServer,
    script: &str,
) -> Result<()> {
    server.start()?;
    let stream = ChildGuard::spawn(&mut create_stream_command(database, &server.endpoint))?;
    // The stream first compares WAL on connections without its slot, for which no shutdown waits.
    wait_until_true(
        &server.endpoint,
        "select state = 'streaming' from pg_replication_slots join pg_stat_replication on pid = active_pid",
    )?;
    server.endpoint.run_sql(script)?;
    server.stop()?;
    drop(stream);
    end_stream(database, &server.data_directory)
}

#[test]
fn restore_has_the_files_of_a_stock_shutdown_after_many_snapshots() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    server.endpoint.run_sql("create unlogged table t as select generate_series(1, 5000)")?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    stream_until_shutdown(&database, &mut server, "insert into t table t")?;
    let stream_end =
        database.runtime.block_on(database.cluster.create_client()?.get_saved_position())?;
    let primary = database.start_node(&[])?;
    (0..18).try_for_each(|_| publish_snapshot(&primary))?;
    drop(primary);
    for (position, expected) in
        [(database.cluster.get_config().start_position, "5000"), (stream_end, "10000")]
    {
        check_restored_primary(&database, position, |node| {
            assert_eq!(node.endpoint.run_sql("select count(*) from t")?, expected);
            Ok(())
        })?;
    }
    Ok(())
}

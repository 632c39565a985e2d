//! Commits that wait for the log without the WAL write lock, while other processes write WAL.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use anyhow::{Context, Result, ensure};
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{Session, TestDatabase, run_amcheck};

const COMMITTER_COUNT: usize = 6;
const BULK_ROUND_COUNT: usize = 12;

/// With the smallest buffers and segments, the bulk load writes WAL without a flush and ends segments
/// while the commits wait.
#[test]
fn wal_positions_never_decrease_or_pass_the_log_beside_a_bulk_load() -> Result<()> {
    const BULK_ROUND: &str =
        "insert into bulk select generate_series(1, 20000); select pg_switch_wal()";
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let server = TemporaryServer::create(&installation, &["--wal-segsize=1"])?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&["-cwal_buffers=32kB"])?;
    let endpoint = &primary.endpoint;
    endpoint.run_sql("create table commits (id serial primary key); create table bulk (n int)")?;
    let (client, is_done) = (database.cluster.create_client()?, AtomicBool::new(false));
    let run_commits = || {
        let (mut session, mut commit_count) = (Session::connect(endpoint)?, 0);
        while !is_done.load(SeqCst) {
            session.run_sql("insert into commits default values")?;
            commit_count += 1;
        }
        anyhow::Ok(commit_count)
    };
    let commit_count = thread::scope(|scope| {
        let committers = Vec::from_iter((0..COMMITTER_COUNT).map(|_| scope.spawn(run_commits)));
        let loader = scope.spawn(|| endpoint.run_sql(&[BULK_ROUND; BULK_ROUND_COUNT].join(";")));
        let check_positions = || {
            let (mut session, mut previous) = (Session::connect(endpoint)?, [0; 2]);
            while !loader.is_finished() {
                let mut read_position = |function| {
                    anyhow::Ok(
                        session.run_sql(&format!("select {function}() - '0/0'"))?.parse::<u64>()?,
                    )
                };
                let positions = [
                    read_position("pg_current_wal_flush_lsn")?,
                    read_position("pg_current_wal_lsn")?,
                ];
                let [flushed, written] = positions;
                ensure!(
                    previous[0] <= flushed && previous[1] <= written && flushed <= written,
                    "the flush and write positions went from {previous:?} to {positions:?}"
                );
                previous = positions;
                // A flush can end inside a record, and none of these has two pages.
                let saved = database.runtime.block_on(client.get_saved_position())?.0;
                ensure!(flushed < saved + 2 * 8192, "flushed {flushed}, but saved {saved}");
            }
            Ok(())
        };
        let result = check_positions();
        is_done.store(true, SeqCst);
        result?;
        loader.join().unwrap()?;
        committers.into_iter().map(|committer| committer.join().unwrap()).sum::<Result<usize>>()
    })
    .with_context(|| primary.read_log())?;
    drop(primary);
    let primary = database.start_node(&[])?;
    let counts =
        primary.endpoint.run_sql("select count(*), (select count(*) from bulk) from commits")?;
    assert_eq!(counts, format!("{commit_count}|{}", 20000 * BULK_ROUND_COUNT));
    run_amcheck(&primary.endpoint)
}

//! Nodes start from every snapshot of a random history, and equal the primary at their position.
//!
//! In each round, a snapshot pairs one checkpoint with the files of later ones, while transactions
//! are prepared and while commits wait for a synchronous standby.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use surgepage_format::Position;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres::Lsn;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer};

use super::{check_copied_primary, list_objects, publish_snapshot, save_record_after};
use crate::harness::{Session, TestDatabase, wait_until, wait_until_true};

const MAX_PREPARED_COUNT: usize = 3;
const LIST_ROWS: &str = "select string_agg(id::text, ',' order by id) from payment";
const LIST_PREPARED: &str = "select string_agg(gid, ',' order by gid) from pg_prepared_xacts";

struct History {
    random: fastrand::Rng,
    session: Session,
    last_id: u32,
    prepared_ids: Vec<u32>,
}

impl History {
    /// Returns the statements of a new open transaction, whose rows no other one changes.
    fn format_transaction(&mut self) -> String {
        self.last_id += 1;
        // Over 64 subtransactions overflow the record of running transactions.
        let row_count = self.random.choice([1, 3, 70]).expect("the list is not empty");
        let format_insertion = |index| {
            format!("savepoint s; insert into payment values ({}{index:02});", self.last_id)
        };
        format!("begin; {}", String::from_iter((0..row_count).map(format_insertion)))
    }

    fn prepare_transaction(&mut self) -> Result<()> {
        if self.prepared_ids.len() == MAX_PREPARED_COUNT {
            let statement = self.format_end_of_prepared();
            self.session.run_sql(&statement)?;
        }
        let script =
            format!("{} prepare transaction '{}'", self.format_transaction(), self.last_id);
        self.prepared_ids.push(self.last_id);
        self.session.run_sql(&script).map(drop)
    }

    fn format_end_of_prepared(&mut self) -> String {
        let id = self.prepared_ids.swap_remove(self.random.usize(..self.prepared_ids.len()));
        format!("{} prepared '{id}'", if self.random.bool() { "commit" } else { "rollback" })
    }

    fn run_random_steps(&mut self) -> Result<()> {
        for _ in 0..self.random.usize(4..10) {
            let script = match self.random.u8(..6) {
                0 => format!("{} commit", self.format_transaction()),
                1 => format!("{} rollback", self.format_transaction()),
                2 if !self.prepared_ids.is_empty() => self.format_end_of_prepared(),
                3 => "checkpoint".to_owned(),
                _ => {
                    self.prepare_transaction()?;
                    continue;
                }
            };
            self.session.run_sql(&script)?;
        }
        self.prepare_transaction()
    }
}

/// Runs `script` in a thread, and returns once its last record waits for the absent standby.
fn start_waiting_commit(
    endpoint: &Endpoint,
    script: String,
) -> Result<thread::JoinHandle<Result<String>>> {
    let mut session = Session::connect(endpoint)?;
    let process_id = session.run_sql("set synchronous_commit = on; select pg_backend_pid()")?;
    let commit = thread::spawn(move || session.run_sql(&script));
    let query =
        format!("select wait_event = 'SyncRep' from pg_stat_activity where pid = {process_id}");
    wait_until_true(endpoint, &query).map(|()| commit)
}

/// Returns a position after which each snapshot is consistent only with all of the round's transactions.
fn run_round(primary: &NodeProcess, history: &mut History) -> Result<Position> {
    let endpoint = &primary.endpoint;
    let count_pauses = || primary.read_log().matches("pausing the snapshot").count();
    let (pause_path, pause_count) =
        (primary.get_data_directory().join("surgepage/pause-snapshot"), count_pauses());
    // Only its relation map follows the paused checkpoint, and the snapshot lacks its directory.
    endpoint.run_sql("create database dropped")?;
    let mut rewrite = Session::connect_to_database(endpoint, "dropped")?;
    rewrite.run_sql("begin; reindex index pg_type_oid_index")?;
    publish_snapshot(primary)?;
    let start = save_record_after(primary, "")?;
    fs::write(&pause_path, "")?;
    history.run_random_steps()?;
    history.session.run_sql("checkpoint")?;
    wait_until("the snapshot is paused", || Ok(count_pauses() > pause_count))?;
    rewrite.run_sql("commit")?;
    drop(rewrite);
    history.session.run_sql("drop database dropped with (force)")?;
    history.run_random_steps()?;
    history.prepare_transaction()?;
    // The newest id is that of a commit which precedes the last checkpoint, and still waits.
    let scripts =
        [history.format_end_of_prepared(), format!("{} commit", history.format_transaction())];
    let commits = scripts.map(|script| start_waiting_commit(endpoint, script));
    history.session.run_sql("checkpoint")?;
    let (is_published, mut session) = (&AtomicBool::new(false), Session::connect(endpoint)?);
    thread::scope(|scope| {
        // These records give each snapshot its own position, and assign no transaction id.
        scope.spawn(move || {
            while !is_published.load(Relaxed)
                && session.run_sql("select pg_logical_emit_message(false, '', '', true)").is_ok()
            {
                thread::sleep(Duration::from_millis(10));
            }
        });
        let result = fs::remove_file(&pause_path).map_err(Into::into);
        let result = result.and_then(|()| publish_snapshot(primary));
        is_published.store(true, Relaxed);
        result
    })?;
    endpoint.run_sql(
        "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'",
    )?;
    commits.into_iter().try_for_each(|commit| commit?.join().unwrap().map(drop))?;
    Ok(start)
}

fn list_snapshot_positions(database: &TestDatabase) -> Result<Vec<Position>> {
    let parse_position = |path: &std::path::PathBuf| {
        u64::from_str_radix(path.file_name()?.to_str()?.get(..16)?, 16).ok().map(Position)
    };
    let paths = list_objects(database, "snapshots")?;
    let mut positions = Vec::from_iter(paths.iter().filter_map(parse_position));
    positions.dedup();
    Ok(positions)
}

/// `SURGEPAGE_SNAPSHOT_ROUNDS` lengthens the test.
#[test]
fn node_from_every_snapshot_equals_the_primary() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let server = TemporaryServer::create(&installation, &[])?;
    server.append_settings(&[
        &format!("max_prepared_transactions = {MAX_PREPARED_COUNT}"),
        "synchronous_standby_names = 'absent'",
        "synchronous_commit = local",
        "checkpoint_timeout = 1h",
        "autovacuum = off",
        "wal_keep_size = 64MB",
    ])?;
    let database =
        TestDatabase::import(&server, |config| config.history = Duration::from_hours(1))?;
    let primary = database.start_node(&[])?;
    let (random, session) = (fastrand::Rng::with_seed(1), Session::connect(&primary.endpoint)?);
    let mut history = History { random, session, last_id: 0, prepared_ids: Vec::new() };
    history.session.run_sql("create table payment (id int primary key)")?;
    let round_count =
        std::env::var("SURGEPAGE_SNAPSHOT_ROUNDS").map_or(Ok(2), |text| text.parse())?;
    for round in 0..round_count {
        let start = run_round(&primary, &mut history)?;
        let rows = history.session.run_sql(LIST_ROWS)?;
        let prepared = history.session.run_sql(LIST_PREPARED)?;
        let read_node = database.start_node(&["--read-node"])?;
        assert_eq!(read_node.endpoint.run_sql(LIST_ROWS)?, rows, "read node in round {round}");
        let mut positions = list_snapshot_positions(&database)?;
        positions.retain(|position| *position > start);
        ensure!(positions.len() >= 2, "round {round} has only the snapshots {positions:?}");
        for position in positions {
            let node = database.start_node(&[&format!("--lsn={}", Lsn(position))])?;
            assert_eq!(node.endpoint.run_sql(LIST_ROWS)?, rows, "node at {position}");
            check_copied_primary(&database, &["branch", "create"], position, |copy, _| {
                let mut session = Session::connect(&copy.endpoint)?;
                session.check_rows(LIST_ROWS, &rows)?;
                session.check_rows(LIST_PREPARED, &prepared)?;
                for id in &history.prepared_ids {
                    session.run_sql(&format!("commit prepared '{id}'"))?;
                    session.check_rows(
                        &format!("select id from payment where id = {id}00"),
                        &format!("{id}00"),
                    )?;
                }
                Ok(())
            })
            .with_context(|| format!("primary at {position} in round {round}"))?;
        }
    }
    Ok(())
}

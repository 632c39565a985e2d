//! Checks the promises of `docs/postgres.md` from what clients record while faults of the primary
//! overlap with faults of the storage nodes.
//!
//! 1. An acknowledged commit is never lost, and a transaction without `COMMIT` leaves nothing.
//! 2. A replaced primary commits nothing, and exits.
//! 3. Every query on every node sees whole transactions.
//! 4. Whatever a query has seen is never lost, even if its commit was not acknowledged.
//! 5. A node opens with every earlier commit, and a read node follows through every failover.
//! 6. Without a majority a commit waits, cannot be cancelled and is invisible.

mod history;

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use surgepage_postgres_compute::request_promotion;

use self::history::{History, SCHEMA, WRITER_COUNT};
use crate::faults::{STORAGE_FAULTS, inject_storage_fault, wait_until_fenced};
use crate::harness::{Session, TIMEOUT, TestDatabase, run_amcheck, wait_until, wait_until_true};
use crate::log_proxy::{Partition, ProxiedNode};

const PRIMARY_OPTIONS: [&str; 2] = ["-cshared_buffers=2MB", "-cautovacuum_naptime=1"];
const READ_NODE_OPTIONS: [&str; 3] = [PRIMARY_OPTIONS[0], PRIMARY_OPTIONS[1], "--read-node"];

#[derive(Clone, Copy, Debug)]
enum PrimaryFault {
    Signal(Signal),
    Partition(Partition),
}

const PRIMARY_FAULTS: [PrimaryFault; 5] = [
    PrimaryFault::Partition(Partition::Replies),
    PrimaryFault::Signal(Signal::SIGKILL),
    PrimaryFault::Signal(Signal::SIGSTOP),
    PrimaryFault::Partition(Partition::Both),
    PrimaryFault::Partition(Partition::None),
];

/// `SURGEPAGE_FAULT_ROUNDS` lengthens the test. 30 rounds cover every combination.
#[test]
fn recorded_history_keeps_every_promise() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let round_count = std::env::var("SURGEPAGE_FAULT_ROUNDS")
        .map_or(Ok(PRIMARY_FAULTS.len()), |text| text.parse())?;
    let primary = ProxiedNode::start(&database, &PRIMARY_OPTIONS)?;
    primary.endpoint.run_sql(SCHEMA)?;
    let read_node = database.start_node(&["--read-node", "-cshared_buffers=6MB"])?;
    let history = &History::default();
    history.primaries.lock().unwrap().push((primary.endpoint.clone(), Instant::now()));
    thread::scope(|scope| {
        for writer in 0..WRITER_COUNT {
            scope.spawn(move || history.run_writer(writer));
        }
        scope.spawn(|| history.run_reader(|| history.get_primary().1));
        scope.spawn(|| history.run_reader(|| read_node.endpoint.clone()));
        let rounds = scope.spawn(|| {
            // Dropping the node ends the clients' connections even if a fault is still in force.
            let mut primary = primary;
            (0..round_count).try_for_each(|round| {
                run_round(&database, history, &mut primary, round)
                    .with_context(|| format!("round {round}"))
            })
        });
        let result = rounds.join();
        history.is_done.store(true, Relaxed);
        result.unwrap()
    })?;

    let (end_time, primary) = (Instant::now(), database.start_node(&PRIMARY_OPTIONS)?);
    read_node.endpoint.wait_for_replay(&primary.endpoint).with_context(|| read_node.read_log())?;
    for node in [&primary, &read_node] {
        history.record_opening_snapshot(&node.endpoint, end_time)?;
    }
    history.check_promises(&primary.endpoint)?;
    run_amcheck(&primary.endpoint)
}

/// Replaces `primary` after a fault of its own, during a fault of the storage nodes.
fn run_round(
    database: &TestDatabase,
    history: &History,
    primary: &mut ProxiedNode,
    round: usize,
) -> Result<()> {
    let (start_time, mut random) = (Instant::now(), fastrand::Rng::with_seed(round as u64));
    let mut standby = None;
    if round.is_multiple_of(2) {
        let node = standby.insert(ProxiedNode::start(database, &READ_NODE_OPTIONS)?);
        history.record_opening_snapshot(&node.endpoint, start_time)?;
    }
    if random.bool() {
        primary.endpoint.run_sql("checkpoint")?;
    }
    let [storage_delay, primary_delay] = [(); 2].map(|()| Duration::from_millis(random.u64(..600)));
    thread::scope(|scope| {
        let storage_fault = scope.spawn(|| {
            thread::sleep(storage_delay);
            let fault = STORAGE_FAULTS[round % STORAGE_FAULTS.len()];
            database.runtime.block_on(inject_storage_fault(database, fault, round / 2))
        });
        thread::sleep(primary_delay);
        let fault = PRIMARY_FAULTS[round % PRIMARY_FAULTS.len()];
        match fault {
            PrimaryFault::Signal(signal) => primary.process.send_signal(signal),
            PrimaryFault::Partition(partition) => primary.set_partition(partition),
        }
        let successor = match standby {
            Some(node) => {
                database.runtime.block_on(request_promotion(&node.endpoint.socket_directory))?;
                node
            }
            None => ProxiedNode::start(database, &PRIMARY_OPTIONS)?,
        };
        let takeover_time = Instant::now();
        history.primaries.lock().unwrap().push((successor.endpoint.clone(), takeover_time));
        let mut old_primary = std::mem::replace(primary, successor);
        history.record_opening_snapshot(&primary.endpoint, takeover_time)?;
        if !matches!(fault, PrimaryFault::Signal(Signal::SIGKILL)) {
            wait_until_fenced(&mut old_primary)?;
        }
        wait_until("a commit is acknowledged", || Ok(history.has_commit_after(takeover_time)))?;
        storage_fault.join().unwrap()
    })?;
    Ok(database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?)
}

#[test]
fn commit_of_a_partitioned_primary_waits_invisibly_and_cannot_be_cancelled() -> Result<()> {
    const INSERT: &str = "insert into t values (1)";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = ProxiedNode::start(&database, &[])?;
    let mut session = Session::connect(&primary.endpoint)?;
    let process_id = session.run_sql("create table t (n int); select pg_backend_pid()")?;
    crate::harness::disable_primary_lease(&primary.endpoint)?;
    primary.set_partition(Partition::Both);
    let commit = thread::spawn(move || session.run_sql(INSERT));
    wait_until_true(
        &primary.endpoint,
        &format!("select wait_event ilike 'wal%' from pg_stat_activity where query = '{INSERT}'"),
    )?;
    let script = format!(
        "select from pg_cancel_backend({process_id}); select from pg_sleep(1); select count(*) from t"
    );
    assert_eq!(primary.endpoint.run_sql(&script)?, "0");
    ensure!(!commit.is_finished(), "the commit returned without a majority");
    primary.set_partition(Partition::None);
    commit.join().unwrap()?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select count(*) from t")?, "1");
    Ok(())
}

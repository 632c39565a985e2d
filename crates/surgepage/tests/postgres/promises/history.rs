//! Clients that record what they send and receive, and the check of that record.
//!
//! Each writer numbers its transactions and runs one at a time. A transaction inserts a row into
//! `transfers` and adds its amount to an account.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use surgepage_postgres_process::Endpoint;

use crate::harness::Session;

pub const WRITER_COUNT: u64 = 4;

/// The accounts are five times larger than the nodes' shared buffers.
pub const SCHEMA: &str = "
    create table accounts as select id, 0::int8 balance, repeat('x', 500) padding
        from generate_series(0, 19999) id;
    alter table accounts add primary key (id);
    create table transfers (writer int, number int, account int, primary key (writer, number));
    analyze accounts";

/// Returns each writer's last number and row count, and how many balances are wrong.
const SNAPSHOT_QUERY: &str = "
    select writer, max(number), count(*),
        (select count(*) from accounts full join
            (select account id, sum(number) from transfers group by 1) using (id)
         where balance is distinct from coalesce(sum, 0))
    from transfers group by 1";

/// A writer and a transaction number.
type TransactionId = (u64, u64);

#[derive(Debug, PartialEq)]
enum Outcome {
    Acknowledged,
    /// `COMMIT` was never sent.
    Aborted,
    Unknown,
}

#[derive(Debug)]
struct Transaction {
    outcome: Outcome,
    primary_index: usize,
    commit_send_time: Instant,
    end_time: Instant,
}

struct Snapshot {
    /// The last transaction and the row count of each writer.
    prefixes: Vec<(TransactionId, u64)>,
    wrong_balance_count: u64,
    /// The snapshot must have every commit that was acknowledged before this time.
    freshness_time: Option<Instant>,
}

#[derive(Default)]
pub struct History {
    /// Every primary so far, with the time at which its start or promotion returned.
    pub primaries: Mutex<Vec<(Endpoint, Instant)>>,
    pub is_done: AtomicBool,
    transactions: Mutex<BTreeMap<TransactionId, Transaction>>,
    snapshots: Mutex<Vec<Snapshot>>,
}

impl History {
    /// Returns the index and endpoint of the newest primary.
    pub fn get_primary(&self) -> (usize, Endpoint) {
        let primaries = self.primaries.lock().unwrap();
        (primaries.len() - 1, primaries[primaries.len() - 1].0.clone())
    }

    /// Runs transactions. A writer stays with a replaced primary until its connection fails.
    pub fn run_writer(&self, writer: u64) {
        let (mut numbers, mut random) = (1.., fastrand::Rng::with_seed(writer));
        while !self.is_done.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(20));
            let (primary_index, endpoint) = self.get_primary();
            let Ok(mut session) = Session::connect(&endpoint) else { continue };
            for number in numbers.by_ref() {
                let account = random.u32(..20_000);
                let mut result = session.run_sql(&format!(
                    "begin; insert into transfers values ({writer}, {number}, {account});
                     update accounts set balance = balance + {number} where id = {account}"
                ));
                let (commit_send_time, mut outcome) = (Instant::now(), Outcome::Aborted);
                if result.is_ok() && number % 10 != 0 {
                    result = session.run_sql("commit");
                    outcome = if result.is_ok() { Outcome::Acknowledged } else { Outcome::Unknown };
                } else {
                    result = session.run_sql("rollback");
                }
                let end_time = Instant::now();
                let transaction =
                    Transaction { outcome, primary_index, commit_send_time, end_time };
                self.transactions.lock().unwrap().insert((writer, number), transaction);
                if result.is_err() || self.is_done.load(Relaxed) {
                    break;
                }
            }
        }
    }

    /// Returns whether a commit that was sent after `time` has been acknowledged.
    pub fn has_commit_after(&self, time: Instant) -> bool {
        self.transactions.lock().unwrap().values().any(|transaction| {
            transaction.outcome == Outcome::Acknowledged && transaction.commit_send_time > time
        })
    }

    /// Records snapshots of the nodes that `get_endpoint` names, which may fail at any time.
    pub fn run_reader(&self, get_endpoint: impl Fn() -> Endpoint) {
        while !self.is_done.load(Relaxed) {
            let _ = self.record_snapshot(&get_endpoint(), None);
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Records a snapshot that must have every commit from before `time`. As on a stock standby,
    /// replay can cancel a query until the node's xmin has reached the primary.
    pub fn record_opening_snapshot(&self, endpoint: &Endpoint, time: Instant) -> Result<()> {
        loop {
            match self.record_snapshot(endpoint, Some(time)) {
                Err(error) if format!("{error:#}").contains("conflict with recovery") => {}
                result => return result,
            }
        }
    }

    fn record_snapshot(&self, endpoint: &Endpoint, freshness_time: Option<Instant>) -> Result<()> {
        let rows = query_numbers::<4>(endpoint, SNAPSHOT_QUERY)?;
        self.snapshots.lock().unwrap().push(Snapshot {
            prefixes: rows
                .iter()
                .map(|&[writer, last, count, _]| ((writer, last), count))
                .collect(),
            wrong_balance_count: rows.first().map_or(0, |row| row[3]),
            freshness_time,
        });
        Ok(())
    }

    /// Checks the record against the final database.
    pub fn check_promises(&self, endpoint: &Endpoint) -> Result<()> {
        let rows = query_numbers::<2>(endpoint, "select writer, number from transfers")?;
        let stored_ids: BTreeSet<TransactionId> = rows.into_iter().map(Into::into).collect();
        let (primaries, transactions) =
            (self.primaries.lock().unwrap(), self.transactions.lock().unwrap());
        ensure!(stored_ids.iter().all(|id| transactions.contains_key(id)), "a row was never sent");
        for (id, transaction) in transactions.iter() {
            let is_acknowledged = transaction.outcome == Outcome::Acknowledged;
            ensure!(
                transaction.outcome == Outcome::Unknown
                    || stored_ids.contains(id) == is_acknowledged,
                "promise 1: the database contradicts {id:?}, {transaction:?}"
            );
            let successor = primaries.get(transaction.primary_index + 1);
            let was_fenced =
                successor.is_some_and(|(_, time)| *time < transaction.commit_send_time);
            ensure!(
                !(was_fenced && stored_ids.contains(id)),
                "promise 2: a replaced primary committed {id:?}, {transaction:?}"
            );
        }
        let snapshots = self.snapshots.lock().unwrap();
        for snapshot in snapshots.iter() {
            snapshot.check_promises(&stored_ids, &transactions)?;
        }
        let counts = [Outcome::Acknowledged, Outcome::Aborted, Outcome::Unknown].map(|outcome| {
            (transactions.values().filter(|entry| entry.outcome == outcome).count(), outcome)
        });
        println!("{} primaries, {} snapshots, {counts:?}", primaries.len(), snapshots.len());
        Ok(())
    }
}

impl Snapshot {
    fn check_promises(
        &self,
        stored_ids: &BTreeSet<TransactionId>,
        transactions: &BTreeMap<TransactionId, Transaction>,
    ) -> Result<()> {
        let Self { prefixes, wrong_balance_count, freshness_time } = self;
        ensure!(*wrong_balance_count == 0, "promise 3: {wrong_balance_count} balances are wrong");
        for &(last_id, row_count) in prefixes {
            let stored_count = stored_ids.range((last_id.0, 0)..=last_id).count() as u64;
            ensure!(
                stored_ids.contains(&last_id) && stored_count == row_count,
                "promise 4: a query saw {row_count} rows up to {last_id:?}; {stored_count} remain"
            );
        }
        let Some(freshness_time) = freshness_time else { return Ok(()) };
        for (id, transaction) in transactions {
            ensure!(
                transaction.outcome != Outcome::Acknowledged
                    || transaction.end_time >= *freshness_time
                    || prefixes.iter().any(|(last_id, _)| last_id.0 == id.0 && last_id.1 >= id.1),
                "promise 5: a node lacks the earlier commit {id:?}; it has {prefixes:?}"
            );
        }
        Ok(())
    }
}

fn query_numbers<const COUNT: usize>(
    endpoint: &Endpoint,
    query: &str,
) -> Result<Vec<[u64; COUNT]>> {
    let parse_row = |row: &str| {
        let numbers: Vec<u64> = row.split('|').map(str::parse).collect::<Result<_, _>>()?;
        numbers.try_into().ok().with_context(|| format!("expected {COUNT} columns in {row:?}"))
    };
    Session::connect(endpoint)?.run_sql(query)?.lines().map(parse_row).collect()
}

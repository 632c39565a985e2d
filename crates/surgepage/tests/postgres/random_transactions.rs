//! Concurrent random transactions on a primary that evicts constantly, compared with stock PostgreSQL.
//!
//! Sessions share pages, but each changes its own rows, so a statement's result depends only on the
//! seed. `SURGEPAGE_TRANSACTION_SEED` and `SURGEPAGE_TRANSACTION_COUNT` vary and lengthen the test.

use std::thread;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use surgepage_postgres_process::{Endpoint, TemporaryServer};

use crate::harness::{Session, TestDatabase, run_amcheck};

const SESSION_COUNT: u64 = 4;
const KEY_COUNT: u64 = 6000;
const SCHEMA: &str = "
    create extension amcheck; create extension bloom;
    create table t (
        id int primary key, amount int not null, note text,
        hash_key int generated always as (amount) stored,
        brin_key int generated always as (amount) stored,
        bloom_key int generated always as (amount) stored,
        gin_key int[] generated always as (array[amount, -id]) stored,
        gist_key point generated always as (point(amount, id)) stored,
        spgist_key text generated always as (amount::text) stored);
    alter table t alter note set storage external;
    create index on t (amount); create index on t using hash (hash_key);
    create index on t using brin (brin_key) with (pages_per_range = 2);
    create index on t using bloom (bloom_key);
    create index on t using gin (gin_key) with (gin_pending_list_limit = 64);
    create index on t using gist (gist_key); create index on t using spgist (spgist_key);
    create unlogged table unlogged_t (like t including all);
    create table counters (id int primary key, total int)";
/// An update of a locked row creates a multixact. Even with `skip locked`, the statement waits for a
/// row's later versions, so it gives up before it can deadlock.
const LOCK_ROWS: &str = "do $$ begin set local lock_timeout = 20;
    perform from t where id % 7 = 0 for key share skip locked;
    exception when lock_not_available or query_canceled then end $$";
const DIGEST: &str = "count(*), sum(hashtext(id || ' ' || amount || note))";

/// Returns a query of `table` for each index.
fn list_index_queries(table: &str, amount: u64) -> [String; 7] {
    [
        format!("amount = {amount}"),
        format!("hash_key = {amount}"),
        format!("brin_key = {amount}"),
        format!("bloom_key = {amount}"),
        format!("gin_key @> array[{amount}]"),
        format!("gist_key <@ box '{amount},0,{amount},99999'"),
        format!("spgist_key = '{amount}'"),
    ]
    .map(|condition| format!("select {DIGEST} from {table} where {condition}"))
}

/// A session on a compute node, and one on the stock server.
struct SessionPair {
    node: Session,
    stock: Session,
}

impl SessionPair {
    fn connect(node: &Endpoint, stock: &Endpoint) -> Result<Self> {
        let mut pair = Self { node: Session::connect(node)?, stock: Session::connect(stock)? };
        pair.compare_results("set enable_seqscan = off; set jit = off")?;
        Ok(pair)
    }

    fn compare_results(&mut self, statements: &str) -> Result<()> {
        let expected = self.stock.run_sql(statements).context("the stock server")?;
        self.node.check_rows(statements, &expected).with_context(|| statements.to_owned())
    }

    /// Cancels `change` after `timeout_ms`, whether it is still running or has just completed.
    fn cancel_change(&mut self, change: &str, timeout_ms: u64) -> Result<()> {
        let statement =
            format!("with c as ({change} returning 1) select count(*), pg_sleep(600) from c");
        self.compare_results(&format!("savepoint c; set local statement_timeout = {timeout_ms}"))?;
        for session in [&mut self.node, &mut self.stock] {
            let result = format!("{:?}", session.run_sql(&statement));
            ensure!(result.contains("canceling statement"), "{statement} returned {result}");
        }
        self.compare_results("rollback to c; release c")
    }
}

/// Runs the transactions of the session that owns the ids with `remainder`.
struct Workload {
    sessions: SessionPair,
    remainder: u64,
    random: Rng,
}

impl Workload {
    fn choose_table(&mut self) -> &'static str {
        if self.random.u8(..5) == 0 { "unlogged_t" } else { "t" }
    }

    fn generate_change(&mut self) -> String {
        let (table, amount) = (self.choose_table(), self.random.u64(1..20));
        let first_id = self.random.u64(..KEY_COUNT);
        let last_id = first_id + self.random.u64(..1500);
        let filter = format!(
            "id between {first_id} and {last_id} and id % {SESSION_COUNT} = {}",
            self.remainder
        );
        let insert = format!(
            "insert into {table} select id, id % {amount}, repeat('x', case id % 97 when 0 then 5000 else 300 end)
             from generate_series({first_id}, {last_id}) id where {filter} on conflict (id) do"
        );
        match self.random.u8(..6) {
            0 => format!("{insert} nothing"),
            1 | 2 => format!("{insert} update set amount = {table}.amount + 1"),
            3 | 4 => format!("update {table} set amount = (amount + {amount}) % 20 where {filter}"),
            _ => format!("delete from {table} where {filter} and amount < {amount}"),
        }
    }

    fn generate_query(&mut self) -> String {
        let table = self.choose_table();
        let queries = list_index_queries(table, self.random.u64(..10));
        let query = match self.random.bool() {
            true => &queries[self.random.usize(..queries.len())],
            false => &format!("select {DIGEST} from {table} where true"),
        };
        format!("{query} and id % {SESSION_COUNT} = {}", self.remainder)
    }

    fn run_transaction(&mut self) -> Result<()> {
        // The open cursors of the transaction, and of each of its savepoints.
        let mut cursors = vec![Vec::new()];
        self.sessions.compare_results("begin")?;
        for step in 0..self.random.u8(4..14) {
            let (change, query) = (self.generate_change(), self.generate_query());
            let statement = match self.random.u8(..14) {
                0..=2 => {
                    cursors.last_mut().unwrap().push(step);
                    format!("declare c{step} cursor for {query}")
                }
                3 | 4 => {
                    cursors.push(Vec::new());
                    "savepoint s".to_owned()
                }
                5 if cursors.len() > 1 => {
                    cursors.pop();
                    "rollback to s; release s".to_owned()
                }
                6 => {
                    self.sessions.cancel_change(&change, self.random.u64(1..60))?;
                    query
                }
                // More subtransactions than the process array lists.
                7 => format!(
                    "do $$ begin for n in 1..70 loop begin
                         insert into t values (n * 20 * {SESSION_COUNT} + {}, 0, '')
                         on conflict (id) do update set amount = t.amount + 1;
                     exception when division_by_zero then end; end loop; end $$",
                    self.remainder
                ),
                8 => query,
                _ => format!("with c as ({change} returning *) select {DIGEST} from c"),
            };
            self.sessions.compare_results(&statement)?;
        }
        for step in cursors.concat() {
            self.sessions.compare_results(&format!("fetch c{step}"))?;
        }
        self.sessions.compare_results(if self.random.u8(..5) == 0 {
            "rollback"
        } else {
            "commit"
        })?;
        // All sessions contend for these rows, in one order.
        self.sessions.compare_results(&format!(
            "insert into counters select {} + generate_series(1, 100), 1
             on conflict (id) do update set total = counters.total + 1",
            self.random.u64(..1000)
        ))
    }
}

#[test]
fn concurrent_transactions_give_the_results_of_a_stock_server() -> Result<()> {
    let read_variable =
        |name, default| std::env::var(name).map_or(Ok(default), |text| text.parse());
    let seed: u64 = read_variable("SURGEPAGE_TRANSACTION_SEED", 1)?;
    let transaction_count = read_variable("SURGEPAGE_TRANSACTION_COUNT", 12)?;
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let stock = TemporaryServer::start_new(&database.installation, &["fsync = off"])?;
    let primary = database.start_node(&[
        "--page-cache-size=128KiB",
        "-cshared_buffers=2MB",
        "-cdeadlock_timeout=1min",
        "-cbgwriter_delay=10ms",
        "-cbgwriter_lru_multiplier=10",
        // An image would hide what the other records do not describe.
        "-cfull_page_writes=off",
    ])?;
    let mut workloads = Vec::new();
    for remainder in 0..SESSION_COUNT {
        let sessions = SessionPair::connect(&primary.endpoint, &stock.endpoint)?;
        let random = Rng::with_seed(seed * SESSION_COUNT + remainder);
        workloads.push(Workload { sessions, remainder, random });
    }
    workloads[0].sessions.compare_results(SCHEMA)?;
    let run_workload = |mut workload: Workload| {
        (0..transaction_count).try_for_each(|index| {
            workload.run_transaction().with_context(|| {
                format!("seed {seed}, session {}, transaction {index}", workload.remainder)
            })
        })
    };
    let mut maintenance = Session::connect(&primary.endpoint)?;
    thread::scope(|scope| {
        let threads: Vec<_> =
            workloads.into_iter().map(|workload| scope.spawn(|| run_workload(workload))).collect();
        for round in (0..).take_while(|_| !threads.iter().all(|thread| thread.is_finished())) {
            maintenance.run_sql(match round % 10 {
                4 => "vacuum t, unlogged_t",
                9 => LOCK_ROWS,
                _ => "checkpoint; select pg_sleep(0.1)",
            })?;
        }
        threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    })?;
    // `LOCK_ROWS` may have timed out in every round. Now no other session holds a lock.
    maintenance.run_sql("begin; select from t where id % 7 = 0 for key share")?;
    let mut sessions = SessionPair::connect(&primary.endpoint, &stock.endpoint)?;
    sessions.compare_results("update t set amount = amount + 1 where id % 7 = 0")?;
    maintenance.run_sql("commit")?;
    maintenance.check_rows("select count(*) > 1 from pg_get_multixact_members('1')", "t")?;

    let compare_table = |node: &Endpoint, table| {
        let mut sessions = SessionPair::connect(node, &stock.endpoint)?;
        sessions.compare_results(&format!(
            "select {DIGEST} from {table}; table counters order by id"
        ))?;
        let mut queries = (0..20).flat_map(|amount| list_index_queries(table, amount));
        queries.try_for_each(|query| sessions.compare_results(&query))
    };
    compare_table(&primary.endpoint, "unlogged_t")?;
    let new_primary = database.start_node(&[])?;
    compare_table(&new_primary.endpoint, "t")?;
    new_primary.endpoint.run_sql("select gin_index_check('t_gin_key_idx')")?;
    run_amcheck(&new_primary.endpoint)
}

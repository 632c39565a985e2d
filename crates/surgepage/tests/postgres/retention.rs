//! Evicts pages at the moments when WAL does not describe them. Each scenario must pass with every
//! retention rule, and fail without its own.

use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::Endpoint;
use surgepage_protocol::NodeId;

use crate::harness::{
    Session, TIMEOUT, TestDatabase, WITHOUT_CACHE, assert_error_contains, wait_until,
    wait_until_true,
};

struct Scenario<'a> {
    database: &'a TestDatabase,
    endpoint: &'a Endpoint,
    session: Session,
    /// How long a query may block before that counts as a failure.
    timeout: Duration,
}

type RunScenario = fn(&mut Scenario) -> Result<()>;

/// Each rule, a scenario that needs it, and the error without it.
const SCENARIOS: [(&str, RunScenario, &str); 11] = [
    ("NeverLogged", build_index_during_evictions, "cannot enlarge root tuple"),
    ("NeverLogged,UnloggedRelation", read_unlogged_table, "expected \"3\""),
    ("FakeLsn,UnloggedRelation", search_unlogged_gist_index, "zero page"),
    ("UnsavedWal", read_new_index_during_log_outage, "the read blocked"),
    ("Sequence", advance_sequence, "returned \"34\""),
    ("VacuumCycle", split_btree_during_vacuum, "expected \"0\""),
    ("CommandId", fetch_from_cursor_after_insert, "expected \"3\""),
    ("CommandId", fetch_from_cursor_after_update_of_locked_row, "expected \"1\""),
    ("CommandId", fetch_from_cursor_after_checkpoint, "expected \"0\""),
    ("CommandId", fetch_from_cursor_after_sweep, "expected \"0\""),
    ("SpeculativeToken", lose_upsert_race, "non-speculative tuple"),
];

#[test]
fn each_scenario_passes_with_its_rule_and_fails_without_it() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let run_scenario = |node: &NodeProcess, run: RunScenario, timeout| {
        let mut session = Session::connect(&node.endpoint)?;
        session.run_sql("drop schema public cascade; create schema public; create extension pg_buffercache; set enable_seqscan = off; set enable_bitmapscan = off")?;
        run(&mut Scenario { database: &database, endpoint: &node.endpoint, session, timeout })
    };
    let start_primary = |disabled_rule, options: &[&str]| {
        let mut command = database.create_command("start");
        command
            .env("SURGEPAGE_TEST_DISABLED_RULE", disabled_rule)
            .args(["-cautovacuum=off", "-cmax_worker_processes=3"])
            // An image would hide a missing rule.
            .arg("-cfull_page_writes=off")
            .args(options);
        NodeProcess::start(command, &database.installation)
    };
    for options in [&[][..], &[WITHOUT_CACHE]] {
        let primary = start_primary("", options)?;
        for (rule, run, _) in SCENARIOS {
            run_scenario(&primary, run, TIMEOUT).context(rule)?;
        }
    }
    // The cache would hide a missing rule until it evicts the page.
    for (rule, run, expected_error) in SCENARIOS {
        assert_error_contains(
            run_scenario(&start_primary(rule, &[WITHOUT_CACHE])?, run, Duration::from_secs(2)),
            expected_error,
        );
    }
    Ok(())
}

impl Scenario<'_> {
    fn evict_relation(&mut self, relation: &str) -> Result<()> {
        let query =
            format!("select buffers_evicted > 0 from pg_buffercache_evict_relation('{relation}')");
        self.session.check_rows(&query, "t")
    }

    /// Runs `statement` in another session, and returns once that waits for `event`.
    fn start_blocked_statement(
        &self,
        statement: &'static str,
        event: &str,
    ) -> Result<thread::JoinHandle<Result<String>>> {
        let mut session = Session::connect(self.endpoint)?;
        let handle = thread::spawn(move || session.run_sql(statement));
        wait_until_true(
            self.endpoint,
            &format!("select true from pg_stat_activity where wait_event = '{event}'"),
        )?;
        Ok(handle)
    }
}

fn build_index_during_evictions(scenario: &mut Scenario) -> Result<()> {
    scenario.session.check_rows(
        "create function evict_buffers(key text) returns text immutable language plpgsql as
           'begin perform public.pg_buffercache_evict_relation(''public.i''); return key; end';
         create table t as select generate_series(1, 3)::text key;
         create index i on t using spgist (evict_buffers(key));
         select count(*) from t where evict_buffers(key) > ''",
        "3",
    )
}

fn read_unlogged_table(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql("create unlogged table t as select generate_series(1, 3)")?;
    scenario.evict_relation("t")?;
    scenario.session.check_rows("select count(*) from t", "3")
}

fn search_unlogged_gist_index(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql("create unlogged table t (p point); create index i on t using gist (p); insert into t values ('1,1')")?;
    scenario.evict_relation("i")?;
    scenario.session.check_rows("select count(*) from t where p <@ box '0,0,2,2'", "1")
}

fn read_new_index_during_log_outage(scenario: &mut Scenario) -> Result<()> {
    const SCRIPT: &str = "begin; set local enable_seqscan = off; create index on t (n); select n from t where n = 2; rollback";
    let mut session = Session::connect(scenario.endpoint)?;
    session.run_sql("create table t as select generate_series(1, 3) n")?;
    // The first run brings the catalog pages into shared buffers.
    session.run_sql(SCRIPT)?;
    crate::harness::disable_primary_lease(scenario.endpoint)?;
    let cluster = &scenario.database.cluster;
    let mut replicas = cluster.list_nodes();
    replicas.retain(|node| matches!(node, NodeId::LogReplica(_)));
    replicas.iter().for_each(|&replica| cluster.pause(replica));
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(session.check_rows(SCRIPT, "2")));
    let result = receiver.recv_timeout(scenario.timeout).context("the read blocked");
    replicas.iter().for_each(|&replica| cluster.resume(replica));
    result?
}

fn advance_sequence(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql("create sequence s")?;
    scenario.session.run_sql("select nextval('s')")?;
    scenario.evict_relation("s")?;
    scenario.session.check_rows("select nextval('s')", "2")?;
    // The commit of this sequence's creation logs its page again.
    scenario.session.run_sql("create sequence used; select nextval('used')")?;
    scenario.evict_relation("used")?;
    scenario.session.check_rows("select nextval('used')", "2")
}

fn split_btree_during_vacuum(scenario: &mut Scenario) -> Result<()> {
    // The index gets free pages at its start and dead entries at its end.
    scenario.endpoint.run_sql(
        "create table t as select generate_series(2, 60000, 2) n;
         create index i on t (n) with (fillfactor = 100);
         delete from t where n <= 30000;
         vacuum t; select pg_current_xact_id(); select pg_current_xact_id();
         delete from t where n = 30002; vacuum (index_cleanup on) t;
         delete from t where n > 50000 and n % 100 = 0",
    )?;
    // The cursor pins a leaf in the middle, where VACUUM waits.
    let mut cursor_session = Session::connect(scenario.endpoint)?;
    cursor_session.run_sql(
        "begin; declare c cursor for select n from t where n > 40000 order by n; fetch c",
    )?;
    let vacuum = scenario.start_blocked_statement("vacuum (index_cleanup on) t", "BufferPin")?;
    scenario.session.run_sql("insert into t select generate_series(50001, 60000, 50)")?;
    scenario.evict_relation("i")?;
    cursor_session.run_sql("commit")?;
    vacuum.join().unwrap()?;
    scenario.session.check_rows("select count(*) from t where n > 50000 and n % 100 = 0", "0")
}

fn fetch_from_cursor_after_insert(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql(
        "begin; create table t (n int); insert into t values (1), (2), (3);
         declare c cursor for select count(*) from t; savepoint s; insert into t values (4), (5)",
    )?;
    scenario.evict_relation("t")?;
    scenario.session.check_rows("fetch c", "3")
}

/// Leaves the scenario's session first in the process array, with a row that its cursor must not see
/// and with a transaction that is older than a completed one.
fn insert_after_cursor_in_only_session(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql(
        "begin; create table t (n int); declare c cursor for select count(*) from t;
         insert into t values (1)",
    )?;
    scenario.endpoint.run_sql("select pg_current_xact_id()")?;
    wait_until("the other sessions have ended", || {
        scenario.session.run_sql("select pg_stat_clear_snapshot()")?;
        let query = "select count(*) from pg_stat_activity where backend_type = 'client backend'";
        Ok(scenario.session.run_sql(query)? == "1")
    })
}

fn fetch_from_cursor_after_checkpoint(scenario: &mut Scenario) -> Result<()> {
    insert_after_cursor_in_only_session(scenario)?;
    scenario.session.run_sql("checkpoint")?;
    scenario.evict_relation("t")?;
    scenario.session.check_rows("fetch c", "0")
}

fn fetch_from_cursor_after_sweep(scenario: &mut Scenario) -> Result<()> {
    insert_after_cursor_in_only_session(scenario)?;
    scenario.evict_relation("t")?;
    // A whole sweep lies between the first and the third removal of one page.
    scenario.endpoint.run_sql("create table swept (n int)")?;
    let path = scenario.endpoint.run_sql("select pg_relation_filepath('swept')")?;
    let path = scenario.endpoint.socket_directory.join("data").join(path);
    for _ in 0..3 {
        scenario.endpoint.run_sql(
            "begin; insert into swept values (1); insert into swept values (2);
             select pg_buffercache_evict_relation('swept'); commit",
        )?;
        wait_until("the committed page is swept", || Ok(path.metadata()?.blocks() == 0))?;
    }
    scenario.session.check_rows("fetch c", "0")
}

/// The old version of the row has a multixact as its xmax, and is alone on its page.
fn fetch_from_cursor_after_update_of_locked_row(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql("create table t (n int, padding text storage plain); insert into t values (1, repeat('x', 5000))")?;
    let mut lock_session = Session::connect(scenario.endpoint)?;
    lock_session.run_sql("begin; select from t for key share")?;
    scenario.session.run_sql("begin; create table other (); declare c cursor for select sum(n) from t; update t set n = 2")?;
    scenario.evict_relation("t")?;
    scenario.session.check_rows("fetch c", "1")
}

fn lose_upsert_race(scenario: &mut Scenario) -> Result<()> {
    scenario.session.run_sql(
        "create function take_lock(key int) returns int immutable language plpgsql as
           'begin perform pg_advisory_xact_lock(key); return key; end';
         create table t (id int, lock_key int);
         create index on t (take_lock(lock_key)); create unique index on t (id);
         select pg_advisory_lock(1)",
    )?;
    let upsert = scenario.start_blocked_statement(
        "insert into t values (1, 1) on conflict (id) do nothing",
        "advisory",
    )?;
    scenario.session.run_sql("insert into t values (1, 2)")?;
    scenario.evict_relation("t")?;
    scenario.session.run_sql("select pg_advisory_unlock(1)")?;
    upsert.join().unwrap()?;
    scenario.session.check_rows("select lock_key from t", "2")
}

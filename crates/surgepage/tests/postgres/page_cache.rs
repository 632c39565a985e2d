//! The node's page cache. Each scenario must pass at every cache size, and fail without its
//! invalidation rule.

use std::thread;

use anyhow::{Context, Result, ensure};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;
use surgepage_protocol::NodeId;

use crate::harness::{Session, TestDatabase, assert_error_contains, run_amcheck, wait_until_true};

const DEFAULT_SIZE: Option<&str> = None;

struct Nodes {
    primary: NodeProcess,
    read_node: NodeProcess,
}

type RunScenario = fn(&Nodes) -> Result<()>;

/// Each rule, a scenario that needs it, and the error without it.
const SCENARIOS: [(&str, RunScenario, &str); 8] = [
    ("WrittenPage", read_page_after_write, "returned \"1\""),
    ("ReplayedPage,SkippedRun", read_page_after_skipped_record, "returned \"1\""),
    ("ReplayedPage,SkippedRun", scan_index_after_skipped_deletion, "returned \"1000\""),
    ("SkippedRun", read_pages_after_skipped_run, "expected \"400\""),
    ("ReplayedPage", read_pages_after_skipped_run, "expected \"400\""),
    ("SkippedRun", scan_indexes_after_skipped_run, "expected \"48\""),
    ("ReplayedPage", scan_indexes_after_skipped_run, "expected \"48\""),
    ("FileExtension", scan_table_after_truncation_and_growth, "expected \"0\""),
];

impl Nodes {
    fn start(
        database: &TestDatabase,
        cache_size: Option<&str>,
        disabled_rule: &str,
        options: &[&str],
    ) -> Result<Self> {
        let start_node = |role_options: &[&str]| {
            let mut command = database.create_command("start");
            command.env("SURGEPAGE_TEST_DISABLED_RULE", disabled_rule);
            command.env_remove("SURGEPAGE_PAGE_CACHE_SIZE").arg("-cautovacuum=off");
            command.args(cache_size.map(|size| format!("--page-cache-size={size}")));
            command.args(options).args(role_options);
            NodeProcess::start(command, &database.installation)
        };
        Ok(Self { primary: start_node(&[])?, read_node: start_node(&["--read-node"])? })
    }

    fn run_and_replay(&self, script: &str) -> Result<()> {
        self.primary.endpoint.run_sql(script)?;
        Ok(self.read_node.endpoint.wait_for_replay(&self.primary.endpoint)?)
    }
}

/// Checks the result of `query` when no page of the table `t` or of its partitions is in shared
/// buffers, before or after.
fn check_without_buffers(session: &mut Session, query: &str, expected: &str) -> Result<()> {
    const EVICTION: &str = "do $$ declare id oid; begin
        for id in select oid from pg_class where relname ~ '^t[0-9]*$' and relkind = 'r' loop
            while (pg_buffercache_evict_relation(id)).buffers_skipped > 0 loop end loop;
        end loop; end $$";
    session.check_rows(&format!("{EVICTION}; {query}; {EVICTION}"), expected)
}

#[test]
fn each_scenario_passes_at_every_size_and_fails_without_its_rule() -> Result<()> {
    // Nothing delays VACUUM.
    const WITH_BACKGROUND_WRITES: [&str; 2] =
        ["-cbgwriter_delay=10ms", "-chot_standby_feedback=off"];
    // A background write replaces a stale entry, and so could hide a missing rule.
    const WITHOUT_BACKGROUND_WRITES: [&str; 3] =
        ["-ccheckpoint_timeout=1d", "-cbgwriter_lru_maxpages=0", "-chot_standby_feedback=off"];
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let run_scenario = |nodes: &Nodes, run: RunScenario| {
        nodes.run_and_replay(
            "drop table if exists t; create extension if not exists pg_buffercache",
        )?;
        run(nodes)
    };
    for cache_size in [DEFAULT_SIZE, Some("32KiB"), Some("0")] {
        let nodes = Nodes::start(&database, cache_size, "", &WITH_BACKGROUND_WRITES)?;
        let run_scenarios = || {
            SCENARIOS.into_iter().try_for_each(|(rule, run, _)| {
                run_scenario(&nodes, run).with_context(|| format!("{rule}, {cache_size:?}"))
            })
        };
        run_scenarios()?;
        thread::scope(|scope| {
            let scenarios = scope.spawn(run_scenarios);
            while !scenarios.is_finished() {
                nodes.primary.endpoint.run_sql("checkpoint")?;
                nodes.read_node.endpoint.run_sql("checkpoint")?;
            }
            scenarios.join().unwrap().context("during checkpoints")
        })?;
    }
    for (rule, run, expected_error) in SCENARIOS {
        let nodes = Nodes::start(&database, DEFAULT_SIZE, rule, &WITHOUT_BACKGROUND_WRITES)?;
        assert_error_contains(run_scenario(&nodes, run), expected_error);
    }
    for (size, expected_error) in [("1EB", " free"), ("512", "less than a page")] {
        assert_error_contains(database.start_node(&["--page-cache-size", size]), expected_error);
    }
    Ok(())
}

fn read_page_after_write(nodes: &Nodes) -> Result<()> {
    read_updated_row(nodes, &nodes.primary)
}

fn read_page_after_skipped_record(nodes: &Nodes) -> Result<()> {
    read_updated_row(nodes, &nodes.read_node)
}

fn read_updated_row(nodes: &Nodes, reader: &NodeProcess) -> Result<()> {
    let session = &mut Session::connect(&reader.endpoint)?;
    nodes.run_and_replay("create table t as select 1 n")?;
    check_without_buffers(session, "select n from t", "1")?;
    nodes.run_and_replay("update t set n = 2")?;
    check_without_buffers(session, "select n from t", "2")
}

/// Each record changes another page. PostgreSQL decodes one in each WAL page, and the library the rest.
fn read_pages_after_skipped_run(nodes: &Nodes) -> Result<()> {
    let session = &mut Session::connect(&nodes.read_node.endpoint)?;
    // The scan sets the hint bits, so that each page then gets only one record.
    nodes.run_and_replay(
        "create table t with (fillfactor = 10) as
             select 0 n, repeat('x', 500) from generate_series(1, 400);
         select count(*) from t",
    )?;
    check_without_buffers(session, "select sum(n) from t", "0")?;
    nodes.run_and_replay("update t set n = 1")?;
    check_without_buffers(session, "select sum(n) from t", "400")
}

/// Only the visibility map tells the scan that the rows may be gone.
fn scan_index_after_skipped_deletion(nodes: &Nodes) -> Result<()> {
    let session = &mut Session::connect(&nodes.read_node.endpoint)?;
    session.run_sql("set enable_seqscan = off; set enable_bitmapscan = off")?;
    nodes.run_and_replay(
        "create table t as select generate_series(1, 1000) n; create index on t (n); vacuum t",
    )?;
    check_without_buffers(session, "select count(n) from t", "1000")?;
    nodes.run_and_replay("delete from t where n > 10")?;
    check_without_buffers(session, "select count(n) from t", "10")
}

/// Each visibility map page gets one record, so the library and PostgreSQL each decode the only
/// record that clears some page's bit.
fn scan_indexes_after_skipped_run(nodes: &Nodes) -> Result<()> {
    let session = &mut Session::connect(&nodes.read_node.endpoint)?;
    session.run_sql("set enable_seqscan = off; set enable_bitmapscan = off")?;
    let partitions = String::from_iter(
        (1..=24).map(|id| format!("create table t{id} partition of t for values in ({id});")),
    );
    nodes.run_and_replay(&format!(
        "create table t (id int, n int, filler text) partition by list (id); {partitions}
         insert into t select generate_series(1, 24), 1; create index on t (n); vacuum t"
    ))?;
    check_without_buffers(session, "select sum(n) from t", "24")?;
    nodes.run_and_replay("update t set n = 2, filler = repeat('x', 1800)")?;
    check_without_buffers(session, "select sum(n) from t", "48")
}

/// The truncation drops dirty buffers, and `COPY` adds more pages than it fills.
fn scan_table_after_truncation_and_growth(nodes: &Nodes) -> Result<()> {
    let session = &mut Session::connect(&nodes.primary.endpoint)?;
    session.run_sql("create table t as select 0 n from generate_series(1, 30000)")?;
    check_without_buffers(session, "select count(*) from t where n = 0", "30000")?;
    session.run_sql("delete from t")?;
    wait_until_true(&nodes.primary.endpoint, "vacuum t; select pg_relation_size('t') = 0")?;
    session.run_sql("copy t from program 'seq 10000'")?;
    check_without_buffers(session, "select count(*) from t where n = 0", "0")
}

#[test]
fn repeated_scan_needs_no_page_server_and_writes_no_wal() -> Result<()> {
    const QUERY: &str = "select count(*) from t";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let nodes = Nodes::start(&database, DEFAULT_SIZE, "", &[])?;
    nodes.run_and_replay(
        "create extension pg_buffercache; create table t as select generate_series(1, 20000)",
    )?;
    let mut primary_session = Session::connect(&nodes.primary.endpoint)?;
    let mut reader_session = Session::connect(&nodes.read_node.endpoint)?;
    let mut scan_on_primary = || {
        check_without_buffers(&mut primary_session, QUERY, "20000")?;
        primary_session.run_sql(&format!("explain (analyze, wal) {QUERY}"))
    };
    // The first scan logs hint bits, and those records invalidate the read node's pages.
    scan_on_primary()?;
    nodes.run_and_replay("")?;
    check_without_buffers(&mut reader_session, QUERY, "20000")?;
    let mut servers = database.cluster.list_nodes();
    servers.retain(|node| matches!(node, NodeId::PageServer(_)));
    servers.iter().for_each(|&server| database.cluster.pause(server));
    let plan = scan_on_primary()?;
    check_without_buffers(&mut reader_session, QUERY, "20000")?;
    ensure!(plan.contains("read=") && !plan.contains("WAL:"), "{plan}");
    Ok(())
}

#[test]
fn first_scan_of_all_visible_pages_writes_no_wal_and_hides_aborted_rows() -> Result<()> {
    const SETTINGS: &str = "set enable_seqscan = off; set enable_bitmapscan = off";
    const QUERY: &str = "select sum(n) from t where id between 1 and 15000";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    database.start_node(&["-cautovacuum=off"])?.endpoint.run_sql(
        "create table t as select generate_series(1, 20000) id, 1 n; create index on t (id);
         vacuum t; begin; insert into t values (20001, 1); rollback; checkpoint",
    )?;
    let primary = database.start_node(&["-cautovacuum=off"])?;
    let mut session = Session::connect(&primary.endpoint)?;
    // A plan's counters omit the planner's reads of the catalog.
    let plan = session.run_sql(&format!("{SETTINGS}; explain (analyze, wal) {QUERY}"))?;
    ensure!(plan.contains("read=") && !plan.contains("WAL:"), "{plan}");
    session.check_rows("select sum(n) from t where id > 0", "20000")
}

/// Scans fill the caches, with read-ahead, while transfers change the same pages.
/// `SURGEPAGE_READ_NODE_ROUNDS` lengthens the test.
#[test]
fn range_scans_see_whole_transfers_before_and_after_a_promotion() -> Result<()> {
    const SCAN: &str = "set enable_seqscan = off; set enable_bitmapscan = off;
        select count(*), sum(balance), sum(change_count) - 2 * (select count(*) from transfers)
        from accounts where id > 0";
    const TRANSFERS: &str = "do $$ declare source int; target int; begin for i in 1..100 loop
        source = random(1, 4000); target = random(1, 4000);
        update accounts set balance = balance - i, change_count = change_count + 1 where id = source;
        update accounts set balance = balance + i, change_count = change_count + 1 where id = target;
        insert into transfers default values;
        if i % 10 = 0 then commit; end if;
        end loop; end $$";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let round_count: usize =
        std::env::var("SURGEPAGE_READ_NODE_ROUNDS").map_or(Ok(12), |text| text.parse())?;
    // The table has 4 MB.
    let nodes = Nodes::start(&database, Some("3MiB"), "", &["-cshared_buffers=1MB"])?;
    nodes.run_and_replay(
        "create table transfers ();
         create table accounts with (fillfactor = 50) as
             select generate_series(1, 4000) id, 0 balance, 0 change_count, repeat('x', 450);
         create index on accounts (id)",
    )?;
    let (primary, read_node) = (&nodes.primary.endpoint, &nodes.read_node.endpoint);
    // This snapshot keeps pruning from cancelling the read node's scans.
    let mut snapshot_session = Session::connect(primary)?;
    snapshot_session.run_sql("begin isolation level repeatable read; select 1")?;
    let run_transfers = |endpoints: &[&surgepage_postgres_process::Endpoint]| {
        let (endpoint, script) = (endpoints[0].clone(), vec![TRANSFERS; round_count].join(";"));
        let writer = thread::spawn(move || endpoint.run_sql(&script));
        let repeat_scan = |endpoint| {
            let mut session = Session::connect(endpoint)?;
            while !writer.is_finished() {
                session.check_rows(SCAN, "4000|0|0")?;
            }
            session.check_rows(SCAN, "4000|0|0")
        };
        thread::scope(|scope| {
            let readers: Vec<_> =
                endpoints.iter().map(|endpoint| scope.spawn(|| repeat_scan(endpoint))).collect();
            readers.into_iter().try_for_each(|reader| reader.join().unwrap())
        })?;
        anyhow::Ok(writer.join().unwrap()?)
    };
    run_transfers(&[primary, read_node])?;
    database.runtime.block_on(request_promotion(&read_node.socket_directory))?;
    run_transfers(&[read_node])?;
    assert_eq!(
        read_node.run_sql("select count(*) from transfers")?,
        (200 * round_count).to_string()
    );
    run_amcheck(read_node)
}

/// I/O workers read ahead of each scan, while replay and evictions invalidate the same pages.
#[test]
fn sequential_scans_see_whole_updates() -> Result<()> {
    const SCAN: &str =
        "select count(*), sum(n), max(abs(n)) - (select count(*) from rounds) from t";
    const UPDATE: &str = "begin; insert into rounds default values;
        update t set n = n + id / 8 % 2 * 2 - 1 where id % 8 = 0; commit";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    // The table has 32 MB. With so few processes, each may pin the buffers of a long read.
    let options = ["-cshared_buffers=16MB", "-cmax_connections=10", "-cautovacuum_worker_slots=3"];
    let nodes = Nodes::start(&database, Some("24MiB"), "", &options)?;
    nodes.run_and_replay(
        "create table rounds ();
         create table t with (fillfactor = 50) as
             select generate_series(1, 32000) id, 0 n, repeat('x', 450)",
    )?;
    // This snapshot keeps pruning from cancelling the read node's scans.
    let mut snapshot_session = Session::connect(&nodes.primary.endpoint)?;
    snapshot_session.run_sql("begin isolation level repeatable read; select 1")?;
    thread::scope(|scope| {
        let endpoint = nodes.primary.endpoint.clone();
        let writer = scope.spawn(move || endpoint.run_sql(&[UPDATE; 8].join(";")));
        let mut sessions = [
            Session::connect(&nodes.primary.endpoint)?,
            Session::connect(&nodes.read_node.endpoint)?,
        ];
        while !writer.is_finished() {
            sessions.iter_mut().try_for_each(|session| session.check_rows(SCAN, "32000|0|0"))?;
        }
        writer.join().unwrap()?;
        nodes.run_and_replay("")?;
        sessions.iter_mut().try_for_each(|session| session.check_rows(SCAN, "32000|0|0"))
    })
}

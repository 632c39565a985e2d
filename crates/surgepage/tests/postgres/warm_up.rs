//! Pages that a node fetches before a query needs them.

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::failover::{start_node, switch_over};
use crate::harness::{Session, TestDatabase, wait_until};

fn count_served_pages(database: &TestDatabase) -> Result<u64> {
    let status = database.runtime.block_on(database.cluster.create_client()?.get_cluster_status());
    let servers = status.page_servers.iter().flat_map(|server| &server.status);
    let workers = servers.flat_map(|server| &server.workers);
    Ok(workers.flat_map(|worker| worker.reads.latency.counts).sum())
}

#[test]
fn successor_has_the_pages_of_the_primary_after_its_promotion() -> Result<()> {
    const PAGE_COUNT: u64 = 8000;
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let options = ["--page-cache-size=256MiB", "-cautovacuum=off"];
    let first = start_node(&database, "a", &options)?;
    first.endpoint.run_sql(&format!(
        "create table t with (fillfactor = 10) as select repeat('x', 900) from generate_series(1, {PAGE_COUNT});
         vacuum analyze t"
    ))?;
    let initial_count = count_served_pages(&database)?;
    let second = start_node(&database, "b", &options)?;
    wait_until("the successor has fetched the table", || {
        Ok(count_served_pages(&database)? >= initial_count + PAGE_COUNT)
    })?;
    switch_over(&database, "b")?;
    assert_eq!(second.endpoint.run_sql("select count(*) from t")?, PAGE_COUNT.to_string());
    let served_count = count_served_pages(&database)? - initial_count;
    assert!(
        served_count < 2 * PAGE_COUNT,
        "the promotion has discarded pages: {served_count} reads"
    );
    Ok(())
}

#[test]
fn random_misses_fetch_their_extents_only_if_the_database_fits_in_the_cache() -> Result<()> {
    const PAGE_COUNT: u64 = 6400;
    // Two distant pages of each extent.
    const LOOKUPS: &str = "set enable_seqscan = off;
        select count((select n from t where ctid = format('(%s,1)', block)::tid))
        from generate_series(6399, 0, -32) block";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-cautovacuum=off"])?;
    primary.endpoint.run_sql(&format!(
        "create table t with (fillfactor = 10) as
             select generate_series(1, {PAGE_COUNT}) n, repeat('x', 900)"
    ))?;
    // The shutdown's snapshot has the table's length.
    primary.send_signal(Signal::SIGTERM);
    assert!(primary.wait_for_exit()?.success());
    for (cache_size, fetches_extents) in [("32MiB", false), ("256MiB", true)] {
        let node = database.start_node(&["--read-node", "--page-cache-size", cache_size])?;
        let mut session = Session::connect(&node.endpoint)?;
        let initial_count = count_served_pages(&database)?;
        session.check_rows(LOOKUPS, "200")?;
        let min_count = if fetches_extents { PAGE_COUNT * 9 / 10 } else { 200 };
        wait_until("the page servers report the reads", || {
            Ok(count_served_pages(&database)? >= initial_count + min_count)
        })?;
        let served_count = count_served_pages(&database)? - initial_count;
        assert!(fetches_extents || served_count < PAGE_COUNT / 4, "{served_count} reads");
        let expected_sum = PAGE_COUNT * (PAGE_COUNT + 1) / 2;
        session.check_rows("select sum(n) from t", &expected_sum.to_string())?;
    }
    Ok(())
}

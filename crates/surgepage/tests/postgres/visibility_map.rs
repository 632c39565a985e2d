//! Index-only scans see deletions, whether or not the release's WAL names visibility map pages.

use anyhow::Result;

use crate::harness::{TestDatabase, WITHOUT_CACHE};

#[test]
fn index_only_scans_see_changes_to_evicted_pages() -> Result<()> {
    [WITHOUT_CACHE, "--page-cache-size=16MiB"].into_iter().try_for_each(check_index_only_scans)
}

fn check_index_only_scans(cache_option: &str) -> Result<()> {
    const COUNT_ROWS: &str =
        "set enable_seqscan = off; set enable_bitmapscan = off; select count(*) from t where n > 0";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off", cache_option])?;
    primary.endpoint.run_sql(
        "create extension pg_buffercache; create table t (n int primary key);
         insert into t select generate_series(1, 5000); vacuum freeze t",
    )?;
    let read_node = database.start_node(&["--read-node", cache_option])?;
    // The read node now has the map's page in a buffer, and no heap page.
    assert_eq!(read_node.endpoint.run_sql(COUNT_ROWS)?, "5000");
    for (change, expected) in
        [("delete from t where n = 1", "4999"), ("update t set n = 0 where n = 1000", "4998")]
    {
        let script = format!(
            "{change}; do $$ begin perform pg_buffercache_evict_relation('t'); end $$; {COUNT_ROWS}"
        );
        assert_eq!(primary.endpoint.run_sql(&script)?, expected);
        read_node.endpoint.wait_for_replay(&primary.endpoint)?;
        assert_eq!(read_node.endpoint.run_sql(COUNT_ROWS)?, expected);
    }
    Ok(())
}

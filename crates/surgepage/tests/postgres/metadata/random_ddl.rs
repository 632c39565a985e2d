//! Every kind of node starts from snapshots that were taken in the middle of random DDL.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use surgepage_postgres_process::Endpoint;

use super::{list_objects, publish_snapshot};
use crate::harness::{Session, TestDatabase, run_amcheck, wait_until};

/// `delay` and the event trigger stretch each statement, so that checkpoints fall inside them.
const DDL_SCHEMA: &str = "
    create extension amcheck;
    create table acknowledged (name text primary key);
    create function delay(n int) returns int immutable language plpgsql
        as 'begin if n % 500 = 0 then perform pg_sleep(0.005); end if; return n; end';
    create function delay_commit() returns event_trigger language plpgsql
        as 'begin perform pg_sleep(0.005); end';
    create event trigger delay_commit on ddl_command_end execute function delay_commit()";

/// Each script follows the creation of the table `@`. `;` separates its transactions.
const DDL_SCRIPTS: [&str; 22] = [
    "create index on @ (delay(n))",
    "create index concurrently on @ (delay(n))",
    "create index on @ using hash (delay(n))",
    "create index on @ using gin ((array[delay(n)]))",
    "create index on @ using gist (point(delay(n), n))",
    "create index on @ using spgist (point(delay(n), n))",
    "create index on @ using brin (delay(n))",
    "reindex table @; reindex table concurrently @",
    "alter table @ set logged; alter table @ set unlogged",
    "alter table @ set unlogged; alter table @ set logged",
    "alter table @ add column added int generated always as (delay(n)) stored",
    "vacuum full @; cluster @ using @_pkey",
    "truncate @ restart identity; insert into @ (n) select generate_series(1, 1000)",
    "delete from @ where n > 10; vacuum @",
    "drop table @",
    "begin; create index on @ (delay(n)); truncate @; rollback",
    "begin; create index on @ (delay(n)); prepare transaction '@'; commit prepared '@'",
    "create materialized view @_view as select delay(n) from @; refresh materialized view @_view",
    "alter sequence @_id_seq set unlogged; alter sequence @_id_seq restart 5000",
    "create tablespace @ location ''; alter table @ set tablespace @; drop table @; drop tablespace @",
    "create database @; drop database @",
    "vacuum full pg_shdescription; reindex table pg_shseclabel",
];

/// Runs random DDL until the server ends. Returns how many scripts were acknowledged.
fn run_random_ddl(endpoint: &Endpoint, seed: u64, script_count: &AtomicUsize) -> Result<usize> {
    let mut random = fastrand::Rng::with_seed(seed);
    let Ok(mut session) = Session::connect(endpoint) else { return Ok(0) };
    for index in 0.. {
        let script = format!(
            "set allow_in_place_tablespaces = on;
             create {} table @ (id serial primary key, n int, body text);
             insert into @ (n) select generate_series(1, 2000); create index on @ (delay(n));
             {}; insert into acknowledged values ('@')",
            if random.bool() { "unlogged" } else { "" },
            DDL_SCRIPTS[script_count.fetch_add(1, Relaxed) % DDL_SCRIPTS.len()]
        );
        for statement in script.replace('@', &format!("t{seed}_{index}")).split(';') {
            let Err(error) = session.run_sql(statement) else { continue };
            // Only the kill may end a statement.
            wait_until(&format!("the server ends after {error:#}"), || Ok(!endpoint.is_ready()))?;
            return Ok(index);
        }
    }
    unreachable!("the range has no end")
}

/// `SURGEPAGE_SNAPSHOT_ROUNDS` lengthens the test.
#[test]
fn every_kind_of_node_starts_from_snapshots_taken_during_random_ddl() -> Result<()> {
    let Some(database) = TestDatabase::create(|config| config.history = Duration::from_hours(1))?
    else {
        return Ok(());
    };
    let round_count =
        std::env::var("SURGEPAGE_SNAPSHOT_ROUNDS").map_or(Ok(4), |text| text.parse())?;
    let start_node = |role: &[&str]| {
        database.start_node(
            &[&["-cshared_buffers=4MB", "-cmax_prepared_transactions=8"], role].concat(),
        )
    };
    let mut primary = start_node(&[])?;
    primary.endpoint.run_sql(DDL_SCHEMA)?;
    let (script_count, mut acknowledged_count) = (&AtomicUsize::new(0), 0);
    for round in 0..round_count {
        let endpoint = &primary.endpoint.clone();
        let target_count =
            script_count.load(Relaxed) + fastrand::Rng::with_seed(round).usize(9..16);
        acknowledged_count += thread::scope(|scope| {
            let spawn_client = |index| {
                scope.spawn(move || run_random_ddl(endpoint, round * 8 + index, script_count))
            };
            let clients: Vec<_> = (0..8).map(spawn_client).collect();
            wait_until("DDL is running", || Ok(script_count.load(Relaxed) >= target_count))?;
            publish_snapshot(&primary)?;
            drop(primary);
            clients.into_iter().map(|client| client.join().unwrap()).sum::<Result<usize>>()
        })?;
        let snapshot_path = list_objects(&database, "snapshots")?.pop().unwrap();
        let name = snapshot_path.file_name().unwrap().to_string_lossy();
        let fixed_node = start_node(&[&format!("--lsn={}/{}", &name[..8], &name[8..16])])?;
        let read_node = start_node(&["--read-node"])?;
        primary = start_node(&[])?;
        let script = "select format('commit prepared %L', gid) from pg_prepared_xacts \\gexec
                      select count(*) from acknowledged";
        let row_count = primary.endpoint.run_sql(script)?;
        ensure!(row_count.parse::<usize>()? >= acknowledged_count, "round {round} lost a commit");
        run_amcheck(&primary.endpoint).with_context(|| format!("round {round}"))?;
        read_node.endpoint.wait_for_replay(&primary.endpoint)?;
        assert_eq!(read_node.endpoint.run_sql("select count(*) from acknowledged")?, row_count);
        for node in [read_node, fixed_node] {
            let arguments =
                ["--heapallindexed", "--jobs=4", "dbname=postgres options=-clock_timeout=60s"];
            node.endpoint.run_program("pg_amcheck", &arguments).with_context(|| node.read_log())?;
        }
    }
    Ok(())
}

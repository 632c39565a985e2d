//! Single statements on a table that is larger than shared buffers.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::{Context, Result, ensure};
use surgepage_local_postgres::LocalDatabase;
use surgepage_postgres_process::Endpoint;

use crate::servers::{ServerArguments, print_comparison, restart_cold, time_action};

/// 540 MB of heap and 110 MB of indexes.
const SCHEMA: &str = "
    create extension pg_prewarm;
    create table items with (autovacuum_enabled = off) as
        select id, abs(hashint4(id)) % 100 category, id % 1000 amount, repeat('x', 90) padding
        from generate_series(0, 3999999) id;
    alter table items add primary key (id);
    create index on items (category);
    create function list_random_ids(count int, seed int) returns setof int language sql stable as
        'select abs(hashint4(n + seed * count) % 3000000) from generate_series(1, count) n';
    vacuum analyze items;
    checkpoint";

/// The name, the only kind of scan to plan, and a statement. `:round` is the repeat's index.
const QUERIES: [(&str, &str, &str); 7] = [
    ("range-scan", "indexscan", "select sum(amount) from items where id between 1 and 2000000"),
    (
        "random-lookups",
        "indexscan",
        "select sum(amount) from list_random_ids(:lookup_count, :round) id join items using (id)",
    ),
    ("bitmap-scan", "bitmapscan", "select sum(amount) from items where category = :round"),
    ("sequential-scan", "seqscan", "select sum(amount) from items"),
    (
        "1000-page-reads",
        "indexscan",
        "select sum(pg_prewarm('items', 'read', 'main', block, block))
         from (select (n * 7919 + :round) % 60000 block from generate_series(1, 1000) n)",
    ),
    (
        "range-delete",
        "indexscan",
        "with changed as (delete from items where id >= 3800000 - :round * 200000
                          and id < 4000000 - :round * 200000 returning amount)
         select sum(amount) from changed",
    ),
    (
        "random-update",
        "indexscan",
        "with changed as (update items set amount = amount + 1
                          from list_random_ids(:lookup_count / 4, :round) key where id = key
                          returning amount)
         select sum(amount) from changed",
    ),
];

/// Alternate scans, lookups and changes with stock PostgreSQL, and compare their results
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    servers: ServerArguments,
    /// Run each statement on a new node, and on a stock server with an empty kernel page cache
    #[arg(long)]
    cold: bool,
    #[arg(long, default_value_t = 100_000)]
    lookups: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=5))]
    repeats: u32,
    /// Run only the statements whose names contain one of these
    #[arg(long, value_delimiter = ',', default_value = "")]
    filter: Vec<String>,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    println!("loopback TCP round trip for one page: {:.0} us", measure_round_trip()?);
    let mut stock = arguments.servers.start_stock(database)?;
    let mut node = arguments.servers.start_node(database)?;
    for endpoint in [&node.endpoint, &stock.endpoint] {
        endpoint.run_sql(SCHEMA)?;
        endpoint
            .run_sql("select pg_prewarm(oid, 'read') from pg_class where relname ~ '^items'")?;
    }
    for (name, scan, statement) in
        QUERIES.iter().filter(|query| arguments.filter.iter().any(|text| query.0.contains(text)))
    {
        let (mut times, mut wal_sizes) = ([Vec::new(), Vec::new()], [Vec::new(), Vec::new()]);
        rustix::fs::sync();
        for round in 0..arguments.repeats {
            if arguments.cold {
                node.endpoint.run_sql("checkpoint")?;
                node = arguments.servers.start_node(database)?;
                restart_cold(&mut stock)?;
            }
            let variables =
                format!("\\set round {round}\n\\set lookup_count {}", arguments.lookups);
            let mut results = Vec::new();
            for (index, endpoint) in [&stock.endpoint, &node.endpoint].into_iter().enumerate() {
                let [result, milliseconds, wal_bytes] =
                    run_statement(endpoint, &variables, scan, statement)?;
                results.push(result);
                times[index].push(milliseconds);
                wal_sizes[index].push(wal_bytes / 1e3);
            }
            ensure!(results[0] == results[1], "{name} returned {results:?}");
        }
        print_comparison(&format!("{name}, ms"), &times);
        if wal_sizes.iter().flatten().any(|&kilobytes| kilobytes >= 1.0) {
            print_comparison("  WAL, kB", &wal_sizes);
        }
    }
    Ok(())
}

/// Returns the result of `statement`, its duration in milliseconds, and its WAL in bytes.
fn run_statement(
    endpoint: &Endpoint,
    variables: &str,
    scan: &str,
    statement: &str,
) -> Result<[f64; 3]> {
    let output = endpoint.run_sql(&format!(
        "{variables}
         set jit = off; set enable_hashjoin = off; set enable_mergejoin = off;
         set enable_seqscan = off; set enable_indexscan = off; set enable_bitmapscan = off;
         set enable_{scan} = on;
         select clock_timestamp() start_time, pg_current_wal_insert_lsn() start_lsn \\gset
         {statement};
         select extract(epoch from clock_timestamp() - :'start_time') * 1000;
         select pg_current_wal_insert_lsn() - :'start_lsn'"
    ))?;
    let values = output.lines().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    values.try_into().ok().with_context(|| format!("expected three numbers in {output:?}"))
}

/// Returns the mean time, in microseconds, in which a thread that does nothing else sends a page.
fn measure_round_trip() -> std::io::Result<f64> {
    const REQUEST_COUNT: u32 = 10_000;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut client, mut server) =
        (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    let (mut request, mut page) = ([0; 64], [0; 8192]);
    std::thread::spawn(move || {
        while server.read_exact(&mut request).and_then(|()| server.write_all(&page)).is_ok() {}
    });
    let ((), milliseconds) = time_action(|| {
        (0..REQUEST_COUNT).try_for_each(|_| {
            client.write_all(&request).and_then(|()| client.read_exact(&mut page))
        })
    })?;
    Ok(milliseconds * 1e3 / f64::from(REQUEST_COUNT))
}

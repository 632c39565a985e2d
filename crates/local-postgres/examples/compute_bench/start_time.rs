//! The time from starting a node to its first answer, and the rate of its first scan.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use surgepage_local_postgres::LocalDatabase;

/// Time new nodes after a checkpoint, at several database sizes
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "1,50,500")]
    scales: Vec<u32>,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    for &scale in &arguments.scales {
        let primary = database.start_node(&[])?;
        crate::load_tables(&primary.endpoint, scale)?;
        let checkpoint =
            primary.endpoint.run_sql("select checkpoint_lsn from pg_control_checkpoint()")?;
        while !primary.read_log().contains(&checkpoint) {
            std::thread::sleep(Duration::from_millis(50));
        }
        let run = primary.endpoint.run_pgbench(&["--no-vacuum", "--client=8", "--time=5"])?;
        let size =
            primary.endpoint.run_sql("select pg_size_pretty(pg_database_size('postgres'))")?;
        drop(primary);
        println!("{size}, killed {} transactions after a checkpoint:", run.transaction_count);
        // Read nodes go first, because a primary's start is a checkpoint.
        for (role, options) in [("read node", &["--read-node"][..]), ("primary", &[])] {
            let times: Result<Vec<_>> =
                (0..3).map(|_| time_first_answer(database, options)).collect();
            println!("  first answer of a {role}: {:.2?} s", times?);
        }
        let mut rates = [Vec::new(), Vec::new(), Vec::new()];
        for _ in 0..3 {
            rates[0]
                .push(measure_scan_rate(database, &["-cio_method=sync", "-cio_combine_limit=1"])?);
            rates[1].push(measure_scan_rate(database, &["-cio_method=sync"])?);
            rates[2].push(measure_scan_rate(database, &[])?);
        }
        let [single, batched, prefetched] = rates;
        println!(
            "  scan, MB/s: single {single:.0?}, batched {batched:.0?}, default {prefetched:.0?}"
        );
    }
    Ok(())
}

fn time_first_answer(database: &LocalDatabase, options: &[&str]) -> Result<f64> {
    let start_time = Instant::now();
    let node = database.start_node(options)?;
    ensure!(node.endpoint.run_sql("select bid from pgbench_accounts where aid = 7")? == "1");
    Ok(start_time.elapsed().as_secs_f64())
}

/// Scans up to 30,000 pages in one backend of a new node.
fn measure_scan_rate(database: &LocalDatabase, options: &[&str]) -> Result<f64> {
    const ROWS_PER_PAGE: f64 = 61.0;
    let node = database.start_node(options)?;
    let start_time = Instant::now();
    let query = "select count(bid) from (select bid from pgbench_accounts limit 30000 * 61)";
    let row_count: f64 = node.endpoint.run_sql(query)?.parse()?;
    Ok(row_count / ROWS_PER_PAGE * 8192e-6 / start_time.elapsed().as_secs_f64())
}

//! `pg_restore` of an order-entry database, and a load like TPC-C on it.

use anyhow::{Result, ensure};
use surgepage_local_postgres::LocalDatabase;

use crate::servers::{
    LoadResults, ServerArguments, print_comparison, start_synchronous_standby, time_action,
    wait_until_idle,
};

const CONSISTENCY_CHECK: &str = "select
    (select sum(amount) from history) = all (values
        ((select sum(total) from warehouse)), ((select sum(total) from district)),
        ((select -sum(balance) from customer)))
    and (select sum(next_order - 1) from district) = (select count(*) from orders)
    and (select sum(order_count) from stock) = (select count(*) from order_line where o > 3000)";

/// Alternate pg_restore and a load like TPC-C with stock PostgreSQL and its synchronous standby
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    servers: ServerArguments,
    /// Each has about 100 MB
    #[arg(long, default_value_t = 8)]
    warehouses: u32,
    #[arg(long, value_delimiter = ',', default_value = "8")]
    clients: Vec<u32>,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    restores: u32,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    let Arguments { servers, warehouses, seconds, .. } = arguments;
    let (stock, node) = (servers.start_stock(database)?, servers.start_node(database)?);
    let standby = start_synchronous_standby(&stock)?;
    let endpoints = [&stock.endpoint, &node.endpoint];
    let [dump_path, script_path] =
        ["dump", "script"].map(|name| stock.directory.path().join(name).display().to_string());
    let schema = include_str!("orders.sql");
    stock.endpoint.run_sql(&format!("\\set warehouse_count {warehouses}\n{schema}"))?;
    stock.endpoint.run_program("pg_dump", &["-Fc", "--compress=lz4", "--file", &dump_path])?;

    let mut times = [Vec::new(), Vec::new()];
    for _ in 0..arguments.restores {
        for (endpoint, times) in endpoints.iter().zip(&mut times) {
            endpoint.run_sql("drop schema public cascade; create schema public; checkpoint")?;
            wait_until_idle(&stock, &standby)?;
            let options = ["--dbname=postgres", &dump_path];
            times.push(time_action(|| endpoint.run_program("pg_restore", &options))?.1);
        }
    }
    let size = node.endpoint.run_sql("select pg_size_pretty(pg_database_size('postgres'))")?;
    print_comparison(&format!("pg_restore of {size}, ms"), &times);

    for endpoint in endpoints {
        endpoint.run_sql("vacuum analyze; checkpoint")?;
    }
    std::fs::write(&script_path, format!("select run_transaction(random(1, {warehouses}))"))?;
    for client_count in &arguments.clients {
        let options =
            format!("--no-vacuum --protocol=prepared --client={client_count} --time={seconds}");
        let options: Vec<_> = options.split(' ').chain(["--file", &script_path]).collect();
        let mut results = LoadResults::default();
        for _ in 0..arguments.repeats {
            for (index, endpoint) in endpoints.iter().enumerate() {
                wait_until_idle(&stock, &standby)?;
                results.run_load(index, endpoint, &options)?;
            }
        }
        results.print_results(*client_count);
    }
    for endpoint in endpoints {
        ensure!(endpoint.run_sql(CONSISTENCY_CHECK)? == "t", "the totals are inconsistent");
    }
    Ok(())
}

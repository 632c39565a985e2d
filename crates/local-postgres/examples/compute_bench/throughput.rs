//! pgbench on a compute node and on stock PostgreSQL with a synchronous standby.

use anyhow::{Result, ensure};
use surgepage_local_postgres::LocalDatabase;

use crate::servers::{LoadResults, ServerArguments, start_synchronous_standby, wait_until_idle};

/// Alternate read-write pgbench runs with stock PostgreSQL and its synchronous standby
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 100)]
    scale: u32,
    #[command(flatten)]
    servers: ServerArguments,
    #[arg(long, value_delimiter = ',', default_value = "1,8,32,64")]
    clients: Vec<u32>,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    let stock = arguments.servers.start_stock(database)?;
    let standby = start_synchronous_standby(&stock)?;
    let node = arguments.servers.start_node(database)?;

    let mut servers = [("stock", &stock.endpoint, 0), ("surgepage", &node.endpoint, 0)];
    for (_, endpoint, _) in servers {
        crate::load_tables(endpoint, arguments.scale)?;
        endpoint.run_sql("create extension pg_prewarm; select pg_prewarm(oid) from pg_class where relname like 'pgbench%'")?;
    }
    wait_until_idle(&stock, &standby)?;
    for client_count in &arguments.clients {
        let options = format!(
            "--no-vacuum --protocol=prepared --client={client_count} --jobs=8 --time={}",
            arguments.seconds
        );
        let (options, mut results) = (Vec::from_iter(options.split(' ')), LoadResults::default());
        for _ in 0..arguments.repeats {
            for (index, (_, endpoint, transaction_count)) in servers.iter_mut().enumerate() {
                *transaction_count += results.run_load(index, endpoint, &options)?;
            }
        }
        results.print_results(*client_count);
    }
    for (name, endpoint, transaction_count) in servers {
        ensure!(endpoint.verify_pgbench_balances()? == transaction_count, "{name} lost commits");
    }
    Ok(())
}

//! pgbench on a compute node and on stock PostgreSQL with a synchronous standby.

use anyhow::{Result, ensure};
use surgepage_local_postgres::LocalDatabase;
use surgepage_postgres_process::TemporaryServer;

/// Alternate read-write pgbench runs with stock PostgreSQL and its synchronous standby
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 100)]
    scale: u32,
    #[arg(long, default_value = "4GB")]
    shared_buffers: String,
    #[arg(long, value_delimiter = ',', default_value = "1,8,32,64")]
    clients: Vec<u32>,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// A setting for the compute node alone
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    let buffers_setting = format!("shared_buffers={}", arguments.shared_buffers);
    let settings = [&buffers_setting, "max_wal_size=16GB", "max_connections=300"];
    let stock = TemporaryServer::start_new(&database.installation, &settings)?;
    let mut standby = stock.endpoint.take_base_backup(&[
        "--write-recovery-conf",
        "--create-slot",
        "--slot=standby",
    ])?;
    standby.start()?;
    stock
        .endpoint
        .run_sql("alter system set synchronous_standby_names = '*'; select pg_reload_conf()")?;
    let node_settings = settings.into_iter().chain(arguments.settings.iter().map(String::as_str));
    let node = database
        .start_node(&node_settings.flat_map(|setting| ["--set", setting]).collect::<Vec<_>>())?;

    let mut servers = [("stock", &stock.endpoint, 0), ("surgepage", &node.endpoint, 0)];
    for (_, endpoint, _) in servers {
        crate::load_tables(endpoint, arguments.scale)?;
        endpoint.run_sql("create extension pg_prewarm; select pg_prewarm(oid) from pg_class where relname like 'pgbench%'")?;
    }
    // Neither server's first run competes with the replay or writeback of the load.
    standby.endpoint.wait_for_replay(&stock.endpoint)?;
    std::process::Command::new("sync").status()?;
    ensure!(stock.endpoint.run_sql("select sync_state from pg_stat_replication")? == "sync");
    for client_count in &arguments.clients {
        let options = format!(
            "--no-vacuum --protocol=prepared --client={client_count} --jobs=8 --time={}",
            arguments.seconds
        );
        let mut rates = [Vec::new(), Vec::new()];
        for _ in 0..arguments.repeats {
            for ((_, endpoint, transaction_count), rates) in servers.iter_mut().zip(&mut rates) {
                let run = endpoint.run_pgbench(&options.split(' ').collect::<Vec<_>>())?;
                *transaction_count += run.transaction_count;
                rates.push(run.transactions_per_second);
            }
        }
        println!("{client_count} clients, tps: stock {:.0?}, surgepage {:.0?}", rates[0], rates[1]);
    }
    for (name, endpoint, transaction_count) in servers {
        ensure!(endpoint.verify_pgbench_balances()? == transaction_count, "{name} lost commits");
    }
    Ok(())
}

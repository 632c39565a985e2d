//! Starts stock PostgreSQL and a compute node with equal settings.

use std::fs::File;

use anyhow::{Result, ensure};
use rustix::fs::{Advice, fadvise};
use surgepage_local_postgres::{LocalDatabase, NodeProcess};
use surgepage_postgres_process::{Endpoint, TemporaryServer};

#[derive(clap::Args)]
pub struct ServerArguments {
    #[arg(long, default_value = "128MB")]
    shared_buffers: String,
    /// A setting for the compute node alone
    #[arg(long = "set", value_name = "NAME=VALUE")]
    node_settings: Vec<String>,
    /// A setting for the stock primary alone
    #[arg(long = "stock-set", value_name = "NAME=VALUE")]
    stock_settings: Vec<String>,
}

impl ServerArguments {
    pub fn start_node(&self, database: &LocalDatabase) -> Result<NodeProcess> {
        let mut command = database.create_command("start");
        for setting in self.list_common_settings().iter().chain(&self.node_settings) {
            command.args(["--set", setting]);
        }
        Ok(NodeProcess::start(command, &database.installation)?)
    }

    pub fn start_stock(&self, database: &LocalDatabase) -> Result<TemporaryServer> {
        let settings = [&self.list_common_settings()[..], &self.stock_settings].concat();
        Ok(TemporaryServer::start_new(&database.installation, &[&settings.join("\n")])?)
    }

    fn list_common_settings(&self) -> [String; 3] {
        let buffers_setting = format!("shared_buffers={}", self.shared_buffers);
        [buffers_setting, "max_wal_size=16GB".to_owned(), "max_connections=300".to_owned()]
    }
}

pub fn start_synchronous_standby(stock: &TemporaryServer) -> Result<TemporaryServer> {
    let options = ["--write-recovery-conf", "--create-slot", "--slot=standby"];
    let mut standby = stock.endpoint.take_base_backup(&options)?;
    standby.append_settings(&["debug_io_direct = ''"])?;
    standby.start()?;
    stock
        .endpoint
        .run_sql("alter system set synchronous_standby_names = '*'; select pg_reload_conf()")?;
    Ok(standby)
}

/// Keeps the next run from competing with the replay or the writeback of earlier ones.
pub fn wait_until_idle(stock: &TemporaryServer, standby: &TemporaryServer) -> Result<()> {
    standby.endpoint.wait_for_replay(&stock.endpoint)?;
    rustix::fs::sync();
    ensure!(stock.endpoint.run_sql("select sync_state from pg_stat_replication")? == "sync");
    Ok(())
}

/// Restarts `stock` with none of its relations in the kernel's page cache.
pub fn restart_cold(stock: &mut TemporaryServer) -> Result<()> {
    stock.stop()?;
    rustix::fs::sync();
    for entry in walkdir::WalkDir::new(stock.data_directory.join("base")) {
        fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    Ok(stock.start()?)
}

/// Prints the samples of stock PostgreSQL and of the compute node, and the ratio of their means.
pub fn print_comparison(label: &str, [stock, node]: &[Vec<f64>; 2]) {
    let ratio = node.iter().sum::<f64>() / stock.iter().sum::<f64>();
    println!("{label}: stock {stock:.0?}, surgepage {node:.0?}, ratio {ratio:.2}");
}

/// The runs of pgbench on stock PostgreSQL and on the compute node.
#[derive(Default)]
pub struct LoadResults {
    rates: [Vec<f64>; 2],
    wal_bytes: [Vec<f64>; 2],
}

impl LoadResults {
    /// Runs pgbench on the server with `index`, and returns its number of transactions.
    pub fn run_load(&mut self, index: usize, endpoint: &Endpoint, options: &[&str]) -> Result<u64> {
        let get_wal_end =
            || anyhow::Ok(endpoint.run_sql("select pg_current_wal_lsn() - '0/0'")?.parse::<f64>()?);
        let (start, run) = (get_wal_end()?, endpoint.run_pgbench(options)?);
        self.rates[index].push(run.transactions_per_second);
        self.wal_bytes[index].push((get_wal_end()? - start) / run.transaction_count as f64);
        Ok(run.transaction_count)
    }

    pub fn print_results(&self, client_count: u32) {
        print_comparison(&format!("{client_count} clients, tps"), &self.rates);
        print_comparison("  WAL bytes for each transaction", &self.wal_bytes);
    }
}

/// Returns the result of `action` and its duration in milliseconds.
pub fn time_action<T, E>(action: impl FnOnce() -> Result<T, E>) -> Result<(T, f64), E> {
    let start_time = std::time::Instant::now();
    action().map(|result| (result, start_time.elapsed().as_secs_f64() * 1e3))
}

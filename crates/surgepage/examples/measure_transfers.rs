//! Times transfers between shared accounts on a running cluster, in a new file for each run, and
//! checks them. `python/examples/measure_transfers.py` does the same from Python processes.

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use surgepage_bench::ledger::{LedgerOptions, run_ledger};
use surgepage_client::ClusterConfig;

#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    accounts: u32,
    /// The Zipf exponent of the choice of accounts
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
    #[arg(long, default_value_t = 48)]
    writers: u64,
    #[arg(long, default_value_t = 0)]
    cache_size: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Append without a condition, which gives wrong balances
    #[arg(long)]
    uncoordinated: bool,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let options = LedgerOptions {
        file: uuid::Uuid::new_v4().as_u128(),
        account_count: arguments.accounts,
        skew: arguments.skew,
        writer_count: arguments.writers,
        cache_size: arguments.cache_size,
        duration: Duration::from_secs(arguments.seconds),
        is_uncoordinated: arguments.uncoordinated,
    };
    let report = run_ledger(&ClusterConfig::load(&arguments.cluster)?, options).await;
    println!("{}", serde_json::to_string(&report.map_err(anyhow::Error::from_boxed)?)?);
    Ok(())
}

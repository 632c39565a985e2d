//! `surgepage demo --postgres`.

use std::io::IsTerminal;
use std::time::Instant;

use anyhow::{Context, ensure};
use serde_json::json;
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_local_postgres::{LocalDatabase, NodeProcess};
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::arguments::OutputArguments;

const PGBENCH_ARGUMENTS: [&str; 4] = ["--no-vacuum", "--client=8", "--jobs=2", "--time=10"];

#[tokio::main]
pub async fn run(output: &OutputArguments) -> anyhow::Result<()> {
    // Ctrl-C ends the running client program, so the demo fails and removes its directories.
    let mut wait_for_signal = super::catch_stop_signals()?;
    let (binary, directory) =
        (std::env::current_exe()?, tempfile::TempDir::with_prefix("surgepage-")?);
    eprintln!("Starting 3 log replicas and 2 page servers with a new database");
    let initial_database = TemporaryServer::create(&Installation::find_or_install()?, &[])?;
    let cluster =
        LocalCluster::create(&binary, directory.path(), &ClusterLayout::default(), |_| {})?;
    let database = LocalDatabase::import(&binary, cluster, &initial_database).await?;
    drop(initial_database);

    eprintln!("Starting a primary and a read node");
    let (primary, read_node) = (database.start_node(&[])?, database.start_node(&["--read-node"])?);
    eprintln!("Loading pgbench's tables, and running it for 10 s");
    primary.endpoint.run_program("pgbench", &["--initialize", "--scale=10"])?;
    let run = primary.endpoint.run_pgbench(&PGBENCH_ARGUMENTS)?;
    eprintln!("Killing the primary and deleting its directory");
    drop(primary);
    let start_time = Instant::now();
    let primary = database.start_node(&[])?;
    let restart_seconds = start_time.elapsed().as_secs_f64();

    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    check_ledger(&primary, run.transaction_count).context("the new primary is wrong")?;
    check_ledger(&read_node, run.transaction_count).context("the read node is wrong")?;
    let psql_command = format!(
        "{} -h {} -U postgres",
        database.installation.bin_directory.join("psql").display(),
        primary.endpoint.socket_directory.display()
    );
    let report = json!({
        "transactions": run.transaction_count,
        "transactions_per_second": run.transactions_per_second,
        "restart_seconds": restart_seconds,
        "psql": psql_command,
    });
    output.print(&report, |_| {
        format!(
            "pgbench committed {} transactions, {:.0} a second.\n\
             A new primary started from an empty directory in {restart_seconds:.2} s.\n\
             It and the read node have every transaction, and the balances agree.\n\
             To connect:\n  {psql_command}",
            run.transaction_count, run.transactions_per_second
        )
    })?;
    if std::io::stdin().is_terminal() && std::io::stdout().is_terminal() {
        eprintln!("The database keeps running. Press Ctrl-C to stop and delete it.");
        wait_for_signal().await;
    } else {
        eprintln!("Stopping and deleting the database. In a terminal, it keeps running.");
    }
    Ok(())
}

fn check_ledger(node: &NodeProcess, expected_count: u64) -> anyhow::Result<()> {
    let count = node.endpoint.verify_pgbench_balances()?;
    ensure!(count == expected_count, "it has {count} transactions; expected {expected_count}");
    Ok(())
}

//! Runs a log replica and a page server with another engine's record format, and uses them.

mod ledger;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_protocol::{ReplicaId, ServerId};

use crate::ledger::LedgerFormat;

const ACCOUNTS: [u32; 3] = [1, 2, 5000];
const TIMEOUT: Duration = Duration::from_secs(120);

async fn read_balances(client: &Client, position: Position) -> Result<Vec<i64>> {
    let pages = client.get_pages(&ACCOUNTS.map(ledger::get_page_id), position).await?;
    let balances = pages.into_iter().zip(ACCOUNTS);
    Ok(balances
        .map(|(page, account)| page.map_or(0, |page| ledger::read_balance(&page, account)))
        .collect())
}

/// Makes two transfers, and returns the balances after each.
#[tokio::main(flavor = "current_thread")]
async fn run_transfers() -> Result<[Vec<i64>; 2]> {
    let directory = tempfile::tempdir()?;
    let layout = ClusterLayout { log_replica_count: 1, page_server_count: 1, ..Default::default() };
    let cluster =
        LocalCluster::create(&std::env::current_exe()?, directory.path(), &layout, |config| {
            config.record_format = "ledger".to_owned();
            config.copies = 1;
            config.no_archive = true;
        })?;
    // In production, each of these calls is the `main` of its own process.
    let config = cluster.get_config().clone();
    thread::spawn(|| surgepage_log_server::run(config, ReplicaId(0), Arc::new(LedgerFormat)));
    let config = cluster.get_config().clone();
    thread::spawn(|| surgepage_page_server::run(config, ServerId(0), Arc::new(LedgerFormat)));

    let client = Client::new(cluster.get_config())?.with_timeout(TIMEOUT);
    let writer = client.open_writer().await?;
    let first = writer.append(ledger::encode_transfer(1, 5000, 70)).await?;
    let second = writer.append(ledger::encode_transfer(1, 2, 30)).await?;
    Ok([read_balances(&client, first.end).await?, read_balances(&client, second.end).await?])
}

fn main() -> Result<()> {
    for balances in run_transfers()? {
        println!("accounts {ACCOUNTS:?} have the balances {balances:?}");
    }
    Ok(())
}

#[test]
fn serves_the_balances_at_each_position() -> Result<()> {
    assert_eq!(run_transfers()?, [[-70, 0, 70], [-100, 30, 70]]);
    Ok(())
}

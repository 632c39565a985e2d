//! `surgepage demo --ledger`.

use std::time::Duration;

use anyhow::{Context, bail};
use surgepage_bench::ledger::{LedgerOptions, run_ledger};
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};

use crate::arguments::OutputArguments;

const OPTIONS: LedgerOptions = LedgerOptions {
    file: 1,
    account_count: 10_000,
    skew: 0.7,
    writer_count: 48,
    cache_size: 0,
    duration: Duration::from_secs(9),
    is_uncoordinated: false,
};

const START_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::main]
pub async fn run(output: &OutputArguments) -> anyhow::Result<()> {
    let (binary, directory) =
        (std::env::current_exe()?, tempfile::TempDir::with_prefix("surgepage-")?);
    eprintln!("Starting 3 log replicas and 2 page servers");
    let cluster =
        LocalCluster::create(&binary, directory.path(), &ClusterLayout::default(), |_| {})?;
    let run_demo = async {
        cluster.start_all()?;
        cluster.wait_until_ready(START_TIMEOUT).await?;
        let LedgerOptions { writer_count, account_count, duration, .. } = OPTIONS;
        eprintln!(
            "{writer_count} writers make transfers between {account_count} accounts for {duration:?}"
        );
        let ledger = async {
            run_ledger(cluster.get_config(), OPTIONS).await.map_err(anyhow::Error::from_boxed)
        };
        tokio::try_join!(ledger, crash_leader(&cluster))
    };
    let (report, ()) = tokio::select! {
        result = run_demo => result?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
    };
    output.print(&report, |report| {
        let verdict = match report.violation {
            None => "Every balance is right",
            Some(_) => "THE BALANCES ARE WRONG",
        };
        format!(
            "{verdict}: {} transfers and {} snapshots were checked for strict serializability.\n\
             {:.0} transfers a second, with {} conflicts that were retried.\n\
             A transfer took {:.1} ms at p50, {:.1} ms at p99 and at most {:.0} ms.",
            report.transfer_count,
            report.snapshot_count,
            report.transfers_per_second,
            report.conflict_count,
            report.p50_ms,
            report.p99_ms,
            report.max_ms
        )
    })?;
    report.violation.map_or(Ok(()), |violation| bail!(violation))
}

async fn crash_leader(cluster: &LocalCluster) -> anyhow::Result<()> {
    tokio::time::sleep(OPTIONS.duration / 3).await;
    let client = cluster.create_client()?;
    client.get_saved_position().await?;
    let status = client.get_cluster_status().await;
    let leader = NodeId::LogReplica(status.find_leader().context("the log has no leader")?.id);
    eprintln!("Killing the leader, {leader}");
    cluster.kill(leader);
    tokio::time::sleep(OPTIONS.duration / 3).await;
    eprintln!("Restarting it");
    Ok(cluster.start(leader)?)
}

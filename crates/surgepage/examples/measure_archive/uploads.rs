//! Measures how far the archive trails a log that grows at a constant rate.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, PageId, Position};
use surgepage_local_cluster::{LocalCluster, NodeId};
use tokio::time::{sleep, sleep_until};

use crate::TIMEOUT;

/// Runs only the log replicas, so that the store gets nothing but the log.
pub async fn time_uploads(
    cluster: &LocalCluster,
    bytes_per_second: f64,
    write_time: Duration,
) -> Result<()> {
    let mut replicas = cluster.list_nodes();
    replicas.retain(|node| matches!(node, NodeId::LogReplica(_)));
    replicas.into_iter().try_for_each(|node| cluster.start(node))?;
    let client = cluster.create_client()?.with_timeout(TIMEOUT);
    let writer = client.open_writer().await?;
    // Together they exceed the compressor's window.
    let batches = (0..32).map(|_| build_batch()).collect::<Result<Vec<_>>>()?;
    let start_time = Instant::now();
    let write = async {
        let mut due_time = start_time;
        for batch in batches.iter().cycle().take_while(|_| start_time.elapsed() < write_time) {
            sleep_until(due_time.into()).await;
            drop(writer.submit(batch.clone(), None).await?);
            due_time += Duration::from_secs_f64(batch.len() as f64 / bytes_per_second);
        }
        writer.close().await
    };
    let (result, ()) = tokio::join!(write, print_lag(&client, start_time, write_time));
    Ok(result?)
}

/// Half of each record is incompressible.
fn build_batch() -> Result<Bytes> {
    let (mut batch, mut data) = (Vec::new(), [0; 4000]);
    while batch.len() < 1 << 20 {
        fastrand::fill(&mut data[..2000]);
        let operation = Operation::Write { offset: 0, data: &data };
        encode_record(&mut batch, PageId::new(1, fastrand::u32(..10_000)), operation)?;
    }
    Ok(batch.into())
}

async fn print_lag(client: &Client, start_time: Instant, write_time: Duration) {
    let (mut saved, mut archived, mut max_lag) = (Position(0), Position(0), Duration::ZERO);
    let (mut unarchived_samples, mut midpoint) = (VecDeque::new(), None);
    while start_time.elapsed() < write_time {
        sleep(Duration::from_millis(200)).await;
        let replicas = client.get_cluster_status().await.log_replicas;
        for status in replicas.into_iter().filter_map(|replica| replica.status) {
            saved = saved.max(status.saved);
            archived = archived.max(status.archive.unwrap_or_default().archived);
        }
        if start_time.elapsed() >= write_time / 2 {
            midpoint.get_or_insert((Instant::now(), archived));
        }
        unarchived_samples.push_back((Instant::now(), saved));
        unarchived_samples.retain(|(_, position)| *position > archived);
        max_lag = unarchived_samples.iter().map(|(time, _)| time.elapsed()).fold(max_lag, Ord::max);
    }
    let late_rate = midpoint.map_or(0.0, |(time, position)| {
        archived.bytes_since(position) as f64 / 1e6 / time.elapsed().as_secs_f64()
    });
    let [saved, archived] =
        [saved, archived].map(|end| end.0 as f64 / 1e6 / start_time.elapsed().as_secs_f64());
    println!(
        "saved {saved:.0} MB/s, archived {archived:.0} MB/s ({late_rate:.0} in the second half), longest lag {max_lag:.1?}"
    );
}

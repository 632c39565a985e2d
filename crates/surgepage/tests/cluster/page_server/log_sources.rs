//! A worker's two log sources.

use std::io;
use std::time::Duration;

use surgepage_client::{Client, PageId};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::control::progress::Resource;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{OTHER_SERVER, SERVER, WORKER};
use crate::checked_load::CheckedLoad;
use crate::harness::{TestCluster, encode_write, wait_until};

async fn get_standby_log_bytes(client: &Client) -> u64 {
    client.call_worker(WORKER, &GetServerStatus {}).await.unwrap().workers[0].standby_log_bytes
}

async fn wait_for_single_source(client: &Client) -> NodeId {
    wait_until("the worker has exactly one subscription", async || {
        let status = client.get_cluster_status().await;
        let replicas = status.log_replicas.iter().filter_map(|node| node.status.as_ref());
        match replicas.filter(|replica| replica.subscriber_count > 0).collect::<Vec<_>>()[..] {
            [source] => Some(NodeId::LogReplica(source.id)),
            _ => None,
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn standby_source_delivers_each_record_once_while_the_primary_is_stalled() {
    let layout = ClusterLayout { page_server_count: 1, ..Default::default() };
    let cluster = TestCluster::start_with(layout, |_| {}).await;
    let client = cluster.connect();
    let load = CheckedLoad::start(client.clone());
    for _ in 0..5 {
        // On a busy machine, the worker may replace its source before a read waits.
        wait_until("the standby delivers records during a stall", async || {
            let source = wait_for_single_source(&client).await;
            let initial_bytes = get_standby_log_bytes(&client).await;
            cluster.pause(source);
            load.wait_for_progress().await;
            cluster.resume(source);
            // The primary now sends the same records.
            load.wait_for_progress().await;
            (get_standby_log_bytes(&client).await > initial_bytes).then_some(())
        })
        .await;
    }
    load.finish().await;
    wait_for_single_source(&client).await;
}

/// Forwards each connection to `target`, and its replies at `bytes_per_second` at most.
pub(super) async fn run_slow_proxy(
    listener: TcpListener,
    target: String,
    bytes_per_second: u32,
) -> io::Result<()> {
    loop {
        let (mut from_server, mut to_server) = listener.accept().await?.0.into_split();
        let Ok(socket) = TcpStream::connect(&target).await else { continue };
        let (mut from_replica, mut to_replica) = socket.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_replica).await });
        tokio::spawn(async move {
            let mut buffer = [0; 4000];
            while let length @ 1.. = from_replica.read(&mut buffer).await? {
                to_server.write_all(&buffer[..length]).await?;
                tokio::time::sleep(Duration::from_secs(length as u64) / bytes_per_second).await;
            }
            io::Result::Ok(())
        });
    }
}

#[tokio::test]
async fn last_copy_on_a_slow_link_keeps_its_source_and_limits_writers() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let mut cluster = TestCluster::start_with(layout, |_| {}).await;
    let client = cluster.connect();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(run_slow_proxy(
        listener,
        cluster.get_config().log_replicas[0].address.clone(),
        1_000_000,
    ));
    cluster.kill(OTHER_SERVER);
    cluster.kill(SERVER);
    cluster.update_config(|config| config.log_replicas[0].address = proxy_address).unwrap();
    cluster.start(SERVER).unwrap();

    let (writer, page_id) = (client.open_writer().await.unwrap(), PageId::new(1, 0));
    let start = writer.append(encode_write(page_id, 0, b"first")).await.unwrap().end;
    client.get_page(page_id, start).await.unwrap();
    let append_batches = async {
        loop {
            let batch = encode_write(page_id, 0, &[1; 4000]).repeat(16);
            drop(writer.submit(batch, None).await.unwrap());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let limit = wait_until("receive lag limits writers", async || {
        let pushback = client.get_cluster_status().await.find_leader()?.pushback.clone();
        pushback.filter(|pushback| pushback.resource == Resource::ReceiveLag)?.worker
    });
    tokio::select! {
        () = append_batches => {}
        worker = limit => assert_eq!(worker, WORKER),
    }
    let end = writer.append(encode_write(page_id, 0, b"last")).await.unwrap().end;
    assert!(client.get_page(page_id, end).await.unwrap().unwrap().starts_with(b"last"));
    assert!(!cluster.read_log_tail(SERVER).contains("the replica is behind"));
}

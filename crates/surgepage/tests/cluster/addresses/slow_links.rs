//! Links that take longer for one batch than any timeout between replicas.

use std::io;
use std::time::Duration;

use surgepage_local_cluster::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::harness::TIMEOUT;
use crate::log_service::{LogCluster, generate_batch};

const BYTES_PER_SECOND: f64 = 4e6;

async fn forward_slowly(mut socket: TcpStream, target: String) -> io::Result<()> {
    let mut target_socket = TcpStream::connect(target).await?;
    socket.set_nodelay(true).and(target_socket.set_nodelay(true))?;
    let ((mut input, mut output), (mut target_input, mut target_output)) =
        (socket.split(), target_socket.split());
    let forward_requests = async {
        let mut buffer = vec![0; 64 << 10];
        while let byte_count @ 1.. = input.read(&mut buffer).await? {
            target_output.write_all(&buffer[..byte_count]).await?;
            sleep(Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND)).await;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut target_input, &mut output) => result.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_that_takes_seconds_to_replicate_is_saved() {
    let mut cluster = LogCluster::create(3, |_| {});
    let direct_client = cluster.connect();
    for node in cluster.list_replicas().into_iter().map(NodeId::LogReplica) {
        let (listener, target) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.get_address(node));
        cluster.set_address(node, &listener.local_addr().unwrap().to_string(), Some(&target));
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(forward_slowly(socket, target.clone()));
            }
        });
    }
    cluster.start_all_replicas().await;
    let writer = direct_client.open_writer().await.unwrap();
    timeout(TIMEOUT, writer.append(generate_batch(2500))).await.unwrap().unwrap();
}

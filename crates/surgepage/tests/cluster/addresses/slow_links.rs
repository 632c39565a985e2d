//! Links that take longer for one batch than any timeout between replicas.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use surgepage_client::Client;
use surgepage_local_cluster::NodeId;
use surgepage_protocol::control::failover::{GetLastFence, NodeReport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harness::TIMEOUT;
use crate::log_service::{LogCluster, generate_batch};

const BYTES_PER_SECOND: f64 = 4e6;
const ROUND_TRIP: Duration = Duration::from_millis(800);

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

/// Delays the replies by [`ROUND_TRIP`] once `is_delayed`.
async fn forward_with_delay(
    mut socket: TcpStream,
    target: String,
    is_delayed: Arc<AtomicBool>,
) -> io::Result<()> {
    let mut target_socket = TcpStream::connect(target).await?;
    socket.set_nodelay(true).and(target_socket.set_nodelay(true))?;
    let ((mut input, mut output), (mut target_input, mut target_output)) =
        (socket.split(), target_socket.split());
    let (sender, mut replies) = mpsc::unbounded_channel();
    let read_replies = async {
        let mut buffer = vec![0; 64 << 10];
        while let byte_count @ 1.. = target_input.read(&mut buffer).await? {
            let due_time = Instant::now() + ROUND_TRIP * is_delayed.load(Relaxed).into();
            sender.send((due_time, buffer[..byte_count].to_vec())).unwrap();
        }
        Ok(())
    };
    let write_replies = async {
        while let Some((due_time, bytes)) = replies.recv().await {
            sleep_until(due_time).await;
            output.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = read_replies => result,
        result = write_replies => result,
        result = tokio::io::copy(&mut input, &mut target_output) => result.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_beside_a_follower_reaches_a_distant_leader() {
    let (mut cluster, is_delayed) = (LogCluster::create(3, |_| {}), Arc::<AtomicBool>::default());
    let direct_config = cluster.get_config().clone();
    for node in cluster.list_replicas().into_iter().map(NodeId::LogReplica) {
        let (listener, target) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.get_address(node));
        cluster.set_address(node, &listener.local_addr().unwrap().to_string(), Some(&target));
        let is_delayed = is_delayed.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(forward_with_delay(socket, target.clone(), is_delayed.clone()));
            }
        });
    }
    cluster.start_all_replicas().await;
    let ([_, follower, _], mut config) = (cluster.find_roles().await, cluster.get_config().clone());
    let follower_index = follower.0 as usize;
    config.log_replicas[follower_index] = direct_config.log_replicas[follower_index].clone();
    let writer = Client::new(&config).unwrap().open_writer().await.unwrap();
    is_delayed.store(true, Relaxed);
    for _ in 0..2 {
        timeout(TIMEOUT, writer.append(generate_batch(1))).await.unwrap().unwrap();
    }
}

/// The followers are so far away that the writer's attempts at the leader are far apart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_whose_connections_the_leader_refuses_uses_a_distant_follower() {
    let cluster = LogCluster::create(3, |_| {});
    cluster.start_all_replicas().await;
    let ([leader, _, _], mut config) = (cluster.find_roles().await, cluster.get_config().clone());
    for replica in &mut config.log_replicas {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (target, id) = (std::mem::replace(&mut replica.address, address), replica.id);
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                if id != leader {
                    tokio::spawn(forward_with_delay(socket, target.clone(), Arc::new(true.into())));
                }
            }
        });
    }
    let create_client = || Client::new(&config).unwrap().with_timeout(TIMEOUT);
    let writer = create_client().open_writer().await.unwrap();
    timeout(TIMEOUT, writer.append(generate_batch(1))).await.unwrap().unwrap();
    // A compute node's reports have a client of their own.
    create_client().call_leader(&GetLastFence {}).await.unwrap();
    create_client().call_leader(&NodeReport::default()).await.unwrap();
}

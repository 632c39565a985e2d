//! A follower behind a slow link, whose messages queue for many seconds.

use std::io;
use std::time::Duration;

use surgepage_client::PageId;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::GetReplicaStatus;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{TestCluster, encode_write, wait_until};

const SLOW_BYTES_PER_SECOND: u32 = 10_000;

/// Forwards each connection to `target`. Its requests are slow while `slow_id` is `id`.
async fn run_proxy(
    listener: TcpListener,
    target: String,
    id: ReplicaId,
    slow_id: watch::Receiver<Option<ReplicaId>>,
) -> io::Result<()> {
    loop {
        let socket = listener.accept().await?.0;
        let Ok(target_socket) = TcpStream::connect(&target).await else { continue };
        socket.set_nodelay(true).and(target_socket.set_nodelay(true))?;
        let (mut from_caller, mut to_caller) = socket.into_split();
        let (mut from_target, mut to_target) = target_socket.into_split();
        let slow_id = slow_id.clone();
        tokio::spawn(async move { tokio::io::copy(&mut from_target, &mut to_caller).await });
        tokio::spawn(async move {
            let mut buffer = [0; 200];
            while let length @ 1.. = from_caller.read(&mut buffer).await? {
                to_target.write_all(&buffer[..length]).await?;
                if *slow_id.borrow() == Some(id) {
                    tokio::time::sleep(Duration::from_secs(length as u64) / SLOW_BYTES_PER_SECOND)
                        .await;
                }
            }
            io::Result::Ok(())
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ok_to_stop_does_not_count_a_lagging_follower() {
    let mut listeners = Vec::new();
    for _ in 0..3 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let slow_id = watch::Sender::new(None);
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        for (replica, listener) in config.log_replicas.iter_mut().zip(listeners) {
            let proxy_address = listener.local_addr().unwrap().to_string();
            let target = std::mem::replace(&mut replica.address, proxy_address);
            replica.listen_address = Some(target.clone());
            tokio::spawn(run_proxy(listener, target, replica.id, slow_id.subscribe()));
        }
    })
    .await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    let NodeId::LogReplica(leader) = cluster.find_leader().await else { unreachable!() };
    let [follower, other_follower] = [1, 2].map(|offset| ReplicaId((leader.0 + offset) % 3));
    let node = NodeId::LogReplica(other_follower).to_string();
    cluster.run_command(&["ok-to-stop", "--wait=60s", &node]).expect_success();

    // The link needs 100 s for these, and each message carries the commit index of its own time.
    slow_id.send_replace(Some(follower));
    for _ in 0..250 {
        writer.append(encode_write(PageId::new(1, 0), 0, &[1; 4000])).await.unwrap();
    }
    cluster.run_command(&["ok-to-stop", &node]).expect_error(1, "not safe");
    wait_until("the follower is not current", async || {
        let status = client.call_replica(follower, &GetReplicaStatus {}).await.ok();
        status.filter(|status| status.leader.is_some() && !status.is_current)
    })
    .await;

    slow_id.send_replace(None);
    cluster.run_command(&["ok-to-stop", "--wait=60s", &node]).expect_success();
}

//! Leaders that keep their quorum, but are slow or unreachable.

use std::time::Duration;

use futures_util::future::join_all;
use surgepage_client::Client;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::node::{InjectFault, InjectedFault, PeerKind};
use tokio::time::sleep;

use super::{append_batch, generate_batch};
use crate::harness::{TIMEOUT, TestCluster, wait_until};

async fn append_forever(client: Client) {
    let writer = client.open_writer().await.unwrap();
    loop {
        append_batch(&writer, generate_batch(1)).await;
        sleep(Duration::from_millis(5)).await;
    }
}

async fn assert_leader_is_replaced(fault: InjectedFault) {
    let cluster = TestCluster::start().await;
    let NodeId::LogReplica(leader) = cluster.find_leader().await else { unreachable!() };
    let (client, follower) = (cluster.connect(), ReplicaId((leader.0 + 1) % 3));
    // Writers that cannot reach the leader report it for only 0.4 s, and then append through a
    // follower. A leader that is short of CPU during that time stays, so new writers report it again.
    let writer_lifetime = match fault {
        InjectedFault::PartitionFrom(PeerKind::Clients) => Duration::from_secs(5),
        _ => Duration::MAX,
    };
    let request = InjectFault { fault, duration: 10 * TIMEOUT };
    // A partition also holds back the reply.
    let injection = client.call_replica(leader, &request);
    let load = async {
        loop {
            let writers = join_all([cluster.connect(), cluster.connect()].map(append_forever));
            tokio::time::timeout(writer_lifetime, writers).await.unwrap_err();
        }
    };
    let replacement = wait_until("another replica leads", async || {
        let status = client.call_replica(follower, &GetReplicaStatus {}).await.unwrap();
        status.leader.filter(|id| *id != leader)
    });
    tokio::select! {
        _ = async { tokio::join!(injection, load) } => {}
        _ = replacement => {}
    }
    append_batch(&client.open_writer().await.unwrap(), generate_batch(1)).await;
}

#[tokio::test]
async fn leader_that_clients_cannot_reach_hands_over() {
    assert_leader_is_replaced(InjectedFault::PartitionFrom(PeerKind::Clients)).await;
}

#[tokio::test]
async fn leader_that_page_servers_cannot_reach_hands_over() {
    assert_leader_is_replaced(InjectedFault::PartitionFrom(PeerKind::PageServers)).await;
}

#[tokio::test]
async fn leader_with_a_slow_link_hands_over() {
    assert_leader_is_replaced(InjectedFault::SlowNetwork { delay_micros: 100_000 }).await;
}

#[tokio::test]
async fn leader_with_a_slow_disk_hands_over() {
    assert_leader_is_replaced(InjectedFault::SlowDisk { delay_micros: 500_000 }).await;
}

#[tokio::test]
async fn lone_writer_that_cannot_reach_the_leader_appends_through_a_follower() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.tls.get_or_insert_default();
    })
    .await;
    let NodeId::LogReplica(leader) = cluster.find_leader().await else { unreachable!() };
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    let mut log_end = writer.append(generate_batch(1)).await.unwrap().end;
    let fault = InjectedFault::PartitionFrom(PeerKind::Clients);
    let request = InjectFault { fault, duration: 10 * TIMEOUT };
    let probe_client = client.with_timeout(Duration::from_millis(500));
    let load = async {
        wait_until("the leader is unreachable", async || {
            probe_client.call_replica(leader, &GetReplicaStatus {}).await.err()
        })
        .await;
        let first_append = writer.append(generate_batch(1)).await;
        let new_writer = client.open_writer().await.unwrap();
        for appended in [first_append, new_writer.append(generate_batch(1)).await] {
            let appended = appended.unwrap();
            assert_eq!(appended.start, std::mem::replace(&mut log_end, appended.end));
        }
        assert_eq!(client.get_saved_position().await.unwrap(), log_end);
    };
    // The partition also holds back the reply.
    let injection = async {
        let _ = client.call_replica(leader, &request).await;
        std::future::pending().await
    };
    tokio::select! {
        () = injection => {}
        () = load => {}
    }
}

#[tokio::test]
async fn lone_client_that_cannot_reach_the_leader_opens_an_exclusive_writer() {
    let cluster = TestCluster::start().await;
    let NodeId::LogReplica(leader) = cluster.find_leader().await else { unreachable!() };
    let (client, fault) = (cluster.connect(), InjectedFault::PartitionFrom(PeerKind::Clients));
    let request = InjectFault { fault, duration: 10 * TIMEOUT };
    let probe_client = client.with_timeout(Duration::from_millis(500));
    let load = async {
        wait_until("the leader is unreachable", async || {
            probe_client.call_replica(leader, &GetReplicaStatus {}).await.err()
        })
        .await;
        append_batch(&client.open_exclusive_writer().await.unwrap(), generate_batch(1)).await;
    };
    tokio::select! {
        _ = async { tokio::join!(client.call_replica(leader, &request), std::future::pending::<()>()) } => {}
        () = load => {}
    }
}

//! Writers and leases whose holders have died, timed out or been cancelled.

use std::time::Duration;

use futures_util::FutureExt;
use surgepage_client::{Client, ClientError, Position, ServiceError};
use surgepage_local_cluster::NodeId;
use surgepage_protocol::control::holders::{
    CancelOpenWriter, Holder, ListLeases, ListWriters, WithHolder,
};
use surgepage_protocol::control::log::OpenWriter;
use surgepage_protocol::{ReplicaId, WriterId};

use super::problems::{assert_cluster_fails, assert_cluster_recovers};
use super::{LogCluster, append_batch, generate_batch};
use crate::harness::{TIMEOUT, wait_until};

const REPLICA: NodeId = NodeId::LogReplica(ReplicaId(0));
const LEASE_DURATION: Duration = Duration::from_secs(3600);

/// Opens an exclusive writer on a runtime that then ends without closing it, as a crash does.
fn abandon_exclusive_writer(cluster: &LogCluster, is_persistent: bool) -> WriterId {
    let client = cluster.connect();
    let open_writer = async move {
        match is_persistent {
            true => client.open_persistent_exclusive_writer().await,
            false => client.open_exclusive_writer().await,
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(open_writer)).join().unwrap().unwrap().get_id()
}

async fn wait_for_writers(client: &Client, expected_ids: &[WriterId]) {
    wait_until(&format!("the open writers are {expected_ids:?}"), async || {
        let writers = client.call_leader(&ListWriters {}).await.unwrap();
        writers.iter().map(|writer| &writer.id).eq(expected_ids).then_some(())
    })
    .await
}

fn is_fenced<T>(result: Result<T, ClientError>) -> bool {
    matches!(result, Err(ClientError::Service(ServiceError::Fenced { .. })))
}

#[tokio::test]
async fn dead_exclusive_writer_expires_but_an_idle_one_does_not() {
    let (cluster, idle_cluster) =
        (LogCluster::start().await, LogCluster::start_with(1, |_| {}).await);
    let idle_writer = idle_cluster.client.open_exclusive_writer().await.unwrap();
    abandon_exclusive_writer(&cluster, false);
    cluster.kill(cluster.find_leader().await);
    let open_writer = async || cluster.client.open_writer().await.ok();
    append_batch(&wait_until("a shared writer opens", open_writer).await, generate_batch(1)).await;

    assert!(is_fenced(idle_cluster.client.open_writer().await));
    append_batch(&idle_writer, generate_batch(1)).await;
}

#[tokio::test]
async fn dead_exclusive_writer_stays_expired_after_a_restart() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    abandon_exclusive_writer(&cluster, false);
    let get_idle_seconds =
        async || cluster.client.call_leader(&ListWriters {}).await.unwrap()[0].idle_seconds;
    wait_until("the writer has expired", async || (get_idle_seconds().await >= 8.0).then_some(()))
        .await;
    // Its reply follows the commit of the idle time.
    cluster.client.get_saved_position().await.unwrap();
    cluster.kill(REPLICA);
    cluster.start_all_replicas().await;
    assert!(get_idle_seconds().await >= 8.0);
    cluster.client.open_writer().await.unwrap();
}

#[tokio::test]
async fn dead_persistent_writer_is_reported_until_an_operator_closes_it() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let id = abandon_exclusive_writer(&cluster, true);
    wait_until("an expiring writer would have expired", async || {
        (cluster.client.call_leader(&ListWriters {}).await.unwrap()[0].idle_seconds > 9.0)
            .then_some(())
    })
    .await;
    assert_cluster_fails(&cluster, &format!("`writers close {id}`")).await;
    assert!(is_fenced(cluster.client.open_writer().await));
    let writers = cluster.run_command(&["writers", "list", "--json"]).expect_json();
    assert!(writers[0]["id"] == id.0 && writers[0]["mode"] == "exclusive", "{writers}");
    let table = cluster.run_command(&["writers", "list"]).expect_success();
    assert!(table.contains(&format!("pid {} on ", std::process::id())), "{table}");

    let arguments = ["writers", "close", &id.to_string()];
    cluster.run_command(&arguments).expect_success();
    cluster.run_command(&arguments).expect_error(1, "is not open");
    assert_cluster_recovers(&cluster).await;
}

#[tokio::test]
async fn released_lease_frees_the_horizon_and_cannot_be_renewed() {
    let cluster = LogCluster::start_with(3, |config| config.history = Duration::from_secs(1)).await;
    let client = &cluster.client;
    let lease = client.acquire_lease(Position(0), LEASE_DURATION).await.unwrap();
    let end = append_batch(&client.open_writer().await.unwrap(), generate_batch(1)).await.end;
    cluster.kill(cluster.find_leader().await);
    let entry = &cluster.run_command(&["leases", "list", "--json"]).expect_json()[0];
    assert!(entry["id"] == lease.0 && entry["lag_bytes"] == end.0, "{entry}");
    assert!(entry["remaining_seconds"].as_f64().unwrap() > 3000.0, "{entry}");
    assert_eq!(entry["holder"], Client::describe_holder().description);

    let arguments = ["leases", "release", &lease.to_string()];
    cluster.run_command(&arguments).expect_success();
    cluster.run_command(&arguments).expect_error(1, "is not held");
    let error = client.renew_lease(lease, end, TIMEOUT).await.unwrap_err();
    assert!(matches!(error, ClientError::Service(ServiceError::LeaseEnded { .. })), "{error}");
    let [leader, _, _] = cluster.find_roles().await;
    cluster.wait_for_status(leader, "has moved the horizon", |status| status.horizon == end).await;
}

#[tokio::test]
async fn calls_that_time_out_leave_no_writer_and_no_lease() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let (client, writer) = (&cluster.client, cluster.client.open_writer().await.unwrap());
    let short_client = client.with_timeout(Duration::from_millis(100));
    cluster.pause(REPLICA);
    wait_until("the replica is paused", async || short_client.get_saved_position().await.err())
        .await;
    assert!(short_client.open_writer().await.is_err());
    assert!(short_client.open_exclusive_writer().await.is_err());
    assert!(short_client.acquire_lease(Position(0), LEASE_DURATION).await.is_err());
    cluster.resume(REPLICA);

    client.get_saved_position().await.unwrap();
    append_batch(&writer, generate_batch(1)).await;
    wait_for_writers(client, &[writer.get_id()]).await;
    wait_until("no lease is held", async || {
        client.call_leader(&ListLeases {}).await.unwrap().is_empty().then_some(())
    })
    .await;
}

#[tokio::test]
async fn calls_that_are_cancelled_after_their_commit_are_undone() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let client = &cluster.client;
    client.get_saved_position().await.unwrap();
    // Each poll sends one request. The next call on the connection returns after its reply.
    let mut open_call = Box::pin(client.open_persistent_exclusive_writer());
    let mut lease_call = Box::pin(client.acquire_lease(Position(0), LEASE_DURATION));
    for _ in 0..2 {
        assert!((&mut open_call).now_or_never().is_none());
        assert!((&mut lease_call).now_or_never().is_none());
        client.get_saved_position().await.unwrap();
    }
    assert!(is_fenced(client.open_writer().await));
    drop((open_call, lease_call));

    wait_for_writers(client, &[]).await;
    wait_until("no lease is held", async || {
        client.call_leader(&ListLeases {}).await.unwrap().is_empty().then_some(())
    })
    .await;
    append_batch(&client.open_writer().await.unwrap(), generate_batch(1)).await;
}

#[tokio::test]
async fn repeated_or_late_open_request_opens_no_second_session() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let client = &cluster.client;
    let [repeated, late] = [1, 2].map(|key| WithHolder {
        request: OpenWriter { is_exclusive: true },
        holder: Holder { request_key: Some(key), ..Holder::default() },
    });
    let opened = client.call_leader(&repeated).await.unwrap();
    cluster.kill(REPLICA);
    cluster.start_replica(ReplicaId(0));
    assert_eq!(client.call_leader(&repeated).await.unwrap(), opened);
    client.call_leader(&CancelOpenWriter { request_key: 2 }).await.unwrap();
    assert!(is_fenced(client.call_leader(&late).await));
    wait_for_writers(client, &[opened.writer]).await;
}

//! Subscriptions that share a connection, as those of a large cluster's page server do.

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::{LogChannel, Multiplexer, PageId, SavedBatch};
use surgepage_format::Position;
use surgepage_format::native::RECORD_HEADER_BYTES;
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::archive::ChangeServers;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::multiplexing::{EnableMultiplexing, WINDOW_BYTES};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{ReplicaId, ServerId};
use surgepage_transport::{Connector, Listener, TransportError};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::commands::force_recovery;
use super::{LogCluster, append_megabytes, generate_batch};
use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::page_history::PageHistory;

pub const REPLICA: ReplicaId = ReplicaId(0);
pub const SHARD_COUNT: u32 = 2;

async fn open_channel(cluster: &LogCluster, multiplexer: &Multiplexer) -> Option<LogChannel> {
    let config = cluster.get_config();
    let (connector, address) = (Connector::new(config).unwrap(), &config.log_replicas[0].address);
    LogChannel::open(&connector, Some(multiplexer), REPLICA, address).await.ok()
}

pub fn build_request(shard: u32) -> Subscribe {
    Subscribe {
        start: Position(0),
        shards: Some(ShardSet([ShardId(shard)].into())),
        ..Subscribe::default()
    }
}

/// Returns channels that subscribe to the shards 0 and 1.
pub async fn open_channels(cluster: &LogCluster, multiplexer: &Multiplexer) -> [LogChannel; 2] {
    let open_both = async || {
        Some([open_channel(cluster, multiplexer).await?, open_channel(cluster, multiplexer).await?])
    };
    let mut channels = wait_until("the replica accepts two channels", open_both).await;
    (0..)
        .zip(&mut channels)
        .for_each(|(shard, channel)| channel.subscribe(1, &build_request(shard)));
    channels
}

async fn assert_records_arrive(channel: &mut LogChannel, shard: u32, batches: &[SavedBatch]) {
    receive_records(channel, shard, batches).await.unwrap()
}

/// Asserts that the next frames hold exactly the records of `shard` in `batches`.
pub async fn receive_records(
    channel: &mut LogChannel,
    shard: u32,
    batches: &[SavedBatch],
) -> Result<(), TransportError> {
    let (start, record_bytes) = (batches[0].start, generate_batch(1).len());
    let records = batches.iter().flat_map(|batch| batch.records.chunks(record_bytes));
    let mut expected_entries = (1..).zip(records).filter_map(|(count, record)| {
        let (header, payload) = record.split_at(RECORD_HEADER_BYTES);
        let page_id = PageId::from_bytes(header[2..].try_into().unwrap());
        let entry = (start + count * record_bytes as u64, Change::Record(page_id, payload));
        (ShardId::for_page(page_id, SHARD_COUNT).0 == shard).then_some(entry)
    });
    let mut position = start;
    while position < batches.last().unwrap().end {
        let frame = timeout(TIMEOUT, channel.read_frame()).await.unwrap()?;
        if frame.kind != FrameKind::ControlReply {
            assert_eq!(frame.kind, FrameKind::Records, "{frame:?}");
            let RecordsFrame { header, mut entries } = RecordsFrame::decode(&frame.body).unwrap();
            assert_eq!(std::mem::replace(&mut position, header.end), header.start);
            while !entries.is_empty() {
                assert!(decode_entry(&mut entries).ok() == expected_entries.next(), "{header:?}");
            }
        }
    }
    assert!(expected_entries.next().is_none(), "shard {shard} lacks records");
    Ok(())
}

#[tokio::test]
async fn stalled_subscription_blocks_no_other_and_later_catches_up() {
    let cluster = LogCluster::start_with(1, |config| config.shard_count = SHARD_COUNT).await;
    let [mut stalled, mut active] =
        open_channels(&cluster, &Multiplexer::new(Handle::current())).await;
    let writer = cluster.client.open_writer().await.unwrap();
    let mut batches = append_megabytes(&writer, 30).await;
    assert_records_arrive(&mut active, 1, &batches).await;
    assert_records_arrive(&mut stalled, 0, &batches).await;

    stalled.subscribe(2, &build_request(1));
    batches.extend(append_megabytes(&writer, 2).await);
    assert_records_arrive(&mut stalled, 1, &batches).await;
    drop(stalled);
    cluster
        .wait_for_status(REPLICA, "has one subscriber", |status| status.subscriber_count == 1)
        .await;
    batches.extend(append_megabytes(&writer, 2).await);
    assert_records_arrive(&mut active, 1, &batches[30..]).await;
}

#[tokio::test]
async fn replica_suspends_a_subscription_without_acknowledgements() {
    let cluster = LogCluster::start_with(1, |config| config.shard_count = SHARD_COUNT).await;
    let mut connection = cluster.connect_to_replica(REPLICA).await;
    connection.call(&EnableMultiplexing {}).await.unwrap();
    connection.sender.send(|output| build_request(0).encode(output, 1));
    let batches = append_megabytes(&cluster.client.open_writer().await.unwrap(), 30).await;
    // The heartbeats of a second subscription show that the replica keeps sending.
    let request = Subscribe { start: batches[29].end, ..build_request(1) };
    connection.sender.send(|output| request.encode(output, 2));
    let (mut byte_count, mut heartbeat_count) = (0, 0);
    while heartbeat_count < 5 {
        let frame = timeout(TIMEOUT, connection.reader.read_frame()).await.unwrap().unwrap();
        match frame.request_id {
            1 => byte_count += frame.body.len() as u64,
            _ => heartbeat_count += u32::from(byte_count > WINDOW_BYTES / 2),
        }
    }
    assert!(byte_count < 5 * WINDOW_BYTES, "{byte_count} of 15 MB arrived");
}

#[tokio::test]
async fn every_channel_fails_with_a_silent_or_closed_connection() {
    let cluster = LogCluster::start_with(1, |config| config.shard_count = SHARD_COUNT).await;
    let batches = append_megabytes(&cluster.client.open_writer().await.unwrap(), 1).await;
    let (multiplexer, node) = (Multiplexer::new(Handle::current()), NodeId::LogReplica(REPLICA));
    for is_killed in [false, true] {
        let [mut subscribed, mut idle] = open_channels(&cluster, &multiplexer).await;
        idle.unsubscribe();
        assert_records_arrive(&mut subscribed, 0, &batches).await;
        if is_killed {
            cluster.kill(node);
        } else {
            cluster.pause(node);
            // The signal stops the threads asynchronously.
            while open_channel(&cluster, &multiplexer).await.is_some() {}
        }
        for mut channel in [subscribed, idle] {
            while timeout(TIMEOUT, channel.read_frame()).await.unwrap().is_ok() {}
        }
        if !is_killed {
            cluster.resume(node);
            cluster.client.get_saved_position().await.unwrap();
        }
    }
}

#[tokio::test]
async fn requests_that_queue_behind_other_frames_do_not_time_out() {
    let cluster = LogCluster::create(1, |_| {});
    let node = NodeId::LogReplica(REPLICA);
    let mut listener = Listener::bind(cluster.get_config(), node).await.unwrap();
    // As over a slow link, only another subscription's frames follow the first reply.
    tokio::spawn(async move {
        loop {
            let incoming = listener.accept().await;
            tokio::spawn(async move {
                let mut connection = incoming.finish_handshake().await.unwrap();
                let Ok(frame) = connection.reader.read_frame().await else { return };
                let sender = &connection.sender;
                sender.send(|output| {
                    EnableMultiplexing::encode_reply(output, frame.request_id, &Ok(()))
                });
                loop {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    sender.send(|output| {
                        Subscribe::encode_reply(output, u64::MAX, &Ok(Lineage::default()))
                    });
                }
            });
        }
    });
    for mut channel in open_channels(&cluster, &Multiplexer::new(Handle::current())).await {
        let frame = timeout(TIMEOUT, channel.read_frame()).await.unwrap().unwrap();
        assert!(LogChannel::is_congestion_notice(&frame), "{frame:?}");
    }
}

fn has_thread(cluster: &TestCluster, node: NodeId, name: &str) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.get_pid(node).unwrap()));
    let mut names =
        threads.unwrap().flat_map(|thread| std::fs::read_to_string(thread?.path().join("comm")));
    names.any(|thread_name| thread_name.trim() == name)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_cluster_serves_right_pages_through_log_faults_shard_moves_and_a_new_epoch() {
    let layout = ClusterLayout {
        page_server_count: 3,
        workers_per_server: 34,
        memory_limit: ByteSize::gib(4),
        ..ClusterLayout::default()
    };
    let cluster = TestCluster::start_with(layout, |config| {
        (config.no_archive, config.shard_count) = (true, 68);
        config.history = Duration::from_secs(1);
    })
    .await;
    let cluster = LogCluster { client: cluster.connect(), cluster };
    let mut history = PageHistory::new();
    let mut append_and_check = async || {
        let client = cluster.connect();
        history.append_records(&client.open_writer().await.unwrap(), 200_000).await;
        history.assert_pages_match(&client, history.end).await;
        history.end
    };
    append_and_check().await;
    assert!(has_thread(&cluster, NodeId::PageServer(ServerId(0)), "log-receiver"));
    assert!(cluster.list_nodes().into_iter().any(|node| has_thread(&cluster, node, "log-fanout")));

    let [leader, first_follower, second_follower] = cluster.find_roles().await;
    cluster.pause(NodeId::LogReplica(first_follower));
    append_and_check().await;
    cluster.resume(NodeId::LogReplica(first_follower));
    for replica in [second_follower, leader] {
        cluster.kill_replica(replica);
        append_and_check().await;
        cluster.start_all_replicas().await;
    }
    cluster.pause(NodeId::PageServer(ServerId(1)));
    append_and_check().await;
    cluster.resume(NodeId::PageServer(ServerId(1)));

    cluster.client.call_leader(&ChangeServers::Drain(ServerId(0))).await.unwrap();
    let end = wait_until("the shards have moved", async || {
        let (end, map) = (append_and_check().await, cluster.connect().get_shard_map().await.ok()?);
        let mut workers = map.shards.iter().flat_map(|copies| &copies.serving);
        workers.all(|worker| worker.server != ServerId(0)).then_some(end)
    })
    .await;

    let [survivor, lost_replicas @ ..] = cluster.find_roles::<3>().await;
    cluster.kill_replica(survivor);
    lost_replicas.into_iter().for_each(|replica| cluster.wipe_replica(replica));
    force_recovery(&cluster, end).await.expect_success();
    append_and_check().await;
}

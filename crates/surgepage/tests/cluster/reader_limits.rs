//! A reader's requests and subscriptions must not exhaust a replica's time, memory or log.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use surgepage_client::Position;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{AcquireLease, OpenWriter, OpenedWriter, Subscribe};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::records::RecordsFrame;
use surgepage_protocol::{NodeId, ReplicaId};
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::harness::{TIMEOUT, wait_until};
use crate::log_service::{LogCluster, append_batch, generate_batch};

const REPLICA: ReplicaId = ReplicaId(0);
const SUBSCRIBER_COUNT: usize = 48;

/// Opens the subscriptions, and appends a batch of 20 MB. Returns its end.
async fn append_for_subscribers(cluster: &LogCluster) -> (Vec<Connection>, Position) {
    let writer = cluster.connect().open_writer().await.unwrap();
    let subscribe = async |_| {
        let mut connection = cluster.connect_to_replica(REPLICA).await;
        let request = Subscribe { start: Position(0), shards: None, ..Subscribe::default() };
        connection.call(&request).await.unwrap();
        connection
    };
    let connections = join_all((0..SUBSCRIBER_COUNT).map(subscribe)).await;
    (connections, append_batch(&writer, generate_batch(2500)).await.end)
}

#[tokio::test]
async fn unread_subscriptions_stay_within_the_limit_on_unread_replies() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let _subscriptions = append_for_subscribers(&cluster).await;
    let status = cluster.wait_for_status(REPLICA, "has reset the excess subscribers", |status| {
        status.subscriber_count <= 6
    });
    let peak_bytes = status.await.process.peak_memory_bytes;
    assert!(peak_bytes < 640 << 20, "{peak_bytes}");
}

#[tokio::test]
async fn subscribers_that_read_get_a_large_batch_in_turns() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let (connections, end) = append_for_subscribers(&cluster).await;
    let read_batch = async |connection: &mut Connection| loop {
        let frame = connection.reader.read_frame().await?;
        if frame.kind == FrameKind::Records && RecordsFrame::decode(&frame.body)?.header.end == end
        {
            return Ok::<_, TransportError>(());
        }
    };
    let readers = connections.into_iter().map(async |mut connection| {
        // A starved test counts as stalled, and subscribes again as the client library does.
        while read_batch(&mut connection).await.is_err() {
            connection = cluster.connect_to_replica(REPLICA).await;
            let request = Subscribe { start: Position(0), shards: None, ..Subscribe::default() };
            connection.sender.send(|output| request.encode(output, 0));
        }
    });
    let mut readers = FuturesUnordered::from_iter(readers);
    while timeout(TIMEOUT, readers.next()).await.expect("another subscriber finishes").is_some() {}
}

/// Subscribes through a link of 2 MB/s, and waits until a batch arrives. Returns the link's byte
/// count, whose channel closes if the replica resets the connection because the test was starved.
async fn start_slow_subscriber(cluster: &LogCluster) -> watch::Receiver<usize> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let socket = TcpSocket::new_v4().unwrap();
    // A large buffer reopens its TCP window so rarely that the connection counts as stalled.
    socket.set_recv_buffer_size(128 << 10).unwrap();
    let replica_address = cluster.get_config().log_replicas[0].address.parse().unwrap();
    let replica = socket.connect(replica_address).await.unwrap();
    let (count_sender, mut byte_count) = watch::channel(0);
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut replica_reader, mut replica_writer) = replica.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut replica_writer).await });
        let mut buffer = vec![0; 32 << 10];
        while let read_bytes @ 1.. = replica_reader.read(&mut buffer).await? {
            client_writer.write_all(&buffer[..read_bytes]).await?;
            count_sender.send_modify(|count| *count += read_bytes);
            sleep(Duration::from_micros(read_bytes as u64 / 2)).await;
        }
        std::io::Result::Ok(())
    });
    let connector = Connector::new(cluster.get_config()).unwrap();
    let mut connection = connector.connect(&address, Endpoint::LogReplica(REPLICA)).await.unwrap();
    let request = Subscribe { start: Position(0), shards: None, ..Subscribe::default() };
    connection.sender.send(|output| request.encode(output, 0));
    tokio::spawn(async move {
        while connection.reader.read_frame().await.is_ok() {}
        drop(connection);
    });
    drop(timeout(TIMEOUT, byte_count.wait_for(|count| *count > 100_000)).await.unwrap());
    byte_count
}

#[tokio::test]
async fn fast_subscriber_gets_a_large_batch_before_slow_ones_finish() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let client = cluster.connect();
    let slow_subscribers = join_all([(); 3].map(|()| start_slow_subscriber(&cluster)));
    let (byte_counts, batch) = tokio::join!(slow_subscribers, async {
        cluster
            .wait_for_status(REPLICA, "has 3 subscribers", |status| status.subscriber_count == 3)
            .await;
        append_batch(&client.open_writer().await.unwrap(), generate_batch(2500)).await
    });
    assert!(client.subscribe(Position(0)).read_batch().await.unwrap() == batch);
    for byte_count in byte_counts.iter().map(|count| *count.borrow()) {
        assert!(byte_count < batch.records.len() * 3 / 4, "{byte_count}");
    }
}

#[tokio::test]
async fn subscriber_that_waits_for_room_gets_heartbeats() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    append_batch(&cluster.connect().open_writer().await.unwrap(), generate_batch(2500)).await;
    let byte_counts = join_all([(); 4].map(|()| start_slow_subscriber(&cluster))).await;
    let mut connection = cluster.connect_to_replica(REPLICA).await;
    let request = Subscribe { start: Position(0), shards: None, ..Subscribe::default() };
    connection.call(&request).await.unwrap();
    for _ in 0..20 {
        let frame = timeout(TIMEOUT, connection.reader.read_frame()).await.unwrap();
        let end = frame.ok().map(|frame| RecordsFrame::decode(&frame.body).unwrap().header.end);
        if end != Some(Position(0)) {
            return wait_until("a reset explains the end of the heartbeats", async || {
                byte_counts.iter().any(|count| count.has_changed().is_err()).then_some(())
            })
            .await;
        }
    }
}

#[tokio::test]
async fn lease_renewals_are_paced() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let lease = cluster.connect().acquire_lease(Position(0), TIMEOUT).await.unwrap();
    let request =
        AcquireLease { lease: Some(lease), position: Position(0), duration: TIMEOUT, tag: None };
    let (mut connection, start_time) = (cluster.connect_to_replica(REPLICA).await, Instant::now());
    let request_count = 16_000;
    connection.sender.send(|output| (0..request_count).for_each(|id| request.encode(output, id)));
    for _ in 0..request_count {
        assert_eq!(connection.reader.read_frame().await.unwrap().kind, FrameKind::ControlReply);
    }
    assert!(start_time.elapsed() >= Duration::from_secs(3), "{:?}", start_time.elapsed());
}

#[tokio::test]
async fn connections_with_pipelined_requests_take_turns() {
    let (mut cluster, node) = (LogCluster::create(1, |_| {}), NodeId::LogReplica(REPLICA));
    // With one CPU the replica has one network thread, so the order is not the kernel's choice.
    let cpus = rustix::thread::sched_getaffinity(None).unwrap();
    cluster.set_cpus(node, (0..).filter(|cpu| cpus.is_set(*cpu)).take(1).collect());
    cluster.start_all_replicas().await;
    cluster.connect().open_writer().await.unwrap();
    let mut connections = join_all([(); 2].map(|()| cluster.connect_to_replica(REPLICA))).await;
    let (mut requests, request_count) = (bytes::BytesMut::new(), 200);
    (0..request_count).for_each(|id| OpenWriter::default().encode(&mut requests, id));
    cluster.pause(node);
    connections.iter().for_each(|connection| connection.sender.send_now(&requests));
    cluster.resume(node);
    // Writer ids are consecutive, so they show the order of service.
    let mut ids = Vec::new();
    for _ in 0..request_count {
        let frame = connections[0].reader.read_frame().await.unwrap();
        ids.push(frame.parse_json::<OpenedWriter>().unwrap().writer.0);
    }
    // Either connection may start or finish alone.
    let turns = ids[50..150].chunk_by(|previous, next| previous + 1 == *next);
    assert!(turns.map(<[u64]>::len).all(|request_count| request_count <= 8), "{ids:?}");
}

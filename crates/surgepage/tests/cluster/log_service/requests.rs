//! Sessions, subscriptions and leases on a healthy cluster.

use std::time::Duration;

use surgepage_client::{Bytes, ClientError, PageId};
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::{AcquireLease, GetMinimumLeaseTag, OpenWriter};
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::message::{Append, Appended};
use surgepage_protocol::records::{Change, decode_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};

use super::{LogCluster, append_batch, append_megabytes, generate_batch};
use crate::harness::{TIMEOUT, encode_write, wait_until};

/// Sends `append` to the leader, and retries only if the leader changes.
pub async fn send_append(cluster: &LogCluster, append: &Append) -> Result<Appended, ServiceError> {
    wait_until("a leader answers", async || {
        let [leader, _, _] = cluster.find_roles().await;
        let mut connection = cluster.connect_to_replica(leader).await;
        connection.sender.send(|output| append.encode(output, 1));
        let frame = connection.reader.read_frame().await.unwrap();
        if frame.kind == FrameKind::Appended {
            return Some(Ok(Appended::decode(&frame.body).unwrap()));
        }
        match frame.parse_json().unwrap() {
            ServiceError::NotLeader { .. } | ServiceError::Unavailable { .. } => None,
            error => Some(Err(error)),
        }
    })
    .await
}

#[tokio::test]
async fn only_the_next_valid_append_of_an_unfenced_writer_is_saved() {
    let cluster = LogCluster::start().await;
    let writer = cluster.client.call_leader(&OpenWriter::default()).await.unwrap().writer;
    let first = Append {
        writer,
        sequence: 1,
        expected_start: None,
        condition: None,
        batch: generate_batch(1).into(),
    };
    let second = Append { sequence: 2, ..first.clone() };
    assert_eq!(
        send_append(&cluster, &second).await,
        Err(ServiceError::OutOfSequence { expected_sequence: 1 })
    );
    let result =
        send_append(&cluster, &Append { batch: first.batch.slice(..30), ..first.clone() }).await;
    assert!(matches!(result, Err(ServiceError::Invalid { .. })), "{result:?}");
    let appended = send_append(&cluster, &first).await.unwrap();
    assert_eq!(appended.start, Position(0));
    assert_eq!(
        send_append(&cluster, &Append { expected_start: Some(Position(0)), ..second.clone() })
            .await,
        Err(ServiceError::PositionMismatch { expected_start: Position(0), log_end: appended.end })
    );

    let exclusive_writer = cluster.client.open_exclusive_writer().await.unwrap();
    assert_eq!(exclusive_writer.get_initial_log_end(), appended.end);
    assert!(matches!(send_append(&cluster, &second).await, Err(ServiceError::Fenced { .. })));
    assert_eq!(send_append(&cluster, &first).await, Ok(appended));
    let refusal = cluster.client.call_leader(&OpenWriter::default()).await;
    assert!(matches!(refusal, Err(ClientError::Service(ServiceError::Fenced { .. }))));
    exclusive_writer.close().await.unwrap();
    assert_eq!(cluster.client.open_writer().await.unwrap().get_initial_log_end(), appended.end);
}

/// The 384 MB in flight are more than the leader's backlog holds.
#[tokio::test]
async fn appends_that_wait_only_for_replication_are_never_refused() {
    const BATCH_COUNT: u64 = 48;
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let writer = cluster.client.call_leader(&OpenWriter::default()).await.unwrap().writer;
    let [leader] = cluster.find_roles().await;
    let fault = InjectedFault::SlowDisk { delay_micros: 200_000 };
    cluster.client.call_replica(leader, &InjectFault { fault, duration: TIMEOUT }).await.unwrap();
    let batch = Bytes::from(encode_write(PageId::new(1, 0), 0, &[1; 8000]).repeat(1000));
    let mut connection = cluster.connect_to_replica(leader).await;
    for sequence in 1..=BATCH_COUNT {
        let batch = batch.clone();
        let append = Append { writer, sequence, expected_start: None, condition: None, batch };
        connection.sender.send(|output| append.encode(output, sequence));
    }
    for sequence in 1..=BATCH_COUNT {
        let frame = connection.reader.read_frame().await.unwrap();
        assert_eq!(frame.kind, FrameKind::Appended, "{:?}", frame.parse_json::<ServiceError>());
        assert_eq!(frame.request_id, sequence);
    }
}

#[tokio::test]
async fn subscribers_from_any_position_get_exactly_their_shards() {
    const SHARD_COUNT: u32 = 4;
    let cluster = LogCluster::start_with(1, |config| config.shard_count = SHARD_COUNT).await;
    let subscribe =
        |start, shard| cluster.client.subscribe_to_shards(start, ShardSet([ShardId(shard)].into()));
    // This subscriber reads nothing for a while, so it drops out of the shared fan-out.
    let mut stalled_subscription = subscribe(Position(0), 0);
    stalled_subscription.read_range().await.unwrap();
    let writer = cluster.client.open_writer().await.unwrap();
    let mut batches = append_megabytes(&writer, 80).await;
    batches.push(append_batch(&writer, generate_batch(2500)).await);

    let record_bytes = generate_batch(1).len();
    let chunks = batches.iter().flat_map(|batch| batch.records.chunks(record_bytes));
    let records: Vec<_> =
        (1..).map(|count| Position(count * record_bytes as u64)).zip(chunks).collect();
    let starts = [Position(0), Position(1), batches[40].end, batches[80].start + 100_000];
    let mut subscriptions = vec![stalled_subscription];
    subscriptions.extend((1..SHARD_COUNT).map(|shard| subscribe(starts[shard as usize], shard)));
    for ((shard, mut position), mut subscription) in (0..).zip(starts).zip(subscriptions) {
        let start = position;
        let mut expected_entries = records.iter().filter_map(|(position, record)| {
            let page_id = PageId::from_bytes(record[2..22].try_into().unwrap());
            let is_included =
                *position > start && ShardId::for_page(page_id, SHARD_COUNT).0 == shard;
            is_included.then(|| (*position, Change::Record(page_id, &record[22..])))
        });
        while position < batches[80].end {
            let range = subscription.read_range().await.unwrap();
            assert!(range.entries.len() < 300_000, "a frame has {} bytes", range.entries.len());
            let mut entries = &range.entries[..];
            while !entries.is_empty() {
                assert!(
                    decode_entry(&mut entries).ok() == expected_entries.next(),
                    "after {position}"
                );
            }
            position = range.header.end;
        }
        assert!(expected_entries.next().is_none(), "shard {shard} lacks records");
    }
}

#[tokio::test]
async fn lease_holds_the_horizon_across_a_leader_change_until_its_lag_limit() {
    let cluster = LogCluster::start_with(3, |config| {
        config.history = Duration::from_millis(100);
        config.max_lease_lag = bytesize::ByteSize::mb(1);
    })
    .await;
    let (client, duration) = (&cluster.client, Duration::from_secs(600));
    let writer = client.open_writer().await.unwrap();
    let position = append_batch(&writer, generate_batch(1)).await.end;
    client
        .call_leader(&AcquireLease { lease: None, position, duration, tag: Some(7) })
        .await
        .unwrap();
    append_batch(&writer, generate_batch(1)).await;
    let [leader, follower, _] = cluster.find_roles().await;
    cluster.kill_replica(leader);
    assert_eq!(client.call_leader(&GetMinimumLeaseTag {}).await.unwrap(), Some(7));
    tokio::time::sleep(Duration::from_millis(500)).await;
    let status = cluster
        .wait_for_status(follower, "has a horizon", |status| status.horizon >= position)
        .await;
    assert_eq!(status.horizon, position);

    let end = append_megabytes(&writer, 1).await[0].end;
    cluster.wait_for_status(follower, "drops the lease", |status| status.horizon == end).await;
    let expected_error = ServiceError::TooOld { requested: position, oldest_readable: end };
    assert_eq!(client.acquire_lease(position, duration).await, Err(expected_error.into()));
    let refusal = client.acquire_lease(end, Duration::from_hours(25)).await.unwrap_err();
    assert!(refusal.to_string().contains("max_lease_duration"), "{refusal}");
}

#[tokio::test]
async fn subscription_from_past_the_end_names_the_saved_position() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let end =
        append_batch(&cluster.client.open_writer().await.unwrap(), generate_batch(1)).await.end;
    let range = cluster.client.subscribe(end + 1000).read_range().await.unwrap();
    assert_eq!(range.header.saved, end);
}

#[tokio::test]
async fn subscription_from_past_the_end_continues_in_a_later_term() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let writer = cluster.client.open_writer().await.unwrap();
    let mut subscription =
        cluster.client.subscribe(append_batch(&writer, generate_batch(1)).await.end + 1000);
    subscription.read_range().await.unwrap();
    cluster.kill_all();
    cluster.start_all_replicas().await;
    let batch = append_batch(&writer, generate_batch(1)).await;
    assert_eq!(subscription.read_batch().await.unwrap(), batch);
}

#[tokio::test]
async fn subscription_to_shards_from_past_the_end_continues_in_a_later_term() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let writer = cluster.client.open_writer().await.unwrap();
    let start = append_batch(&writer, generate_batch(1)).await.end + 1000;
    let mut subscription = cluster.client.subscribe_to_shards(start, ShardSet([ShardId(0)].into()));
    subscription.read_range().await.unwrap();
    cluster.kill_all();
    cluster.start_all_replicas().await;
    let end = append_batch(&writer, generate_batch(1)).await.end;
    let mut position = start;
    while position < end {
        position = subscription.read_range().await.unwrap().header.end;
    }
    assert_eq!(position, end);
}

//! The refusal of reads under overload, on a simulated clock.

use surgepage_format::native::NativeFormat;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::config::{ClusterConfig, LogReplicaConfig};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_transport::{Connector, Endpoint, Listener};

use super::*;

const TICK: Duration = Duration::from_micros(1);

/// A queue that nothing serves.
struct StalledQueue {
    queue: ReadQueue,
    start_time: Instant,
}

impl StalledQueue {
    async fn create() -> (Self, [ClientId; 2]) {
        let replica = LogReplicaConfig { address: "127.0.0.1:0".to_owned(), ..Default::default() };
        let config = ClusterConfig { log_replicas: vec![replica], ..Default::default() };
        let endpoint = Endpoint::LogReplica(ReplicaId(0));
        let mut listener = Listener::bind(&config, endpoint.get_node()).await.unwrap();
        let address = listener.get_local_address().unwrap().to_string();
        tokio::spawn(async move { listener.accept().await.finish_handshake().await });
        let connection =
            Connector::new(&config).unwrap().connect(&address, endpoint).await.unwrap();
        let mut queue = ReadQueue::new(Arc::new(NativeFormat::default()), 1 << 20);
        let clients = [(); 2].map(|()| queue.add_client(connection.sender.clone(), Rc::default()));
        (Self { queue, start_time: Instant::now() }, clients)
    }

    /// Returns whether a request that arrives at `time` is accepted.
    fn push_request(
        &mut self,
        client: ClientId,
        kind: ReadKind,
        page_count: usize,
        time: Duration,
    ) -> bool {
        let message = GetPages {
            position: Position(0),
            epoch: ANY_EPOCH,
            wait_timeout: Duration::ZERO,
            page_ids: &vec![PageId::default().to_bytes(); page_count],
        };
        let request = PageRequest::new(0, &message, kind, self.start_time + time);
        let result = self.queue.push_ready_request(client, request);
        result.inspect_err(|error| assert!(error.is_retryable(), "{error}")).is_ok()
    }
}

#[tokio::test]
async fn single_reads_are_refused_early_instead_of_blocking_the_socket() {
    let (mut stalled, [client, other_client]) = StalledQueue::create().await;
    assert!(stalled.push_request(client, ReadKind::Client, 1, Duration::ZERO));
    let time = MAX_FULL_QUEUE_DELAY + TICK;
    while stalled.push_request(client, ReadKind::Client, 1, time) {
        assert!(stalled.queue.can_accept_request(client), "requests would age in the socket");
    }
    assert!(stalled.push_request(other_client, ReadKind::Client, 1, time));
    // A shard copy is never refused, and takes the last free slot.
    assert!(stalled.push_request(client, ReadKind::Background, 1, time));
    assert!(!stalled.queue.can_accept_request(client));
}

#[tokio::test]
async fn batched_reads_are_refused_only_after_the_longer_delay() {
    let (mut stalled, [client, _]) = StalledQueue::create().await;
    assert!(stalled.push_request(client, ReadKind::Client, 64, Duration::ZERO));
    assert!(!stalled.push_request(client, ReadKind::Client, 64, MAX_QUEUE_DELAY + TICK));
    while stalled.queue.can_accept_request(client) {
        assert!(stalled.push_request(client, ReadKind::Client, 64, MAX_QUEUE_DELAY));
    }
}

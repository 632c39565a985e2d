//! Subscribers that forward the log to each other.

use std::sync::mpsc;

use surgepage_client::{Client, ClusterConfig, SavedBatch, Writer};
use surgepage_config::TlsConfig;
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_transport::{Connector, Endpoint, Listener};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::timeout;

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::{TIMEOUT, wait_until};
use crate::security::build_config;

/// A subscriber on its own thread, which ends when this is dropped.
struct Member {
    batches: UnboundedReceiver<SavedBatch>,
    pauses: UnboundedSender<mpsc::Receiver<()>>,
    checked_count: usize,
}

impl Member {
    fn spawn(config: &ClusterConfig) -> Self {
        let ((batch_sender, batches), (pauses, mut pause_receiver)) =
            (unbounded_channel(), unbounded_channel::<mpsc::Receiver<()>>());
        let client = Client::new(config).unwrap();
        let follow_log = async move {
            let mut subscription = client.subscribe(Position(0)).through_peers();
            loop {
                tokio::select! {
                    batch = subscription.read_batch() => drop(batch_sender.send(batch.unwrap())),
                    pause = pause_receiver.recv() => match pause {
                        Some(pause) => _ = pause.recv(),
                        None => return,
                    },
                }
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::spawn(move || runtime.block_on(follow_log));
        Self { batches, pauses, checked_count: 0 }
    }

    /// Blocks the member's thread until the result is dropped.
    fn pause_thread(&self) -> mpsc::Sender<()> {
        let (guard, pause) = mpsc::channel();
        self.pauses.send(pause).unwrap();
        guard
    }
}

struct FeedTest {
    cluster: LogCluster,
    writer: Writer,
    batches: Vec<SavedBatch>,
}

impl FeedTest {
    async fn start(tls: Option<TlsConfig>) -> Self {
        let cluster = LogCluster::start_with(3, |config| config.tls = tls).await;
        let writer = cluster.client.open_writer().await.unwrap();
        Self { cluster, writer, batches: Vec::new() }
    }

    /// Appends and checks batches until the replicas have `subscriber_count` subscribers.
    async fn run_until_count(&mut self, members: &mut [Member], subscriber_count: u64) {
        wait_until(&format!("the replicas have {subscriber_count} subscribers"), async || {
            self.check_new_batches(members).await;
            let mut count = 0;
            for id in self.cluster.list_replicas() {
                let status = self.cluster.client.call_replica(id, &GetReplicaStatus {}).await;
                count += status.map_or(0, |status| status.subscriber_count);
            }
            (count == subscriber_count).then_some(())
        })
        .await;
        self.check_new_batches(members).await;
    }

    async fn check_new_batches(&mut self, members: &mut [Member]) {
        for record_count in [1, 3] {
            self.batches.push(append_batch(&self.writer, generate_batch(record_count)).await);
        }
        for member in members {
            for expected_batch in &self.batches[member.checked_count..] {
                let batch = timeout(TIMEOUT, member.batches.recv()).await.unwrap().unwrap();
                assert!(batch == *expected_batch, "the batch at {} differs", batch.start);
            }
            member.checked_count = self.batches.len();
        }
    }
}

#[tokio::test]
async fn every_member_gets_every_batch_through_faults_while_the_replicas_serve_two() {
    let mut test = FeedTest::start(None).await;
    let config = test.cluster.get_config().clone();
    let mut members = vec![Member::spawn(&config), Member::spawn(&config)];
    test.run_until_count(&mut members, 2).await;
    members.extend((0..10).map(|_| Member::spawn(&config)));
    test.run_until_count(&mut members, 2).await;

    // The first two members are the roots. A paused one keeps its subscription.
    let pause = members[0].pause_thread();
    test.run_until_count(&mut members[1..], 3).await;
    drop(pause);
    test.run_until_count(&mut members, 2).await;
    members.remove(1);
    test.run_until_count(&mut members, 2).await;
    test.cluster.kill(test.cluster.find_leader().await);
    test.run_until_count(&mut members, 2).await;
}

#[tokio::test]
async fn readers_receive_the_log_from_writers_and_forward_nothing() {
    let mut test = FeedTest::start(Some(TlsConfig::default())).await;
    let [reader, writer] = ["reader", "writer"].map(|name| build_config(&test.cluster, name));
    let mut members = Vec::from_iter((0..4).map(|_| Member::spawn(&reader)));
    test.run_until_count(&mut members, 4).await;
    members.extend((0..2).map(|_| Member::spawn(&writer)));
    test.run_until_count(&mut members, 2).await;

    let mut listener = Listener::bind_subscriber(&reader, [127, 0, 0, 1].into(), 7).unwrap();
    let (connector, address) = (Connector::new(&writer).unwrap(), listener.get_local_address());
    let address = address.unwrap().to_string();
    let error = tokio::select! {
        result = connector.connect(&address, Endpoint::Subscriber(7)) => result.err().unwrap(),
        _ = listener.accept() => panic!("the writer has completed its handshake with a reader"),
    };
    assert!(error.to_string().contains("neither the writer nor the admin role"), "{error}");
}

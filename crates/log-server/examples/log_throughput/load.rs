//! The writers and the subscribers. Both sum a digest of every record's page and position.

use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use surgepage_client::Client;
use surgepage_format::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{PageId, Position, mix_bits};
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{ReplicaId, ServerId, ServiceError, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::Options;

pub const RECORD_BYTES: usize = 130;
const BATCHES_PER_WRITER: usize = 16;

pub struct Commit {
    pub end: Position,
    pub time: Instant,
    pub latency: Duration,
}

#[derive(Default)]
pub struct WriterResult {
    pub digest: u64,
    pub commits: Vec<Commit>,
}

#[derive(Default)]
pub struct SubscriberResult {
    pub digest: u64,
    /// The end and the arrival time of each frame.
    pub frames: Vec<(Position, Instant)>,
}

fn add_to_digest(digest: &mut u64, block: u32, position: Position) {
    *digest = digest.wrapping_add(mix_bits(u64::from(block) << 32 ^ position.0));
}

fn generate_batch(random: &mut fastrand::Rng, record_count: usize) -> (Bytes, Vec<u32>) {
    let blocks: Vec<_> = (0..record_count).map(|_| random.u32(..366_000_000)).collect();
    let (mut batch, mut value) = (Vec::new(), [0; RECORD_BYTES - RECORD_HEADER_BYTES - 9]);
    for &block in &blocks {
        random.fill(&mut value);
        let operation = Operation::InsertOrSplit { key: random.u64(..), value: &value };
        encode_record(&mut batch, PageId::new(1, block), operation).expect("the value fits");
    }
    (batch.into(), blocks)
}

/// Appends on a Poisson schedule. Latency counts from the scheduled time, so it includes up to
/// 1 ms of this process's timer.
pub async fn run_writer(
    config: ClusterConfig,
    options: Options,
    seed: u64,
    start_time: Instant,
) -> anyhow::Result<WriterResult> {
    let mut random = fastrand::Rng::with_seed(seed);
    let batches =
        [(); BATCHES_PER_WRITER].map(|()| generate_batch(&mut random, options.batch_records));
    let writer = Client::new(&config)?.open_writer().await?;
    let mean_interval = (batches[0].0.len() as u64 * options.writers) as f64 / (options.rate * 1e6);
    let window = Semaphore::new(options.in_flight);
    let (pending_sender, mut pending_receiver) = mpsc::unbounded_channel();
    let submit_appends = async {
        let (pending_sender, mut send_time) = (pending_sender, start_time);
        while start_time.elapsed().as_secs() < options.seconds {
            let mut permit = None;
            if options.rate > 0.0 && Instant::now() >= start_time {
                send_time += Duration::from_secs_f64(-mean_interval * (1.0 - random.f64()).ln());
                if send_time > Instant::now() {
                    tokio::time::sleep_until(send_time.into()).await;
                }
            } else {
                permit = Some(window.acquire().await?);
                send_time = Instant::now();
            }
            let (batch, blocks) = &batches[random.usize(..BATCHES_PER_WRITER)];
            let append = writer.submit(batch.clone(), None).await?;
            let _ = pending_sender.send((append, send_time, blocks, permit));
        }
        anyhow::Ok(())
    };
    let collect_results = async {
        let mut result = WriterResult::default();
        while let Some((append, send_time, blocks, _permit)) = pending_receiver.recv().await {
            let (appended, time) = (append.await?, Instant::now());
            if send_time >= start_time {
                result.commits.push(Commit { end: appended.end, time, latency: time - send_time });
            }
            for (count, &block) in (1..).zip(blocks) {
                add_to_digest(
                    &mut result.digest,
                    block,
                    appended.start + count * RECORD_BYTES as u64,
                );
            }
        }
        Ok(result)
    };
    Ok(tokio::try_join!(submit_appends, collect_results)?.1)
}

pub struct Subscriber {
    connection: Connection,
    request: Subscribe,
    received: watch::Sender<Position>,
}

impl Subscriber {
    /// Subscribes to the shards of `server` at `replica`, and starts to report to the leader.
    pub async fn connect(
        client: &Client,
        map: &ShardMap,
        server: ServerId,
        replica: ReplicaId,
    ) -> anyhow::Result<Self> {
        let (config, worker) = (client.get_config(), WorkerId { server, index: 0 });
        let address = &config.log_replicas[replica.0 as usize].address;
        let connection =
            Connector::new(config)?.connect(address, Endpoint::LogReplica(replica)).await?;
        let request =
            Subscribe { start: Position(0), shards: Some(map.list_shards(worker)), origin: None };
        let received = watch::Sender::new(Position(0));
        tokio::spawn(report_progress(client.clone(), worker, received.subscribe()));
        Ok(Self { connection, request, received })
    }

    /// Retries while the replica is behind, so that its whole lag counts as delivery delay.
    async fn subscribe(&mut self, start: Position) -> Result<(), TransportError> {
        self.request.start = start;
        loop {
            match self.connection.call(&self.request).await {
                Err(TransportError::Service(error)) if error.is_retryable() => {
                    tokio::time::sleep(Duration::from_millis(10)).await
                }
                result => return result.map(drop),
            }
        }
    }

    pub async fn receive_records(
        mut self,
        delay: Duration,
        final_position: watch::Receiver<Option<Position>>,
    ) -> anyhow::Result<SubscriberResult> {
        tokio::time::sleep(delay).await;
        self.subscribe(Position(0)).await?;
        let (mut result, mut received) = (SubscriberResult::default(), Position(0));
        while *final_position.borrow() != Some(received) {
            let frame = self.connection.reader.read_frame().await?;
            if frame.kind == FrameKind::Error {
                let error: ServiceError = frame.parse_json()?;
                ensure!(error.is_retryable(), "the subscription ended: {error}");
                self.subscribe(received).await?;
            }
            if frame.kind != FrameKind::Records {
                continue;
            }
            let RecordsFrame { header, mut entries } = RecordsFrame::decode(&frame.body)?;
            ensure!(header.start == received, "a frame starts at {}, not {received}", header.start);
            result.frames.push((header.end, Instant::now()));
            while !entries.is_empty() {
                if let (position, Change::Record(page_id, _)) = decode_entry(&mut entries)? {
                    add_to_digest(&mut result.digest, page_id.block, position);
                }
            }
            received = header.end;
            self.received.send_replace(received);
        }
        Ok(result)
    }
}

async fn report_progress(
    client: Client,
    worker: WorkerId,
    position: watch::Receiver<Position>,
) -> anyhow::Result<()> {
    loop {
        let received = *position.borrow();
        let report = ReportProgress {
            worker,
            is_serving: true,
            received,
            checkpointed: received,
            applied: received,
            ..ReportProgress::default()
        };
        let reply = client.call_leader(&report).await?;
        tokio::time::sleep(Duration::from_micros(reply.report_interval_micros)).await;
    }
}

//! The subscribers. Each uses the connections of a page server's worker, without its store.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use surgepage_client::{Client, LogChannel, Multiplexer};
use surgepage_format::Position;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{ReplicaId, ServiceError, WorkerId};
use surgepage_transport::Connector;
use tokio::sync::SetOnce;

use crate::Options;
use crate::load::add_to_digest;

const MAX_EXPECTED_FRAMES_PER_SECOND: u64 = 700;

const RETRY_DELAY: Duration = Duration::from_millis(10);

pub struct SubscriberResult {
    pub digest: u64,
    /// The end of each frame of the measurement, and its arrival in nanoseconds since the start.
    pub frames: Vec<(Position, u64)>,
}

pub struct Subscriber {
    /// The primary source, and then the standby.
    channels: Vec<LogChannel>,
    subscription_id: u64,
    shards: ShardSet,
    shard_count: u32,
    received: Arc<AtomicU64>,
}

impl Subscriber {
    /// Connects to `replicas`, and starts to report to the leader.
    pub async fn connect(
        client: Client,
        multiplexer: Option<Multiplexer>,
        worker: WorkerId,
        shards: ShardSet,
        replicas: Vec<ReplicaId>,
    ) -> anyhow::Result<Self> {
        let (config, mut channels) = (client.get_config(), Vec::new());
        let connector = Connector::new(config)?;
        for replica in replicas {
            let address = &config.log_replicas[replica.0 as usize].address;
            channels
                .push(LogChannel::open(&connector, multiplexer.as_ref(), replica, address).await?);
        }
        let received = Arc::<AtomicU64>::default();
        tokio::spawn(report_progress(client.clone(), worker, received.clone()));
        Ok(Self { channels, subscription_id: 0, shards, shard_count: config.shard_count, received })
    }

    fn subscribe(&mut self, start: Position) {
        self.subscription_id += 1;
        let request =
            Subscribe { start, shards: Some(self.shards.clone()), ..Subscribe::default() };
        self.channels[0].subscribe(self.subscription_id, &request);
    }

    /// Changes to the standby only if the connection fails, so that the whole lag of a replica that
    /// is behind counts as delivery delay.
    pub async fn receive_records(
        mut self,
        options: Options,
        start_time: Arc<SetOnce<Instant>>,
        final_position: Arc<SetOnce<Position>>,
    ) -> anyhow::Result<SubscriberResult> {
        // Growing these buffers in all subscribers at once would stall the measurement.
        let frame_capacity = (options.seconds + 1) * MAX_EXPECTED_FRAMES_PER_SECOND;
        let mut frames = vec![(Position::MAX, 0); frame_capacity as usize];
        std::hint::black_box(&mut frames).clear();
        let delay_seconds = options.subscriber_delay_seconds * (1.0 + fastrand::f64()) / 2.0;
        tokio::time::sleep(Duration::from_secs_f64(delay_seconds)).await;
        self.subscribe(Position(0));
        let (mut result, mut received) = (SubscriberResult { digest: 0, frames }, Position(0));
        let shards = Vec::from_iter(self.shards.0.iter().map(|shard| shard.0));
        while final_position.get() != Some(&received) {
            let frame = match self.channels[0].read_frame().await {
                Err(_) if self.channels.len() > 1 => {
                    self.channels.remove(0);
                    self.subscribe(received);
                    continue;
                }
                frame => frame?,
            };
            if frame.kind == FrameKind::Error {
                let error: ServiceError = frame.parse_json()?;
                ensure!(error.is_retryable(), "the subscription ended: {error}");
                tokio::time::sleep(RETRY_DELAY).await;
                self.subscribe(received);
            }
            if frame.kind != FrameKind::Records {
                continue;
            }
            let RecordsFrame { header, mut entries } = RecordsFrame::decode(&frame.body)?;
            ensure!(header.start == received, "a frame starts at {}, not {received}", header.start);
            if let Some(elapsed) =
                start_time.get().and_then(|start| Instant::now().checked_duration_since(*start))
            {
                result.frames.push((header.end, elapsed.as_nanos() as u64));
            }
            while !entries.is_empty() {
                if let (position, Change::Record(page_id, _)) = decode_entry(&mut entries)? {
                    let shard = ShardId::for_page(page_id, self.shard_count);
                    ensure!(shards.contains(&shard.0), "page {page_id} is in another shard");
                    add_to_digest(&mut result.digest, page_id.block, position);
                }
            }
            received = header.end;
            self.received.store(received.0, Relaxed);
        }
        Ok(result)
    }
}

async fn report_progress(
    client: Client,
    worker: WorkerId,
    position: Arc<AtomicU64>,
) -> anyhow::Result<()> {
    loop {
        let received = Position(position.load(Relaxed));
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

//! The writers. Like the subscribers, they sum a digest of every record's page and position.

use std::time::{Duration, Instant};

use bytes::Bytes;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{PageId, Position, mix_bits};
use tokio::sync::{Semaphore, mpsc};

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

pub fn add_to_digest(digest: &mut u64, block: u32, position: Position) {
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
    warmup_end: Instant,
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
        let (pending_sender, mut send_time) = (pending_sender, warmup_end);
        while start_time.elapsed().as_secs() < options.seconds {
            let mut permit = None;
            if options.rate > 0.0 && Instant::now() >= warmup_end {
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

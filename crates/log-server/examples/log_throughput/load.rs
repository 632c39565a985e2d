//! The writers. Like the subscribers, they sum a digest of every record's page and position.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use surgepage_client::{AppendCondition, Client, ClientError, ServiceError};
use surgepage_config::ClusterConfig;
use surgepage_format::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{PageId, Position, mix_bits};
use tokio::sync::{Semaphore, mpsc};

use crate::Options;

pub const RECORD_BYTES: usize = 130;
const MAX_SIZE_DEVIATION: usize = 70;
const BATCHES_PER_WRITER: usize = 16;

/// Tokio's timers fire up to this late, and would send each millisecond's appends together.
const POLLING_TIME: Duration = Duration::from_millis(2);

/// More than a writer has in flight.
const DISJOINT_BATCHES_PER_WRITER: usize = 128;

pub struct Commit {
    pub end: Position,
    pub time: Instant,
    pub latency: Duration,
}

#[derive(Default)]
pub struct WriterResult {
    pub digest: u64,
    pub conflict_count: u64,
    pub commits: Vec<Commit>,
}

pub fn add_to_digest(digest: &mut u64, block: u32, position: Position) {
    *digest = digest.wrapping_add(mix_bits(u64::from(block) << 32 ^ position.0));
}

/// Returns the batch, and the block and the end offset of each record.
fn generate_batch(random: &mut fastrand::Rng, blocks: Vec<u32>) -> (Bytes, Vec<(u32, u32)>) {
    let (mut batch, mut records) = (Vec::new(), Vec::new());
    for pair in blocks.chunks(2) {
        let deviation = random.usize(..=MAX_SIZE_DEVIATION) * (pair.len() - 1);
        for (&block, size) in pair.iter().zip([RECORD_BYTES - deviation, RECORD_BYTES + deviation])
        {
            let mut value = vec![0; size - RECORD_HEADER_BYTES - 9];
            random.fill(&mut value);
            let operation = Operation::InsertOrSplit { key: random.u64(..), value: &value };
            encode_record(&mut batch, PageId::new(1, block), operation).expect("the value fits");
            records.push((block, batch.len() as u32));
        }
    }
    (batch.into(), records)
}

async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() + POLLING_TIME {
        tokio::time::sleep_until((deadline - POLLING_TIME).into()).await;
    }
    while Instant::now() < deadline {
        tokio::task::yield_now().await;
    }
}

/// Appends on a Poisson schedule. Latency counts from the scheduled time.
pub async fn run_writer(
    config: ClusterConfig,
    options: Options,
    seed: u64,
    warmup_end: Instant,
    start_time: Instant,
) -> anyhow::Result<WriterResult> {
    let mut random = fastrand::Rng::with_seed(seed);
    let batch_count =
        if options.disjoint_pages { DISJOINT_BATCHES_PER_WRITER } else { BATCHES_PER_WRITER };
    let mut page_indexes = seed as usize * batch_count * options.batch_records..;
    let batches = Vec::from_iter((0..batch_count).map(|_| {
        let blocks = page_indexes.by_ref().take(options.batch_records).map(|index| {
            // The multiplier is coprime to the page count, so the blocks differ.
            let disjoint_block = (index * 226_200_437 % 366_000_000) as u32;
            if options.disjoint_pages { disjoint_block } else { random.u32(..366_000_000) }
        });
        let blocks = blocks.collect();
        generate_batch(&mut random, blocks)
    }));
    let writer = Client::new(&config)?.open_writer().await?;
    let (acknowledged_end, mut batch_index) = (AtomicU64::new(writer.get_initial_log_end().0), 0);
    let mean_interval = (batches[0].0.len() as u64 * options.writers) as f64 / (options.rate * 1e6);
    let window = Semaphore::new(options.in_flight);
    let (pending_sender, mut pending_receiver) = mpsc::unbounded_channel();
    let submit_appends = async {
        let (pending_sender, mut send_time) = (pending_sender, warmup_end);
        while start_time.elapsed().as_secs() < options.seconds {
            let mut permit = None;
            if options.rate > 0.0 && Instant::now() >= warmup_end {
                send_time += Duration::from_secs_f64(-mean_interval * (1.0 - random.f64()).ln());
                wait_until(send_time).await;
            } else {
                permit = Some(window.acquire().await?);
                send_time = Instant::now();
            }
            batch_index = match options.disjoint_pages {
                true => (batch_index + 1) % batch_count,
                false => random.usize(..batch_count),
            };
            let (batch, records) = &batches[batch_index];
            let condition = options.conditional.then(|| AppendCondition {
                unchanged_since: Position(acknowledged_end.load(Relaxed)),
                ..AppendCondition::default()
            });
            let append = writer.submit_if(batch.clone(), None, condition).await?;
            let _ = pending_sender.send((append, send_time, records, permit));
        }
        anyhow::Ok(())
    };
    let collect_results = async {
        let mut result = WriterResult::default();
        while let Some((append, send_time, records, _permit)) = pending_receiver.recv().await {
            let (appended, time) = match append.await {
                Err(ClientError::Service(ServiceError::Conflict(_))) => {
                    result.conflict_count += 1;
                    continue;
                }
                appended => (appended?, Instant::now()),
            };
            acknowledged_end.store(appended.end.0, Relaxed);
            if send_time >= start_time {
                result.commits.push(Commit { end: appended.end, time, latency: time - send_time });
            }
            for &(block, end_offset) in records {
                add_to_digest(&mut result.digest, block, appended.start + u64::from(end_offset));
            }
        }
        Ok(result)
    };
    Ok(tokio::try_join!(submit_appends, collect_results)?.1)
}

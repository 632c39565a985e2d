//! Runs caching clients that write 130-byte records and read pages on a running cluster, in a new
//! file. Each record stamps its page, and every read is checked against the acknowledged records.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Parser;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use surgepage_checker::generator::{Permutation, Random, Zipf};
use surgepage_client::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_client::{CacheStatistics, Client, ClientError, ClusterConfig, PageId, Position};
use tokio::task::JoinSet;

const RECORD_BYTES: usize = 130;
const TICK_INTERVAL: Duration = Duration::from_millis(4);
const MAX_CALLS_IN_FLIGHT: usize = 4096;

#[derive(Clone, Parser)]
struct Arguments {
    cluster: PathBuf,
    #[arg(long, default_value_t = 48)]
    clients: u64,
    #[arg(long, default_value_t = 200_000)]
    pages: u32,
    /// In MB/s, for all clients together
    #[arg(long, default_value_t = 350.0)]
    log_rate: f64,
    /// In pages a second, for all clients together
    #[arg(long, default_value_t = 250_000.0)]
    read_rate: f64,
    /// The Zipf exponent of reads and of writes
    #[arg(long, default_value_t = 0.9)]
    skew: f64,
    /// The share of reads that use the writes' ranking of the pages
    #[arg(long, default_value_t = 1.0)]
    hot_set_overlap: f64,
    #[arg(long, default_value_t = 64 << 20)]
    cache_size: usize,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
}

/// A block, a position, and the stamp that was written or read there.
type Observation = (u32, Position, u32);

enum Completion {
    Append(Vec<Observation>),
    Read(Observation, Duration),
}

#[derive(Default)]
struct ClientRecord {
    writes: Vec<Observation>,
    reads: Vec<Observation>,
    latencies: Vec<Duration>,
    statistics: CacheStatistics,
}

async fn run_client(
    client: Client,
    arguments: Arguments,
    file: u128,
    ranks: Arc<Zipf>,
    mut random: Random,
) -> Result<ClientRecord, ClientError> {
    let (client, writer) = (&client, &client.open_writer().await?);
    let rankings = [0, 1].map(|seed| Permutation::new(arguments.pages, Random::new(seed)));
    let append = async |records: Vec<(u32, u32)>| {
        let (mut batch, mut data) = (Vec::new(), [0; RECORD_BYTES - RECORD_HEADER_BYTES - 3]);
        for &(block, stamp) in &records {
            data[..4].copy_from_slice(&stamp.to_le_bytes());
            let operation = Operation::Write { offset: 0, data: &data };
            encode_record(&mut batch, PageId::new(file, block), operation).expect("the data fits");
        }
        let start = writer.append(batch).await?.start;
        let positions = (1..).map(|count| start + count * RECORD_BYTES as u64);
        let writes =
            records.into_iter().zip(positions).map(|((block, stamp), end)| (block, end, stamp));
        Ok::<_, ClientError>(Completion::Append(writes.collect()))
    };
    let read = async |block: u32, position: Position| {
        let start_time = Instant::now();
        let page = client.get_page(PageId::new(file, block), position).await?;
        let stamp = page.and_then(|page| page.first_chunk().copied()).map_or(0, u32::from_le_bytes);
        Ok::<_, ClientError>(Completion::Read((block, position, stamp), start_time.elapsed()))
    };
    let (mut appends, mut reads) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut record, mut position) = (ClientRecord::default(), writer.get_initial_log_end());
    let (start_time, mut ticks) = (Instant::now(), tokio::time::interval(TICK_INTERVAL));
    let client_seconds = TICK_INTERVAL.as_secs_f64() / arguments.clients as f64;
    loop {
        let is_open = start_time.elapsed().as_secs() < arguments.seconds;
        let completion = tokio::select! {
            Some(completion) = appends.next() => completion,
            Some(completion) = reads.next() => completion,
            _ = ticks.tick(), if is_open && appends.len() + reads.len() < MAX_CALLS_IN_FLIGHT => {
                let record_rate = arguments.log_rate * 1e6 / RECORD_BYTES as f64;
                let [record_count, read_count] = [record_rate, arguments.read_rate]
                    .map(|rate| (rate * client_seconds + random.draw_fraction()) as usize);
                let records = Vec::from_iter((0..record_count).map(|_| {
                    (rankings[0].get_block(ranks.draw_rank(&mut random)), random.draw_u64() as u32)
                }));
                appends.extend((record_count > 0).then(|| append(records)));
                reads.extend((0..read_count).map(|_| {
                    let ranking = usize::from(random.draw_fraction() >= arguments.hot_set_overlap);
                    read(rankings[ranking].get_block(ranks.draw_rank(&mut random)), position)
                }));
                continue;
            }
            else => break,
        };
        match completion? {
            Completion::Append(writes) => {
                position = writes.last().map_or(position, |write| write.1.max(position));
                record.writes.extend(writes);
            }
            Completion::Read(observation, latency) => {
                record.reads.push(observation);
                record.latencies.push(latency);
            }
        }
    }
    Ok(ClientRecord { statistics: client.get_cache_statistics(), ..record })
}

async fn count_subscribers(client: &Client) -> u64 {
    let replicas = client.get_cluster_status().await.log_replicas.into_iter();
    replicas.filter_map(|replica| Some(replica.status?.subscriber_count)).sum()
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = ClusterConfig::load(&arguments.cluster)?;
    let monitor = Client::connect(&config).await?;
    let worker_subscriber_count = count_subscribers(&monitor).await;
    let mut clients = Vec::new();
    for _ in 0..arguments.clients {
        clients.push(Client::connect(&config).await?.with_cache_size(arguments.cache_size));
    }
    // The clients find their parents in the feed.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (file, ranks) =
        (uuid::Uuid::new_v4().as_u128(), Arc::new(Zipf::new(arguments.pages, arguments.skew)));
    let start_time = Instant::now();
    let tasks = JoinSet::from_iter((0..).zip(&clients).map(|(seed, client)| {
        run_client(
            client.clone(),
            arguments.clone(),
            file,
            ranks.clone(),
            Random::from_keys(&[seed]),
        )
    }));
    let mut feed_counts = Vec::new();
    while start_time.elapsed().as_secs() + 1 < arguments.seconds {
        tokio::time::sleep(Duration::from_secs(1)).await;
        feed_counts.push(count_subscribers(&monitor).await.saturating_sub(worker_subscriber_count));
    }
    let records: Vec<_> = tasks.join_all().await.into_iter().collect::<Result<_, _>>()?;
    let seconds = start_time.elapsed().as_secs_f64();

    let mut writes = Vec::from_iter(records.iter().flat_map(|record| &record.writes).copied());
    writes.sort_unstable();
    let is_stale = |&&(block, position, stamp): &&Observation| {
        let earlier_writes =
            &writes[..writes.partition_point(|write| *write <= (block, position, u32::MAX))];
        stamp != earlier_writes.last().filter(|write| write.0 == block).map_or(0, |write| write.2)
    };
    let stale_count = records.iter().flat_map(|record| &record.reads).filter(is_stale).count();
    let mut latencies = Vec::from_iter(records.iter().flat_map(|record| &record.latencies));
    latencies.sort_unstable();
    let (log_bytes, read_count) = ((writes.len() * RECORD_BYTES) as f64, latencies.len());
    let hit_count: u64 = records.iter().map(|record| record.statistics.hit_count).sum();
    let feed_bytes = records.iter().map(|record| record.statistics.feed_bytes).max().unwrap_or(0);
    println!(
        "{:.1} MB/s, {:.0} reads/s, p50 {:.2?}, p99 {:.2?}; {stale_count} of {read_count} pages stale; \
         {:.1}% hits; largest feed {:.2}% of the log; feeds from replicas each second: {feed_counts:?}",
        log_bytes / 1e6 / seconds,
        read_count as f64 / seconds,
        latencies[read_count / 2],
        latencies[read_count * 99 / 100],
        100.0 * hit_count as f64 / read_count as f64,
        100.0 * feed_bytes as f64 / log_bytes,
    );
    ensure!(stale_count == 0, "{stale_count} pages were stale");
    Ok(())
}

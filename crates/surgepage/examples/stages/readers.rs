//! 48 connections that each keep a fixed number of requests in flight, and check every page.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use surgepage_client::ClusterConfig;
use surgepage_format::compute_checksum;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::GetPages;
use surgepage_transport::{Connector, Endpoint};

use crate::WORKER;
use crate::database::{Database, get_page_id};

const THREAD_COUNT: usize = 4;
const CONNECTIONS_PER_THREAD: usize = 12;

#[derive(Clone, Copy)]
pub struct ReadPattern {
    /// Reads are uniform over this many leading pages.
    pub page_count: u32,
    pub pages_per_request: usize,
    /// The requests in flight on each connection.
    pub depth: usize,
    pub duration: Duration,
    /// Whether the threads poll their sockets instead of sleeping.
    pub is_polling: bool,
}

struct Request {
    start: Instant,
    blocks: Vec<u32>,
    missing_count: usize,
}

/// Returns the latency of every request.
pub fn run_readers(
    config: &ClusterConfig,
    database: &Database,
    pattern: ReadPattern,
) -> Result<Vec<Duration>> {
    let run_thread = || {
        let readers = (0..CONNECTIONS_PER_THREAD).map(|_| run_reader(config, database, pattern));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        if pattern.is_polling {
            runtime.spawn(async {
                loop {
                    tokio::task::yield_now().await;
                }
            });
        }
        anyhow::Ok(runtime.block_on(try_join_all(readers))?.concat())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREAD_COUNT).map(|_| scope.spawn(run_thread)).collect();
        let results =
            threads.into_iter().map(|thread| thread.join().expect("readers do not panic"));
        Ok(results.collect::<Result<Vec<_>>>()?.concat())
    })
}

async fn run_reader(
    config: &ClusterConfig,
    database: &Database,
    pattern: ReadPattern,
) -> Result<Vec<Duration>> {
    let address = &config.page_servers[0].address;
    let mut connection = Connector::new(config)?.connect(address, Endpoint::Worker(WORKER)).await?;
    let send_request = |request_id: u64| {
        let blocks: Vec<_> =
            (0..pattern.pages_per_request).map(|_| fastrand::u32(..pattern.page_count)).collect();
        let page_ids: Vec<_> = blocks.iter().map(|block| get_page_id(*block).to_bytes()).collect();
        let message = GetPages {
            position: database.end,
            epoch: ANY_EPOCH,
            wait_timeout: Duration::ZERO,
            page_ids: &page_ids,
        };
        connection.sender.send(|output| message.encode(output, request_id));
        Request { start: Instant::now(), missing_count: blocks.len(), blocks }
    };
    let deadline = Instant::now() + pattern.duration;
    let mut requests: Vec<_> = (0..pattern.depth as u64).map(send_request).collect();
    let (mut latencies, mut in_flight_count) = (Vec::new(), requests.len());
    while in_flight_count > 0 {
        let frame = connection.reader.read_frame().await?;
        ensure!(frame.kind == FrameKind::Page, "a read failed: {:?}", frame.body);
        let request = requests.get_mut(frame.request_id as usize).context("unknown request id")?;
        let block = *request.blocks.get(usize::from(frame.item_index)).context("unknown item")?;
        ensure!(
            compute_checksum(&frame.body) == database.checksums[block as usize],
            "block {block} is wrong"
        );
        request.missing_count -= 1;
        if request.missing_count == 0 {
            let now = Instant::now();
            latencies.push(now - request.start);
            if now < deadline {
                *request = send_request(frame.request_id);
            } else {
                in_flight_count -= 1;
            }
        }
    }
    Ok(latencies)
}

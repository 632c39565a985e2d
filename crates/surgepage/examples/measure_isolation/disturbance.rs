//! What runs beside the measured reads.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use surgepage_archive::Archive;
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{ClusterConfig, PageId, Position};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::{GetPages, MAX_PAGES_PER_REQUEST};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{NodeId, ServerId};
use tokio::time::{interval, sleep, timeout};

use crate::neighbour::{BATCH_BYTES, Neighbour, SMALL_WRITE, TIMEOUT, WORKER};
use crate::reader;

const FILE: u128 = reader::FILE + 1;
const LARGE_FILE_PAGES: u32 = 1_000_000;
const SMALL_FILE_COUNT: u32 = 1_000_000;
const LARGE_BATCH_PAGES: u32 = 600_000;

/// The file that is rebuilt, scanned or in a snapshot is twice the default memory limit.
const IMAGE_COUNT: u32 = 65_536;

const HOLD_DURATION: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    /// Nothing, which shows the machine's own latency
    None,
    /// Drop a file of 1 million pages
    DropFile,
    /// Truncate such a file 1,000 times after it was dropped
    TruncateEmptyFile,
    /// Open 3,000 connections that read one page and then stay idle
    IdleConnections,
    /// Create 1 million files of one page
    SmallFiles,
    /// Create such files for 30 s, though their index would exceed the memory limit
    TooManyFiles,
    /// Append one batch of 20 MB that creates 600,000 pages
    LargeBatch,
    /// Open 8,000 connections that request 256 pages each and never read the replies
    StalledClients,
    /// Rebuild the second page server from the first
    Rebuild,
    /// Write a snapshot of every shard to the archive, beside 40 MB/s of log
    Snapshot,
    /// Scrub at the rate of a store of this size
    Scrub,
    /// Scan a file that does not fit in memory, at full speed
    Scan,
}

impl Disturbance {
    pub fn get_page_server_count(self) -> u32 {
        if self == Self::Rebuild { 2 } else { 1 }
    }

    /// The small files get a tenth of their size and 128 MiB, as a sized server would have.
    pub fn get_min_memory_limit(self) -> ByteSize {
        ByteSize::mib(if self == Self::SmallFiles { 910 } else { 0 })
    }

    pub fn edit_config(self, config: &mut ClusterConfig) {
        config.no_archive = self != Self::Snapshot;
        if let Some(archive) = &mut config.archive {
            archive.min_snapshot_distance = ByteSize::mb(640);
        }
        if self == Self::DropFile {
            // The dropped pages then also expire during the measurement.
            config.history = Duration::from_secs(5);
        }
    }

    pub async fn prepare(self, neighbour: &Neighbour<'_>) -> Result<()> {
        match self {
            Self::DropFile => create_pages(neighbour, LARGE_FILE_PAGES, BATCH_BYTES).await?,
            Self::TruncateEmptyFile => {
                create_pages(neighbour, LARGE_FILE_PAGES, BATCH_BYTES).await?;
                truncate_file(neighbour, 1).await?;
            }
            Self::Rebuild | Self::Snapshot | Self::Scan => {
                neighbour.append_images(FILE, 0..IMAGE_COUNT).await?;
            }
            Self::Scrub => {
                // A pass begins when the server starts.
                neighbour.cluster.stop(NodeId::PageServer(WORKER.server)).await?;
                neighbour.cluster.start_all()?;
            }
            _ => {}
        }
        Ok(neighbour.cluster.wait_until_ready(TIMEOUT).await?)
    }

    pub async fn run(self, neighbour: &Neighbour<'_>) -> Result<()> {
        match self {
            Self::None => Ok(()),
            Self::DropFile => truncate_file(neighbour, 1).await,
            Self::TruncateEmptyFile => truncate_file(neighbour, 1000).await,
            Self::IdleConnections => hold_connections(neighbour, 3000, 1).await,
            Self::SmallFiles => create_small_files(neighbour).await,
            Self::TooManyFiles => {
                let creation = create_small_files(neighbour);
                timeout(Duration::from_secs(30), creation).await.unwrap_or(Ok(()))
            }
            Self::LargeBatch => create_pages(neighbour, LARGE_BATCH_PAGES, usize::MAX).await,
            Self::StalledClients => hold_connections(neighbour, 8000, MAX_PAGES_PER_REQUEST).await,
            Self::Rebuild => {
                neighbour.cluster.wipe(NodeId::PageServer(ServerId(1)))?;
                neighbour.cluster.start_all()?;
                Ok(neighbour.cluster.wait_until_ready(TIMEOUT).await?)
            }
            Self::Snapshot => append_until_snapshot(neighbour).await,
            Self::Scrub => observe_scrub(neighbour).await,
            Self::Scan => neighbour.scan_images(FILE, IMAGE_COUNT, HOLD_DURATION).await,
        }
    }
}

async fn create_pages(
    neighbour: &Neighbour<'_>,
    page_count: u32,
    batch_bytes: usize,
) -> Result<()> {
    // The trailing zeros make each record 34 bytes, and do not change the page.
    let operation = Operation::Write { offset: 0, data: &[1, 0, 0, 0, 0, 0, 0, 0, 0] };
    let encode = |batch: &mut _, block| encode_record(batch, PageId::new(FILE, block), operation);
    let end = neighbour.append_records(0..page_count, batch_bytes, encode).await?;
    neighbour.check_small_page(PageId::new(FILE, page_count - 1), end, true).await
}

async fn truncate_file(neighbour: &Neighbour<'_>, repeat_count: u32) -> Result<()> {
    let page_id = PageId::new(FILE, 0);
    let encode = |batch: &mut _, _| encode_record(batch, page_id, Operation::Truncate);
    let end = neighbour.append_records(0..repeat_count, BATCH_BYTES, encode).await?;
    neighbour.check_small_page(page_id, end, false).await
}

async fn create_small_files(neighbour: &Neighbour<'_>) -> Result<()> {
    let get_page_id = |index: u32| PageId::new(FILE + u128::from(index), 0);
    let encode = |batch: &mut _, index| encode_record(batch, get_page_id(index), SMALL_WRITE);
    let end = neighbour.append_records(0..SMALL_FILE_COUNT, BATCH_BYTES / 16, encode).await?;
    neighbour.check_small_page(get_page_id(SMALL_FILE_COUNT - 1), end, true).await
}

/// Each connection requests `page_count` pages and reads nothing. One page fits in its socket.
async fn hold_connections(
    neighbour: &Neighbour<'_>,
    connection_count: usize,
    page_count: usize,
) -> Result<()> {
    let connections = neighbour.open_connections(connection_count).await?;
    let blocks = (0..).take(page_count);
    let page_ids: Vec<_> =
        blocks.map(|block| PageId::new(reader::FILE, block).to_bytes()).collect();
    let request = GetPages {
        position: neighbour.get_server_status().await?.workers[0].received,
        epoch: ANY_EPOCH,
        wait_timeout: Duration::ZERO,
        page_ids: &page_ids,
    };
    for connection in &connections {
        connection.sender.send(|output| request.encode(output, 0));
    }
    sleep(HOLD_DURATION).await;
    Ok(())
}

/// A snapshot is due once the log is as large as the data, and then proceeds at the log's rate.
async fn append_until_snapshot(neighbour: &Neighbour<'_>) -> Result<()> {
    const IMAGES_PER_TICK: u32 = 10;
    let config = neighbour.cluster.get_config();
    let archive = Archive::open(config).await?;
    let shards = ShardSet((0..config.shard_count).map(ShardId).collect());
    loop {
        let mut ticks = interval(Duration::from_millis(2));
        for _ in 0..1000 {
            ticks.tick().await;
            let first_block = fastrand::u32(..IMAGE_COUNT - IMAGES_PER_TICK);
            neighbour.append_images(FILE, first_block..first_block + IMAGES_PER_TICK).await?;
        }
        let starts = archive.find_replay_starts(&shards).await?.into_iter();
        if starts.filter(|(_, start)| *start > Position(0)).count() == shards.0.len() {
            return Ok(());
        }
    }
}

async fn observe_scrub(neighbour: &Neighbour<'_>) -> Result<()> {
    let initial_count = neighbour.get_server_status().await?.workers[0].pages_scrubbed;
    sleep(HOLD_DURATION).await;
    let page_count = neighbour.get_server_status().await?.workers[0].pages_scrubbed - initial_count;
    ensure!(page_count > 100, "the scrub read only {page_count} pages");
    Ok(())
}

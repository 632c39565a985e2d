//! The client that causes the disturbances. It checks every page that it reads.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, PAGE_SIZE, PageId, Position, Writer};
use surgepage_format::Page;
use surgepage_local_cluster::LocalCluster;
use surgepage_protocol::control::page_server::{GetServerStatus, ServerStatus};
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint};

/// The worker that serves the measured reads.
pub const WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };

pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const BATCH_BYTES: usize = 64 << 10;
const BATCHES_IN_FLIGHT: usize = 2;

const PAGES_PER_SCAN_REQUEST: u32 = 64;
const SCAN_REQUESTS_IN_FLIGHT: usize = 8;
const CONCURRENT_CONNECTS: usize = 32;

/// The smallest record that creates a page.
pub const SMALL_WRITE: Operation<'_> = Operation::Write { offset: 0, data: &[1] };

/// Returns the incompressible image that [`Neighbour::append_images`] gives `block`.
pub fn create_image(block: u32) -> Page {
    let mut image = [0; PAGE_SIZE];
    fastrand::Rng::with_seed(block.into()).fill(&mut image);
    image
}

pub struct Neighbour<'a> {
    pub cluster: &'a LocalCluster,
    pub client: Client,
    writer: Writer,
}

impl<'a> Neighbour<'a> {
    pub async fn connect(cluster: &'a LocalCluster) -> Result<Self> {
        let client = cluster.create_client()?.with_timeout(TIMEOUT);
        Ok(Self { cluster, writer: client.open_writer().await?, client })
    }

    pub async fn get_server_status(&self) -> Result<ServerStatus> {
        Ok(self.client.call_worker(WORKER, &GetServerStatus {}).await?)
    }

    /// Appends what `encode` writes for each of `indexes`, in batches of about `batch_bytes`.
    /// Returns the end of the last batch.
    pub async fn append_records<E: std::error::Error + Send + Sync + 'static>(
        &self,
        indexes: Range<u32>,
        batch_bytes: usize,
        encode: impl Fn(&mut Vec<u8>, u32) -> Result<(), E>,
    ) -> Result<Position> {
        let (mut batch, mut appends, mut end) = (Vec::new(), VecDeque::new(), Position(0));
        for index in indexes.clone() {
            encode(&mut batch, index)?;
            let is_last = index + 1 == indexes.end;
            if batch.len() >= batch_bytes || is_last {
                appends.push_back(self.writer.submit(std::mem::take(&mut batch), None).await?);
            }
            while (appends.len() >= BATCHES_IN_FLIGHT || is_last)
                && let Some(append) = appends.pop_front()
            {
                end = append.await?.end;
            }
        }
        Ok(end)
    }

    pub async fn append_images(&self, file: u128, blocks: Range<u32>) -> Result<Position> {
        self.append_records(blocks, BATCH_BYTES, |batch, block| {
            encode_record(batch, PageId::new(file, block), Operation::Image(&create_image(block)))
        })
        .await
    }

    /// Checks that the page has had one [`SMALL_WRITE`] if it `is_present`, and is absent otherwise.
    pub async fn check_small_page(
        &self,
        page_id: PageId,
        position: Position,
        is_present: bool,
    ) -> Result<()> {
        while self.get_server_status().await?.workers[0].received < position {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let image: Page = std::array::from_fn(|offset| (offset == 0).into());
        let page = self.client.get_page(page_id, position).await?;
        let expected = is_present.then_some(&image[..]);
        ensure!(page.as_deref() == expected, "page {page_id} is wrong at position {position}");
        Ok(())
    }

    /// Reads the first `page_count` images of `file` at full speed, repeatedly, for `duration`.
    pub async fn scan_images(&self, file: u128, page_count: u32, duration: Duration) -> Result<()> {
        let start_time = Instant::now();
        while start_time.elapsed() < duration {
            let position = self.get_server_status().await?.workers[0].received;
            let read_range = async |first_block| {
                let blocks = first_block..page_count.min(first_block + PAGES_PER_SCAN_REQUEST);
                let page_ids: Vec<_> = blocks.map(|block| PageId::new(file, block)).collect();
                let pages = self.client.get_pages(&page_ids, position).await?;
                for (page_id, page) in page_ids.iter().zip(pages) {
                    let is_right = page.as_deref() == Some(&create_image(page_id.block));
                    ensure!(is_right, "page {page_id} is wrong at position {position}");
                }
                Ok(())
            };
            stream::iter((0..page_count).step_by(PAGES_PER_SCAN_REQUEST as usize))
                .map(read_range)
                .buffer_unordered(SCAN_REQUESTS_IN_FLIGHT)
                .try_collect::<()>()
                .await?;
        }
        Ok(())
    }

    pub async fn open_connections(&self, connection_count: usize) -> Result<Vec<Connection>> {
        let config = self.cluster.get_config();
        let connector = Connector::new(config)?;
        let connections = stream::iter(0..connection_count)
            .map(|_| connector.connect(&config.page_servers[0].address, Endpoint::Worker(WORKER)));
        Ok(connections.buffer_unordered(CONCURRENT_CONNECTS).try_collect().await?)
    }
}

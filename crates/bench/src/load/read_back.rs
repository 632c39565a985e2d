//! Reads every page back from every copy at the end of a run.
//!
//! The client library prefers one copy of each shard and hides the failure of either, so this
//! module talks to each worker directly.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use surgepage_client::{Client, ServiceError};
use surgepage_format::{PageId, Position};
use surgepage_protocol::WorkerId;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::shard::{STRIPE_PAGES, ShardMap};
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};
use tokio::time::{sleep, timeout};

use super::{LoadThread, ReadRequest, select_part};
use crate::error::{IoContext, Result};

const STRIPES_PER_REQUEST: usize = 4;
const CONCURRENT_WORKERS: usize = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a copy may keep returning errors before it counts as unreadable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Reads this thread's share of blocks `0..block_count`. Returns the error of each unreadable copy.
pub(crate) async fn read_all_copies(
    thread: &Rc<LoadThread>,
    block_count: u32,
    position: Position,
) -> Result<BTreeMap<WorkerId, String>> {
    let run = &thread.run;
    let client = run.create_client()?;
    let shard_map = client.get_shard_map().await?;
    let stripes = (0..block_count).step_by(STRIPE_PAGES as usize);
    let mut stripes_by_worker: BTreeMap<WorkerId, Vec<u32>> = BTreeMap::new();
    for stripe in
        select_part(stripes.filter(|block| run.machine.contains_block(*block)), thread.thread)
    {
        for worker in &shard_map.get_copies(run.get_page_id(stripe)).serving {
            stripes_by_worker.entry(*worker).or_default().push(stripe);
        }
    }
    // Each machine starts at a different worker.
    let mut assignments = Vec::from_iter(stripes_by_worker);
    let first_index = assignments.len() * run.machine.index as usize / run.machine.count as usize;
    assignments.rotate_left(first_index);
    let connector = Connector::new(&run.config).name_operation("create a connector")?;
    let reader = &CopyReader { thread, client, connector, shard_map, position };
    Ok(stream::iter(assignments)
        .map(async |(worker, stripes)| {
            Some((worker, reader.read_copy(worker, &stripes).await.err()?))
        })
        .buffer_unordered(CONCURRENT_WORKERS)
        .filter_map(std::future::ready)
        .collect()
        .await)
}

struct CopyReader<'a> {
    thread: &'a LoadThread,
    client: Client,
    connector: Connector,
    shard_map: ShardMap,
    position: Position,
}

impl CopyReader<'_> {
    /// Reads `stripes` from `worker`. After a failure, it reads the remainder from any copy.
    async fn read_copy(&self, worker: WorkerId, stripes: &[u32]) -> Result<(), String> {
        let (mut connection, mut result) = (None, Ok(()));
        for stripes in stripes.chunks(STRIPES_PER_REQUEST) {
            let blocks = stripes.iter().flat_map(|first| *first..=first + (STRIPE_PAGES - 1));
            let page_ids: Vec<PageId> =
                blocks.map(|block| self.thread.run.get_page_id(block)).collect();
            if result.is_ok() {
                result = self.read_with_retries(worker, &mut connection, &page_ids).await;
            }
            if result.is_err() {
                // The checker counts the records of pages that stay unread as lost.
                let Ok(pages) = self.client.get_pages(&page_ids, self.position).await else {
                    break;
                };
                for (page_id, page) in page_ids.iter().zip(pages) {
                    self.record_page(*page_id, &page.unwrap_or_default());
                }
            }
        }
        result
    }

    async fn read_with_retries(
        &self,
        worker: WorkerId,
        connection: &mut Option<Connection>,
        page_ids: &[PageId],
    ) -> Result<(), String> {
        let mut unread_pages: Vec<Option<PageId>> = page_ids.iter().copied().map(Some).collect();
        let mut first_failure = None;
        loop {
            let request = self.request_pages(worker, connection, &mut unread_pages);
            let message = match timeout(REQUEST_TIMEOUT, request).await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(error)) => error.to_string(),
                Err(_) => return Err(format!("no reply within {REQUEST_TIMEOUT:?}")),
            };
            if first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT {
                return Err(message);
            }
            unread_pages.retain(Option::is_some);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Sends one request, and clears the entry of each page that arrives. `idle_connection` is left
    /// empty unless every page was answered.
    async fn request_pages(
        &self,
        worker: WorkerId,
        idle_connection: &mut Option<Connection>,
        unread_pages: &mut [Option<PageId>],
    ) -> Result<(), TransportError> {
        let mut connection = match idle_connection.take() {
            Some(connection) => connection,
            None => {
                let server = self.shard_map.find_server(worker.server);
                let address = server.map_or("", |server| &server.address);
                self.connector.connect(address, Endpoint::Worker(worker)).await?
            }
        };
        let page_ids: Vec<_> = unread_pages.iter().flatten().map(|id| id.to_bytes()).collect();
        let request = GetPages {
            position: self.position,
            epoch: self.shard_map.epoch,
            wait_timeout: RETRY_TIMEOUT,
            page_ids: &page_ids,
        };
        connection.sender.send(|output| request.encode(output, 0));
        let mut result = Ok(());
        for _ in &page_ids {
            let frame = connection.reader.read_frame().await?;
            match (frame.kind, unread_pages.get_mut(usize::from(frame.item_index))) {
                (FrameKind::Page, Some(entry @ &mut Some(page_id))) => {
                    self.record_page(page_id, &frame.body);
                    *entry = None;
                }
                (_, Some(_)) => result = Err(frame.parse_json::<ServiceError>()?.into()),
                (_, None) => return Err(frame.parse_json::<ServiceError>()?.into()),
            }
        }
        *idle_connection = Some(connection);
        result
    }

    fn record_page(&self, page_id: PageId, page: &[u8]) {
        let client = self.thread.run.workload.clients;
        let request = ReadRequest {
            client,
            block: self.thread.run.get_block(page_id),
            position: self.position,
            sent_at: None,
        };
        self.thread.record_read(request, Ok(page));
    }
}

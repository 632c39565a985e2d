//! Asks the workers which pages of the leader's oversized batches they have already.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::time::{Duration, Instant};

use surgepage_format::PageId;
use surgepage_log::{OversizedBatch, Replica};
use surgepage_protocol::control::page_server::FindIndexedPages;
use surgepage_protocol::shard::{ShardId, ShardMap};
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_transport::{Endpoint, TransportError};
use tokio::time::{sleep, timeout};

use crate::LogHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Measures each batch again and again until it has an outcome, for at most half of the time.
pub(crate) async fn measure_oversized_batches(handle: LogHandle) {
    loop {
        let start_time = Instant::now();
        for batch in handle.inspect_replica(Replica::list_oversized_batches) {
            let index_bytes = measure_batch(&handle, batch.clone()).await;
            handle.step_replica(|driver| driver.replica.set_batch_index_bytes(&batch, index_bytes));
        }
        sleep(POLL_INTERVAL.max(start_time.elapsed())).await;
    }
}

/// Returns the index memory that `batch` adds, unless no copy of one of its shards answers.
async fn measure_batch(handle: &LogHandle, batch: OversizedBatch) -> Option<u64> {
    let map = handle.load_shard_map().await.ok()?;
    let group_pages = {
        let (batch, map) = (batch.clone(), map.clone());
        handle.run_blocking(move |node| group_by_copies(&map, batch.list_pages(&*node.format)))
    };
    let (mut indexed_pages, mut failed_workers) = (Vec::new(), BTreeSet::new());
    for (copies, page_ids) in group_pages.await {
        loop {
            let worker = *copies.iter().find(|worker| !failed_workers.contains(*worker))?;
            match find_indexed_pages(handle, &map, worker, &page_ids).await {
                Ok(pages) => break indexed_pages.extend(pages),
                Err(error) => {
                    tracing::debug!(%worker, %error, "cannot look up the pages of a batch");
                    failed_workers.insert(worker);
                }
            }
        }
    }
    let index_bytes = handle.run_blocking(move |node| {
        batch.measure_index_bytes(
            &*node.format,
            &BTreeSet::from_iter(indexed_pages),
            (&*map).into(),
        )
    });
    Some(index_bytes.await)
}

/// Returns `page_ids` by the serving copies of their shards.
fn group_by_copies(
    map: &ShardMap,
    page_ids: BTreeSet<PageId>,
) -> BTreeMap<Vec<WorkerId>, Vec<PageId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for page_id in page_ids {
        let shard = ShardId::for_page(page_id, map.shards.len() as u32);
        groups.entry(map.shards[shard.0 as usize].serving.clone()).or_default().push(page_id);
    }
    groups
}

/// Returns those of `page_ids` that `worker` has.
async fn find_indexed_pages(
    handle: &LogHandle,
    map: &ShardMap,
    worker: WorkerId,
    page_ids: &[PageId],
) -> Result<Vec<PageId>, TransportError> {
    let server = (map.find_server(worker.server))
        .ok_or_else(|| ServiceError::invalid(format!("the shard map has no {worker}")))?;
    let connect = handle.0.connector.connect(&server.address, Endpoint::Worker(worker));
    let mut connection =
        timeout(REQUEST_TIMEOUT, connect).await.map_err(ServiceError::unavailable)??;
    let mut indexed_pages = Vec::new();
    for page_ids in page_ids.chunks(FindIndexedPages::MAX_PAGE_COUNT) {
        let request = FindIndexedPages { page_ids: page_ids.to_vec() };
        let reply = timeout(REQUEST_TIMEOUT, connection.call(&request)).await;
        let flags = reply.map_err(ServiceError::unavailable)??;
        indexed_pages
            .extend(zip(page_ids, flags).filter_map(|(id, is_indexed)| is_indexed.then_some(*id)));
    }
    Ok(indexed_pages)
}

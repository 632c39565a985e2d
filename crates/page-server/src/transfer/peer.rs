//! Lists and copies the pages of another worker, at background priority there.

use std::time::Duration;

use surgepage_format::PageId;
use surgepage_protocol::control::log::SavedPosition;
use surgepage_protocol::control::page_server::{ListPages, PageList, StartStoreComparison};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::page_listing::PageListing;
use surgepage_protocol::shard::{ShardId, ShardMap};
use surgepage_protocol::{DecodeError, Epoch, ServiceError, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};
use surgepage_worker::IntervalId;

use super::TransferError;
use super::recent_position::RecentPosition;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) const PAGES_PER_READ: usize = 64;

/// A connection with one request at a time. It is unusable after an error.
pub(crate) struct Peer(Connection);

async fn run_with_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, TransportError>>,
) -> Result<T, TransferError> {
    Ok(tokio::time::timeout(timeout, request)
        .await
        .map_err(|_| TransferError::Timeout(timeout))??)
}

impl Peer {
    pub async fn connect(
        connector: &Connector,
        map: &ShardMap,
        id: WorkerId,
    ) -> Result<Self, TransferError> {
        run_with_timeout(CONNECT_TIMEOUT, async {
            let server = (map.find_server(id.server))
                .ok_or_else(|| ServiceError::invalid(format!("the shard map has no {id}")))?;
            connector.connect(&server.address, Endpoint::Worker(id)).await.map(Self)
        })
        .await
    }

    /// Makes an unconfirmed store readable on this connection. Its pages must not be stored.
    pub async fn start_comparison(&mut self) -> Result<(), TransferError> {
        run_with_timeout(REQUEST_TIMEOUT, self.0.call(&StartStoreComparison {})).await
    }

    pub(super) async fn list_pages(
        &mut self,
        request: &ListPages,
    ) -> Result<PageList, TransferError> {
        run_with_timeout(REQUEST_TIMEOUT, self.0.call(request)).await
    }

    /// Returns every page of `shard` that may exist at a retained position.
    pub(super) async fn list_shard(
        &mut self,
        recent: &RecentPosition<'_>,
        shard: ShardId,
    ) -> Result<Vec<PageId>, TransferError> {
        let (mut listing, mut page_ids) = (PageListing::default(), Vec::new());
        while let Some(cursor) = listing.get_next_cursor() {
            let SavedPosition { position, epoch } = recent.get_position().await?;
            let part = self.list_pages(&ListPages { shard, position, epoch, cursor }).await?;
            page_ids.extend(listing.add_part(part));
        }
        Ok(page_ids)
    }

    /// Returns the reply for the interval of each of `page_ids` that ends at `saved`.
    pub async fn read_pages(
        &mut self,
        page_ids: &[PageId],
        saved: &SavedPosition,
    ) -> Result<Vec<Result<PageInterval, ServiceError>>, TransferError> {
        let ids = page_ids.iter().map(|&page_id| IntervalId { page_id, end: saved.position });
        self.copy_intervals(&Vec::from_iter(ids), saved.epoch).await
    }

    /// Returns the reply for each of `ids`.
    pub async fn copy_intervals(
        &mut self,
        ids: &[IntervalId],
        epoch: Epoch,
    ) -> Result<Vec<Result<PageInterval, ServiceError>>, TransferError> {
        self.0.sender.send(|output| {
            for (request_id, id) in (0..).zip(ids) {
                let page_ids = &[id.page_id.to_bytes()];
                let request =
                    GetPages { position: id.end, epoch, wait_timeout: REQUEST_TIMEOUT, page_ids };
                request.encode_as(FrameKind::CopyHistory, output, request_id);
            }
        });
        let mut replies = vec![None; ids.len()];
        for _ in ids {
            // Each reply has its own timeout, so that a slow link or disk fails no request.
            run_with_timeout(REQUEST_TIMEOUT, async {
                let frame = self.0.reader.read_frame().await?;
                let index = frame.request_id as usize;
                let reply = (replies.get_mut(index).filter(|reply| reply.is_none()))
                    .ok_or_else(|| DecodeError(format!("request {index} expects no reply")))?;
                *reply = Some(match frame.kind {
                    FrameKind::Page => Ok(PageInterval::decode(&frame.body, ids[index].end)?),
                    _ => Err(frame.parse_json()?),
                });
                Ok(())
            })
            .await?;
        }
        Ok(replies.into_iter().flatten().collect())
    }
}

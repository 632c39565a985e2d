//! Lists and copies the pages of another worker, at background priority there.

use std::time::Duration;

use surgepage_archive::StoredPage;
use surgepage_format::{PageId, Position};
use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::{GetPages, REDO_FAILURE_BODY};
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::{ShardId, ShardMap};
use surgepage_protocol::{DecodeError, ServiceError, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};

use super::TransferError;
use super::target::IntervalId;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) const PAGES_PER_REQUEST: usize = 32;

/// Returns the workers other than `own_id` that should have `shard`.
pub(crate) fn list_peers(
    map: &ShardMap,
    shard: ShardId,
    own_id: WorkerId,
) -> impl Iterator<Item = WorkerId> {
    let copies = &map.shards[shard.0 as usize];
    copies.serving.iter().chain(&copies.leaving).copied().filter(move |id| *id != own_id)
}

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

    /// Returns the next part of a list that includes every page of `shard` at `position`.
    pub async fn list_pages(
        &mut self,
        shard: ShardId,
        position: Position,
        epoch: u64,
        cursor: u32,
    ) -> Result<PageList, TransferError> {
        run_with_timeout(
            REQUEST_TIMEOUT,
            self.0.call(&ListPages { shard, position, epoch, cursor }),
        )
        .await
    }

    /// Returns the reply for each of `ids`.
    pub async fn copy_intervals(
        &mut self,
        ids: &[IntervalId],
        epoch: u64,
    ) -> Result<Vec<Result<PageInterval, ServiceError>>, TransferError> {
        self.0.sender.send(|output| {
            for (request_id, id) in (0..).zip(ids) {
                let page_ids = &[id.page_id.to_bytes()];
                let request =
                    GetPages { position: id.end, epoch, wait_timeout: REQUEST_TIMEOUT, page_ids };
                request.encode_as(FrameKind::CopyHistory, output, request_id);
            }
        });
        run_with_timeout(REQUEST_TIMEOUT, async {
            let mut replies = vec![None; ids.len()];
            for _ in ids {
                let frame = self.0.reader.read_frame().await?;
                let index = frame.request_id as usize;
                let reply = (replies.get_mut(index).filter(|reply| reply.is_none()))
                    .ok_or_else(|| DecodeError(format!("request {index} expects no reply")))?;
                *reply = Some(match frame.kind {
                    FrameKind::Page => Ok(PageInterval::decode(&frame.body, ids[index].end)?),
                    _ => Err(frame.parse_json()?),
                });
            }
            Ok(replies.into_iter().flatten().collect())
        })
        .await
    }

    /// Returns those of at most 256 `page_ids` that exist at `position`, in id order.
    pub async fn copy_pages(
        &mut self,
        page_ids: &[PageId],
        position: Position,
    ) -> Result<Vec<StoredPage>, TransferError> {
        let encoded_ids: Vec<_> = page_ids.iter().map(|page_id| page_id.to_bytes()).collect();
        let request = GetPages {
            position,
            epoch: ANY_EPOCH,
            wait_timeout: REQUEST_TIMEOUT,
            page_ids: &encoded_ids,
        };
        self.0.sender.send(|output| request.encode_as(FrameKind::CopyPages, output, 0));
        let mut is_answered = vec![false; page_ids.len()];
        run_with_timeout(REQUEST_TIMEOUT, async {
            let mut pages = Vec::with_capacity(page_ids.len());
            for _ in page_ids {
                let frame = self.0.reader.read_frame().await?;
                if frame.kind != FrameKind::Page {
                    return Err(frame.parse_json::<ServiceError>()?.into());
                }
                let index = usize::from(frame.item_index);
                let to_error = || DecodeError(format!("the reply for item {index} is invalid"));
                *is_answered.get_mut(index).filter(|flag| !**flag).ok_or_else(to_error)? = true;
                let image = match &frame.body[..] {
                    [] => continue,
                    REDO_FAILURE_BODY => None,
                    body => Some(body.to_vec().try_into().map_err(|_| to_error())?),
                };
                pages.push(StoredPage { page_id: page_ids[index], image });
            }
            pages.sort_by_key(|page| page.page_id);
            Ok(pages)
        })
        .await
    }
}

//! A client's request for data at a position: pages, a file's size or a list of pages.

use std::time::Instant;

use smallvec::SmallVec;
use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::control::page_server::{GetFileSize, ListPages};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{DecodeError, Epoch};
use surgepage_store::ReadKind;

use crate::lookahead::Lookahead;

/// A request that has not been started completely.
pub(crate) struct Request {
    pub id: u64,
    pub position: Position,
    /// Where the store reads: `position`, or an earlier one at which the pages are the same.
    pub store_position: Position,
    /// The epoch of the log that `position` belongs to.
    pub epoch: Epoch,
    pub target: Target,
    /// Whether each page frame ends with the position of its last change.
    pub needs_last_change: bool,
    pub arrival_time: Instant,
    /// When the position was received.
    pub ready_time: Instant,
}

pub(crate) enum Target {
    Pages { page_ids: SmallVec<[PageId; 1]>, started_count: u16, kind: ReadKind },
    Metadata(MetadataQuery),
}

#[derive(Clone, Copy)]
pub(crate) enum MetadataQuery {
    FileSize { file: FileId, shard_map_version: u64 },
    PageList { shard: ShardId, cursor: u32 },
}

impl Request {
    #[inline]
    fn new(id: u64, position: Position, epoch: Epoch, target: Target, now: Instant) -> Self {
        Self {
            id,
            position,
            store_position: position,
            epoch,
            target,
            needs_last_change: false,
            arrival_time: now,
            ready_time: now,
        }
    }

    #[inline]
    pub fn for_pages(id: u64, message: &GetPages, kind: ReadKind, now: Instant) -> Self {
        let GetPages { position, epoch, page_ids, .. } = *message;
        let page_ids = match page_ids {
            [page_id] => SmallVec::from_buf([PageId::from_bytes(page_id)]),
            _ => page_ids.iter().map(PageId::from_bytes).collect(),
        };
        let target = Target::Pages { page_ids, started_count: 0, kind };
        Self::new(id, position, epoch, target, now)
    }

    /// Returns the request of `call`, if its method is a metadata query.
    pub fn for_metadata(
        id: u64,
        call: &ControlCall,
        now: Instant,
    ) -> Result<Option<Self>, DecodeError> {
        let (position, epoch, query) = match call.method.as_str() {
            GetFileSize::METHOD => {
                let GetFileSize { file, position, epoch, shard_map_version } =
                    call.parse_params()?;
                (position, epoch, MetadataQuery::FileSize { file, shard_map_version })
            }
            ListPages::METHOD => {
                let ListPages { shard, position, epoch, cursor } = call.parse_params()?;
                (position, epoch, MetadataQuery::PageList { shard, cursor })
            }
            _ => return Ok(None),
        };
        let target = Target::Metadata(query);
        Ok(Some(Self::new(id, position, epoch, target, now)))
    }

    /// Returns whether it is an application's, and not part of a copy.
    pub fn is_from_client(&self) -> bool {
        matches!(
            self.target,
            Target::Pages { kind: ReadKind::Client, .. }
                | Target::Metadata(MetadataQuery::FileSize { .. })
        )
    }

    pub fn is_query(&self) -> bool {
        matches!(self.target, Target::Metadata(_))
    }

    /// Returns the request's weight in the queues' limits. A metadata query counts as one page.
    pub fn get_page_count(&self) -> usize {
        match &self.target {
            Target::Pages { page_ids, .. } => page_ids.len(),
            Target::Metadata(_) => 1,
        }
    }

    /// Returns whether the answer is the same at the received position.
    pub fn is_unaffected_by(&self, lookahead: &Lookahead) -> bool {
        matches!(self.target, Target::Pages { kind: ReadKind::Client, .. })
            && self.position <= lookahead.end
            && !self.get_unstarted_pages().iter().any(|page_id| lookahead.may_change_page(*page_id))
    }

    pub fn get_unstarted_pages(&self) -> &[PageId] {
        match &self.target {
            Target::Pages { page_ids, started_count, .. } => {
                &page_ids[usize::from(*started_count)..]
            }
            Target::Metadata(_) => &[],
        }
    }
}

//! Reads whose replies say since when a page is unchanged.

use bytes::Bytes;
use surgepage_format::{PageId, Position};
use surgepage_protocol::frame::FrameKind;

use super::{Read, ReadOptions};
use crate::{Client, ClientError};

/// A page at the position of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageVersion {
    /// The page, or `None` if it is unwritten or truncated.
    pub page: Option<Bytes>,
    /// The page is the same from here to the position of the read. It is the position of the page's
    /// last record, or a later one if the page server has forgotten that.
    pub last_change: Position,
}

impl Client {
    /// Like [`Self::get_pages`], but also returns when each page last changed.
    pub async fn get_page_versions(
        &self,
        page_ids: &[PageId],
        position: Position,
    ) -> Result<Vec<PageVersion>, ClientError> {
        match &self.cache {
            Some(cache) => cache.read_pages(self, page_ids, position, ReadOptions::default()).await,
            None => self.fetch_page_versions(page_ids, position, ReadOptions::default()).await,
        }
    }

    /// Reads from the page servers.
    pub(crate) async fn fetch_page_versions(
        &self,
        page_ids: &[PageId],
        position: Position,
        options: ReadOptions,
    ) -> Result<Vec<PageVersion>, ClientError> {
        let mut read = Read::new(self, position, page_ids.len(), options);
        read.request_kind = FrameKind::GetPageVersions;
        let slots = read.run_in_one_epoch(|| read.fetch_slots(page_ids)).await?;
        let versions = slots.into_iter().map(|slot| PageVersion {
            last_change: slot.find_last_change().unwrap_or(position),
            page: slot.into_page(),
        });
        Ok(versions.collect())
    }
}

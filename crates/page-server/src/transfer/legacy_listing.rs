//! Lists a shard of a worker of an earlier release, whose cursors are indexes into its stripe table.
//!
//! A reload of the shard renumbers that table, so a list that spans one can skip pages. A reload
//! follows a restart, which ends the connection, or a move, which changes the worker's shard map.

use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::page_listing::PageListing;

use super::TransferError;

/// Every cursor that keeps its meaning across a reload is at least this.
const MIN_STABLE_CURSOR: u32 = 1 << 31;

/// One connection to a worker.
pub(super) trait ListSource {
    async fn request_part(&mut self, request: &ListPages) -> Result<PageList, TransferError>;

    /// Returns the version of the shard map that the worker follows.
    async fn request_map_version(&mut self, request: &ListPages) -> Result<u64, TransferError>;
}

/// Returns the part of `request`, or the whole list if the next cursor would be a stripe index.
pub(super) async fn list_pages(
    source: &mut impl ListSource,
    request: &ListPages,
) -> Result<PageList, TransferError> {
    let part = source.request_part(request).await?;
    if part.next_cursor.is_none_or(|cursor| cursor >= MIN_STABLE_CURSOR) {
        return Ok(part);
    }
    loop {
        let map_version = source.request_map_version(request).await?;
        let (mut listing, mut list) = (PageListing::default(), PageList::default());
        while let Some(cursor) = listing.get_next_cursor() {
            let part = source.request_part(&ListPages { cursor, ..*request }).await?;
            list.stripes.extend(&part.stripes);
            list.oldest_readable = list.oldest_readable.max(part.oldest_readable);
            listing.add_part(part);
        }
        if source.request_map_version(request).await? == map_version {
            return Ok(list);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use surgepage_format::{PageId, Position};
    use surgepage_protocol::control::page_server::StripePages;
    use surgepage_protocol::shard::ShardId;

    use super::*;

    /// A worker with the files 1 and 2, and one stripe in each part.
    struct MovingSource {
        /// How often the shard has yet to move away and back, each time before a list's second part.
        remaining_move_count: u64,
    }

    impl ListSource for MovingSource {
        async fn request_part(&mut self, request: &ListPages) -> Result<PageList, TransferError> {
            // A move leaves file 1 at the second index, and file 2 before it.
            let is_moved = request.cursor > 0 && self.remaining_move_count > 0;
            self.remaining_move_count -= u64::from(is_moved);
            let file = if request.cursor == 0 || is_moved { 1 } else { 2 };
            let stripes = vec![StripePages { first_page: PageId::new(file, 0), page_mask: 1 }];
            let next_cursor = (request.cursor == 0).then_some(1);
            Ok(PageList { stripes, next_cursor, ..PageList::default() })
        }

        async fn request_map_version(&mut self, _: &ListPages) -> Result<u64, TransferError> {
            Ok(100 - self.remaining_move_count)
        }
    }

    #[test]
    fn list_is_complete_however_often_the_source_reloads_the_shard() {
        for remaining_move_count in 0..6 {
            let mut source = MovingSource { remaining_move_count };
            let (mut listing, mut page_ids) = (PageListing::default(), Vec::new());
            while let Some(cursor) = listing.get_next_cursor() {
                let request =
                    ListPages { shard: ShardId(0), position: Position(0), epoch: 0, cursor };
                let part = list_pages(&mut source, &request).now_or_never().unwrap().unwrap();
                page_ids.extend(listing.add_part(part));
            }
            assert_eq!(page_ids, [1, 2].map(|file| PageId::new(file, 0)));
        }
    }
}

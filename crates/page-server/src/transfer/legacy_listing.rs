//! Lists a shard of a worker of an earlier release, whose cursors are indexes into its stripe table.
//!
//! A reload of the shard renumbers that table, so a list that spans one can skip pages. A reload
//! follows a restart, which ends the connection, or a move, which changes the worker's shard map.

use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::page_listing::PageListing;
use surgepage_transport::TransportError;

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
/// If that list outlasts the retention of `request.position`, it continues at `get_saved_position`.
pub(super) async fn list_pages(
    source: &mut impl ListSource,
    request: &ListPages,
    get_saved_position: impl AsyncFn() -> Result<Position, TransferError>,
) -> Result<PageList, TransferError> {
    let part = source.request_part(request).await?;
    if part.next_cursor.is_none_or(|cursor| cursor >= MIN_STABLE_CURSOR) {
        return Ok(part);
    }
    let mut request = *request;
    loop {
        let map_version = source.request_map_version(&request).await?;
        let (mut listing, mut list) = (PageListing::default(), PageList::default());
        while let Some(cursor) = listing.get_next_cursor() {
            request.cursor = cursor;
            let part = match source.request_part(&request).await {
                Err(TransferError::Peer(TransportError::Service(ServiceError::TooOld {
                    ..
                }))) => {
                    request.position = get_saved_position().await?;
                    source.request_part(&request).await?
                }
                result => result?,
            };
            list.stripes.extend(&part.stripes);
            list.oldest_readable = list.oldest_readable.max(part.oldest_readable);
            listing.add_part(part);
        }
        if source.request_map_version(&request).await? == map_version {
            return Ok(list);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use futures_util::FutureExt;
    use surgepage_format::PageId;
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

    /// A worker that reloads the shard behind a trimmed log, which changes no shard map.
    struct RebuiltSource(MovingSource);

    impl ListSource for RebuiltSource {
        async fn request_part(&mut self, request: &ListPages) -> Result<PageList, TransferError> {
            self.0.request_part(request).await
        }

        async fn request_map_version(&mut self, _: &ListPages) -> Result<u64, TransferError> {
            Ok(1)
        }
    }

    /// A worker with the files 0 to 9, and one stripe in each part. Each request advances the log.
    struct ExpiringSource<'a> {
        log_end: &'a Cell<u64>,
    }

    impl ListSource for ExpiringSource<'_> {
        async fn request_part(&mut self, request: &ListPages) -> Result<PageList, TransferError> {
            self.log_end.set(self.log_end.get() + 1);
            let oldest_readable = Position(self.log_end.get().saturating_sub(3));
            if request.position < oldest_readable {
                let error = ServiceError::TooOld { requested: request.position, oldest_readable };
                return Err(TransferError::Peer(error.into()));
            }
            let first_page = PageId::new(u128::from(request.cursor), 0);
            let stripes = vec![StripePages { first_page, page_mask: 1 }];
            let next_cursor = (request.cursor < 9).then_some(request.cursor + 1);
            Ok(PageList { stripes, next_cursor, oldest_readable })
        }

        async fn request_map_version(&mut self, _: &ListPages) -> Result<u64, TransferError> {
            Ok(1)
        }
    }

    #[test]
    fn list_continues_after_its_position_has_expired() {
        let log_end = &Cell::new(0);
        let request = ListPages { shard: ShardId(0), position: Position(0), epoch: 0, cursor: 0 };
        let get_saved_position = async || Ok(Position(log_end.get()));
        let result = list_pages(&mut ExpiringSource { log_end }, &request, get_saved_position)
            .now_or_never();
        let list = result.unwrap().unwrap();
        let expected_ids = BTreeSet::from_iter((0..10).map(|file| PageId::new(file, 0)));
        assert_eq!(BTreeSet::from_iter(list.iter_pages()), expected_ids);
        assert_eq!(list.oldest_readable, Position(log_end.get() - 3));
    }

    #[test]
    #[should_panic(expected = "known issue: a list that spans two rebuilds skips pages")]
    fn list_is_complete_although_the_source_is_rebuilt_twice_without_a_restart() {
        let mut source = RebuiltSource(MovingSource { remaining_move_count: 2 });
        let request = ListPages { shard: ShardId(0), position: Position(0), epoch: 0, cursor: 0 };
        let result = list_pages(&mut source, &request, async || unreachable!()).now_or_never();
        let page_ids = BTreeSet::from_iter(result.unwrap().unwrap().iter_pages());
        assert!(page_ids.contains(&PageId::new(1, 0)));
        assert!(
            page_ids.contains(&PageId::new(2, 0)),
            "known issue: a list that spans two rebuilds skips pages"
        );
    }

    #[test]
    fn list_is_complete_however_often_the_source_reloads_the_shard() {
        for remaining_move_count in 0..6 {
            let mut source = MovingSource { remaining_move_count };
            let (mut listing, mut page_ids) = (PageListing::default(), Vec::new());
            while let Some(cursor) = listing.get_next_cursor() {
                let request =
                    ListPages { shard: ShardId(0), position: Position(0), epoch: 0, cursor };
                let part = list_pages(&mut source, &request, async || unreachable!())
                    .now_or_never()
                    .unwrap()
                    .unwrap();
                page_ids.extend(listing.add_part(part));
            }
            assert_eq!(page_ids, [1, 2].map(|file| PageId::new(file, 0)));
        }
    }
}

//! Following the ids of the changed pages.

use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::page_changes::PageChanges;
use surgepage_protocol::records::RecordsFrame;

use crate::{Client, ClientError, SavedRange, Subscription};

/// A stream of the pages that the saved log changes, without a gap or a repetition.
pub struct PageChangeSubscription(Subscription);

impl Client {
    /// Follows the changes after `start`. Clients forward them to each other, as
    /// [`Subscription::through_peers`] describes, so this must be called inside a runtime.
    pub fn subscribe_page_changes(&self, start: Position) -> PageChangeSubscription {
        PageChangeSubscription(Subscription::new(self, build_request(start)).through_peers())
    }
}

impl PageChangeSubscription {
    /// Waits until the log advances, for as long as it is idle. It is cancel-safe.
    pub async fn read_changes(&mut self) -> Result<PageChanges, ClientError> {
        loop {
            let range = self.0.read_range().await?;
            if range.header.end > range.header.start {
                return decode_changes(&range);
            }
        }
    }
}

pub(crate) fn build_request(start: Position) -> Subscribe {
    Subscribe { start, page_ids_only: true, ..Subscribe::default() }
}

pub(crate) fn decode_changes(range: &SavedRange) -> Result<PageChanges, ClientError> {
    let frame = RecordsFrame { header: range.header, entries: &range.entries };
    Ok(PageChanges::decode(frame).map_err(ServiceError::from)?)
}

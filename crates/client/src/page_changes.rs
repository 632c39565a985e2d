//! Following the ids of the changed pages.

use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::page_changes::PageChanges;
use surgepage_protocol::records::RecordsFrame;

use crate::{Client, ClientError, SavedRange, Subscription};

/// A stream of the pages that the saved log changes, without a gap or a repetition.
pub struct PageChangeSubscription {
    source: Subscription,
    /// Why a range that `source` has passed cannot be decoded. A later range would leave a gap.
    decode_error: Option<ClientError>,
}

impl Client {
    /// Follows the changes after `start`. Clients forward them to each other, as
    /// [`Subscription::through_peers`] describes, so this must be called inside a runtime.
    pub fn subscribe_page_changes(&self, start: Position) -> PageChangeSubscription {
        let source = Subscription::new(self, build_request(start)).through_peers();
        PageChangeSubscription { source, decode_error: None }
    }
}

impl PageChangeSubscription {
    /// Waits until the log advances, for as long as it is idle. It is cancel-safe.
    pub async fn read_changes(&mut self) -> Result<PageChanges, ClientError> {
        loop {
            self.decode_error.clone().map_or(Ok(()), Err)?;
            let range = self.source.read_range().await?;
            if range.header.end > range.header.start {
                return decode_changes(&range)
                    .inspect_err(|error| self.decode_error = Some(error.clone()));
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

//! A saved position that consecutive reads share, since each request for one waits for a commit.

use std::cell::Cell;
use std::time::{Duration, Instant};

use surgepage_client::{Client, ClientError};
use surgepage_protocol::control::log::{GetSavedPosition, SavedPosition};

const MAX_AGE: Duration = Duration::from_secs(1);

/// A position is used for at most this fraction of `history`, so that it stays readable.
const AGES_PER_HISTORY: u32 = 10;

pub(super) struct RecentPosition<'a> {
    client: &'a Client,
    /// The last position, with the time of its arrival.
    cached: Cell<Option<(Instant, SavedPosition)>>,
}

impl<'a> RecentPosition<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, cached: Cell::new(None) }
    }

    /// Returns a retained position that is at or past every append from before [`Self::new`].
    pub async fn get_position(&self) -> Result<SavedPosition, ClientError> {
        let max_age = MAX_AGE.min(self.client.get_config().history / AGES_PER_HISTORY);
        if let Some((_, saved)) = self.cached.get().filter(|(time, _)| time.elapsed() < max_age) {
            return Ok(saved);
        }
        let saved = self.client.call_leader(&GetSavedPosition {}).await?;
        self.cached.set(Some((Instant::now(), saved)));
        Ok(saved)
    }
}

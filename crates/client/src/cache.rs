//! Keeps a [`PageCache`] current with the feed of page changes, and reads through it.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::{PageId, Position};
use surgepage_protocol::lineage::compute_history_key;
use surgepage_protocol::page_changes::PageChanges;
use surgepage_protocol::{Epoch, ServiceError};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};

use crate::feed::{FeedMember, FrameCursor};
use crate::machines::{Lookup, PageCache};
use crate::page_changes::{build_request, decode_changes};
use crate::{Client, ClientError, PageVersion, ReadOptions};

/// How long a read of a cached page waits for the feed to reach its position.
const FEED_WAIT_TIMEOUT: Duration = Duration::from_millis(1);

/// After such a wait has timed out, no read waits for this long.
const FEED_WAIT_PAUSE: Duration = Duration::from_millis(100);

/// A feed that is further behind starts again at the end of the log, with an empty cache.
const MAX_FEED_LAG_BYTES: u64 = 1 << 30;

/// A feed with a backlog lets other tasks run after this long. Tokio's own limit is 128 frames, or
/// over 10 ms in a burst, for which every reply on its thread would wait.
const MAX_FEED_STEP_TIME: Duration = Duration::from_micros(250);

const RESTART_DELAY: Duration = Duration::from_millis(200);

/// What a client's cache has done since it was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct CacheStatistics {
    /// The pages that the cache has returned.
    pub hit_count: u64,
    /// The pages that page servers were asked for.
    pub miss_count: u64,
    /// The memory of the cached pages.
    pub used_bytes: u64,
    /// The size of the frames of page changes, without compression.
    pub feed_bytes: u64,
    /// The position up to which the cache knows every change, or 0 while it has no feed.
    pub feed_position: Position,
}

#[derive(Default)]
struct CacheState {
    /// The pages, with the history key of their positions. Absent while there is no feed.
    pages: Option<(Epoch, PageCache)>,
    statistics: CacheStatistics,
    last_wait_timeout: Option<Instant>,
}

impl CacheState {
    fn find_pages(&mut self, history_key: Epoch) -> Option<&mut PageCache> {
        self.pages.as_mut().filter(|(key, _)| *key == history_key).map(|(_, pages)| pages)
    }
}

#[derive(Default)]
struct SharedCache {
    state: Mutex<CacheState>,
    feed_end: watch::Sender<Position>,
    restart_request: Notify,
}

/// A cache and the task of its feed, which ends with the last client that has the cache.
pub(crate) struct CacheHandle {
    shared: Arc<SharedCache>,
    _task: JoinSet<()>,
}

impl Client {
    /// Returns a handle whose page reads use a new cache of `byte_count` bytes, or none for 0. Its
    /// clones and siblings share that cache.
    ///
    /// The cache is exact at every position. A task on the current runtime keeps it so with
    /// the feed of [`Self::subscribe_page_changes`], and empties it after a gap and in a new epoch.
    #[must_use]
    pub fn with_cache_size(&self, byte_count: usize) -> Self {
        let client = Self { cache: None, ..self.clone() };
        if byte_count == 0 {
            return client;
        }
        let (shared, mut task) = (Arc::<SharedCache>::default(), JoinSet::new());
        task.spawn(shared.clone().run_feed(client.with_timeout(Self::DEFAULT_TIMEOUT), byte_count));
        Self { cache: Some(Arc::new(CacheHandle { shared, _task: task })), ..client }
    }

    /// Returns the statistics of the client's cache, which are all 0 without one.
    pub fn get_cache_statistics(&self) -> CacheStatistics {
        let Some(cache) = &self.cache else { return CacheStatistics::default() };
        let state = cache.shared.lock_state();
        state.pages.as_ref().map_or(state.statistics, |(_, pages)| CacheStatistics {
            used_bytes: pages.get_used_bytes() as u64,
            feed_position: pages.get_feed_end(),
            ..state.statistics
        })
    }

    fn get_history_key(&self) -> Epoch {
        let epoch = &self.shared.log_service.knowledge.epoch;
        compute_history_key(epoch.get_epoch(), epoch.get_history_id())
    }
}

impl SharedCache {
    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock().expect("no holder panics")
    }

    fn drop_pages(&self) {
        // They are freed after the lock is released.
        let _pages = self.lock_state().pages.take();
    }

    async fn run_feed(self: Arc<Self>, client: Client, byte_count: usize) {
        loop {
            tokio::select! {
                Err(error) = self.follow_changes(&client, byte_count) => {
                    tracing::debug!(%error, "the page cache has lost its feed");
                    self.drop_pages();
                    sleep(RESTART_DELAY).await;
                }
                () = self.restart_request.notified() => self.drop_pages(),
            }
        }
    }

    /// Reads only the member's buffer. A cache that falls behind that lacks CPU time, so it starts
    /// again at the newest frame, and asks no replica for the gap.
    async fn follow_changes(
        &self,
        client: &Client,
        byte_count: usize,
    ) -> Result<Infallible, ClientError> {
        let member = FeedMember::spawn(client.clone(), build_request(Position(0)));
        loop {
            client.wait_for_epoch(Instant::now(), client.timeout).await?;
            let (cursor, start) = member.wait_for_newest_frame().await;
            self.apply_frames(client, byte_count, cursor, start).await?;
            tracing::debug!("the page cache has a gap in its feed");
            self.drop_pages();
            sleep(RESTART_DELAY).await;
        }
    }

    /// Keeps a new cache current with the frames after `start`, until `cursor` meets a gap.
    async fn apply_frames(
        &self,
        client: &Client,
        byte_count: usize,
        mut cursor: FrameCursor,
        start: Position,
    ) -> Result<(), ClientError> {
        let history_key = client.get_history_key();
        self.lock_state().pages = Some((history_key, PageCache::new(byte_count, start)));
        self.feed_end.send_replace(start);
        let mut step_time = Duration::ZERO;
        while let Some(frame) = cursor.read_frame().await {
            let start_time = Instant::now();
            let (range, changes) = (&frame.range, decode_changes(&frame.range)?);
            let has_history = [frame.lineage.get_history_key(), client.get_history_key()]
                == [history_key, history_key];
            if !has_history || range.header.saved.bytes_since(changes.end) > MAX_FEED_LAG_BYTES {
                let reason = "the feed is far behind the log, or follows another history";
                return Err(ServiceError::unavailable(reason).into());
            }
            self.apply_changes(history_key, &changes, range.get_frame_bytes());
            step_time += start_time.elapsed();
            if step_time >= MAX_FEED_STEP_TIME {
                step_time = Duration::ZERO;
                yield_now().await;
            }
        }
        Ok(())
    }

    fn apply_changes(&self, history_key: Epoch, changes: &PageChanges, frame_bytes: usize) {
        let mut state = self.lock_state();
        state.statistics.feed_bytes += frame_bytes as u64;
        if let Some(pages) = state.find_pages(history_key) {
            pages.apply_changes(changes);
        }
        drop(state);
        self.feed_end.send_replace(changes.end);
    }
}

impl CacheHandle {
    /// Discards every page, and starts the feed again.
    pub fn clear_pages(&self) {
        self.shared.drop_pages();
        self.shared.restart_request.notify_one();
    }

    /// Reads `page_ids` from the cache, and the missing ones from the page servers.
    pub async fn read_pages(
        &self,
        client: &Client,
        page_ids: &[PageId],
        position: Position,
        options: ReadOptions,
    ) -> Result<Vec<PageVersion>, ClientError> {
        let (start_time, epoch) = (Instant::now(), &client.shared.log_service.knowledge.epoch);
        let call_timeout = client.get_read_timeout(options);
        let call_epoch = epoch.get_accepted_epoch();
        loop {
            client.wait_for_epoch(start_time, call_timeout).await?;
            let history_key = client.get_history_key();
            epoch.check_call_epoch(call_epoch)?;
            let mut versions = self.find_pages(history_key, page_ids, position, start_time).await;
            let missing_slots = page_ids.iter().zip(&mut versions).filter(|slot| slot.1.is_none());
            let (missing_ids, slots): (Vec<PageId>, Vec<_>) = missing_slots.unzip();
            if !missing_ids.is_empty() {
                let timeout = Some(call_timeout.saturating_sub(start_time.elapsed()));
                let options = ReadOptions { timeout, ..options };
                let fetched_versions =
                    Box::pin(client.fetch_page_versions(&missing_ids, position, options)).await?;
                if client.get_history_key() != history_key {
                    continue;
                }
                for ((page_id, slot), version) in
                    missing_ids.iter().zip(slots).zip(fetched_versions)
                {
                    // A fetched page shares a large receive buffer.
                    let page = version.page.as_deref().map(Bytes::copy_from_slice);
                    let version = slot.insert(PageVersion { page, ..version }).clone();
                    if let Some(pages) = self.shared.lock_state().find_pages(history_key) {
                        pages.insert_page(*page_id, position, version);
                    }
                }
            }
            return Ok(versions.into_iter().flatten().collect());
        }
    }

    /// Returns the cached version of each of `page_ids`, after a short wait for a feed that is behind.
    async fn find_pages(
        &self,
        history_key: Epoch,
        page_ids: &[PageId],
        position: Position,
        now: Instant,
    ) -> Vec<Option<PageVersion>> {
        if let Some(versions) = self.look_up_pages(history_key, page_ids, position, Some(now)) {
            return versions;
        }
        let mut feed_end = self.shared.feed_end.subscribe();
        let feed_arrival = async { feed_end.wait_for(|end| *end >= position).await.is_ok() };
        if Box::pin(timeout(FEED_WAIT_TIMEOUT, feed_arrival)).await.is_err() {
            self.shared.lock_state().last_wait_timeout = Some(now);
        }
        self.look_up_pages(history_key, page_ids, position, None).expect("it may not wait")
    }

    /// Returns `None` if a read that may begin to wait at `wait_start` should do so.
    fn look_up_pages(
        &self,
        history_key: Epoch,
        page_ids: &[PageId],
        position: Position,
        wait_start: Option<Instant>,
    ) -> Option<Vec<Option<PageVersion>>> {
        let mut state = self.shared.lock_state();
        let may_wait = wait_start > state.last_wait_timeout.map(|time| time + FEED_WAIT_PAUSE);
        let (mut pages, mut versions) = (state.find_pages(history_key), Vec::new());
        for &page_id in page_ids {
            versions.push(match pages.as_mut().map(|pages| pages.find_page(page_id, position)) {
                Some(Lookup::Hit(version)) => Some(version),
                Some(Lookup::AwaitsFeed) if may_wait => return None,
                _ => None,
            });
        }
        let hit_count = versions.iter().flatten().count();
        state.statistics.hit_count += hit_count as u64;
        state.statistics.miss_count += (page_ids.len() - hit_count) as u64;
        Some(versions)
    }
}

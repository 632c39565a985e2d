//! What a reader keeps of the archive. Every cached value is immutable, except for the listings
//! and the positions of a page. The absence or the damage of an object is never cached.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::ShardId;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::file_size::SizeQuery;
use crate::{ArchiveError, SegmentRange};

/// The memory of a key, and of the cache's bookkeeping for it.
const ITEM_BYTES: usize = 256;

/// How many of a page's most recently computed versions a read can start from.
const MAX_PAGE_VERSION_COUNT: usize = 4;

/// A run or a snapshot is named by its id, and a block also by its pack's index and its offset.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum CacheKey {
    Page(PageId, Position),
    /// The positions of a page's latest [`Self::Page`] keys.
    PagePositions(PageId),
    FileSize(SizeQuery, BTreeSet<ShardId>),
    Root(u64),
    Directory(u64, u32, u64),
    Entries(u64, u32, u64),
    /// The segments that follow a position.
    Segments(Position),
    UnindexedLog(SegmentRange),
    Manifest(u64),
    SnapshotBlock(u64, u32, u64),
    SnapshotExtents(u64, u32, u64),
}

type Item = (Arc<dyn Any + Send + Sync>, u64);

#[derive(Clone)]
struct ItemWeighter;

impl Weighter<(usize, CacheKey), Item> for ItemWeighter {
    fn weight(&self, _: &(usize, CacheKey), (_, byte_count): &Item) -> u64 {
        *byte_count
    }
}

#[derive(Clone)]
pub(super) struct ObjectCache {
    /// An archive shares them with its sources.
    items: Arc<Cache<(usize, CacheKey), Item, ItemWeighter>>,
    /// How many sources lie between the first archive and this one.
    depth: usize,
}

impl ObjectCache {
    pub fn new(capacity_bytes: u64) -> Self {
        // A value must fit in one of the cache's shards.
        let options = (OptionsBuilder::new().shards(1).weight_capacity(capacity_bytes))
            .estimated_items_capacity((capacity_bytes as usize / PAGE_SIZE).max(1))
            .build()
            .expect("the options are complete");
        let items =
            Cache::with_options(options, ItemWeighter, Default::default(), Default::default());
        Self { items: items.into(), depth: 0 }
    }

    pub fn share_with_source(&self) -> Self {
        Self { items: self.items.clone(), depth: self.depth + 1 }
    }

    /// Returns the value of `key`. Of concurrent callers, only one runs its `load`.
    pub async fn load_value<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        load: impl Future<Output = Result<T, ArchiveError>>,
        count_bytes: impl FnOnce(&T) -> usize,
    ) -> Result<Arc<T>, ArchiveError> {
        let load_item = async {
            let value = Box::pin(load).await?;
            let byte_count = (ITEM_BYTES + count_bytes(&value)) as u64;
            Ok::<Item, ArchiveError>((Arc::new(value), byte_count))
        };
        let (value, _) = self.items.get_or_insert_async(&(self.depth, key), load_item).await?;
        Ok(value.downcast().expect("each kind of key has one type"))
    }

    pub fn find_value<T: Any + Send + Sync>(&self, key: CacheKey) -> Option<Arc<T>> {
        let (value, _) = self.items.get(&(self.depth, key))?;
        Some(value.downcast().expect("each kind of key has one type"))
    }

    /// Lets [`Self::find_page_version`] return the value of [`CacheKey::Page`] with these fields.
    pub fn record_page_version(&self, page_id: PageId, position: Position) {
        let key = CacheKey::PagePositions(page_id);
        let previous = self.find_value::<Vec<Position>>(key.clone()).unwrap_or_default();
        let previous = previous.iter().copied().filter(|previous| *previous != position);
        let positions =
            Vec::from_iter([position].into_iter().chain(previous).take(MAX_PAGE_VERSION_COUNT));
        self.items.insert((self.depth, key), (Arc::new(positions), ITEM_BYTES as u64));
    }

    /// Returns the newest cached version of `page_id` in `range`, with its position.
    pub fn find_page_version(
        &self,
        page_id: PageId,
        range: SegmentRange,
    ) -> Option<(Arc<PageContent>, Position)> {
        let positions = self.find_value::<Vec<Position>>(CacheKey::PagePositions(page_id))?;
        let is_cached = |position: &Position| {
            self.items.contains_key(&(self.depth, CacheKey::Page(page_id, *position)))
        };
        let positions = positions.iter().copied().filter(|position| range.contains(*position));
        let position = positions.filter(is_cached).max()?;
        Some((self.find_value(CacheKey::Page(page_id, position))?, position))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.items.weight()
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.items.capacity()
    }

    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.items.set_capacity(capacity_bytes)
    }

    pub fn remove_value(&self, key: CacheKey) {
        self.items.remove(&(self.depth, key));
    }
}

/// The result of a listing, with the time at which it arrived.
pub(super) struct Listing<T>(Mutex<Option<(Instant, Arc<T>)>>);

impl<T> Default for Listing<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Listing<T> {
    pub async fn load(
        &self,
        max_age: Duration,
        list: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<Arc<T>, ArchiveError> {
        let mut listing = self.0.lock().await;
        if let Some((_, value)) = listing.as_ref().filter(|(time, _)| time.elapsed() < max_age) {
            return Ok(value.clone());
        }
        let value = Arc::new(Box::pin(list).await?);
        *listing = Some((Instant::now(), value.clone()));
        Ok(value)
    }

    pub async fn expire(&self) {
        self.0.lock().await.take();
    }
}

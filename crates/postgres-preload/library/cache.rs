//! Keeps the node's page cache exact.
//!
//! Like a stock server's disk, the cache has a page's current version unless a dirty buffer hides
//! it. A page is invalidated when PostgreSQL writes it, when the read position passes a record for
//! it, and before a file grows to include it. The last covers truncation and the reuse of a file
//! number, because nothing past the end of a file is read or filled.

use std::ops::Range;
use std::sync::OnceLock;

use crate::backup::is_taking_backup;
use crate::descriptor::Segment;
use crate::page_cache::{FillTicket, PAGE_CACHE_VARIABLE, PageCache, PageKey};
use crate::postgres::{self, BufferTag};
use crate::report::raise_error;
use crate::retention::Page;
use crate::server_state::is_rule_enabled;
use crate::shared::get_catch_up_end;

static CACHE: OnceLock<PageCache> = OnceLock::new();

pub type Fill = (&'static PageCache, FillTicket);

/// A test can turn each off for user relations, to show that it detects the stale pages.
#[derive(Debug)]
enum InvalidationRule {
    WrittenPage,
    ReplayedPage,
    SkippedRun,
    FileExtension,
}

/// Runs once, in the postmaster.
pub fn attach_cache() {
    let Ok(description) = std::env::var(PAGE_CACHE_VARIABLE) else { return };
    // SAFETY: the agent has passed the files to this process for this call alone.
    let result = unsafe { PageCache::inherit(&{ description }) };
    match result.map_err(|error| format!("cannot open the page cache: {error}")) {
        Ok(cache) => drop(CACHE.set(cache)),
        Err(reason) => raise_error(reason),
    }
}

pub fn get_cache() -> Option<&'static PageCache> {
    CACHE.get()
}

/// Returns the maximum number of cached pages.
pub fn get_capacity() -> u32 {
    CACHE.get().map_or(0, PageCache::get_capacity)
}

/// Reads the cached ones of consecutive `pages`, and returns which they are.
pub fn read_pages(segment: &Segment, first_index: u64, pages: &mut [&mut Page]) -> Vec<bool> {
    match CACHE.get() {
        Some(cache) => cache.read_pages(segment.get_page_key(first_index), pages),
        None => vec![false; pages.len()],
    }
}

/// Returns `None` if there is no cache, or for a base backup, which would evict all of it.
pub fn start_fill() -> Option<Fill> {
    CACHE.get().filter(|_| !is_taking_backup()).map(|cache| (cache, cache.take_ticket()))
}

/// Runs once a miss would read the written version. That is `page`, or `None` if the overlay has it.
pub fn replace_page(segment: &Segment, index: u64, page: Option<&Page>) {
    let Some(cache) = CACHE.get() else { return };
    let key = segment.get_page_key(index);
    invalidate_page(key, InvalidationRule::WrittenPage);
    // During catch-up, redo of a truncation edits a visibility map page from a later position.
    if let Some(page) = page
        && !(postgres::RecoveryInProgress()
            && Some(postgres::GetXLogReplayRecPtr(None)) < get_catch_up_end())
    {
        cache.fill_pages(key, &[page], cache.take_ticket());
    }
}

/// Runs once the read position has passed a record that changes `tags`.
pub fn invalidate_replayed_pages(tags: impl Iterator<Item = BufferTag>) {
    tags.for_each(|tag| invalidate_page(tag.into(), InvalidationRule::ReplayedPage));
}

/// Runs once the read position has passed a run of records that change `keys`.
pub fn invalidate_skipped_pages(keys: &[PageKey]) {
    keys.iter().for_each(|&key| invalidate_page(key, InvalidationRule::SkippedRun));
}

/// Runs before any process can read `indexes`, by which the file grows.
pub fn invalidate_new_pages(segment: &Segment, indexes: Range<u64>) {
    for index in indexes {
        invalidate_page(segment.get_page_key(index), InvalidationRule::FileExtension);
    }
}

fn invalidate_page(key: PageKey, rule: InvalidationRule) {
    const FIRST_NORMAL_OBJECT_ID: u32 = 16384;
    if let Some(cache) = CACHE.get()
        && (key.relation[2] < FIRST_NORMAL_OBJECT_ID || is_rule_enabled(rule))
    {
        cache.invalidate_page(key);
    }
}

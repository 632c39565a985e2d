//! Control requests to a page server.

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId, Position};

use super::define_method;
use super::node::ProcessUsage;
use super::problem::{Problem, Warning};
use super::statistics::{HotReadPage, ReadStatistics, ReplayStatistics};
use crate::lineage::Origin;
use crate::shard::{STRIPE_PAGES, ShardId, ShardMap};
use crate::{Epoch, ServerId};

/// Asks a worker for 1 + the highest block of a file that it holds at a position, or 0.
/// The file's size is the maximum over workers that together hold every shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetFileSize {
    /// The file.
    pub file: FileId,
    /// The position, for which the worker waits as for a page read.
    pub position: Position,
    /// As in a page read.
    #[serde(default)]
    pub epoch: Epoch,
    /// The shard map by which the client chose the workers. A worker with another version, or that
    /// cannot answer for all its serving shards, refuses: its answer could miss a shard.
    pub shard_map_version: u64,
}
define_method!(GetFileSize, "get_file_size", Reader, u64);

/// Asks a server for the newest shard map that it has followed, which survives its restarts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStoredShardMap {}
define_method!(GetStoredShardMap, "get_stored_shard_map", Admin, Option<ShardMap>);

/// Asks a worker for its [`WorkerLoad`]. After a change, the worker repeats the reply ahead of the
/// connection's next page.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WatchLoad {
    /// Whether the client reads [`FileId::find_absence_marker`] itself, so that the worker need not.
    #[serde(default)]
    pub checks_absence_markers: bool,
}
define_method!(WatchLoad, "watch_load", Reader, WorkerLoad);

/// How short of CPU a worker is, and how far its replay has fallen behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerLoad {
    /// A full core adds 100, and so does a lag at which pushback is about to start.
    pub pressure: u8,
}

/// Asks a worker for the next part of a list that has every page of a shard at a position. The
/// list may also have pages that do not exist there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListPages {
    /// The shard.
    pub shard: ShardId,
    /// The position, for which the worker waits as for a page read.
    pub position: Position,
    /// As in a page read.
    #[serde(default)]
    pub epoch: Epoch,
    /// 0, or the `next_cursor` of the previous part, from any copy of the shard.
    pub cursor: u32,
}
define_method!(ListPages, "list_pages", Reader, PageList);

/// One part of the list of a shard's pages, in no particular order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageList {
    /// The pages, by stripe.
    pub stripes: Vec<StripePages>,
    /// The cursor of the next part, if there is one.
    pub next_cursor: Option<u32>,
    /// The part has every page of its stripes that exists at some position from here on.
    pub oldest_readable: Position,
}

/// Some pages of one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripePages {
    /// The stripe's first page.
    pub first_page: PageId,
    /// Bit N is set if the list has the page N blocks after `first_page`.
    pub page_mask: u32,
}

impl PageList {
    /// Returns the ids of the pages.
    pub fn iter_pages(&self) -> impl Iterator<Item = PageId> {
        self.stripes.iter().flat_map(|&StripePages { first_page, page_mask }| {
            let offsets = (0..STRIPE_PAGES).filter(move |offset| page_mask >> offset & 1 == 1);
            offsets.map(move |offset| PageId { block: first_page.block | offset, ..first_page })
        })
    }
}

/// Asks a serving worker which of some pages have an entry in its index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindIndexedPages {
    /// At most [`Self::MAX_PAGE_COUNT`] pages. The reply has one value for each.
    pub page_ids: Vec<PageId>,
}
define_method!(FindIndexedPages, "find_indexed_pages", Node, Vec<bool>);

impl FindIndexedPages {
    /// The limit on `page_ids`, with which any request fits in a worker's 16 KiB frames.
    pub const MAX_PAGE_COUNT: usize = 200;
}

/// The kind of a server's problem while it has an unconfirmed store of release 0.1.0.
pub const UNVERIFIED_PROBLEM: &str = "store_unverified";

/// Declares that the connection's reads only compare pages, and store none. A server answers no
/// other read while it has an unconfirmed store of release 0.1.0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartStoreComparison {}
define_method!(StartStoreComparison, "start_store_comparison", Node, ());

/// Asks any worker for the state of its whole server.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetServerStatus {}
define_method!(GetServerStatus, "get_server_status", Reader, ServerStatus);

/// The state of a page server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ServerStatus {
    /// The server's id.
    pub id: ServerId,
    /// The configured memory limit.
    pub memory_limit_bytes: u64,
    /// The process's resource use.
    pub process: ProcessUsage,
    /// Each worker's state, in index order.
    pub workers: Vec<WorkerStatus>,
    /// The current problems that belong to no single worker.
    pub problems: Vec<Problem>,
    /// Its warnings of the last seconds.
    pub warnings: Vec<Warning>,
}

impl ServerStatus {
    /// Returns the problems of the server and of its workers, without duplicates.
    pub fn list_problems(&self) -> Vec<Problem> {
        let mut problems = self.problems.clone();
        for problem in self.workers.iter().flat_map(|worker| &worker.problems) {
            if !problems.contains(problem) {
                problems.push(problem.clone());
            }
        }
        problems
    }
}

/// The state of one worker. Counters start at 0 when its process starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerStatus {
    /// A random number that tells its process from any other with the same server id.
    pub incarnation: Option<u64>,
    /// Whether it has caught up and answers reads.
    pub is_serving: bool,
    /// Whether its reads are answered from the archive: during a load, or in an attached branch.
    #[serde(default)]
    pub defers_to_archive: bool,
    /// Whether its limits apply to writers.
    pub is_in_sync: bool,
    /// How many shards it can answer for.
    pub ready_shard_count: u32,
    /// How many shards it has yet to copy.
    pub loading_shard_count: u32,
    /// The end of the log that it has indexed.
    pub received: Position,
    /// The leader that wrote `received`.
    pub received_origin: Option<Origin>,
    /// The position from which it resumes after a restart.
    pub checkpointed: Position,
    /// Every record up to here is in a durable page image.
    pub applied: Position,
    /// The oldest position that it retains.
    pub oldest_readable: Position,
    /// How many live pages it stores.
    pub stored_page_count: u64,
    /// The share of its core that replay may use.
    pub replay_budget: f64,
    /// The pages that it has returned.
    pub pages_served: u64,
    /// The page images that it has written.
    pub images_written: u64,
    /// The bytes that it has read from disk.
    pub disk_read_bytes: u64,
    /// The bytes that it has written to disk.
    pub disk_written_bytes: u64,
    /// Its disk reads.
    pub disk_read_count: u64,
    /// Its disk writes.
    pub disk_write_count: u64,
    /// Whether its writes wait for disk space.
    pub is_disk_full: bool,
    /// The time that it has spent working, without sleeping and polling.
    pub busy_seconds: f64,
    /// The time that it has polled without finding work. All other CPU time is busy.
    pub polling_seconds: f64,
    /// The clients' reads that waited for the disk.
    pub cache_miss_reads: u64,
    /// The pages that have pending records.
    pub pending_page_count: u64,
    /// The size of its data files.
    pub disk_bytes: u64,
    /// The per-page records that it has indexed.
    pub records_indexed: u64,
    /// The log bytes that came from a second replica because the first was behind a waiting read.
    pub standby_log_bytes: u64,
    /// The requests that it has refused as a whole.
    pub requests_refused: u64,
    /// The memory of its page index.
    pub index_bytes: u64,
    /// The pages in its cache.
    pub cached_page_count: u64,
    /// How often stored data failed its checksum.
    pub checksum_failures: u64,
    /// How often a record failed in redo.
    pub redo_failures: u64,
    /// The pages that the scrub has verified.
    pub pages_scrubbed: u64,
    /// The damaged pages that it has replaced from another copy.
    pub pages_repaired: u64,
    /// The page versions that it has taken from another copy in place of their redo.
    #[serde(default)]
    pub versions_copied: u64,
    /// Its page reads.
    pub reads: ReadStatistics,
    /// The pages that clients have recently asked for most often.
    pub hot_read_pages: Vec<HotReadPage>,
    /// Its replay.
    pub replay: ReplayStatistics,
    /// Its current problems.
    pub problems: Vec<Problem>,
}

impl WorkerStatus {
    /// Returns whether the worker is in sync and serves every shard that it is assigned.
    pub fn is_healthy(&self) -> bool {
        self.is_serving && self.is_in_sync && self.loading_shard_count == 0
    }
}

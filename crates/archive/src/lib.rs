//! A cluster's saved log and page snapshots in object storage: S3 or a directory.
//!
//! | Object | Content |
//! |---|---|
//! | `identity` | The ids of the cluster and the archive, and whether it began with an import. |
//! | `owners/GENERATION`, `owners/0-copy-GENERATION` | The log that may write the archive, and its lineage. |
//! | `import-complete` | Exists once every shard of that import has a snapshot. |
//! | `source-linked` | Exists while a restore or a branch serves from the source that `identity` names. |
//! | `source-pinned` | Exists while that source has a pin for this archive. |
//! | `outcomes/ID` | Decides between the deletion and the detachment of a branch. |
//! | `deleted` | Without `identity`, it says that every other object is of a deleted branch. |
//! | `branches/POSITION-ID`, `branch-copies/POSITION-ID` | The pin of a branch, or of an incomplete restore. |
//! | `log/DIRECTORY/END-START-ORIGIN-TIME` | The batches from `START` to `END`. |
//! | `log-start` | The position before which retention has deleted the log. |
//! | `delays/END-START` | Says that the log from `START` to `END` was uploaded late. |
//! | `ages` | The running time since earlier ends of the log, and the last known pins. |
//! | `retention-start/POSITION-ID` | The highest one is the oldest position that can be pinned. |
//! | `pins/NAME` | A position after which retention keeps the log. |
//! | `packs/ID/INDEX` | Page images of one snapshot. |
//! | `manifests/END-START-FIRST-LAST-ID-ORIGIN` | A snapshot's shards and their offsets in its packs. |
//! | `shard-log/indexes/CHUNK`, `shard-log/packs/CHUNK/START-INDEX` | Recent log, by shard. |
//! | `page-index/roots/END-START-ID-...`, `page-index/packs/END-ID/INDEX` | The log, by page. |
//! | `objects/NAME` | A small object of a database engine. |
//! | `object-index/GENERATION`, `object-index/head` | The names of those that a restore copies. |
//!
//! `ORIGIN` is the epoch and the term that wrote `END`. Listings omit the objects whose origin is
//! outside the owner's lineage. Imports, and releases up to 0.2.0, write no `ORIGIN` or `TIME`.
//!
//! Every object has a format version, the archive's id and checksums, and appears atomically.

mod archive;
mod backend;
mod branch_deletion;
mod branch_outcome;
mod branch_pins;
mod branches;
mod catalog;
mod chunked_read;
mod complete_snapshots;
mod compression;
mod direct_write;
mod envelope;
mod error;
mod export;
mod identity_version;
mod import;
mod inventory;
mod lineage_filter;
mod log_checksums;
mod log_download;
mod log_segment;
mod log_upload;
mod object_index;
mod owner;
mod page_directory;
mod page_file;
mod page_index;
mod page_reader;
mod page_window;
mod paths;
mod read_ahead;
mod reconstruct;
mod reconstruct_options;
mod record_spill;
mod restore;
mod retention;
mod scrub;
mod segment_name;
mod selected_pages;
mod shard_log;
mod shard_tasks;
mod shared_segments;
mod snapshot;
mod source;
mod source_copy;
mod spill_file;
mod unverified_snapshots;
mod upload_delays;
mod zero_pages;

pub use archive::Archive;
pub use backend::ReadCounters;
pub use branch_pins::{BranchDetails, BranchPin};
pub use error::ArchiveError;
pub use export::{export_pages, find_interrupted_export};
pub use import::{Extent, PageSource, import_pages};
pub use inventory::RestorableRange;
pub use lineage_filter::format_origin;
pub use log_checksums::{BatchChecksum, LogChecksums};
pub use log_segment::{Batch, SEGMENT_BYTES};
pub use log_upload::{LogUploader, SegmentBuilder};
pub use page_directory::PageDirectory;
pub use page_index::{
    INDEX_LEVEL_COUNT, IndexOptions, IndexPlan, IndexWriter, LogSorter, RunName, SortedLog,
    get_level_bytes,
};
pub use page_reader::{PageReader, ReaderOptions};
pub use page_window::PageHistory;
pub use reconstruct::{LogReconstructor, Reconstruction};
pub use reconstruct_options::ReconstructOptions;
pub use restore::link_restore;
pub use retention::UnrecordedTime;
pub use scrub::ScrubItem;
pub use segment_name::{SegmentRange, SegmentStamp, StoredSegment};
pub use selected_pages::SelectedPages;
pub use shard_log::compute_chunk_bytes;
pub use shard_tasks::TransferSummary;
pub use snapshot::{MAX_BLOCK_PAGES, SnapshotWriter, StoredPage};
pub use source::{ArchiveAddress, SourceLink};

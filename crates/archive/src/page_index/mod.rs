//! The archived log sorted by page, so that one page at one position takes a few ranged reads.
//!
//! A run holds the entries of one range of the log. Its packs have compressed blocks of entries,
//! and directory blocks above them. Its root is written last, and holds the top of the directory and
//! the range's truncations, or the top of their directory. Sixteen adjacent runs are merged into one.
//!
//! The index is derived from the segments, which replace any run that is missing or damaged. So two
//! writers need no lock. See journal/design/archive/page-index.md.

mod block;
mod build;
mod cursor;
mod entries;
mod merge;
mod plan;
mod run;
mod run_builder;
mod run_writer;
mod sorted_log;
mod truncations;
mod varint;

use std::collections::BTreeSet;

use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::{Epoch, Term};

pub use self::build::{IndexOptions, IndexWriter};
pub(crate) use self::cursor::Cursor;
pub(crate) use self::entries::{Entry, EntryKind, EntryList, Key};
pub use self::plan::{INDEX_LEVEL_COUNT, IndexPlan, get_level_bytes};
pub(crate) use self::run::BlockPointer;
pub(crate) use self::sorted_log::SortedEntries;
pub use self::sorted_log::{LogSorter, SortedLog};
pub(crate) use self::truncations::{build_truncation_key, decode_truncation};
use crate::archive::parse_name_fields;
use crate::lineage_filter::{LogObject, format_origin};
use crate::{Archive, ArchiveError, SegmentRange};

const ROOT_DIRECTORY: &str = "page-index/roots";
const PACK_DIRECTORY: &str = "page-index/packs";

/// The fields of a root's name: `END-START-ID-SEGMENT_END-ORIGIN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunName {
    /// The run has the records after the start, and up to the end.
    pub range: SegmentRange,
    pub(crate) id: u64,
    /// The end and the origin of the segment that holds the run's end. The run is lost with it.
    last_segment: (Position, Option<Origin>),
}

impl LogObject for RunName {
    fn get_last_position(&self) -> (Position, Option<Origin>) {
        self.last_segment
    }
}

impl RunName {
    fn from_path(path: &Path) -> Option<Self> {
        let ([end, start, id, segment_end], origin) = match parse_name_fields::<6>(path) {
            Some([fields @ .., epoch, term]) => {
                (fields, Some(Origin { epoch: Epoch(epoch), term: Term(term) }))
            }
            None => (parse_name_fields(path)?, None),
        };
        let range = SegmentRange { end: Position(end), start: Position(start) };
        (start < end).then_some(Self { range, id, last_segment: (Position(segment_end), origin) })
    }

    /// Returns the run's random id.
    pub fn get_id(self) -> u64 {
        self.id
    }

    /// Returns the name of the run's root.
    pub fn to_path(self) -> Path {
        let Self { range: SegmentRange { end, start }, id, last_segment: (segment_end, origin) } =
            self;
        let (end, start, segment_end) = (end.0, start.0, segment_end.0);
        let origin = format_origin(origin);
        format!("{ROOT_DIRECTORY}/{end:016x}-{start:016x}-{id:016x}-{segment_end:016x}{origin}")
            .into()
    }

    fn build_pack_directory(self) -> Path {
        format!("{PACK_DIRECTORY}/{:016x}-{:016x}", self.range.end.0, self.id).into()
    }

    fn build_pack_path(self, pack_index: u32) -> Path {
        self.build_pack_directory().join(format!("{pack_index:08x}"))
    }
}

impl Archive {
    /// Returns the runs of the index, in the order of their ends.
    pub async fn list_runs(&self) -> Result<Vec<RunName>, ArchiveError> {
        self.remove_lost_objects(self.list_all_runs().await?).await
    }

    async fn list_all_runs(&self) -> Result<Vec<RunName>, ArchiveError> {
        let objects = self.list_directory(&ROOT_DIRECTORY.into()).await?;
        Ok(objects.iter().filter_map(|object| RunName::from_path(&object.location)).collect())
    }

    /// Returns the end and the id of each run that has packs, but is not among `runs`. Its writer is
    /// at work, or has crashed.
    pub async fn list_unfinished_runs(
        &self,
        runs: &[RunName],
    ) -> Result<Vec<(Position, u64)>, ArchiveError> {
        let ids = BTreeSet::from_iter(runs.iter().map(|run| run.id));
        let directories = self.backend.list_subdirectories(&PACK_DIRECTORY.into()).await?;
        let names = directories.iter().filter_map(parse_name_fields);
        Ok(names
            .filter_map(|[end, id]| (!ids.contains(&id)).then_some((Position(end), id)))
            .collect())
    }

    /// Deletes `runs`. A reader that still uses one of them lists the index again.
    pub async fn delete_runs(&self, runs: &[RunName]) -> Result<(), ArchiveError> {
        self.delete_all(runs.iter().map(|run| run.to_path()).collect()).await?;
        self.delete_directories(runs.iter().map(|run| run.build_pack_directory()).collect()).await
    }

    /// Deletes the runs that end at or before `log_start` and overlap none of `pinned_ranges`, and
    /// the packs that crashed writers have left there.
    pub(crate) async fn delete_expired_runs(
        &self,
        log_start: Position,
        pinned_ranges: &[SegmentRange],
    ) -> Result<(), ArchiveError> {
        let (expired, kept): (Vec<_>, _) =
            self.list_all_runs().await?.into_iter().partition(|run| {
                run.range.end <= log_start
                    && !pinned_ranges.iter().any(|pin| pin.overlaps(run.range))
            });
        self.delete_all(expired.iter().map(|run| run.to_path()).collect()).await?;
        let kept = Vec::from_iter(kept.iter().map(|run| run.build_pack_directory()));
        let mut directories = self.backend.list_subdirectories(&PACK_DIRECTORY.into()).await?;
        directories.retain(|directory| {
            parse_name_fields(directory).is_some_and(|[end, _]| end <= log_start.0)
                && !kept.contains(directory)
        });
        self.delete_directories(directories).await
    }
}

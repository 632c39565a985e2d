//! The names of log segments: `log/DIRECTORY/END-START-EPOCH-TERM-TIME`.
//!
//! The fields are hexadecimal, and `TIME` counts microseconds since 1970. Releases up to 0.2.0 wrote
//! only `END-START`.

use std::time::{Duration, SystemTime};

use object_store::ObjectMeta;
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::{Epoch, Term};

use crate::archive::parse_name_fields;
use crate::lineage_filter::{LogObject, format_origin};
use crate::paths::LOG_DIRECTORY;

/// A directory holds the segments that end in one GiB of log, which keeps listings short.
pub(crate) const DIRECTORY_SHIFT: u32 = 30;

/// A range of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentRange {
    /// The end of its last batch.
    pub end: Position,
    /// The end of the log before its first batch.
    pub start: Position,
}

/// What a segment's name says about the segment's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentStamp {
    /// The leader that wrote that position.
    pub origin: Origin,
    /// A time, on the uploader's clock, at which that position was already saved.
    pub time: SystemTime,
}

/// A segment in a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredSegment {
    /// Its part of the log.
    pub range: SegmentRange,
    /// `None` if it has a name of release 0.2.0.
    pub stamp: Option<SegmentStamp>,
    /// The size of its object.
    pub object_bytes: u64,
    /// The time of its stamp, or else of its upload.
    pub(crate) time: SystemTime,
}

impl SegmentRange {
    /// Returns whether the record at `position` is in the range.
    pub fn contains(self, position: Position) -> bool {
        self.start < position && position <= self.end
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.start.max(other.start) < self.end.min(other.end)
    }

    /// Parses a name that has only the two positions.
    pub(crate) fn from_path(path: &Path) -> Option<Self> {
        let [end, start] = parse_name_fields(path)?.map(Position);
        Some(Self { end, start })
    }

    pub(crate) fn to_path(self, stamp: Option<SegmentStamp>) -> Path {
        let mut name = format!("{:016x}-{:016x}", self.end.0, self.start.0);
        if let Some(SegmentStamp { origin, time }) = stamp {
            let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            name += &format!("{}-{:016x}", format_origin(Some(origin)), time.as_micros());
        }
        build_directory_path(self.end.0 >> DIRECTORY_SHIFT).join(name)
    }
}

impl StoredSegment {
    pub(crate) fn from_object(object: &ObjectMeta) -> Option<Self> {
        let (range, stamp) = match parse_name_fields(&object.location) {
            Some([end, start, epoch, term, microseconds]) => {
                let time = SystemTime::UNIX_EPOCH + Duration::from_micros(microseconds);
                let stamp =
                    SegmentStamp { origin: Origin { epoch: Epoch(epoch), term: Term(term) }, time };
                (SegmentRange { end: Position(end), start: Position(start) }, Some(stamp))
            }
            None => (SegmentRange::from_path(&object.location)?, None),
        };
        let time = stamp.map_or_else(|| get_latest_write_time(object), |stamp| stamp.time);
        Some(Self { range, stamp, object_bytes: object.size, time })
    }

    /// Returns the name of the segment's object.
    pub fn to_path(self) -> Path {
        self.range.to_path(self.stamp)
    }
}

impl LogObject for StoredSegment {
    fn get_last_position(&self) -> (Position, Option<Origin>) {
        (self.range.end, self.stamp.map(|stamp| stamp.origin))
    }
}

/// Returns a time by which `object` was written. S3 rounds a modification time down to seconds, and
/// Linux to its last clock tick.
pub(crate) fn get_latest_write_time(object: &ObjectMeta) -> SystemTime {
    const MAX_CLOCK_TICK: Duration = Duration::from_millis(10);
    let is_rounded = object.last_modified.timestamp_subsec_nanos() == 0;
    SystemTime::from(object.last_modified)
        + if is_rounded { Duration::from_secs(1) } else { MAX_CLOCK_TICK }
}

pub(crate) fn build_directory_path(index: u64) -> Path {
    format!("{LOG_DIRECTORY}/{index:09x}").into()
}

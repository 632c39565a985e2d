//! What the catalog knows about one page.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use surgepage_format::{Position, RecordFormat, RecordTraits};

use crate::history::RecordGroup;
use crate::journal::{Address, NO_ANCHOR};
use crate::prefetch::ANCHOR_INTERVAL;
use crate::replay::Urgency;

/// A page with two older versions usually gets more, so its list skips the small capacities.
const MIN_SPILLED_VERSION_CAPACITY: usize = 4;

/// The state of a page in one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The page is unwritten or truncated.
    #[default]
    Absent,
    Stored {
        slot: u32,
        checksum: u32,
    },
    /// The marker of a record that failed in redo.
    RedoFailed,
    /// The marker of stored data that failed its checksum.
    Damaged,
}

impl Content {
    pub fn get_slot(self) -> Option<u32> {
        match self {
            Self::Stored { slot, .. } => Some(slot),
            _ => None,
        }
    }
}

/// Which records a state of a page includes. The default stamp precedes every retained record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// The state includes exactly the records up to this position.
    pub position: Position,
    /// The state includes every record at or before this journal address.
    pub last_record: Address,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Version {
    pub stamp: Stamp,
    pub content: Content,
    /// Copies of the records since the previous version.
    pub group: RecordGroup,
}

/// Describes a record. Its cost includes 1 ns for each byte, which a read gathers or loads from disk.
#[inline]
pub(crate) fn describe_record(format: &dyn RecordFormat, payload: &[u8]) -> RecordTraits {
    let traits = format.describe_record(payload);
    RecordTraits { cost_nanos: traits.cost_nanos.saturating_add(payload.len() as u32), ..traits }
}

/// The amount of replay in a sequence of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChainLength {
    pub record_count: u64,
    pub cost_nanos: u64,
}

impl ChainLength {
    pub fn add_record(&mut self, cost_nanos: u32) {
        self.record_count += 1;
        self.cost_nanos += u64::from(cost_nanos);
    }

    pub fn add(self, other: Self) -> Self {
        Self {
            record_count: self.record_count + other.record_count,
            cost_nanos: self.cost_nanos + other.cost_nanos,
        }
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self {
            record_count: self.record_count.saturating_sub(other.record_count),
            cost_nanos: self.cost_nanos.saturating_sub(other.cost_nanos),
        }
    }

    /// Returns whether the count or the cost is at least `percent` percent of its `limit`.
    pub fn reaches_percent(self, limit: Self, percent: u64) -> bool {
        self.record_count * 100 >= limit.record_count * percent
            || self.cost_nanos * 100 >= limit.cost_nanos * percent
    }
}

/// The records after a page's latest version.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pending {
    /// Exact, except that it may still count records that an installed image includes.
    pub length: ChainLength,
    /// No pending record is older.
    pub oldest: Position,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.length.record_count == 0
    }
}

/// A page that has pending records, or a version newer than the horizon.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ActivePage {
    /// The page's newest record or version.
    pub head: Stamp,
    pub pending: Pending,
    pub latest: Version,
    /// The retained versions before `latest`, oldest first.
    pub older_versions: SmallVec<[Version; 1]>,
    /// The position of the page's entry in the oldest-first queue, or 0 without one.
    #[serde(skip)]
    pub queued_position: Position,
    /// The distance from `head` back to the last anchor, while records are pending.
    #[serde(skip)]
    pub anchor_distance: u32,
    /// Above 0 if the page is in the urgent queue or has an urgent replay task.
    #[serde(skip)]
    pub urgency: Urgency,
    /// Whether a read that started from `latest` may still be running.
    #[serde(skip)]
    pub has_reader: bool,
    /// How many pending records are known to have left memory.
    #[serde(skip)]
    pub spilled_count: u8,
}

/// Where the reconstruction of a page at some position starts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadPlan {
    pub base: Version,
    /// The newest record that the reconstruction may need.
    pub newest_record: Address,
    /// Copies of the records that it may need.
    pub group: RecordGroup,
}

impl ActivePage {
    pub fn is_present(&self) -> bool {
        !self.pending.is_empty() || self.latest.content != Content::Absent
    }

    /// Returns `None` if an installed image has replaced the history at `position`.
    pub fn plan_read(&self, position: Position) -> Option<ReadPlan> {
        if self.latest.stamp.position <= position {
            let needs_records = !self.pending.is_empty() && position >= self.pending.oldest;
            let newest_record = if needs_records { self.head.last_record } else { 0 };
            return Some(ReadPlan { base: self.latest, newest_record, ..ReadPlan::default() });
        }
        let versions = &self.older_versions;
        let successor_index =
            versions.partition_point(|version| version.stamp.position <= position);
        let successor = versions.get(successor_index).unwrap_or(&self.latest);
        let (base, group) = (versions[successor_index.checked_sub(1)?], successor.group);
        // The records between installed versions were never in the main journal.
        let is_installed = successor.stamp.last_record == base.stamp.last_record;
        let newest_record =
            if is_installed { group.last_record } else { successor.stamp.last_record };
        Some(ReadPlan { base, newest_record, group })
    }

    pub fn add_record(&mut self, stamp: Stamp, cost_nanos: u32) {
        let distance = stamp.last_record - self.head.last_record + u64::from(self.anchor_distance);
        let is_anchor = self.pending.length.record_count.is_multiple_of(ANCHOR_INTERVAL);
        self.anchor_distance = if is_anchor { 0 } else { distance.min(NO_ANCHOR.into()) as u32 };
        if self.pending.is_empty() {
            self.pending.oldest = stamp.position;
        }
        self.pending.length.add_record(cost_nanos);
        self.head = stamp;
    }

    pub fn add_version(&mut self, version: Version, pending: Pending) {
        let previous = std::mem::replace(&mut self.latest, version);
        assert!(
            previous.stamp.position <= version.stamp.position,
            "{version:?} precedes {previous:?}"
        );
        if self.older_versions.len() == 1 {
            self.older_versions.reserve(MIN_SPILLED_VERSION_CAPACITY - 1);
        }
        self.older_versions.push(previous);
        if pending.is_empty() {
            self.head = version.stamp;
        }
        self.pending = pending;
        self.spilled_count = 0;
    }

    /// Makes `version`, which precedes `latest`, the oldest one. `group` has the records after it.
    pub fn prepend_version(
        &mut self,
        version: Version,
        group: RecordGroup,
        retired_slots: &mut Vec<u32>,
    ) {
        let versions = &mut self.older_versions;
        let count = versions.partition_point(|old| old.stamp.position <= version.stamp.position);
        retired_slots.extend(versions.drain(..count).filter_map(|old| old.content.get_slot()));
        versions.first_mut().unwrap_or(&mut self.latest).group = group;
        versions.insert(0, version);
    }

    pub fn get_oldest_version(&self) -> &Version {
        self.older_versions.first().unwrap_or(&self.latest)
    }

    /// Removes the versions that no read at or after `horizon` needs.
    pub fn expire_versions(&mut self, horizon: Position, retired_slots: &mut Vec<u32>) {
        let versions = &mut self.older_versions;
        let expired_count = if self.latest.stamp.position <= horizon {
            versions.len()
        } else {
            versions.partition_point(|version| version.stamp.position <= horizon).saturating_sub(1)
        };
        retired_slots.extend(
            versions.drain(..expired_count).filter_map(|version| version.content.get_slot()),
        );
    }

    pub fn list_versions(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.older_versions.iter().chain([&self.latest])
    }
}

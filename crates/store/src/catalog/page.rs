//! What the catalog knows about one page.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use surgepage_format::{PAGE_SIZE, Position};

use super::Ordinal;
use crate::location::{Content, RetiredSpace, Run};
use crate::memory::{Arena, Buffer, RecordBuffers};
use crate::position_queue::QueueHandle;
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_line};
use crate::record::{get_first_position, split_records, sum_cost_nanos};

/// The buffer of a page without an image is expected to grow from the first length to the second.
const MIN_FILLING_LENGTH: usize = 256;
const FILLED_LENGTH: usize = PAGE_SIZE - PAGE_SIZE / 64;

/// 0 for a page that is not urgent, and n for a chain of at least 2^(n - 1) times the limit.
pub(crate) type Urgency = u8;

/// Which age queue has a page's entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum QueueState {
    #[default]
    Unqueued,
    Queued,
    /// The page was due while its shard was loading.
    Blocked,
    /// The page was packed, and its entry is still in the queue of such pages.
    Unpacked,
    /// The page is among the [`crate::suspended_pages::SuspendedPages`].
    Suspended,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Version {
    /// The version includes exactly the records up to here. 0 precedes every retained position.
    pub position: Position,
    pub content: Content,
}

/// A page that has pending records, or a version newer than the horizon.
///
/// Invariants: a record after `latest` is in `buffer`, in a run or in both. If a run has such a
/// record in common with `buffer`, then `buffer` has them all. A record that a read between two
/// versions needs is in a run that ends at or before the later version.
///
/// Indexing a record of a pending page touches only the first cache line.
#[derive(Debug, Default)]
#[repr(C, align(64))]
pub(crate) struct ActivePage {
    /// The position of the page's newest record or version.
    pub newest: Position,
    /// No pending record is older.
    pub oldest_pending: Position,
    /// The cost of the pending records. It can be off by one run after an installed image.
    pub pending_cost_nanos: u64,
    /// The newest pending records.
    pub buffer: Buffer,
    pub buffer_cost_nanos: u32,
    pub queue_handle: QueueHandle,
    pub ordinal: Ordinal,
    pub queue_state: QueueState,
    /// Above 0 if the page is in the urgent queue or has an urgent replay task.
    pub urgency: Urgency,
    /// Whether a replay that started from `latest` is running. Clearing it cancels that replay.
    pub is_replaying: bool,
    /// Whether replay made `latest` from the previous version.
    pub is_latest_derived: bool,
    pub latest: Version,
    /// The retained records on disk, oldest first.
    pub runs: SmallVec<[Run; 1]>,
    /// The retained versions before `latest`, oldest first.
    pub older_versions: SmallVec<[Version; 1]>,
}

const _: () = assert!(size_of::<ActivePage>() == 128);

/// Most pages have few runs, and most positions follow all of them.
#[inline(always)]
fn count_runs_up_to(runs: &[Run], position: Position) -> usize {
    match runs {
        [earlier @ .., last] if last.end > position => match earlier {
            [.., previous] if previous.end > position => {
                earlier.partition_point(|run| run.end <= position)
            }
            _ => earlier.len(),
        },
        _ => runs.len(),
    }
}

impl ActivePage {
    #[inline]
    pub fn has_pending_records(&self) -> bool {
        self.newest > self.latest.position
    }

    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.queue_state == QueueState::Suspended
    }

    #[inline]
    pub fn is_present(&self) -> bool {
        self.has_pending_records() || self.latest.content != Content::ABSENT
    }

    #[inline]
    pub fn get_heap_bytes(&self) -> usize {
        const ALLOCATION_OVERHEAD_BYTES: usize = 16;
        let get_bytes = |capacity: usize, item_bytes: usize| {
            if capacity > 1 { capacity * item_bytes + ALLOCATION_OVERHEAD_BYTES } else { 0 }
        };
        get_bytes(self.runs.capacity(), size_of::<Run>())
            + get_bytes(self.older_versions.capacity(), size_of::<Version>())
    }

    /// Returns the newest version at or before `position`, and the position of the next version if
    /// there is one. Returns `None` if an installed image has replaced the history at `position`.
    #[inline(always)]
    pub fn find_base(&self, position: Position) -> Option<(Version, Option<Position>)> {
        if self.latest.position <= position {
            return Some((self.latest, None));
        }
        let versions = &self.older_versions;
        let next_index = versions.partition_point(|version| version.position <= position);
        let next_version = versions.get(next_index).unwrap_or(&self.latest);
        Some((versions[next_index.checked_sub(1)?], Some(next_version.position)))
    }

    /// Returns how many runs end at or before `position`.
    #[inline(always)]
    pub fn count_runs_up_to(&self, position: Position) -> usize {
        count_runs_up_to(&self.runs, position)
    }

    /// Returns the runs that end after `start`, and at or before `end`.
    #[inline(always)]
    pub fn get_runs_between(&self, start: Position, end: Position) -> &[Run] {
        let runs = &self.runs.as_slice()[self.count_runs_up_to(start)..];
        &runs[..count_runs_up_to(runs, end)]
    }

    /// Returns the runs of the pending records that precede `buffered_records`.
    #[inline(always)]
    pub fn get_spilled_runs(&self, buffered_records: &[u8]) -> &[Run] {
        if self.runs.last().is_none_or(|run| run.end <= self.latest.position) {
            return &[];
        }
        let first_buffered = get_first_position(buffered_records);
        self.get_runs_between(self.latest.position, Position(first_buffered.0 - 1))
    }

    /// Starts to load the page's first runs and older versions into the CPU cache.
    #[inline]
    pub fn prefetch_history(&self) {
        for list in [self.runs.as_ptr().cast::<u8>(), self.older_versions.as_ptr().cast()] {
            prefetch_line(list);
            prefetch_line(list.wrapping_add(CACHE_LINE_BYTES));
        }
    }

    pub fn get_oldest_version(&self) -> &Version {
        self.older_versions.first().unwrap_or(&self.latest)
    }

    pub fn list_versions(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.older_versions.iter().chain([&self.latest])
    }

    /// Removes the versions and the runs that no read at or after `horizon` needs.
    #[inline(always)]
    pub fn expire_history(&mut self, horizon: Position, retired: &mut RetiredSpace) {
        let versions = &self.older_versions;
        if versions.is_empty() {
            return;
        }
        let expired_count = if self.latest.position <= horizon {
            versions.len()
        } else {
            versions.partition_point(|version| version.position <= horizon).saturating_sub(1)
        };
        let start = versions.get(expired_count).unwrap_or(&self.latest).position;
        self.remove_history(expired_count, start, retired);
    }

    /// Lengthens the buffer by `byte_count`, and returns the new bytes.
    #[inline(always)]
    pub(super) fn extend_buffer<'a>(
        &mut self,
        byte_count: usize,
        buffers: &mut RecordBuffers,
        arena: &'a mut Arena,
    ) -> &'a mut [u8] {
        let length = self.buffer.get_length();
        let get_expected_length = || {
            let is_filling = length >= MIN_FILLING_LENGTH && self.latest.content == Content::ABSENT;
            if is_filling { FILLED_LENGTH } else { 0 }
        };
        buffers.extend_buffer(
            arena,
            (self.ordinal, &mut self.buffer),
            byte_count,
            get_expected_length,
        )
    }

    /// Removes the records up to `position` from the buffer. Returns their cost.
    #[inline(always)]
    pub(super) fn trim_buffer(
        &mut self,
        position: Position,
        buffers: &mut RecordBuffers,
        arena: &mut Arena,
    ) -> u32 {
        let (mut byte_count, mut cost_nanos) = (self.buffer.get_length(), self.buffer_cost_nanos);
        if position < self.newest {
            let (records, _) = split_records(self.buffer.get_bytes(arena), position);
            (byte_count, cost_nanos) = (records.len(), sum_cost_nanos(records));
        }
        buffers.remove_prefix(arena, (self.ordinal, &mut self.buffer), byte_count);
        self.buffer_cost_nanos -= cost_nanos;
        cost_nanos
    }

    /// See [`super::PageChange::AddVersion`].
    #[inline(always)]
    pub(super) fn add_version(
        &mut self,
        version: Version,
        oldest_pending: Position,
        replaces_latest: bool,
        (buffers, arena): (&mut RecordBuffers, &mut Arena),
        retired: &mut RetiredSpace,
    ) {
        if version.position < self.newest {
            let spilled_runs = self.get_spilled_runs(self.buffer.get_bytes(arena)).iter();
            let replayed_runs = spilled_runs.take_while(|run| run.end <= version.position);
            let cost_nanos = replayed_runs.map(|run| u64::from(run.cost_nanos)).sum::<u64>()
                + u64::from(self.trim_buffer(version.position, buffers, arena));
            self.pending_cost_nanos = self.pending_cost_nanos.saturating_sub(cost_nanos);
        } else {
            self.trim_buffer(version.position, buffers, arena);
            (self.newest, self.pending_cost_nanos) = (version.position, 0);
        }
        let previous = std::mem::replace(&mut self.latest, version);
        assert!(previous.position <= version.position, "{version:?} precedes {previous:?}");
        if replaces_latest {
            retired.add_image(previous.content);
        } else {
            self.older_versions.push(previous);
        }
        self.oldest_pending = self.oldest_pending.max(oldest_pending);
        (self.is_replaying, self.is_latest_derived) = (false, false);
    }

    /// See [`super::PageChange::ReplaceHistoryFrom`].
    pub(super) fn replace_history(
        &mut self,
        start: Position,
        version: Version,
        memory: (&mut RecordBuffers, &mut Arena),
        retired: &mut RetiredSpace,
    ) {
        let (position, latest) = (version.position, self.latest);
        if latest.position <= position {
            self.add_version(version, position + 1, latest.position >= start, memory, retired);
        }
        self.remove_interval(start..position + 1, position, retired);
        if latest.position > position {
            self.insert_older_version(version);
        }
    }

    pub fn insert_older_version(&mut self, version: Version) {
        self.older_versions.insert(self.count_older_versions_before(version.position), version);
    }

    fn count_older_versions_before(&self, position: Position) -> usize {
        self.older_versions.partition_point(|version| version.position < position)
    }

    /// Removes the older versions at `positions`, and the runs after their start up to `run_end`.
    pub fn remove_interval(
        &mut self,
        positions: Range<Position>,
        run_end: Position,
        retired: &mut RetiredSpace,
    ) {
        let Range { start, end } = positions;
        let versions =
            self.count_older_versions_before(start)..self.count_older_versions_before(end);
        let runs = self.count_runs_up_to(start)..self.count_runs_up_to(run_end);
        self.remove_entries(versions, runs, retired);
        // The runs that replace these may lack the record at the next version's position.
        self.is_latest_derived = false;
    }

    /// Removes the first `version_count` older versions, and the runs up to `position`.
    #[inline(always)]
    pub fn remove_history(
        &mut self,
        version_count: usize,
        position: Position,
        retired: &mut RetiredSpace,
    ) {
        self.remove_entries(0..version_count, 0..self.count_runs_up_to(position), retired);
    }

    fn remove_entries(
        &mut self,
        version_indexes: Range<usize>,
        run_indexes: Range<usize>,
        retired: &mut RetiredSpace,
    ) {
        self.older_versions.drain(version_indexes).for_each(|old| retired.add_image(old.content));
        self.runs.drain(run_indexes).for_each(|run| retired.add_run(run));
        let has_no_history = self.older_versions.is_empty();
        if has_no_history || 4 * self.older_versions.len() < self.older_versions.capacity() {
            self.older_versions.shrink_to_fit();
        }
        if has_no_history || 4 * self.runs.len() < self.runs.capacity() {
            self.runs.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::location::ImageAddress;

    #[test]
    fn history_lists_shrink_as_they_expire_and_keep_the_retained_entries() {
        const VERSION_COUNT: u32 = 200;
        let get_position = |index: u32| Position(10 * u64::from(index));
        let create_version = |index| Version {
            position: get_position(index),
            content: Content { address: ImageAddress::from_slot(index), checksum: index },
        };
        let create_run = |index| Run {
            end: get_position(index),
            location: index.into(),
            checksum: index,
            cost_nanos: 0,
        };
        // The last run has pending records, so it outlives every older version.
        let run_indexes = |first_version: u32| first_version + 1..=VERSION_COUNT + 1;
        let mut page = ActivePage {
            latest: create_version(VERSION_COUNT),
            older_versions: (0..VERSION_COUNT).map(create_version).collect(),
            runs: run_indexes(0).map(create_run).collect(),
            ..ActivePage::default()
        };
        let (mut retired, mut shrink_count) = (RetiredSpace::default(), 0);
        for index in 0..=VERSION_COUNT {
            let previous_bytes = page.get_heap_bytes();
            page.expire_history(get_position(index) + 5, &mut retired);
            shrink_count += u32::from(page.get_heap_bytes() < previous_bytes);

            let versions = page.list_versions().map(|version| (version.position, version.content));
            let expected_versions = (index..=VERSION_COUNT).map(create_version);
            assert!(
                versions.eq(expected_versions.map(|version| (version.position, version.content)))
            );
            assert!(page.runs.iter().copied().eq(run_indexes(index).map(create_run)));
            assert!(retired.images.iter().copied().eq((0..index).map(ImageAddress::from_slot)));
            assert_eq!(retired.run_offsets.len(), index as usize);
            assert!(page.older_versions.capacity() <= (4 * page.older_versions.len()).max(1));
            assert!(page.runs.capacity() <= 4 * page.runs.len());
        }
        assert_eq!(page.get_heap_bytes(), 0);
        // A reallocation at every expiry would take quadratic time.
        assert!(shrink_count <= 2 * VERSION_COUNT.ilog2(), "{shrink_count} reallocations");
    }
}

//! Installing a page and its history, from another copy or the archive.
//!
//! Each interval becomes a version, and its records become the record group of the next version.
//! They are never pending, so the applied position does not go back. An installed version has the
//! same `last_record` as its installed successor, which tells reads to skip the main journal.

use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::shard::ShardId;

use crate::catalog::{Content, Ordinal, Stamp, Update, Version};
use crate::{InstallError, ReadError, ReadRequest, ShardState, Store};

impl Store {
    /// Replaces a page's history up to `position` with `interval`, which ends there. Call it only
    /// while [`Self::can_ingest`]. In a ready shard this is a repair.
    ///
    /// Returns the position at which the interval for [`Self::prepend_interval`] must end, if one is
    /// needed. Until it is installed, reads up to that position fail.
    pub fn install_page(
        &mut self,
        page_id: PageId,
        position: Position,
        interval: &PageInterval,
    ) -> Result<Option<Position>, InstallError> {
        assert!(position <= self.received, "position {position} is not received");
        let oldest_accepted = self.get_shard_start(page_id)?.max(self.ingest.truncations_start);
        if position < oldest_accepted {
            return Err(InstallError::TooOld { oldest_accepted });
        }
        let ordinal = self.find_or_add_page(page_id);
        let is_damaged = |version: &Version| {
            version.stamp.position > position && version.content == Content::Damaged
        };
        if let Some(version) = self.find_newest_version(ordinal, is_damaged) {
            return Err(InstallError::TooOld { oldest_accepted: version.stamp.position });
        }
        if interval.get_record_bytes() == 0 {
            self.install_last_state(ordinal, position, interval);
        } else {
            let mut last = PageInterval::new(interval.start, false, interval.content.clone());
            for (position, payload) in interval.iter_records() {
                last.content.apply_record(&*self.format, page_id, position, payload);
                last.start = position;
            }
            self.install_last_state(ordinal, position, &last);
            self.prepend_version(ordinal, last.start, interval);
        }
        Ok(self.get_previous_end(interval))
    }

    /// Extends an installed page's history backwards by `interval`, which ends at `position`. That
    /// is the result of the page's previous installation. Its own result has the same meaning.
    pub fn prepend_interval(
        &mut self,
        page_id: PageId,
        position: Position,
        interval: &PageInterval,
    ) -> Result<Option<Position>, InstallError> {
        if position < self.horizon {
            return Ok(None);
        }
        let is_adjacent = |ordinal: &Ordinal| {
            let page = self.catalog.pages.get_active(*ordinal);
            page.is_some_and(|page| page.get_oldest_version().stamp.position == position + 1)
        };
        let ordinal = (self.find_page(page_id).filter(is_adjacent))
            .ok_or(InstallError::NotAdjacent { position })?;
        self.prepend_version(ordinal, position + 1, interval);
        let previous_end = self.get_previous_end(interval);
        if previous_end.is_none() {
            // Reads during a repair have reported the missing history, which must not repeat it.
            self.damaged_pages.remove(&page_id);
        }
        Ok(previous_end)
    }

    /// Returns the error for a read that precedes its page's oldest version.
    #[cold]
    pub(crate) fn explain_missing_history(&mut self, request: &ReadRequest) -> ReadError {
        if request.position < self.horizon {
            // The read started before the page's repair, which ended at the horizon.
            return ReadError::TooOld { oldest_readable: self.horizon };
        }
        // The repair is unfinished, or was interrupted.
        self.report_damaged_page(request.page_id);
        ReadError::Damaged
    }

    fn get_previous_end(&self, interval: &PageInterval) -> Option<Position> {
        (!interval.is_oldest && interval.start > self.horizon)
            .then(|| Position(interval.start.0 - 1))
    }

    /// Returns the position after which the store has indexed the page's records.
    fn get_shard_start(&self, page_id: PageId) -> Result<Position, InstallError> {
        match self.get_shard_state(ShardId::for_page(page_id, self.config.shard_count)) {
            ShardState::Absent => Err(InstallError::ShardAbsent),
            ShardState::Loading { start }
            | ShardState::Backfilling { start }
            | ShardState::Ready { start, .. } => Ok(start),
        }
    }

    fn find_newest_version(
        &self,
        ordinal: Ordinal,
        predicate: impl Fn(&Version) -> bool,
    ) -> Option<Version> {
        self.catalog.pages.get_active(ordinal)?.list_versions().copied().rfind(predicate)
    }

    /// Installs `state`, an interval without records that ends at `position`.
    fn install_last_state(&mut self, ordinal: Ordinal, position: Position, state: &PageInterval) {
        let page_id = self.catalog.pages.get_page_id(ordinal);
        let later_truncations =
            self.ingest.truncations.iter().rev().take_while(|entry| entry.0 > position);
        let removals = later_truncations.filter(|entry| entry.1.removes_page(page_id));
        let end = removals.fold(Position::MAX, |_, entry| entry.0);
        let is_removal = |version: &Version| version.stamp.position == end;
        if end == Position::MAX || self.find_newest_version(ordinal, is_removal).is_some() {
            self.replace_versions(ordinal, state.start.max(self.horizon), &state.content);
            self.raise_file_size(ordinal, end, state);
        } else {
            // The truncation left no version, because the store did not have the page.
            self.replace_versions(ordinal, end, &PageContent::Absent);
            self.prepend_version(ordinal, end, state);
        }
    }

    /// Replaces the page's versions up to `position` with one.
    fn replace_versions(&mut self, ordinal: Ordinal, position: Position, content: &PageContent) {
        self.restart_reads(|other, _| other == ordinal);
        self.cache.remove_page(ordinal, &mut self.catalog.pages, |_| true);
        self.ingest.present_page_count -= u64::from(self.catalog.pages.is_present(ordinal));
        let content = self.write_content(content);
        let page = self.catalog.pages.activate_page(ordinal);
        let (head, pending) = (page.head, page.pending);
        // The last included record's address is unknown, so chains end by position. The records
        // that the version includes stay pending, which keeps that record in the journal.
        let base = page.plan_read(position).map_or(*page.get_oldest_version(), |plan| plan.base);
        let version =
            Version { stamp: Stamp { position, ..base.stamp }, content, ..Version::default() };
        let successor = page.list_versions().find(|version| version.stamp.position > position);
        if let Some(&Version { group, .. }) = successor {
            self.update_catalog(Update::PrependVersion { ordinal, version, group });
        } else if head.position <= position {
            self.supersede_page(ordinal, position, content, true);
        } else {
            self.cancel_replay(ordinal);
            let update = Update::AddVersion { ordinal, version, pending, replaces_history: true };
            self.update_catalog(update);
        }
        self.ingest.present_page_count += u64::from(self.catalog.pages.is_present(ordinal));
    }

    /// Adds `interval` before the page's oldest version, which is at `end`, if a read may need it.
    fn prepend_version(&mut self, ordinal: Ordinal, end: Position, interval: &PageInterval) {
        if end <= self.horizon {
            return;
        }
        let successor = self.catalog.pages.activate_page(ordinal).get_oldest_version();
        let stamp = Stamp { position: interval.start, ..successor.stamp };
        let content = self.write_content(&interval.content);
        let group = self.append_record_group(ordinal, interval.iter_records(), end);
        let version = Version { stamp, content, ..Version::default() };
        self.update_catalog(Update::PrependVersion { ordinal, version, group });
        self.raise_file_size(ordinal, end, interval);
    }

    /// Accounts for the part of `interval` before `end` in which the page exists.
    fn raise_file_size(&mut self, ordinal: Ordinal, end: Position, interval: &PageInterval) {
        let start = match interval.content {
            PageContent::Absent => interval.iter_records().next().map_or(end, |record| record.0),
            _ => interval.start,
        };
        let PageId { file, block } = self.catalog.pages.get_page_id(ordinal);
        let (start, block_count) = (start.max(self.horizon), u64::from(block) + 1);
        if self.catalog.summary.file_sizes.find_smaller(file, start..end, block_count).is_some() {
            self.update_catalog(Update::RaiseFileSize { file, start, end, block_count });
        }
    }

    fn write_content(&mut self, content: &PageContent) -> Content {
        match content {
            PageContent::Absent => Content::Absent,
            PageContent::RedoFailed => Content::RedoFailed,
            PageContent::Damaged => Content::Damaged,
            PageContent::Image(image) => self.images.write_image(image, &mut self.io),
        }
    }
}

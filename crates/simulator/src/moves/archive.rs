//! An archive in memory, and the task of a replica that compares it with the log and uploads to it.

use std::collections::BTreeSet;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::{ArchiveEvent, Replica};
use surgepage_protocol::Epoch;
use surgepage_protocol::lineage::{ArchiveLineage, Lineage, Origin};

use super::Site;
use super::host::Process;

/// The longest time between two steps of an uploader.
const MAX_STEP_MILLIS: u64 = 400;

/// The log from `start` to `end`. Its origin identifies its records.
#[derive(Clone, Copy, Debug)]
pub struct Segment {
    start: Position,
    end: Position,
    origin: Origin,
}

#[derive(Default)]
pub struct SimulatedArchive {
    /// Changes when the archive is lost and created again.
    identity: u64,
    pub is_lost: bool,
    owner: ArchiveLineage,
    segments: Vec<Segment>,
    /// The uploads in flight with their arrival times. They outlive their processes.
    pending_writes: Vec<(Duration, Segment)>,
    pub max_write_millis: u64,
    /// Every epoch that has owned this archive or a lost one.
    owner_epochs: BTreeSet<Epoch>,
}

impl SimulatedArchive {
    pub fn get_owner_epoch(&self) -> Epoch {
        self.owner.get_epoch()
    }

    /// Replaces the archive with an empty one, as `archive create` does.
    pub fn create_again(&mut self) {
        let (identity, owner_epochs) = (self.identity + 1, std::mem::take(&mut self.owner_epochs));
        *self = Self { identity, owner_epochs, ..Self::default() };
    }

    pub fn complete_writes(&mut self, now: Duration) {
        let writes = self.pending_writes.extract_if(.., |(time, _)| *time <= now);
        self.segments.extend(writes.map(|(_, segment)| segment));
    }

    /// Stores a segment with the saved log of `replica`, as an upload that was in flight.
    #[cfg(test)]
    pub fn add_late_segment(&mut self, replica: &Replica) {
        let end = replica.get_log().get_commit().position;
        let origin = replica.compute_end_lineage().find_origin(end).expect("the log has records");
        self.segments.push(Segment { start: self.find_end(), end, origin });
    }

    /// Iterates over the segments that readers see.
    fn iterate_segments(&self) -> impl Iterator<Item = &Segment> {
        let segments = self.segments.iter();
        segments.filter(|segment| self.includes_segment(segment))
    }

    fn includes_segment(&self, segment: &Segment) -> bool {
        self.owner.includes_object(segment.end, Some(segment.origin)) == Some(true)
    }

    pub fn count_hidden_segments(&self) -> usize {
        self.segments.len() - self.iterate_segments().count()
    }

    pub fn find_end(&self) -> Position {
        self.iterate_segments().map(|segment| segment.end).max().unwrap_or_default()
    }

    /// Returns whether the archived log is a prefix of the log with `lineage` that ends at `end`.
    pub fn is_prefix_of(&self, lineage: &Lineage, end: Position) -> bool {
        self.iterate_segments().all(|segment| {
            segment.end <= end && lineage.find_origin(segment.end) == Some(segment.origin)
        })
    }

    pub fn check_was_owner(&self, epoch: Epoch) {
        assert!(self.owner_epochs.contains(&epoch), "epoch {epoch} serves before it is the owner");
    }

    /// Asserts that the archive has the log of `replica` up to its end, and no other records.
    pub fn check_log(&self, replica: &Replica) {
        let (lineage, end) = (replica.compute_end_lineage(), replica.get_log().get_end().position);
        assert!(self.is_prefix_of(&lineage, end), "the archive shows records of another log");
        let mut segments = Vec::from_iter(self.iterate_segments());
        segments.sort_by_key(|segment| segment.start);
        segments.into_iter().fold(Position(0), |end, segment| {
            assert!(segment.start <= end, "the archive lacks the log after {end}");
            end.max(segment.end)
        });
    }
}

#[derive(Default)]
pub struct Uploader {
    next_step_time: Duration,
    /// The archive's identity and the log's epoch in the last comparison, if that has passed.
    comparison: Option<(u64, Epoch)>,
}

impl Site {
    /// Compares the archive with the log, or else changes the owner and uploads. Other hosts can act
    /// between the two.
    pub(super) fn step_uploader(&mut self, index: usize, process: &mut Process) {
        let Process { replica, uploader, .. } = process;
        if self.now < uploader.next_step_time {
            return;
        }
        uploader.next_step_time = self.now + self.draw_duration(MAX_STEP_MILLIS);
        let write_time = self.now + self.draw_duration(self.archive.max_write_millis);
        let (archive, comparison) = (&mut self.archive, uploader.comparison.take());
        let is_failing = archive.is_lost || !self.hosts[index].reaches_archive;
        let failure = is_failing.then(|| "the archive does not answer".to_owned());
        replica.handle_archive_event(ArchiveEvent::Failure(failure));
        if is_failing {
            return;
        }
        let archived = archive.find_end();
        replica.handle_archive_event(ArchiveEvent::End(archived));
        replica.handle_archive_event(ArchiveEvent::Owner(archive.get_owner_epoch()));
        let lineage = replica.get_log().get_state().get_lineage().clone();
        let (epoch, saved) = (lineage.get_epoch(), replica.get_log().get_commit().position);
        if lineage.get_epoch_start().is_none()
            || replica.check_proven().is_err()
            || !lineage.includes_epoch(archive.get_owner_epoch())
        {
            return;
        }
        if comparison != Some((archive.identity, epoch)) {
            let status = replica.get_status();
            if archive.is_prefix_of(&lineage, saved) {
                uploader.comparison = Some((archive.identity, epoch));
            } else if saved >= archived || replica.is_leader() && status.log_end < archived {
                let cause = "the archive holds log that this cluster does not have".to_owned();
                replica.handle_archive_event(ArchiveEvent::Conflict(cause));
            }
            return;
        }
        archive.owner.advance(&lineage, archived);
        archive.owner.names_origins = true;
        archive.owner_epochs.insert(epoch);
        replica.handle_archive_event(ArchiveEvent::Verified(epoch));
        let start = archive.find_end();
        if saved > start {
            let origin = archive.owner.choose_origin(&lineage, saved).expect("origins are named");
            archive.pending_writes.push((write_time, Segment { start, end: saved, origin }));
        }
    }
}

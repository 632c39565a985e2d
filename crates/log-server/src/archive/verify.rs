//! Compares the archive with this replica's log, so that it trims only what is really archived.

use std::time::Duration;

use surgepage_archive::{Archive, ArchiveError, LogChecksums, SegmentBuilder, StoredSegment};
use surgepage_format::Position;
use surgepage_log::entry::Entry;
use surgepage_log::storage::{ReadError, ReadStart};
use surgepage_log::{ArchiveEvent, CoreStatus, LogCreation, OTHER_OWNER_CAUSE, Replica};
use surgepage_protocol::Epoch;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use tokio::time::sleep;

use super::health::report_event;
use super::source::report_source;
use crate::LogHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The leader claims the archive first, because stores delay conditional writes that conflict.
const FOLLOWER_CLAIM_DELAY: Duration = Duration::from_millis(100);

/// A replica that is current for this many polls has all the log that was saved before the first.
const SETTLED_POLL_COUNT: u32 = 100;

/// Of the segments from before this process saw the log, only this many newest are downloaded. Their
/// uploaders had compared the older ones with the same log.
const MAX_DOWNLOAD_COUNT: usize = 8;

/// The headers of this many segments are read in a few round trips.
const HEADERS_PER_STEP: usize = 256;

#[derive(Debug, thiserror::Error)]
pub(super) enum UploadError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("cannot read the log after the archived position {0}: {1}")]
    Read(Position, ReadError),
    #[error(
        "the archive holds log up to position {0} that this cluster does not have; restore the \
         archive into a new cluster, or configure a new archive url"
    )]
    Diverged(Position),
    #[error(
        "the archive has lost objects under log/ up to position {0}; put them back, or start a new \
         archive"
    )]
    LostLog(Position),
    #[error(
        "the archive's pages were imported after this log had started; configure this log's own \
         archive, or give up its records and move every node's directory aside"
    )]
    LateImport,
    #[error("{OTHER_OWNER_CAUSE}")]
    OtherOwner,
    #[error("a new epoch has begun, whose log must be compared with the archive")]
    NewEpoch,
}

/// An archive that this replica's log owns.
pub(super) struct OwnedArchive<'a> {
    handle: &'a LogHandle,
    /// The epoch whose log is compared with the archive.
    epoch: Epoch,
    /// Whether that epoch is recorded as the owner. No upload precedes that.
    pub is_owner: bool,
    pub archive: Archive,
    /// The end of the archived log that is known to equal the replica's.
    pub archived: Position,
}

impl<'a> OwnedArchive<'a> {
    /// Opens the archive, checks that it holds this replica's log, and makes its epoch the owner.
    pub async fn open(handle: &'a LogHandle) -> Result<Self, UploadError> {
        let archive = open_or_create_archive(handle).await?;
        let last_end = archive.find_last_segment_end().await?;
        report_event(handle, ArchiveEvent::End(last_end));
        report_event(handle, ArchiveEvent::Owner(archive.read_owner_epoch().await?));
        // A replica that is catching up may not know the owner's epoch yet.
        let has_served = loop {
            if get_lineage(handle).get_epoch() != ANY_EPOCH
                && may_use_log(&handle.inspect_replica(Replica::get_status))
                && let Some(has_served) = handle.inspect_replica(Replica::check_has_served)
            {
                break has_served;
            }
            wait_for_log(handle).await;
        };
        let epoch = get_lineage(handle).get_epoch();
        let owner_epoch = check_owner(handle, &archive).await?;
        // The page servers would never load pages that were imported after they had begun.
        if owner_epoch == ANY_EPOCH
            && last_end <= handle.get_config().start_position
            && archive.is_import_with_owner_history()
            && has_served
        {
            return Err(UploadError::LateImport);
        }
        let archived = handle.get_status().trimmed.max(archive.read_log_start().await?);
        let mut owned = Self { handle, epoch, is_owner: owner_epoch == epoch, archive, archived };
        owned.wait_until_saved(last_end).await?;
        let trimmed = handle.get_status().trimmed;
        if trimmed > last_end && trimmed > owned.archive.find_last_segment_end().await? {
            return Err(UploadError::LostLog(trimmed));
        }
        owned.archived = trimmed.max(owned.archive.read_log_start().await?);
        owned.verify_new_segments().await?;
        if !owned.is_owner && !handle.inspect_replica(Replica::is_leader) {
            sleep(FOLLOWER_CLAIM_DELAY).await;
        }
        // A full archive refuses the write, which must not keep retention from freeing space.
        // The next check of the ownership repeats it.
        let claim_archive = async {
            owned.claim_ownership(owner_epoch).await?;
            Ok(owned.archive.raise_identity_version().await?)
        };
        match claim_archive.await {
            Err(UploadError::Archive(error)) if owner_epoch != ANY_EPOCH => {
                tracing::warn!(%error, "cannot change the archive's owner")
            }
            result => result?,
        }
        report_source(handle, &owned.archive).await?;
        Ok(owned)
    }

    /// Fails once the log's epoch is no longer the compared one.
    pub fn check_epoch(&self) -> Result<(), UploadError> {
        let epoch = self.handle.inspect_replica(Replica::get_epoch);
        (epoch == self.epoch).then_some(()).ok_or(UploadError::NewEpoch)
    }

    /// Lets the replica serve, if its epoch owns the archive.
    pub fn report_ownership(&self) {
        if self.is_owner {
            report_event(self.handle, ArchiveEvent::Verified(self.epoch));
        }
    }

    /// Replaces the owner `owner_epoch` if it is an earlier one, or if an earlier release wrote it.
    async fn claim_ownership(&mut self, owner_epoch: Epoch) -> Result<(), UploadError> {
        if owner_epoch != self.epoch || !self.archive.get_lineage().await?.names_origins {
            let lineage = get_lineage(self.handle);
            self.check_epoch()?;
            self.archive.claim_verified_ownership(&lineage, self.archived).await?;
        }
        self.is_owner = true;
        Ok(())
    }

    /// Checks that the archive is the same one, is still this log's, and still reaches `archived`.
    pub async fn check_ownership(&mut self) -> Result<(), UploadError> {
        let archive = &self.archive;
        archive.check_identity().await?;
        let last_position = Position(self.archived.0.saturating_sub(1));
        let (owner_epoch, last_segments) =
            tokio::try_join!(check_owner(self.handle, archive), async {
                Ok(archive.list_next_segments(last_position).await?)
            },)?;
        self.claim_ownership(owner_epoch).await?;
        if last_segments.is_empty() {
            let log_start = self.archive.read_log_start().await?;
            if log_start < self.archived {
                return Err(UploadError::LostLog(self.archived));
            }
            self.wait_until_saved(log_start).await?;
            self.archived = log_start;
        }
        Ok(())
    }

    /// Advances `archived` over the segments of other uploaders, and repairs damaged ones.
    pub async fn verify_new_segments(&mut self) -> Result<(), UploadError> {
        let segments = self.archive.list_segments_after(self.archived).await?;
        let Some(end) = segments.last().map(|last| last.range.end) else { return Ok(()) };
        report_event(self.handle, ArchiveEvent::End(end));
        self.wait_until_saved(end).await?;
        self.verify_segments(&segments).await
    }

    /// Waits until the replica has the `archived` position. It fails if the log service has lost it.
    async fn wait_until_saved(&mut self, archived: Position) -> Result<(), UploadError> {
        let (mut current_poll_count, mut checked_end) = (0, self.archived);
        while current_poll_count < SETTLED_POLL_COUNT {
            let status = self.handle.inspect_replica(Replica::get_status);
            if may_use_log(&status) && status.saved >= archived {
                return Ok(());
            }
            if status.is_disk_full && status.saved > checked_end {
                // The replica can receive the rest only after it has trimmed what it has.
                checked_end = status.saved;
                let mut segments = self.archive.list_segments_after(self.archived).await?;
                segments.retain(|segment| segment.range.end <= status.saved);
                self.verify_segments(&segments).await?;
                self.handle.set_archived(self.archived);
            }
            let lacks_log =
                status.is_current && status.leader.is_some() && status.log_end < archived;
            current_poll_count = if lacks_log { current_poll_count + 1 } else { 0 };
            wait_for_log(self.handle).await;
        }
        Err(UploadError::Diverged(archived))
    }

    /// Advances `archived` over `segments`, which continue it, and whose log the replica has saved.
    async fn verify_segments(&mut self, segments: &[StoredSegment]) -> Result<(), UploadError> {
        let Some(end) = segments.last().map(|last| last.range.end) else { return Ok(()) };
        extend_checksums(self.handle, end).await;
        let checksums = self.handle.0.archive.checksums.lock().await;
        let (mut expected, mut suspects) = (Vec::new(), Vec::new());
        for (index, &segment) in segments.iter().enumerate() {
            match checksums.find_checksum(segment.range) {
                None if index + MAX_DOWNLOAD_COUNT >= segments.len() => suspects.push(segment),
                checksum => expected.push((segment, checksum)),
            }
        }
        drop(checksums);
        for expected in expected.chunks(HEADERS_PER_STEP) {
            suspects.extend(self.archive.find_mismatched_segments(expected).await?);
            self.handle.0.archive.record_step();
        }
        for segment in suspects {
            self.compare_segment(segment).await?;
            self.handle.0.archive.record_step();
        }
        self.archive.sync_segments(segments).await?;
        self.archived = end;
        Ok(())
    }

    /// Downloads a segment, and compares the part of it that the replica has not trimmed.
    async fn compare_segment(&self, segment: StoredSegment) -> Result<(), UploadError> {
        let range = segment.range;
        let start = range.start.max(self.handle.get_status().trimmed).min(range.end);
        let mut own_segment = SegmentBuilder::new(start);
        fill_segment(self.handle, &mut own_segment, range.end).await?;
        let batches = match self.archive.read_segment(segment).await {
            Err(error) if error.is_damage() && own_segment.get_end() == range.end => {
                tracing::warn!(%error, "uploading a damaged segment again");
                // Whichever log owns the archive now, a segment with this origin has these batches.
                own_segment.stamp = segment.stamp;
                return Ok(self.archive.replace_segment(own_segment).await?);
            }
            result => result?,
        };
        let mut archived_segment = SegmentBuilder::new(start);
        for batch in batches.iter().filter(|batch| batch.start >= start) {
            archived_segment.push_batch(&batch.bytes);
        }
        let is_equal = own_segment == archived_segment && own_segment.get_end() == range.end;
        is_equal.then_some(()).ok_or(UploadError::Diverged(range.end))
    }
}

/// Reports the archive's owner to the replica, and returns it if it is an epoch of this log or none.
pub(super) async fn check_owner(
    handle: &LogHandle,
    archive: &Archive,
) -> Result<Epoch, UploadError> {
    let owner_epoch = archive.read_owner_epoch().await?;
    report_event(handle, ArchiveEvent::Owner(owner_epoch));
    let is_known = get_lineage(handle).includes_epoch(owner_epoch);
    is_known.then_some(owner_epoch).ok_or(UploadError::OtherOwner)
}

/// Only the leader of a log that never had a writer creates the archive. For any other log, a
/// missing archive may be unmounted, and a second one would let the replicas trim.
async fn open_or_create_archive(handle: &LogHandle) -> Result<Archive, ArchiveError> {
    let config = handle.get_config();
    loop {
        let (is_leader, is_unused) = handle.inspect_replica(|replica| {
            let is_empty = replica.get_log().get_end().index == 0;
            let has_witness = replica.get_log_creation() == LogCreation::Refused;
            (replica.is_leader(), is_empty || (replica.is_log_unused() && !has_witness))
        });
        if is_leader && is_unused {
            return Archive::open_or_create(config).await;
        }
        match Archive::open(config).await {
            Err(ArchiveError::NotCreated { .. }) if is_unused => wait_for_log(handle).await,
            result => return result,
        }
    }
}

pub(super) fn get_lineage(handle: &LogHandle) -> Lineage {
    handle.inspect_replica(|replica| replica.get_log().get_state().get_lineage().clone())
}

/// Sleeps once, for a reason that is not the archive.
async fn wait_for_log(handle: &LogHandle) {
    sleep(POLL_INTERVAL).await;
    handle.0.archive.record_step();
}

/// A recovering replica waits until it has caught up, unless it first needs the space that
/// archiving frees. What it knows to be saved is saved either way.
fn may_use_log(status: &CoreStatus) -> bool {
    !status.is_recovering || status.is_disk_full
}

/// Adds the saved batches up to `max_end` to `segment`, until it is full.
pub(super) async fn fill_segment(
    handle: &LogHandle,
    segment: &mut SegmentBuilder,
    max_end: Position,
) -> Result<(), UploadError> {
    while !segment.is_full() && segment.get_end() < max_end {
        let start = segment.get_end();
        let entries = handle.read_entries(ReadStart::AfterPosition(start)).await;
        let entries = entries.map_err(|error| UploadError::Read(start, error))?;
        for batch in entries.iter().flat_map(Entry::iterate_batches) {
            if batch.start == segment.get_end() && batch.get_end() <= max_end && !segment.is_full()
            {
                segment.push_batch(batch.records);
            }
        }
        if segment.get_end() == start {
            break;
        }
    }
    Ok(())
}

/// Computes the checksums of the saved log while it is still in memory. It never returns.
pub(super) async fn follow_saved_log(handle: &LogHandle) {
    let mut saved_position = handle.watch_saved_position();
    while saved_position.changed().await.is_ok() {
        let saved = *saved_position.borrow_and_update();
        extend_checksums(handle, saved).await;
        sleep(POLL_INTERVAL).await;
    }
}

async fn extend_checksums(handle: &LogHandle, end: Position) {
    let mut checksums = handle.0.archive.checksums.lock().await;
    checksums.discard_before(handle.0.archive.status.borrow().archived);
    while checksums.get_end() < end {
        let start = checksums.get_end();
        let (entries, saved) = handle.inspect_replica(|replica| {
            let log = replica.get_log();
            (
                log.read_committed(ReadStart::AfterPosition(start), 1 << 20),
                log.get_commit().position,
            )
        });
        for (batch, checksum) in entries.iter().flatten().flat_map(Entry::iterate_batch_checksums) {
            if batch.start == checksums.get_end() {
                checksums.push_batch(batch.records.len(), checksum);
            }
        }
        if checksums.get_end() == start {
            // The entries have left memory, so their segments are compared by downloads.
            *checksums = LogChecksums::new(saved);
            return;
        }
    }
}

//! Compares the archive with this replica's log, so that it trims only what is really archived.

use std::time::Duration;

use surgepage_archive::{
    Archive, ArchiveError, Claimant, LogChecksums, SegmentBuilder, StoredSegment,
};
use surgepage_format::Position;
use surgepage_log::Replica;
use surgepage_log::entry::Entry;
use surgepage_log::storage::{ReadError, ReadStart};
use surgepage_protocol::ProtocolVersion;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use tokio::time::sleep;

use super::ownership::{check_import, create_claimant};
use super::update_health;
use crate::LogHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A replica that is current for this many polls has all the log that was saved before the first.
const SETTLED_POLL_COUNT: u32 = 100;

/// Of the segments from before this process saw the log, only this many newest are downloaded. Their
/// uploaders had compared the older ones with the same log.
const MAX_DOWNLOAD_COUNT: usize = 8;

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
        "the archive's pages were imported after this log had started; start every node on an \
         empty directory, or configure this log's own archive"
    )]
    LateImport,
    /// The archive does not know this replica, but a node that has not answered yet may confirm it.
    #[error("no other node has confirmed this replica yet, and {0}")]
    Unconfirmed(ArchiveError),
}

impl UploadError {
    /// Returns whether the archive is known to belong to another log.
    pub fn is_conflict(&self) -> bool {
        use ArchiveError::{OtherLog, OtherReplicas};
        matches!(
            self,
            Self::Diverged(_)
                | Self::LateImport
                | Self::Archive(OtherLog { .. } | OtherReplicas { .. })
        )
    }
}

/// An archive that this replica's log owns.
pub(super) struct OwnedArchive<'a> {
    handle: &'a LogHandle,
    pub claimant: Claimant,
    /// Whether this process has recorded its epoch and location. No upload precedes that.
    has_claimed: bool,
    pub archive: Archive,
    /// The end of the archived log that is known to equal the replica's.
    pub archived: Position,
}

impl<'a> OwnedArchive<'a> {
    /// Opens the archive, checks that it holds this replica's log, and claims it.
    pub async fn open(handle: &'a LogHandle) -> Result<Self, UploadError> {
        let archive = open_or_create_archive(handle).await?;
        let last_end = archive.find_last_segment_end().await?;
        update_health(handle, |health| health.archive_end = last_end);
        // A replica that is catching up may not know the owner's epoch yet.
        while get_lineage(handle).get_epoch() == ANY_EPOCH || !may_use_log(&handle.get_status()) {
            wait_for_log(handle).await;
        }
        let claimant = create_claimant(handle, &archive).await?;
        if last_end <= handle.get_config().start_position {
            check_import(handle, &archive).await?;
        }
        let archived = handle.get_status().trimmed.max(archive.read_log_start().await?);
        let mut owned = Self { handle, claimant, has_claimed: false, archive, archived };
        owned.wait_until_saved(last_end).await?;
        let trimmed = handle.get_status().trimmed;
        if trimmed > last_end && trimmed > owned.archive.find_last_segment_end().await? {
            return Err(UploadError::LostLog(trimmed));
        }
        owned.archived = trimmed.max(owned.archive.read_log_start().await?);
        owned.verify_new_segments().await?;
        match owned.claim_ownership().await {
            Err(error) if error.is_conflict() || handle.inspect_replica(Replica::is_log_unused) => {
                Err(error)
            }
            // Only the recorded owner outweighs an earlier conflict.
            Err(error) if handle.0.archive.has_conflict() => Err(error),
            // A full archive refuses the claim, which must not keep retention from freeing space.
            _ => Ok(owned),
        }
    }

    async fn claim_ownership(&mut self) -> Result<(), UploadError> {
        self.archive.claim_ownership(&self.claimant, &get_lineage(self.handle)).await?;
        // The owner now has this process's directory, which stays valid when its peers move.
        (self.has_claimed, self.claimant.is_relocated) = (true, false);
        Ok(())
    }

    /// Checks that the archive is the same one, is still this log's, and still reaches `archived`.
    pub async fn check_ownership(&mut self) -> Result<(), UploadError> {
        let (archive, lineage) = (&self.archive, get_lineage(self.handle));
        archive.check_identity().await?;
        let (is_recorded, last_segments) = tokio::try_join!(
            archive.check_owner(&self.claimant, &lineage),
            archive.list_next_segments(Position(self.archived.0.saturating_sub(1))),
        )?;
        if !is_recorded || !self.has_claimed {
            self.claim_ownership().await?;
        }
        let cluster_version = self.handle.inspect_replica(Replica::get_cluster_version);
        if cluster_version.is_at_least(ProtocolVersion::V0_3)
            && !self.archive.get_lineage().await?.names_origins
        {
            self.archive.enable_origin_names().await?;
        }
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
        let (mut known, mut suspects) = (Vec::new(), Vec::new());
        for (index, &segment) in segments.iter().enumerate() {
            let StoredSegment { range, object_bytes, .. } = segment;
            if let Some(checksum) = checksums.find_checksum(range) {
                known.push((segment, checksum));
            } else if index + MAX_DOWNLOAD_COUNT >= segments.len()
                || object_bytes <= range.end.bytes_since(range.start)
            {
                suspects.push(segment);
            }
        }
        drop(checksums);
        suspects.extend(self.archive.find_mismatched_segments(known).await?);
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

/// Only the leader of a log that never had a writer creates the archive. For any other log, a
/// missing archive may be unmounted, and a second one would let the replicas trim.
async fn open_or_create_archive(handle: &LogHandle) -> Result<Archive, ArchiveError> {
    let config = handle.get_config();
    loop {
        let (is_leader, is_unused) =
            handle.inspect_replica(|replica| (replica.is_leader(), replica.is_log_unused()));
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
fn may_use_log(status: &ReplicaStatus) -> bool {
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
        for batch in entries.iter().flatten().flat_map(Entry::iterate_batches) {
            if batch.start == checksums.get_end() {
                checksums.push_batch(batch.records);
            }
        }
        if checksums.get_end() == start {
            // The entries have left memory, so their segments are compared by downloads.
            *checksums = LogChecksums::new(saved);
            return;
        }
    }
}

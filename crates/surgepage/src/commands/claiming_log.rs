//! Compares the records of a log that claims an archive with the archive and with the old logs.
//!
//! Two copies of a log keep its epoch and elect leaders of equal terms, so neither their ends nor
//! their lineages show that one contains the other.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use surgepage_archive::Archive;
use surgepage_client::{Client, ClientError};
use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::log::{ComputeLogChecksum, GetReplicaStatus};
use surgepage_protocol::{ReplicaId, ServiceError};

/// The largest range of one request, which a replica must read within the call's timeout.
const MAX_RANGE_BYTES: u64 = 16 << 20;

/// How many of the archive's newest segments are downloaded, as by a replica that starts.
const MAX_SEGMENT_COUNT: usize = 8;

/// The saved log of the claiming cluster's leader.
pub struct ClaimingLog<'a> {
    client: &'a Client,
    leader: ReplicaId,
    /// The end of the archived log.
    pub archived: Position,
    /// The end of the saved log.
    pub saved: Position,
    /// The position after which only an old replica can show that its records are in this log.
    comparison_start: Position,
}

impl<'a> ClaimingLog<'a> {
    /// Fails if `archive` holds later or other records than the log of `leader`.
    pub async fn compare_with_archive(
        archive: &Archive,
        client: &'a Client,
        leader: ReplicaId,
    ) -> anyhow::Result<Self> {
        let archived = archive.find_last_segment_end().await?;
        let status = client.call_replica(leader, &GetReplicaStatus {}).await?;
        let (saved, trimmed) = (status.saved, status.trimmed);
        ensure!(
            archived <= saved,
            "the archive holds log up to position {archived}, but this log ends at {saved}"
        );
        let mut log =
            Self { client, leader, archived, saved, comparison_start: archived.max(trimmed) };
        let segments = archive.list_segments_before(archived).await?.into_iter().rev();
        for segment in segments.take(MAX_SEGMENT_COUNT).filter(|last| last.range.end > trimmed) {
            let range = segment.range;
            let (start, end) = (range.start.max(trimmed), range.end);
            let batches = match archive.read_segment(segment).await {
                // The owner's replicas upload a damaged segment again.
                Err(error) if error.is_damage() => {
                    log.comparison_start = start;
                    continue;
                }
                result => result?,
            };
            let bytes = Vec::from_iter(batches.into_iter().map(|batch| batch.bytes)).concat();
            let expected = compute_checksum(&bytes[start.bytes_since(range.start) as usize..]);
            let request = ComputeLogChecksum { start, end, is_byte_range: true };
            // A leader of an earlier release that gives no checksum compares the segment later.
            ensure!(
                log.request_checksum(&request).await?.is_none_or(|checksum| checksum == expected),
                "the archive's log differs from this log between positions {start} and {end}; \
                 keep the archive's owner, or give this cluster its own archive url"
            );
        }
        Ok(log)
    }

    /// Fails unless this log has the records of `old_log`, which retains `old_range`, as far as
    /// both reach and up to `accept_loss_after`. `request_old_checksum` reads `old_log`.
    pub async fn compare_with_old_log(
        &self,
        old_log: &str,
        old_range: Range<Position>,
        accept_loss_after: Option<Position>,
        request_old_checksum: impl AsyncFn(&ComputeLogChecksum) -> anyhow::Result<Option<u32>>,
    ) -> anyhow::Result<()> {
        let comparison_end = old_range.end.min(self.saved);
        let comparison_end = comparison_end.min(accept_loss_after.unwrap_or(Position::MAX));
        let mut start = self.comparison_start.max(old_range.start);
        while start < comparison_end {
            let end = comparison_end.min(start + MAX_RANGE_BYTES);
            let request = ComputeLogChecksum { start, end, is_byte_range: true };
            let advice = format!("add --accept-loss-after {start} to drop what this log lacks");
            let old_checksum = request_old_checksum(&request).await.with_context(|| {
                format!("cannot read {old_log} after position {start}; try again, or {advice}")
            })?;
            let Some((old_checksum, checksum)) =
                old_checksum.zip(self.request_checksum(&request).await?)
            else {
                bail!(
                    "a replica of an earlier release cannot show that this log has the records of \
                     {old_log} between positions {start} and {end}; let the old replicas archive \
                     them, restart the replicas with this release's binary, or {advice}"
                );
            };
            ensure!(
                old_checksum == checksum,
                "{old_log} holds other records than this log between positions {start} and {end}; \
                 keep the old cluster, or {advice}"
            );
            start = end;
        }
        Ok(())
    }

    async fn request_checksum(&self, request: &ComputeLogChecksum) -> anyhow::Result<Option<u32>> {
        match self.client.call_replica(self.leader, request).await {
            // An earlier release lacks the method.
            Err(ClientError::Service(ServiceError::Invalid { .. })) => Ok(None),
            result => Ok(result?),
        }
    }
}

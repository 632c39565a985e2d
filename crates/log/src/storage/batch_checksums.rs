//! Computes the checksums of recent batches, which the snapshots of earlier releases lack.

use std::collections::BTreeMap;

use surgepage_format::{Position, compute_checksum};

use super::{LogStorage, ReadStart, RecoveredLog};
use crate::annotations::BatchChecksums;

/// How much log before the snapshot is read.
const SCANNED_SEGMENT_COUNT: u64 = 2;

impl LogStorage {
    /// A batch that cannot be read keeps no checksum, so only the length of its resend is compared.
    pub(super) fn restore_batch_checksums(&self, recovered: &mut RecoveredLog) {
        let (commit, scanned_bytes) =
            (recovered.commit, SCANNED_SEGMENT_COUNT * self.segment_bytes as u64);
        let start = Position(commit.position.0.saturating_sub(scanned_bytes))
            .max(self.get_log_start().position);
        if !recovered.state.lacks_batch_checksum_after(start) {
            return;
        }
        let mut checksums = BTreeMap::<_, BatchChecksums>::new();
        let mut read_start = ReadStart::AfterPosition(start);
        while let Ok(entries) = self.read_entries(read_start, commit.index)
            && let Some(last_entry) = entries.last()
        {
            for batch in entries.iter().flat_map(|entry| entry.iterate_batches()) {
                let checksum = compute_checksum(batch.records);
                checksums.entry(batch.writer).or_default().push_checksum(batch.sequence, checksum);
            }
            read_start = ReadStart::AfterIndex(last_entry.end.index);
        }
        recovered.state.add_batch_checksums(checksums);
    }
}

//! Computes the checksums of recent batches, which the snapshots of release 0.1.x lack.

use std::collections::BTreeMap;

use surgepage_format::compute_checksum;

use super::{LogStorage, ReadStart, RecoveredLog};
use crate::annotations::BatchChecksums;

impl LogStorage {
    /// A batch that cannot be read keeps no checksum, so its resend is refused.
    pub(super) fn restore_batch_checksums(&self, recovered: &mut RecoveredLog) {
        let mut read_end = self.get_log_start().position;
        let mut checksums = BTreeMap::<_, BatchChecksums>::new();
        for start in recovered.state.list_batch_starts_to_checksum(read_end) {
            if start < read_end {
                continue;
            }
            let entries =
                self.read_entries(ReadStart::AfterPosition(start), recovered.commit.index);
            for batch in entries.iter().flatten().flat_map(|entry| entry.iterate_batches()) {
                let checksum = compute_checksum(batch.records);
                checksums.entry(batch.writer).or_default().push_checksum(batch.sequence, checksum);
                read_end = batch.get_end();
            }
        }
        recovered.state.add_batch_checksums(checksums);
    }
}

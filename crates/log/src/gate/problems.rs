//! What a replica reports about its verdict.

use surgepage_protocol::control::problem::{Impact, Problem};

use super::{Gate, HoldReason, RefusalReason, Verdict};

/// The cause of a refusal for the archive's owner.
pub const OTHER_OWNER_CAUSE: &str = "the archive belongs to another log; mount this cluster's \
    current log disks, restore the archive into a new cluster, or configure a new archive url";

impl Gate {
    /// Returns why the replica accepts no request, or else the archive's failure.
    pub fn find_problem(&self, is_leader: bool) -> Option<Problem> {
        let failure = self.archive_failure.as_deref();
        let awaited = match self.verdict {
            Verdict::Refuse(RefusalReason::OtherAddress) => return self.find_address_problem(),
            Verdict::Refuse(RefusalReason::OtherLog) => {
                let mut cause = self.record.refusal.clone()?;
                if let Some(error) = failure.filter(|error| *error != cause) {
                    cause +=
                        &format!("; the configured archive has not accepted it since: {error}");
                }
                return Some(Problem::new("archive_diverged", Impact::Diverged, cause));
            }
            Verdict::Hold(HoldReason::UnknownOwner) => "it has the epoch that owns the archive",
            Verdict::Hold(HoldReason::ArchiveCheck) => "the archive is checked",
            Verdict::Hold(HoldReason::RefusedPeer(peer)) => {
                &format!("the archive is checked, since it has refused log replica {peer}")
            }
            Verdict::Hold(HoldReason::NoMajority) => "the archive or a majority confirms its epoch",
            Verdict::Hold(HoldReason::EpochLease | HoldReason::Witness) | Verdict::Serve => {
                return Some(Problem::new("archive_failing", Impact::Degraded, failure?));
            }
        };
        let detail = failure.map(|error| format!(": {error}")).unwrap_or_default();
        let cause = format!("the log is not served until {awaited}{detail}");
        let impact = match is_leader && failure.is_some() {
            true => Impact::WritesStopped,
            false => Impact::NodeUnavailable,
        };
        Some(Problem::new("archive_unverified", impact, cause))
    }

    /// Returns why a restore takes no append yet.
    pub fn find_source_problem(&self) -> Option<Problem> {
        let url = self.record.unpinned_source.as_ref()?;
        let cause = format!(
            "the restore takes no writes until its pages are copied, because the archive at {url} \
             has no pin for it"
        );
        Some(Problem::new("restore_read_only", Impact::WritesStopped, cause))
    }

    fn find_address_problem(&self) -> Option<Problem> {
        let (id, own_address, address) = (self.id, &self.address, self.find_other_address()?);
        let cause = format!(
            "the address of log replica {id} is {address}, but this process has {own_address}; run \
             it at {address}, or move it with `log replace-replica` or, without a quorum, `log \
             force-recover`. To copy a cluster, use `surgepage restore`"
        );
        Some(Problem::new("log_replica_misplaced", Impact::NodeUnavailable, cause))
    }
}

//! The quorum rule, which tolerates a replica that restarts with an empty or older disk.
//!
//! Such a replica has forgotten votes and acknowledgements, so a plain majority that includes it
//! need not intersect an earlier majority. Every vote and acknowledgement therefore carries the
//! sender's [`DiskTrust`], and a quorum must be a majority without the stale disks in it, and
//! without one of the unproven disks, which may be an older copy.
//!
//! A replica becomes [`DiskTrust::Proven`] in two ways. At startup, its disk matches the high-water
//! mark. Or it durably holds a committed entry that was created after it started: a majority of
//! current disks then holds that entry, so nothing that it forgot can decide anything any more.
//!
//! A quorum can outvote only one older disk, so it must not collect one after another. A replica
//! that is not proven therefore counts only for an election or an entry that began after its process
//! was known. All such supporters were then running at that one moment.

use surgepage_protocol::control::log::DiskTrust;

/// Returns whether `supporters` are a quorum of `replica_count` replicas.
///
/// With `is_log_empty` the log has no entry, so the empty disks of a new cluster are not known
/// to be stale.
pub fn has_quorum(
    supporters: impl IntoIterator<Item = DiskTrust>,
    replica_count: usize,
    is_log_empty: bool,
) -> bool {
    let (mut supporter_count, mut stale_count, mut has_unproven) = (0, 0, false);
    for trust in supporters {
        supporter_count += 1;
        let is_stale = trust == DiskTrust::Stale && !is_log_empty;
        stale_count += usize::from(is_stale);
        has_unproven |= trust != DiskTrust::Proven && !is_stale;
    }
    // A single replica has nobody to outvote it.
    let discounted_count = stale_count + usize::from(has_unproven && replica_count > 1);
    supporter_count - discounted_count > replica_count / 2
}

/// Returns whether `voters`, which hold no entry, show that none was saved. Any voter that is not
/// proven may have lost its disk, and a replica that has not voted may then hold the only copy.
pub(super) fn proves_log_is_empty(
    voters: impl ExactSizeIterator<Item = DiskTrust>,
    replica_count: usize,
) -> bool {
    voters.len() == replica_count
        || voters.filter(|trust| *trust == DiskTrust::Proven).count() > replica_count / 2
}

#[cfg(test)]
mod tests {
    use super::DiskTrust::{Proven, Stale, Unproven};
    use super::has_quorum;

    #[test]
    fn quorum_outvotes_one_stale_disk() {
        assert!(has_quorum([Proven, Proven], 3, false));
        assert!(!has_quorum([Proven, Unproven], 3, false));
        assert!(has_quorum([Unproven; 3], 3, false));
        assert!(!has_quorum([Proven, Proven, Unproven], 5, false));
        assert!(has_quorum([Unproven; 4], 5, false));
        assert!(has_quorum([Unproven], 1, false));
    }

    #[test]
    fn quorum_outvotes_an_older_disk_in_addition_to_the_stale_ones() {
        assert!(!has_quorum([Proven, Unproven, Stale], 3, false));
        assert!(!has_quorum([Proven, Proven, Unproven, Stale], 5, false));
        assert!(has_quorum([Unproven, Unproven, Unproven, Unproven, Stale], 5, false));
    }

    #[test]
    fn stale_disks_count_only_in_a_new_cluster() {
        assert!(!has_quorum([Proven, Stale, Stale], 3, false));
        assert!(!has_quorum([Stale], 1, false));
        assert!(!has_quorum([Stale; 2], 3, true));
        assert!(has_quorum([Stale; 3], 3, true));
    }
}

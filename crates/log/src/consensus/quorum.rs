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

/// Returns the replicas that a forced recovery declares current, in that order, as indexes into
/// `trust_levels`, which starts with the longest log. They are just enough for one quorum, so that
/// quorum includes that log.
pub fn select_forced_replicas(trust_levels: &[DiskTrust]) -> Vec<usize> {
    let replica_count = trust_levels.len();
    let is_sufficient = |forced_count| {
        let levels = trust_levels[forced_count..].iter().copied();
        has_quorum(levels.chain(vec![DiskTrust::Proven; forced_count]), replica_count, false)
    };
    let forced_count =
        (1..replica_count).find(|count| is_sufficient(*count)).unwrap_or(replica_count);
    // The longest log may supersede the proof of a disk that the quorum needs, so that gets a new one.
    let proven_indexes = (forced_count..replica_count)
        .filter(|index| trust_levels[*index] == DiskTrust::Proven && !is_sufficient(0));
    proven_indexes.chain(0..forced_count).collect()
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
    use super::{has_quorum, select_forced_replicas};

    #[test]
    fn forced_recovery_renews_the_proofs_that_its_quorum_needs() {
        assert_eq!(select_forced_replicas(&[Stale]), [0]);
        assert_eq!(select_forced_replicas(&[Proven, Stale, Stale]), [0, 1]);
        assert_eq!(select_forced_replicas(&[Proven; 3]), [0]);
        assert_eq!(select_forced_replicas(&[Unproven, Stale, Stale, Proven, Proven]), [3, 4, 0]);
    }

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

//! The seeds that run in CI, and the proof that the simulator detects bugs.

use surgepage_simulator::Simulation::Cluster;

#[test]
fn seeds_keep_every_promise_and_reach_the_rare_paths() {
    let summary = Cluster.run_seeds(0..440).unwrap_or_else(|violation| panic!("{violation}"));
    for name in [
        "catch-up from disk",
        "conflict: changed page",
        "conflict: reserved page",
        "conflict: unknown history",
        "saved conditional append",
        "disks attested",
        "exit on a disk error",
        "damaged log discarded",
        "fault: file loss",
        "fault: rollback",
        "fault: wipe",
        "fenced append",
        "handover: partition from writers",
        "handover: partition from page servers",
        "handover: slow link",
        "hidden object of lost log",
        "hidden object of replaced log",
        "hidden object without an origin",
        "lease",
        "lease checked past the history",
        "pushback",
        "repaired entry",
        "replica moved",
        "snapshot sent",
        "intervals copied from a peer",
        "page loaded from the archive",
        "shard map proposed",
        "shard map version reused after a recovery",
        "load deferred",
        "loading shard behind the applied position",
        "forced recovery",
        "failed disk read",
        "read of a bad sector",
        "read of wrong bytes",
        "indexing beside suspended pages",
        "history dropped for saved log",
        "history dropped for a writer",
        "write to a full disk",
        "memory exhausted",
        "log from the standby source",
        "reply window reopened",
        "probe of a suspect copy",
        "append with an unknown outcome",
        "refused or aborted append",
        "refusal: wrong server",
        "run read",
        "restart from a compacted journal",
        "corrupt store rebuilt",
        "page checked",
        "refusal: damaged",
        "refusal: not yet received",
        "refusal: too old",
        "repaired page",
        "version copied in place of redo",
        "store behind the trimmed log",
    ] {
        assert!(summary.counters.contains_key(name), "no seed reached {name:?}");
    }
}

#[test]
fn seed_replays_identically() {
    assert_eq!(Cluster.run_seed(7, false), Cluster.run_seed(7, false));
    assert_ne!(Cluster.run_seed(7, false), Cluster.run_seed(8, false));
}

#[cfg(debug_assertions)]
#[test]
fn planted_bugs_are_detected() {
    use rayon::prelude::*;
    use surgepage_protocol::planted_bug::{PlantedBug, set_planted_bug};

    for bug in [
        PlantedBug::ForgetChangesOfEarlierTerms,
        PlantedBug::IgnoreTruncationAsChange,
        PlantedBug::ForgetConflicts,
        PlantedBug::AcknowledgeBeforeSync,
        PlantedBug::ServeUncommittedLog,
        PlantedBug::TrimEarly,
        PlantedBug::TrustStaleDisk,
        PlantedBug::CountReplacedDisk,
        PlantedBug::SkipDeduplication,
        PlantedBug::AcceptSequenceGap,
        PlantedBug::VoteForShorterLog,
        PlantedBug::CommitWithoutDataSync,
        PlantedBug::ServeUnreceivedPosition,
        PlantedBug::IgnoreHorizon,
        PlantedBug::ServeNewerCachedPage,
        PlantedBug::IgnoreLastCopy,
        PlantedBug::KeepStaleSavedPosition,
        PlantedBug::IgnoreLagBound,
        PlantedBug::SkipEpochCheckAfterWait,
        PlantedBug::IgnoreUnindexedRecords,
        PlantedBug::ReportUncommittedShards,
        PlantedBug::SkipHistoryCopy,
        PlantedBug::ForgetRefusedWrites,
        PlantedBug::NeverHedge,
        PlantedBug::ReuseItemIndexes,
        PlantedBug::ForgetLostReplies,
        PlantedBug::IgnoreOriginTerm,
    ] {
        // These seeds pass without a planted bug, as the test above shows.
        let seeds = match bug {
            // Replicas move in these.
            PlantedBug::CountReplacedDisk => 300..400,
            // These arrange the rare cases that the two bugs need.
            PlantedBug::IgnoreOriginTerm | PlantedBug::ForgetConflicts => 400..440,
            _ => 0..300,
        };
        let violation = seeds.into_par_iter().find_map_any(|seed| {
            set_planted_bug(Some(bug));
            let result = Cluster.run_seed(seed, false);
            set_planted_bug(None);
            result.err()
        });
        let violation = violation.unwrap_or_else(|| panic!("no seed detects {bug:?}"));
        println!("{bug:?}: seed {}: {:.100}", violation.seed, violation.message);
    }
}

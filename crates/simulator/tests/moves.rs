//! The seeds of moves, copies and recoveries that run in CI.

use surgepage_simulator::Simulation::Moves;

#[test]
fn seeds_keep_one_history_and_reach_the_rare_paths() {
    let summary = Moves.run_seeds(0..500).unwrap_or_else(|violation| panic!("{violation}"));
    for name in [
        "archive lost",
        "cluster copied",
        "forced recovery",
        "late segment hidden",
        "late segment refuses the new epoch",
        "old replicas fenced",
        "old replicas keep the archive",
        "only replica moved",
        "recovery refused",
        "replica moved",
    ] {
        assert!(summary.counters.contains_key(name), "no seed reached {name:?}");
    }
}

#[test]
fn seed_replays_identically() {
    assert_eq!(Moves.run_seed(7, false), Moves.run_seed(7, false));
    assert_ne!(Moves.run_seed(7, false), Moves.run_seed(8, false));
}

#[cfg(debug_assertions)]
#[test]
fn planted_bugs_are_detected() {
    use surgepage_protocol::planted_bug::{PlantedBug, set_planted_bug};

    for (bug, expected) in [
        (PlantedBug::ServeAtAnyAddress, "acknowledges two batches"),
        (PlantedBug::ServeBeforeOwnerChange, "serves before it is the owner"),
    ] {
        set_planted_bug(Some(bug));
        let mut violations = (0..500).filter_map(|seed| Moves.run_seed(seed, false).err());
        let violation = violations.find(|violation| violation.message.contains(expected));
        println!("{bug:?}: {}", violation.unwrap_or_else(|| panic!("no seed detects {bug:?}")));
    }
}

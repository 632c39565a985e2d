//! The seeds of the election of a primary that run in CI.

use surgepage_simulator::Simulation::Failover;

#[test]
fn seeds_elect_one_primary_and_reach_the_rare_paths() {
    let summary = Failover.run_seeds(0..200).unwrap_or_else(|violation| panic!("{violation}"));
    for name in [
        "database crashed",
        "database hung",
        "fence refused",
        "log paused",
        "switchover",
        "takeover",
    ] {
        assert!(summary.counters.contains_key(name), "no seed reached {name:?}");
    }
}

#[cfg(debug_assertions)]
#[test]
fn planted_bugs_are_detected() {
    use surgepage_protocol::planted_bug::{PlantedBug, set_planted_bug};

    for (bug, expected) in [
        (PlantedBug::IgnoreFenceCondition, "without naming it"),
        (PlantedBug::CountLeaderlessTime, "has replaced a healthy primary"),
    ] {
        set_planted_bug(Some(bug));
        let mut violations = (0..200).filter_map(|seed| Failover.run_seed(seed, false).err());
        let violation = violations.find(|violation| violation.message.contains(expected));
        println!("{bug:?}: {}", violation.unwrap_or_else(|| panic!("no seed detects {bug:?}")));
    }
}

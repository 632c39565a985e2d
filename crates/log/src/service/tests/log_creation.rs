//! Empty replicas whose witnesses do not allow a new log.

use super::*;
use crate::LogCreation;

/// Runs the timers of `replicas` for `elapsed`, and returns whether one of them then leads.
fn run_elections(replicas: &mut [Replica], elapsed: Range<u64>) -> bool {
    for millis in (1000 * elapsed.start..1000 * elapsed.end).step_by(50) {
        for replica in replicas.iter_mut() {
            replica.advance_time(Duration::from_millis(millis));
            replica.handle_tick();
        }
        run_replicas(replicas, Output::default());
    }
    replicas.iter().any(Replica::is_leader)
}

#[test]
fn log_begins_only_when_every_replica_allows_it() {
    for replica_count in [1, 3] {
        let mut replicas =
            Vec::from_iter((0..replica_count).map(|id| create_replica(id, replica_count)));
        let incarnation = replicas[0].get_status().incarnation.unwrap();
        replicas[0].set_log_creation(LogCreation::Refused);
        replicas[0].allow_log_creation(incarnation).unwrap_err();
        assert!(!run_elections(&mut replicas, 0..5));
        replicas[0].set_log_creation(LogCreation::NeedsOperator);
        replicas[0].allow_log_creation(incarnation + 1).unwrap_err();
        assert!(!run_elections(&mut replicas, 5..10));
        replicas[0].allow_log_creation(incarnation).unwrap();
        assert!(run_elections(&mut replicas, 10..15));
    }
}

#[test]
fn empty_replica_with_a_witness_copies_an_existing_log() {
    let mut replicas = start_three_replicas();
    replicas[2] = create_replica(2, 3);
    replicas[2].set_log_creation(LogCreation::Refused);
    assert!(run_elections(&mut replicas, 2..5));
    assert_eq!(replicas[2].get_epoch(), replicas[0].get_epoch());
}

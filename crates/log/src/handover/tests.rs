//! A leader and its two followers, in simulated time.

use super::PartitionReporter::{Worker, Writer};
use super::*;

const LEADER: ReplicaId = ReplicaId(0);
const FOLLOWERS: [ReplicaId; 2] = [ReplicaId(1), ReplicaId(2)];
const FAULT_START_MILLIS: u64 = 5000;

#[derive(Clone, Copy, Debug)]
struct Conditions {
    /// From each follower to the leader.
    leader_round_trip_millis: [u64; 2],
    follower_round_trip_millis: u64,
    tick_interval_millis: u64,
    disk_delay_millis: u64,
    reporters: &'static [PartitionReporter],
    is_writer_heard: bool,
    are_most_servers_silent: bool,
}

const HEALTHY: Conditions = Conditions {
    leader_round_trip_millis: [1, 1],
    follower_round_trip_millis: 1,
    tick_interval_millis: 10,
    disk_delay_millis: 0,
    reporters: &[],
    is_writer_heard: true,
    are_most_servers_silent: false,
};
const SLOW_LINK: Conditions = Conditions { leader_round_trip_millis: [50, 50], ..HEALTHY };
const SLOW_DISK: Conditions = Conditions { disk_delay_millis: 50, ..HEALTHY };
const WRITER_PARTITION: Conditions =
    Conditions { reporters: &[Writer(1), Writer(2)], is_writer_heard: false, ..HEALTHY };

/// Returns each handover of five minutes, with its time in ms since the start of `fault`.
fn list_handovers(fault: Conditions, fault_millis: u64) -> Vec<(u64, HandoverCause)> {
    let (mut policy, mut observers) = <(HandoverPolicy, [LeaderObserver; 2])>::default();
    let mut handovers = Vec::new();
    for millis in (0..300_000).step_by(10) {
        let now = Duration::from_millis(millis);
        let is_faulty = (FAULT_START_MILLIS..FAULT_START_MILLIS + fault_millis).contains(&millis);
        let conditions = if is_faulty { fault } else { HEALTHY };
        for (index, observer) in observers.iter_mut().enumerate().filter(|_| millis % 50 == 0) {
            for (peer, millis) in [
                (LEADER, conditions.leader_round_trip_millis[index]),
                (FOLLOWERS[1 - index], conditions.follower_round_trip_millis),
            ] {
                observer.add_round_trip(now, peer, Duration::from_millis(millis));
            }
            for reporter in conditions.reporters {
                observer.add_partition_report(now, *reporter);
            }
            policy.add_observation(
                now,
                FOLLOWERS[index],
                observer.assess_leader(now, LEADER, 1, 1),
            );
        }
        if conditions.is_writer_heard {
            policy.add_writer_request(now);
        }
        if millis % conditions.tick_interval_millis == 0 {
            policy.add_tick(now, Some(1), millis, Some(millis - conditions.disk_delay_millis));
            let decision =
                policy.find_successors(now, &FOLLOWERS, || conditions.are_most_servers_silent);
            if let Some((cause, _)) = decision {
                policy.add_leader_change(now);
                handovers.push((millis - FAULT_START_MILLIS, cause));
            }
        }
    }
    handovers
}

#[test]
fn faulty_leader_hands_over_within_a_second() {
    let server_partition =
        Conditions { reporters: &[Worker], are_most_servers_silent: true, ..HEALTHY };
    for (fault, expected_cause) in [
        (WRITER_PARTITION, HandoverCause::WriterPartition),
        (server_partition, HandoverCause::PageServerPartition),
        (SLOW_LINK, HandoverCause::SlowLink),
        (SLOW_DISK, HandoverCause::SlowDisk),
    ] {
        let (millis, cause) = list_handovers(fault, 10_000)[0];
        assert!(millis <= 1000 && cause == expected_cause, "{cause:?} after {millis} ms");
    }
}

#[test]
fn leader_stays_through_overload_and_the_faults_of_others() {
    for fault in [
        Conditions { reporters: &[Writer(1)], ..WRITER_PARTITION },
        Conditions { is_writer_heard: true, ..WRITER_PARTITION },
        Conditions { reporters: &[Worker, Worker], ..WRITER_PARTITION },
        Conditions { are_most_servers_silent: true, ..HEALTHY },
        Conditions { leader_round_trip_millis: [50, 1], ..HEALTHY },
        Conditions { follower_round_trip_millis: 10, ..SLOW_LINK },
        Conditions { tick_interval_millis: 20, ..SLOW_LINK },
    ] {
        assert_eq!(list_handovers(fault, 60_000), [], "{fault:?}");
    }
    assert_eq!(list_handovers(SLOW_LINK, 400), []);
    assert_eq!(list_handovers(SLOW_DISK, 900), []);
}

#[test]
fn handovers_that_do_not_help_back_off() {
    let handovers = list_handovers(SLOW_LINK, 300_000);
    let gap_seconds = handovers.windows(2).map(|pair| (pair[1].0 - pair[0].0) / 1000);
    assert_eq!(Vec::from_iter(gap_seconds), [1, 2, 4, 8, 16, 32, 64, 64, 64]);
}

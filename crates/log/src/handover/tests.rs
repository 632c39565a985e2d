//! A leader and its two followers, in simulated time.

use surgepage_protocol::control::leader_health::SegmentCounts;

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
    /// A random addition to each round trip to the leader.
    jitter_millis: u64,
    /// Of the 100 segments that the leader sends to each follower between two probes.
    lost_segment_counts: [u32; 2],
    tick_interval_millis: u64,
    disk_delay_millis: u64,
    /// Of the leader, and then of each follower.
    granted_cpu_percents: [Option<u8>; 3],
    reporters: &'static [PartitionReporter],
    is_writer_heard: bool,
    are_most_servers_silent: bool,
}

const HEALTHY: Conditions = Conditions {
    leader_round_trip_millis: [1, 1],
    follower_round_trip_millis: 1,
    jitter_millis: 0,
    lost_segment_counts: [0, 0],
    tick_interval_millis: 10,
    disk_delay_millis: 0,
    granted_cpu_percents: [Some(100); 3],
    reporters: &[],
    is_writer_heard: true,
    are_most_servers_silent: false,
};
const SLOW_LINK: Conditions = Conditions { leader_round_trip_millis: [50, 50], ..HEALTHY };
const LOSSY_LINK: Conditions = Conditions { lost_segment_counts: [5, 5], ..HEALTHY };
const SLOW_DISK: Conditions = Conditions { disk_delay_millis: 50, ..HEALTHY };
const SLOW_CPU: Conditions = Conditions {
    granted_cpu_percents: [Some(27), Some(40), Some(95)],
    tick_interval_millis: 20,
    ..HEALTHY
};
const WRITER_PARTITION: Conditions =
    Conditions { reporters: &[Writer(1), Writer(2)], is_writer_heard: false, ..HEALTHY };

fn build_sample(round_trip_millis: u64, lost: u32) -> LinkSample {
    let round_trip = Duration::from_millis(round_trip_millis);
    LinkSample { round_trip, segments: SegmentCounts { sent: 100, lost } }
}

/// Returns each handover of five minutes, with its time in ms since the start of `fault`.
fn list_handovers(fault: Conditions, fault_millis: u64) -> Vec<(u64, HandoverCause)> {
    let (mut policy, mut observers) = <(HandoverPolicy, [LeaderObserver; 2])>::default();
    let (mut handovers, mut links) = (Vec::new(), PeerLinks::default());
    let mut random = fastrand::Rng::with_seed(1);
    for millis in (0..300_000).step_by(10) {
        let now = Duration::from_millis(millis);
        let is_faulty = (FAULT_START_MILLIS..FAULT_START_MILLIS + fault_millis).contains(&millis);
        let conditions = if is_faulty { fault } else { HEALTHY };
        for (index, observer) in observers.iter_mut().enumerate().filter(|_| millis % 50 == 0) {
            links.add_sample(
                now,
                FOLLOWERS[index],
                build_sample(1, conditions.lost_segment_counts[index]),
            );
            let jitter_millis = random.u64(..=conditions.jitter_millis);
            for (peer, millis) in [
                (LEADER, conditions.leader_round_trip_millis[index] + jitter_millis),
                (FOLLOWERS[1 - index], conditions.follower_round_trip_millis),
            ] {
                observer.links.add_sample(now, peer, build_sample(millis, 0));
            }
            for reporter in conditions.reporters {
                observer.add_partition_report(now, *reporter);
            }
            policy.add_observation(
                now,
                FOLLOWERS[index],
                LeaderHealth {
                    granted_cpu_percent: conditions.granted_cpu_percents[1 + index],
                    ..observer.assess_leader(now, LEADER, Term(1), 1)
                },
            );
        }
        policy.granted_cpu_percent = conditions.granted_cpu_percents[0];
        if conditions.is_writer_heard {
            policy.add_writer_request(now);
        }
        if millis % conditions.tick_interval_millis == 0 {
            policy.add_tick(
                now,
                Some(Term(1)),
                millis,
                Some(millis - conditions.disk_delay_millis),
            );
            let decision = policy
                .find_successors(now, &FOLLOWERS, &links, || conditions.are_most_servers_silent);
            if let Some((cause, successors)) = decision {
                assert!(cause != HandoverCause::SlowCpu || successors == FOLLOWERS[1..]);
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
        (SLOW_CPU, HandoverCause::SlowCpu),
    ] {
        let (millis, cause) = list_handovers(fault, 10_000)[0];
        assert!(millis <= 1000 && cause == expected_cause, "{cause:?} after {millis} ms");
    }
}

#[test]
fn reports_before_the_writers_change_their_route_cause_a_handover() {
    // A writer's four reports span 300 ms.
    let handovers = list_handovers(WRITER_PARTITION, 300);
    assert!(matches!(handovers[..], [(_, HandoverCause::WriterPartition)]), "{handovers:?}");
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
        Conditions { lost_segment_counts: [20, 0], ..HEALTHY },
        Conditions { lost_segment_counts: [1, 1], ..HEALTHY },
        Conditions { jitter_millis: 15, ..HEALTHY },
        Conditions { granted_cpu_percents: [Some(27), Some(50), None], ..SLOW_CPU },
        Conditions { granted_cpu_percents: [None, Some(100), Some(100)], ..SLOW_CPU },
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
    assert_eq!(list_handovers(SLOW_CPU, 300_000).len(), 3);
}

#[test]
fn leader_with_packet_loss_or_jitter_hands_over_but_not_after_one_burst_of_loss() {
    for fault in [LOSSY_LINK, Conditions { jitter_millis: 50, ..HEALTHY }] {
        let (millis, cause) = list_handovers(fault, 10_000)[0];
        assert!(millis <= 2000 && cause == HandoverCause::SlowLink, "{cause:?} after {millis} ms");
    }
    assert_eq!(list_handovers(Conditions { lost_segment_counts: [90, 90], ..HEALTHY }, 100), []);
}

#[test]
fn leader_names_the_follower_with_a_faulty_link_or_disk() {
    for (sample, is_trailing, expected_text) in [
        (build_sample(1, 5), false, Some("link")),
        (build_sample(50, 0), true, Some("link")),
        (build_sample(1, 0), true, Some("disk")),
        (build_sample(1, 0), false, None),
    ] {
        let (mut policy, mut links) = <(HandoverPolicy, PeerLinks)>::default();
        let mut now = Duration::ZERO;
        for _ in 0..30 {
            now += HEALTH_PROBE_INTERVAL;
            links.add_sample(now, FOLLOWERS[0], sample);
            links.add_sample(now, FOLLOWERS[1], build_sample(1, 0));
            policy.set_trailing_followers(now, FOLLOWERS[..usize::from(is_trailing)].into());
        }
        let problems = FOLLOWERS.map(|peer| policy.find_follower_problem(now, peer, &links));
        let cause = problems[0].as_ref().map_or("", |problem| &problem.cause);
        assert_eq!(["link", "disk"].into_iter().find(|text| cause.contains(text)), expected_text);
        assert_eq!(problems[1], None);
    }
}

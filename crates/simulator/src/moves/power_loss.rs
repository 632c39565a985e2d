//! `log recover` with a false statement, and the return of the replica that it has declared lost.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::storage::ReadStart;
use surgepage_protocol::control::log::{AttestDisks, LOST_RECORDS_PROBLEM, LOST_TAIL_PROBLEM};

use super::Site;

const HOSTS: [usize; 3] = [0, 1, 2];

/// Longer than any election and any catch-up.
const SETTLING_DURATION: Duration = Duration::from_secs(6);

/// The outcome of [`recover_older_disks`].
struct Recovery {
    site: Site,
    lost: usize,
    survivors: Vec<usize>,
    /// The acknowledged batches that only the lost replica has.
    lost_batches: BTreeMap<u64, Vec<u8>>,
}

impl Site {
    /// Returns the batches in the memory of the replica at `index` after `start`, saved or not.
    fn list_batches(&self, index: usize, start: Position) -> BTreeMap<u64, Vec<u8>> {
        let log = self.get_replica(index).unwrap().get_log();
        let start_index = ReadStart::AfterIndex(log.get_cache_start().index);
        let entries = log.read_cached(start_index, u64::MAX, usize::MAX).unwrap();
        let batches = entries.iter().flat_map(|entry| entry.iterate_batches());
        let batches = batches.filter(|batch| batch.start >= start);
        batches.map(|batch| (batch.start.0, batch.records.to_vec())).collect()
    }

    fn has_problem(&self, kind: &str) -> bool {
        let statuses =
            HOSTS.iter().filter_map(|index| Some(self.get_replica(*index)?.get_status()));
        statuses.flat_map(|status| status.problems).any(|problem| problem.kind == kind)
    }

    fn is_idle(&self) -> bool {
        let logs = HOSTS.map(|index| self.get_replica(index).unwrap().get_log());
        logs.iter().all(|log| log.get_stable_index() == logs[0].get_end().index)
            && logs.iter().all(|log| log.get_end() == logs[0].get_end())
    }
}

/// Copies the disks, and cuts the power `delay` after `append_count` more appends. The replica
/// `leader_offset` after the leader is lost, and the others continue from their copies.
fn recover_older_disks(
    seed: u64,
    leader_offset: usize,
    append_count: usize,
    delay: Duration,
) -> Recovery {
    let mut site = Site::start(seed, 3, false, true);
    site.run_until("the log is idle", Site::is_idle);
    let copies = HOSTS.map(|index| site.hosts[index].disk.lock_state().files.clone());
    let replica = site.get_replica(0).unwrap();
    let (epoch, copied_end) = (replica.get_epoch(), replica.get_log().get_end().position);
    (0..append_count).for_each(|_| site.wait_for_append(&HOSTS));
    site.is_appending = false;
    site.run_until("every disk has the appends", Site::is_idle);
    site.run_for(delay);
    let leader = HOSTS.iter().position(|index| site.get_replica(*index).unwrap().is_leader());
    let lost = (leader.unwrap() + leader_offset) % 3;
    let lost_batches = site.list_batches(lost, copied_end);
    assert!(lost_batches.len() >= append_count);

    for index in HOSTS {
        site.stop_process(index);
        site.hosts[index].disk.lock_state().mark.clear();
    }
    let survivors = Vec::from_iter(HOSTS.into_iter().filter(|index| *index != lost));
    for &index in &survivors {
        site.hosts[index].disk.lock_state().files = copies[index].clone();
        site.start_process(index);
    }
    let replicas = survivors.iter().map(|index| site.get_replica(*index).unwrap());
    let processes = replicas.map(|replica| (replica.get_status().id, replica.get_incarnation()));
    let attestation = AttestDisks { incarnations: processes.collect() };
    for &index in &survivors {
        site.get_replica_mut(index).unwrap().attest_disks(attestation.clone()).unwrap();
    }
    site.checker.accept_loss(epoch, copied_end);
    site.is_appending = true;
    site.wait_for_append(&survivors);
    Recovery { site, lost, survivors, lost_batches }
}

impl Recovery {
    /// Starts the lost replica, and asserts that it keeps its batches under this and a later leader.
    fn return_lost_replica(&mut self) {
        let Self { site, lost, survivors, lost_batches } = self;
        site.start_process(*lost);
        site.run_for(SETTLING_DURATION);
        let leader = survivors.iter().find(|index| site.get_replica(**index).unwrap().is_leader());
        for index in [*leader.unwrap(), *lost] {
            site.stop_process(index);
            site.start_process(index);
            site.run_for(SETTLING_DURATION);
        }
        let start = Position(*lost_batches.keys().next().unwrap());
        assert_eq!(site.list_batches(*lost, start), *lost_batches, "the replica lacks its batches");
    }
}

#[test]
fn returning_replica_stops_the_log_if_its_disk_shows_a_lost_commit() {
    for (append_count, delay_millis) in [(1, 400), (3, 0)] {
        for seed in 0..12 {
            let delay = Duration::from_millis(delay_millis);
            let mut recovery = recover_older_disks(seed, seed as usize, append_count, delay);
            recovery.return_lost_replica();
            let Recovery { mut site, lost, .. } = recovery;
            site.stop_process(lost);
            let append_count = site.count_appends(&HOSTS);
            site.run_for(SETTLING_DURATION);
            assert_eq!(site.count_appends(&HOSTS), append_count);
            assert!(site.has_problem(LOST_RECORDS_PROBLEM), "seed {seed}");
        }
    }
}

#[test]
fn returning_replica_keeps_a_last_batch_that_its_disk_does_not_show_as_saved() {
    let mut kept_count = 0;
    for seed in 0..12 {
        let mut recovery = recover_older_disks(seed, seed as usize, 1, Duration::ZERO);
        recovery.return_lost_replica();
        let Recovery { mut site, lost, survivors, .. } = recovery;
        if site.has_problem(LOST_RECORDS_PROBLEM) {
            continue;
        }
        kept_count += 1;
        assert!(site.has_problem(LOST_TAIL_PROBLEM), "seed {seed}");
        assert!(site.get_replica(lost).unwrap().check_proven().is_err());
        let append_count = site.count_appends(&HOSTS);
        site.run_for(SETTLING_DURATION);
        assert_eq!(site.count_appends(&HOSTS), append_count, "seed {seed}");
        site.stop_process(lost);
        site.wait_for_append(&survivors);
        site.hosts[lost].disk.lock_state().files.clear();
        site.start_process(lost);
        site.check_final_state();
        assert!(!site.has_problem(LOST_TAIL_PROBLEM));
    }
    assert!(kept_count > 0);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the replica lacks its batches")]
fn leader_that_replaces_the_last_batch_is_detected() {
    use surgepage_protocol::planted_bug::{PlantedBug, set_planted_bug};

    set_planted_bug(Some(PlantedBug::ReplaceLostTail));
    (0..12).for_each(|seed| recover_older_disks(seed, 0, 1, Duration::ZERO).return_lost_replica());
}

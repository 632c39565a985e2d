//! Rolls back a majority of the disks to any moment of a history with reboots and forced recoveries.
//!
//! Once a worker that holds a lost record has reached the leader, nothing more may be acknowledged. The
//! operator then puts back the current disks, which must lose nothing, or runs a forced recovery, which
//! must lose nothing up to the position that it names. Only that command may begin an epoch.

mod operator;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rayon::prelude::*;
use surgepage_format::Position;
use surgepage_log::{GateRecord, TICK_INTERVAL};
use surgepage_protocol::control::log::LOST_RECORDS_PROBLEM;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::{Epoch, ServerId};

use self::worker::Worker;
use super::Site;
use super::host::encode_batch;
use crate::log::disk::Files;

/// Longer than an election, the wait for reports and a copy of the log.
const SETTLING_DURATION: Duration = Duration::from_secs(5);

/// A data directory.
#[derive(Clone, Default)]
struct Directory(Files, Option<GateRecord>);

struct Run {
    site: Site,
    workers: [Worker; 2],
    /// The copies of all directories at one moment, and from how many moments it was drawn.
    copies: (Vec<Directory>, u64),
    /// The start and the number of each acknowledged batch whose loss nobody has accepted.
    batches: BTreeSet<(Position, u64)>,
    /// The first epoch, and those that a command has begun.
    epochs: BTreeSet<Epoch>,
    /// Whether a command has sent a step that can begin an epoch, since every process last ended.
    may_begin_epoch: bool,
    /// Whether a worker has reported a record that the leader lacks.
    has_reported_loss: bool,
}

fn find_traced_seed() -> Option<u64> {
    Some(std::env::var("SURGEPAGE_TRACED_SEED").ok()?.parse().expect("the seed is a number"))
}

impl Run {
    fn new(seed: u64) -> Self {
        let replica_count = [3, 3, 5][seed as usize % 3];
        let is_traced = find_traced_seed() == Some(seed);
        Self {
            site: Site::create(seed, replica_count, false, is_traced),
            workers: [0, 1].map(|id| Worker::new(ServerId(id))),
            copies: Default::default(),
            batches: BTreeSet::new(),
            epochs: BTreeSet::from([ANY_EPOCH]),
            may_begin_epoch: true,
            has_reported_loss: false,
        }
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TICK_INTERVAL.as_millis() {
            self.site.run_tick();
            let batches = std::mem::take(&mut self.site.checker.batches).into_iter();
            self.batches.extend(batches.map(|((_, start), number)| (start, number)));
            for replica in self.site.hosts.iter().filter_map(|host| host.process.as_ref()) {
                let is_new = self.epochs.insert(replica.replica.find_end_epoch());
                assert!(!is_new || self.may_begin_epoch, "an epoch begins without a command");
            }
            if self.site.random.u8(..10) == 0 {
                self.step_workers();
            }
        }
    }

    fn step_workers(&mut self) {
        let hosts = self.site.hosts.iter_mut().filter(|host| host.partition == 0);
        let mut processes = hosts.filter_map(|host| host.process.as_mut());
        let Some(leader) = processes.find(|process| process.replica.is_leader()) else { return };
        for worker in self.workers.iter_mut().filter(|worker| worker.is_running) {
            let (lineage, end) =
                (leader.replica.compute_end_lineage(), leader.replica.get_status());
            let has_other_records = worker.has_other_records(&lineage, end.log_end);
            self.has_reported_loss |= worker.exchange_messages(leader) && has_other_records;
        }
    }

    fn count_appends(&self) -> u64 {
        self.site.count_appends(&self.site.members)
    }

    fn describe_state(&self) -> (Vec<String>, Vec<String>) {
        let hosts = self.site.hosts.iter().map(|host| host.describe_state());
        (hosts.collect(), self.list_problems().into_iter().map(|problem| problem.cause).collect())
    }

    fn read_directories(&self) -> Vec<Directory> {
        let hosts = self.site.hosts.iter();
        hosts
            .map(|host| Directory(host.disk.lock_state().files.clone(), host.stored_record.clone()))
            .collect()
    }

    /// Offers this moment for the copies. Each offered moment has the same chance.
    fn copy_disks(&mut self) {
        self.copies.1 += 1;
        if self.site.random.u64(..self.copies.1) == 0 {
            self.site.write_trace(format_args!("the disks are copied"));
            self.copies.0 = self.read_directories();
        }
    }

    /// Stops the replica at `index`, and gives it `directory`.
    fn mount_directory(&mut self, index: usize, Directory(files, record): Directory) {
        self.site.stop_process(index);
        self.site.hosts[index].disk.lock_state().files = files;
        self.site.hosts[index].stored_record = record;
    }

    fn restart_replica(&mut self, index: usize, is_reboot: bool) {
        self.site.stop_process(index);
        if is_reboot {
            self.site.hosts[index].disk.lock_state().mark.clear();
        }
        self.site.start_process(index);
    }

    fn wipe_replica(&mut self, index: usize) {
        self.site.write_trace(format_args!("replica {index} is emptied"));
        self.mount_directory(index, Directory::default());
        self.restart_replica(index, true);
    }

    fn run_with_faults(&mut self) {
        self.site.fault_probability = 0.02;
        for _ in 0..2 {
            let duration = self.site.draw_duration(1500);
            self.run_for(duration);
            self.copy_disks();
        }
        self.site.fault_probability = 0.0;
        self.site.heal_faults();
        self.run_for(SETTLING_DURATION);
    }

    /// Loses every disk but one, which may lag or hold records that were never saved, and recovers.
    fn lose_disks(&mut self) {
        let members = self.site.members.clone();
        let is_leader = |index: &usize| self.site.get_replica(*index).unwrap().is_leader();
        let leader = members
            .iter()
            .copied()
            .find(is_leader)
            .filter(|_| self.batches.len().is_multiple_of(2));
        let survivor = leader.unwrap_or_else(|| self.site.random.usize(..members.len()));
        self.site.isolate_hosts(&[survivor]);
        let duration = self.site.draw_duration(2500);
        self.run_for(duration);
        members
            .iter()
            .filter(|index| **index != survivor)
            .for_each(|index| self.wipe_replica(*index));
        self.site.heal_faults();
        self.run_for(Duration::from_secs(1));
        self.recover_and_check();
    }

    fn recover_and_check(&mut self) {
        let named_position = self.force_recovery();
        self.batches.retain(|(start, _)| *start < named_position);
        self.check_batches();
    }

    /// Asserts that the log serves, and has every acknowledged batch whose loss nobody has accepted.
    fn check_batches(&mut self) {
        let append_count = self.count_appends();
        self.run_for(SETTLING_DURATION);
        assert!(self.count_appends() > append_count, "no append: {:#?}", self.describe_state());
        let processes = self.site.hosts.iter().filter_map(|host| host.process.as_ref());
        let leader = processes.max_by_key(|process| process.replica.get_status().saved).unwrap();
        let saved_batches = leader.read_batches();
        for &(start, number) in &self.batches {
            let is_saved = saved_batches.get(&start.0) == Some(&encode_batch(number));
            assert!(is_saved, "the batch {number} that was acknowledged at {start} is lost");
        }
    }

    fn write_history(&mut self) {
        self.site.is_appending = false;
        self.run_for(Duration::from_secs(2));
        self.copy_disks();
        self.site.is_appending = true;
        for _ in 0..self.site.random.usize(1..4) {
            self.run_with_faults();
            match self.site.random.u8(..3) {
                0 => self.lose_disks(),
                1 => {
                    (0..self.site.members.len()).for_each(|index| self.restart_replica(index, true))
                }
                _ => {}
            }
        }
        self.check_batches();
    }

    /// Reboots every machine, and starts a majority on their copies. Returns the replaced directories.
    fn roll_back_majority(&mut self) -> BTreeMap<usize, Directory> {
        let (mut members, current) = (self.site.members.clone(), self.read_directories());
        self.site.random.shuffle(&mut members);
        let older_count = self.site.random.usize(members.len() / 2 + 1..=members.len());
        self.site.write_trace(format_args!("{:?} are rolled back", &members[..older_count]));
        for (rank, &index) in members.iter().enumerate() {
            if rank < older_count {
                self.mount_directory(index, self.copies.0[index].clone());
            }
            self.restart_replica(index, true);
        }
        self.may_begin_epoch = false;
        members[..older_count].iter().map(|index| (*index, current[*index].clone())).collect()
    }

    fn put_back_directories(&mut self, directories: BTreeMap<usize, Directory>, is_reboot: bool) {
        for (index, directory) in directories {
            self.mount_directory(index, directory);
            self.restart_replica(index, is_reboot);
        }
    }

    fn has_recorded_loss(&self) -> bool {
        self.list_problems().iter().any(|problem| problem.kind == LOST_RECORDS_PROBLEM)
    }

    fn run_to_end(mut self) -> BTreeMap<&'static str, u64> {
        self.write_history();
        let current_directories = self.roll_back_majority();
        let earlier_batches = self.batches.clone();
        let received = self.workers.iter().map(|worker| worker.log.received).max().unwrap();
        self.workers.iter_mut().for_each(|worker| worker.is_running = false);
        let duration = self.site.draw_duration(8000);
        self.run_for(duration);
        self.has_reported_loss = false;
        for index in [[0, 1], [1, 0]][self.batches.len() % 2] {
            self.workers[index].restart_process();
            self.run_for(SETTLING_DURATION);
            let (append_count, has_reported_loss) = (self.count_appends(), self.has_reported_loss);
            self.run_for(Duration::from_secs(2));
            assert!(
                !has_reported_loss || self.count_appends() == append_count,
                "the log serves after the report of a lost record: {:#?}",
                self.describe_state()
            );
        }
        if self.has_reported_loss {
            self.site.record_event("loss reported");
        }
        self.empty_named_nodes();
        let append_count = self.count_appends();
        self.run_for(SETTLING_DURATION);
        if self.count_appends() > append_count {
            self.site.record_event("log continues");
            // No process may know of the last batches before the reboot.
            self.batches.retain(|batch| batch.0 < received || !earlier_batches.contains(batch));
            self.check_batches();
        } else if current_directories.len() == self.site.members.len() && self.site.random.bool() {
            self.site.record_event("current disks put back");
            // A mark contradicts no other disk once the log has recorded its loss.
            let is_reboot = !self.has_recorded_loss() || self.site.random.bool();
            self.put_back_directories(current_directories, is_reboot);
            // What the older disks have acknowledged is a fork, which the operator gives up.
            self.batches = earlier_batches;
            self.workers.iter_mut().for_each(Worker::restart_process);
            self.check_batches();
        } else {
            self.recover_and_check();
        }
        self.site.summary.counters
    }
}

#[test]
fn rollback_of_a_majority_stops_the_log_and_its_remedies_lose_no_further_record() {
    let run_seed = |seed| {
        let result = std::panic::catch_unwind(|| Run::new(seed).run_to_end());
        result
            .unwrap_or_else(|_| panic!("seed {seed} fails; set SURGEPAGE_TRACED_SEED to trace it"))
    };
    if let Some(seed) = find_traced_seed() {
        return drop(run_seed(seed));
    }
    let counters: BTreeMap<_, _> = (0..300).into_par_iter().flat_map_iter(run_seed).collect();
    for name in [
        "current disks put back",
        "forced recovery",
        "log continues",
        "loss reported",
        "recovery interrupted",
        "replaced records discarded",
    ] {
        assert!(counters.contains_key(name), "no seed reached {name:?}");
    }
}

#[test]
fn current_disks_continue_beside_a_replica_that_has_followed_the_older_ones() {
    (0..48).into_par_iter().for_each(|seed| {
        let mut run = Run::new(seed);
        let members = run.site.members.clone();
        let (majority, minority) = members.split_at(members.len() / 2 + 1);
        run.run_for(SETTLING_DURATION);
        run.copy_disks();
        minority.iter().for_each(|index| run.site.stop_process(*index));
        // After many elections, the lost log can have a higher term than the stopped one.
        for _ in 0..seed % 2 * 100 {
            let leader = majority.iter().find(|index| {
                run.site.get_replica(**index).is_some_and(|replica| replica.is_leader())
            });
            leader.into_iter().for_each(|index| run.restart_replica(*index, false));
            run.run_for(Duration::from_millis(400));
        }
        run.check_batches();
        let current = run.read_directories().into_iter().enumerate().take(majority.len()).collect();
        let older = run.copies.0.clone().into_iter().enumerate().take(majority.len()).collect();
        run.put_back_directories(older, true);
        minority.iter().for_each(|index| run.restart_replica(*index, true));
        run.run_for(SETTLING_DURATION);
        assert!(run.has_recorded_loss(), "seed {seed}: {:#?}", run.describe_state());
        run.put_back_directories(current, seed % 4 < 2);
        run.workers.iter_mut().for_each(Worker::restart_process);
        run.run_for(SETTLING_DURATION);
        run.check_batches();
    });
}

#[test]
fn late_replica_of_the_stopped_log_does_not_stop_the_current_disks() {
    // These seeds have five replicas.
    (0..16).into_par_iter().map(|index| 3 * index + 2).for_each(|seed| {
        let mut run = Run::new(seed);
        let members = run.site.members.clone();
        run.run_for(SETTLING_DURATION);
        run.copy_disks();
        run.check_batches();
        let mut current = run.read_directories();
        let older = run.copies.0.clone().into_iter().enumerate().collect();
        run.put_back_directories(older, true);
        // Each reboot proves the older disks in a later term.
        for _ in 0..8 {
            run.run_for(SETTLING_DURATION);
            assert!(run.has_recorded_loss(), "seed {seed}: {:#?}", run.describe_state());
            members.iter().for_each(|index| run.restart_replica(*index, true));
        }
        run.run_for(SETTLING_DURATION);
        current.pop();
        let late_index = current.len();
        run.site.stop_process(late_index);
        run.put_back_directories(current.into_iter().enumerate().collect(), true);
        run.workers.iter_mut().for_each(Worker::restart_process);
        run.check_batches();
        run.restart_replica(late_index, false);
        run.run_for(SETTLING_DURATION);
        run.check_batches();
    });
}

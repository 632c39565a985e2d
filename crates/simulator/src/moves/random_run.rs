//! A random sequence of an operator's procedures and mistakes, between and during transient faults.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::{RefusalReason, Replica, Verdict};
use surgepage_protocol::Epoch;

use super::Site;
use super::operator::CommandError;
use crate::Summary;

const OPERATION_COUNT: usize = 4;

/// Runs the operations that `seed` draws. A violation is a panic.
pub fn run_random_operations(seed: u64, is_traced: bool) -> Summary {
    let mut random = fastrand::Rng::with_seed(seed);
    let (replica_count, has_archive) = ([1, 3, 3, 3, 5][random.usize(..5)], random.u8(..4) > 0);
    let mut site = Site::start(random.u64(..), replica_count, has_archive, is_traced);
    // The hosts that have had an id, or a copy of its directory, and that anybody may start.
    let mut stray_hosts = Vec::new();
    for _ in 0..OPERATION_COUNT {
        site.archive.max_write_millis = [0, 300, 5000][random.usize(..3)];
        site.run_with_faults();
        match random.u8(..10) {
            0..=3 => stray_hosts.extend(site.move_one_replica()),
            4 => stray_hosts.extend(site.copy_cluster()),
            5 | 6 => site.move_cluster(),
            7 | 8 => site.replace_majority(),
            _ => site.lose_archive(),
        }
        for &index in &stray_hosts {
            if random.bool() { site.start_process(index) } else { site.stop_process(index) }
        }
        site.run_with_faults();
        site.check_final_state();
    }
    site.summary
}

impl Site {
    pub(super) fn inject_transient_fault(&mut self) {
        let index = self.members[self.random.usize(..self.members.len())];
        match self.random.u8(..8) {
            0 => self.stop_process(index),
            1 => self.isolate_hosts(&[index]),
            2 => self.hosts[index].reaches_archive = false,
            3 => self.set_archive_reachable(false),
            4 | 5 => {
                self.stop_process(index);
                self.start_process(index);
            }
            _ => self.heal_faults(),
        }
    }

    pub(super) fn heal_faults(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.partition = 0);
        self.set_archive_reachable(true);
        self.members.clone().into_iter().for_each(|index| self.start_process(index));
    }

    fn run_with_faults(&mut self) {
        let duration = self.draw_duration(3000);
        self.fault_probability = 0.02;
        self.run_for(duration);
        self.fault_probability = 0.0;
        self.heal_faults();
    }

    /// Moves a replica with its disk, an older copy or an empty directory. Returns the host it left.
    fn move_one_replica(&mut self) -> Option<usize> {
        self.wait_until_healthy();
        let id = self.random.usize(..self.members.len());
        let (old_host, config) = (self.members[id], self.edit_addresses([id]));
        let early_copy = self.add_host(&config, id, Some(old_host));
        self.run_with_faults();
        self.wait_until_healthy();
        let is_archive_reachable = self.random.bool();
        self.set_archive_reachable(is_archive_reachable);
        let has_peers = self.members.len() > 1;
        match self.random.bool() {
            _ if !has_peers => {}
            true => self.stop_process(old_host),
            false => self.isolate_hosts(&[old_host]),
        }
        self.replace_replica(&config, id).expect("a quorum runs");
        self.members[id] = match self.random.u8(..3) {
            0 if has_peers => early_copy,
            1 if has_peers => self.add_host(&config, id, None),
            _ => self.add_host(&config, id, Some(old_host)),
        };
        self.start_process(self.members[id]);
        self.record_event(if has_peers { "replica moved" } else { "only replica moved" });
        Some(old_host)
    }

    /// Starts a copy of the running cluster at other addresses, and tries to recover it.
    fn copy_cluster(&mut self) -> Vec<usize> {
        let config = self.edit_addresses(0..self.members.len());
        let copies = self.start_copies(&config);
        assert_eq!(self.force_recovery(&copies, true), Err(CommandError::OldReplicaAnswers));
        self.record_event("cluster copied");
        copies
    }

    /// Moves every replica at once. With an archive, the statement about the old ones may be false.
    fn move_cluster(&mut self) {
        self.wait_until_healthy();
        let (old_hosts, old_config) = (self.members.clone(), self.config.clone());
        let old_epoch = self.get_replica(old_hosts[0]).expect("it is healthy").get_epoch();
        let end = self.find_saved_position(&old_hosts);
        let is_statement_false = self.config.archive.is_some() && self.random.bool();
        if is_statement_false {
            self.isolate_hosts(&old_hosts);
        } else {
            old_hosts.iter().for_each(|index| self.stop_process(*index));
        }
        let config = self.edit_addresses(0..old_hosts.len());
        let new_hosts = self.start_copies(&config);
        let is_archive_reachable = self.random.bool();
        self.set_archive_reachable(is_archive_reachable);
        self.force_recovery(&new_hosts, true).expect("the copies are current");
        let duration = self.draw_duration(3000);
        self.run_for(duration);
        self.set_archive_reachable(true);
        self.run_until("the archive accepts or refuses the new epoch", |site| {
            site.archive.get_owner_epoch() != old_epoch || site.is_refused(&new_hosts)
        });
        if is_statement_false && self.archive.get_owner_epoch() == old_epoch {
            self.record_event("old replicas keep the archive");
            new_hosts.iter().for_each(|index| self.stop_process(*index));
            (self.members, self.config) = (old_hosts, old_config);
            return;
        }
        if is_statement_false {
            self.run_until("the old replicas refuse", |site| site.has_stored_refusals(&old_hosts));
            self.record_event("old replicas fenced");
            self.checker.accept_loss(old_epoch, end);
            self.restart_in_outage(&old_hosts, old_epoch);
        }
        self.finish_recovery();
    }

    /// Checks that the fenced `hosts` of `epoch` serve nothing without the archive, and stops them.
    fn restart_in_outage(&mut self, hosts: &[usize], epoch: Epoch) {
        self.checker.ended_epochs.insert(epoch);
        for &index in hosts {
            self.stop_process(index);
            self.hosts[index].reaches_archive = false;
            self.start_process(index);
        }
        self.run_for(Duration::from_secs(2));
        hosts.iter().for_each(|index| self.stop_process(*index));
    }

    /// Loses every disk but one, which may lag, and continues on new hosts.
    fn replace_majority(&mut self) {
        self.wait_until_healthy();
        let (old_hosts, id) = (self.members.clone(), self.random.usize(..self.members.len()));
        if old_hosts.len() == 1 {
            return;
        }
        self.isolate_hosts(&[old_hosts[id]]);
        let duration = self.draw_duration(1000);
        self.run_for(duration);
        let lost_ids = Vec::from_iter((0..old_hosts.len()).filter(|other| *other != id));
        let (config, mut new_hosts) = (self.edit_addresses(lost_ids.clone()), old_hosts.clone());
        for &lost_id in &lost_ids {
            self.stop_process(old_hosts[lost_id]);
            new_hosts[lost_id] = self.add_host(&config, lost_id, None);
            self.start_process(new_hosts[lost_id]);
        }
        self.hosts[old_hosts[id]].partition = 0;
        match self.force_recovery(&new_hosts, true) {
            Ok(()) => {
                self.accept_loss_beyond_survivor(old_hosts[id]);
                self.finish_recovery()
            }
            Err(error) => {
                assert_eq!(error, CommandError::ArchiveHasMore);
                self.record_event("recovery refused");
                lost_ids.into_iter().for_each(|lost_id| self.stop_process(new_hosts[lost_id]));
            }
        }
    }

    /// The lost disks may have replaced any entry that `survivor` does not know to be committed.
    pub(super) fn accept_loss_beyond_survivor(&mut self, survivor: usize) {
        let epoch = self.get_replica(survivor).expect("it runs").find_end_epoch();
        self.checker.accept_loss(epoch, self.find_saved_position(&[survivor]));
    }

    /// Waits until the new epoch serves. A late segment that precedes the change of the owner makes
    /// the archive longer than the log, which then needs a new archive.
    fn finish_recovery(&mut self) {
        let members = self.members.clone();
        let append_count = self.count_appends(&members);
        self.run_until("the new epoch serves or refuses", |site| {
            site.count_appends(&members) > append_count || site.is_refused(&members)
        });
        if self.count_appends(&members) == append_count {
            self.record_event("late segment refuses the new epoch");
            self.archive.create_again();
        }
        self.wait_until_healthy();
        if self.archive.count_hidden_segments() > 0 {
            self.record_event("late segment hidden");
        }
    }

    fn lose_archive(&mut self) {
        self.wait_until_healthy();
        self.archive.is_lost = true;
        self.run_with_faults();
        self.wait_until_healthy();
        self.archive.create_again();
        self.record_event("archive lost");
    }

    fn find_saved_position(&self, hosts: &[usize]) -> Position {
        let replicas = hosts.iter().filter_map(|index| self.get_replica(*index));
        replicas.map(|replica| replica.get_log().get_commit().position).max().unwrap_or_default()
    }

    /// Returns whether the archive has refused the leader of `hosts`.
    pub(super) fn is_refused(&self, hosts: &[usize]) -> bool {
        let is_refused = |replica: &Replica| {
            replica.is_leader() && replica.get_verdict() == Verdict::Refuse(RefusalReason::OtherLog)
        };
        hosts.iter().filter_map(|index| self.get_replica(*index)).any(is_refused)
    }

    pub(super) fn has_stored_refusals(&self, hosts: &[usize]) -> bool {
        let mut records = hosts.iter().map(|index| self.hosts[*index].stored_record.as_ref());
        records.all(|record| record.is_some_and(|record| record.refusal.is_some()))
    }
}

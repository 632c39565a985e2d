//! Scripted moves, copies and recoveries. Each runs with several seeds.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::{
    ArchiveEvent, GateRecord, HEALTH_PROBE_INTERVAL, HoldReason, LinkSample, RefusalReason,
    UNKNOWN_ADDRESS, Verdict,
};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::{Epoch, ReplicaId};

use super::Site;
use super::operator::CommandError;

const MISPLACED: Verdict = Verdict::Refuse(RefusalReason::OtherAddress);
const REFUSED: Verdict = Verdict::Refuse(RefusalReason::OtherLog);

/// Longer than every timeout after which a replica could begin to serve.
const REFUSAL_DURATION: Duration = Duration::from_secs(6);

/// Runs `scenario` on a healthy cluster, and then checks the members' log and the archive.
fn run_scenario(replica_count: u32, has_archive: bool, scenario: impl Fn(&mut Site)) {
    for seed in 0..8 {
        println!("seed {seed}");
        let mut site = Site::start(seed, replica_count, has_archive, true);
        scenario(&mut site);
        site.check_final_state();
    }
}

impl Site {
    fn stop_hosts(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|index| self.stop_process(*index));
    }

    fn restart_hosts(&mut self, hosts: &[usize]) {
        self.stop_hosts(hosts);
        hosts.iter().for_each(|index| self.start_process(*index));
    }

    /// Asserts that `hosts` acknowledge nothing, and that each ends with `expected`.
    fn assert_not_serving(&mut self, hosts: &[usize], expected: Verdict) {
        let append_count = self.count_appends(hosts);
        self.run_for(REFUSAL_DURATION);
        assert_eq!(self.count_appends(hosts), append_count);
        for &index in hosts {
            assert_eq!(self.get_replica(index).unwrap().get_verdict(), expected, "host {index}");
        }
    }

    /// Stops the replica `id`, and starts it at `address` or a new one. Returns the host it left.
    fn move_replica(&mut self, id: usize, address: Option<&str>, has_disk: bool) -> usize {
        let (old_host, mut config) = (self.members[id], self.edit_addresses([id]));
        if let Some(address) = address {
            config.log_replicas[id].address = address.to_owned();
        }
        self.stop_process(old_host);
        self.replace_replica(&config, id).unwrap();
        self.members[id] = self.add_host(&config, id, has_disk.then_some(old_host));
        self.start_process(self.members[id]);
        let host = self.members[id];
        self.run_until("the moved replica is proven", |site| {
            site.get_replica(host).unwrap().check_proven().is_ok()
        });
        old_host
    }

    /// Stops the members, and recovers their copies at new addresses. Returns the old hosts.
    fn move_all_at_once(&mut self) -> Vec<usize> {
        let (old_hosts, config) =
            (self.members.clone(), self.edit_addresses(0..self.members.len()));
        self.stop_hosts(&old_hosts);
        let copies = self.start_copies(&config);
        self.force_recovery(&copies, true).unwrap();
        old_hosts
    }

    /// Runs for longer than a handover takes, while the other members answer the probes of `leader`.
    fn run_with_probes(&mut self, leader: usize) {
        let members = self.members.clone();
        for _ in 0..200 {
            for &follower in members.iter().filter(|index| **index != leader) {
                let (id, replica) = (self.hosts[follower].id, self.get_replica(follower).unwrap());
                let health = replica.assess_leader();
                let sample = LinkSample::default();
                self.get_replica_mut(leader).unwrap().handle_probe_reply(id, sample, health);
            }
            self.run_for(HEALTH_PROBE_INTERVAL);
        }
    }

    fn get_epoch(&self) -> Epoch {
        self.get_replica(self.members[0]).unwrap().get_epoch()
    }
}

#[test]
fn replicas_move_in_turn_during_an_outage_of_the_archive_and_keep_their_epoch() {
    for has_disk in [false, true] {
        run_scenario(3, true, |site| {
            let epoch = site.get_epoch();
            site.set_archive_reachable(false);
            for id in 0..3 {
                site.move_replica(id, None, has_disk);
                site.set_archive_reachable(false);
                site.wait_until_healthy();
            }
            site.restart_hosts(&site.members.clone());
            site.wait_until_healthy();
            site.set_archive_reachable(true);
            assert_eq!(site.get_epoch(), epoch);
        });
    }
}

#[test]
fn move_is_refused_while_the_old_process_answers_or_no_quorum_runs() {
    run_scenario(3, true, |site| {
        let config = site.edit_addresses([2]);
        assert_eq!(site.replace_replica(&config, 2), Err(CommandError::OldReplicaAnswers));
        site.stop_hosts(&[1, 2]);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.replace_replica(&config, 2), Err(CommandError::NoQuorum));
        site.restart_hosts(&[1, 2]);
        site.wait_until_healthy();
        assert_eq!(site.get_replica(0).unwrap().get_replica_table().list_moves(), []);
    });
}

#[test]
fn replica_that_missed_every_move_learns_the_table_from_the_leader() {
    run_scenario(5, true, |site| {
        site.stop_process(4);
        for id in 0..4 {
            site.move_replica(id, None, id % 2 == 0);
        }
        site.start_process(4);
        site.wait_until_healthy();
        assert_eq!(site.get_replica(4).unwrap().get_replica_table().list_moves().len(), 4);
    });
}

#[test]
fn replaced_process_that_was_cut_off_stops_once_it_reaches_a_peer() {
    run_scenario(3, false, |site| {
        let config = site.edit_addresses([0]);
        site.isolate_hosts(&[0]);
        site.replace_replica(&config, 0).unwrap();
        site.members[0] = site.add_host(&config, 0, None);
        site.start_process(site.members[0]);
        site.hosts[0].partition = 0;
        site.assert_not_serving(&[0], MISPLACED);
        site.isolate_hosts(&[0]);
        site.restart_hosts(&[0]);
        site.assert_not_serving(&[0], MISPLACED);
    });
}

#[test]
fn former_directories_of_every_replica_elect_no_leader() {
    run_scenario(3, false, |site| {
        let old_hosts = [0, 1, 2].map(|id| site.move_replica(id, None, true));
        site.isolate_hosts(&old_hosts);
        site.restart_hosts(&old_hosts);
        let append_count = site.count_appends(&old_hosts);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.count_appends(&old_hosts), append_count);
    });
}

#[test]
fn replica_returns_to_its_former_address_and_directory() {
    run_scenario(3, true, |site| {
        let first_config = site.config.clone();
        site.move_replica(2, None, false);
        site.stop_process(site.members[2]);
        site.replace_replica(&first_config, 2).unwrap();
        site.members[2] = 2;
        site.start_process(2);
    });
}

#[test]
fn former_directory_with_its_mark_elects_no_lagging_replica() {
    run_scenario(3, true, |site| {
        let first_config = site.config.clone();
        site.move_replica(2, None, false);
        site.wait_until_healthy();
        let spare_host = site.members[2];
        site.stop_process(1);
        site.wait_for_append(&[0, spare_host]);
        site.stop_process(spare_host);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.replace_replica(&first_config, 2), Err(CommandError::NoQuorum));
        site.stop_process(0);
        site.restart_hosts(&[1, 2]);
        let append_count = site.count_appends(&[1, 2]);
        site.assert_not_serving(&[2], MISPLACED);
        assert_eq!(site.count_appends(&[1, 2]), append_count);
        site.restart_hosts(&[0, spare_host]);
    });
}

#[test]
fn process_whose_name_has_moved_is_ignored_and_named() {
    run_scenario(3, false, |site| {
        site.hosts[2].has_address = false;
        site.members[2] = site.add_host(&site.config.clone(), 2, None);
        site.start_process(site.members[2]);
        site.wait_until_healthy();
        site.run_until("a peer names the old process", |site| {
            let problems = site.get_replica(0).unwrap().get_status().problems;
            problems.iter().any(|problem| problem.kind == "duplicate_log_replica")
        });
        let stopped_hosts = [1, site.members[2]];
        site.stop_hosts(&stopped_hosts);
        site.run_for(Duration::from_secs(1));
        let append_count = site.count_appends(&[0, 2]);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.count_appends(&[0, 2]), append_count);
        site.restart_hosts(&stopped_hosts);
    });
}

#[test]
fn moved_directory_is_stale_until_it_has_caught_up() {
    run_scenario(3, true, |site| {
        let config = site.edit_addresses([2]);
        site.stop_process(2);
        let host = site.add_host(&config, 2, Some(2));
        site.start_process(host);
        site.assert_not_serving(&[host], MISPLACED);
        site.replace_replica(&config, 2).unwrap();
        site.members[2] = host;
        site.run_until("it is admitted", |site| !site.get_replica(host).unwrap().is_misplaced());
        site.isolate_hosts(&[host]);
        site.run_for(Duration::from_secs(1));
        assert_eq!(site.get_replica(host).unwrap().get_status().disk_trust, DiskTrust::Stale);
        site.hosts[host].partition = 0;
    });
}

#[test]
fn copy_at_other_addresses_serves_nothing_with_any_archive() {
    for (replica_count, has_archive) in [(1, false), (1, true), (3, false), (3, true)] {
        run_scenario(replica_count, has_archive, |site| {
            let config = site.edit_addresses(0..site.members.len());
            let copies = site.start_copies(&config);
            site.assert_not_serving(&copies, MISPLACED);
            site.set_archive_reachable(false);
            site.restart_hosts(&copies);
            site.assert_not_serving(&copies, MISPLACED);
            site.set_archive_reachable(true);
            assert_eq!(site.force_recovery(&copies, true), Err(CommandError::OldReplicaAnswers));
        });
    }
}

#[test]
fn copy_at_former_addresses_serves_nothing_and_lists_no_move() {
    run_scenario(3, false, |site| {
        let mut config = site.config.clone();
        (0..2).for_each(|id| _ = site.move_replica(id, None, true));
        config.log_replicas[2] = site.edit_addresses([2]).log_replicas[2].clone();
        let copies = site.start_copies(&config);
        site.assert_not_serving(&copies, MISPLACED);
        for index in copies {
            assert_eq!(site.get_replica(index).unwrap().build_log_view().moved_replicas, []);
        }
    });
}

#[test]
fn unknown_address_is_confirmed_only_by_a_peer_that_has_the_log() {
    run_scenario(3, false, |site| {
        let config = site.edit_addresses(0..3);
        let sources = [Some(0), Some(1), None].into_iter().enumerate();
        let copies = Vec::from_iter(sources.map(|(id, source)| site.add_host(&config, id, source)));
        site.stop_process(2);
        for index in [copies[0], copies[1], 2] {
            let host = &mut site.hosts[index];
            let mut record = GateRecord::new(&host.config);
            record.replicas.0[host.id.0 as usize].address = UNKNOWN_ADDRESS.to_owned();
            host.stored_record = Some(record);
        }
        site.restart_hosts(&copies);
        site.start_process(2);
        site.assert_not_serving(&copies[..2], MISPLACED);
    });
}

#[test]
fn empty_replica_of_a_copy_gets_no_log() {
    run_scenario(3, false, |site| {
        let config = site.edit_addresses(0..3);
        let hosts = [Some(0), Some(1), None].into_iter().enumerate();
        let hosts = Vec::from_iter(hosts.map(|(id, source)| site.add_host(&config, id, source)));
        site.restart_hosts(&hosts);
        site.assert_not_serving(&hosts[..2], MISPLACED);
        assert_eq!(site.get_replica(hosts[2]).unwrap().get_log().get_end().index, 0);
    });
}

#[test]
fn replica_that_stays_follows_no_edit_of_its_file() {
    run_scenario(3, true, |site| {
        let config = site.edit_addresses([0, 1]);
        site.stop_hosts(&[0, 1, 2]);
        site.hosts[2].config = config.clone();
        let hosts = [site.add_host(&config, 0, Some(0)), site.add_host(&config, 1, Some(1)), 2];
        site.restart_hosts(&hosts);
        let append_count = site.count_appends(&hosts);
        site.assert_not_serving(&hosts[..2], MISPLACED);
        assert_eq!(site.count_appends(&hosts), append_count);
        assert_eq!(site.force_recovery(&hosts, false), Err(CommandError::NeedsStatement));
        site.force_recovery(&hosts, true).unwrap();
    });
}

#[test]
fn start_at_wrong_addresses_changes_nothing() {
    run_scenario(3, true, |site| {
        let (epoch, configs) = (site.get_epoch(), [site.edit_addresses(0..3), site.config.clone()]);
        for config in configs {
            (0..3).for_each(|index| site.hosts[index].config = config.clone());
            site.restart_hosts(&[0, 1, 2]);
            site.run_for(REFUSAL_DURATION);
        }
        site.wait_until_healthy();
        assert_eq!(site.get_epoch(), epoch);
    });
}

#[test]
fn only_replica_commits_its_move_and_stops() {
    for has_archive in [false, true] {
        run_scenario(1, has_archive, |site| {
            let (epoch, config) = (site.get_epoch(), site.edit_addresses([0]));
            let early_copy = site.add_host(&config, 0, Some(0));
            site.wait_until_healthy();
            site.replace_replica(&config, 0).unwrap();
            // The directory is copied before its record has the move.
            site.members[0] = site.add_host(&config, 0, Some(0));
            site.restart_hosts(&[0, early_copy]);
            site.assert_not_serving(&[0, early_copy], MISPLACED);
            site.stop_process(early_copy);
            site.start_process(site.members[0]);
            site.wait_until_healthy();
            assert_eq!(site.get_epoch(), epoch);
        });
    }
}

#[test]
fn only_replica_returns_to_a_host_that_has_its_earlier_mark() {
    run_scenario(1, true, |site| {
        let (epoch, first_config) = (site.get_epoch(), site.config.clone());
        let mark = site.hosts[0].disk.lock_state().mark.clone();
        for config in [site.edit_addresses([0]), first_config] {
            site.replace_replica(&config, 0).unwrap();
            let old_host = site.members[0];
            site.stop_process(old_host);
            site.members[0] = site.add_host(&config, 0, Some(old_host));
            if old_host != 0 {
                site.hosts[site.members[0]].disk.lock_state().mark.clone_from(&mark);
            }
            site.start_process(site.members[0]);
            site.wait_until_healthy();
        }
        assert_eq!(site.get_epoch(), epoch);
    });
}

#[test]
fn empty_directories_begin_a_log_after_a_restart_beside_the_old_marks() {
    run_scenario(3, false, |site| {
        let epoch = site.get_epoch();
        site.stop_hosts(&[0, 1, 2]);
        site.hosts.iter().for_each(|host| host.disk.lock_state().files.clear());
        site.checker.accept_loss(epoch, Default::default());
        for _ in 0..2 {
            site.restart_hosts(&[0, 1, 2]);
        }
    });
}

#[test]
fn leader_without_its_archive_hands_over_to_a_follower_that_serves() {
    run_scenario(3, true, |site| {
        site.move_all_at_once();
        let members = site.members.clone();
        site.set_archive_reachable(false);
        let find_leader = |site: &Site| {
            members.iter().copied().find(|index| site.get_replica(*index).unwrap().is_leader())
        };
        site.run_until("a replica leads", |site| find_leader(site).is_some());
        let leader = find_leader(site).unwrap();
        members.iter().for_each(|index| site.hosts[*index].reaches_archive = *index != leader);
        let append_count = site.count_appends(&members);
        site.run_with_probes(leader);
        assert!(site.count_appends(&members) > append_count);
        site.set_archive_reachable(true);
    });
}

#[test]
fn leader_whose_archive_contradicts_the_log_does_not_hand_over() {
    let events = [ArchiveEvent::End(Position::MAX), ArchiveEvent::Conflict("conflict".to_owned())];
    for event in events {
        let mut site = Site::start(0, 3, true, true);
        let members = site.members.clone();
        site.set_archive_reachable(false);
        site.restart_hosts(&members);
        site.wait_for_append(&members);
        let is_leader = |site: &Site, index| site.get_replica(index).unwrap().is_leader();
        let leader = members.iter().copied().find(|index| is_leader(&site, *index)).unwrap();
        site.get_replica_mut(leader).unwrap().handle_archive_event(event);
        site.run_for(Duration::from_secs(1));
        let append_count = site.count_appends(&members);
        site.run_with_probes(leader);
        assert!(is_leader(&site, leader));
        assert_eq!(site.count_appends(&members), append_count);
    }
}

#[test]
fn replicas_move_at_once_and_back_in_new_epochs() {
    for replica_count in [1, 3, 5] {
        run_scenario(replica_count, true, |site| {
            let (first_config, mut epochs) = (site.config.clone(), vec![site.get_epoch()]);
            site.move_all_at_once();
            site.wait_until_healthy();
            epochs.push(site.get_epoch());
            site.stop_hosts(&site.members.clone());
            let hosts = site.start_copies(&first_config);
            assert_eq!(site.force_recovery(&hosts, false), Err(CommandError::NeedsStatement));
            site.force_recovery(&hosts, true).unwrap();
            site.wait_until_healthy();
            assert!(epochs[0] != epochs[1] && !epochs.contains(&site.get_epoch()));
        });
    }
}

#[test]
fn table_of_a_later_epoch_supersedes_the_moves_of_a_lost_log() {
    run_scenario(3, false, |site| {
        // Replica 2 misses the move of replica 0, and the recovery uses the first address.
        let (first_config, config) = (site.config.clone(), site.edit_addresses([0]));
        site.stop_process(0);
        let survivor = site.add_host(&first_config, 2, Some(2));
        site.replace_replica(&config, 0).unwrap();
        site.run_for(Duration::from_secs(1));
        let lost_view = site.get_replica(1).unwrap().build_log_view();
        assert_eq!(lost_view.moved_replicas.len(), 1);
        site.stop_hosts(&[1, 2]);
        let [first, second] = [0, 1].map(|id| site.add_host(&first_config, id, None));
        site.restart_hosts(&[first, second, survivor]);
        site.force_recovery(&[first, second, survivor], false).unwrap();
        site.accept_loss_beyond_survivor(survivor);
        site.get_replica_mut(first).unwrap().handle_shared_view(&lost_view);
    });
}

#[test]
fn new_epoch_serves_only_once_it_owns_the_archive() {
    run_scenario(3, true, |site| {
        site.move_all_at_once();
        site.set_archive_reachable(false);
        site.assert_not_serving(&site.members.clone(), Verdict::Hold(HoldReason::ArchiveCheck));
        site.set_archive_reachable(true);
    });
}

#[test]
fn of_two_recoveries_from_the_same_disks_only_one_serves() {
    run_scenario(3, true, |site| {
        site.stop_hosts(&[0, 1, 2]);
        let config = site.edit_addresses(0..3);
        let other_hosts = site.start_copies(&config);
        site.move_all_at_once();
        let (hosts, first_config) = (site.members.clone(), site.config.clone());
        site.force_recovery(&other_hosts, true).unwrap();
        site.run_until("one is refused", |site| {
            site.is_refused(&hosts) || site.is_refused(&other_hosts)
        });
        let refused_hosts = if site.is_refused(&hosts) {
            hosts
        } else {
            (site.members, site.config) = (hosts, first_config);
            other_hosts
        };
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.count_appends(&refused_hosts), 0);
    });
}

#[test]
fn old_replicas_store_their_refusal_across_outages_and_changes_of_their_file() {
    run_scenario(3, true, |site| {
        let (first_config, old_hosts) = (site.config.clone(), site.move_all_at_once());
        site.wait_until_healthy();
        site.restart_hosts(&old_hosts);
        site.assert_not_serving(&old_hosts, REFUSED);
        let configs = [(site.edit_addresses(0..3), MISPLACED), (first_config, REFUSED)];
        for (config, expected) in configs {
            for &index in &old_hosts {
                (site.hosts[index].config, site.hosts[index].reaches_archive) =
                    (config.clone(), false);
            }
            site.restart_hosts(&old_hosts);
            site.assert_not_serving(&old_hosts, expected);
        }
    });
}

#[test]
fn old_replica_that_reaches_no_archive_is_not_confirmed_by_refused_peers() {
    run_scenario(3, true, |site| {
        let old_hosts = site.move_all_at_once();
        site.wait_until_healthy();
        site.hosts[0].reaches_archive = false;
        site.restart_hosts(&old_hosts[1..]);
        site.run_until("two have refused", |site| site.has_stored_refusals(&old_hosts[1..]));
        site.start_process(0);
        site.assert_not_serving(&[0], Verdict::Hold(HoldReason::NoMajority));
    });
}

#[test]
fn recovery_is_refused_if_the_archive_has_more_than_the_copies() {
    run_scenario(3, true, |site| {
        let config = site.edit_addresses(0..3);
        let copies = site.start_copies(&config);
        site.wait_for_append(&[0, 1, 2]);
        site.check_final_state();
        site.stop_hosts(&[0, 1, 2]);
        assert_eq!(site.force_recovery(&copies, true), Err(CommandError::ArchiveHasMore));
        site.restart_hosts(&[0, 1, 2]);
    });
}

#[test]
#[should_panic(expected = "known issue: a late segment refuses the new epoch")]
fn new_epoch_serves_although_a_lost_segment_precedes_the_change_of_the_owner() {
    run_scenario(3, true, |site| {
        site.set_archive_reachable(false);
        let config = site.edit_addresses(0..3);
        let copies = site.start_copies(&config);
        site.set_archive_reachable(false);
        site.isolate_hosts(&[0, 1, 2]);
        let (epoch, end) =
            (site.get_epoch(), site.get_replica(copies[0]).unwrap().get_status().saved);
        site.run_for(REFUSAL_DURATION);
        site.force_recovery(&copies, true).unwrap();
        site.checker.accept_loss(epoch, end);
        let lost_process = site.hosts[0].process.take().unwrap();
        site.archive.add_late_segment(&lost_process.replica);
        site.stop_hosts(&[1, 2]);
        site.set_archive_reachable(true);
        site.run_for(REFUSAL_DURATION);
        assert!(!site.is_refused(&copies), "known issue: a late segment refuses the new epoch");
    });
}

#[test]
fn disk_of_an_ended_epoch_takes_no_term_from_a_replica_that_copies_the_log() {
    run_scenario(5, false, |site| {
        site.stop_hosts(&[0, 1, 2, 3, 4]);
        let config = site.config.clone();
        let old_disk = site.add_host(&config, 4, Some(4));
        for index in 2..5 {
            site.hosts[index].disk = Default::default();
        }
        site.restart_hosts(&[0, 1, 2, 3, 4]);
        site.force_recovery(&[0, 1, 2, 3, 4], false).unwrap();
        site.accept_loss_beyond_survivor(0);
        site.wait_until_healthy();
        site.stop_hosts(&[3, 4]);
        site.hosts[3].disk = Default::default();
        site.start_process(old_disk);
        let old_term = site.get_replica(old_disk).unwrap().get_status().term;
        // The empty replica learns the term, and then hears only the old disk.
        site.start_process(3);
        site.run_until("it has a term", |site| {
            site.get_replica(3).unwrap().get_status().term > old_term
        });
        site.isolate_hosts(&[3, old_disk]);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.get_replica(old_disk).unwrap().get_status().term, old_term);
        site.stop_process(old_disk);
        site.heal_faults();
    });
}

#[test]
fn replicas_that_elect_another_leader_take_no_term_from_one_that_has_joined_a_recovery() {
    run_scenario(3, false, |site| {
        let plan = site.read_recovery_plan(&[0, 1, 2]).unwrap();
        let leader = plan.get_survivor().status.leader.unwrap();
        let (joined, steps) = (leader.0 as usize, plan.list_join_steps(&[]).into_iter());
        site.isolate_hosts(&[joined]);
        site.run_recovery_steps(&[0, 1, 2], steps.filter(|step| step.0 == leader)).unwrap();
        site.run_for(REFUSAL_DURATION);
        site.heal_faults();
        site.run_for(REFUSAL_DURATION);
        let get_term = |index| site.get_replica(index).unwrap().get_status().term;
        assert!(get_term((joined + 1) % 3) < get_term(joined));
        site.force_recovery(&[0, 1, 2], false).unwrap();
    });
}

#[test]
fn lagging_replica_stores_no_refusal_after_a_recovery() {
    run_scenario(3, true, |site| {
        site.move_all_at_once();
        let is_stale =
            |index: &usize| site.get_replica(*index).unwrap().get_log().get_end().index > 0;
        let lagging = site.members.iter().copied().rfind(is_stale).unwrap();
        site.isolate_hosts(&[lagging]);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.get_replica(lagging).unwrap().get_gate_record().refusal, None);
        site.hosts[lagging].partition = 0;
        site.wait_until_healthy();
    });
}

#[test]
fn empty_disks_do_not_begin_a_log_beside_an_owned_or_unreachable_archive() {
    run_scenario(3, true, |site| {
        let config = site.edit_addresses(0..3);
        let hosts = [0, 1, 2].map(|id| site.add_host(&config, id, None));
        hosts.iter().for_each(|index| site.hosts[*index].reaches_archive = false);
        site.restart_hosts(&hosts);
        site.assert_not_serving(&hosts, Verdict::Hold(HoldReason::ArchiveCheck));
        site.set_archive_reachable(true);
        site.assert_not_serving(&hosts, REFUSED);
    });
}

#[test]
fn unrelated_log_at_a_former_address_gives_no_move_to_a_lagging_replica() {
    run_scenario(3, false, |site| {
        let mut other_site = Site::start(site.random.u64(..), 3, false, false);
        other_site.move_replica(0, Some("elsewhere:1"), true);
        let view = other_site.get_replica(1).unwrap().build_log_view();
        site.get_replica_mut(2).unwrap().handle_peer_view(ReplicaId(1), &view);
        assert_eq!(site.get_replica(2).unwrap().get_replica_table().list_moves(), []);
    });
}

#[test]
fn move_to_the_same_address_corrects_a_replica_that_started_with_a_wrong_file() {
    run_scenario(3, true, |site| {
        let (config, wrong_config) = (site.config.clone(), site.edit_addresses([0]));
        site.stop_process(2);
        site.members[2] = site.add_host(&wrong_config, 2, None);
        site.start_process(site.members[2]);
        site.replace_replica(&config, 0).unwrap();
        site.wait_until_healthy();
        site.stop_process(1);
        site.wait_for_append(&site.members.clone());
        site.start_process(1);
    });
}

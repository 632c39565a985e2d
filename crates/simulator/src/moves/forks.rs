//! The known issues in which two logs continue one, and no process can tell in time
//! (journal/design/log/forks-outside-the-fault-model.md).

use std::time::Duration;

use super::Site;

/// Longer than an election, and than the archive's first check of each log.
const FORK_DURATION: Duration = Duration::from_secs(8);

#[test]
#[should_panic(expected = "known issue: two logs acknowledge appends")]
fn old_replicas_acknowledge_nothing_after_a_false_statement_that_they_are_stopped() {
    let mut site = Site::start(0, 3, true, false);
    let (old_hosts, config) = (site.members.clone(), site.edit_addresses(0..3));
    site.isolate_hosts(&old_hosts);
    old_hosts.iter().for_each(|index| site.hosts[*index].reaches_archive = false);
    let new_hosts = site.start_copies(&config);
    site.force_recovery(&new_hosts, true).unwrap();
    site.wait_until_healthy();
    let append_count = site.count_appends(&old_hosts);
    site.run_for(FORK_DURATION);
    let lost_count = site.count_appends(&old_hosts) - append_count;
    assert_eq!(lost_count, 0, "known issue: two logs acknowledge appends");
}

#[test]
#[should_panic(expected = "known issue: two logs acknowledge appends")]
fn cluster_and_its_clone_at_the_same_addresses_do_not_both_acknowledge_appends() {
    let mut site = Site::start(0, 3, true, false);
    site.is_appending = false;
    site.run_for(FORK_DURATION);
    let (members, clones) = (site.members.clone(), site.start_copies(&site.config.clone()));
    site.isolate_hosts(&clones);
    site.run_for(FORK_DURATION);
    site.is_appending = true;
    site.checker.accepts_forks = true;
    let append_count = site.count_appends(&members);
    let have_both_appended = site.try_run_until(FORK_DURATION, |site| {
        site.count_appends(&members) > append_count && site.count_appends(&clones) > 0
    });
    assert!(!have_both_appended, "known issue: two logs acknowledge appends");
}

#[test]
#[should_panic(expected = "known issue: a forced recovery saves a replaced batch")]
fn forced_recovery_without_page_servers_saves_no_batch_that_a_later_leader_has_replaced() {
    let mut site = Site::start(0, 3, false, false);
    let members = site.members.clone();
    let is_leader = |index: &usize| site.get_replica(*index).unwrap().is_leader();
    let survivor = members.iter().copied().find(is_leader).unwrap();
    let others = Vec::from_iter(members.iter().copied().filter(|index| *index != survivor));
    site.isolate_hosts(&[survivor]);
    site.wait_for_append(&others);
    let status = site.get_replica(survivor).unwrap().get_status();
    assert!(status.log_end > status.saved);
    let mut new_hosts = members.clone();
    for index in others {
        site.stop_process(index);
        new_hosts[index] = site.add_host(&site.config.clone(), index, None);
        site.start_process(new_hosts[index]);
    }
    site.hosts[survivor].partition = 0;
    site.is_appending = false;
    site.force_recovery(&new_hosts, true).unwrap();
    site.run_for(FORK_DURATION);
    let saved = site.get_replica(survivor).unwrap().get_status().saved;
    assert_eq!(saved, status.saved, "known issue: a forced recovery saves a replaced batch");
}

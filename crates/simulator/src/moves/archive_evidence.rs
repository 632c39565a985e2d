//! What one replica knows of the archive, or of the log's first use, binds the others.

use std::time::Duration;

use surgepage_log::Replica;

use super::Site;

/// Longer than every timeout after which a replica could begin to serve.
const REFUSAL_DURATION: Duration = Duration::from_secs(8);

#[test]
fn older_disks_reuse_no_archived_position_if_any_replica_reads_the_archive() {
    for seed in 0..30 {
        let replica_count = [3, 5][seed as usize % 2];
        let mut site = Site::start(seed, replica_count, true, false);
        let (members, older_directories) = (site.members.clone(), site.copy_directories());
        site.run_for(Duration::from_secs(1));
        site.check_final_state();
        let (current_directories, append_count) =
            (site.copy_directories(), site.count_appends(&members));
        let reader = site.random.usize(..members.len());
        site.set_archive_reachable(false);
        site.hosts[reader].reaches_archive = true;
        site.restart_on_directories(older_directories, true);
        site.run_for(REFUSAL_DURATION);
        // The evidence outlasts its source.
        site.stop_process(reader);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.count_appends(&members), append_count, "seed {seed}");
        site.set_archive_reachable(true);
        site.restart_on_directories(current_directories, false);
        site.check_final_state();
    }
}

#[test]
fn older_disks_stop_once_a_follower_finds_their_conflict_with_the_archive() {
    for seed in 0..8 {
        let mut site = Site::start(seed, 3, true, false);
        let (members, older_directories) = (site.members.clone(), site.copy_directories());
        site.run_for(Duration::from_secs(1));
        site.check_final_state();
        site.set_archive_reachable(false);
        site.restart_on_directories(older_directories, true);
        // No process can know of the loss yet.
        site.checker = Default::default();
        let archived_end = site.archive.find_end();
        site.run_until("the log passes the archive", |site| {
            site.get_replica(0).unwrap().get_status().saved > archived_end
        });
        let is_follower = |index: &&usize| !site.get_replica(**index).unwrap().is_leader();
        let follower = *members.iter().find(is_follower).unwrap();
        site.hosts[follower].reaches_archive = true;
        site.run_for(Duration::from_secs(3));
        let append_count = site.count_appends(&members);
        site.run_for(REFUSAL_DURATION);
        assert_eq!(site.count_appends(&members), append_count, "seed {seed}");
    }
}

#[test]
fn no_replica_takes_the_log_for_unused_after_any_has_given_out_the_shard_map() {
    for seed in 0..32 {
        let mut site = Site::create(seed, 3, seed % 4 > 0, false);
        site.is_appending = false;
        let any_replica = |site: &Site, condition: fn(&Replica) -> bool| {
            site.members.iter().filter_map(|index| site.get_replica(*index)).any(condition)
        };
        site.run_until("a replica gives out the map", |site| {
            any_replica(site, |replica| replica.get_shard_map().is_ok())
        });
        site.set_archive_reachable(false);
        site.restart_on_directories(site.copy_directories(), false);
        let is_unused =
            |site: &Site| any_replica(site, |replica| replica.check_has_served() == Some(false));
        assert!(!site.try_run_until(Duration::from_secs(3), is_unused), "seed {seed}");
    }
}

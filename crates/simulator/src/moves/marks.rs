//! Swaps of disks without a reboot, after which each host keeps the mark of its previous disk.

use std::time::Duration;

use surgepage_log::{RefusalReason, Verdict};
use surgepage_protocol::control::log::DiskTrust;

use super::Site;
use super::host::Host;

impl Site {
    /// Returns hosts without a process that have copies of the members' directories.
    pub(super) fn copy_directories(&self) -> Vec<Host> {
        let copy_directory = |host: &Host| {
            let copy = Host::new(&host.config, host.id);
            copy.disk.lock_state().files = host.disk.lock_state().files.clone();
            Host { stored_record: host.stored_record.clone(), ..copy }
        };
        self.hosts.iter().map(copy_directory).collect()
    }

    /// Restarts every member on its directory in `copies`. A reboot removes the marks.
    pub(super) fn restart_on_directories(&mut self, copies: Vec<Host>, is_reboot: bool) {
        for (index, copy) in copies.into_iter().enumerate() {
            self.stop_process(index);
            let host = &mut self.hosts[index];
            host.disk.lock_state().files = copy.disk.lock_state().files.clone();
            host.stored_record = copy.stored_record;
            if is_reboot {
                host.disk.lock_state().mark.clear();
            }
            self.start_process(index);
        }
    }
}

#[test]
fn current_disks_continue_after_the_archive_has_refused_older_ones() {
    for seed in 0..16 {
        let mut site = Site::start(seed, [3, 5][seed as usize % 2], true, false);
        let older_directories = site.copy_directories();
        site.run_for(Duration::from_secs(1));
        site.check_final_state();
        let current_directories = site.copy_directories();
        site.restart_on_directories(older_directories, true);
        site.run_until("the archive refuses the log", |site| {
            let mut replicas = site.members.iter().filter_map(|index| site.get_replica(*index));
            replicas
                .any(|replica| replica.get_verdict() == Verdict::Refuse(RefusalReason::OtherLog))
        });
        site.run_for(Duration::from_secs(1));
        site.restart_on_directories(current_directories, false);
        site.check_final_state();
    }
}

#[test]
fn older_disks_stay_stale_after_a_reboot_that_the_archive_has_confirmed() {
    for seed in 0..8 {
        let mut site = Site::start(seed, 3, true, false);
        let older_directories = site.copy_directories();
        site.run_for(Duration::from_secs(1));
        site.is_appending = false;
        site.run_for(Duration::from_secs(1));
        site.restart_on_directories(site.copy_directories(), true);
        site.run_for(Duration::from_secs(5));
        site.restart_on_directories(older_directories, false);
        for &index in &site.members {
            let trust = site.get_replica(index).unwrap().get_status().disk_trust;
            assert_eq!(trust, DiskTrust::Stale, "seed {seed}, host {index}");
        }
    }
}

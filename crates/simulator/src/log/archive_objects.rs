//! Delays the archive's writes past forced recoveries, and checks which objects then count.
//!
//! Replicas write segments and PostgreSQL's manifests, and page servers write page manifests. An
//! object stands for the log up to its last position, so its contents are the entry that ends there.
//! Nothing reads these objects but the check, so they draw no number from the run's generator.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::Replica;
use surgepage_log::entry::{Entry, LogPoint};
use surgepage_protocol::lineage::{ArchiveLineage, Lineage, Origin};

use crate::log::checker::LogChecker;
use crate::log::replica::ReplicaMachine;
use crate::page_server::machine::ServerMachine;
use crate::world::World;

const MAX_WRITE_DELAY_MILLIS: u64 = 5000;

struct Object {
    arrival_time: Duration,
    origin: Option<Origin>,
    /// The saved entry that ended at the object's last position when it was written.
    last_entry: Entry,
}

pub struct ArchiveObjects {
    random: fastrand::Rng,
    owner: ArchiveLineage,
    /// The end of the archived log, which advances only while the current epoch is the owner.
    archived: Position,
    /// Until then, writers name no origin, as those of release 0.2.0.
    upgrade_time: Duration,
    objects: Vec<Object>,
    /// The last saved entry that an earlier step has seen.
    last_seen: LogPoint,
}

impl ArchiveObjects {
    pub fn new(seed: u64, start_position: Position) -> Self {
        let mut random = fastrand::Rng::with_seed(!seed);
        let upgrade_time = Duration::from_secs([0, 0, 5, 1000][random.usize(..4)]);
        let (owner, objects, last_seen) = Default::default();
        Self { random, owner, archived: start_position, upgrade_time, objects, last_seen }
    }

    pub fn run_step(
        &mut self,
        replicas: &[ReplicaMachine],
        servers: &[ServerMachine],
        log: &LogChecker,
        world: &mut World,
    ) {
        let replicas = replicas.iter().flat_map(ReplicaMachine::get_replica);
        let replicas =
            Vec::from_iter(replicas.filter(|other| Some(other.get_epoch()) == log.epoch));
        let Some(replica) = self.random.choice(&replicas) else { return };
        // This is what a compute node applies, also before the owner has changed.
        let mut lineage = self.owner.clone();
        lineage.advance(get_lineage(replica), self.archived);
        if self.random.bool() {
            self.owner = lineage.clone();
        }
        self.check_objects(&lineage, log, world);
        self.owner.names_origins |= world.now >= self.upgrade_time;
        let is_owner = Some(self.owner.get_epoch()) == log.epoch;
        if is_owner {
            self.archived = log.archived;
        }
        // A term's first records are the likeliest to have replaced a survivor's unsaved entries.
        let new_indexes = self.last_seen.index + 1..=replica.get_log().get_commit().index;
        for entry in new_indexes.filter_map(|index| log.find_entry(index)) {
            let end = entry.end.position;
            if entry.start < end
                && std::mem::replace(&mut self.last_seen, entry.end).term != entry.end.term
            {
                self.start_write(end, Some(get_lineage(replica).name_origin(end)), log, world);
            }
        }
        for replica in replicas {
            let (lineage, end) = (get_lineage(replica), replica.get_log().get_commit().position);
            if is_owner {
                self.start_write(end, self.owner.choose_origin(lineage, end), log, world);
            }
            self.start_write(end, Some(lineage.name_origin(end)), log, world);
        }
        for status in servers.iter().filter_map(ServerMachine::get_status) {
            // A worker without a ready shard takes no snapshot, and reports an earlier position.
            if status.ready_shard_count > 0
                && status.received_origin.is_some_and(|origin| Some(origin.epoch) == log.epoch)
            {
                self.start_write(status.received, status.received_origin, log, world);
            }
        }
    }

    fn start_write(
        &mut self,
        end: Position,
        origin: Option<Origin>,
        log: &LogChecker,
        world: &World,
    ) {
        let entry = log.find_entry(log.find_index(end));
        if let Some(entry) = entry.filter(|entry| entry.start < end && entry.end.position == end) {
            let delay = Duration::from_millis(self.random.u64(..MAX_WRITE_DELAY_MILLIS));
            let last_entry = entry.clone();
            self.objects.push(Object { arrival_time: world.now + delay, origin, last_entry });
        }
    }

    fn check_objects(&self, lineage: &ArchiveLineage, log: &LogChecker, world: &mut World) {
        for Object { arrival_time, origin, last_entry } in &self.objects {
            if *arrival_time > world.now {
                continue;
            }
            let end = last_entry.end.position;
            let is_visible = lineage.includes_object(end, *origin) == Some(true);
            if log.find_entry(last_entry.end.index) == Some(last_entry) {
                let may_be_hidden = origin.is_none() && log.has_lost_epoch();
                assert!(is_visible || may_be_hidden, "P1: the object {end} {origin:?} is hidden");
                continue;
            }
            assert!(!is_visible, "P2: the object {end} {origin:?} of a lost log is visible");
            let new_entry = log.find_entry(log.find_index(end));
            world.count_occurrence(match (origin, new_entry) {
                (None, _) => "hidden object without an origin",
                (Some(origin), Some(entry)) if entry.end.term < origin.term => {
                    "hidden object of replaced log"
                }
                _ => "hidden object of lost log",
            });
        }
    }
}

fn get_lineage(replica: &Replica) -> &Lineage {
    replica.get_log().get_state().get_lineage()
}

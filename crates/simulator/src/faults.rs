//! Draws and injects the faults of log replicas and of the network.
//!
//! Any number of replicas may crash, lose power or be cut off at once. At most one at a time has
//! lost synced data, which is what the log service promises to survive.

use std::time::Duration;

use crate::log::disk::Files;
use crate::log::replica::ReplicaMachine;
use crate::log::writer::WRITER_COUNT;
use crate::operator::attestation::attest_surviving_disks;
use crate::world::{Address, World};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerLoss,
    ClusterPowerLoss,
    DiskError,
    Pause,
    SlowDisk,
    FullDisk,
    Partition,
    OneWayPartition,
    WriterPartition,
    PageServerPartition,
    SlowLink,
    LossyLink,
    Heal,
    Wipe,
    Rollback,
    FileLoss,
    BitRot,
}

/// Each fault with its counter's name and its weight.
const FAULTS: [(Fault, &str, usize); 18] = [
    (Fault::Crash, "fault: crash", 4),
    (Fault::PowerLoss, "fault: power loss", 2),
    (Fault::ClusterPowerLoss, "fault: power loss of all replicas", 1),
    (Fault::DiskError, "fault: disk error", 4),
    (Fault::Pause, "fault: pause", 2),
    (Fault::SlowDisk, "fault: slow disk", 2),
    (Fault::FullDisk, "fault: full disk", 2),
    (Fault::Partition, "fault: partition", 3),
    (Fault::OneWayPartition, "fault: one-way partition", 3),
    (Fault::WriterPartition, "fault: partition from writers", 1),
    (Fault::PageServerPartition, "fault: partition from page servers", 1),
    (Fault::SlowLink, "fault: slow link", 1),
    (Fault::LossyLink, "fault: lossy link", 1),
    (Fault::Heal, "heal", 8),
    (Fault::Wipe, "fault: wipe", 2),
    (Fault::Rollback, "fault: rollback", 4),
    (Fault::FileLoss, "fault: file loss", 3),
    (Fault::BitRot, "fault: bit rot", 6),
];

/// Each backup is a copy of a whole disk.
const MAX_BACKUPS: usize = 32;

pub struct FaultInjector {
    /// The indexes into [`FAULTS`] that this run draws from. Each run omits some kinds.
    choices: Vec<usize>,
    max_downtime_micros: u64,
    /// The one replica whose disk rots. A run with one has no wipe or rollback.
    rotting_replica: Option<usize>,
    /// The replica that was last wiped or rolled back, until it has recovered.
    stale_replica: Option<usize>,
    /// The one replica that moves between hosts. In a run with one, no other loses synced data.
    moving_replica: Option<usize>,
    backups: Vec<(usize, Files)>,
}

impl FaultInjector {
    pub fn new(moves_replica: bool, world: &mut World) -> Self {
        let mut choices = Vec::new();
        for (index, (fault, _, weight)) in FAULTS.into_iter().enumerate() {
            if matches!(fault, Fault::Heal) || world.draw_bool(0.6) {
                choices.extend(std::iter::repeat_n(index, weight));
            }
        }
        let moves_replica = moves_replica && world.config.log_replicas.len() > 1;
        Self {
            choices,
            max_downtime_micros: [5_000, 300_000, 2_000_000][world.random.usize(..3)],
            rotting_replica: (world.draw_bool(0.25) && !moves_replica)
                .then(|| world.draw_replica()),
            stale_replica: None,
            moving_replica: moves_replica.then(|| world.draw_replica()),
            backups: Vec::new(),
        }
    }

    /// Forgets the disks of an epoch that has ended.
    pub fn handle_epoch_end(&mut self) {
        self.backups.clear();
    }

    pub fn inject_fault(&mut self, replicas: &mut [ReplicaMachine], world: &mut World) {
        if let Some(index) = self.moving_replica.filter(|_| world.draw_bool(0.1)) {
            world.write_trace(format_args!("replica {index} moves"));
            world.count_occurrence("replica moved");
            return replicas[index].move_to_other_host(self.max_downtime_micros, world);
        }
        if let Some(index) = self.moving_replica
            && replicas[index].previous_host.is_some()
            && replicas[index].get_replica().is_some_and(|replica| replica.check_proven().is_ok())
            && world.draw_bool(0.3)
        {
            world.write_trace(format_args!("partition between the hosts of replica {index}"));
            world.count_occurrence("partition between a replica's hosts");
            return partition_hosts(index, world);
        }
        let get_replica = |index: usize| replicas[index].get_replica();
        let leader =
            (0..replicas.len()).find(|index| get_replica(*index).is_some_and(|r| r.is_leader()));
        self.stale_replica
            .take_if(|index| get_replica(*index).is_some_and(|r| r.check_proven().is_ok()));
        self.stale_replica = self.moving_replica.or(self.stale_replica);
        attest_surviving_disks(replicas, self.stale_replica.or(self.rotting_replica), world);
        if self.backups.len() == MAX_BACKUPS {
            self.backups.swap_remove(world.random.usize(..MAX_BACKUPS));
        }
        let backup_index = world.draw_replica();
        self.backups.push((backup_index, replicas[backup_index].disk.lock_state().files.clone()));

        let index = leader.filter(|_| world.draw_bool(0.3)).unwrap_or_else(|| world.draw_replica());
        let (fault, name, _) = FAULTS[self.choices[world.random.usize(..self.choices.len())]];
        let is_tolerated = match fault {
            Fault::Wipe | Fault::Rollback | Fault::FileLoss | Fault::BitRot
                if replicas.len() == 1 =>
            {
                false
            }
            Fault::Wipe | Fault::Rollback | Fault::FileLoss => {
                self.rotting_replica.is_none() && *self.stale_replica.get_or_insert(index) == index
            }
            Fault::BitRot => self.rotting_replica.is_some(),
            _ => true,
        };
        if is_tolerated {
            world.write_trace(format_args!("{name}, replica {index}"));
            world.count_occurrence(name);
            self.apply_fault(fault, index, replicas, world);
        }
    }

    fn apply_fault(
        &self,
        fault: Fault,
        index: usize,
        replicas: &mut [ReplicaMachine],
        world: &mut World,
    ) {
        let (machine, address) = (&mut replicas[index], Address::Replica(index));
        match fault {
            Fault::Crash => machine.crash_process(self.max_downtime_micros, world),
            Fault::PowerLoss => {
                machine.disk.lock_state().lose_power(&mut world.random);
                machine.crash_process(self.max_downtime_micros, world);
            }
            Fault::ClusterPowerLoss => (0..replicas.len())
                .for_each(|index| self.apply_fault(Fault::PowerLoss, index, replicas, world)),
            Fault::DiskError => {
                machine.disk.lock_state().operations_until_failure = Some(world.random.u32(..30))
            }
            Fault::Pause => {
                machine.paused_until = world.now + Duration::from_millis(world.random.u64(..2000))
            }
            Fault::SlowDisk => machine.max_write_micros = world.random.u64(10_000..600_000),
            Fault::FullDisk => machine.disk.lock_state().is_full = true,
            Fault::Partition => world.isolate_replica(index),
            Fault::OneWayPartition => {
                let receiver = Address::Replica(world.draw_replica());
                world.network.blocked_links.insert((address, receiver));
            }
            Fault::WriterPartition => {
                world.partition_replica(index, (0..WRITER_COUNT).map(Address::Writer))
            }
            Fault::PageServerPartition => {
                let servers = (0..world.config.page_servers.len()).map(Address::PageServer);
                world.partition_replica(index, servers)
            }
            Fault::SlowLink => {
                let delay = Duration::from_millis(world.random.u64(20..300));
                world.network.link_delays.insert(address, delay);
            }
            Fault::LossyLink => _ = world.network.lossy_senders.insert(address),
            Fault::Heal => heal_faults(replicas, world),
            Fault::Wipe | Fault::Rollback | Fault::FileLoss => {
                let backups: Vec<_> =
                    self.backups.iter().filter(|(owner, _)| *owner == index).collect();
                let backup =
                    world.random.choice(backups).filter(|_| matches!(fault, Fault::Rollback));
                let mut disk = machine.disk.lock_state();
                disk.was_damaged = true;
                match fault {
                    Fault::FileLoss => disk.lose_file(&mut world.random),
                    _ => disk.files = backup.map(|(_, files)| files.clone()).unwrap_or_default(),
                }
                drop(disk);
                let restart = if world.random.bool() { Fault::Crash } else { Fault::PowerLoss };
                self.apply_fault(restart, index, replicas, world);
            }
            Fault::BitRot => {
                let mut disk = replicas[self.rotting_replica.unwrap_or(index)].disk.lock_state();
                disk.was_damaged = true;
                (0..4).for_each(|_| disk.flip_bit(&mut world.random));
            }
        }
    }
}

/// Puts half of the peers with each host of the replica at `index`, so both sides count a majority.
fn partition_hosts(index: usize, world: &mut World) {
    let mut peers =
        Vec::from_iter((0..world.config.log_replicas.len()).filter(|peer| *peer != index));
    world.random.shuffle(&mut peers);
    let (old_side, new_side) = peers.split_at(peers.len() / 2);
    new_side.iter().for_each(|peer| _ = world.network.outdated_routes.remove(&(*peer, index)));
    for &peer in old_side {
        world.network.outdated_routes.insert((peer, index));
        world.partition_replica(peer, new_side.iter().copied().map(Address::Replica));
    }
}

/// Ends partitions, and makes disks fast and gives them room.
pub fn heal_faults(replicas: &mut [ReplicaMachine], world: &mut World) {
    world.network.blocked_links.clear();
    world.network.link_delays.clear();
    world.network.lossy_senders.clear();
    for machine in replicas {
        machine.max_write_micros = ReplicaMachine::NORMAL_WRITE_MICROS;
        machine.disk.lock_state().is_full = false;
    }
}

/// Turns off the hosts from which replicas have moved, and gives every replica the current addresses.
pub fn remove_previous_hosts(replicas: &mut [ReplicaMachine], world: &mut World) {
    world.network.outdated_routes.clear();
    replicas.iter_mut().for_each(|machine| machine.previous_host = None);
}

/// Cancels the disk errors that have been injected but have not occurred.
pub fn cancel_disk_errors(replicas: &[ReplicaMachine]) {
    for machine in replicas {
        machine.disk.lock_state().operations_until_failure = None;
    }
}

//! The faults of page servers.
//!
//! Any number of page servers may crash, lose power, pause, run out of resources, be cut off or
//! read wrong bytes at once. Only server 0 loses synced data, since the cluster has two copies.

use crate::world::World;

#[derive(Clone, Copy)]
pub enum Fault {
    Crash,
    PowerLoss,
    Pause,
    StalledDisk,
    FullDisk,
    MemoryPressure,
    SlowCpu,
    Partition,
    ArchiveOutage,
    WrongBytes,
    Wipe,
    Rollback,
    BitRot,
    FailingReads,
    /// They stay unreadable for the rest of the run.
    BadSectors,
}

/// The worst that can happen to a server's synced data.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DataRisk {
    None,
    Loss,
    Damage,
}

/// Each fault with its counter's name and its risk.
const FAULTS: [(Fault, &str, DataRisk); 15] = [
    (Fault::Crash, "page server fault: crash", DataRisk::None),
    (Fault::PowerLoss, "page server fault: power loss", DataRisk::None),
    (Fault::Pause, "page server fault: pause", DataRisk::None),
    (Fault::StalledDisk, "page server fault: stalled disk", DataRisk::None),
    (Fault::FullDisk, "page server fault: full disk", DataRisk::None),
    (Fault::MemoryPressure, "page server fault: memory pressure", DataRisk::None),
    (Fault::SlowCpu, "page server fault: slow CPU", DataRisk::None),
    (Fault::Partition, "page server fault: partition", DataRisk::None),
    (Fault::ArchiveOutage, "page server fault: archive outage", DataRisk::None),
    (Fault::WrongBytes, "page server fault: wrong bytes", DataRisk::None),
    (Fault::Wipe, "page server fault: wipe", DataRisk::Loss),
    (Fault::Rollback, "page server fault: rollback", DataRisk::Loss),
    (Fault::BitRot, "page server fault: bit rot", DataRisk::Damage),
    (Fault::FailingReads, "page server fault: failing reads", DataRisk::Damage),
    (Fault::BadSectors, "page server fault: bad sectors", DataRisk::Damage),
];

impl DataRisk {
    pub fn draw_for_server(index: usize, random: &mut fastrand::Rng) -> Self {
        [Self::None, Self::Loss, Self::Damage][if index == 0 { random.usize(..3) } else { 0 }]
    }

    /// Draws and counts a fault with at most this risk, for the server at `index`.
    pub fn draw_fault(self, index: usize, world: &mut World) -> Fault {
        let fault_count = FAULTS.partition_point(|(_, _, risk)| *risk <= self);
        let (fault, name, _) = FAULTS[world.random.usize(..fault_count)];
        world.write_trace(format_args!("{name}, server {index}"));
        world.count_occurrence(name);
        fault
    }
}

//! Does what `log recover` does, with a true statement. No saved record may be lost.

use surgepage_log::has_quorum;
use surgepage_protocol::control::log::{AttestDisks, DiskTrust, LOST_TAIL_PROBLEM};

use crate::log::replica::ReplicaMachine;
use crate::world::World;

/// Declares every replica lost that is down, stale or `suspect`, if the others need that to be a
/// quorum. Only the `suspect` one may have lost synced data.
pub fn attest_surviving_disks(
    replicas: &mut [ReplicaMachine],
    suspect: Option<usize>,
    world: &mut World,
) {
    let replica_count = replicas.len();
    let machines = replicas.iter_mut().enumerate().filter(|(index, _)| Some(*index) != suspect);
    let mut survivors = Vec::from_iter(
        machines
            .filter_map(|(_, machine)| Some(&mut machine.process.as_mut()?.replica))
            .map(|replica| (replica.get_status(), replica))
            .filter(|(status, _)| status.disk_trust != DiskTrust::Stale && status.last_index > 0),
    );
    let trust_levels = survivors.iter().map(|(status, _)| status.disk_trust);
    if 2 * survivors.len() <= replica_count
        || has_quorum(trust_levels, replica_count, false)
        || world.random.bool()
    {
        return;
    }
    world.write_trace(format_args!("{} disks are attested", survivors.len()));
    world.count_occurrence("disks attested");
    let processes =
        survivors.iter().map(|(status, replica)| (status.id, replica.get_incarnation()));
    let attestation = AttestDisks { incarnations: processes.collect() };
    for (_, replica) in &mut survivors {
        // The command can be interrupted.
        if world.draw_bool(0.9) {
            replica.attest_disks(attestation.clone()).expect("the process is the checked one");
        }
    }
}

/// Empties each lost replica that has returned with unsaved records, as the leader's problem asks.
pub fn empty_replicas_with_lost_tails(replicas: &mut [ReplicaMachine], world: &mut World) {
    let statuses = replicas.iter().filter_map(|machine| Some(machine.get_replica()?.get_status()));
    let problems = statuses.flat_map(|status| status.problems);
    let problems = Vec::from_iter(problems.filter(|problem| problem.kind == LOST_TAIL_PROBLEM));
    for (index, machine) in replicas.iter_mut().enumerate() {
        let prefix = format!("log replica {index} ");
        if problems.iter().any(|problem| problem.cause.starts_with(&prefix)) {
            world.write_trace(format_args!("replica {index} is emptied"));
            world.count_occurrence("lost tail kept");
            let mut disk = machine.disk.lock_state();
            (disk.files, disk.was_damaged) = (Default::default(), true);
            drop(disk);
            machine.crash_process(5_000, world);
        }
    }
}

//! Loses all log disks but one that is behind, and then does what `log force-recover` does.
//!
//! The command is also needed when one disk is stale and too many others are unproven. It must then
//! lose nothing.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::{RecoveryPlan, RecoveryStep, Replica, ReplicaLog, has_quorum};
use surgepage_protocol::control::page_server::WorkerStatus;

use crate::faults::{cancel_disk_errors, heal_faults, remove_previous_hosts};
use crate::log::checker::LogChecker;
use crate::log::replica::ReplicaMachine;
use crate::page_server::machine::ServerMachine;
use crate::world::{MAX_PACKET_DELAY, World};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ForcedRecovery {
    /// It starts at the first chance after `time`. With `keeps_leader`, the survivor is a leader, and
    /// the others have time to replace its unsaved entries.
    Planned {
        time: Duration,
        keeps_leader: bool,
    },
    /// The replica `survivor` is cut off, and the others save more log until `wipe_time`.
    Diverging {
        survivor: usize,
        wipe_time: Duration,
    },
    /// The operator acts after this time.
    Wiped(Duration),
    /// The replicas lack a quorum, but no saved record is lost. The operator acts after this time.
    Unproven(Duration),
    /// The wiped replicas copy the log.
    Recovering,
    Finished,
}

/// Returns the plan of `log force-recover` for all `replicas` of a log.
pub fn build_recovery_plan<'a>(replicas: impl IntoIterator<Item = &'a Replica>) -> RecoveryPlan {
    let read_log = |replica: &Replica| ReplicaLog {
        // The plan does not depend on the start of a log.
        status: replica.get_status().into_replica_status(Default::default()),
        lineage: replica.compute_end_lineage(),
    };
    RecoveryPlan::new(replicas.into_iter().map(read_log).collect())
}

/// Returns whether every replica runs, and together they are no quorum.
pub fn lacks_quorum(replicas: &[ReplicaMachine]) -> bool {
    let statuses = replicas.iter().map(|machine| Some(machine.get_replica()?.get_status()));
    statuses.collect::<Option<Vec<_>>>().is_some_and(|statuses| {
        let is_log_empty = statuses.iter().all(|status| status.last_index == 0);
        !has_quorum(statuses.iter().map(|status| status.disk_trust), replicas.len(), is_log_empty)
    })
}

/// Ends the faults, and returns when the packets from before that have arrived.
fn prepare_recovery(replicas: &mut [ReplicaMachine], world: &mut World) -> Duration {
    heal_faults(replicas, world);
    cancel_disk_errors(replicas);
    remove_previous_hosts(replicas, world);
    world.now + MAX_PACKET_DELAY
}

impl ForcedRecovery {
    pub fn start_without_loss(replicas: &mut [ReplicaMachine], world: &mut World) -> Self {
        Self::Unproven(prepare_recovery(replicas, world))
    }

    /// Returns whether the log service has no redundancy for other faults, and the archive stands still.
    pub fn is_running(self) -> bool {
        !matches!(self, Self::Planned { .. } | Self::Finished)
    }

    /// Takes the next step if it is due. If that ends the log's epoch, it returns the log's end.
    pub fn run_step(
        &mut self,
        replicas: &mut [ReplicaMachine],
        servers: &mut [ServerMachine],
        log: &mut LogChecker,
        world: &mut World,
    ) -> Option<Position> {
        match *self {
            Self::Planned { time, keeps_leader } if world.now >= time => {
                let survivor = world.draw_replica();
                if let Some(replica) = replicas[survivor].get_replica()
                    && (!keeps_leader || replica.is_leader())
                    && !replicas[survivor].disk.lock_state().was_damaged
                    && Some(replica.get_epoch()) == log.epoch
                    && replica.get_log().get_stable_index() >= log.find_index(log.archived)
                    && log.archived > world.config.start_position
                {
                    world.write_trace(format_args!("replica {survivor} will be the only survivor"));
                    if keeps_leader {
                        prepare_recovery(replicas, world);
                    }
                    world.isolate_replica(survivor);
                    // Workers then hear of the lost log without receiving it, and need no rebuild.
                    world.network.are_log_streams_stalled = world.draw_bool(0.7);
                    let delay_millis = world.random.u64(..1000) + 2000 * u64::from(keeps_leader);
                    let wipe_time = world.now + Duration::from_millis(delay_millis);
                    *self = Self::Diverging { survivor, wipe_time };
                }
            }
            Self::Diverging { survivor, wipe_time } if world.now >= wipe_time => {
                for (_, machine) in
                    replicas.iter_mut().enumerate().filter(|(index, _)| *index != survivor)
                {
                    wipe_replica(machine, world);
                }
                *self = Self::Wiped(prepare_recovery(replicas, world));
            }
            Self::Unproven(_) if !lacks_quorum(replicas) => *self = Self::Finished,
            Self::Wiped(time) | Self::Unproven(time) if world.now >= time => {
                let commit = log.get_commit();
                let surviving_end = force_recovery(replicas, servers, log, world)?;
                assert!(
                    matches!(self, Self::Wiped(_)) || log.get_commit() == commit,
                    "P1: a majority of disks is intact, but the longest log lacks {commit:?}"
                );
                *self = Self::Recovering;
                return Some(surviving_end);
            }
            Self::Recovering if replicas.iter().all(|machine| has_joined_epoch(machine, log)) => {
                *self = Self::Finished
            }
            Self::Finished if world.draw_bool(0.2) => {
                world.network.are_log_streams_stalled = false;
                // A replica that has lost the end of its log may be back in the ended epoch.
                for machine in replicas {
                    if machine
                        .get_replica()
                        .zip(log.epoch)
                        .is_some_and(|(replica, epoch)| !replica.accepts_peer_epoch(epoch))
                    {
                        assert!(log.has_lost_epoch(), "a replica refuses the only epoch");
                        wipe_replica(machine, world);
                    }
                }
            }
            _ => {}
        }
        None
    }
}

fn wipe_replica(machine: &mut ReplicaMachine, world: &mut World) {
    machine.disk.lock_state().files.clear();
    machine.disk.lock_state().was_damaged = true;
    machine.crash_process(500_000, world);
}

fn has_joined_epoch(machine: &ReplicaMachine, log: &LogChecker) -> bool {
    machine.get_replica().is_some_and(|replica| {
        Some(replica.get_epoch()) == log.epoch && replica.check_proven().is_ok()
    })
}

/// Returns the end of the surviving log. It does nothing unless every node is running.
fn force_recovery(
    replicas: &mut [ReplicaMachine],
    servers: &mut [ServerMachine],
    log: &mut LogChecker,
    world: &mut World,
) -> Option<Position> {
    let statuses: Vec<WorkerStatus> =
        servers.iter().map(ServerMachine::get_status).collect::<Option<_>>()?;
    let processes = replicas.iter_mut().map(|machine| Some(&mut machine.process.as_mut()?.replica));
    let mut replicas: Vec<_> = processes.collect::<Option<_>>()?;
    let plan = build_recovery_plan(replicas.iter().map(|replica| &**replica));
    let survivor = &replicas[plan.get_survivor().status.id.0 as usize];
    let (log_end, lineage) = (survivor.get_log().get_end(), survivor.compute_end_lineage());
    world.write_trace(format_args!("forced recovery from {log_end:?} of {:?}", log.get_commit()));
    world.count_occurrence("forced recovery");
    let mut maps = Vec::new();
    for (server, WorkerStatus { received, received_origin, .. }) in servers.iter_mut().zip(statuses)
    {
        if received <= log_end.position
            && received_origin.is_none_or(|origin| lineage.contains_history(received, origin))
        {
            maps.push(server.get_stored_map());
        } else {
            server.discard_files(world);
        }
    }
    let map = maps.iter().filter(|map| map.version > 0).max_by_key(|map| map.version);
    let mut run_steps = |steps: Vec<RecoveryStep>| {
        for (id, request) in steps {
            replicas[id.0 as usize].handle_recovery_request(request).expect("no fault intervenes");
        }
        build_recovery_plan(replicas.iter().map(|replica| &**replica))
    };
    let plan = run_steps(plan.list_join_steps(&[]));
    run_steps(plan.list_trust_steps(map.map(|map| &**map)));
    log.end_epoch(log_end);
    Some(log_end.position)
}

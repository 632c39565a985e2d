//! An operator who runs `log force-recover`, and follows its refusals and the advice of `status`.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_log::{RecoveryRefusal, RecoveryStep};
use surgepage_protocol::control::problem::Problem;

use super::worker::Worker;
use super::{Run, SETTLING_DURATION};
use crate::moves::operator::CommandError;

/// More runs than any sequence of refusals and interruptions needs.
const MAX_COMMAND_COUNT: usize = 40;

/// After this many runs, no fault interrupts the command.
const MAX_INTERRUPTED_COUNT: usize = 8;

/// How long the command waits for the disks to store the end of the epoch.
const JOIN_TIMEOUT: Duration = Duration::from_millis(100);

impl Run {
    /// Repeats the command until the log serves. Returns the lowest position that it has named.
    pub(super) fn force_recovery(&mut self) -> Position {
        let mut named_position = Position::MAX;
        for command_count in 0..MAX_COMMAND_COUNT {
            self.site.heal_faults();
            let has_faults = command_count < MAX_INTERRUPTED_COUNT && self.site.random.bool();
            if self.run_command(&mut named_position, has_faults).is_err() {
                self.site.record_event("recovery interrupted");
            }
            self.site.heal_faults();
            let append_count = self.count_appends();
            self.run_for(SETTLING_DURATION);
            if self.count_appends() > append_count {
                self.site.record_event("forced recovery");
                return named_position;
            }
        }
        panic!("no forced recovery continues the log: {:#?}", self.describe_state());
    }

    /// Runs the command once, and does what a refusal says.
    fn run_command(
        &mut self,
        named_position: &mut Position,
        has_faults: bool,
    ) -> Result<(), CommandError> {
        let members = self.site.members.clone();
        let mut plan = self.site.read_recovery_plan(&members)?;
        let workers = Vec::from_iter(self.workers.iter().map(|worker| worker.log.clone()));
        let obsolete_id = match plan.check_logs() {
            Ok(()) => None,
            Err(RecoveryRefusal::Unneeded) => return Ok(()),
            // The operator chooses between two logs, and so accepts the loss of the other's records.
            Err(
                RecoveryRefusal::EndedEpoch { id, .. }
                | RecoveryRefusal::OtherEpoch { id, .. }
                | RecoveryRefusal::OtherRecords { id, .. },
            ) => {
                let other = self.site.get_replica(id.0 as usize).unwrap().compute_end_lineage();
                let fork = plan.get_survivor().lineage.find_fork(&other);
                *named_position = fork.map_or(*named_position, |fork| fork.min(*named_position));
                Some(id)
            }
        };
        if let Some(id) = obsolete_id {
            self.wipe_replica(id.0 as usize);
            return Ok(());
        }
        *named_position = plan.find_intact_end(&workers).min(*named_position);
        if plan.find_replaced_start(&workers).is_some() {
            self.site.record_event("replaced records discarded");
            self.run_steps(plan.list_discard_steps(&workers), has_faults)?;
            plan = self.site.read_recovery_plan(&members)?;
        }
        let survivor = plan.get_survivor();
        let has_conflict = |worker: &&mut Worker| {
            worker.has_other_records(&survivor.lineage, survivor.status.log_end)
        };
        if let Some(worker) = self.workers.iter_mut().find(has_conflict) {
            *worker = Worker::new(worker.server);
            return Ok(());
        }
        self.run_steps(plan.list_join_steps(&[]), has_faults)?;
        self.run_for(JOIN_TIMEOUT);
        let joined_plan = self.site.read_recovery_plan(&members)?;
        if !joined_plan.has_joined(&plan) || !joined_plan.continues_log(&plan) {
            return Err(CommandError::StepRefused);
        }
        self.may_begin_epoch = true;
        self.run_steps(joined_plan.list_trust_steps(None), has_faults)
    }

    /// With `has_faults`, time passes between the steps, and the command or a replica may end.
    fn run_steps(
        &mut self,
        steps: Vec<RecoveryStep>,
        has_faults: bool,
    ) -> Result<(), CommandError> {
        let members = self.site.members.clone();
        for step in steps {
            self.site.run_recovery_steps(&members, [step])?;
            if !has_faults {
                continue;
            }
            let max_millis = [0, 30, 500][self.site.random.usize(..3)];
            let duration = self.site.draw_duration(max_millis);
            self.run_for(duration);
            if self.site.random.u8(..8) == 0 {
                self.copy_disks();
            }
            let index = self.site.random.usize(..members.len());
            match self.site.random.u8(..12) {
                0 => return Err(CommandError::NotRunning),
                1 | 2 => self.restart_replica(index, false),
                3 => self.restart_replica(index, true),
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn list_problems(&self) -> Vec<Problem> {
        let replicas = self.site.members.iter().filter_map(|index| self.site.get_replica(*index));
        replicas.flat_map(|replica| replica.get_status().problems).collect()
    }

    /// Empties each node for which a problem advises that without a condition that is false.
    pub(super) fn empty_named_nodes(&mut self) {
        for Problem { cause, .. } in self.list_problems() {
            assert!(!cause.contains("empty"), "a problem advises erasing files: {cause}");
            if !cause.contains("aside, and restart it") || cause.contains("If no disk") {
                continue;
            }
            let find_id = |prefix| cause.strip_prefix(prefix)?[..1].parse::<usize>().ok();
            match find_id("log replica ") {
                Some(index) => self.wipe_replica(index),
                None => self.workers[0] = Worker::new(self.workers[0].server),
            }
        }
        self.run_for(Duration::from_secs(1));
    }
}

//! What an operator does to hosts, and what `log replace-replica` and `log force-recover` do.

use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_log::{RecoveryAddresses, RecoveryPlan, RecoveryStep, Replica, ReplicaLog, Request};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::{MoveReplica, MovedReplica};

use super::Site;
use super::host::{Host, OPERATOR_TOKEN};
use crate::operator::forced_recovery::build_recovery_plan;

/// How long `log replace-replica` tries.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a command has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandError {
    OldReplicaAnswers,
    NeedsStatement,
    NoQuorum,
    NotRunning,
    HasQuorum,
    ArchiveHasMore,
    StepRefused,
}

impl Site {
    /// Returns the operator's file with a new address for each of `ids`.
    pub(super) fn edit_addresses(&mut self, ids: impl IntoIterator<Item = usize>) -> ClusterConfig {
        let mut config = self.config.clone();
        for id in ids {
            config.log_replicas[id].address = format!("host-{}:1", self.allocate_number());
        }
        config
    }

    /// Adds a stopped host for the replica `id` of `config`, with a copy of the directory of `source`.
    pub(super) fn add_host(
        &mut self,
        config: &ClusterConfig,
        id: usize,
        source: Option<usize>,
    ) -> usize {
        let mut host = Host::new(config, ReplicaId(id as u32));
        if let Some(source) = source.map(|index| &self.hosts[index]) {
            host.disk.lock_state().files = source.disk.lock_state().files.clone();
            host.stored_record.clone_from(&source.stored_record);
        }
        self.hosts.push(host);
        self.hosts.len() - 1
    }

    /// Starts a copy of every member's directory under `config`, and returns those hosts.
    pub(super) fn start_copies(&mut self, config: &ClusterConfig) -> Vec<usize> {
        let members = self.members.clone().into_iter().enumerate();
        let copies =
            Vec::from_iter(members.map(|(id, index)| self.add_host(config, id, Some(index))));
        copies.iter().for_each(|index| self.start_process(*index));
        copies
    }

    /// Cuts `hosts` off from all others and from the operator.
    pub(super) fn isolate_hosts(&mut self, hosts: &[usize]) {
        let partition = self.allocate_number();
        hosts.iter().for_each(|index| self.hosts[*index].partition = partition);
    }

    pub(super) fn set_archive_reachable(&mut self, is_reachable: bool) {
        self.hosts.iter_mut().for_each(|host| host.reaches_archive = is_reachable);
    }

    /// Returns whether a process at `entry` answers the operator.
    fn is_answering(&self, entry: &MovedReplica) -> bool {
        self.find_host(0, entry.id, &entry.address).is_some()
    }

    /// Commits the address that `config` gives the replica `id`, and adopts that file.
    pub(super) fn replace_replica(
        &mut self,
        config: &ClusterConfig,
        id: usize,
    ) -> Result<(), CommandError> {
        let (replica, address) = (ReplicaId(id as u32), &config.log_replicas[id].address);
        let deadline = self.now + COMMAND_TIMEOUT;
        while self.now < deadline {
            self.run_tick();
            let mut members = self.members.iter().copied();
            let Some(leader) = members.find(|index| {
                self.hosts[*index].partition == 0
                    && self.get_replica(*index).is_some_and(Replica::is_leader)
            }) else {
                continue;
            };
            let table = self.get_replica(leader).expect("it leads").get_replica_table();
            let entry = table.find_entry(replica).expect("the id is configured").clone();
            if self.members.len() > 1 && entry.address != *address && self.is_answering(&entry) {
                return Err(CommandError::OldReplicaAnswers);
            }
            let request =
                MoveReplica { replica, address: address.clone(), previous_version: entry.version };
            let process = self.hosts[leader].process.as_mut().expect("it leads");
            process.operator_reply = None;
            process.replica.handle_request(OPERATOR_TOKEN, Request::MoveReplica(request));
            let find_reply =
                |site: &Self| site.hosts[leader].process.as_ref()?.operator_reply.clone();
            self.try_run_until(Duration::from_secs(1), |site| find_reply(site).is_some());
            if let Some(Ok(_)) = find_reply(self) {
                self.config = config.clone();
                return Ok(());
            }
        }
        Err(CommandError::NoQuorum)
    }

    pub(super) fn read_recovery_plan(&self, hosts: &[usize]) -> Result<RecoveryPlan, CommandError> {
        let replicas = hosts.iter().map(|index| self.get_replica(*index));
        replicas
            .collect::<Option<Vec<_>>>()
            .map(build_recovery_plan)
            .ok_or(CommandError::NotRunning)
    }

    /// Sends `steps` to `hosts`, which are in id order, until one fails.
    pub(super) fn run_recovery_steps(
        &mut self,
        hosts: &[usize],
        steps: impl IntoIterator<Item = RecoveryStep>,
    ) -> Result<(), CommandError> {
        steps.into_iter().try_for_each(|(id, request)| {
            self.write_trace(format_args!("replica {id} gets {request:?}"));
            let replica = self.get_replica_mut(hosts[id.0 as usize]);
            let result = replica.ok_or(CommandError::NotRunning)?.handle_recovery_request(request);
            result.map_err(|_| CommandError::StepRefused)
        })
    }

    /// Begins an epoch on `hosts`, which have one of each id, and makes them the members.
    pub(super) fn force_recovery(
        &mut self,
        hosts: &[usize],
        are_old_replicas_stopped: bool,
    ) -> Result<(), CommandError> {
        let plan = self.read_recovery_plan(hosts)?;
        if !plan.is_needed() {
            return Err(CommandError::HasQuorum);
        }
        let replicas = hosts.iter().filter_map(|index| self.get_replica(*index));
        let locations = replicas.map(|replica| (replica.get_status().id, replica.get_location()));
        let addresses = RecoveryAddresses::new(&locations.collect(), &[]);
        if addresses.old_replicas.iter().any(|entry| self.is_answering(entry)) {
            return Err(CommandError::OldReplicaAnswers);
        }
        if !addresses.old_replicas.is_empty() && !are_old_replicas_stopped {
            return Err(CommandError::NeedsStatement);
        }
        let ReplicaLog { status, lineage } = plan.get_survivor();
        if !self.archive.is_prefix_of(lineage, status.log_end) {
            return Err(CommandError::ArchiveHasMore);
        }
        self.run_recovery_steps(hosts, plan.list_join_steps(&addresses.new_replicas))?;
        self.run_recovery_steps(hosts, self.read_recovery_plan(hosts)?.list_trust_steps(None))?;
        self.record_event("forced recovery");
        self.members = hosts.to_vec();
        for (replica, moved) in self.config.log_replicas.iter_mut().zip(addresses.new_replicas) {
            replica.address = moved.address;
        }
        Ok(())
    }

    /// Waits for a healthy cluster, and checks its log and its archive.
    pub(super) fn check_final_state(&mut self) {
        self.wait_until_healthy();
        let mut members = self.members.iter().filter_map(|index| self.get_replica(*index));
        let leader = members.find(|replica| replica.is_leader()).expect("the cluster is healthy");
        let saved = leader.get_log().get_commit().position;
        if self.config.archive.is_some() {
            self.run_until("the log is archived", |site| site.archive.find_end() >= saved);
        }
        let processes = self.members.iter().filter_map(|index| self.hosts[*index].process.as_ref());
        let process = processes.max_by_key(|process| process.replica.get_log().get_commit().index);
        let process = process.expect("the members run");
        self.checker.check_log(process);
        self.archive.check_log(&process.replica);
    }
}

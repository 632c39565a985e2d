//! Runs log replicas that move, are copied and are replaced, with an archive that fails, is lost and
//! writes late. Any number of hosts may run one replica id, each with its own `cluster.toml`.
//!
//! Every leader gets appends, whichever cluster it belongs to, and [`checker`] sees every reply.

mod archive;
#[cfg(test)]
mod archive_evidence;
mod checker;
#[cfg(test)]
mod forks;
mod host;
#[cfg(test)]
mod marks;
mod operator;
#[cfg(test)]
mod power_loss;
mod random_run;
#[cfg(test)]
mod rollback;
#[cfg(test)]
mod scenarios;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use surgepage_config::{ArchiveConfig, ClusterConfig, LogReplicaConfig, PageServerConfig};
use surgepage_format::mix_bits;
use surgepage_log::{Message, Replica, TICK_INTERVAL};
use surgepage_protocol::{Epoch, ReplicaId};

use self::archive::SimulatedArchive;
use self::checker::AppendChecker;
use self::host::Host;
pub use self::random_run::run_random_operations;
use crate::Summary;

/// How long a cluster without faults may take to reach any expected state.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The hosts, their network and the archive.
struct Site {
    now: Duration,
    random: fastrand::Rng,
    hosts: Vec<Host>,
    /// The operator's `cluster.toml`.
    config: ClusterConfig,
    /// The index of the host of each replica id, as the operator knows it.
    members: Vec<usize>,
    archive: SimulatedArchive,
    checker: AppendChecker,
    /// The messages in flight by arrival time and sequence number, each with its host and epoch.
    messages: BTreeMap<(Duration, u64), (usize, Epoch, Message)>,
    next_number: u64,
    /// The probability of a transient fault in each tick.
    fault_probability: f64,
    /// Whether the leaders get appends.
    is_appending: bool,
    summary: Summary,
    is_traced: bool,
}

impl Site {
    /// Returns a cluster that has acknowledged an append.
    fn start(seed: u64, replica_count: u32, has_archive: bool, is_traced: bool) -> Self {
        let mut site = Self::create(seed, replica_count, has_archive, is_traced);
        site.wait_until_healthy();
        site
    }

    /// Returns a cluster whose processes have just started on empty disks.
    fn create(seed: u64, replica_count: u32, has_archive: bool, is_traced: bool) -> Self {
        let create_replica = |id| LogReplicaConfig {
            id: ReplicaId(id),
            address: format!("first-host-{id}:1"),
            ..LogReplicaConfig::default()
        };
        let config = ClusterConfig {
            shard_count: 1,
            copies: 1,
            no_archive: !has_archive,
            archive: has_archive.then(|| ArchiveConfig::for_directory("/archive".as_ref())),
            log_replicas: (0..replica_count).map(create_replica).collect(),
            page_servers: vec![PageServerConfig { worker_count: 1, ..Default::default() }],
            ..ClusterConfig::default()
        };
        let mut site = Self {
            now: Duration::ZERO,
            random: fastrand::Rng::with_seed(seed),
            hosts: (0..replica_count).map(|id| Host::new(&config, ReplicaId(id))).collect(),
            members: (0..replica_count as usize).collect(),
            config,
            archive: SimulatedArchive::default(),
            checker: AppendChecker::default(),
            messages: BTreeMap::new(),
            next_number: 0,
            fault_probability: 0.0,
            is_appending: true,
            summary: Summary::default(),
            is_traced,
        };
        site.members.clone().into_iter().for_each(|index| site.start_process(index));
        site
    }

    fn run_tick(&mut self) {
        self.now += TICK_INTERVAL;
        if self.random.f64() < self.fault_probability {
            self.inject_transient_fault();
        }
        while let Some(entry) =
            self.messages.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let (index, epoch, message) = entry.remove();
            self.summary.trace_digest = mix_bits(self.summary.trace_digest ^ message.incarnation);
            if let Some(replica) = self.get_replica_mut(index)
                && replica.admit_peer_epoch(epoch, &message)
            {
                replica.handle_message(message);
            }
        }
        self.archive.complete_writes(self.now);
        (0..self.hosts.len()).for_each(|index| self.step_host(index));
    }

    fn run_for(&mut self, duration: Duration) {
        self.try_run_until(duration, |_| false);
    }

    /// Returns whether `condition` holds within `timeout`.
    fn try_run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) {
            if self.now >= deadline {
                return false;
            }
            self.run_tick();
        }
        true
    }

    fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        if !self.try_run_until(PROGRESS_TIMEOUT, condition) {
            let hosts = Vec::from_iter(self.hosts.iter().map(Host::describe_state));
            panic!("no progress: expected that {description}; {:?} of {hosts:#?}", self.members);
        }
    }

    /// Waits until one of `hosts` acknowledges an append.
    fn wait_for_append(&mut self, hosts: &[usize]) {
        let count = self.count_appends(hosts);
        self.run_until("an append is saved", |site| site.count_appends(hosts) > count);
    }

    /// Waits until the members acknowledge an append, and each is proven and accepts requests.
    fn wait_until_healthy(&mut self) {
        self.wait_for_append(&self.members.clone());
        let is_healthy = |replica: &Replica| {
            replica.is_current() && replica.check_proven().and(replica.check_serving()).is_ok()
        };
        self.run_until("every member serves", |site| {
            site.members.iter().all(|index| site.get_replica(*index).is_some_and(is_healthy))
        });
    }

    fn count_appends(&self, hosts: &[usize]) -> u64 {
        hosts.iter().map(|index| self.hosts[*index].append_count).sum()
    }

    fn get_replica(&self, index: usize) -> Option<&Replica> {
        Some(&self.hosts[index].process.as_ref()?.replica)
    }

    fn get_replica_mut(&mut self, index: usize) -> Option<&mut Replica> {
        Some(&mut self.hosts[index].process.as_mut()?.replica)
    }

    /// Returns the host in `partition` on which the replica `id` answers at `address`.
    fn find_host(&self, partition: u64, id: ReplicaId, address: &str) -> Option<usize> {
        self.hosts.iter().position(|host| {
            (host.partition, host.id) == (partition, id)
                && host.process.is_some()
                && host.has_address
                && host.get_address() == address
        })
    }

    fn allocate_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    fn draw_duration(&mut self, max_millis: u64) -> Duration {
        Duration::from_millis(self.random.u64(..=max_millis))
    }

    fn record_event(&mut self, name: &'static str) {
        self.write_trace(format_args!("{name}"));
        *self.summary.counters.entry(name).or_default() += 1;
    }

    fn write_trace(&self, text: fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{:7.2} {text}", self.now.as_secs_f64());
        }
    }
}

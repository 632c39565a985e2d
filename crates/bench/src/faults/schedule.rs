//! The fault schedule file. `docs/workloads.md` defines its keys.

use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_protocol::control::node::{InjectedFault, PeerKind};
use surgepage_protocol::{ReplicaId, ServerId};

use crate::error::Result;
use crate::workload::{Workload, scale_duration};
use crate::{BenchError, Options};

const DEFAULT_DELAY: Duration = Duration::from_millis(5);
const MAX_FAULT_DURATION: Duration = Duration::from_hours(24);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScheduleFile {
    #[serde(default)]
    fault: Vec<Fault>,
}

/// A `[[fault]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    #[serde(with = "surgepage_protocol::duration")]
    pub at: Duration,
    pub action: Action,
    #[serde(default)]
    pub reboot: bool,
    pub target: Target,
    #[serde(default, with = "surgepage_protocol::duration")]
    pub duration: Duration,
    /// The latency that `slow-disk` adds to each operation, and `slow-network` to all sent bytes.
    #[serde(default, with = "surgepage_protocol::duration::optional")]
    delay: Option<Duration>,
    /// The limit that `slow-disk` puts on operations a second, in place of `delay`.
    iops: Option<NonZeroU32>,
    /// The only processes that `partition` cuts off.
    from: Option<PeerKind>,
}

/// What a fault does to its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// No traffic reaches or leaves the node.
    Partition,
    /// Every disk operation takes longer.
    SlowDisk,
    /// Everything that the node sends arrives later.
    SlowNetwork,
    /// The node and its disk never return.
    Destroy,
    /// A restart with an empty disk.
    Wipe,
    /// A restart with the disk as it was before the first phase.
    Rollback,
}

impl std::fmt::Display for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The nodes of a fault.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Target {
    pub text: String,
    pub selector: Selector,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Selector {
    PageServer(ServerId),
    LogReplica(ReplicaId),
    Zone(String),
    LogLeader,
    LogFollower,
    PageServers,
    All,
}

impl TryFrom<String> for Target {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let selector = match text.split_once(':').unwrap_or((&text, "")) {
            ("page-server", id) => id.parse().ok().map(|id| Selector::PageServer(ServerId(id))),
            ("log-replica", id) => id.parse().ok().map(|id| Selector::LogReplica(ReplicaId(id))),
            ("zone", name) => Some(Selector::Zone(name.to_owned())),
            ("log-leader", "") => Some(Selector::LogLeader),
            ("log-follower", "") => Some(Selector::LogFollower),
            ("page-servers", "") => Some(Selector::PageServers),
            ("all", "") => Some(Selector::All),
            _ => None,
        };
        let selector = selector.ok_or(
            "expected page-server:N, log-replica:N, zone:NAME, log-leader, log-follower, \
             page-servers or all",
        )?;
        Ok(Self { text, selector })
    }
}

/// Reads the schedule at `path`, scales it, and checks it against the run.
pub(crate) fn load_schedule(
    path: &Path,
    options: &Options,
    workload: &Workload,
    config: &ClusterConfig,
) -> Result<Vec<Fault>> {
    let text =
        std::fs::read_to_string(path).map_err(|error| BenchError::invalid_file(path, error))?;
    let ScheduleFile { fault: mut faults } =
        toml::from_str(&text).map_err(|error| BenchError::invalid_file(path, error))?;
    for (number, fault) in (1..).zip(&mut faults) {
        fault.at = scale_duration(fault.at, options.scales.time_scale);
        fault.validate(options, workload, config).map_err(|reason| {
            BenchError::invalid_file(path, format!("fault {number}: {reason}"))
        })?;
    }
    faults.sort_by_key(|fault| fault.at);
    Ok(faults)
}

impl Fault {
    /// Returns what the node itself must simulate, unless the fault acts on its process.
    pub fn get_injected_fault(&self) -> Option<InjectedFault> {
        let delay_micros = self.delay.unwrap_or(DEFAULT_DELAY).as_micros() as u64;
        Some(match (self.action, self.iops) {
            (Action::Partition, _) => {
                self.from.map_or(InjectedFault::Partition, InjectedFault::PartitionFrom)
            }
            (Action::SlowDisk, Some(iops)) => InjectedFault::LimitedDisk { iops },
            (Action::SlowDisk, None) => InjectedFault::SlowDisk { delay_micros },
            (Action::SlowNetwork, _) => InjectedFault::SlowNetwork { delay_micros },
            _ => return None,
        })
    }

    fn validate(
        &self,
        options: &Options,
        workload: &Workload,
        config: &ClusterConfig,
    ) -> Result<(), String> {
        let Self { at, action, duration, .. } = *self;
        let is_injected = self.get_injected_fault().is_some();
        let keeps_process = is_injected || action == Action::Pause;
        let keys = [
            ("reboot", self.reboot, !keeps_process),
            ("from", self.from.is_some(), action == Action::Partition),
            ("iops", self.iops.is_some(), action == Action::SlowDisk),
            (
                "delay",
                self.delay.is_some(),
                matches!(action, Action::SlowDisk | Action::SlowNetwork),
            ),
        ];
        let misused_key = keys.iter().find(|(_, is_set, is_applicable)| *is_set && !is_applicable);
        Err(if at >= workload.get_duration() {
            format!("at is {at:?} after scaling, but the run ends at {:?}", workload.get_duration())
        } else if self.target.selector.list_candidates(config).is_empty() {
            format!("the cluster has no {}", self.target.text)
        } else if duration > MAX_FAULT_DURATION || keeps_process && duration.is_zero() {
            format!("{action} needs a duration above 0 and at most 24h")
        } else if let Some((key, ..)) = misused_key {
            format!("{key} does not apply to {action}")
        } else if self.iops.is_some() && self.delay.is_some() {
            "slow-disk takes delay or iops, not both".to_owned()
        } else if self.delay > Some(MAX_FAULT_DURATION) {
            "delay is above 24h".to_owned()
        } else if options.cluster.is_some() && !(is_injected && config.enable_test_features) {
            "with --cluster, only partition, slow-disk and slow-network are possible, and the \
             cluster needs enable_test_features = true"
                .to_owned()
        } else {
            return Ok(());
        })
    }
}

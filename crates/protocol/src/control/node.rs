//! Control requests that every node answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::define_method;
use crate::ReplicaId;

/// A node answers [`ProbeNode`] within this time. A disk or link that takes longer has failed.
pub const PROBE_NODE_TIMEOUT: Duration = Duration::from_secs(3);

/// Makes a node sync a write in its data directory, and open a connection to some log replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeNode {
    /// Those replicas.
    pub replicas: BTreeSet<ReplicaId>,
}
define_method!(ProbeNode, "probe_node", Reader, NodeProbe);

/// The reply to [`ProbeNode`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProbe {
    /// Why the write was not synced.
    pub disk_failure: Option<String>,
    /// The replicas that it has not reached, each with the error.
    pub link_failures: BTreeMap<ReplicaId, String>,
}

/// Simulates a fault in the receiving process. It needs `enable_test_features`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InjectFault {
    /// The fault.
    pub fault: InjectedFault,
    /// How long it lasts.
    #[serde(with = "crate::duration")]
    pub duration: Duration,
}
define_method!(InjectFault, "inject_fault", Admin, ());

/// A fault that a process can simulate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InjectedFault {
    /// No connection of the process sends or receives.
    Partition,
    /// No connection with this kind of process sends or receives.
    PartitionFrom(PeerKind),
    /// Everything that the process sends leaves later.
    SlowNetwork {
        /// The added latency.
        delay_micros: u64,
    },
    /// The disk operations of the process queue for a device of limited speed.
    LimitedDisk {
        /// The operations that it completes in a second.
        iops: std::num::NonZeroU32,
    },
    /// Every disk operation takes longer.
    SlowDisk {
        /// The added latency.
        delay_micros: u64,
    },
    /// Every disk write of a page server fails for lack of space.
    FullDisk,
    /// Every sync of a page server fails.
    FailedSync,
}

/// The kinds of process at the other end of a connection. The values are those of the preamble.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PeerKind {
    /// Every process that is not a node.
    #[default]
    Clients = 0,
    /// Page servers.
    PageServers = 1,
    /// Log replicas.
    LogReplicas = 2,
}

/// The resource use of a node's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// User and system CPU time since the process started.
    pub cpu_seconds: f64,
    /// Resident memory.
    pub memory_bytes: u64,
    /// The largest resident memory since the process started.
    pub peak_memory_bytes: u64,
}

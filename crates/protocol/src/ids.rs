//! The ids of nodes, writers, leases, epochs and terms.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// The id of a log replica, from 0.
    ReplicaId(u32)
}
define_id! {
    /// The id of a page server, from 0.
    ServerId(u32)
}
define_id! {
    /// The id of a writer session. The log service never assigns one twice.
    WriterId(u64)
}
define_id! {
    /// The id of a lease on an old position.
    LeaseId(u64)
}
define_id! {
    /// The random id of an epoch of the log. See [`lineage`](crate::lineage).
    Epoch(u64)
}
define_id! {
    /// A Raft term. [`advance_term`](crate::lineage::advance_term) computes a later one.
    Term(u64)
}

/// One worker thread of a page server.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WorkerId {
    /// The page server.
    pub server: ServerId,
    /// The worker's index in its server.
    pub index: u16,
}

impl fmt::Display for WorkerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "page-server:{} worker {}", self.server, self.index)
    }
}

/// One process of a cluster. Its text form is `log-replica:N` or `page-server:N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeId {
    /// A log replica.
    LogReplica(ReplicaId),
    /// A page server.
    PageServer(ServerId),
}

impl NodeId {
    /// Returns the form for file and host names, such as `page-server-0`.
    pub fn to_label(self) -> String {
        self.to_string().replace(':', "-")
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LogReplica(id) => write!(formatter, "log-replica:{id}"),
            Self::PageServer(id) => write!(formatter, "page-server:{id}"),
        }
    }
}

impl FromStr for NodeId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':').map(|(kind, id)| (kind, id.parse())) {
            Some(("log-replica", Ok(id))) => Ok(Self::LogReplica(ReplicaId(id))),
            Some(("page-server", Ok(id))) => Ok(Self::PageServer(ServerId(id))),
            _ => Err(format!("node {text:?} is neither log-replica:N nor page-server:N")),
        }
    }
}

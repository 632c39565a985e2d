//! The ids of nodes, writers and leases.

use std::fmt;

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

//! The protocol versions of the releases, and the rule for a cluster that runs two of them.
//!
//! The log replicates a `cluster_version`, which the leader raises once every log replica and page
//! server runs its release. A node sends no message and proposes no entry of a newer version than
//! that. Clients and PostgreSQL compute nodes do not count, so they may be older.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ServiceError;

/// The version of the messages and the replicated entries that a release knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// The nodes of releases 0.1.0 and 0.1.1, and all clients before release 0.3.0.
    pub const V0_1: Self = Self(1);
    /// The nodes of release 0.2.0.
    pub const V0_2: Self = Self(2);
    /// Release 0.3.0.
    pub const V0_3: Self = Self(3);
    /// Release 0.4.0.
    pub const V0_4: Self = Self(4);
    /// This release.
    pub const CURRENT: Self = Self::V0_4;
    /// The oldest version of a node that this release works with.
    pub const PREVIOUS: Self = Self::V0_3;

    /// Returns whether a peer or a cluster of this version knows what `required` has introduced.
    pub fn is_at_least(self, required: Self) -> bool {
        self >= required
    }

    /// Refuses `node`, which has this version, unless that is at least `required`.
    pub fn check_node(self, node: impl fmt::Display, required: Self) -> Result<(), ServiceError> {
        if self.is_at_least(required) {
            return Ok(());
        }
        Err(ServiceError::invalid(format!(
            "{node} has protocol version {self}, but version {required} is required; upgrade it as \
             docs/upgrading.md describes"
        )))
    }
}

/// A log that release 0.2.0 or an earlier one has written states no version.
impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::V0_2
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let release = match *self {
            Self::V0_1 => "0.1.x",
            Self::V0_2 => "0.2.0",
            Self::V0_3 => "0.3.0",
            Self::V0_4 => "0.4.0",
            _ => "unknown",
        };
        write!(formatter, "{} (release {release})", self.0)
    }
}

//! The roles of credentials, and the role that each control method needs.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// What a credential may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads pages, the log and status, and holds leases.
    Reader,
    /// Also appends.
    Writer,
    /// A log replica or page server. It may also do what a reader may.
    Node,
    /// Changes the cluster. It may also do what a writer may.
    Admin,
}

/// The name of a control method and the role that it needs.
#[derive(Clone, Copy, Debug)]
pub struct MethodAccess(pub &'static str, pub Role);

inventory::collect!(MethodAccess);

/// Lists every control method, in no particular order.
pub fn list_methods() -> impl Iterator<Item = MethodAccess> {
    inventory::iter::<MethodAccess>.into_iter().copied()
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 4] = [Self::Reader, Self::Writer, Self::Node, Self::Admin];
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let role = Self::ALL.into_iter().find(|role| role.to_string() == text);
        role.ok_or_else(|| format!("role {text:?} is not reader, writer, node or admin"))
    }
}

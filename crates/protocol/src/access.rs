//! Which role may send which request. Whatever is not listed is refused.

use std::fmt;
use std::str::FromStr;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::ServiceError;
use crate::control::ControlCall;
use crate::frame::{Frame, FrameKind, MAX_BODY_BYTES};
use crate::message::MAX_BATCH_BYTES;

/// The largest control request of a reader, which is a subscription to 65,536 shards.
const MAX_READER_BODY_BYTES: usize = 1 << 20;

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

    /// Returns whether this role may send a request that needs `required`.
    pub fn includes(self, required: Self) -> bool {
        self == required
            || matches!((self, required), (_, Self::Reader) | (Self::Admin, Self::Writer))
    }

    /// Returns the largest frame body that a node takes from this role.
    pub fn get_max_body_bytes(self) -> usize {
        match self {
            Self::Reader => MAX_READER_BODY_BYTES,
            Self::Writer => MAX_BATCH_BYTES + MAX_READER_BODY_BYTES,
            Self::Node | Self::Admin => MAX_BODY_BYTES,
        }
    }

    /// Checks that this role may send `frame` to a node.
    #[inline]
    pub fn authorize_frame(self, frame: &Frame) -> Result<(), ServiceError> {
        match frame.kind {
            FrameKind::GetPages => Ok(()),
            FrameKind::Append => self.require_role(Self::Writer, "an append"),
            FrameKind::Control => {
                let ControlCall::<IgnoredAny> { method, .. } = frame.parse_json()?;
                match list_methods().find(|access| access.0 == method) {
                    Some(access) => self.require_role(access.1, method),
                    None => Err(ServiceError::invalid(format!("method {method:.100?} is unknown"))),
                }
            }
            kind => self.require_role(Self::Node, format_args!("a {kind:?} frame")),
        }
    }

    fn require_role(self, required: Self, request: impl fmt::Display) -> Result<(), ServiceError> {
        if self.includes(required) {
            return Ok(());
        }
        let reason =
            format!("{request} needs the {required} role, but the credential's role is {self}");
        Err(ServiceError::PermissionDenied { reason })
    }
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

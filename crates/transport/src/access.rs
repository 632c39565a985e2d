//! Which role may send which request. Whatever is not listed is refused.

use std::fmt;
use std::sync::Arc;

use serde::de::IgnoredAny;
use surgepage_protocol::control::discovery::ShareLogView;
use surgepage_protocol::control::leader_health::{AcceptForwarding, GetLeaderHealth};
use surgepage_protocol::control::log::FetchEntry;
use surgepage_protocol::control::role::list_methods;
use surgepage_protocol::control::{ControlCall, ControlRequest, Role};
use surgepage_protocol::frame::{Frame, FrameKind, MAX_BODY_BYTES};
use surgepage_protocol::message::MAX_BATCH_BYTES;
use surgepage_protocol::{NodeId, ServiceError};

use crate::credential::PeerCredential;

/// The largest control request of a reader, which is a subscription to 65,536 shards.
const MAX_READER_BODY_BYTES: usize = 1 << 20;

/// The methods of the node role that a page server has no use for.
const REPLICA_METHODS: [&str; 4] =
    [AcceptForwarding::METHOD, FetchEntry::METHOD, ShareLogView::METHOD, GetLeaderHealth::METHOD];

/// What a peer's certificate allows.
#[derive(Clone, Copy)]
pub(crate) struct Rights {
    pub role: Role,
    pub is_log_replica: bool,
}

/// Checks that a peer speaks only for the node to which its certificate was issued.
pub struct NodeAuthorizer {
    pub(crate) credential: Option<Arc<PeerCredential>>,
    pub(crate) authorized_node: Option<NodeId>,
}

impl NodeAuthorizer {
    /// Fails if the connection has TLS, and the peer's certificate is not that of `node`.
    pub fn authorize_node(&mut self, node: NodeId) -> Result<(), ServiceError> {
        if self.authorized_node != Some(node)
            && self.credential.as_ref().is_some_and(|credential| !credential.names_node(node))
        {
            let reason = format!("the request needs the credential of {node}");
            return Err(ServiceError::PermissionDenied { reason });
        }
        self.authorized_node = Some(node);
        Ok(())
    }
}

/// Returns whether `role` may send a request that needs `required`.
fn includes_role(role: Role, required: Role) -> bool {
    role == required || matches!((role, required), (_, Role::Reader) | (Role::Admin, Role::Writer))
}

/// Returns the largest frame body that a node takes from `role`.
pub(crate) fn get_max_body_bytes(role: Role) -> usize {
    match role {
        Role::Reader => MAX_READER_BODY_BYTES,
        Role::Writer => MAX_BATCH_BYTES + MAX_READER_BODY_BYTES,
        Role::Node | Role::Admin => MAX_BODY_BYTES,
    }
}

/// Checks that a peer with `rights` may send `frame` to a node.
#[inline]
pub(crate) fn authorize_frame(rights: Rights, frame: &Frame) -> Result<(), ServiceError> {
    let role = rights.role;
    match frame.kind {
        FrameKind::GetPages | FrameKind::GetPageVersions => Ok(()),
        FrameKind::Append => require_role(role, Role::Writer, "an append"),
        FrameKind::Replication => require_replica(rights, "replication"),
        FrameKind::Control => {
            let ControlCall::<IgnoredAny> { method, .. } = frame.parse_json()?;
            match list_methods().find(|access| access.0 == method) {
                Some(access) if REPLICA_METHODS.contains(&access.0) => {
                    require_replica(rights, &method)
                }
                Some(access) => require_role(role, access.1, method),
                None => Err(ServiceError::unknown_method(&method)),
            }
        }
        kind => require_role(role, Role::Node, format_args!("a {kind:?} frame")),
    }
}

fn require_replica(rights: Rights, request: &str) -> Result<(), ServiceError> {
    rights.is_log_replica.then_some(()).ok_or_else(|| ServiceError::PermissionDenied {
        reason: format!("{request} needs the credential of a log replica"),
    })
}

fn require_role(
    role: Role,
    required: Role,
    request: impl fmt::Display,
) -> Result<(), ServiceError> {
    if includes_role(role, required) {
        return Ok(());
    }
    let reason =
        format!("{request} needs the {required} role, but the credential's role is {role}");
    Err(ServiceError::PermissionDenied { reason })
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn arbitrary_control_body_is_refused(body: Vec<u8>) {
            let frame =
                Frame { kind: FrameKind::Control, request_id: 0, item_index: 0, body: body.into() };
            let rights = Rights { role: Role::Admin, is_log_replica: false };
            proptest::prop_assert!(authorize_frame(rights, &frame).is_err());
        }
    }
}

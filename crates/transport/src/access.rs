//! Which role may send which request. Whatever is not listed is refused.

use std::fmt;

use serde::de::IgnoredAny;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::role::list_methods;
use surgepage_protocol::control::{ControlCall, Role};
use surgepage_protocol::frame::{Frame, FrameKind, MAX_BODY_BYTES};
use surgepage_protocol::message::MAX_BATCH_BYTES;

/// The largest control request of a reader, which is a subscription to 65,536 shards.
const MAX_READER_BODY_BYTES: usize = 1 << 20;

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

/// Checks that `role` may send `frame` to a node.
#[inline]
pub(crate) fn authorize_frame(role: Role, frame: &Frame) -> Result<(), ServiceError> {
    match frame.kind {
        FrameKind::GetPages => Ok(()),
        FrameKind::Append => require_role(role, Role::Writer, "an append"),
        FrameKind::Control => {
            let ControlCall::<IgnoredAny> { method, .. } = frame.parse_json()?;
            match list_methods().find(|access| access.0 == method) {
                Some(access) => require_role(role, access.1, method),
                None => Err(ServiceError::invalid(format!("method {method:.100?} is unknown"))),
            }
        }
        kind => require_role(role, Role::Node, format_args!("a {kind:?} frame")),
    }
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
            proptest::prop_assert!(authorize_frame(Role::Admin, &frame).is_err());
        }
    }
}

//! Infrequent requests, as JSON: `{"method": NAME, "params": {...}}`.
//!
//! Receivers ignore unknown fields, so a release can add fields without a new protocol version.

pub mod archive;
pub mod change_version;
pub mod clients;
pub mod discovery;
pub mod failover;
pub mod feed;
pub mod holders;
pub mod leader_health;
pub mod log;
pub mod metadata;
pub mod multiplexing;
pub mod node;
pub mod overrides;
pub mod page_server;
pub mod problem;
pub mod progress;
pub mod role;
pub mod statistics;

use bytes::BytesMut;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::change_version::ChangeVersion;
pub use self::role::Role;
use crate::frame::{FrameKind, WHOLE_REQUEST, encode_error, encode_frame, write_json};
use crate::{DecodeError, ServiceError};

/// A control request's parameters, tied to its method name and response.
pub trait ControlRequest: Serialize + DeserializeOwned {
    /// The method's name on the wire.
    const METHOD: &'static str;
    /// The body of the reply.
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// Appends the request's frame to `output`.
    fn encode(&self, output: &mut BytesMut, request_id: u64) {
        self.encode_with_version(output, request_id, None)
    }

    /// Like [`Self::encode`], with a [`ControlCall::change_version`].
    fn encode_with_version(
        &self,
        output: &mut BytesMut,
        request_id: u64,
        change_version: Option<ChangeVersion>,
    ) {
        let call = ControlCall { method: Self::METHOD.to_owned(), params: self, change_version };
        encode_frame(output, FrameKind::Control, request_id, WHOLE_REQUEST, |body| {
            write_json(body, &call)
        });
    }

    /// Appends the frame that answers such a request to `output`.
    fn encode_reply(
        output: &mut BytesMut,
        request_id: u64,
        result: &Result<Self::Response, ServiceError>,
    ) {
        encode_control_reply(output, request_id, result)
    }
}

/// Appends the frame that answers a control request with `result` to `output`.
pub fn encode_control_reply(
    output: &mut BytesMut,
    request_id: u64,
    result: &Result<impl Serialize, ServiceError>,
) {
    match result {
        Ok(response) => {
            encode_frame(output, FrameKind::ControlReply, request_id, WHOLE_REQUEST, |body| {
                write_json(body, response)
            })
        }
        Err(error) => encode_error(output, request_id, WHOLE_REQUEST, error),
    }
}

/// The body of a control frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlCall<Params = serde_json::Value> {
    /// A [`ControlRequest::METHOD`].
    pub method: String,
    /// The request.
    pub params: Params,
    /// The version after which the request's subject must not have changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change_version: Option<ChangeVersion>,
}

impl ControlCall {
    /// Parses the parameters as `Request`.
    pub fn parse_params<Request: ControlRequest>(&self) -> Result<Request, DecodeError> {
        Ok(Request::deserialize(&self.params)?)
    }
}

/// Implements [`ControlRequest`] for a type, and registers the role that its method needs.
macro_rules! define_method {
    ($request:ty, $method:literal, $role:ident, $response:ty) => {
        impl $crate::control::ControlRequest for $request {
            const METHOD: &'static str = $method;
            type Response = $response;
        }
        inventory::submit!($crate::control::role::MethodAccess(
            $method,
            $crate::control::Role::$role
        ));
    };
}
use define_method;

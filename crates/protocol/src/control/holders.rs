//! Control requests about the clients that hold writer sessions and leases. The leader answers.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::clients::validate_client_name;
use super::failover::FenceCondition;
use super::{ControlRequest, define_method};
use crate::{LeaseId, ServiceError, WriterId};

/// The longest [`Holder::description`].
pub const MAX_DESCRIPTION_BYTES: usize = 128;

/// What a client states about itself when it opens a writer or acquires a lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Holder {
    /// Text by which an operator finds the process.
    pub description: String,
    /// The name under which its appends are listed and capped.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_name: Option<String>,
    /// A random number that makes opening a writer idempotent, and that [`CancelOpenWriter`] names.
    pub request_key: Option<u64>,
    /// After this long without an append or a [`RenewWriter`], a shared writer that opens closes
    /// the exclusive session. `None` keeps shared writers out indefinitely.
    pub idle_timeout_micros: Option<u64>,
    /// What must hold when the session opens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fence_condition: Option<FenceCondition>,
}

impl Holder {
    /// Fails if `description` is too long or is not one line of text, or `client_name` is invalid.
    pub fn validate(&self) -> Result<(), ServiceError> {
        self.client_name.as_deref().map_or(Ok(()), validate_client_name)?;
        let description = &self.description;
        if description.len() <= MAX_DESCRIPTION_BYTES && !description.contains(char::is_control) {
            return Ok(());
        }
        Err(ServiceError::invalid(format!(
            "holder.description must have at most {MAX_DESCRIPTION_BYTES} bytes and no control \
             characters"
        )))
    }
}

/// An `open_writer` or `acquire_lease` request with its optional `holder` parameter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WithHolder<Request> {
    /// The other parameters.
    #[serde(flatten)]
    pub request: Request,
    /// The sender.
    #[serde(default)]
    pub holder: Holder,
}

impl<Request> From<Request> for WithHolder<Request> {
    fn from(request: Request) -> Self {
        Self { request, holder: Holder::default() }
    }
}

impl<Request: ControlRequest> ControlRequest for WithHolder<Request> {
    const METHOD: &'static str = Request::METHOD;
    type Response = Request::Response;
}

/// Shows that the holder of an idle session is alive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewWriter {
    /// The session's id.
    pub writer: WriterId,
}
define_method!(RenewWriter, "renew_writer", Writer, ());

/// Closes the session of an abandoned `open_writer` request, or refuses that request if it is late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CancelOpenWriter {
    /// The request's [`Holder::request_key`].
    pub request_key: u64,
}
define_method!(CancelOpenWriter, "cancel_open_writer", Writer, ());

/// Closes another client's session. It fails if the session is not open.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RevokeWriter {
    /// The session's id.
    pub writer: WriterId,
}
define_method!(RevokeWriter, "revoke_writer", Admin, ());

/// Ends another client's lease. It fails if the lease is not held.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RevokeLease {
    /// The lease's id.
    pub lease: LeaseId,
}
define_method!(RevokeLease, "revoke_lease", Admin, ());

/// Asks for the open sessions, in id order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListWriters {}
define_method!(ListWriters, "list_writers", Reader, Vec<WriterEntry>);

/// Whether a session may append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriterMode {
    /// It shares the log with other sessions.
    Shared,
    /// It is the only session that may append.
    Exclusive,
    /// A later exclusive session has replaced it.
    Fenced,
}

/// An open writer session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriterEntry {
    /// The session's id.
    pub id: WriterId,
    /// Whether it may append.
    pub mode: WriterMode,
    /// How many batches it has appended.
    pub append_count: u64,
    /// The end of its latest batch.
    pub last_position: Option<Position>,
    /// The time since its latest append or renewal, or since the leader's election.
    pub idle_seconds: f64,
    /// Its [`Holder::description`], if the client gave one.
    pub holder: Option<String>,
}

/// Asks for the leases that have not ended, in id order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListLeases {}
define_method!(ListLeases, "list_leases", Reader, Vec<LeaseEntry>);

/// A lease that has not ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseEntry {
    /// The lease's id.
    pub id: LeaseId,
    /// The oldest position that it keeps readable.
    pub position: Position,
    /// How far `position` is behind the end of the log.
    pub lag_bytes: u64,
    /// The time until it ends without a renewal.
    pub remaining_seconds: f64,
    /// The value that its holder publishes.
    pub tag: Option<u64>,
    /// Its [`Holder::description`], if the client gave one.
    pub holder: Option<String>,
}

//! Keeps a delayed copy of a request from undoing a later request.
//!
//! A request may name a version that the leader stated during the same call. The leader refuses it if
//! its subject has changed since. A caller that still waits repeats the request with the version in
//! that refusal, and nothing repeats an abandoned copy.

use serde::{Deserialize, Serialize};

use super::ControlRequest;
use super::archive::ChangeServers;
use super::clients::LimitClient;
use super::log::{AcquireLease, ReleaseLease};
use super::overrides::ChangeOverrides;
use crate::{Epoch, Term};

/// The methods that take a [`ChangeVersion`].
pub const VERSIONED_METHODS: [&str; 5] = [
    AcquireLease::METHOD,
    ReleaseLease::METHOD,
    ChangeOverrides::METHOD,
    LimitClient::METHOD,
    ChangeServers::METHOD,
];

/// A point in one leader's sequence of changes. The default is outdated for every leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ChangeVersion {
    /// The log's epoch.
    pub epoch: Epoch,
    /// The leader's term.
    pub term: Term,
    /// How many changes the leader has accepted in that term.
    pub change_count: u64,
}

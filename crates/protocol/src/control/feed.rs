//! Feeds: clients with the same subscription forward its frames to each other, in a tree that the
//! log leader keeps in memory.
//!
//! A member answers `subscribe` as a replica does, except that its frames may be compressed, and
//! that the first one may start before the requested position.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::define_method;

/// How often a member repeats [`JoinFeed`].
pub const JOIN_INTERVAL: Duration = Duration::from_millis(100);

/// Adds the caller to a feed's tree or keeps it there, and asks for its source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JoinFeed {
    /// A digest of the subscription without its start.
    pub feed: u32,
    /// A random id of the caller.
    pub member: u32,
    /// Where it serves children, if it may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<SocketAddr>,
    /// The parent that has failed or lagged since the last request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_parent: Option<u32>,
}
define_method!(JoinFeed, "join_feed", Reader, FeedAssignment);

/// The reply to [`JoinFeed`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FeedAssignment {
    /// The caller's source, or `None` for any log replica.
    pub parent: Option<FeedParent>,
    /// The end of the saved log, by which the caller judges its parent.
    pub saved: Position,
}

/// A member that forwards a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedParent {
    /// Its id.
    pub member: u32,
    /// Where it listens.
    pub address: SocketAddr,
    /// How many members are above it.
    pub depth: u32,
}

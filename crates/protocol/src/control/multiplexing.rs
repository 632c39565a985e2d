//! Several subscriptions on one connection, so that a replica sends each commit to all workers of a
//! page server with one system call.
//!
//! Each subscription has its own flow control, so a slow worker does not block the others.

use serde::{Deserialize, Serialize};

use super::define_method;
use crate::ReplicaId;

/// The page servers of a cluster with more workers multiplex their subscriptions. Up to this count,
/// longer commit intervals keep the total frame rate constant.
pub const MAX_DIRECT_WORKER_COUNT: usize = 100;

/// In a cluster with more page servers, they receive the log through relays.
pub const MAX_DIRECT_SERVER_COUNT: usize = 100;

/// The limit on the subscriptions of one connection.
pub const MAX_SUBSCRIPTIONS_PER_CONNECTION: usize = 1024;

/// A multiplexed subscription is suspended while more bytes of its frames' bodies are unacknowledged.
pub const WINDOW_BYTES: u64 = 1 << 20;

/// Makes each later `subscribe` on the connection add a subscription, which its request id
/// identifies. An `unsubscribe` then ends the subscription whose request id it repeats.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EnableMultiplexing {}
define_method!(EnableMultiplexing, "enable_multiplexing", Node, ());

/// The first request to a page server's relay. The connection then acts as a multiplexed one to
/// `replica`, for subscriptions only.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenRelay {
    /// The source of the frames.
    pub replica: ReplicaId,
}
define_method!(OpenRelay, "open_relay", Node, ());

/// Advances the window of a multiplexed subscription.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcknowledgeFrames {
    /// The request id of the subscription.
    pub subscription_id: u64,
    /// The total size of the bodies of all record frames that the subscriber has consumed.
    pub byte_count: u64,
}
define_method!(AcknowledgeFrames, "acknowledge_frames", Node, ());

//! The settings of a worker's replay.

use std::time::Duration;

/// The bounds that a policy must keep.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReplaySettings {
    /// The bound on saved - applied.
    pub max_apply_lag_bytes: u64,
    /// How long a record may stay pending when there is capacity to apply it.
    pub max_record_age: Duration,
}

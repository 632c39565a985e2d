//! Where writers are slowed and stopped, relative to a resource's bound.

use surgepage_format::Position;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

/// The last fraction of a resource's window, in which the write rate is limited. Sustained
/// overload settles in the middle of it.
pub(crate) const THROTTLE_FRACTION: f64 = 0.25;

/// The same for the apply lag, of which replay uses the rest to combine writes.
pub const LAG_THROTTLE_FRACTION: f64 = 0.1;

pub(super) fn get_throttle_bytes(limit: &ResourceLimit) -> f64 {
    let is_lag = limit.resource == Resource::ApplyLag;
    limit.window_bytes.max(1) as f64
        * if is_lag { LAG_THROTTLE_FRACTION } else { THROTTLE_FRACTION }
}

/// Returns the free part of a resource: 1 where throttling starts, and 0 at the limit.
pub(crate) fn get_headroom(limit: &ResourceLimit, log_end: Position) -> f64 {
    limit.position_limit.bytes_since(log_end) as f64 / get_throttle_bytes(limit)
}

/// The hard limit.
pub(super) fn allows_append(limit: &ResourceLimit, log_end: Position, byte_count: u64) -> bool {
    let free_bytes = limit.position_limit.bytes_since(log_end);
    match limit.resource {
        Resource::ApplyLag => free_bytes >= byte_count.min(limit.window_bytes),
        Resource::LogSpace => free_bytes >= byte_count,
        // These are not measured in log bytes, so only exhaustion is exact.
        Resource::Memory
        | Resource::DiskSpace
        | Resource::PageChain
        | Resource::ReplayCpu
        | Resource::ReceiveLag => free_bytes > 0,
    }
}

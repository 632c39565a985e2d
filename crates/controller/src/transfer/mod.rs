//! Confines repair and rebalancing to spare capacity (journal/design/control/spare-capacity.md).
//!
//! A new shard has two costs. Its records load its worker for good, so [`ShardAdmission`] decides
//! whether it may start. Copying loads both ends for a while, so [`TransferPacer`] sets its rate.

mod admission;
mod pacer;

pub use self::admission::{ShardAdmission, WorkTotals};
pub use self::pacer::{EndLoad, TransferPacer};

/// A worker with more apply lag, as a fraction of the bound, is in a burst.
const BURST_LAG_FRACTION: f64 = 0.5;

/// Replay that keeps its pace stays below this lag. Writers are slowed from 0.9.
const MAX_LAG_FRACTION: f64 = 0.875;

//! Confines repair and rebalancing to spare capacity (journal/design/control/spare-capacity.md).
//!
//! A new shard has two costs. Its records load its worker for good, so [`ShardAdmission`] decides
//! whether it may start. Copying loads both ends for a while, so [`TransferPacer`] sets its rate.

mod admission;
mod pacer;

pub use self::admission::{ShardAdmission, WorkTotals};
pub use self::pacer::{EndLoad, TransferPacer};

/// Replay that keeps its pace stays below this fraction of the bound, since pages fall due at 0.9.
const MAX_LAG_FRACTION: f64 = 0.91;

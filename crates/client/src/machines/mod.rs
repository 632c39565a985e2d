//! The client's decisions as state machines without I/O or clocks, which the simulator also steps:
//! the choice of a copy, hedging, a writer's window, a transaction's retries and the page cache.
//! They are not a stable interface.

mod cache;
mod copies;
mod hedging;
mod latency;
mod recent_changes;
mod retry_policy;
mod round;
mod window;

pub use cache::{Lookup, PageCache};
pub use copies::{CopyHealth, ShardCopy};
pub use hedging::HedgePolicy;
pub use retry_policy::{Retry, RetryPolicy};
pub use round::{
    ARCHIVE_FALLBACK_DELAY, PageSlot, REPLY_TIMEOUT, Round, RoundFailure, RoundIo, RoundSettings,
};
pub use window::{Outcome, OutcomeSink, Submission, Window};

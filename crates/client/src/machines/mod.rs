//! The client's decisions as state machines without I/O or clocks, which the simulator also steps:
//! the choice of a copy, hedging, and a writer's window. They are not a stable interface.

mod copies;
mod hedging;
mod latency;
mod round;
mod window;

pub use copies::{CopyHealth, ShardCopy};
pub use hedging::HedgePolicy;
pub use round::{PageSlot, REPLY_TIMEOUT, Round, RoundFailure, RoundIo, RoundSettings};
pub use window::{Outcome, OutcomeSink, Submission, Window};

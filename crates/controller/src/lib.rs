//! The control loops of surgepage.
//!
//! - [`replay`] runs in each page server worker. It decides how much background replay runs, and
//!   how far the log may grow before the worker runs out of a resource.
//! - [`pushback`] runs in the log leader. It turns the workers' limits into a smooth and fair
//!   write rate.
//! - [`transfer`] runs in a worker that loads shards. It confines that to spare capacity.
//!
//! None does I/O or reads a clock: `now` is a monotonic time since any fixed origin.

pub mod burst;
mod filter;
pub mod pushback;
pub mod replay;
mod token_bucket;
pub mod transfer;
mod usage_limit;
pub mod utilization;

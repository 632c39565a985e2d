//! Monitoring. Everything here derives from the status messages that nodes already answer, so
//! metrics, `top` and `status` agree, and none of them adds work to the read path.

mod endpoint;
pub mod metrics;
pub mod top;
pub mod warning_log;

pub use endpoint::{Answer, serve_endpoint, spawn_endpoint};

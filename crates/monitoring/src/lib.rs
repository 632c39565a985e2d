//! Monitoring. Everything here but the probes derives from the status messages that nodes already answer, so
//! metrics, `top` and `status` agree, and none of them adds work to the read path.

mod endpoint;
pub mod metrics;
mod node_prober;
pub mod readiness;
pub mod top;
pub mod warning_log;

pub use endpoint::{Answer, bind_endpoint, serve_endpoint, spawn_endpoint};
pub use node_prober::NodeProber;

//! Page servers: the shipped worker, on a disk that fails and with connections that stall.

mod calls;
mod checks;
mod clients;
pub mod faults;
mod format;
mod history_checks;
mod host;
mod log_sources;
pub mod machine;
pub mod model;
mod process;

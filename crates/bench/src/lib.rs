//! Runs a workload against a cluster, injects faults, checks every answer and reports.
//!
//! [`run_workload`] starts a local cluster or uses an existing one, preloads the database, offers
//! each phase's load open loop, reads every page back, and passes the clients' history to the
//! checker. `docs/workloads.md` describes the files that it reads and writes.

mod archive_check;
mod capture;
mod changed_pages;
mod cpus;
pub mod demand;
mod demo;
mod disk_probe;
mod error;
mod faults;
mod file_layout;
mod host;
mod leases;
pub mod ledger;
mod load;
mod memory_files;
mod monitor;
mod options;
mod peers;
mod progress;
mod recorder;
pub mod report;
mod run;
mod stages;
mod statistics;
mod temporary_cluster;
pub mod workload;

pub use cpus::CpuLayout;
pub use demo::plan_demo;
pub use error::BenchError;
pub use faults::Action;
pub use options::{Options, Scales};
pub use report::Report;
pub use run::run_workload;
pub use statistics::ThreadStalls;
pub use temporary_cluster::{compute_memory_limit, configure_cluster};
pub use workload::{Phase, Workload};

//! Measures the steps that bound surgepage on a machine: memory, redo, loopback TCP and the disk.
//!
//! Each figure times the bare step, without any page server logic, so it is the roofline of the
//! stage that contains the step.

mod cpu;
mod disk;
mod network;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

pub use cpu::CpuLimits;
pub use disk::DiskLimits;
pub use network::{NetworkLimits, ReplyCost};
use serde::{Deserialize, Serialize};

/// Where and how long to measure.
#[derive(Clone, Debug)]
pub struct ProbeOptions {
    /// A directory on the disk to measure. The probe creates and removes one temporary file there.
    pub directory: PathBuf,
    /// The size of that file, and of the memory that defeats the CPU cache.
    pub data_bytes: u64,
    /// The duration of each of about 15 measurements.
    pub step_duration: Duration,
}

impl ProbeOptions {
    /// Returns the options of a probe of `directory` that takes about 10 s.
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, data_bytes: 512 << 20, step_duration: Duration::from_millis(500) }
    }
}

/// The limits of a machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineLimits {
    /// The cores that this process may use.
    pub core_count: usize,
    /// Memory and redo.
    pub cpu: CpuLimits,
    /// Loopback TCP.
    pub network: NetworkLimits,
    /// The disk.
    pub disk: DiskLimits,
}

/// Measures this machine. It blocks, and must not be called on a tokio runtime.
pub fn probe_machine(options: &ProbeOptions) -> io::Result<MachineLimits> {
    Ok(MachineLimits {
        core_count: std::thread::available_parallelism()?.get(),
        cpu: cpu::probe_cpu(options),
        network: network::probe_network(options.step_duration)?,
        disk: disk::probe_disk(options)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_reports_positive_limits_and_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let options = ProbeOptions {
            directory: directory.path().to_owned(),
            data_bytes: 4 << 20,
            step_duration: Duration::from_millis(10),
        };
        let limits = probe_machine(&options).unwrap();
        assert!(limits.cpu.page_copy_micros > 0.0);
        assert!(limits.network.replies.iter().all(|reply| reply.cpu_micros_per_page > 0.0));
        assert!(limits.disk.random_reads_per_second > 0.0);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}

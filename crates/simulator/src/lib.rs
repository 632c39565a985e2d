//! Runs the shipped cores as one cluster, with faulty disks, networks and clocks.
//!
//! A run is a pure function of its seed. It injects faults under load, heals everything, and then
//! requires progress. Checks are assertions, like the cores' own, so a violation is a panic.

mod cluster;
mod environment;
mod failover;
mod faults;
mod log;
mod moves;
mod operator;
mod page_server;
mod reader;
mod world;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

/// What one or more runs did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A digest of the time of every event. Two runs of one seed have the same.
    pub trace_digest: u64,
    /// How often each fault and each rare path occurred.
    pub counters: BTreeMap<&'static str, u64>,
}

/// A broken promise or invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "seed {seed}: {message}\nreplay it with: cargo run -p surgepage-simulator --example simulate \
     -- --first-seed {seed} --seeds 1 --trace{}",
    match simulation {
        Simulation::Cluster => "",
        Simulation::Moves => " --moves",
        Simulation::Failover => " --failover",
    }
)]
pub struct Violation {
    /// What has run.
    pub simulation: Simulation,
    /// The run's seed.
    pub seed: u64,
    /// The failed assertion.
    pub message: String,
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

/// Returns the seed that this thread runs. A build that aborts on a panic gets no [`Violation`].
pub fn get_current_seed() -> u64 {
    CURRENT_SEED.get()
}

/// What a seed runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Simulation {
    /// Log replicas, page servers and clients under faults.
    Cluster,
    /// Log replicas that move, are copied and are recovered, with their archive.
    Moves,
    /// Log replicas that elect a primary among compute nodes.
    Failover,
}

impl Simulation {
    /// Runs one seed on the current thread. With `is_traced`, it prints every event.
    pub fn run_seed(self, seed: u64, is_traced: bool) -> Result<Summary, Violation> {
        CURRENT_SEED.set(seed);
        let result = std::panic::catch_unwind(|| match self {
            Self::Cluster => cluster::Cluster::new(seed, is_traced).run_to_end(),
            Self::Failover => failover::run_failovers(seed, is_traced),
            Self::Moves => moves::run_random_operations(seed, is_traced),
        });
        result.map_err(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let message =
                text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().to_owned();
            Violation { simulation: self, seed, message }
        })
    }

    /// Runs `seeds` in parallel, and adds up their summaries.
    pub fn run_seeds(self, seeds: Range<u64>) -> Result<Summary, Violation> {
        let summaries = seeds.into_par_iter().map(|seed| self.run_seed(seed, false));
        summaries.try_reduce(Summary::default, |mut total, summary| {
            total.trace_digest ^= summary.trace_digest;
            for (name, count) in summary.counters {
                *total.counters.entry(name).or_default() += count;
            }
            Ok(total)
        })
    }
}

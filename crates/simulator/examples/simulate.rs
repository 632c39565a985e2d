//! Runs a range of simulator seeds.

use std::process::ExitCode;

use clap::Parser;
use surgepage_simulator::{Simulation, get_current_seed};

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Prints the faults, restarts, elections and workers' logs of the first seed
    #[arg(long)]
    trace: bool,
    /// Runs moves, copies and recoveries of log replicas, with their archive
    #[arg(long)]
    moves: bool,
    /// Runs elections of a primary among compute nodes
    #[arg(long, conflicts_with = "moves")]
    failover: bool,
}

fn main() -> ExitCode {
    let Options { first_seed, seeds, trace, moves, failover } = Options::parse();
    let simulation = match (moves, failover) {
        (true, _) => Simulation::Moves,
        (_, true) => Simulation::Failover,
        _ => Simulation::Cluster,
    };
    if trace {
        tracing_subscriber::fmt().without_time().with_ansi(false).init();
    }
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        eprintln!("seed {} fails", get_current_seed());
        print_panic(panic)
    }));
    let result = if trace {
        simulation.run_seed(first_seed, true)
    } else {
        simulation.run_seeds(first_seed..first_seed + seeds)
    };
    match result {
        Ok(summary) => {
            summary.counters.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
            ExitCode::SUCCESS
        }
        Err(violation) => {
            eprintln!("{violation}");
            ExitCode::FAILURE
        }
    }
}

//! Runs a range of simulator seeds.

use std::process::ExitCode;

use clap::Parser;
use surgepage_simulator::{get_current_seed, run_seed, run_seeds};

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
}

fn main() -> ExitCode {
    let Options { first_seed, seeds, trace } = Options::parse();
    if trace {
        tracing_subscriber::fmt().without_time().with_ansi(false).init();
    }
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        eprintln!("seed {} fails", get_current_seed());
        print_panic(panic)
    }));
    let result =
        if trace { run_seed(first_seed, true) } else { run_seeds(first_seed..first_seed + seeds) };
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

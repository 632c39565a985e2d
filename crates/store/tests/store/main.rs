//! Tests of the page store on a simulated disk.

mod harness;
mod memory;
mod model;
mod random_history;
mod scenarios;

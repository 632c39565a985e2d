//! Tests of the page store on a simulated disk.

mod harness;
mod model;
mod random_history;
mod scenarios;

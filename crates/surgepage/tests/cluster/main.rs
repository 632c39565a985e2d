//! Tests of whole clusters of real processes. Each topic is a module of this one test binary.

mod addresses;
mod archive;
mod bench;
mod bench_capture;
mod checked_load;
mod client_failover;
mod clients;
mod commands;
mod copy_count;
mod crate_layers;
mod damage;
mod descriptor_limit;
mod fuzz;
mod harness;
mod help;
mod identity;
mod invalid_input;
mod log_service;
mod monitoring;
mod page_history;
mod page_server;
mod placement;
mod pushback;
mod resource_faults;
mod security;

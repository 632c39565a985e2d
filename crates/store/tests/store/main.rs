//! Tests of the page store on a simulated disk.

mod bounds;
mod compression;
mod damage;
mod harness;
mod listing;
mod loading;
mod memory;
mod migration;
mod model;
mod random_history;
mod restart;
mod scenarios;
mod steps;
mod suspended_pages;
mod truncations;

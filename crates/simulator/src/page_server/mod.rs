//! Page servers: the real store and replay controller, on a disk that fails.

mod frames;
mod loader;
pub mod machine;
pub mod model;
mod reads;
mod worker;

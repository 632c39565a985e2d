//! What changes the cluster from outside its cores: shard moves and forced recovery.

pub mod attestation;
pub mod forced_recovery;
pub mod placement;

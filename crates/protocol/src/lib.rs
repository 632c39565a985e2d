//! What surgepage nodes and clients say to each other, without any socket code.
//!
//! Every message is one checksummed [`frame`]. Appends, page reads and the record stream have
//! binary bodies ([`message`], [`records`]). Infrequent requests are JSON ([`control`]).

pub mod backoff;
pub mod byte_size;
pub mod change_table;
pub mod condition;
pub mod control;
pub mod disk_counters;
pub mod duration;
mod error;
pub mod frame;
mod ids;
pub mod lineage;
pub mod message;
pub mod page_changes;
pub mod page_interval;
pub mod page_listing;
#[doc(hidden)]
pub mod planted_bug;
pub mod records;
pub mod shard;
mod version;

pub use error::{DecodeError, ServiceError, UnavailableCause};
pub use ids::{Epoch, LeaseId, NodeId, ReplicaId, ServerId, Term, WorkerId, WriterId};
pub use version::ProtocolVersion;

//! The async client of a surgepage cluster, on tokio.
//!
//! A [`Client`] reads pages directly from the page servers and hides the failure of one copy.
//! A [`Writer`] appends batches of records exactly once and in order, across leader changes.
//!
//! ```no_run
#![doc = include_str!("../examples/append_and_read.rs")]
//! ```

mod activity;
pub mod blocking;
mod cache;
mod channel;
mod cleanup;
mod client;
mod discovery;
mod error;
mod feed;
mod knowledge;
mod leader_routes;
mod leader_watcher;
mod lease;
mod log_channel;
mod log_service;
#[doc(hidden)]
pub mod machines;
mod multiplexer;
mod overload;
mod page_changes;
mod partition_report;
mod read;
mod reporting;
mod retry_budget;
mod routing;
mod status;
mod subscription;
mod transaction;
mod writer;

pub use bytes::Bytes;
pub use cache::CacheStatistics;
pub use client::Client;
pub use error::{ClientError, ErrorKind};
pub use lease::LeaseGuard;
pub use log_channel::{LogChannel, should_multiplex};
pub use multiplexer::Multiplexer;
pub use page_changes::PageChangeSubscription;
pub use read::{PageVersion, ReadOptions};
pub use status::{ClusterProblem, ClusterStatus, NodeStatus};
pub use subscription::{SavedBatch, SavedRange, Subscription};
pub use surgepage_config::ClusterConfig;
pub use surgepage_format::{FileId, PAGE_SIZE, PageId, Position, Truncation, native};
pub use surgepage_protocol::condition::{Conflict, ConflictCause};
pub use surgepage_protocol::message::Appended;
pub use surgepage_protocol::page_changes::PageChanges;
pub use surgepage_protocol::{LeaseId, ServiceError};
pub use surgepage_transport::{Endpoint, request_reserved_connections};
pub use transaction::{Committed, Transaction, TransactionRun};
pub use writer::{AdmittedBy, AppendCondition, AppendOutcome, PendingAppend, Writer};

//! Who causes the load, what latency clients see, and caps on single clients. The leader answers.

use std::fmt;
use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::define_method;
use super::statistics::LatencyHistogram;
use crate::byte_size::format_bytes;
use crate::{ServerId, ServiceError};

/// The longest client name.
pub const MAX_CLIENT_NAME_BYTES: usize = 160;

/// How often an active client sends [`ReportClient`].
pub const CLIENT_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether a client name may contain `character`. Names need no quoting or escaping.
pub fn is_client_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || "-_.@:".contains(character)
}

/// Fails if `name` is not a client name.
pub fn validate_client_name(name: &str) -> Result<(), ServiceError> {
    if (1..=MAX_CLIENT_NAME_BYTES).contains(&name.len())
        && name.chars().all(is_client_name_character)
    {
        return Ok(());
    }
    Err(ServiceError::invalid(format!(
        "client name {:?} must have 1 to {MAX_CLIENT_NAME_BYTES} letters, digits or characters of \
         \"-_.@:\"",
        &name[..name.floor_char_boundary(MAX_CLIENT_NAME_BYTES)]
    )))
}

/// Lists the names whose caps can apply to the client `name`, the most specific first: `name`, and
/// each prefix that ends before an `@` or a `:`.
pub fn list_limit_names(name: &str) -> impl Iterator<Item = &str> {
    std::iter::once(name).chain(name.rmatch_indices(['@', ':']).map(|(index, _)| &name[..index]))
}

/// What clients have done and seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClientCounters {
    /// The pages that calls returned.
    pub pages_read: u64,
    /// The calls that timed out.
    pub failed_reads: u64,
    /// The latency of calls for one page, with their retries.
    pub read_latency: LatencyHistogram,
    /// The time from submitting a batch to its acknowledgement.
    pub commit_latency: LatencyHistogram,
}

impl ClientCounters {
    /// Adds `other`.
    pub fn add_counters(&mut self, other: &Self) {
        self.pages_read = self.pages_read.saturating_add(other.pages_read);
        self.failed_reads = self.failed_reads.saturating_add(other.failed_reads);
        self.read_latency.add_difference(&other.read_latency, &LatencyHistogram::default());
        self.commit_latency.add_difference(&other.commit_latency, &LatencyHistogram::default());
    }
}

/// The activity of one set of connections since its previous report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReportClient {
    /// The client's name.
    pub name: String,
    /// A random number that tells the sender from others with that name.
    pub reporter_id: u64,
    /// The time that the report covers.
    pub interval_micros: u64,
    /// The activity.
    pub counters: ClientCounters,
    /// Whether its [`ReadAllowance`] delayed a read.
    pub is_read_limited: bool,
    /// The size of the sender's first read, if that waits for this report's reply.
    pub waiting_page_count: u64,
    /// The server that was asked first for most of the slow reads.
    pub slow_server: Option<ServerId>,
}
define_method!(ReportClient, "report_client", Reader, ReadAllowance);

/// The sender's share of its client's read cap, which it enforces until its next report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadAllowance {
    /// `None` without a cap.
    pub pages_per_second: Option<f64>,
}

/// The caps on all the clients of one name together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names state the units")]
pub struct ClientLimit {
    pub write_bytes_per_second: Option<NonZeroU64>,
    pub read_pages_per_second: Option<NonZeroU64>,
}

impl fmt::Display for ClientLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let write_cap = self.write_bytes_per_second.map(|rate| format_bytes(rate.get()) + "/s");
        let read_cap = self.read_pages_per_second.map(|rate| format!("{rate} reads/s"));
        let caps = Vec::from_iter(write_cap.into_iter().chain(read_cap)).join(", ");
        formatter.write_str(if caps.is_empty() { "-" } else { &caps })
    }
}

/// Sets caps on a name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LimitClient {
    /// One of [`list_limit_names`] of the clients.
    pub name: String,
    /// An absent cap stays as it is, unless both are absent, which removes them.
    pub limit: ClientLimit,
}
define_method!(LimitClient, "limit_client", Admin, ());

/// Asks for the recently active clients and the names with caps, the heaviest first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListClients {}
define_method!(ListClients, "list_clients", Reader, Vec<ClientEntry>);

/// The activity of the clients of one name in the last seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[allow(missing_docs, reason = "the names state the units")]
pub struct ClientEntry {
    pub name: String,
    pub write_bytes_per_second: f64,
    pub read_pages_per_second: f64,
    pub failed_reads_per_second: f64,
    pub read_p99_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    /// Whether it writes so much more than others that it gets only the capacity that they leave.
    pub is_bulk_writer: bool,
    /// The caps that apply to it.
    pub limit: ClientLimit,
}

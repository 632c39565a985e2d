//! The metrics of a PostgreSQL compute node.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use surgepage_protocol::control::failover::{NodeRole, NodeState};

use super::{MetricDefinition, MetricWriter, encode_collector};

/// The status of a compute node.
#[derive(Debug)]
pub struct ComputeSnapshot {
    /// What it reports to the log's leader.
    pub state: NodeState,
    /// How far it is behind the end of the log.
    pub lag_bytes: u64,
    /// How often its process has taken over.
    pub takeover_count: u64,
}

const METRICS: &[MetricDefinition<ComputeSnapshot>] = &[
    ("surgepage_postgres_primary", "Whether the node runs as the primary.", |node| {
        (node.state.role == NodeRole::Primary).into()
    }),
    ("surgepage_postgres_replica", "Whether the node runs as a read node.", |node| {
        (node.state.role == NodeRole::ReadNode).into()
    }),
    ("surgepage_postgres_lag_bytes", "The saved log that the node has not replayed.", |node| {
        node.lag_bytes as f64
    }),
    ("surgepage_postgres_hang_seconds", "For how long PostgreSQL has not answered.", |node| {
        node.state.hang_duration.as_secs_f64()
    }),
    ("surgepage_postgres_takeovers_total", "How often the process has taken over.", |node| {
        node.takeover_count as f64
    }),
];

impl ComputeSnapshot {
    /// Returns the node's metrics in the OpenMetrics text format.
    pub fn encode_metrics(self) -> String {
        encode_collector(self)
    }
}

impl Collector for ComputeSnapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        MetricWriter(encoder).write_table(METRICS, self)
    }
}

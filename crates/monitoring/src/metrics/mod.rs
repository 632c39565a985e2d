//! A node's status as OpenMetrics text. docs/monitoring.md lists the metrics.

mod compute_node;
mod log_replica;
mod page_server;

use std::collections::BTreeSet;
use std::fmt;

pub use compute_node::ComputeSnapshot;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use surgepage_protocol::control::clients::ClientEntry;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::node::ProcessUsage;
use surgepage_protocol::control::page_server::ServerStatus;
use surgepage_protocol::control::problem::{Problem, Warning};
use surgepage_protocol::control::statistics::{LATENCY_BOUNDS_MICROS, LatencyHistogram};

use crate::readiness;

/// The status of one node.
#[derive(Debug)]
pub enum NodeSnapshot {
    /// A log replica's, with the clients that it knows as the leader.
    LogReplica(Box<ReplicaStatus>, Vec<ClientEntry>),
    /// A page server's.
    PageServer(ServerStatus),
}

impl NodeSnapshot {
    /// Returns the node's metrics in the OpenMetrics text format.
    pub fn encode_metrics(self) -> String {
        encode_collector(self)
    }

    /// Returns the problems that the node reports.
    pub fn list_problems(&self) -> Vec<Problem> {
        match self {
            Self::LogReplica(status, _) => status.problems.clone(),
            Self::PageServer(status) => status.list_problems(),
        }
    }

    /// Returns why the node itself is not ready for requests, if its status shows that.
    pub fn check_readiness(&self) -> Result<(), String> {
        match self {
            Self::LogReplica(status, _) => readiness::check_replica(status),
            Self::PageServer(status) => readiness::check_server(status),
        }
    }
}

impl Collector for NodeSnapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut writer = MetricWriter(encoder);
        let version_label = vec![("version", env!("CARGO_PKG_VERSION").to_owned())];
        writer.write_family("surgepage_build_info", "The release.", [(version_label, 1.0)])?;
        let is_ready = self.check_readiness().is_ok();
        writer.write_value("surgepage_ready", "Whether it is current.", is_ready.into())?;
        let label_sets: BTreeSet<Labels> = (self.list_problems().into_iter())
            .map(|problem| vec![("kind", problem.kind), ("impact", problem.impact.to_string())])
            .collect();
        let samples = label_sets.into_iter().map(|labels| (labels, 1.0));
        let has_failure = self.list_problems().iter().any(Problem::is_cluster_failure);
        let help = "Whether the node reports that writes have stopped or that logs have diverged.";
        writer.write_value("surgepage_cluster_failure", help, has_failure.into())?;
        writer.write_family("surgepage_problem", "A problem that the node reports.", samples)?;
        match self {
            Self::LogReplica(status, clients) => {
                writer.write_warnings(&status.warnings)?;
                writer.write_table(PROCESS_METRICS, &status.process)?;
                log_replica::write_metrics(&mut writer, status, clients)
            }
            Self::PageServer(status) => {
                writer.write_table(PROCESS_METRICS, &status.process)?;
                writer.write_warnings(&status.warnings)?;
                page_server::write_metrics(&mut writer, status)
            }
        }
    }
}

fn encode_collector(collector: impl Collector) -> String {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(collector));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}

/// A metric's name, help text and value. A name that ends in `_total` is a counter.
type MetricDefinition<Status> = (&'static str, &'static str, fn(&Status) -> f64);

/// Label values are numbers, fixed names and client names, which need no escaping.
type Labels = Vec<(&'static str, String)>;

const PROCESS_METRICS: &[MetricDefinition<ProcessUsage>] = &[
    ("process_cpu_seconds_total", "User and system CPU time.", |usage| usage.cpu_seconds),
    ("process_resident_memory_bytes", "Resident memory.", |usage| usage.memory_bytes as f64),
];

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_table<Status>(
        &mut self,
        table: &[MetricDefinition<Status>],
        status: &Status,
    ) -> fmt::Result {
        table
            .iter()
            .try_for_each(|(name, help, select)| self.write_value(name, help, select(status)))
    }

    fn write_value(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        let (name, metric_type) = split_metric_name(name);
        encode_value(self.0.encode_descriptor(name, help, None, metric_type)?, metric_type, value)
    }

    fn write_warnings(&mut self, warnings: &[Warning]) -> fmt::Result {
        let samples = warnings.iter().map(|warning| (vec![("kind", warning.kind.clone())], 1.0));
        self.write_family("surgepage_warning", "A warning that the node reports.", samples)
    }

    fn write_histograms(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (Labels, LatencyHistogram)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        samples.into_iter().try_for_each(|(labels, LatencyHistogram { counts, sum_micros })| {
            // Clients report counts of any size, and the encoder sums them.
            let counts = counts.map(|count| count.min(u64::MAX / counts.len() as u64));
            let bounds = LATENCY_BOUNDS_MICROS.iter().map(|&micros| micros as f64 / 1e6);
            let buckets: Vec<_> = bounds.chain([f64::INFINITY]).zip(counts).collect();
            let (sum, count) = (sum_micros as f64 / 1e6, counts.iter().sum());
            if labels.is_empty() {
                return family.encode_histogram::<NoLabelSet>(sum, count, &buckets, None);
            }
            family
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        })
    }

    fn write_family(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (Labels, f64)>,
    ) -> fmt::Result {
        let (name, metric_type) = split_metric_name(name);
        let mut family = self.0.encode_descriptor(name, help, None, metric_type)?;
        samples.into_iter().try_for_each(|(labels, value)| {
            encode_value(family.encode_family(&labels)?, metric_type, value)
        })
    }
}

/// The encoder appends `_total` to the name of a counter.
fn split_metric_name(name: &str) -> (&str, MetricType) {
    name.strip_suffix("_total")
        .map_or((name, MetricType::Gauge), |name| (name, MetricType::Counter))
}

fn encode_value(encoder: MetricEncoder, metric_type: MetricType, value: f64) -> fmt::Result {
    match metric_type {
        MetricType::Counter => ConstCounter::new(value).encode(encoder),
        _ => ConstGauge::new(value).encode(encoder),
    }
}

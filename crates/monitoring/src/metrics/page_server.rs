//! The metrics of a page server. Those of a worker have the label `worker`.

use std::fmt;

use surgepage_protocol::control::page_server::{ServerStatus, WorkerStatus};
use surgepage_protocol::control::statistics::ReadWaitCounts;

use super::{Labels, MetricDefinition, MetricWriter};

#[rustfmt::skip]
const WORKER_METRICS: &[MetricDefinition<WorkerStatus>] = &[
    ("surgepage_worker_serving", "Whether the worker answers reads.",
        |worker| worker.is_serving.into()),
    ("surgepage_worker_in_sync", "Whether the worker's limits apply to writers.",
        |worker| worker.is_in_sync.into()),
    ("surgepage_worker_busy_seconds_total", "Time spent on any work.",
        |worker| worker.busy_seconds),
    ("surgepage_ready_shards", "Shards that the worker can answer for.",
        |worker| worker.ready_shard_count.into()),
    ("surgepage_loading_shards", "Shards that the worker has yet to copy.",
        |worker| worker.loading_shard_count.into()),
    ("surgepage_received_position_bytes", "The end of the indexed log.",
        |worker| worker.received.0 as f64),
    ("surgepage_applied_position_bytes", "Every record up to here is in a durable page image.",
        |worker| worker.applied.0 as f64),
    ("surgepage_receive_lag_bytes", "Saved log that is not indexed.",
        |worker| worker.replay.saved.bytes_since(worker.received) as f64),
    ("surgepage_apply_lag_bytes", "Indexed log that is not applied.",
        |worker| worker.received.bytes_since(worker.applied) as f64),
    ("surgepage_max_apply_lag_bytes", "The lag bound in force.",
        |worker| worker.replay.max_apply_lag_bytes as f64),
    ("surgepage_replay_budget_ratio", "The share of the core that oldest-first replay may use.",
        |worker| worker.replay_budget),
    ("surgepage_pinned_memory_ratio", "Memory that cannot be evicted. Writers stop at 1.",
        |worker| worker.replay.memory_usage),
    ("surgepage_disk_usage_ratio", "Used disk space. Writers stop at 1.",
        |worker| worker.replay.disk_usage),
    ("surgepage_stored_pages", "Live pages.",
        |worker| worker.stored_page_count as f64),
    ("surgepage_pages_served_total", "Pages returned to clients.",
        |worker| worker.pages_served as f64),
    ("surgepage_reads_refused_total", "Read requests refused, for any reason.",
        |worker| worker.requests_refused as f64),
    ("surgepage_overload_refusals_total", "Read requests refused because too many were queued.",
        |worker| worker.reads.overload_refusals as f64),
    ("surgepage_records_indexed_total", "Records indexed.",
        |worker| worker.records_indexed as f64),
    ("surgepage_standby_log_bytes_total", "Log that the standby replica delivered first.",
        |worker| worker.standby_log_bytes as f64),
    ("surgepage_cached_pages", "Pages in the cache.",
        |worker| worker.cached_page_count as f64),
    ("surgepage_checksum_failures_total", "Stored data that failed its checksum.",
        |worker| worker.checksum_failures as f64),
    ("surgepage_redo_failures_total", "Records that could not be applied.",
        |worker| worker.redo_failures as f64),
    ("surgepage_pages_scrubbed_total", "Pages verified by the scrub.",
        |worker| worker.pages_scrubbed as f64),
    ("surgepage_pages_repaired_total", "Damaged pages replaced.",
        |worker| worker.pages_repaired as f64),
    ("surgepage_versions_copied_total", "Page versions taken from another copy to catch up.",
        |worker| worker.versions_copied as f64),
    ("surgepage_disk_reads_total", "Disk read operations.",
        |worker| worker.disk_read_count as f64),
    ("surgepage_disk_writes_total", "Disk write operations.",
        |worker| worker.disk_write_count as f64),
    ("surgepage_images_written_total", "Page images written.",
        |worker| worker.images_written as f64),
    ("surgepage_disk_read_bytes_total", "Bytes read from disk.",
        |worker| worker.disk_read_bytes as f64),
    ("surgepage_disk_written_bytes_total", "Bytes written to disk.",
        |worker| worker.disk_written_bytes as f64),
];

pub(super) fn write_metrics(writer: &mut MetricWriter, status: &ServerStatus) -> fmt::Result {
    let memory_limit = status.memory_limit_bytes as f64;
    writer.write_value("surgepage_memory_limit_bytes", "The configured limit.", memory_limit)?;
    let workers = || status.workers.iter().enumerate();
    for (name, help, select) in WORKER_METRICS {
        let samples = workers().map(|(index, worker)| (build_labels(index, None), select(worker)));
        writer.write_family(name, help, samples)?;
    }

    let wait_samples = workers().flat_map(|(index, worker)| {
        let ReadWaitCounts { position, chain, disk, cpu } = worker.reads.waits;
        [("position", position), ("chain", chain), ("disk", disk), ("cpu", cpu)]
            .map(|(cause, count)| (build_labels(index, Some(("cause", cause))), count as f64))
    });
    let help = "Reads that waited longer than 1 ms, by cause.";
    writer.write_family("surgepage_slow_reads_total", help, wait_samples)?;

    let replay_samples = workers().flat_map(|(index, worker)| {
        [("urgent", worker.replay.urgent_seconds), ("oldest", worker.replay.oldest_seconds)]
            .map(|(queue, seconds)| (build_labels(index, Some(("queue", queue))), seconds))
    });
    let help = "Time spent on replay, by queue.";
    writer.write_family("surgepage_replay_seconds_total", help, replay_samples)?;
    let histograms =
        workers().map(|(index, worker)| (build_labels(index, None), worker.reads.latency));
    let help = "Time from receiving a read to queueing its page.";
    writer.write_histograms("surgepage_read_duration_seconds", help, histograms)
}

fn build_labels(worker_index: usize, extra_label: Option<(&'static str, &str)>) -> Labels {
    let mut labels = vec![("worker", worker_index.to_string())];
    labels.extend(extra_label.map(|(name, value)| (name, value.to_owned())));
    labels
}

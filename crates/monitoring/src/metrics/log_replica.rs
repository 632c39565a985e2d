//! The metrics of a log replica.

use std::fmt;

use surgepage_protocol::control::archive::PlacementStatus;
use surgepage_protocol::control::clients::{ClientCounters, ClientEntry};
use surgepage_protocol::control::log::{LeaderStatistics, ReplicaStatus};
use surgepage_protocol::lineage::get_term_sequence;

use super::{MetricDefinition, MetricWriter};

#[rustfmt::skip]
const REPLICA_METRICS: &[MetricDefinition<ReplicaStatus>] = &[
    ("surgepage_log_leader", "Whether the replica is the leader.",
        |status| (status.leader == Some(status.id)).into()),
    ("surgepage_log_term", "The sequence number of the Raft term.",
        |status| get_term_sequence(status.term) as f64),
    ("surgepage_log_handovers_total", "Handovers because the leader was slow or partly cut off.",
        |status| status.handover_count as f64),
    ("surgepage_log_saved_bytes_total", "The end of the saved log.",
        |status| status.saved.0 as f64),
    ("surgepage_log_retained_bytes", "The log on the replica's disk.",
        |status| status.saved.bytes_since(status.trimmed) as f64),
    ("surgepage_log_disk_used_bytes", "The size of the segment files in use.",
        |status| status.disk_used_bytes as f64),
    ("surgepage_log_disk_free_bytes", "How much more log the disk can take.",
        |status| status.disk_free_bytes as f64),
    ("surgepage_log_damage_found_total", "Damage found on the disk.",
        |status| status.damage_count as f64),
    ("surgepage_log_damage_repaired_total", "Damage repaired from another replica.",
        |status| status.repair_count as f64),
    ("surgepage_history_bytes", "The log that history and leases keep readable.",
        |status| status.saved.bytes_since(status.horizon) as f64),
    ("surgepage_pushback_seconds_total", "Time during which the replica slowed writers.",
        |status| status.pushback_seconds),
    ("surgepage_overrides", "Live controls in force.",
        |status| status.overrides.len() as f64),
];

#[rustfmt::skip]
const PLACEMENT_METRICS: &[MetricDefinition<PlacementStatus>] = &[
    ("surgepage_single_copy_shards", "Shards that have lost all copies but one.",
        |placement| placement.single_copy_shard_count.into()),
    ("surgepage_unavailable_shards", "Shards with no copy that answers reads.",
        |placement| placement.unavailable_shard_count.into()),
    ("surgepage_moving_shards", "Shards that are moving between servers.",
        |placement| placement.moving_shard_count.into()),
];

#[rustfmt::skip]
const CLIENT_TOTAL_METRICS: &[MetricDefinition<ClientCounters>] = &[
    ("surgepage_client_pages_read_total", "Pages that clients have received.",
        |counters| counters.pages_read as f64),
    ("surgepage_client_failed_reads_total", "Reads that timed out in a client.",
        |counters| counters.failed_reads as f64),
];

#[rustfmt::skip]
const CLIENT_METRICS: &[MetricDefinition<ClientEntry>] = &[
    ("surgepage_client_write_bytes_per_second", "The log rate of one of the heaviest clients.",
        |client| client.write_bytes_per_second),
    ("surgepage_client_read_pages_per_second", "The read rate of one of the heaviest clients.",
        |client| client.read_pages_per_second),
    ("surgepage_client_bulk_writer", "Whether the client gets only the capacity that others leave.",
        |client| client.is_bulk_writer.into()),
];

/// How many clients have series of their own.
const MAX_LABELLED_CLIENTS: usize = 10;

fn write_leader_metrics(writer: &mut MetricWriter, statistics: &LeaderStatistics) -> fmt::Result {
    let LeaderStatistics { commit_latency, clients, seconds_behind } = statistics;
    writer.write_table(CLIENT_TOTAL_METRICS, clients)?;
    let mut write_histogram =
        |name, help, histogram| writer.write_histograms(name, help, [(Vec::new(), histogram)]);
    let help = "Time from sealing a log entry until a majority has synced it.";
    write_histogram("surgepage_commit_duration_seconds", help, *commit_latency)?;
    let help = "Latency of appends, as clients measure it.";
    write_histogram("surgepage_client_commit_duration_seconds", help, clients.commit_latency)?;
    let help = "Latency of reads of one page, as clients measure it.";
    write_histogram("surgepage_client_read_duration_seconds", help, clients.read_latency)?;
    let samples = (seconds_behind.iter())
        .map(|(server, seconds)| (vec![("server", server.to_string())], *seconds as f64));
    let help = "The age of the oldest saved log that a page server lacks. It is absent below 1 s.";
    writer.write_family("surgepage_server_behind_seconds", help, samples)
}

pub(super) fn write_metrics(
    writer: &mut MetricWriter,
    status: &ReplicaStatus,
    clients: &[ClientEntry],
) -> fmt::Result {
    writer.write_table(REPLICA_METRICS, status)?;
    let (help, sample) =
        ("Time to write and sync a group of entries.", (Vec::new(), status.sync_latency));
    writer.write_histograms("surgepage_log_sync_duration_seconds", help, [sample])?;
    if let Some(statistics) = &status.leader_statistics {
        write_leader_metrics(writer, statistics)?;
    }
    for (name, help, select) in CLIENT_METRICS {
        let samples = (clients.iter().take(MAX_LABELLED_CLIENTS))
            .map(|client| (vec![("client", client.name.clone())], select(client)));
        writer.write_family(name, help, samples)?;
    }
    if let Some(placement) = &status.placement {
        writer.write_table(PLACEMENT_METRICS, placement)?;
    }
    if let Some(archive) = &status.archive {
        let lag_bytes = status.saved.bytes_since(archive.archived) as f64;
        writer.write_value("surgepage_archive_lag_bytes", "Unarchived log.", lag_bytes)?;
        let help = "Whether the latest request to the archive failed.";
        writer.write_value("surgepage_archive_failing", help, archive.error.is_some().into())?;
    }
    let pushback_sample = status.pushback.as_ref().map(|pushback| {
        let mut labels = vec![("resource", pushback.resource.to_string())];
        labels.extend(pushback.worker.map(|worker| ("server", worker.server.to_string())));
        (labels, pushback.allowed_bytes_per_second)
    });
    writer.write_family(
        "surgepage_pushback_limit_bytes_per_second",
        "The limit on writers and its cause. It is absent without pushback.",
        pushback_sample,
    )
}

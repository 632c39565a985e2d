//! The metrics of a log replica.

use std::fmt;

use surgepage_protocol::control::archive::PlacementStatus;
use surgepage_protocol::control::log::ReplicaStatus;

use super::{MetricDefinition, MetricWriter};

#[rustfmt::skip]
const REPLICA_METRICS: &[MetricDefinition<ReplicaStatus>] = &[
    ("surgepage_log_leader", "Whether the replica is the leader.",
        |status| (status.leader == Some(status.id)).into()),
    ("surgepage_log_term", "The Raft term.",
        |status| status.term as f64),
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

pub(super) fn write_metrics(writer: &mut MetricWriter, status: &ReplicaStatus) -> fmt::Result {
    writer.write_table(REPLICA_METRICS, status)?;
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

//! Stores the [`GateRecord`] in the data directory: the replicas' addresses, and any refusal.

use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_disk::DataDirectory;
use surgepage_log::{GateRecord, Replica, ReplicaTable};

use crate::legacy_location::{self, LegacyLocation};
use crate::{LogHandle, LogServerError};

const RECORD_FILE: &str = "gate.toml";

const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a directory has stored of its place in the cluster.
pub(crate) enum StoredGate {
    Record(GateRecord),
    /// The directory is new or from a release before 0.3.0, or its record is damaged.
    Legacy(LegacyLocation),
}

impl StoredGate {
    /// Call it before the first write to `directory`, which an earlier release may have to open again.
    pub fn read(directory: &DataDirectory, config: &ClusterConfig) -> Result<Self, LogServerError> {
        match directory.read_metadata(RECORD_FILE) {
            Ok(Some(record)) => Ok(Self::Record(record)),
            Ok(None) => LegacyLocation::read(directory, config).map(Self::Legacy),
            Err(error) => {
                tracing::warn!(%error, "taking the replicas' addresses from the log and cluster.toml");
                let refusal = format!("{error}, which may have held a refusal of the archive");
                Ok(Self::Legacy(LegacyLocation::without_files(config, refusal)))
            }
        }
    }

    pub fn get_table(&self) -> &ReplicaTable {
        match self {
            Self::Record(record) | Self::Legacy(LegacyLocation { record, .. }) => &record.replicas,
        }
    }

    /// Gives `replica` its record, and stores that before the replica takes its first entry.
    pub fn restore_gate(
        self,
        directory: &DataDirectory,
        config: &ClusterConfig,
        replica: &mut Replica,
    ) {
        let stored_record = match self {
            Self::Record(record) => {
                replica.restore_gate(record.clone());
                Some(record)
            }
            Self::Legacy(location) => {
                replica.restore_gate(location.build_record(config, replica));
                None
            }
        };
        // A full disk must not prevent a start.
        let record = replica.get_gate_record();
        if stored_record.as_ref() == Some(record) || write_record(directory, record) {
            legacy_location::remove_files(directory);
        }
        for replica_config in &config.log_replicas {
            if let Some(entry) = record.replicas.find_entry(replica_config.id)
                && entry.address != replica_config.address
            {
                tracing::warn!(
                    "log replica {} has the address {}, and not {} as in cluster.toml",
                    entry.id,
                    entry.address,
                    replica_config.address
                );
            }
        }
    }
}

/// Returns whether `record` is stored. It blocks.
fn write_record(directory: &DataDirectory, record: &GateRecord) -> bool {
    let result = directory.write_metadata(RECORD_FILE, record);
    result.inspect_err(|error| tracing::error!(%error, "cannot write {RECORD_FILE}")).is_ok()
}

/// Stores each new record. It never returns.
pub(crate) async fn store_records(handle: LogHandle) {
    let mut records = handle.0.gate_record.subscribe();
    // The write at the start may have failed.
    records.mark_changed();
    while records.changed().await.is_ok() {
        let record = records.borrow_and_update().clone();
        let store_record = handle.run_blocking(move |node| {
            let directory = &node.disk.directory;
            directory
                .read_metadata(RECORD_FILE)
                .is_ok_and(|stored| stored.as_ref() == Some(&record))
                || write_record(directory, &record)
        });
        if !store_record.await {
            tokio::time::sleep(WRITE_RETRY_DELAY).await;
            records.mark_changed();
        }
    }
}

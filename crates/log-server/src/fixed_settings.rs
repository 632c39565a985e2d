//! Refuses a configuration that changes what a data directory was created with. Fewer replicas
//! would let one that lacks saved records lead, and other shards would misroute records.

use std::collections::BTreeMap;
use std::io;

use surgepage_config::ClusterConfig;
use surgepage_disk::DataDirectory;

use crate::LogServerError;

pub(crate) const SETTINGS_FILE: &str = "settings.toml";

fn list_fixed_settings(config: &ClusterConfig) -> BTreeMap<String, String> {
    let ClusterConfig { record_format, shard_count, start_position, .. } = config;
    let mut replica_ids: Vec<_> = config.log_replicas.iter().map(|replica| replica.id.0).collect();
    replica_ids.sort_unstable();
    BTreeMap::from([
        ("log_replica_ids".to_owned(), format!("{replica_ids:?}")),
        ("record_format".to_owned(), record_format.clone()),
        ("shard_count".to_owned(), shard_count.to_string()),
        ("start_position".to_owned(), start_position.to_string()),
    ])
}

pub(crate) fn save_fixed_settings(
    directory: &DataDirectory,
    config: &ClusterConfig,
) -> io::Result<()> {
    directory.write_metadata(SETTINGS_FILE, &list_fixed_settings(config))
}

/// Returns whether `directory` has stored settings.
pub(crate) fn check_fixed_settings(
    directory: &DataDirectory,
    config: &ClusterConfig,
) -> Result<bool, LogServerError> {
    let Some(mut stored_settings) =
        directory.read_metadata::<BTreeMap<String, String>>(SETTINGS_FILE)?
    else {
        return Ok(false);
    };
    for (key, configured) in list_fixed_settings(config) {
        let stored = stored_settings.remove(&key).unwrap_or_default();
        if stored != configured {
            let [stored, configured] = [stored, configured].map(|value| format!("{key} = {value}"));
            return Err(LogServerError::ChangedSetting { stored, configured });
        }
    }
    Ok(true)
}

//! Refuses a configuration that changes what a data directory was created with. Fewer replicas
//! would let one that lacks saved records lead, and other shards would misroute records.

use std::collections::BTreeMap;

use surgepage_disk::DataDirectory;
use surgepage_protocol::config::ClusterConfig;

use crate::LogServerError;

const SETTINGS_FILE: &str = "settings.toml";

pub(crate) fn check_fixed_settings(
    directory: &DataDirectory,
    config: &ClusterConfig,
) -> Result<(), LogServerError> {
    let ClusterConfig { record_format, shard_count, start_position, .. } = config;
    let mut replica_ids: Vec<_> = config.log_replicas.iter().map(|replica| replica.id.0).collect();
    replica_ids.sort_unstable();
    let settings = BTreeMap::from([
        ("log_replica_ids".to_owned(), format!("{replica_ids:?}")),
        ("record_format".to_owned(), record_format.clone()),
        ("shard_count".to_owned(), shard_count.to_string()),
        ("start_position".to_owned(), start_position.to_string()),
    ]);
    let Some(mut stored_settings) =
        directory.read_metadata::<BTreeMap<String, String>>(SETTINGS_FILE)?
    else {
        return Ok(directory.write_metadata(SETTINGS_FILE, &settings)?);
    };
    for (key, configured) in settings {
        let stored = stored_settings.remove(&key).unwrap_or_default();
        if stored != configured {
            let [stored, configured] = [stored, configured].map(|value| format!("{key} = {value}"));
            return Err(LogServerError::ChangedSetting { stored, configured });
        }
    }
    Ok(())
}

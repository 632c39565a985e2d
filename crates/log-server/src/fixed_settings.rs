//! Refuses a configuration that changes what a data directory was created with. Fewer replicas
//! would let one that lacks saved records lead, and other shards would misroute records.

use std::{fs, io};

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
    let settings = format!(
        "log_replica_ids = {replica_ids:?}\nrecord_format = {record_format:?}\n\
         shard_count = {shard_count}\nstart_position = {start_position}\n"
    );
    let stored_settings = match fs::read_to_string(directory.get_path().join(SETTINGS_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(directory.replace_file(SETTINGS_FILE, settings.as_bytes())?);
        }
        result => result?,
    };
    match stored_settings
        .lines()
        .zip(settings.lines())
        .find(|(stored, configured)| stored != configured)
    {
        Some((stored, configured)) => Err(LogServerError::ChangedSetting {
            stored: stored.to_owned(),
            configured: configured.to_owned(),
        }),
        None => Ok(()),
    }
}

//! Refuses a configuration that changes what a data directory was created with.

use std::io;

use surgepage_config::{ClusterConfig, FixedSettings};
use surgepage_disk::DataDirectory;

use crate::LogServerError;

pub(crate) const SETTINGS_FILE: &str = "settings.toml";

pub(crate) fn save_fixed_settings(
    directory: &DataDirectory,
    config: &ClusterConfig,
) -> io::Result<()> {
    directory.write_metadata(SETTINGS_FILE, &FixedSettings::new(config))
}

/// Returns whether `directory` has stored settings.
pub(crate) fn check_fixed_settings(
    directory: &DataDirectory,
    config: &ClusterConfig,
) -> Result<bool, LogServerError> {
    let Some(stored_settings) = directory.read_metadata(SETTINGS_FILE)? else { return Ok(false) };
    match FixedSettings::new(config).find_difference(&stored_settings) {
        Some([configured, stored]) => Err(LogServerError::ChangedSetting { stored, configured }),
        None => Ok(true),
    }
}

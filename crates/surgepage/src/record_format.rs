//! The one mapping from a cluster's `record_format` to its implementation.

use std::sync::{Arc, OnceLock};

use surgepage_config::ClusterConfig;
use surgepage_format::RecordFormat;
use surgepage_format::native::NativeFormat;
use surgepage_postgres::PostgresFormat;

use crate::exit_status::UsageError;

static CUSTOM_FORMAT: OnceLock<(&str, Arc<dyn RecordFormat>)> = OnceLock::new();

/// Makes every command of this process use `format` for a cluster whose `record_format` is `name`.
///
/// # Panics
///
/// If `name` is `native` or `postgres`, or the process has registered a format already.
pub fn register_record_format(name: &'static str, format: Arc<dyn RecordFormat>) {
    assert!(!["native", "postgres"].contains(&name), "record_format {name:?} is built in");
    assert!(CUSTOM_FORMAT.set((name, format)).is_ok(), "a record format is registered already");
}

/// Returns the implementation that `config.record_format` names.
pub fn create_record_format(config: &ClusterConfig) -> Result<Arc<dyn RecordFormat>, UsageError> {
    match config.record_format.as_str() {
        "native" => Ok(Arc::new(NativeFormat { allows_compute: config.enable_test_features })),
        "postgres" => Ok(Arc::new(PostgresFormat)),
        name => match CUSTOM_FORMAT.get() {
            Some((custom_name, format)) if *custom_name == name => Ok(format.clone()),
            _ => Err(UsageError(format!(
                "record_format {name:?} is unknown; expected \"native\" or \"postgres\". For a \
                 custom format, run this command with the binary that registers it"
            ))),
        },
    }
}

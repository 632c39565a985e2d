//! The one mapping from a cluster's `record_format` to its implementation.

use std::sync::Arc;

use surgepage_config::ClusterConfig;
use surgepage_format::RecordFormat;
use surgepage_format::native::NativeFormat;
use surgepage_postgres::PostgresFormat;

use crate::exit_status::UsageError;

/// Returns the implementation that `config.record_format` names.
pub fn create_record_format(config: &ClusterConfig) -> Result<Arc<dyn RecordFormat>, UsageError> {
    match config.record_format.as_str() {
        "native" => Ok(Arc::new(NativeFormat { allows_compute: config.enable_test_features })),
        "postgres" => Ok(Arc::new(PostgresFormat)),
        name => Err(UsageError(format!(
            "record_format {name:?} is unknown; expected \"native\" or \"postgres\""
        ))),
    }
}

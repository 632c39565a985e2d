//! The settings that all nodes of a cluster share for its whole life. Fewer replicas would let one
//! that lacks saved records lead, and another format or other shards would yield wrong pages.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ClusterConfig;

/// The value of each fixed setting, by its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FixedSettings(BTreeMap<String, String>);

impl FixedSettings {
    /// Returns the fixed settings of `config`.
    pub fn new(config: &ClusterConfig) -> Self {
        let ClusterConfig { record_format, shard_count, start_position, log_replicas, .. } = config;
        let mut replica_ids: Vec<_> = log_replicas.iter().map(|replica| replica.id.0).collect();
        replica_ids.sort_unstable();
        Self(BTreeMap::from([
            ("log_replica_ids".to_owned(), format!("{replica_ids:?}")),
            ("record_format".to_owned(), record_format.clone()),
            ("shard_count".to_owned(), shard_count.to_string()),
            ("start_position".to_owned(), start_position.to_string()),
        ]))
    }

    /// Returns `KEY = VALUE` of `self` and of `other`, for the first setting in which they differ.
    pub fn find_difference(&self, other: &Self) -> Option<[String; 2]> {
        self.0.iter().find_map(|(key, value)| {
            let other_value = other.0.get(key).map_or("", String::as_str);
            (value != other_value)
                .then(|| [value, other_value].map(|value| format!("{key} = {value}")))
        })
    }
}

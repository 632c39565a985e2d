//! The recently committed shard maps, and the decoded form of the newest.

mod transfers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use surgepage_log::EncodedShardMap;
use surgepage_protocol::shard::{ShardMap, ShardMapId};
use tokio::sync::{Mutex, OnceCell};

use self::transfers::MapTransfers;

/// The bounds on the earlier maps from which a client can get a delta.
const MAX_HISTORY_BYTES: usize = 32 << 20;
const MAX_HISTORY_LENGTH: usize = 64;

#[derive(Default)]
pub(crate) struct ShardMapCache {
    /// The recently committed maps, newest first.
    history: std::sync::Mutex<VecDeque<(ShardMapId, Bytes)>>,
    pub decoded: Mutex<DecodedMap>,
    pub transfers: Mutex<MapTransfers>,
    pub shard_count_check: OnceCell<Result<(), String>>,
}

#[derive(Default)]
pub(crate) struct DecodedMap {
    pub map: Arc<ShardMap>,
    /// The body and checksum of the reply for each base. Without a base it is the whole map.
    pub replies: BTreeMap<Option<ShardMapId>, (Bytes, u32)>,
}

impl ShardMapCache {
    /// Takes the committed `map`, which may be the same as in the last call.
    pub fn record_map(&self, map: &EncodedShardMap) {
        let mut history = self.history.lock().expect("no holder panics");
        if history.front().is_none_or(|(id, _)| *id != map.get_id()) {
            history.truncate(MAX_HISTORY_LENGTH.min(MAX_HISTORY_BYTES / map.get_byte_count()));
            history.push_front((map.get_id(), map.clone().into()));
        }
    }

    /// Copies the maps that are newer than `previous`, each of which may retain a buffer of entries.
    pub fn copy_new_maps(&self, previous: ShardMapId) {
        let lock_history = || self.history.lock().expect("no holder panics");
        let maps =
            Vec::from_iter(lock_history().iter().take_while(|(id, _)| *id != previous).cloned());
        for (id, bytes) in maps {
            let copy = Bytes::copy_from_slice(&bytes);
            if let Some(entry) = lock_history().iter_mut().find(|entry| entry.0 == id) {
                entry.1 = copy;
            }
        }
    }

    pub fn find_map_bytes(&self, id: ShardMapId) -> Option<Bytes> {
        let history = self.history.lock().expect("no holder panics");
        history.iter().find(|entry| entry.0 == id).map(|(_, bytes)| bytes.clone())
    }
}

//! The committed shard map in the forms that placement and clients need. They are computed once for
//! each version, on a blocking thread and outside the replica's lock.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use serde::Serialize;
use surgepage_format::compute_checksum;
use surgepage_log::{EncodedShardMap, Replica};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::{GetShardMapUpdate, ShardMapUpdate};
use surgepage_protocol::frame::{FrameKind, encode_header};
use surgepage_protocol::shard::ShardMap;
use surgepage_transport::FrameSender;
use tokio::sync::MutexGuard;

use crate::LogHandle;
use crate::shard_map_cache::DecodedMap;

fn encode_body(reply: &impl Serialize) -> (Bytes, u32) {
    let json = serde_json::to_vec(reply).expect("a shard map serializes to JSON");
    let checksum = compute_checksum(&json);
    (json.into(), checksum)
}

/// Encodes the delta from `base`, or the whole `map` if that is shorter.
fn encode_update(map: &ShardMap, base: Option<&ShardMap>) -> (Bytes, u32) {
    let Some(delta) = base.and_then(|base| map.compute_delta(base)) else {
        return encode_body(map);
    };
    let body = encode_body(&ShardMapUpdate::Delta { delta });
    // A whole map has at least two bytes for each shard.
    if body.0.len() <= 2 * map.shards.len() {
        return body;
    }
    std::cmp::min_by_key(body, encode_body(map), |(bytes, _)| bytes.len())
}

impl LogHandle {
    /// Returns the committed shard map.
    pub(crate) async fn load_shard_map(&self) -> Result<Arc<ShardMap>, ServiceError> {
        Ok(self.lock_decoded_map().await?.map.clone())
    }

    /// Fails unless this replica splits the log into the shards of the map.
    pub(crate) async fn check_shard_count(&self) -> Result<(), ServiceError> {
        let run_check = async || {
            let result =
                self.load_shard_map().await?.check_shard_count(self.get_config().shard_count);
            Ok::<_, ServiceError>(result.inspect_err(|reason| tracing::error!("{reason}")))
        };
        let result = self.0.shard_maps.shard_count_check.get_or_try_init(run_check).await?;
        result.clone().map_err(ServiceError::unavailable)
    }

    async fn lock_decoded_map(&self) -> Result<MutexGuard<'_, DecodedMap>, ServiceError> {
        let mut decoded = self.0.shard_maps.decoded.lock().await;
        let encoded = self.inspect_replica(Replica::get_shard_map)?;
        if decoded.map.get_id() != encoded.get_id() {
            let previous = std::mem::take(&mut *decoded);
            let map = self.run_blocking(move |node| {
                node.shard_maps.copy_new_maps(previous.map.get_id());
                drop(previous);
                encoded.decode_map().inspect(|map| encoded.prepare_summary(map))
            });
            decoded.map = Arc::new(map.await?);
        }
        Ok(decoded)
    }

    /// Answers `request` with a delta if its base is a recent map, or else with the whole map.
    pub(crate) async fn send_shard_map(
        &self,
        sender: &FrameSender,
        request_id: u64,
        request: GetShardMapUpdate,
    ) -> Result<(), ServiceError> {
        let mut decoded = self.lock_decoded_map().await?;
        let map = decoded.map.clone();
        if let Some(base) = request.base
            && base.epoch == map.epoch
            && base.version > map.version
        {
            return Err(ServiceError::unavailable(format!(
                "log replica {} has shard map version {}, which is older than {}",
                self.get_id(),
                map.version,
                base.version
            )));
        }
        let base = request.base.and_then(|id| self.0.shard_maps.find_map_bytes(id));
        let base_id = request.base.filter(|_| base.is_some());
        let body = match decoded.replies.entry(base_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let body = self.run_blocking(move |_| {
                    let base = base.map(|bytes| EncodedShardMap::try_from(bytes)?.decode_map());
                    encode_update(&map, base.and_then(Result::ok).as_ref())
                });
                entry.insert(body.await)
            }
        };
        let header = encode_header(FrameKind::ControlReply, request_id, std::slice::from_ref(body));
        let mut transfers = self.0.shard_maps.transfers.lock().await;
        let parts = transfers.start_transfer(&body.0, Instant::now()).ok_or_else(|| {
            let id = self.get_id();
            ServiceError::unavailable(format!("log replica {id} is sending many other shard maps"))
        })?;
        sender.send_parts([header].into_iter().chain(parts));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::WorkerId;

    use super::*;

    #[test]
    fn change_of_most_shards_is_sent_as_a_whole_map() {
        let base = ShardMap { shards: vec![Default::default(); 4096], ..ShardMap::default() };
        for (changed_count, is_whole) in [(1, false), (4000, true)] {
            let mut map = base.clone();
            for copies in &mut map.shards[..changed_count] {
                copies.loading.push(WorkerId::default());
            }
            let update = serde_json::from_slice(&encode_update(&map, Some(&base)).0).unwrap();
            assert_eq!(ShardMapUpdate::Whole(map) == update, is_whole);
        }
    }
}

//! The shard map as the log stores it. A replica only copies its bytes, since decoding a large map
//! would stall commits.
//!
//! A small map is JSON. A large one is [`COMPACT_MARKER`], its [`ShardMapId`] and a [`CompactMap`]
//! in postcard encoding. Release 0.1.x stored large maps as JSON too.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use surgepage_protocol::shard::{ServerEntry, ServingTopology, ShardCopies, ShardMap, ShardMapId};
use surgepage_protocol::{DecodeError, ServerId, WorkerId};

/// No JSON text contains this byte.
pub(crate) const COMPACT_MARKER: u8 = 0;

/// A larger map gets the compact encoding.
const MAX_JSON_BYTES: usize = 64 << 10;

/// Copies are indexes in `workers`.
#[derive(Serialize, Deserialize)]
struct CompactMap {
    servers: Vec<ServerEntry>,
    workers: Vec<WorkerId>,
    /// The serving copies of each shard.
    serving: Vec<Vec<u32>>,
    /// The index of each moving shard, with its loading and its leaving copies.
    moves: Vec<(u32, [Vec<u32>; 2])>,
}

impl CompactMap {
    fn new(map: &ShardMap) -> Self {
        let lists = map
            .shards
            .iter()
            .flat_map(|ShardCopies { serving, loading, leaving }| [serving, loading, leaving]);
        let mut workers: Vec<WorkerId> = lists.flatten().copied().collect();
        workers.sort_unstable();
        workers.dedup();
        let list_indexes = |list: &Vec<WorkerId>| {
            list.iter().map(|id| workers.partition_point(|other| other < id) as u32).collect()
        };
        let moving_shards = (0..).zip(&map.shards).filter(|(_, copies)| copies.is_moving());
        Self {
            servers: map.servers.clone(),
            serving: map.shards.iter().map(|copies| list_indexes(&copies.serving)).collect(),
            moves: moving_shards
                .map(|(index, copies)| {
                    (index, [&copies.loading, &copies.leaving].map(list_indexes))
                })
                .collect(),
            workers,
        }
    }

    /// Returns `None` if an index is out of range.
    fn into_map(self, ShardMapId { version, epoch }: ShardMapId) -> Option<ShardMap> {
        let list_workers = |indexes: &[u32]| -> Option<Vec<WorkerId>> {
            indexes.iter().map(|&index| self.workers.get(index as usize).copied()).collect()
        };
        let mut shards = vec![ShardCopies::default(); self.serving.len()];
        for (copies, indexes) in shards.iter_mut().zip(&self.serving) {
            copies.serving = list_workers(indexes)?;
        }
        for (index, [loading, leaving]) in &self.moves {
            let copies = shards.get_mut(*index as usize)?;
            (copies.loading, copies.leaving) = (list_workers(loading)?, list_workers(leaving)?);
        }
        Some(ShardMap { version, epoch, servers: self.servers, shards })
    }
}

/// What a leader needs to know about a map.
#[derive(Debug)]
pub(crate) struct MapSummary {
    pub servers: Vec<ServerEntry>,
    pub shard_count: usize,
    pub topology: ServingTopology,
    /// Whether every shard has two serving copies.
    pub is_redundant: bool,
    /// The workers that load a shard.
    pub loading_workers: BTreeSet<WorkerId>,
}

impl MapSummary {
    fn new(map: &ShardMap) -> Self {
        Self {
            servers: map.servers.clone(),
            shard_count: map.shards.len(),
            topology: map.into(),
            is_redundant: map.shards.iter().all(|copies| copies.serving.len() >= 2),
            loading_workers: map
                .shards
                .iter()
                .flat_map(|copies| &copies.loading)
                .copied()
                .collect(),
        }
    }

    pub fn find_server(&self, id: ServerId) -> Option<&ServerEntry> {
        Some(&self.servers[self.servers.binary_search_by_key(&id, |server| server.id).ok()?])
    }
}

/// A shard map in its stored encoding. Cloning shares the bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub struct EncodedShardMap {
    id: ShardMapId,
    bytes: Bytes,
    summary: Arc<OnceLock<MapSummary>>,
}

impl EncodedShardMap {
    /// Encodes `map`.
    pub fn new(map: &ShardMap) -> Self {
        let mut bytes = serde_json::to_vec(map).expect("a shard map serializes to JSON");
        if bytes.len() > MAX_JSON_BYTES {
            bytes = crate::encode_postcard(&(COMPACT_MARKER, map.get_id(), CompactMap::new(map)));
        }
        let summary = Arc::new(MapSummary::new(map).into());
        Self { id: map.get_id(), bytes: bytes.into(), summary }
    }

    /// Returns the map's epoch and version.
    pub fn get_id(&self) -> ShardMapId {
        self.id
    }

    /// Returns the size of the encoding.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn is_compact(&self) -> bool {
        self.bytes.first() == Some(&COMPACT_MARKER)
    }

    /// Takes the decoded `map`, so that a new leader that starts from it need not decode it.
    pub fn prepare_summary(&self, map: &ShardMap) {
        self.summary.get_or_init(|| MapSummary::new(map));
    }

    /// Decodes the map.
    pub fn decode_map(&self) -> Result<ShardMap, DecodeError> {
        if !self.is_compact() {
            return Ok(serde_json::from_slice(&self.bytes)?);
        }
        let (id, map): (_, CompactMap) = decode_postcard(&self.bytes[1..])?;
        let create_error = || DecodeError(format!("shard map {id:?} has an index out of range"));
        map.into_map(id).ok_or_else(create_error)
    }

    pub(crate) fn get_summary(&self) -> &MapSummary {
        self.summary.get_or_init(|| MapSummary::new(&self.decode_logged_map()))
    }

    pub(crate) fn decode_logged_map(&self) -> ShardMap {
        self.decode_map().expect("a leader encoded the shard map, and its checksum is valid")
    }
}

fn decode_postcard<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
        .map_err(|error| DecodeError(format!("a shard map is invalid: {error}")))
}

impl PartialEq for EncodedShardMap {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl From<ShardMap> for EncodedShardMap {
    fn from(map: ShardMap) -> Self {
        Self::new(&map)
    }
}

impl From<EncodedShardMap> for Bytes {
    fn from(map: EncodedShardMap) -> Self {
        map.bytes
    }
}

impl TryFrom<Bytes> for EncodedShardMap {
    type Error = DecodeError;

    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        let id = match &bytes[..] {
            [COMPACT_MARKER, fields @ ..] => decode_postcard(fields)?,
            json => serde_json::from_slice(json)?,
        };
        Ok(Self { id, bytes, summary: Arc::default() })
    }
}

#[cfg(test)]
mod tests {
    use surgepage_config::{ClusterConfig, PageServerConfig};
    use surgepage_format::Position;
    use surgepage_placement::{PlannerInput, plan_next_map};
    use surgepage_protocol::{Epoch, Term};

    use super::*;
    use crate::LogState;
    use crate::annotations::Annotation;
    use crate::entry::{Command, ControlCommand, EntryBuilder};

    /// Returns a map in which the shards of a failed server are moving.
    fn build_map(server_count: u32, shard_count: u32) -> ShardMap {
        let page_servers = (0..server_count)
            .map(|id| PageServerConfig { id: ServerId(id), worker_count: 4, ..Default::default() })
            .collect();
        let config = ClusterConfig { page_servers, shard_count, ..Default::default() };
        let input = PlannerInput { failed_servers: [ServerId(1)].into(), ..Default::default() };
        plan_next_map(&surgepage_placement::build_initial_map(&config), &input).unwrap()
    }

    #[test]
    fn large_map_is_compact_in_entries_and_snapshots() {
        let (map, mut state) = (build_map(1000, 65_536), LogState::new(Position(0)));
        let bytes = ControlCommand::SetShardMap(EncodedShardMap::new(&map)).encode();
        state.apply_control(ControlCommand::decode(&bytes).unwrap());
        state.apply_control(ControlCommand::Annotate(Annotation::Lease(
            Default::default(),
            "\0".into(),
        )));
        let snapshot = crate::encode_postcard(&state);
        assert!(bytes.len().max(snapshot.len()) < 400_000);
        let decoded_state: LogState = postcard::from_bytes(&snapshot).unwrap();
        assert!(decoded_state == state && state.get_shard_map().decode_map() == Ok(map));
    }

    #[test]
    fn entry_has_the_usual_encoding_and_shares_only_a_compact_map() {
        for (map, is_compact) in [(build_map(3, 256), false), (build_map(100, 4096), true)] {
            let map = EncodedShardMap::new(&map);
            let command = ControlCommand::SetShardMap(map.clone());
            let mut builder = EntryBuilder::new(Term(1), Default::default());
            builder.push_control(&command);
            let (entry, mut state) = (builder.seal_entry(), LogState::new(Position(0)));
            let encoding = entry.iterate_commands().next();
            assert!(matches!(encoding, Some(Command::Control(bytes)) if bytes == command.encode()));
            state.apply_entry(&entry);
            assert!(*state.get_shard_map() == map);
            let start = Bytes::from(state.get_shard_map().clone()).as_ptr();
            assert_eq!(entry.content.as_ptr_range().contains(&start), is_compact);
        }
    }

    #[test]
    fn stored_large_json_map_still_decodes() {
        let map = build_map(1000, 4096);
        let stored = EncodedShardMap::try_from(Bytes::from(serde_json::to_vec(&map).unwrap()));
        assert!(stored.unwrap().decode_map() == Ok(map));
    }

    #[test]
    fn stored_compact_map_still_decodes() {
        let bytes =
            b"\0\x02\x07\x01\x05\x03a:1\0\x02\0\x02\x05\0\x05\x01\x01\x01\0\x01\0\x01\x01\x01\0";
        let map =
            EncodedShardMap::try_from(Bytes::from_static(bytes)).unwrap().decode_map().unwrap();
        let [serving, loading] = [0, 1].map(|index| vec![WorkerId { server: ServerId(5), index }]);
        assert_eq!((map.version, map.epoch, &*map.servers[0].address), (2, Epoch(7), "a:1"));
        assert_eq!(map.shards, [ShardCopies { leaving: serving.clone(), serving, loading }]);
    }
}

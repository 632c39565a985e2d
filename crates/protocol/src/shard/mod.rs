//! Placement: pages form stripes, stripes hash to shards, and shards have copies on servers.

mod delta;
mod membership;
mod topology;

use std::collections::{BTreeMap, BTreeSet};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use surgepage_format::{FileId, PageId, mix_bits};

pub use self::delta::{ShardMapDelta, ShardMapId};
pub use self::topology::ServingTopology;
use crate::{Epoch, ServerId, WorkerId};

/// How many consecutive blocks of a file stay on one shard.
pub const STRIPE_PAGES: u32 = 32;

/// The index of a shard, below the cluster's `shard_count`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardId(pub u32);

/// Returns the hash of the stripe that holds `page_id`. Stored data depends on its exact result.
#[inline]
pub fn hash_stripe(page_id: PageId) -> u64 {
    StripeHasher::new(page_id.file).hash_stripe(page_id)
}

/// Computes [`hash_stripe`] for many pages, with a third of the work while their file is the same.
#[derive(Clone, Copy, Debug)]
pub struct StripeHasher {
    file: FileId,
    file_hash: u64,
}

impl StripeHasher {
    /// Creates a hasher whose last page was in `file`.
    #[inline]
    pub fn new(file: FileId) -> Self {
        Self { file, file_hash: mix_bits(mix_bits((file.0 >> 64) as u64) ^ file.0 as u64) }
    }

    /// Returns [`hash_stripe`] of `page_id`.
    #[inline]
    pub fn hash_stripe(&mut self, page_id: PageId) -> u64 {
        if page_id.file != self.file {
            *self = Self::new(page_id.file);
        }
        mix_bits(self.file_hash.wrapping_add((page_id.block / STRIPE_PAGES).into()))
    }
}

impl ShardId {
    /// Returns the shard of `page_id`.
    #[inline]
    pub fn for_page(page_id: PageId, shard_count: u32) -> Self {
        Self::for_stripe_hash(hash_stripe(page_id), shard_count)
    }

    /// Returns the shard of the pages whose [`hash_stripe`] is `hash`.
    #[inline]
    pub fn for_stripe_hash(hash: u64, shard_count: u32) -> Self {
        Self((((hash >> 32) * u64::from(shard_count)) >> 32) as u32)
    }
}

/// A set of shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSet(pub BTreeSet<ShardId>);

impl ShardSet {
    /// Returns the value by which record frames name this set.
    pub fn compute_digest(&self) -> u64 {
        self.0.iter().fold(0, |digest, shard| mix_bits(digest ^ (u64::from(shard.0) + 1)))
    }
}

/// A page server as the shard map knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerEntry {
    /// The server's id.
    pub id: ServerId,
    /// Its `host:port`.
    pub address: String,
    /// Its failure domain.
    pub zone: Option<String>,
    /// How many workers it runs.
    pub worker_count: u16,
    /// Whether its shards are moving to other servers.
    pub is_draining: bool,
}

/// The workers that hold one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardCopies {
    /// The copies to which clients send reads, each on a different server.
    pub serving: Vec<WorkerId>,
    /// The copies that are being built.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub loading: Vec<WorkerId>,
    /// The copies that the loading ones replace. Such a copy stays in `serving` until its
    /// replacement is ready, and then briefly answers clients that have an older map.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaving: Vec<WorkerId>,
}

/// The replicated assignment of shards to workers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// Increases with every change, from 1.
    pub version: u64,
    /// The log's epoch, for clients that never ask the leader for a position.
    #[serde(default)]
    pub epoch: Epoch,
    /// The page servers, in id order.
    pub servers: Vec<ServerEntry>,
    /// The copies of each shard, indexed by [`ShardId`].
    #[serde(serialize_with = "serialize_shards", deserialize_with = "deserialize_shards")]
    pub shards: Vec<ShardCopies>,
}

/// The encoding of [`ShardMap::shards`]. Every node and client parses each new map while it serves
/// reads, and most shards have the same copies as many others.
#[derive(Serialize, Deserialize)]
struct ShardTable<Copies> {
    copy_sets: Vec<Copies>,
    /// Each shard's index in `copy_sets`.
    indexes: Vec<usize>,
}

fn serialize_shards<S: Serializer>(
    shards: &[ShardCopies],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let (mut copy_sets, mut known_indexes) = (Vec::new(), BTreeMap::new());
    let indexes = shards.iter().map(|copies| {
        *known_indexes.entry(copies).or_insert_with(|| {
            copy_sets.push(copies);
            copy_sets.len() - 1
        })
    });
    ShardTable { indexes: indexes.collect(), copy_sets }.serialize(serializer)
}

fn deserialize_shards<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<ShardCopies>, D::Error> {
    let ShardTable::<ShardCopies> { copy_sets, indexes } = Deserialize::deserialize(deserializer)?;
    let find_copies = |index: usize| {
        let to_error = || D::Error::custom(format!("the shard map has no copy set {index}"));
        copy_sets.get(index).cloned().ok_or_else(to_error)
    };
    indexes.into_iter().map(find_copies).collect()
}

impl ShardMap {
    /// Returns the copies of the shard that holds `page_id`.
    pub fn get_copies(&self, page_id: PageId) -> &ShardCopies {
        &self.shards[ShardId::for_page(page_id, self.shards.len() as u32).0 as usize]
    }

    /// Checks that the map has the configured `shard_count`. Another one would misroute records.
    pub fn check_shard_count(&self, shard_count: u32) -> Result<(), String> {
        if self.shards.len() == shard_count as usize {
            return Ok(());
        }
        Err(format!(
            "the shard map has {} shards, but shard_count is {shard_count}",
            self.shards.len()
        ))
    }

    /// Returns the entry of the server `id`.
    pub fn find_server(&self, id: ServerId) -> Option<&ServerEntry> {
        let index = self.servers.binary_search_by_key(&id, |server| server.id).ok()?;
        Some(&self.servers[index])
    }

    /// Returns the shards that `worker` serves or loads.
    pub fn list_shards(&self, worker: WorkerId) -> ShardSet {
        let shards = (0..).zip(&self.shards).filter(|(_, copies)| {
            [&copies.serving, &copies.loading, &copies.leaving]
                .iter()
                .any(|workers| workers.contains(&worker))
        });
        ShardSet(shards.map(|(index, _)| ShardId(index)).collect())
    }
}

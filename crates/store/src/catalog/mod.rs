//! The metadata that survives a restart. It changes only through journal entries, which recovery
//! applies with the same code, and through expiry, which recovery repeats.

mod directory;
mod file_sizes;
mod page;
mod table;

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::shard::{ShardId, ShardSet};

pub(crate) use directory::{StripeDirectory, get_first_page};
use file_sizes::FileSizes;
pub(crate) use page::{
    ActivePage, ChainLength, Content, Pending, ReadPlan, Stamp, Version, describe_record,
};
pub(crate) use table::{Ordinal, PageState, PageTable, list_ordinals};

use crate::history::RecordGroup;

/// What a store holds of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardState {
    /// Nothing.
    Absent,
    /// The records after `start`, but not yet every page.
    Loading {
        /// The received position when the shard was added.
        start: Position,
    },
    /// Every page, but not yet its history. Records are replayed, and reads are refused.
    Backfilling {
        /// The received position when the shard was added.
        start: Position,
    },
    /// Every page.
    Ready {
        /// The received position when the shard was added.
        start: Position,
        /// The position back to which history was copied, unless the horizon is newer.
        complete_from: Position,
    },
}

/// A change to the catalog other than a new record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    ResetStripe { stripe_index: u32, first_page: PageId },
    AddVersion { ordinal: Ordinal, version: Version, pending: Pending, replaces_history: bool },
    SetFileSize { file: FileId, position: Position, block_count: u64 },
    SetShardState { shard: ShardId, state: ShardState },
    PrependVersion { ordinal: Ordinal, version: Version, group: RecordGroup },
    RaiseFileSize { file: FileId, start: Position, end: Position, block_count: u64 },
}

/// The part of the catalog that is not about single pages.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub shard_states: Vec<ShardState>,
    pub file_sizes: FileSizes,
}

impl Summary {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shard_states: vec![ShardState::Absent; shard_count as usize],
            file_sizes: FileSizes::default(),
        }
    }

    pub fn list_shards(&self) -> ShardSet {
        let held_states =
            (0..).zip(&self.shard_states).filter(|(_, state)| **state != ShardState::Absent);
        ShardSet(held_states.map(|(index, _)| ShardId(index)).collect())
    }
}

pub(crate) struct Catalog {
    pub summary: Summary,
    pub pages: PageTable,
}

impl Catalog {
    /// Applies `update`, and adds the image slots that it stops naming to `retired_slots`.
    pub fn apply_update(&mut self, update: Update, retired_slots: &mut Vec<u32>) {
        match update {
            Update::ResetStripe { stripe_index, first_page } => {
                self.pages.reset_stripe(stripe_index, first_page, retired_slots)
            }
            Update::AddVersion { ordinal, version, pending, replaces_history } => {
                let page = self.pages.schedule_expiry(ordinal, version.stamp.position);
                page.add_version(version, pending);
                if replaces_history {
                    page.expire_versions(Position::MAX, retired_slots);
                }
            }
            Update::SetFileSize { file, position, block_count } => {
                self.summary.file_sizes.set_size(file, position, block_count)
            }
            Update::PrependVersion { ordinal, version, group } => {
                let page = self.pages.schedule_expiry(ordinal, version.stamp.position);
                page.prepend_version(version, group, retired_slots)
            }
            Update::RaiseFileSize { file, start, end, block_count } => {
                self.summary.file_sizes.raise_size(file, start..end, block_count)
            }
            Update::SetShardState { shard, state } => {
                self.summary.shard_states[shard.0 as usize] = state
            }
        }
    }
}

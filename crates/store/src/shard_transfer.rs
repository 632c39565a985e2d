//! Adding and dropping shards.
//!
//! To load a shard: [`Store::add_shards`] and subscribe again with the new set;
//! [`Store::install_page`] for every page, each at any position since the shard was added;
//! [`Store::start_backfill`] and [`Store::prepend_interval`]; and [`Store::finish_loading`].

use std::collections::BTreeSet;

use surgepage_format::Position;
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId, ShardSet};

use crate::catalog::{Update, list_ordinals};
use crate::{ShardState, Store};

impl Store {
    /// Returns what the store holds of `shard`.
    pub fn get_shard_state(&self, shard: ShardId) -> ShardState {
        self.catalog
            .summary
            .shard_states
            .get(shard.0 as usize)
            .copied()
            .unwrap_or(ShardState::Absent)
    }

    /// Returns the shards that are loading or ready, whose records the store needs.
    pub fn list_shards(&self) -> ShardSet {
        self.catalog.summary.list_shards()
    }

    /// Returns the oldest position at which a ready `shard` can be read.
    pub(crate) fn get_oldest_readable(&self, shard: ShardId) -> Position {
        match self.get_shard_state(shard) {
            ShardState::Ready { complete_from, .. } => complete_from.max(self.horizon),
            _ => self.received,
        }
    }

    /// Moves the received position of a store without shards forward to `position`, and its horizon
    /// as close to `horizon` as that allows.
    pub fn skip_to_position(&mut self, position: Position, horizon: Position) {
        assert!(self.list_shards().0.is_empty(), "a store with shards cannot skip records");
        // The skipped log may truncate any file.
        for file in self.catalog.summary.file_sizes.list_files(..) {
            self.update_catalog(Update::SetFileSize {
                file,
                position: self.received,
                block_count: 0,
            });
        }
        self.received = self.received.max(position);
        self.advance_horizon(horizon.min(self.received));
    }

    /// Starts to load those of `shards` that are absent.
    pub fn add_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            if self.get_shard_state(shard) == ShardState::Absent {
                self.update_catalog(Update::SetShardState {
                    shard,
                    state: ShardState::Loading { start: self.received },
                });
            }
        }
        self.ingest.shard_set_digest = self.list_shards().compute_digest();
    }

    /// Lets replay start on a loading shard, all of whose pages are installed. A shard that was
    /// added at the start of the log needs no pages.
    pub fn start_backfill(&mut self, shard: ShardId) {
        let ShardState::Loading { start } = self.get_shard_state(shard) else { return };
        for ordinal in self.directory.list_shard_stripes(shard).flat_map(list_ordinals) {
            if let Some(page) = self.catalog.pages.get_active_mut(ordinal) {
                self.replay.check_chain_length(ordinal, page);
            }
        }
        let state = ShardState::Backfilling { start };
        self.update_catalog(Update::SetShardState { shard, state });
        self.replay.unblock_pages();
    }

    /// Makes a shard readable. Every page's history must be installed back to `complete_from`, or
    /// else to the horizon.
    pub fn finish_loading(&mut self, shard: ShardId, complete_from: Position) {
        self.start_backfill(shard);
        if let ShardState::Backfilling { start } = self.get_shard_state(shard) {
            let state = ShardState::Ready { start, complete_from };
            self.update_catalog(Update::SetShardState { shard, state });
        }
    }

    /// Deletes `shards` and their pages. It takes time in proportion to the pages.
    pub fn drop_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            let stripe_indexes: BTreeSet<u32> = self.directory.list_shard_stripes(shard).collect();
            self.restart_reads(|ordinal, _| stripe_indexes.contains(&(ordinal / STRIPE_PAGES)));
            for stripe_index in stripe_indexes {
                for ordinal in list_ordinals(stripe_index) {
                    self.cancel_replay(ordinal);
                    self.subtract_pending_cost(ordinal);
                    self.cache.remove_page(ordinal, &mut self.catalog.pages, |_| true);
                    self.ingest.present_page_count -=
                        u64::from(self.catalog.pages.is_present(ordinal));
                }
                let first_page = self.catalog.pages.get_page_id(stripe_index * STRIPE_PAGES);
                self.update_catalog(Update::ResetStripe { stripe_index, first_page });
                self.directory.release_stripe(&self.catalog.pages, stripe_index);
            }
            self.update_catalog(Update::SetShardState { shard, state: ShardState::Absent });
        }
        self.replay.unblock_pages();
        self.ingest.shard_set_digest = self.list_shards().compute_digest();
    }
}

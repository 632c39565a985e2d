//! Adding and dropping shards, and installing page images from another copy or a snapshot.
//!
//! To load a shard: [`Store::add_shards`] and subscribe again with the new set, then
//! [`Store::install_page`] for every page that exists, each from any position since the shard was
//! added, then [`Store::finish_loading`].

use std::collections::BTreeSet;

use surgepage_format::{Page, PageId, Position};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId, ShardSet};

use crate::catalog::{Content, Ordinal, Stamp, Update, Version, list_ordinals};
use crate::{InstallError, ShardState, Store};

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

    /// Returns every page of `shard` that exists at some retained position, and possibly more.
    pub fn list_pages(&self, shard: ShardId) -> impl Iterator<Item = PageId> {
        let table = &self.catalog.pages;
        self.list_shard_ordinals(shard)
            .filter(|ordinal| table.has_history(*ordinal))
            .map(|ordinal| table.get_page_id(ordinal))
    }

    fn list_shard_ordinals(&self, shard: ShardId) -> impl Iterator<Item = Ordinal> {
        self.directory.list_shard_stripes(shard).flat_map(list_ordinals)
    }

    /// Moves the received position of a store without shards forward to `position`.
    pub fn skip_to_position(&mut self, position: Position) {
        assert!(self.list_shards().0.is_empty(), "a store with shards cannot skip records");
        self.received = self.received.max(position);
        self.advance_horizon(self.received);
        // The skipped log may truncate any file.
        for file in self.catalog.summary.file_sizes.list_files(..) {
            self.update_catalog(Update::SetFileSize {
                file,
                position: self.received,
                block_count: 0,
            });
        }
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

    /// Makes a loading shard readable, from the received position or its newest installed image.
    /// A shard that was added at the start of the log needs no pages.
    pub fn finish_loading(&mut self, shard: ShardId) {
        if !matches!(self.get_shard_state(shard), ShardState::Loading { .. }) {
            return;
        }
        let mut complete_from = self.received;
        for ordinal in self.directory.list_shard_stripes(shard).flat_map(list_ordinals) {
            if let Some(page) = self.catalog.pages.get_active_mut(ordinal) {
                complete_from = complete_from.max(page.head.position);
                self.replay.check_chain_length(ordinal, page);
            }
        }
        self.update_catalog(Update::SetShardState {
            shard,
            state: ShardState::Ready { complete_from },
        });
        self.replay.unblock_pages();
    }

    /// Deletes `shards` and their pages. It takes time in proportion to the pages.
    pub fn drop_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            let stripe_indexes: BTreeSet<u32> = self.directory.list_shard_stripes(shard).collect();
            self.restart_reads(|ordinal, _| stripe_indexes.contains(&(ordinal / STRIPE_PAGES)));
            for stripe_index in stripe_indexes {
                for ordinal in list_ordinals(stripe_index) {
                    self.cancel_replay(ordinal);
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

    /// Replaces a page's history up to `position` with `image`, the page's exact state there. The
    /// position may be ahead of the received one. Call it only while [`Self::can_ingest`].
    ///
    /// In a ready shard this is a repair: reads of the page before `position` fail from now on.
    pub fn install_page(
        &mut self,
        page_id: PageId,
        position: Position,
        image: &Page,
    ) -> Result<(), InstallError> {
        self.install_state(page_id, position, Some(image))
    }

    /// Like [`Self::install_page`], for a page whose read at `position` gives
    /// [`crate::ReadError::RedoFailed`]. Skipping such a page would make it read as absent.
    pub fn install_redo_failure(
        &mut self,
        page_id: PageId,
        position: Position,
    ) -> Result<(), InstallError> {
        self.install_state(page_id, position, None)
    }

    /// Installs `image`, or the marker of a redo failure without one.
    fn install_state(
        &mut self,
        page_id: PageId,
        position: Position,
        image: Option<&Page>,
    ) -> Result<(), InstallError> {
        let shard_start =
            match self.get_shard_state(ShardId::for_page(page_id, self.config.shard_count)) {
                ShardState::Absent => return Err(InstallError::ShardAbsent),
                ShardState::Loading { start } => start,
                ShardState::Ready { complete_from } => complete_from,
            };
        let oldest_accepted = shard_start.max(self.ingest.truncations_start);
        if position < oldest_accepted {
            return Err(InstallError::TooOld { oldest_accepted });
        }
        let mut later_truncations = self
            .ingest
            .truncations
            .iter()
            .rev()
            .take_while(|(truncated_at, _)| *truncated_at > position);
        if later_truncations.any(|(_, truncation)| truncation.removes_page(page_id)) {
            return Ok(());
        }
        let ordinal = self.find_or_add_page(page_id);
        match self
            .catalog
            .pages
            .get_active(ordinal)
            .map(|page| page.latest)
            .filter(|latest| latest.stamp.position > position)
        {
            None => self.install_version(ordinal, position, image),
            Some(Version { stamp, content: Content::Damaged, .. }) => {
                return Err(InstallError::TooOld { oldest_accepted: stamp.position });
            }
            // The newer version does not depend on the image.
            Some(_) => {}
        }
        Ok(())
    }

    fn install_version(&mut self, ordinal: Ordinal, position: Position, image: Option<&Page>) {
        self.restart_reads(|other, _| other == ordinal);
        self.cache.remove_page(ordinal, &mut self.catalog.pages, |_| true);
        if !self.catalog.pages.is_present(ordinal) {
            self.count_new_page(ordinal, self.received);
        }
        let image = image.map(|image| self.io.copy_to_buffer(image));
        let content = image.map_or(Content::RedoFailed, |image| self.write_image(image));
        let page = self.catalog.pages.activate_page(ordinal);
        if page.head.position <= position {
            return self.supersede_page(ordinal, position, content, true);
        }
        // The last included record's address is unknown, so chains end by position. The records
        // that the image includes stay pending, which keeps that record in the journal.
        let (version, pending) = (
            Version {
                stamp: Stamp { position, ..page.latest.stamp },
                content,
                ..Version::default()
            },
            page.pending,
        );
        self.cancel_replay(ordinal);
        self.update_catalog(Update::AddVersion {
            ordinal,
            version,
            pending,
            replaces_history: true,
        });
    }
}

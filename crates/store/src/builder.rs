//! Writes a whole store in the current format, one stripe at a time, around images that are already
//! on disk. A migration uses only this interface, so it does not depend on the catalog's layout.

use std::io;
use std::ops::Range;

use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::catalog::{
    Catalog, Ordinal, PageChange, ShardState, SizeChange, StripeContents, Update, Version,
};
use crate::location::Content;
use crate::maintenance::write_stripe_snapshot;
use crate::open_checks::check_length;
use crate::record::Record;
use crate::storage::{
    BlockingIo, Committer, IoPurpose, Manifest, RunLifetime, Storage, StoreFile, get_slot_offset,
};
use crate::{OpenError, StoreConfig};

pub(crate) struct StoreBuilder {
    catalog: Catalog,
    storage: Storage,
    committer: Committer,
}

impl StoreBuilder {
    /// Starts a store whose first commit follows that of `previous_manifest`.
    pub fn new(
        previous_manifest: Manifest,
        config: &StoreConfig,
        expected_journal_bytes: u64,
    ) -> io::Result<Self> {
        let config = &StoreConfig { spare_slot_fraction: 0.0, ..*config };
        let StoreConfig { shard_count, memory_limit_bytes, .. } = *config;
        Ok(Self {
            catalog: Catalog::new(shard_count, memory_limit_bytes, expected_journal_bytes)?,
            storage: Storage::new(&previous_manifest, config),
            committer: Committer::new(previous_manifest),
        })
    }

    pub fn set_shard_state(&mut self, shard: ShardId, state: ShardState) {
        self.update_catalog(Update::SetShardState { shard, state });
    }

    pub fn get_file_size(&self, file: FileId, position: Position) -> u64 {
        self.catalog.file_sizes.get_size(file, position)
    }

    pub fn set_file_size(&mut self, file: FileId, position: Position, change: SizeChange) {
        self.update_catalog(Update::SetFileSize { file: file.0, position, change });
    }

    pub fn raise_file_size(&mut self, file: FileId, positions: Range<Position>, block_count: u64) {
        while let Some(updates) =
            self.catalog.file_sizes.plan_raise(file, positions.clone(), block_count)
        {
            updates.for_each(|update| self.update_catalog(update));
        }
    }

    /// Gives each page of a stripe its element of `contents`, at every position.
    pub fn start_stripe(
        &mut self,
        stripe_index: u32,
        first_page: PageId,
        contents: &StripeContents,
    ) {
        self.catalog.reset_stripe(stripe_index, first_page, contents);
        contents.iter().for_each(|content| self.claim_image(*content));
    }

    /// Keeps the new manifest's image marker out of a slot that the previous manifest names.
    pub fn claim_image(&mut self, content: Content) {
        content
            .get_address()
            .inspect(|address| _ = self.storage.images.slots.claim_image(*address));
    }

    /// Adds the next version of a page of the current stripe, and the `records` that follow it up
    /// to the version at `end`. Without `end` they are pending, and the page is complete.
    pub fn add_interval<'a>(
        &mut self,
        ordinal: Ordinal,
        version: Version,
        records: impl Iterator<Item = Record<'a>>,
        end: Option<Position>,
    ) {
        self.claim_image(version.content);
        let replaces_latest = !self.catalog.table.is_active(ordinal);
        let change =
            PageChange::AddVersion { version, oldest_pending: Position(0), replaces_latest };
        self.change_page(ordinal, change);
        let mut records = records.peekable();
        let oldest_pending = records.peek().map_or(Position(0), |record| record.position);
        let lifetime = end.map_or(RunLifetime::UntilReplay, |_| RunLifetime::UntilHorizon);
        let runs = self.storage.write_runs(records, end, lifetime);
        runs.iter().for_each(|run| self.change_page(ordinal, PageChange::RestoreRun(*run)));
        if end.is_none() {
            let change = PageChange::Restore {
                latest: version.position,
                oldest_pending,
                newest: runs.last().map_or(version.position, |run| run.end),
                cost_nanos: runs.iter().map(|run| u64::from(run.cost_nanos)).sum(),
            };
            self.change_page(ordinal, change);
        }
    }

    pub fn finish_stripe(
        &mut self,
        stripe_index: u32,
        first_page: PageId,
        disk: &mut dyn BlockingIo,
    ) -> io::Result<()> {
        write_stripe_snapshot(&self.catalog, &mut self.storage, stripe_index);
        // Recovery reads the snapshot, so the stripe's state need not stay in memory.
        self.catalog.reset_stripe(stripe_index, first_page, &Default::default());
        self.catalog.retired = Default::default();
        self.run_requests(disk)
    }

    /// Commits the store with the positions of `manifest`. Returns the stored manifest.
    pub fn commit_store(
        mut self,
        manifest: Manifest,
        disk: &mut dyn BlockingIo,
    ) -> Result<Manifest, OpenError> {
        let image_bytes = get_slot_offset(self.storage.images.slots.find_used_end());
        check_length(disk, StoreFile::Images, image_bytes)?;
        self.committer.start_commit(manifest, &mut self.storage, &mut Default::default());
        self.run_requests(disk)?;
        Ok(self.committer.committed)
    }

    fn update_catalog(&mut self, update: Update) {
        self.storage.journal.append_update(&update, &mut self.storage.io);
        self.catalog.apply_update(update);
    }

    /// The stripe's snapshot journals `change`.
    fn change_page(&mut self, ordinal: Ordinal, change: PageChange) {
        self.catalog.apply_update(Update::ChangePage(ordinal, change));
    }

    fn run_requests(&mut self, disk: &mut dyn BlockingIo) -> io::Result<()> {
        let io = &mut self.storage.io;
        while let Some(mut request) = io.pop_request() {
            disk.run_operation(request.kind, request.file, request.offset, &mut request.buffer)?;
            io.finish_request(request.tag, request.buffer);
            if let IoPurpose::Commit = request.tag.purpose {
                self.committer.complete_request(io);
            }
            self.committer.advance_commit(io);
        }
        Ok(())
    }
}

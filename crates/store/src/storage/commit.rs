//! Commits: finish every write, sync the files, then write and sync the manifest.
//!
//! The space that a commit stops naming becomes free once the commit is durable and the reads that
//! were issued before it have finished. So a reconstruction never reads reused space.

use std::collections::{BTreeSet, VecDeque};

use surgepage_format::PAGE_SIZE;
use surgepage_protocol::planted_bug::PlantedBug;

use super::io_queue::Barrier;
use super::{ImageLifetime, ImageMarker, IoPurpose, IoQueue, Manifest, Storage, StoreFile};
use crate::location::{ImageAddress, RetiredSpace};

const FREED_ITEMS_PER_STEP: usize = 2048;

pub(crate) struct Committer {
    pub committed: Manifest,
    running: Option<Commit>,
    /// The space that finished commits no longer name, oldest first.
    unnamed_space: VecDeque<(Barrier, RetiredSpace)>,
}

struct Commit {
    manifest: Manifest,
    stage: Stage,
    barrier: Barrier,
    retired: RetiredSpace,
}

enum Stage {
    WritingData { files: BTreeSet<StoreFile> },
    SyncingData { unfinished_count: usize },
    WritingManifest,
    SyncingManifest,
}

impl Committer {
    pub fn new(committed: Manifest) -> Self {
        Self { committed, running: None, unnamed_space: VecDeque::new() }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Starts to commit the positions in `manifest`. Returns `false` if nothing changed.
    pub fn start_commit(
        &mut self,
        mut manifest: Manifest,
        storage: &mut Storage,
        retired: &mut RetiredSpace,
    ) -> bool {
        let Storage { io, images, runs, journal } = storage;
        images.flush_images(io);
        runs.flush_runs(io);
        journal.flush_entries(io);
        (manifest.journal_start, manifest.journal_end) = (journal.start, journal.end);
        if manifest == self.committed && retired.is_empty() {
            return false;
        }
        manifest.sequence += 1;
        if let Some(run) = runs.uncommitted_run.take() {
            runs.add_reference(run.get_offset());
            manifest.newest_run.replace(run).inspect(|previous| retired.add_run(*previous));
        }
        if io.is_unsynced(StoreFile::Images) || manifest.image_marker.is_none() {
            let token = manifest.sequence << 32 | u64::from(journal.end.previous_checksum);
            let mut image = [0; PAGE_SIZE];
            image.as_chunks_mut().0.fill(token.to_le_bytes());
            let slot = images.write_raw(&image, ImageLifetime::Long, io);
            images.flush_images(io);
            let previous = manifest.image_marker.replace(ImageMarker { slot, token });
            retired.images.extend(previous.map(|marker| ImageAddress::from_slot(marker.slot)));
        }
        let mut files = io.take_unsynced_files();
        files.remove(&StoreFile::Manifest);
        if PlantedBug::CommitWithoutDataSync.is_active() {
            files.clear();
        }
        let (stage, retired) = (Stage::WritingData { files }, std::mem::take(retired));
        self.running = Some(Commit { manifest, stage, barrier: io.create_barrier(), retired });
        self.advance_commit(io);
        true
    }

    /// Leaves the stages whose data requests have all completed.
    #[inline]
    pub fn advance_commit(&mut self, io: &mut IoQueue) {
        let Some(commit) = &mut self.running else { return };
        if let Stage::WritingData { files } = &commit.stage
            && io.have_writes_passed(commit.barrier)
        {
            files.iter().for_each(|file| io.push_sync(*file));
            commit.stage = Stage::SyncingData { unfinished_count: files.len() };
        }
        if let Stage::SyncingData { unfinished_count: 0 } = commit.stage {
            let (offset, bytes) = commit.manifest.encode();
            let buffer = io.copy_to_buffer(&bytes);
            io.push_write(IoPurpose::Commit, StoreFile::Manifest, offset, buffer.into());
            commit.stage = Stage::WritingManifest;
        }
    }

    /// Takes the completion of a request with [`IoPurpose::Commit`].
    pub fn complete_request(&mut self, io: &mut IoQueue) {
        let mut commit = self.running.take().expect("a commit is running");
        match &mut commit.stage {
            Stage::WritingData { .. } => unreachable!("this stage issues no request"),
            Stage::SyncingData { unfinished_count } => *unfinished_count -= 1,
            Stage::WritingManifest => {
                io.push_sync(StoreFile::Manifest);
                commit.stage = Stage::SyncingManifest;
            }
            Stage::SyncingManifest => {
                self.committed = commit.manifest;
                return self.unnamed_space.push_back((commit.barrier, commit.retired));
            }
        }
        self.running = Some(commit);
    }

    /// Frees some space that nothing can use any more. Returns whether there was any.
    pub fn free_unnamed_space(&mut self, storage: &mut Storage) -> bool {
        let oldest = self.unnamed_space.front_mut();
        let Some((_, space)) = oldest.filter(|(barrier, _)| storage.io.have_reads_passed(*barrier))
        else {
            return false;
        };
        storage.free_space(space, FREED_ITEMS_PER_STEP);
        self.unnamed_space.pop_front_if(|(_, space)| space.is_empty());
        true
    }
}

//! Commits: finish every write, sync the files, then write and sync the manifest.

use std::collections::BTreeSet;

use surgepage_protocol::planted_bug::PlantedBug;

use crate::Store;
use crate::io::{IoPurpose, StoreFile, WriteBarrier};
use crate::manifest::Manifest;

/// A commit in progress.
pub(crate) struct Commit {
    manifest: Manifest,
    stage: Stage,
    /// The disk space that `manifest` no longer names.
    retired_slots: Vec<u32>,
    retired_segments: Vec<u32>,
    retired_history_segments: Vec<u32>,
}

enum Stage {
    WritingData { barrier: WriteBarrier, files: BTreeSet<StoreFile> },
    SyncingData { unfinished_count: usize },
    WritingManifest,
    SyncingManifest,
}

impl Store {
    /// Starts to make the current state durable, which advances the checkpointed and applied
    /// positions and frees disk space. Returns `false` if a commit is running or nothing changed.
    pub fn start_commit(&mut self) -> bool {
        if self.is_committing() {
            return false;
        }
        self.images.flush_run(&mut self.io);
        self.journal.flush_entries(&mut self.io);
        self.history.flush_entries(&mut self.io);
        let mut manifest = Manifest {
            received: self.received,
            applied: self.get_replayed_position(),
            horizon: self.horizon,
            journal: self.journal.get_range(),
            history: self.history.get_range(),
            checkpoint: self.checkpointer.latest,
            provenance: Some(self.record_provenance()),
            ..self.committed
        };
        if manifest == self.committed && self.images.retired_slots.is_empty() {
            return false;
        }
        manifest.sequence += 1;
        let mut files = std::mem::take(&mut self.io.unsynced_files);
        files.remove(&StoreFile::Manifest);
        if PlantedBug::CommitWithoutDataSync.is_active() {
            files.clear();
        }
        self.commit = Some(Commit {
            manifest,
            stage: Stage::WritingData { barrier: self.io.create_barrier(), files },
            retired_slots: std::mem::take(&mut self.images.retired_slots),
            retired_segments: std::mem::take(&mut self.journal.space.retired_indexes),
            retired_history_segments: std::mem::take(&mut self.history.space.retired_indexes),
        });
        self.advance_commit();
        true
    }

    /// Returns the offset and the bytes of the last commit in the manifest file. A caller that
    /// writes them when it creates the store can treat an empty manifest file as damage.
    pub fn encode_manifest(&self) -> (u64, Vec<u8>) {
        self.committed.encode()
    }

    /// Returns whether a commit is running.
    pub fn is_committing(&self) -> bool {
        self.commit.is_some()
    }

    /// Leaves the stages whose data requests have all completed.
    pub(crate) fn advance_commit(&mut self) {
        let Some(commit) = &mut self.commit else {
            return;
        };
        if let Stage::WritingData { barrier, files } = &commit.stage
            && self.io.has_passed(*barrier)
        {
            files.iter().for_each(|file| self.io.push_sync(*file));
            commit.stage = Stage::SyncingData { unfinished_count: files.len() };
        }
        if let Stage::SyncingData { unfinished_count: 0 } = commit.stage {
            let (offset, bytes) = commit.manifest.encode();
            let buffer = self.io.copy_to_buffer(&bytes);
            self.io.push_write(IoPurpose::Commit, StoreFile::Manifest, offset, buffer);
            commit.stage = Stage::WritingManifest;
        }
    }

    pub(crate) fn complete_commit_io(&mut self) {
        let mut commit = self.commit.take().expect("a commit is running");
        match &mut commit.stage {
            Stage::WritingData { .. } => unreachable!("this stage issues no request"),
            Stage::SyncingData { unfinished_count } => *unfinished_count -= 1,
            Stage::WritingManifest => {
                self.io.push_sync(StoreFile::Manifest);
                commit.stage = Stage::SyncingManifest;
            }
            Stage::SyncingManifest => {
                self.committed = commit.manifest;
                commit.retired_slots.into_iter().for_each(|slot| self.images.slots.free_slot(slot));
                self.journal.space.free_indexes.extend(commit.retired_segments);
                self.history.space.free_indexes.extend(commit.retired_history_segments);
                return;
            }
        }
        self.commit = Some(commit);
    }
}

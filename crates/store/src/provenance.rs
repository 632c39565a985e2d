//! Ties a store's files to their manifest, and the manifest to its worker and its log.
//!
//! A file that is older than the manifest, or from another store, is found when the store opens.
//! Otherwise the store would count as an intact copy until each of its pages had been read.

use std::fmt;

use serde::{Deserialize, Serialize};
use surgepage_format::{PAGE_SIZE, compute_checksum};
use surgepage_protocol::WorkerId;
use surgepage_protocol::lineage::Origin;
use uuid::Uuid;

use crate::images::get_slot_offset;
use crate::io::{AlignedBuffer, BLOCK_BYTES, StoreFile};
use crate::journal::{Address, Journal};
use crate::recovery::{ReadFile, Recovery};
use crate::{OpenError, Store};

/// The worker to which a store belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreOwner {
    /// The cluster.
    pub cluster_id: Uuid,
    /// The worker.
    pub worker: WorkerId,
}

impl fmt::Display for StoreOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of cluster {}", self.worker, self.cluster_id)
    }
}

/// The part of a manifest that identifies what its commit belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    pub owner: StoreOwner,
    /// The log leader that wrote the received position.
    pub origin: Option<Origin>,
    /// The checksums of the last blocks of the journal and of the history journal.
    pub tail_checksums: [Option<u32>; 2],
    pub image_marker: Option<ImageMarker>,
}

/// A slot of the image file that is filled with `token`. Each commit of images writes a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImageMarker {
    pub slot: u32,
    /// The journal's end at that commit, which differs between commits and between stores.
    token: Address,
}

impl Journal {
    /// Returns the checksum of the block before the flushed end, unless the last segment is empty.
    fn compute_tail_checksum(&self) -> Option<u32> {
        let offset = self.get_segment_offset(self.flushed).checked_sub(BLOCK_BYTES)?;
        Some(compute_checksum(&self.segments.back()?.memory.as_ref()?[offset..][..BLOCK_BYTES]))
    }

    fn compute_min_file_bytes(&self) -> u64 {
        let segment_ends = (0..self.segments.len()).filter_map(|index| {
            let address = self.get_segment_address(index);
            let byte_count = (self.flushed - address).min(self.segment_bytes as u64);
            Some(self.get_file_offset(address).filter(|_| byte_count > 0)? + byte_count)
        });
        segment_ends.max().unwrap_or(0)
    }
}

impl Store {
    /// Sets the origin of the received position, which the next commit stores with that position.
    pub fn set_received_origin(&mut self, origin: Option<Origin>) {
        self.received_origin = origin;
    }

    /// Returns the origin that the last commit stored.
    pub fn get_checkpointed_origin(&self) -> Option<Origin> {
        self.committed.provenance?.origin
    }

    /// Returns whether release 0.1.0 wrote the last commit, which then has no owner and no origin.
    pub fn has_legacy_manifest(&self) -> bool {
        self.committed.provenance.is_none()
    }

    /// Returns the length that `file` must have in a store that has just been opened.
    pub fn compute_min_file_bytes(&self, file: StoreFile) -> u64 {
        match file {
            StoreFile::Images => get_slot_offset(self.images.slots.find_used_end()),
            StoreFile::Journal => self.journal.compute_min_file_bytes(),
            StoreFile::History => self.history.compute_min_file_bytes(),
            StoreFile::Manifest => self.committed.get_min_file_bytes(),
            // Recovery has verified every byte.
            StoreFile::EvenCheckpoint | StoreFile::OddCheckpoint => 0,
        }
    }

    /// Describes the commit that is starting. The images and both journals must be flushed.
    pub(crate) fn record_provenance(&mut self) -> Provenance {
        let mut image_marker = self.committed.provenance.and_then(|own| own.image_marker);
        if self.committed.provenance.is_none()
            || self.io.unsynced_files.contains(&StoreFile::Images)
        {
            self.images.retired_slots.extend(image_marker.map(|marker| marker.slot));
            let (token, mut image) = (self.journal.end, [0; PAGE_SIZE]);
            image.as_chunks_mut().0.fill(token.to_le_bytes());
            let slot = self.images.write_image(&image, &mut self.io).get_slot();
            self.images.flush_run(&mut self.io);
            image_marker = slot.map(|slot| ImageMarker { slot, token });
        }
        Provenance {
            owner: self.config.owner,
            origin: self.received_origin,
            tail_checksums: [&self.journal, &self.history].map(Journal::compute_tail_checksum),
            image_marker,
        }
    }
}

pub(crate) fn build_mismatch_error(file: StoreFile) -> OpenError {
    OpenError::Corrupt(format!(
        "the file {} does not match the manifest: one of them is truncated, outdated or from \
         another store",
        file.get_name()
    ))
}

impl Recovery {
    /// Checks that each file has the last write of the manifest's commit.
    pub(crate) fn check_provenance(&self, read_file: ReadFile<'_>) -> Result<(), OpenError> {
        let Some(provenance) = self.manifest.provenance else { return Ok(()) };
        let journals = [&self.journal, &self.history];
        for (journal, checksum) in journals.into_iter().zip(provenance.tail_checksums) {
            if journal.compute_tail_checksum() != checksum {
                return Err(build_mismatch_error(journal.file));
            }
        }
        if let Some(ImageMarker { slot, token }) = provenance.image_marker {
            let mut image = AlignedBuffer::new(PAGE_SIZE);
            read_file(StoreFile::Images, get_slot_offset(slot), &mut image)?;
            // One copy of the token is enough, so bit rot does not cost the whole store.
            if !image.as_chunks().0.contains(&token.to_le_bytes()) {
                return Err(build_mismatch_error(StoreFile::Images));
            }
        }
        Ok(())
    }
}

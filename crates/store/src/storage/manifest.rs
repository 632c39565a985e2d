//! The manifest, which records a commit and ties the other files to it.
//!
//! Commits alternate between the two halves of the manifest file, so a torn write leaves the
//! previous commit. Each half has two blocks with the same contents, in case of bit rot. A block is
//! an envelope: a `u32` CRC-32C of the rest, a `u32` length, and a body in the postcard encoding.
//! The body is the format version and a [`Manifest`].

use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::lineage::Origin;

use super::journal::compute_salted_checksum;
use super::{BLOCK_BYTES, JournalCursor};
use crate::config::StoreOwner;
use crate::location::Run;
use crate::{OpenError, StoreConfig};

/// The version of all of a store's files. Those of versions 2 to 4 are valid in it.
const FORMAT_VERSION: u32 = 5;

pub(crate) const MANIFEST_FILE_BYTES: usize = 4 * BLOCK_BYTES;

const ENVELOPE_HEADER_BYTES: usize = 8;

/// Removes the first envelope from `input` and returns its body, unless it is damaged.
pub(crate) fn decode_envelope<'a>(input: &mut &'a [u8], salt: u64) -> Option<&'a [u8]> {
    let [_, _, _, _, length @ ..] = *input.first_chunk::<ENVELOPE_HEADER_BYTES>()?;
    let envelope = input.split_off(..u32::from_le_bytes(length) as usize)?;
    envelope
        .get(ENVELOPE_HEADER_BYTES..)
        .filter(|_| envelope[..4] == compute_salted_checksum(envelope, salt))
}

/// A slot of the image file that is filled with `token`. Each commit of images writes a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImageMarker {
    pub slot: u32,
    /// It differs between commits and between stores.
    pub token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub sequence: u64,
    pub owner: StoreOwner,
    pub shard_count: u32,
    pub segment_bytes: usize,
    pub received: Position,
    /// The log leader that wrote the received position.
    pub origin: Option<Origin>,
    /// Whether the store comes from format version 1, and has had no origin since.
    pub is_origin_unrecorded: bool,
    pub applied: Position,
    pub horizon: Position,
    pub journal_start: JournalCursor,
    pub journal_end: JournalCursor,
    /// These two identify the last write of their files, so an outdated file is found at once.
    pub image_marker: Option<ImageMarker>,
    pub newest_run: Option<Run>,
}

/// The newest commit in a manifest file.
pub(crate) enum StoredManifest<'a> {
    /// The file is empty.
    Missing,
    /// The fields of a manifest in format version 1.
    Obsolete(&'a [u8]),
    Current(Box<Manifest>),
}

impl Manifest {
    /// Returns the manifest of a new store.
    pub fn new(config: &StoreConfig) -> Self {
        let cursor =
            JournalCursor { address: 0, offset: 0, previous_checksum: config.checksum_seed };
        Self {
            sequence: 0,
            owner: config.owner,
            shard_count: config.shard_count,
            segment_bytes: config.segment_bytes,
            received: config.start_position,
            origin: None,
            is_origin_unrecorded: false,
            applied: config.start_position,
            horizon: config.start_position,
            journal_start: cursor,
            journal_end: cursor,
            image_marker: None,
            newest_run: None,
        }
    }

    /// Returns the offset and the bytes of the write that stores the manifest.
    pub fn encode(&self) -> (u64, Vec<u8>) {
        let header = vec![0; ENVELOPE_HEADER_BYTES];
        let mut block = postcard::to_extend(&(FORMAT_VERSION, self), header)
            .expect("a manifest is serializable");
        let length = block.len() as u32;
        block[4..ENVELOPE_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        let checksum = compute_salted_checksum(&block, 0);
        block[..4].copy_from_slice(&checksum);
        block.resize(BLOCK_BYTES, 0);
        (self.sequence % 2 * 2 * BLOCK_BYTES as u64, block.repeat(2))
    }
}

impl<'a> StoredManifest<'a> {
    pub fn decode(file: &'a [u8]) -> Result<Self, OpenError> {
        let to_error = |error| OpenError::Corrupt(format!("the manifest is malformed: {error}"));
        let mut candidates = Vec::new();
        for body in file.chunks(BLOCK_BYTES).filter_map(|mut block| decode_envelope(&mut block, 0))
        {
            let (version, fields) = postcard::take_from_bytes::<u32>(body).map_err(to_error)?;
            if !(1..=FORMAT_VERSION).contains(&version) {
                return Err(OpenError::Incompatible(format!(
                    "its format version is {version}, but this release reads 1 to {FORMAT_VERSION}"
                )));
            }
            let (sequence, _) = postcard::take_from_bytes::<u64>(fields).map_err(to_error)?;
            candidates.push((sequence, version, fields));
        }
        match candidates.into_iter().max() {
            Some((_, 2.., fields)) => {
                Ok(Self::Current(postcard::from_bytes(fields).map_err(to_error)?))
            }
            Some((_, _, fields)) => Ok(Self::Obsolete(fields)),
            None if file.iter().all(|byte| *byte == 0) => Ok(Self::Missing),
            None => {
                Err(OpenError::Corrupt("every copy of the manifest fails its checksum".to_owned()))
            }
        }
    }
}

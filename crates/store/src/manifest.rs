//! The manifest, which records a commit, and the checksummed envelope that it shares with
//! checkpoints.
//!
//! Commits alternate between the two halves of the manifest file, so a torn write leaves the
//! previous commit. Each half has two blocks with the same contents, in case of bit rot.

use serde::{Deserialize, Serialize};
use surgepage_format::{Position, compute_checksum, mix_bits};

use crate::OpenError;
use crate::io::{BLOCK_BYTES, StoreFile};
use crate::journal::{Address, JournalRange};
use crate::provenance::Provenance;

/// The version of all of a store's files.
const FORMAT_VERSION: u32 = 1;

/// The used length of the manifest file.
pub const MANIFEST_FILE_BYTES: usize = 4 * BLOCK_BYTES;

const ENVELOPE_HEADER_BYTES: usize = 8;

/// Appends an envelope: a `u32` CRC-32C of the rest XORed with a hash of `salt`, a `u32` length,
/// and `value` in the postcard encoding.
pub(crate) fn encode_envelope(output: &mut Vec<u8>, salt: u64, value: &impl Serialize) {
    let start = output.len();
    output.extend_from_slice(&[0; ENVELOPE_HEADER_BYTES]);
    *output =
        postcard::to_extend(value, std::mem::take(output)).expect("store metadata is serializable");
    let envelope = &mut output[start..];
    let length = u32::try_from(envelope.len()).expect("an envelope is under 4 GiB");
    envelope[4..ENVELOPE_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = compute_salted_checksum(envelope, salt);
    envelope[..4].copy_from_slice(&checksum);
}

/// Returns the checksum that belongs in the first 4 bytes of `bytes`.
#[inline]
pub(crate) fn compute_salted_checksum(bytes: &[u8], salt: u64) -> [u8; 4] {
    (compute_checksum(&bytes[4..]) ^ mix_bits(salt) as u32).to_le_bytes()
}

/// Removes the first envelope from `input` and returns its body, unless it is damaged.
pub(crate) fn decode_envelope<'a>(input: &mut &'a [u8], salt: u64) -> Option<&'a [u8]> {
    let [_, _, _, _, length @ ..] = *input.first_chunk::<ENVELOPE_HEADER_BYTES>()?;
    let envelope = input.split_off(..u32::from_le_bytes(length) as usize)?;
    envelope
        .get(ENVELOPE_HEADER_BYTES..)
        .filter(|_| envelope[..4] == compute_salted_checksum(envelope, salt))
}

/// A complete checkpoint of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointInfo {
    /// Generation 0 is the empty catalog, which is not stored.
    pub generation: u64,
    pub byte_count: u64,
    /// The journal's end when the checkpoint began. Recovery reads the journal from here.
    pub replay_start: Address,
}

impl CheckpointInfo {
    pub fn get_file(&self) -> StoreFile {
        [StoreFile::EvenCheckpoint, StoreFile::OddCheckpoint][(self.generation % 2) as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub sequence: u64,
    pub shard_count: u32,
    pub segment_bytes: usize,
    pub received: Position,
    pub applied: Position,
    pub horizon: Position,
    pub journal: JournalRange,
    pub history: JournalRange,
    pub checkpoint: CheckpointInfo,
    /// It is encoded after the other fields. Manifests of release 0.1.0 end before it.
    #[serde(skip)]
    pub provenance: Option<Provenance>,
}

impl Manifest {
    /// Returns the offset and the bytes of the write that stores the manifest.
    pub fn encode(&self) -> (u64, Vec<u8>) {
        let mut block = Vec::new();
        encode_envelope(&mut block, 0, &(FORMAT_VERSION, self, self.provenance));
        block.resize(BLOCK_BYTES, 0);
        (self.sequence % 2 * 2 * BLOCK_BYTES as u64, block.repeat(2))
    }

    /// Returns the length of a file that no newer manifest can have been cut from.
    pub fn get_min_file_bytes(&self) -> u64 {
        if self.sequence == 0 { 0 } else { MANIFEST_FILE_BYTES as u64 }
    }

    /// Returns the newest manifest in `file`, or `None` if the store has never committed.
    pub fn decode_newest(file: &[u8]) -> Result<Option<Self>, OpenError> {
        let to_error = |error| OpenError::Corrupt(format!("the manifest is malformed: {error}"));
        let mut manifests: Vec<Self> = Vec::new();
        for body in file.chunks(BLOCK_BYTES).filter_map(|mut block| decode_envelope(&mut block, 0))
        {
            let (version, fields) = postcard::take_from_bytes::<u32>(body).map_err(to_error)?;
            if version != FORMAT_VERSION {
                return Err(OpenError::Incompatible(format!(
                    "its format version is {version}, but this release reads {FORMAT_VERSION}"
                )));
            }
            let (mut manifest, rest) =
                postcard::take_from_bytes::<Self>(fields).map_err(to_error)?;
            if !rest.is_empty() {
                manifest.provenance = postcard::from_bytes(rest).map_err(to_error)?;
            }
            manifests.push(manifest);
        }
        if manifests.is_empty() && file.iter().any(|byte| *byte != 0) {
            return Err(OpenError::Corrupt(
                "every copy of the manifest fails its checksum".to_owned(),
            ));
        }
        Ok(manifests.into_iter().max_by_key(|manifest| manifest.sequence))
    }
}

//! The layout of the vote file, the high-water mark and the start of a segment.
//!
//! Each is a metadata record: a `u32` CRC-32C of the rest, an 8-byte magic, a `u32` version and the
//! postcard fields, padded with zeros to 512 bytes. A file begins with two copies of its record,
//! one block each. A segment continues with a state snapshot and then consecutive entries.
//! A [`SyncRecord`] follows the last entry in the next block, and another is in the segment's last
//! block. Any multiple of 512 bytes can hold one.
//!
//! A field may be added at the end of a record: it decodes from the padding as 0 or `None`.

use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::{Epoch, ReplicaId, Term};

use super::{BLOCK_BYTES, LogDisk, LogFile, StorageError};
use crate::DiskProof;
use crate::entry::{Entry, LogPoint};

/// The version of every stored format of the log.
pub const FORMAT_VERSION: u32 = 1;

/// The size of the two copies of a file's metadata record.
pub(super) const FILE_HEADER_BYTES: usize = 2 * BLOCK_BYTES;

/// The size of a metadata record.
pub const RECORD_BYTES: usize = 512;

pub(super) trait MetadataRecord: Serialize + DeserializeOwned {
    const MAGIC: &[u8; 8];

    fn encode_record(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(RECORD_BYTES);
        bytes.put_u32_le(0);
        bytes.put_slice(Self::MAGIC);
        bytes.put_u32_le(FORMAT_VERSION);
        postcard::to_io(self, &mut bytes).expect("a metadata record serializes");
        bytes.resize(RECORD_BYTES, 0);
        let checksum = compute_checksum(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Returns `None` if `bytes` do not begin with an intact record of this type.
    fn decode_record(bytes: &[u8]) -> Result<Option<Self>, StorageError> {
        let Some(mut record) = bytes.get(..RECORD_BYTES) else { return Ok(None) };
        let is_intact = record.get_u32_le() == compute_checksum(record);
        let Some(mut fields) = record.strip_prefix(Self::MAGIC).filter(|_| is_intact) else {
            return Ok(None);
        };
        match fields.get_u32_le() {
            FORMAT_VERSION => Ok(postcard::from_bytes(fields).ok()),
            version => Err(StorageError::UnknownVersion(version)),
        }
    }

    fn encode_file_header(&self) -> Vec<u8> {
        let mut block = self.encode_record();
        block.resize(BLOCK_BYTES, 0);
        block.repeat(2)
    }

    fn read_file_header(disk: &dyn LogDisk, file: LogFile) -> Result<Option<Self>, StorageError> {
        let blocks = disk.read_bytes(file, 0, FILE_HEADER_BYTES)?;
        blocks
            .chunks(BLOCK_BYTES)
            .find_map(|copy| Self::decode_record(copy).transpose())
            .transpose()
    }
}

/// A replica's durable Raft state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteRecord {
    /// The newest term that the replica has seen.
    pub term: Term,
    /// The candidate that it voted for in that term.
    pub voted_for: Option<ReplicaId>,
    /// What it knows about its disk. Only [`DiskTrust::Stale`] is believed without the mark.
    pub trust: DiskTrust,
    /// What has made the disk proven. Only the mark stores it.
    #[serde(skip)]
    pub proof: DiskProof,
    /// The first epoch of the log that has proven it, or 0. Only the mark stores it.
    #[serde(skip)]
    pub first_epoch: Epoch,
    /// Whether committed evidence, or the archive, has stopped the log. Only the mark stores it.
    #[serde(skip)]
    pub has_lost_records: bool,
}

/// The contents of the vote file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct VoteFile {
    pub vote: VoteRecord,
    pub cluster_id: Option<u128>,
    /// The file and [`SegmentRecord::get_version`] of the newest durable segment.
    pub newest_segment: Option<(LogFile, (u64, u64))>,
    /// Why the disk is stale, unless it is a new one.
    pub damage: Option<LogDamage>,
}

impl MetadataRecord for VoteFile {
    const MAGIC: &[u8; 8] = b"SPLGVOTE";
}

/// What the data directory held when the replica last replied to anybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HighWaterMark {
    pub vote: VoteRecord,
    /// The salt of the newest segment, or 0 if there is none.
    pub segment_salt: u64,
    pub last_index: u64,
    /// [`VoteRecord::proof`].
    pub proof: DiskProof,
    /// [`VoteRecord::first_epoch`].
    pub first_epoch: Epoch,
    /// [`VoteRecord::has_lost_records`].
    pub has_lost_records: bool,
}

impl MetadataRecord for HighWaterMark {
    const MAGIC: &[u8; 8] = b"SPLGMARK";
}

/// Shows which entries of a segment cannot be torn. The next write replaces it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SyncRecord {
    pub segment_salt: u64,
    /// The entries up to here were synced before this record could be read.
    pub synced_index: u64,
}

impl MetadataRecord for SyncRecord {
    const MAGIC: &[u8; 8] = b"SPLGSYNC";
}

/// What a new segment starts with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentStart {
    pub(crate) previous: LogPoint,
    pub(crate) commit: LogPoint,
    pub(crate) is_base: bool,
    pub(crate) snapshot: Bytes,
    /// If the segment replaces the newest one, the entries that it takes over.
    pub(crate) retained_entries: Option<Vec<Entry>>,
}

impl SegmentStart {
    pub(crate) fn get_byte_count(&self) -> usize {
        let entries = self.retained_entries.iter().flatten();
        FILE_HEADER_BYTES + self.snapshot.len() + entries.map(Entry::get_byte_count).sum::<usize>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SegmentHeader {
    /// Orders the segments.
    pub sequence: u64,
    /// Random. It masks the entries' checksums, so a recycled file's old contents are not valid.
    pub salt: u64,
    pub previous_salt: u64,
    /// Whether the log starts here, because a snapshot replaced everything before.
    pub is_base: bool,
    /// The boundary before the first entry. Later entries in earlier segments are superseded.
    pub previous: LogPoint,
    /// A committed boundary, at or before both `previous` and the snapshot. Recovery starts here.
    pub commit: LogPoint,
    pub snapshot_bytes: u32,
    pub snapshot_checksum: u32,
}

/// The record at the start of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SegmentRecord {
    pub header: SegmentHeader,
    /// The previous segment's file and header, until it is trimmed.
    pub predecessor: Option<(LogFile, SegmentHeader)>,
    /// `None` if the first release wrote the record. It kept `predecessor` after a trim.
    pub cluster_id: Option<u128>,
    /// How many earlier segments had this sequence number.
    pub generation: u64,
    /// The salt of the last of those.
    pub replaced_salt: Option<u64>,
    /// Whether both copies are damaged, so that only `header` is known, from the next segment.
    #[serde(skip)]
    pub is_reconstructed: bool,
}

impl SegmentRecord {
    pub fn new(header: SegmentHeader, cluster_id: u128) -> Self {
        Self {
            header,
            predecessor: None,
            cluster_id: Some(cluster_id),
            generation: 0,
            replaced_salt: None,
            is_reconstructed: false,
        }
    }

    /// Returns a value that orders the segments by creation.
    pub fn get_version(&self) -> (u64, u64) {
        (self.header.sequence, self.generation)
    }
}

impl MetadataRecord for SegmentRecord {
    const MAGIC: &[u8; 8] = b"SPLGSEGM";
}

impl SegmentHeader {
    pub fn get_entries_offset(&self) -> usize {
        FILE_HEADER_BYTES + self.snapshot_bytes as usize
    }

    pub fn get_checksum_mask(&self) -> u32 {
        self.salt as u32
    }
}

/// A part of a data directory that is known to be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum LogDamage {
    #[error("{file} is missing or damaged, so the log before position {} is incomplete", intact_start.position)]
    MissingStart { file: LogFile, intact_start: LogPoint },
    #[error(
        "{file} is missing, damaged or outdated, so the log after position {intact_end} is lost"
    )]
    MissingEnd { file: LogFile, intact_end: Position },
    #[error("the file {} is missing, damaged or outdated", LogFile::Vote)]
    MissingVote,
}

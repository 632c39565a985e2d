//! Reads and edits `global/pg_control` of PostgreSQL 18 on 64-bit little-endian machines.

use std::fs;
use std::path::Path;

use surgepage_format::Position;
use surgepage_postgres::{SEGMENT_BLOCKS, WalIdentity};

use crate::error::{Result, WithPath, refuse};

pub const CONTROL_FILE_PATH: &str = "global/pg_control";

/// The directory of this major version inside a tablespace.
pub const TABLESPACE_VERSION_DIRECTORY: &str = "PG_18_202506291";

const STATE_OFFSET: usize = 16;
const CHECKPOINT_OFFSET: usize = 32;
const REDO_OFFSET: usize = 40;
const TIMELINE_OFFSET: usize = 48;
const MIN_RECOVERY_POINT_OFFSET: usize = 136;
const WAL_LEVEL_OFFSET: usize = 172;
const WAL_LOG_HINTS_OFFSET: usize = 176;
const TRACK_COMMIT_TIMESTAMP_OFFSET: usize = 200;
const WAL_SEGMENT_BYTES_OFFSET: usize = 228;
const CHECKSUM_VERSION_OFFSET: usize = 252;
const CRC_OFFSET: usize = 292;

const STATE_SHUT_DOWN: u32 = 1;
const STATE_IN_PRODUCTION: u32 = 6;

/// Fields that describe the build, with their offsets and supported values.
const BUILD_FIELDS: [(&str, usize, u32); 5] = [
    ("version", 8, 1800),
    ("catalog version", 12, 202_506_291),
    ("block size", 216, 8192),
    ("blocks per segment", 220, SEGMENT_BLOCKS),
    ("WAL block size", 224, 8192),
];

/// The settings that may not be lower on a hot standby than on its primary, with their offsets.
const CAPACITY_SETTINGS: [(&str, usize); 5] = [
    ("max_connections", 180),
    ("max_worker_processes", 184),
    ("max_wal_senders", 188),
    ("max_prepared_transactions", 192),
    ("max_locks_per_transaction", 196),
];

/// A control file with a valid CRC, from a supported build.
#[derive(Clone, PartialEq)]
pub struct ControlFile {
    bytes: Vec<u8>,
}

impl ControlFile {
    pub fn read(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(CONTROL_FILE_PATH);
        Self::decode(fs::read(&path).with_path(&path)?, &path)
    }

    /// Validates `bytes`. Errors name `path`.
    pub fn decode(bytes: Vec<u8>, path: &Path) -> Result<Self> {
        let file = Self { bytes };
        if !file.bytes.get(..CRC_OFFSET + 4).is_some_and(has_valid_trailing_crc) {
            refuse!("{} has an invalid CRC", path.display());
        }
        for (name, offset, expected) in BUILD_FIELDS {
            let value = file.read_u32(offset);
            if value != expected {
                refuse!("{} has {name} {value}; only {expected} is supported", path.display());
            }
        }
        Ok(file)
    }

    pub fn get_identity(&self) -> WalIdentity {
        WalIdentity {
            system_id: self.read_u64(0),
            timeline: self.read_u32(TIMELINE_OFFSET),
            segment_bytes: self.read_u32(WAL_SEGMENT_BYTES_OFFSET),
        }
    }

    /// Returns the start of the last checkpoint's record.
    pub fn get_checkpoint(&self) -> Position {
        Position(self.read_u64(CHECKPOINT_OFFSET))
    }

    /// Returns where recovery from the last checkpoint starts.
    pub fn get_redo_start(&self) -> Position {
        Position(self.read_u64(REDO_OFFSET))
    }

    pub fn get_min_recovery_point(&self) -> Position {
        Position(self.read_u64(MIN_RECOVERY_POINT_OFFSET))
    }

    pub fn is_shut_down(&self) -> bool {
        self.read_u32(STATE_OFFSET) == STATE_SHUT_DOWN
    }

    pub fn is_in_production(&self) -> bool {
        self.read_u32(STATE_OFFSET) == STATE_IN_PRODUCTION
    }

    pub fn has_minimal_wal_level(&self) -> bool {
        self.read_u32(WAL_LEVEL_OFFSET) == 0
    }

    pub fn tracks_commit_timestamps(&self) -> bool {
        self.bytes[TRACK_COMMIT_TIMESTAMP_OFFSET] != 0
    }

    pub fn has_page_checksums(&self) -> bool {
        self.read_u32(CHECKSUM_VERSION_OFFSET) != 0
    }

    pub fn list_capacity_settings(&self) -> [(&'static str, u32); 5] {
        CAPACITY_SETTINGS.map(|(name, offset)| (name, self.read_u32(offset)))
    }

    /// Names another checkpoint. PostgreSQL takes its other fields from the record itself.
    pub fn set_checkpoint(&mut self, checkpoint: Position, redo_start: Position) {
        self.write_field(CHECKPOINT_OFFSET, &checkpoint.0.to_le_bytes());
        self.write_field(REDO_OFFSET, &redo_start.0.to_le_bytes());
    }

    /// Returns the file of a primary that has crashed. PostgreSQL then replays all of `pg_wal`
    /// before it accepts a connection, even as a standby, and resets unlogged relations.
    pub fn encode_as_crashed(mut self) -> Vec<u8> {
        self.write_field(STATE_OFFSET, &STATE_IN_PRODUCTION.to_le_bytes());
        // The minimum recovery point and the backup positions.
        self.bytes[MIN_RECOVERY_POINT_OFFSET..WAL_LEVEL_OFFSET].fill(0);
        self.encode()
    }

    /// Returns the file of a server that has shut down with `wal_log_hints` off. PostgreSQL then
    /// skips recovery, but saves a record of the changed setting before it accepts a connection.
    pub fn encode_for_clean_start(mut self) -> Vec<u8> {
        self.write_field(WAL_LOG_HINTS_OFFSET, &[0]);
        self.encode()
    }

    /// Returns the file with `wal_level = replica`. A promotion still logs the change of level,
    /// because of the setting in [`Self::encode_for_clean_start`].
    pub fn encode_with_replica_level(mut self) -> Vec<u8> {
        self.write_field(WAL_LEVEL_OFFSET, &1_u32.to_le_bytes());
        self.encode_for_clean_start()
    }

    /// Returns the file with `timeline` as its checkpoint's timeline and the previous one.
    pub fn encode_with_timeline(mut self, timeline: u32) -> Vec<u8> {
        self.write_field(TIMELINE_OFFSET, [timeline.to_le_bytes(); 2].as_flattened());
        self.encode()
    }

    fn encode(mut self) -> Vec<u8> {
        let crc = crc_fast::crc32_iscsi(&self.bytes[..CRC_OFFSET]);
        self.write_field(CRC_OFFSET, &crc.to_le_bytes());
        self.bytes
    }

    fn write_field(&mut self, offset: usize, value: &[u8]) {
        self.bytes[offset..][..value.len()].copy_from_slice(value);
    }

    fn read_u32(&self, offset: usize) -> u32 {
        bytes::Buf::get_u32_le(&mut &self.bytes[offset..])
    }

    fn read_u64(&self, offset: usize) -> u64 {
        bytes::Buf::get_u64_le(&mut &self.bytes[offset..])
    }
}

/// Returns whether the last four of `bytes` are the CRC-32C of the rest.
pub fn has_valid_trailing_crc(bytes: &[u8]) -> bool {
    bytes
        .split_last_chunk()
        .is_some_and(|(body, crc)| crc_fast::crc32_iscsi(body).to_le_bytes() == *crc)
}

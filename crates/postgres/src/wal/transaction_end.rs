//! The records that date transactions: commits, aborts and checkpoints.

use std::time::{Duration, SystemTime};

use surgepage_format::Position;

use super::{InvalidField, Record, RecordType, manager, transaction};
use crate::bytes::Cursor;

/// The flag in `xl_info` that announces the word of sections.
const HAS_SECTIONS: u8 = 0x80;

const HAS_DATABASE: u32 = 0x1;
const HAS_SUBTRANSACTIONS: u32 = 0x2;
const HAS_DROPPED_RELATIONS: u32 = 0x4;
const HAS_INVALIDATIONS: u32 = 0x8;
const HAS_PREPARED_XID: u32 = 0x10;
const HAS_DROPPED_STATISTICS: u32 = 0x100;

const DATABASE_STATISTICS_KIND: u32 = 1;

/// PostgreSQL's times count from the start of 2000.
const EPOCH_OFFSET: Duration = Duration::from_secs(946_684_800);

/// The end of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionEnd {
    /// The transaction, or the prepared one that the record finishes.
    pub xid: u32,
    /// By the primary's clock. `recovery_target_time` compares this.
    pub time: SystemTime,
    /// Whether it has committed.
    pub is_commit: bool,
    /// The subtransactions that end with it.
    pub subtransactions: Vec<u32>,
    /// Whether it is a committed `DROP DATABASE`.
    pub drops_database: bool,
}

impl Record<'_> {
    /// Returns the redo start of a checkpoint, and a transaction id that was unassigned there.
    pub fn decode_checkpoint(&self) -> Option<(Position, u32)> {
        const NEXT_XID_OFFSET: usize = 24;
        if ![RecordType::SHUTDOWN_CHECKPOINT, RecordType::ONLINE_CHECKPOINT]
            .contains(&self.record_type)
        {
            return None;
        }
        let redo_start = Position(u64::from_le_bytes(*self.main_data.first_chunk()?));
        Some((
            redo_start,
            u32::from_le_bytes(*self.main_data.get(NEXT_XID_OFFSET..)?.first_chunk()?),
        ))
    }

    /// Decodes the record if it ends a transaction.
    pub fn decode_transaction_end(&self) -> Result<Option<TransactionEnd>, InvalidField> {
        use transaction::{ABORT, ABORT_PREPARED, COMMIT, COMMIT_PREPARED};
        let is_commit = match (self.record_type.manager, self.record_type.opcode) {
            (manager::TRANSACTION, COMMIT | COMMIT_PREPARED) => true,
            (manager::TRANSACTION, ABORT | ABORT_PREPARED) => false,
            _ => return Ok(None),
        };
        let mut cursor = Cursor(self.main_data);
        let time = take_time(&mut cursor)?;
        let sections = if self.info & HAS_SECTIONS != 0 { cursor.take_u32()? } else { 0 };
        if sections & HAS_DATABASE != 0 {
            cursor.take_bytes(8)?;
        }
        let mut take_list = |flag, item_bytes| match sections & flag {
            0 => Ok(&[][..]),
            _ => cursor.take_u32().and_then(|count| cursor.take_bytes(count as usize * item_bytes)),
        };
        let subtransactions = take_list(HAS_SUBTRANSACTIONS, 4)?.as_chunks().0;
        let subtransactions = subtransactions.iter().copied().map(u32::from_le_bytes).collect();
        take_list(HAS_DROPPED_RELATIONS, 12)?;
        let mut statistics = take_list(HAS_DROPPED_STATISTICS, 16)?.chunks(16);
        let drops_database = is_commit
            && statistics.any(|item| item.starts_with(&DATABASE_STATISTICS_KIND.to_le_bytes()));
        take_list(HAS_INVALIDATIONS, 16)?;
        let xid = if sections & HAS_PREPARED_XID != 0 { cursor.take_u32()? } else { self.xid };
        Ok(Some(TransactionEnd { xid, time, is_commit, subtransactions, drops_database }))
    }

    /// Returns the time of the record if it prepares a transaction.
    pub fn decode_prepare_time(&self) -> Option<SystemTime> {
        const TIME_OFFSET: usize = 16;
        (self.record_type == RecordType::PREPARE_TRANSACTION).then_some(())?;
        take_time(&mut Cursor(self.main_data.get(TIME_OFFSET..)?)).ok()
    }
}

fn take_time(cursor: &mut Cursor) -> Result<SystemTime, InvalidField> {
    let microseconds = i64::from(cursor.take_u32()?) | i64::from(cursor.take_u32()?) << 32;
    Ok(SystemTime::UNIX_EPOCH + EPOCH_OFFSET + Duration::from_micros(microseconds.max(0) as u64))
}

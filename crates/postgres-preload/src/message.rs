//! The protocol between PostgreSQL's processes and the agent, over a Unix socket.
//!
//! A connection carries one request at a time, except for read-ahead. Both ends come from one build,
//! so there is no version number. Integers are little-endian.

use crate::page_cache::{FillTicket, PageKey};
use crate::slru::SlruPath;

/// The library, relative to the data directory, because `LD_PRELOAD` cannot quote a path.
pub const LIBRARY_PATH: &str = "surgepage/library.so";

/// The agent's socket for all requests but page reads, in the data directory.
pub const SOCKET_NAME: &str = "agent.sock";

/// The agent's socket for page reads, in the data directory.
pub const PAGE_SOCKET_NAME: &str = "pages.sock";

/// The file with the first valid position in `pg_wal`. It exists only if the cluster lacks the start
/// of the segment in which recovery begins.
pub const WAL_START_PATH: &str = "surgepage/wal-start";

/// A file that exists if the node's snapshot is a stock server's. A page whose LSN is above the number
/// in it can come from that server's WAL.
pub const REPAIR_START_PATH: &str = "surgepage/repair-start";

/// A file that exists while a read node prepares to fence the primary.
pub const PENDING_PROMOTION_PATH: &str = "surgepage/pending-promotion";

/// A user file that exists from a restore or a branch until a primary has detached the subscriptions
/// from the source's slots.
pub const INHERITED_SUBSCRIPTIONS_PATH: &str = "surgepage_inherited_subscriptions";

/// A file whose modification time is when a primary stops accepting connections, if it exists.
pub const SERVING_DEADLINE_PATH: &str = "surgepage/serving-deadline";

/// The file to which the library appends a line for each file that PostgreSQL creates (`+PATH`),
/// replaces (`=PATH`), has extended (`#PATH PAGE_COUNT`) or is about to remove (`-PATH`), and for each
/// checkpoint that has removed the files of dropped relations (`@REDO_START`).
pub const FILE_JOURNAL_PATH: &str = "surgepage/file-journal";

/// A file in the directory of a database whose pages the cluster does not have.
pub const MISSING_DATABASE_MARKER: &str = "copied_without_wal";

/// What follows the name of such a database in an error.
pub const MISSING_DATABASE_REASON: &str = "is not in the cluster, because STRATEGY FILE_COPY or ALTER \
    DATABASE SET TABLESPACE copied it without WAL: on the streamed primary, copy it with STRATEGY \
    WAL_LOG and drop it, or import a new base backup";

/// The environment variable with the end of the WAL that the node replays before it opens.
pub const CATCH_UP_END_VARIABLE: &str = "SURGEPAGE_CATCH_UP_END";

/// The environment variable that lists retention or invalidation rules for a test to turn off.
pub const DISABLED_RULE_VARIABLE: &str = "SURGEPAGE_TEST_DISABLED_RULE";

/// The environment variable that names a file. While a test keeps it in the data directory, bulk
/// loads pause between logging a page and writing it. So do the load of a slot, the save of a file,
/// a restartpoint, and the extension of an init fork past two pages.
pub const PAUSE_FILE_VARIABLE: &str = "SURGEPAGE_TEST_PAUSE_FILE";

/// The environment variable that makes `postgres -C` check `pg_hba.conf` and certificates too.
pub const CHECK_FILES_VARIABLE: &str = "SURGEPAGE_CHECK_FILES";

/// The size of every request: its kind and seven fields, each a `u64`.
pub const REQUEST_BYTES: usize = 64;

/// A reply starts with a `u64` value. This value reports a failure, which the agent logs.
pub const FAILURE: u64 = u64::MAX;

/// This value reports that no page server has answered a read in time. A repetition can succeed.
pub const UNAVAILABLE: u64 = FAILURE - 1;

/// The reply to [`Request::SaveFiles`] if PostgreSQL would not start with a changed file.
pub const INVALID_CONFIGURATION: u64 = 1;

/// Consecutive pages of one fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRange {
    /// The first page.
    pub first_key: PageKey,
    /// How many pages there are.
    pub page_count: u32,
}

impl PageRange {
    /// Returns whether the ranges have a page in common.
    pub fn overlaps(self, other: Self) -> bool {
        let contains_start = |range: Self, Self { first_key: key, .. }| {
            PageKey { block: key.block, ..range.first_key } == key
                && key.block.wrapping_sub(range.first_key.block) < range.page_count
        };
        contains_start(self, other) || contains_start(other, self)
    }
}

/// How many [`Request::ReadAhead`] of one connection may be unanswered.
pub const MAX_PENDING_READ_AHEADS: usize = 32;

/// The phases of a server, in order. It can skip some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ServerPhase {
    /// It accepts no connections yet.
    #[default]
    Starting,
    /// It answers read-only queries.
    Standby,
    /// It is ending recovery.
    TakingOver,
    /// It accepts writes.
    Primary,
}

/// The file that `ALTER SYSTEM` replaces.
pub const AUTO_CONFIGURATION_PATH: &str = "postgresql.auto.conf";

/// How long a primary answers queries after it has begun a successful [`Request::ConfirmPrimary`].
pub const PRIMARY_LEASE: std::time::Duration = std::time::Duration::from_millis(50);

/// A change of a file that WAL does not cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileChange {
    /// A persistent replication slot was created, changed or dropped.
    Slot,
    /// `ALTER SYSTEM` has replaced its file.
    AlterSystem,
    /// Configuration files may have been edited.
    Edit,
}

/// A request to the agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Reads consecutive pages, which follow the reply's value. An absent page is zeros.
    ReadPages {
        /// The pages.
        range: PageRange,
        /// On a read node, the exact position. On a primary, any later one gives the same pages.
        position: u64,
    },
    /// Adds consecutive pages to the cache. Its connection carries no other kind of request.
    ReadAhead {
        /// The pages.
        range: PageRange,
        /// As in [`Request::ReadPages`].
        position: u64,
        /// A ticket from before `position` was determined.
        ticket: FillTicket,
    },
    /// Reports progress. A primary first flushes all WAL that it has inserted. The reply's value
    /// is the read nodes' oldest xmin with its epoch, or 0.
    Heartbeat {
        /// The end of the last record that recovery replayed.
        replayed: u64,
        /// The server's phase.
        phase: ServerPhase,
        /// Where recovery from the last checkpoint starts.
        redo_start: u64,
        /// The oldest position that recovery, a slot or `wal_keep_size` needs.
        retained_start: u64,
        /// No later read has an earlier position. After a WAL switch it is before `replayed`.
        read_position: u64,
        /// The server's `default_transaction_read_only`.
        is_read_only: bool,
    },
    /// Makes a change durable, if the node is the primary.
    SaveFiles {
        /// What has changed.
        change: FileChange,
    },
    /// Fails unless it is certain that no other primary had opened before the request.
    ConfirmPrimary,
    /// Restores an old segment in `pg_wal`, if the cluster still has it.
    FetchWalSegment {
        /// The start of the segment.
        start: u64,
    },
    /// Waits for an SLRU segment, or for a whole directory, that the start has left out.
    FetchSlruSegments(SlruPath),
    /// The reply's value is the end of a whole record, at or after every commit that is saved.
    GetSavedWalEnd,
    /// The reply's value is the position of the import or the restore that began the log.
    GetLogStart,
    /// A read node tells the primary whether it needs full-page images.
    ReportImageDemand {
        /// Whether it does.
        has_demand: bool,
    },
    /// On a primary, the reply's value is 1 if a read node needs them. It fails if that is unknown.
    GetImageDemand,
}

impl Request {
    /// Encodes the request.
    pub fn encode(self) -> [u8; REQUEST_BYTES] {
        let encode_read = |kind, position, PageRange { first_key, page_count }, ticket| {
            let [tablespace, database, relation] = first_key.relation.map(u64::from);
            let fork_and_block = u64::from(first_key.fork) << 32 | u64::from(first_key.block);
            [
                kind,
                position,
                tablespace,
                database,
                relation,
                fork_and_block,
                page_count.into(),
                ticket,
            ]
        };
        let fields = match self {
            Self::ReadPages { range, position } => encode_read(1, position, range, 0),
            Self::ReadAhead { range, position, ticket } => {
                encode_read(8, position, range, ticket.0)
            }
            Self::Heartbeat {
                replayed,
                phase,
                redo_start,
                retained_start,
                read_position,
                is_read_only,
            } => [
                3,
                replayed,
                phase as u64,
                redo_start,
                retained_start,
                read_position,
                is_read_only.into(),
                0,
            ],
            Self::SaveFiles { change } => [4, change as u64, 0, 0, 0, 0, 0, 0],
            Self::FetchWalSegment { start } => [5, start, 0, 0, 0, 0, 0, 0],
            Self::GetSavedWalEnd => [20, 0, 0, 0, 0, 0, 0, 0],
            Self::GetLogStart => [21, 0, 0, 0, 0, 0, 0, 0],
            Self::ReportImageDemand { has_demand } => [22, has_demand.into(), 0, 0, 0, 0, 0, 0],
            Self::GetImageDemand => [23, 0, 0, 0, 0, 0, 0, 0],
            Self::ConfirmPrimary => [6, 0, 0, 0, 0, 0, 0, 0],
            Self::FetchSlruSegments(SlruPath { directory_index, segment }) => {
                [7, directory_index as u64, segment.map_or(u64::MAX, u64::from), 0, 0, 0, 0, 0]
            }
        };
        *fields.map(u64::to_le_bytes).as_flattened().as_array().expect("there are eight fields")
    }

    /// Decodes a request, or returns `None` if `bytes` is not one.
    pub fn decode(bytes: &[u8; REQUEST_BYTES]) -> Option<Self> {
        match std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index])) {
            [
                kind @ (1 | 8),
                position,
                tablespace,
                database,
                relation,
                fork_and_block,
                count,
                ticket,
            ] => {
                let relation = [tablespace, database, relation].map(|field| field as u32);
                let (fork, block) = ((fork_and_block >> 32) as u32, fork_and_block as u32);
                let range = PageRange {
                    first_key: PageKey { relation, fork, block },
                    page_count: count as u32,
                };
                Some(match kind {
                    1 => Self::ReadPages { range, position },
                    _ => Self::ReadAhead { range, position, ticket: FillTicket(ticket) },
                })
            }
            [3, replayed, phase, redo_start, retained_start, read_position, is_read_only, _] => {
                use ServerPhase::{Primary, Standby, Starting, TakingOver};
                let phase = *[Starting, Standby, TakingOver, Primary].get(phase as usize)?;
                Some(Self::Heartbeat {
                    replayed,
                    phase,
                    redo_start,
                    retained_start,
                    read_position,
                    is_read_only: is_read_only != 0,
                })
            }
            [4, change, ..] => {
                let changes = [FileChange::Slot, FileChange::AlterSystem, FileChange::Edit];
                Some(Self::SaveFiles { change: *changes.get(change as usize)? })
            }
            [5, start, ..] => Some(Self::FetchWalSegment { start }),
            [20, ..] => Some(Self::GetSavedWalEnd),
            [21, ..] => Some(Self::GetLogStart),
            [22, has_demand, ..] => Some(Self::ReportImageDemand { has_demand: has_demand != 0 }),
            [23, ..] => Some(Self::GetImageDemand),
            [6, ..] => Some(Self::ConfirmPrimary),
            [7, directory_index, segment, ..] => Some(Self::FetchSlruSegments(SlruPath {
                directory_index: directory_index as usize,
                segment: segment.try_into().ok(),
            })),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_survive_encoding() {
        let first_key = PageKey { relation: [7, 8, u32::MAX], fork: 2, block: u32::MAX - 1 };
        let range = PageRange { first_key, page_count: 1 };
        for request in [
            Request::ReadPages { range, position: 3 },
            Request::ReadAhead { range, position: 3, ticket: FillTicket(u64::MAX) },
            Request::SaveFiles { change: FileChange::AlterSystem },
            Request::ConfirmPrimary,
            Request::GetSavedWalEnd,
            Request::GetLogStart,
            Request::ReportImageDemand { has_demand: true },
            Request::GetImageDemand,
            Request::Heartbeat {
                replayed: 6,
                phase: ServerPhase::TakingOver,
                redo_start: 7,
                retained_start: 8,
                read_position: 9,
                is_read_only: true,
            },
            Request::FetchWalSegment { start: 9 },
            Request::FetchSlruSegments(SlruPath { directory_index: 1, segment: Some(0) }),
            Request::FetchSlruSegments(SlruPath { directory_index: 2, segment: None }),
        ] {
            assert_eq!(Request::decode(&request.encode()), Some(request));
        }
        assert_eq!(Request::decode(&[0xff; REQUEST_BYTES]), None);
    }
}

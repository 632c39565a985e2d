//! The changes to the catalog other than a new record. The journal stores them in the postcard
//! encoding, so the order of variants and fields is part of the file format.

use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::ShardId;

use super::{Ordinal, RangeDrop, ShardState, Version};
use crate::location::{Content, Run};

/// A `file` is the number of a `FileId`, whose own encoding is text.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    /// Makes the stripe's pages absent at every position.
    ResetStripe {
        stripe_index: u32,
        first_page: [u8; PageId::ENCODED_BYTES],
    },
    ChangePage(Ordinal, PageChange),
    SetShardState {
        shard: ShardId,
        state: ShardState,
    },
    SetFileSize {
        file: u128,
        position: Position,
        change: SizeChange,
    },
    RemoveFileSizes {
        file: u128,
        first: Position,
        last: Position,
    },
    StartTruncation {
        file: u128,
        position: Position,
        block_count: u32,
    },
    FinishTruncation {
        file: u128,
        position: Position,
    },
    /// Records journal compaction's progress, and changes nothing.
    MarkSweep(SweepPoint),
    /// Format versions 2 and 3 wrote this for a [`Self::StartRangeTruncation`] that keeps no block.
    StartRangeDrop(RangeDrop),
    FinishRangeDrop(RangeDrop),
    /// Journals a long history in parts, ahead of its stripe's snapshot. Only recovery applies it.
    StageHistory(Ordinal, HistoryPart),
    /// A range drop, and the blocks that it keeps in each file.
    StartRangeTruncation(RangeDrop, u32),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum HistoryPart {
    /// Discards the page's earlier parts.
    Start,
    Version(Version),
    Run(Run),
    /// Follows [`PageChange::Restore`], and stands for the page's parts since their start.
    End,
}

/// The next item of journal compaction's cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SweepItem {
    Shard(u32),
    Truncation { file: u128, position: Position },
    FileSize { file: u128, position: Position },
    Stripe(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SweepPoint {
    pub cycle: u64,
    pub item: SweepItem,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum PageChange {
    /// Adds the latest version. No record that stays pending precedes `oldest_pending`.
    AddVersion {
        version: Version,
        oldest_pending: Position,
        replaces_latest: bool,
    },
    /// Adds the newest run, in place of the runs that end at or after `start`.
    AddRun {
        run: Run,
        start: Position,
    },
    /// Replaces the versions and the records up to the version's position.
    ReplaceHistory(Version),
    /// Inserts an older version, before the first one that does not precede it.
    PrependVersion(Version),
    /// Inserts a run in the same way.
    PrependRun(Run),
    /// Follows a stripe's snapshot for each active page, and precedes its older versions and runs.
    Restore {
        latest: Position,
        oldest_pending: Position,
        newest: Position,
        cost_nanos: u64,
    },
    RestoreVersion(Version),
    RestoreRun(Run),
    /// Like [`Self::ReplaceHistory`], but keeps the versions before `start` and the runs up to it.
    ReplaceHistoryFrom {
        start: Position,
        version: Version,
    },
    /// Removes the older versions in `start..end`, and the runs that end after `start` and up to `end`.
    RemoveInterval {
        start: Position,
        end: Position,
    },
    /// Replaces the checksum of the page's image in the same slot.
    SetChecksum(Content),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SizeChange {
    pub block_count: u64,
    /// Set on every change at which the size falls.
    pub is_shrinking: bool,
}

//! The metadata of format version 1, in the postcard encoding.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use crate::catalog::Ordinal;
use crate::{ShardState, location};

/// An offset in a journal's address space. No record has the address 0.
pub(super) type Address = u64;

/// The first address of the history file, far above those of the journal.
pub(super) const HISTORY_START: Address = 1 << 62;

#[derive(Deserialize)]
pub(super) struct Manifest {
    pub sequence: u64,
    pub shard_count: u32,
    pub segment_bytes: u64,
    pub received: Position,
    pub applied: Position,
    pub horizon: Position,
    /// The start and the end of each journal.
    pub journal: [Address; 2],
    pub history: [Address; 2],
    /// Generation 0 is the empty catalog, which is not stored.
    pub checkpoint_generation: u64,
    pub checkpoint_bytes: usize,
    /// The journal's end when the checkpoint began.
    pub replay_start: Address,
}

#[derive(Deserialize)]
pub(super) struct SegmentTable {
    pub start: Address,
    /// Each segment's index in the file, and a position.
    pub segments: Vec<(u32, Position)>,
}

/// A file's size after each change, and the positions at which it falls.
pub(super) type SizeHistory = (BTreeMap<Position, u64>, BTreeSet<Position>);

#[derive(Deserialize)]
pub(super) struct CheckpointHeader {
    pub shard_states: Vec<ShardState>,
    pub file_sizes: BTreeMap<FileId, SizeHistory>,
    /// The journal and the history file.
    pub segment_tables: [SegmentTable; 2],
}

#[derive(Default, Deserialize)]
pub(super) struct Stripe {
    /// The stripe includes the journal's entries before this address.
    pub journal_end: Address,
    pub first_page: [u8; PageId::ENCODED_BYTES],
    pub pages: [PageState; STRIPE_PAGES as usize],
}

#[derive(Deserialize)]
pub(super) enum PageState {
    Settled(Content),
    Active(Box<ActivePage>),
}

impl Default for PageState {
    fn default() -> Self {
        Self::Settled(Content::Absent)
    }
}

impl PageState {
    pub fn activate(&mut self) -> &mut ActivePage {
        if let Self::Settled(content) = *self {
            let latest = Version { content, ..Version::default() };
            *self = Self::Active(Box::new(ActivePage { latest, ..ActivePage::default() }));
        }
        let Self::Active(page) = self else { unreachable!("the page was activated") };
        page
    }
}

#[derive(Clone, Copy, Default, Deserialize)]
pub(super) enum Content {
    #[default]
    Absent,
    Stored {
        slot: u32,
        checksum: u32,
    },
    RedoFailed,
    Damaged,
}

impl From<Content> for location::Content {
    fn from(content: Content) -> Self {
        match content {
            Content::Absent => Self::ABSENT,
            Content::Stored { slot, checksum } => {
                Self { address: crate::location::ImageAddress::from_slot(slot), checksum }
            }
            Content::RedoFailed => Self::REDO_FAILED,
            Content::Damaged => Self::DAMAGED,
        }
    }
}

/// A state of a page includes the records up to both fields.
#[derive(Clone, Copy, Default, Deserialize)]
pub(super) struct Stamp {
    pub position: Position,
    pub last_record: Address,
}

/// The copies in the history file of the records before a version.
#[derive(Clone, Copy, Default, Deserialize)]
pub(super) struct RecordGroup {
    pub last_record: Address,
    _span_bytes: u32,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub(super) struct Version {
    pub stamp: Stamp,
    pub content: Content,
    pub group: RecordGroup,
}

#[derive(Default, Deserialize)]
pub(super) struct Pending {
    pub record_count: u64,
    _cost_nanos: u64,
    _oldest: Position,
}

#[derive(Default, Deserialize)]
pub(super) struct ActivePage {
    /// The page's newest record or version.
    pub head: Stamp,
    pub pending: Pending,
    pub latest: Version,
    pub older_versions: Vec<Version>,
}

#[derive(Deserialize)]
pub(super) enum Update {
    ResetStripe { stripe_index: u32, first_page: PageId },
    AddVersion { ordinal: Ordinal, version: Version, pending: Pending, replaces_history: bool },
    SetFileSize { file: FileId, position: Position, block_count: u64 },
    SetShardState { shard: ShardId, state: ShardState },
    PrependVersion { ordinal: Ordinal, version: Version, group: RecordGroup },
    RaiseFileSize { file: FileId, start: Position, end: Position, block_count: u64 },
}

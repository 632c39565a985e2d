//! The effects that a worker asks its caller for, and the replies to them.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::rc::Rc;

use surgepage_controller::transfer::EndLoad;
use surgepage_format::{Page, PageId, Position};
use surgepage_protocol::control::log::{ReplicaStatus, Subscribe};
use surgepage_protocol::control::page_server::{ListPages, PageList};
use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{Epoch, ReplicaId, ServiceError, WorkerId};

/// An effect that the caller performs.
#[derive(Debug)]
pub enum Output {
    /// A command for a log source. Its outcome goes to [`crate::Worker::handle_log_event`].
    Log(SourceId, LogCommand),
    /// A request that needs exactly one [`crate::Worker::handle_call_result`].
    Call(CallId, Call),
    /// The result of [`Call::StartReconstruction`] is no longer needed.
    EndReconstruction,
    /// The result of [`crate::Worker::start_snapshot_read`].
    SnapshotPages(Result<SnapshotPages, ServiceError>),
}

/// Identifies one connection to a log replica. It is not reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourceId(pub u64);

/// Identifies one subscription. It is not reused, and is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubscriptionId(pub u64);

/// What to do with a log source.
#[derive(Clone, Debug)]
pub enum LogCommand {
    /// Opens it, or fails after a timeout.
    Connect(ReplicaId),
    /// Starts a subscription, which replaces the source's previous one.
    Subscribe(SubscriptionId, Subscribe),
    /// Ends its subscription.
    Unsubscribe,
    /// Closes it.
    Disconnect,
}

/// Identifies a [`Call`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub u64);

/// A request to another node, the archive or the data directory. The caller applies timeouts.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's description names its fields")]
pub enum Call {
    /// Sends a report to the log leader, for [`CallReply::Progress`].
    ReportProgress(ReportProgress),
    /// Durably replaces the worker's lineage file, for [`CallReply::Done`].
    SaveLineage(Lineage),
    /// Asks for [`CallReply::LeaderStatus`], with a saved position that a quorum has confirmed.
    GetLeaderStatus,
    /// Sends `request` to `peer`, for [`CallReply::PageList`].
    ListPages { peer: WorkerId, request: ListPages },
    /// Asks `peer` for the intervals `ids` in log `epoch`, for [`CallReply::Intervals`].
    CopyIntervals { peer: WorkerId, ids: Vec<IntervalId>, epoch: Epoch },
    /// Asks a worker for its [`CallReply::PeerLoad`].
    GetPeerLoad(WorkerId),
    /// Asks for the positions of this cluster's log that a load from the archive can start at, for
    /// [`CallReply::ArchiveRange`].
    FindArchiveRange,
    /// Like [`Self::FindArchiveRange`], but fails unless every shard can be read in that range.
    FindRestorableRange,
    /// Reads every page of `shard` from `peer`, for [`CallReply::Done`] if all are intact.
    VerifyPeerShard { peer: WorkerId, shard: ShardId },
    /// Reads every page of the shards at the end of the archive, for [`CallReply::Done`].
    CheckArchiveRestorable(ShardSet),
    /// Deletes the directory of a corrupt store if it exists, for [`CallReply::Done`].
    DeleteCorruptStore(PathBuf),
    /// Waits until the archive holds `range`, and reconstructs that history of `shards`, for
    /// [`CallReply::Done`].
    StartReconstruction { shards: ShardSet, range: RangeInclusive<Position> },
    /// Reads the reconstructed `shard` from `first_page`, for [`CallReply::Histories`]. With `end`,
    /// it reads only that page, up to there. A page may have only its newest intervals.
    ReadHistories { shard: ShardId, first_page: PageId, end: Option<Position> },
    /// Reconstructs the history of `page_ids` in log `epoch`, for [`CallReply::ReconstructedPages`].
    /// With `may_extend`, it extends `range` to a later received position of the worker. A page may
    /// have only its newest intervals.
    ReconstructPages {
        page_ids: Vec<PageId>,
        range: RangeInclusive<Position>,
        epoch: Epoch,
        may_extend: bool,
    },
}

/// Defines [`CallReply`], and the conversion to each variant's value.
macro_rules! define_replies {
    ($($variant:ident($value:ty)),* $(,)?) => {
        /// The result of a successful [`Call`].
        #[derive(Clone, Debug)]
        #[allow(missing_docs, reason = "each call names its reply")]
        pub enum CallReply {
            $($variant($value)),*
        }

        $(impl ReplyValue for $value {
            fn from_reply(reply: CallReply) -> Self {
                match reply {
                    CallReply::$variant(value) => value,
                    other => panic!("expected a {} reply, but got {other:?}", stringify!($variant)),
                }
            }
        })*
    };
}

define_replies! {
    Done(()),
    Progress(ProgressReply),
    LeaderStatus(Box<ReplicaStatus>),
    PageList(PageList),
    Intervals(Vec<Result<PageInterval, ServiceError>>),
    PeerLoad(EndLoad),
    ArchiveRange(RangeInclusive<Position>),
    Histories(PageHistories),
    ReconstructedPages(ReconstructedPages),
}

pub(crate) trait ReplyValue {
    fn from_reply(reply: CallReply) -> Self;
}

/// Why a [`Call`] failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct CallError(pub String);

/// Names the interval of a page that ends at a position.
#[derive(Clone, Copy, Debug)]
pub struct IntervalId {
    /// The page.
    pub page_id: PageId,
    /// The interval's last position.
    pub end: Position,
}

/// One part of a reconstructed shard.
#[derive(Clone, Debug, Default)]
pub struct PageHistories {
    /// Each page with its intervals, oldest first.
    pub pages: Vec<(PageId, Vec<PageInterval>)>,
    /// The first page of the next part, if there is one.
    pub next_page: Option<PageId>,
}

/// Those of the requested pages that the archive provides.
#[derive(Clone, Debug, Default)]
pub struct ReconstructedPages {
    /// The position at which their histories end.
    pub end: Position,
    /// Each page with its intervals, oldest first.
    pub pages: Vec<(PageId, Vec<PageInterval>)>,
}

/// Stored pages for a snapshot.
#[derive(Debug)]
pub struct SnapshotPages {
    /// The position at which they were read.
    pub position: Position,
    /// The requested pages that exist there, in id order. A page whose redo failed has no image.
    pub pages: Vec<(PageId, Option<Box<Page>>)>,
}

/// What decides when a snapshot reads its next pages.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotPace {
    /// The worker's received position.
    pub received: Position,
    /// Whether replay is keeping up, so that a snapshot may share the disk and the core.
    pub can_run: bool,
    /// Whether the log takes so much of the core that a snapshot should wait until it is overdue.
    pub is_in_burst: bool,
    /// Whether `pause-snapshots` is in force. `can_run` is then false.
    pub is_paused_by_override: bool,
    /// The pause for each page that keeps a snapshot within its share of the core.
    pub pause_per_page: std::time::Duration,
}

type ResultSlot = Rc<Cell<Option<Result<CallReply, CallError>>>>;

/// A call whose reply has the type `T`. Dropping it discards the reply.
pub(crate) struct PendingCall<T>(ResultSlot, PhantomData<T>);

impl<T: ReplyValue> PendingCall<T> {
    pub fn take_result(&self) -> Option<Result<T, CallError>> {
        Some(self.0.take()?.map(T::from_reply))
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    outputs: VecDeque<Output>,
    calls: BTreeMap<CallId, ResultSlot>,
    last_id: u64,
}

impl Outbox {
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    #[inline]
    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn start_call<T: ReplyValue>(&mut self, call: Call) -> PendingCall<T> {
        let id = CallId(self.allocate_id());
        self.push_output(Output::Call(id, call));
        PendingCall(self.calls.entry(id).or_default().clone(), PhantomData)
    }

    pub fn finish_call(&mut self, id: CallId, result: Result<CallReply, CallError>) {
        self.calls.remove(&id).expect("a call has one result").set(Some(result));
    }
}

//! Control requests of conditional fences and of the election of a primary. The leader answers.
//!
//! Compute nodes report to the leader, which keeps the reports in memory and nominates a successor
//! for a silent primary. Only the fence is replicated, and only it decides who may write.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::define_method;
use super::progress::FullWorker;
use crate::{ServiceError, WriterId};

/// How often a candidate or the holder of a session reports.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The lowest [`Candidacy::failover_after`].
pub const MIN_FAILOVER_AFTER: Duration = Duration::from_millis(500);
/// A candidate restarts its database after a hang of this long, or of its `failover_after` if that
/// is longer. No other node may be able to replace it.
pub const MAX_HANG_DURATION: Duration = Duration::from_secs(30);
/// For at least this long, only a primary's successor must have had answers of page servers. It is
/// longer than their reports can differ in an outage of all page servers.
pub const MIN_STORAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest text in a [`NodeReport`].
pub const MAX_TEXT_BYTES: usize = 512;
/// The longest [`SetHotPages::value`].
pub const MAX_HOT_PAGES_BYTES: usize = 1 << 20;

/// Asks for the last fence that was committed before the request, or a later one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLastFence {}
define_method!(GetLastFence, "get_last_fence", Reader, Fence);

/// The newest exclusive session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// Its id, or 0 if the log has had none.
    pub writer: WriterId,
    /// Whether it is still open.
    pub is_open: bool,
    /// The newest session of any kind. A leader of release 0.3.0 omits it.
    #[serde(default)]
    pub last_writer: WriterId,
}

impl Fence {
    /// Returns whether the exclusive session `writer` has ended. An outdated fence never says so
    /// wrongly.
    pub fn has_ended(self, writer: WriterId) -> bool {
        self.writer > writer || (self.writer == writer && !self.is_open)
    }
}

/// What must hold when an exclusive session opens. Otherwise the request fails as fenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceCondition {
    /// The newest exclusive session is this one.
    pub replaced_writer: WriterId,
    /// The leader still nominates the node with this [`NodeReport::id`].
    pub nominee: Option<u64>,
    /// The log ends no later than this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_log_end: Option<Position>,
    /// No session of any kind has opened after this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_writer: Option<WriterId>,
    /// The request opens no session. It shows that the nominee of a switchover has passed its
    /// checks, so that the primary may shut down.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_dry_run: bool,
}

impl FenceCondition {
    /// Creates the condition of a takeover without an election.
    pub fn new(replaced_writer: WriterId) -> Self {
        Self {
            replaced_writer,
            nominee: None,
            max_log_end: None,
            last_writer: None,
            is_dry_run: false,
        }
    }
}

/// What a compute node does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// It runs no database until it gets a [`Directive`].
    #[default]
    Waiting,
    /// Its database accepts no connections yet.
    Starting,
    /// It follows the log.
    ReadNode,
    /// It stays at one position.
    FixedPosition,
    /// It has fenced the previous primary, and accepts no writes yet.
    TakingOver,
    /// It accepts writes.
    Primary,
    /// It is shutting down.
    Stopping,
    /// Its reports have stopped. Only the leader assigns this role.
    Unreachable,
}

impl NodeRole {
    /// Returns the name that commands print.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Starting => "starting",
            Self::ReadNode => "read node",
            Self::FixedPosition => "fixed-LSN node",
            Self::TakingOver => "taking over",
            Self::Primary => "primary",
            Self::Stopping => "stopping",
            Self::Unreachable => "unreachable",
        }
    }
}

/// What a compute node states about itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeState {
    /// The name by which an operator chooses it.
    pub name: String,
    /// Where its clients connect.
    pub address: String,
    /// What it does.
    pub role: NodeRole,
    /// The end of the log that it has replayed or written.
    pub position: Position,
    /// For how long its database has not answered, although the node runs.
    pub hang_duration: Duration,
    /// For how long no page server has answered it. A node at a fixed position does not measure it.
    pub storage_silence: Duration,
    /// For how long page servers had answered it without a gap, before that silence.
    pub storage_uptime: Duration,
    /// The same for a copy of every shard. Only a candidate or the holder of a session measures it.
    pub shard_reachability: Reachability,
    /// The exclusive session that it holds.
    pub writer: Option<WriterId>,
    /// Present if it takes part in elections.
    pub candidacy: Option<Candidacy>,
    /// Whether it obeys [`NodeReply::requests_shutdown`], which release 0.3.0 does not.
    pub accepts_shutdown_request: bool,
}

impl NodeState {
    /// Returns how it reaches any page server, and how it reaches every shard.
    pub fn list_reachabilities(&self) -> [Reachability; 2] {
        let storage = Reachability { silence: self.storage_silence, uptime: self.storage_uptime };
        [storage, self.shard_reachability]
    }
}

/// The results of a node's periodic probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reachability {
    /// The time since its last success.
    pub silence: Duration,
    /// For how long it had succeeded without a gap, before that silence.
    pub uptime: Duration,
}

/// A node's terms in an election.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Candidacy {
    /// The highest is nominated first, and 0 never.
    pub priority: u32,
    /// The silence after which it replaces a primary, or may be replaced as the primary.
    pub failover_after: Duration,
    /// Why it cannot take over at present.
    pub failure: Option<String>,
}

/// States that the holder of a session has stopped its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resignation {
    /// The session's id.
    pub writer: WriterId,
    /// Whether the database has crashed by itself, as a query can make it.
    pub has_crashed: bool,
}

/// The periodic report of a node that may hold a session or become the primary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// A random number that tells its process from any other. No reply to another node has it.
    pub id: u64,
    /// Its state.
    pub state: NodeState,
    /// The last session that it has given up.
    pub resignation: Option<Resignation>,
}
define_method!(NodeReport, "report_node", Writer, NodeReply);

impl NodeReport {
    /// Fails if a text is too long or is not one line.
    pub fn validate(&self) -> Result<(), ServiceError> {
        let NodeState { name, address, candidacy, .. } = &self.state;
        let failure = candidacy.as_ref().and_then(|candidacy| candidacy.failure.as_ref());
        let is_valid =
            |text: &String| text.len() <= MAX_TEXT_BYTES && !text.contains(char::is_control);
        if [name, address].into_iter().chain(failure).all(is_valid) {
            return Ok(());
        }
        Err(ServiceError::invalid(format!(
            "a node's name, address and failure must have at most {MAX_TEXT_BYTES} bytes and no \
             control characters"
        )))
    }
}

/// The report of any other node. It has no effect on an election.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadNodeReport {
    /// As in [`NodeReport`].
    pub id: u64,
    /// Its state, of which `writer` and `candidacy` are ignored.
    pub state: NodeState,
}
define_method!(ReadNodeReport, "report_read_node", Reader, NodeReply);

impl From<ReadNodeReport> for NodeReport {
    fn from(ReadNodeReport { id, state }: ReadNodeReport) -> Self {
        Self { id, state: NodeState { writer: None, candidacy: None, ..state }, resignation: None }
    }
}

/// The reply to a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReply {
    /// The last committed fence that this leader knows.
    pub fence: Fence,
    /// The end of the saved log.
    pub saved: Position,
    /// What a candidate does next.
    pub directive: Directive,
    /// Whether any node could replace the primary.
    pub has_successor: bool,
    /// Whether the reporting node would be the first to.
    pub is_successor: bool,
    /// While there is one, the primary extends no table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub full_worker: Option<FullWorker>,
    /// Whether the holder of `fence` must shut down cleanly, for a switchover.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requests_shutdown: bool,
}

/// What a candidate does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Directive {
    /// Start nothing, since there is no primary and no nominee yet.
    Wait,
    /// Keep the present role, or start as a read node.
    Follow,
    /// Become the primary.
    TakeOver(FenceCondition),
}

/// Asks for the compute nodes that have reported recently, by name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListNodes {}
define_method!(ListNodes, "list_nodes", Reader, NodeList);

/// The reply to [`ListNodes`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeList {
    /// The nodes.
    pub nodes: Vec<NodeEntry>,
    /// Whether the leader has led for so long that every running node has reported to it.
    pub is_complete: bool,
}

/// A compute node, as the leader knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its last report.
    pub state: NodeState,
    /// How far its position was behind the end of the log at that report.
    pub lag_bytes: u64,
    /// Whether it would be the first to replace the primary.
    pub is_successor: bool,
    /// When that report arrived, in the leader's own clock. A leader of release 0.3.0 omits it.
    #[serde(default)]
    pub report_time: Duration,
    /// The time since then.
    #[serde(default)]
    pub report_age: Duration,
}

/// Nominates a read node although the primary is healthy, and lets the primary shut down once that
/// node is ready. The caller repeats the request until the takeover, because the nomination expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Switchover {
    /// The node's name or address.
    pub name: String,
    /// The request has no effect unless this is the newest exclusive session.
    pub replaced_writer: WriterId,
}
define_method!(Switchover, "switchover", Writer, ());

/// Gives the leader a description of the pages that the primary uses. It is not replicated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetHotPages {
    /// The primary's session.
    pub writer: WriterId,
    /// The description, which the leader does not interpret.
    pub value: String,
}
define_method!(SetHotPages, "set_hot_pages", Writer, ());

/// Asks for the last [`SetHotPages::value`] of the leader's term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetHotPages {}
define_method!(GetHotPages, "get_hot_pages", Writer, Option<String>);

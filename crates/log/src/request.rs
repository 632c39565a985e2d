//! The requests that only the leader answers, and their replies.

use serde::Serialize;
use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::control::clients::{ClientEntry, LimitClient, ReadAllowance, ReportClient};
use surgepage_protocol::control::discovery::{MoveReplica, MovedReplica};
use surgepage_protocol::control::failover::{
    Fence, NodeList, NodeReply, NodeReport, SetHotPages, Switchover,
};
use surgepage_protocol::control::holders::{
    CancelOpenWriter, LeaseEntry, RenewWriter, RevokeLease, RevokeWriter, WithHolder, WriterEntry,
};
use surgepage_protocol::control::log::{
    AcquireLease, AnnounceBatch, CloseWriter, ConfirmAppend, DeclareLogTail, OpenWriter,
    OpenedWriter, ReleaseLease, SavedPosition,
};
use surgepage_protocol::control::metadata::{MetadataRecord, SetMetadata};
use surgepage_protocol::control::overrides::ChangeOverrides;
use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};
use surgepage_protocol::message::{Append, Appended};
use surgepage_protocol::{LeaseId, ServiceError};

use crate::EncodedShardMap;

/// The caller's name for a request. Every request gets exactly one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestToken(pub u64);

/// A request to the leader.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the protocol documents each request")]
pub enum Request {
    Append(Append),
    AnnounceBatch(AnnounceBatch),
    ConfirmAppend(ConfirmAppend),
    DeclareLogTail(DeclareLogTail),
    OpenWriter(WithHolder<OpenWriter>),
    CancelOpenWriter(CancelOpenWriter),
    RenewWriter(RenewWriter),
    RevokeWriter(RevokeWriter),
    ListWriters,
    CloseWriter(CloseWriter),
    GetSavedPosition,
    AcquireLease(WithHolder<AcquireLease>),
    RevokeLease(RevokeLease),
    ListLeases,
    ReleaseLease(ReleaseLease),
    ChangeOverrides(ChangeOverrides),
    GetMinimumLeaseTag,
    ReportClient(Box<ReportClient>),
    LimitClient(LimitClient),
    ListClients,
    MoveReplica(MoveReplica),
    SetMetadata(SetMetadata),
    GetMetadata,
    GetLastFence,
    Failover(FailoverRequest),
    ReportProgress(ReportProgress),
    /// Replaces the shard map, if the new version is exactly one more than the current one.
    ReplaceShardMap(EncodedShardMap),
    /// Runs `request`, unless `subject` has changed after `version`.
    Change {
        subject: ChangeSubject,
        version: Option<ChangeVersion>,
        request: Box<Request>,
    },
}

/// A request about the compute nodes. It changes no replicated state.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the protocol documents each request")]
pub enum FailoverRequest {
    Report(Box<NodeReport>),
    ListNodes,
    Switchover(Switchover),
    SetHotPages(SetHotPages),
    GetHotPages,
}

impl From<FailoverRequest> for Request {
    fn from(request: FailoverRequest) -> Self {
        Self::Failover(request)
    }
}

/// State for which a later request replaces the effect of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the names are those of the operator's commands")]
pub enum ChangeSubject {
    Lease(LeaseId),
    Overrides,
    ClientLimits,
    Servers,
}

impl Request {
    /// Makes the request a [`Self::Change`], if it has a subject.
    pub fn with_change_version(self, version: Option<ChangeVersion>) -> Self {
        let subject = match self {
            Self::AcquireLease(WithHolder {
                request: AcquireLease { lease: Some(lease), .. },
                ..
            })
            | Self::ReleaseLease(ReleaseLease { lease }) => ChangeSubject::Lease(lease),
            Self::ChangeOverrides(_) => ChangeSubject::Overrides,
            Self::LimitClient(_) => ChangeSubject::ClientLimits,
            _ => return self,
        };
        Self::Change { subject, version, request: self.into() }
    }
}

/// The result of a successful [`Request`]. It serializes as the protocol's response.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the protocol documents each response")]
pub enum Response {
    Appended(Appended),
    OpenedWriter(OpenedWriter),
    SavedPosition(SavedPosition),
    Writers(Vec<WriterEntry>),
    Lease(LeaseId),
    Leases(Vec<LeaseEntry>),
    LeaseTag(Option<u64>),
    Progress(ProgressReply),
    ReadAllowance(ReadAllowance),
    Clients(Vec<ClientEntry>),
    Metadata(Option<Box<MetadataRecord>>),
    MovedReplica(MovedReplica),
    Fence(Fence),
    NodeReply(NodeReply),
    Nodes(NodeList),
    HotPages(Option<String>),
    Done,
}

/// The outcome of a [`Request`].
pub type Reply = Result<Response, ServiceError>;

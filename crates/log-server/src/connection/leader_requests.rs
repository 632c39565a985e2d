//! The control requests that only the leader answers.

use surgepage_log::{FailoverRequest, Request};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::clients::{LimitClient, ListClients, ReportClient};
use surgepage_protocol::control::discovery::MoveReplica;
use surgepage_protocol::control::failover::{
    GetHotPages, GetLastFence, ListNodes, NodeReport, ReadNodeReport, SetHotPages, Switchover,
};
use surgepage_protocol::control::holders::{
    CancelOpenWriter, ListLeases, ListWriters, RenewWriter, RevokeLease, RevokeWriter,
};
use surgepage_protocol::control::log::{
    AcquireLease, AnnounceBatch, CloseWriter, ConfirmAppend, DeclareLogTail, GetMinimumLeaseTag,
    GetSavedPosition, OpenWriter, ReleaseLease,
};
use surgepage_protocol::control::metadata::{GetMetadata, SetMetadata};
use surgepage_protocol::control::overrides::ChangeOverrides;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::control::{ControlCall, ControlRequest};

/// Returns `None` if `call` is not one of the requests that only the leader answers.
pub(super) fn parse_leader_request(call: &ControlCall) -> Result<Option<Request>, ServiceError> {
    Ok(Some(match call.method.as_str() {
        ReportProgress::METHOD => Request::ReportProgress(call.parse_params()?),
        GetSavedPosition::METHOD => Request::GetSavedPosition,
        AnnounceBatch::METHOD => Request::AnnounceBatch(call.parse_params()?),
        ConfirmAppend::METHOD => Request::ConfirmAppend(call.parse_params()?),
        DeclareLogTail::METHOD => Request::DeclareLogTail(call.parse_params()?),
        OpenWriter::METHOD => Request::OpenWriter(call.parse_params()?),
        CloseWriter::METHOD => Request::CloseWriter(call.parse_params()?),
        CancelOpenWriter::METHOD => Request::CancelOpenWriter(call.parse_params()?),
        RenewWriter::METHOD => Request::RenewWriter(call.parse_params()?),
        RevokeWriter::METHOD => Request::RevokeWriter(call.parse_params()?),
        RevokeLease::METHOD => Request::RevokeLease(call.parse_params()?),
        ListWriters::METHOD => Request::ListWriters,
        ReportClient::METHOD => Request::ReportClient(Box::new(call.parse_params()?)),
        LimitClient::METHOD => Request::LimitClient(call.parse_params()?),
        MoveReplica::METHOD => Request::MoveReplica(call.parse_params()?),
        ListClients::METHOD => Request::ListClients,
        SetMetadata::METHOD => Request::SetMetadata(call.parse_params()?),
        GetMetadata::METHOD => Request::GetMetadata,
        GetLastFence::METHOD => Request::GetLastFence,
        NodeReport::METHOD => {
            FailoverRequest::Report(call.parse_params::<NodeReport>()?.into()).into()
        }
        ReadNodeReport::METHOD => {
            FailoverRequest::Report(Box::new(call.parse_params::<ReadNodeReport>()?.into())).into()
        }
        ListNodes::METHOD => FailoverRequest::ListNodes.into(),
        Switchover::METHOD => FailoverRequest::Switchover(call.parse_params()?).into(),
        SetHotPages::METHOD => FailoverRequest::SetHotPages(call.parse_params()?).into(),
        GetHotPages::METHOD => FailoverRequest::GetHotPages.into(),
        ListLeases::METHOD => Request::ListLeases,
        AcquireLease::METHOD => Request::AcquireLease(call.parse_params()?),
        ChangeOverrides::METHOD => Request::ChangeOverrides(call.parse_params()?),
        ReleaseLease::METHOD => Request::ReleaseLease(call.parse_params()?),
        GetMinimumLeaseTag::METHOD => Request::GetMinimumLeaseTag,
        _ => return Ok(None),
    }))
}

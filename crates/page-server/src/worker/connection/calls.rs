//! The requests of a connection that the server decides, and not its worker.

use std::sync::atomic::Ordering::Relaxed;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::{GetFileSize, ListPages, StartStoreComparison};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_transport::FrameSender;
use tokio::task::JoinSet;

use crate::worker::cell::WorkerCell;
use crate::worker::control::answer_control_request;

const MAX_CONTROL_REQUESTS_IN_FLIGHT: usize = 256;

#[derive(Default)]
pub(super) struct ServerCalls {
    /// The server's control requests may wait, so each has a task of its own.
    tasks: JoinSet<()>,
    /// Whether the peer has sent [`StartStoreComparison`].
    is_comparing: bool,
}

impl ServerCalls {
    /// Refuses a read of a store of release 0.1.0 that is not confirmed, except for its comparison.
    #[inline]
    pub fn check_store_access(&self, cell: &WorkerCell, frame: &Frame) -> Result<(), ServiceError> {
        let may_read = cell.server.are_stores_confirmed.load(Relaxed) || self.is_comparing;
        if may_read || !is_store_read(frame) {
            return Ok(());
        }
        Err(ServiceError::unavailable(format!(
            "the server of {} has an unconfirmed store of release 0.1.0",
            cell.id
        )))
    }

    /// Refuses a control request beyond the limit, which the connection's tasks share with the
    /// `waiting_query_count` requests that wait in the worker.
    #[cold]
    pub fn check_call_limit(&mut self, waiting_query_count: usize) -> Result<(), ServiceError> {
        while self.tasks.try_join_next().is_some() {}
        if self.tasks.len() + waiting_query_count >= MAX_CONTROL_REQUESTS_IN_FLIGHT {
            return Err(ServiceError::unavailable(format!(
                "the connection has {MAX_CONTROL_REQUESTS_IN_FLIGHT} control requests in flight"
            )));
        }
        Ok(())
    }

    /// Starts the task that answers `call`.
    #[cold]
    pub fn start_call(
        &mut self,
        cell: &WorkerCell,
        sender: &FrameSender,
        request_id: u64,
        call: ControlCall,
    ) {
        self.is_comparing |= call.method == StartStoreComparison::METHOD;
        let (server, sender) = (cell.server.clone(), sender.clone());
        let answer = answer_control_request(server, cell.id.index, sender, request_id, call);
        self.tasks.spawn_local(answer);
    }
}

/// Returns whether `frame` asks for pages, a page list or a file size.
#[cold]
fn is_store_read(frame: &Frame) -> bool {
    frame.kind != FrameKind::Control
        || frame.parse_json().is_ok_and(|call: ControlCall| {
            [ListPages::METHOD, GetFileSize::METHOD].contains(&call.method.as_str())
        })
}

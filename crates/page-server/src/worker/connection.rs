//! The task that reads one client's requests.
//!
//! It stops reading while the client's requests or replies are at their limit, so a slow client
//! costs a bounded amount of memory and delays only itself.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::{Duration, Instant};

use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{DecodeError, ServiceError};
use surgepage_store::ReadKind;
use surgepage_transport::{
    Connection, FrameReader, FrameSender, IncomingConnection, TransportError,
};
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::timeout;

use super::control::answer_control_request;
use super::{Worker, WorkerCell};
use crate::reads::{ClientId, PageRequest};

/// No valid request is larger.
const MAX_REQUEST_BYTES: usize = 16 << 10;

const MAX_CONTROL_REQUESTS_IN_FLIGHT: usize = 256;

/// While a client's queued reads have waited this long, its socket is read only after a pause. New
/// requests would wait anyway, and now share their receive calls and the sends of their refusals.
const MIN_BATCHING_QUEUE_DELAY: Duration = Duration::from_millis(4);
const MAX_BATCHING_PAUSE: Duration = Duration::from_millis(10);

pub(super) async fn serve_connection(cell: Rc<WorkerCell>, incoming: IncomingConnection) {
    let Connection { mut reader, sender, .. } = match incoming.finish_handshake().await {
        Ok(connection) => connection,
        Err(error) => return tracing::debug!(%error, "a handshake failed"),
    };
    reader.set_max_body_bytes(MAX_REQUEST_BYTES);
    let output_is_full = Rc::new(Notify::new());
    let client = cell.update_state(|worker| {
        worker.last_client_activity = Instant::now();
        worker.reads.add_client(sender.clone(), output_is_full.clone())
    });
    let drain_task =
        spawn_local(resume_after_drain(cell.clone(), client, sender.clone(), output_is_full));
    let Err(error) = read_requests(&cell, client, &mut reader, &sender).await;
    drain_task.abort();
    cell.update_state(|worker| worker.reads.remove_client(client));
    if let TransportError::Decode(error) = error {
        tracing::debug!(%error, "closing a connection after an invalid frame");
        sender.send(|output| encode_error(output, 0, WHOLE_REQUEST, &error.into()));
    }
}

/// Gives `client` a turn whenever its full output has drained.
async fn resume_after_drain(
    cell: Rc<WorkerCell>,
    client: ClientId,
    sender: FrameSender,
    output_is_full: Rc<Notify>,
) {
    loop {
        output_is_full.notified().await;
        sender.wait_until_below(0).await;
        cell.update_state(|worker| worker.reads.schedule_client(client));
    }
}

async fn read_requests(
    cell: &Rc<WorkerCell>,
    client: ClientId,
    reader: &mut FrameReader,
    sender: &FrameSender,
) -> Result<Infallible, TransportError> {
    let mut control_tasks = JoinSet::new();
    loop {
        let mut next_frame = Some(reader.read_frame().await?);
        let now = Instant::now();
        let can_accept_more = cell.update_state(|worker| {
            while let Some(frame) = next_frame {
                let request_id = frame.request_id;
                let result = match frame.kind {
                    FrameKind::GetPages => {
                        worker.accept_read(client, &frame, ReadKind::Client, now)
                    }
                    FrameKind::CopyPages => {
                        worker.accept_read(client, &frame, ReadKind::Background, now)
                    }
                    FrameKind::CopyHistory => {
                        worker.accept_read(client, &frame, ReadKind::History, now)
                    }
                    FrameKind::Control => {
                        spawn_control_task(&mut control_tasks, cell, client, sender, frame)
                    }
                    kind => {
                        Err(ServiceError::invalid(format!("a page server takes no {kind:?} frame")))
                    }
                };
                if let Err(error) = result {
                    worker.reads.refuse_request(client, request_id, &error);
                }
                if !worker.reads.can_accept_request(client) {
                    return Ok(false);
                }
                next_frame = reader.take_buffered_frame()?;
            }
            Ok::<_, DecodeError>(true)
        })?;
        if cell.read_state(|worker| worker.reads.get_next_deadline().is_some()) {
            cell.has_waiting_read.notify_one();
        }
        if !can_accept_more {
            cell.wait_until(|worker| worker.reads.has_short_queue(client)).await;
            sender
                .wait_until_below(cell.read_state(|worker| worker.reads.get_max_reply_bytes()))
                .await;
        }
        let get_queue_delay = |worker: &Worker| worker.reads.get_queue_delay(client, now);
        if let Some(delay) = cell.read_state(get_queue_delay)
            && delay > MIN_BATCHING_QUEUE_DELAY
        {
            let queue_is_empty = cell.wait_until(|worker| get_queue_delay(worker).is_none());
            let _ = timeout((delay / 4).min(MAX_BATCHING_PAUSE), queue_is_empty).await;
        }
    }
}

/// Control requests may wait, so each has a task of its own.
fn spawn_control_task(
    tasks: &mut JoinSet<()>,
    cell: &Rc<WorkerCell>,
    client: ClientId,
    sender: &FrameSender,
    frame: Frame,
) -> Result<(), ServiceError> {
    while tasks.try_join_next().is_some() {}
    if tasks.len() >= MAX_CONTROL_REQUESTS_IN_FLIGHT {
        return Err(ServiceError::unavailable(format!(
            "the connection has {MAX_CONTROL_REQUESTS_IN_FLIGHT} control requests in flight"
        )));
    }
    let call = frame.parse_json()?;
    tasks.spawn_local(answer_control_request(
        cell.clone(),
        client,
        sender.clone(),
        frame.request_id,
        call,
    ));
    Ok(())
}

impl Worker {
    fn accept_read(
        &mut self,
        client: ClientId,
        frame: &Frame,
        kind: ReadKind,
        now: Instant,
    ) -> Result<(), ServiceError> {
        let message = GetPages::decode(&frame.body)?;
        if kind == ReadKind::Client {
            self.last_client_activity = now;
        }
        self.check_readiness(now)?;
        self.check_epoch(message.epoch, message.position)?;
        let request = PageRequest::new(frame.request_id, &message, kind, now);
        let received = self.store.get_positions().received;
        if message.position <= received {
            return self.reads.push_ready_request(client, request);
        }
        let deadline = now + message.wait_timeout.min(self.server.config.position_wait_timeout);
        self.reads.push_waiting_request(client, request, received, deadline)
    }
}

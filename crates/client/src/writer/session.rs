//! The task that carries a writer's window to the log leader, on a connection of its own.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::{Fuse, FusedFuture, FutureExt};
use surgepage_protocol::control::holders::RenewWriter;
use surgepage_protocol::control::log::{
    AnnounceBatch, BatchId, CloseWriter, ConfirmAppend, OpenedWriter, SavedPosition,
};
use surgepage_protocol::control::metadata::HexBytes;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::message::{Appended, MAX_EXEMPT_BATCH_BYTES};
use surgepage_protocol::{Epoch, ServiceError, WriterId};
use surgepage_transport::{Connection, FrameReader, TransportError, UploadState};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use super::outcome::{OutcomeSender, create_abandoned_error};
use super::upload::UploadMonitor;
use super::{SharedState, Writer};
use crate::log_service::{LEADER_CHECK_INTERVAL, LogService};
use crate::machines::{Submission, Window};
use crate::partition_report::Caller;
use crate::{Client, ClientError};

/// How long appends may stay unanswered before the connection is replaced, unless its upload
/// advances. It doubles with each replacement that gets no answer either, so that a large batch
/// also passes a slow link behind a proxy.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(200);

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Shows the leader that the holder of `writer` is alive. It never returns.
async fn send_renewals(client: Client, writer: WriterId) {
    let client = client.with_timeout(MIN_SILENCE_TIMEOUT);
    loop {
        sleep(RENEWAL_INTERVAL).await;
        if let Err(error) = client.call_leader(&RenewWriter { writer }).await {
            tracing::debug!(%writer, %error, "cannot renew the session");
        }
    }
}

/// Shows the leader the last acknowledged batch, in case the replicas have returned with older
/// disks. It does so after each lost connection and each of `history_changes`, and never returns.
async fn confirm_appends(
    client: Client,
    state: Arc<SharedState>,
    connection_loss: Arc<Notify>,
    mut history_changes: watch::Receiver<()>,
) {
    let client = client.with_timeout(MIN_SILENCE_TIMEOUT);
    loop {
        tokio::select! {
            () = connection_loss.notified() => {}
            _ = history_changes.changed() => {}
        }
        while confirm_last_append(&client, &state).await.is_err() {
            sleep(RENEWAL_INTERVAL).await;
        }
    }
}

/// Fails if no leader has answered, or if its log ends before the last acknowledged batch.
async fn confirm_last_append(client: &Client, state: &SharedState) -> Result<(), ClientError> {
    let Some(request) = state.lock_last_acknowledged().clone() else { return Ok(()) };
    match client.call_leader(&request).await {
        Err(error) if error.is_retryable() => Err(error),
        _ => Ok(()),
    }
}

/// Shows the leader `batch`, which waits for the window, for as long as pushback refuses that. Only
/// the leader can tell whether it has a truncation.
pub(super) async fn announce_batch(writer: &Writer, batch: &[u8]) -> Infallible {
    loop {
        let pushback_count = writer.get_pushback_count();
        sleep(RENEWAL_INTERVAL).await;
        if writer.get_pushback_count() > pushback_count
            && batch.len() as u64 <= MAX_EXEMPT_BATCH_BYTES
        {
            let request = AnnounceBatch { writer: writer.get_id(), batch: HexBytes::encode(batch) };
            let client = writer.client.with_timeout(MIN_SILENCE_TIMEOUT);
            if let Err(error) = client.call_leader(&request).await {
                tracing::debug!(writer = %request.writer, %error, "cannot announce a batch");
            }
        }
    }
}

/// Like [`close_session`], but first shows the leader the evidence that ends with the writer.
pub(super) async fn confirm_and_close_session(
    client: &Client,
    writer: WriterId,
    state: &SharedState,
) -> Result<(), ClientError> {
    let start_time = Instant::now();
    confirm_last_append(client, state).await?;
    close_session(&client.with_remaining_timeout(start_time), writer).await
}

/// Ends the session `writer`, unless it has ended.
async fn close_session(client: &Client, writer: WriterId) -> Result<(), ClientError> {
    match client.call_leader(&CloseWriter { writer }).await {
        Err(ClientError::Service(ServiceError::Fenced { .. })) => Ok(()),
        result => result,
    }
}

pub(super) struct Session {
    client: Client,
    writer: WriterId,
    epoch: Epoch,
    ended_epochs: Vec<Epoch>,
    submissions: mpsc::UnboundedReceiver<Submission<OutcomeSender>>,
    state: Arc<SharedState>,
    window: Window<OutcomeSender>,
    silence_timeout: Duration,
    connection_loss: Arc<Notify>,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.state.admission.close();
        self.deliver_deferred_outcomes();
    }
}

impl Session {
    pub fn new(
        client: Client,
        opened: &OpenedWriter,
        submissions: mpsc::UnboundedReceiver<Submission<OutcomeSender>>,
        state: Arc<SharedState>,
    ) -> Self {
        Self {
            client,
            writer: opened.writer,
            epoch: opened.epoch,
            ended_epochs: opened.ended_epochs.clone(),
            submissions,
            state,
            window: Window::new(opened.writer),
            silence_timeout: MIN_SILENCE_TIMEOUT,
            connection_loss: Arc::default(),
        }
    }

    /// Saves batches until the handle is gone, which `closed` signals, and then ends the session.
    pub async fn run(
        mut self,
        closed: oneshot::Receiver<()>,
        is_exclusive: bool,
    ) -> Result<(), ClientError> {
        let (timeout, request) = (self.client.timeout, CloseWriter { writer: self.writer });
        let cleanup = self.client.call_on_drop(request);
        let mut close_time = None;
        let close_timeout = async {
            let _ = closed.await;
            close_time = Some(Instant::now());
            sleep(timeout).await;
        };
        let confirmations = confirm_appends(
            self.client.clone(),
            self.state.clone(),
            self.connection_loss.clone(),
            self.client.shared.log_service.knowledge.history_changes.subscribe(),
        );
        tokio::select! {
            biased;
            () = send_renewals(self.client.clone(), self.writer), if is_exclusive => {}
            () = confirmations => {}
            () = self.save_all_batches() => {}
            () = close_timeout => {}
        }
        if self.state.keeps_session.load(Relaxed) {
            cleanup.disarm();
            return Ok(());
        }
        if !(self.window.is_empty() && self.submissions.is_empty()) {
            return Err(create_abandoned_error());
        }
        let client = self.client.with_remaining_timeout(close_time.unwrap_or_else(Instant::now));
        let result = confirm_and_close_session(&client, self.writer, &self.state).await;
        result.map_err(|error| error.with_timeout(timeout))?;
        cleanup.disarm();
        Ok(())
    }

    async fn save_all_batches(&mut self) {
        let log_service = self.client.shared.log_service.clone();
        loop {
            let leader_index = log_service.get_leader_index();
            let result = self.exchange_with_replica(&log_service, leader_index).await;
            if self.window.is_empty() && self.submissions.is_closed() && self.submissions.is_empty()
            {
                return;
            }
            self.window.handle_connection_loss();
            self.connection_loss.notify_one();
            self.resolve_deferred_outcomes().await;
            if let Err(error) = result {
                tracing::debug!(writer = %self.writer, %error, "looking for the log leader");
                log_service.redirect_after_error(leader_index, Caller::Writer, &error).await;
            }
            // An idle writer reconnects only when it has a batch.
            while self.window.is_empty() {
                let Some(submission) = self.submissions.recv().await else { return };
                self.window.push_submission(submission);
            }
        }
    }

    /// Ends the session at the leader before a caller learns of an unknown outcome. A read of the
    /// log is then final for that batch.
    async fn resolve_deferred_outcomes(&mut self) {
        if !self.state.lock_deferred_outcomes().is_empty() {
            let client = self.client.with_timeout(Client::MAX_TIMEOUT);
            if let Err(error) = close_session(&client, self.writer).await {
                tracing::debug!(writer = %self.writer, %error, "cannot end the session");
            }
            self.deliver_deferred_outcomes();
        }
    }

    fn deliver_deferred_outcomes(&self) {
        let outcomes = std::mem::take(&mut *self.state.lock_deferred_outcomes());
        outcomes.into_iter().for_each(|(sender, outcome)| sender.deliver_outcome(outcome));
    }

    /// Sends batches to one replica until the writer is finished, another replica leads, the route
    /// changes, or the connection is silent.
    ///
    /// A new connection sends every unanswered batch from its first byte. So an upload that advances
    /// outlasts a route change, until it stalls or gets a reply.
    async fn exchange_with_replica(
        &mut self,
        log_service: &Arc<LogService>,
        replica_index: usize,
    ) -> Result<(), ClientError> {
        let routes = log_service.get_routes(replica_index);
        let channel = routes.get_channel();
        let (target, mut route_change) =
            (&channel.target, pin!(routes.wait_for_change(channel).fuse()));
        let connect = async {
            let _permit = channel.handshake_permits.acquire().await;
            // Another writer may have learned meanwhile that this replica does not lead.
            if log_service.get_leader_index() != replica_index {
                return Ok(None);
            }
            target.connect().await.map(Some)
        };
        let connection = tokio::select! {
            connection = connect => connection?,
            () = log_service.wait_for_other_leader(replica_index, Caller::Writer) => return Ok(()),
            () = &mut route_change => return Ok(()),
        };
        let Some(Connection { mut reader, sender, .. }) = connection else { return Ok(()) };
        let mut upload = UploadMonitor::default();
        let get_upload_state = |upload: &mut UploadMonitor, reader: &FrameReader| {
            upload.sample_state(reader).map_err(|error| target.convert_error(error))
        };
        // One timer runs for each interval, not for each batch.
        let mut silence_timer = pin!(sleep(LEADER_CHECK_INTERVAL));
        let mut upload_timer = pin!(sleep(LEADER_CHECK_INTERVAL));
        let mut other_leader = pin!(Fuse::terminated());
        let (mut is_open, mut has_reply) = (true, false);
        while is_open || !self.window.is_empty() {
            if self.window.needs_rewind() {
                sleep(self.window.rewind()).await;
                self.resolve_deferred_outcomes().await;
                continue;
            }
            while let Some(append) = self.window.take_next_append() {
                let encode = |output: &mut _| append.encode(output, append.sequence);
                if self.submissions.is_empty() {
                    sender.encode_and_send_now(encode);
                } else {
                    sender.send(encode);
                }
            }
            let is_timed = self.window.has_unanswered_appends() && other_leader.is_terminated();
            let is_upload_watched = route_change.is_terminated() || !other_leader.is_terminated();
            tokio::select! {
                biased;
                frame = reader.read_frame() => {
                    other_leader.set(Fuse::terminated());
                    if frame.is_ok() && !std::mem::replace(&mut has_reply, true) {
                        log_service.partition_detector.handle_reply(replica_index);
                    }
                    (self.silence_timeout, upload) = (MIN_SILENCE_TIMEOUT, UploadMonitor::default());
                    let result = frame.and_then(|frame| self.handle_frame(&frame));
                    result.map_err(|error| target.convert_error(error))?;
                    if route_change.is_terminated() {
                        break;
                    }
                }
                submission = self.submissions.recv(), if is_open => match submission {
                    Some(submission) => self.window.push_submission(submission),
                    None => is_open = false,
                },
                result = &mut other_leader => {
                    if let Err(Elapsed { .. }) = result {
                        if get_upload_state(&mut upload, &reader)? == UploadState::Advancing {
                            continue;
                        }
                        self.silence_timeout = MAX_SILENCE_TIMEOUT.min(2 * self.silence_timeout);
                    }
                    break;
                }
                () = &mut route_change => {
                    if get_upload_state(&mut upload, &reader)? != UploadState::Advancing {
                        break;
                    }
                }
                () = &mut upload_timer, if is_upload_watched => {
                    upload_timer.as_mut().reset(Instant::now() + LEADER_CHECK_INTERVAL);
                    match get_upload_state(&mut upload, &reader)? {
                        UploadState::Advancing => routes.record_upload_progress(),
                        UploadState::Stalled if route_change.is_terminated() => break,
                        UploadState::Stalled | UploadState::Idle => {}
                    }
                }
                () = &mut silence_timer, if is_timed => {
                    silence_timer.as_mut().reset(Instant::now() + LEADER_CHECK_INTERVAL);
                    let leader_change = log_service.wait_for_other_leader(replica_index, Caller::Writer);
                    other_leader.set(timeout(self.silence_timeout, leader_change).fuse());
                }
            }
        }
        Ok(())
    }

    /// Passes a reply to the window. An error means that the replica cannot serve the writer.
    fn handle_frame(&mut self, frame: &Frame) -> Result<(), TransportError> {
        let reply = match frame.kind {
            FrameKind::Appended => Ok(Appended::decode(&frame.body)?),
            _ => Err(frame.parse_json()?),
        };
        if let Ok(appended) = &reply {
            let mut last = self.state.lock_last_acknowledged();
            let sequence = frame.request_id;
            let last_batch = last.as_ref().and_then(|last| last.batch);
            if last_batch.is_none_or(|batch| batch.sequence < sequence) {
                let take_epochs = |last: ConfirmAppend| last.ended_epochs;
                let ended_epochs =
                    last.take().map_or_else(|| std::mem::take(&mut self.ended_epochs), take_epochs);
                *last = Some(ConfirmAppend {
                    acknowledged: SavedPosition { position: appended.end, epoch: self.epoch },
                    batch: Some(BatchId { writer: self.writer, sequence }),
                    ended_epochs,
                });
            }
        }
        if let Err(ServiceError::Pushback { .. }) = reply {
            self.state.pushback_count.fetch_add(1, Relaxed);
        }
        self.window.handle_reply(frame.request_id, reply)
    }
}

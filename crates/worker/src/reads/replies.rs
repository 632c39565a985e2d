//! Turns the store's answers into frames, and counts the reads that waited.

use std::sync::Arc;
use std::time::Instant;

use bytes::{BufMut, BytesMut};
use surgepage_controller::replay::{ReadWaitCounts, SLOW_READ_THRESHOLD};
use surgepage_format::{Position, RecordFormat};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_protocol::control::statistics::ReadStatistics;
use surgepage_protocol::frame::{FrameKind, encode_error, encode_frame};
use surgepage_protocol::message::REDO_FAILURE_BODY;
use surgepage_store::{ReadError, ReadKind, ReadReply, ReadRequest, WaitCause};

use super::clients::{ClientId, ClientTable};
use super::waiting::{MAX_WAITING_PAGES, MAX_WAITING_PAGES_PER_CLIENT};
use crate::assignment::AssignedShards;
use crate::host::UncheckedReply;

/// The reason by which a peer knows that this worker has no copy of a shard.
pub(crate) const SHARD_NOT_LOADED_REASON: &str = "the worker has not loaded the shard";

/// Where the reply to a started read goes.
pub(super) struct PageRead {
    pub client: ClientId,
    pub request_id: u64,
    pub item_index: u16,
    /// The requested position.
    pub position: Position,
    pub needs_last_change: bool,
    /// Whether it has left its client's window, to wait for the replay of a chain.
    pub awaits_chain: bool,
    pub times: ReadTimes,
}

pub(super) struct ReadTimes {
    pub arrival: Instant,
    /// When the position was received.
    pub ready: Instant,
    /// When the store got the read.
    pub start: Instant,
}

impl ReadTimes {
    /// Counts a slow read under the cause of its longest wait.
    fn count_wait(&self, end: Instant, cause: Option<WaitCause>, counts: &mut ReadWaitCounts) {
        if end - self.arrival <= SLOW_READ_THRESHOLD {
            return;
        }
        let store_count =
            if cause == Some(WaitCause::Disk) { &mut counts.disk } else { &mut counts.chain };
        let waits = [
            (self.ready - self.arrival, &mut counts.position),
            (self.start - self.ready, &mut counts.cpu),
            (end - self.start, store_count),
        ];
        if let Some((_, count)) = waits.into_iter().max_by_key(|(duration, _)| *duration) {
            *count += 1;
        }
    }
}

/// Totals since the worker started.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadCounters {
    pub pages_served: u64,
    pub requests_refused: u64,
    pub statistics: ReadStatistics,
}

/// What a reply depends on, beside the store's answer.
#[derive(Clone, Copy)]
pub(super) struct ReplyContext<'a> {
    pub shards: &'a AssignedShards,
    /// The cluster's horizon.
    pub horizon: Position,
    pub format_name: &'a str,
    pub now: Instant,
}

pub(super) struct ReplyEncoder {
    format: Arc<dyn RecordFormat>,
    /// The clients' reads that the store has yet to answer, by token.
    pub started_reads: slab::Slab<PageRead>,
    /// How many of them have [`PageRead::awaits_chain`].
    chain_read_count: usize,
    pub load: WorkerLoad,
    pub counters: ReadCounters,
}

impl ReplyEncoder {
    pub fn new(format: Arc<dyn RecordFormat>) -> Self {
        let (started_reads, load, counters) = Default::default();
        Self { format, started_reads, chain_read_count: 0, load, counters }
    }

    /// Returns how many started reads may hold a page in memory.
    pub fn count_loading_reads(&self) -> usize {
        self.started_reads.len() - self.chain_read_count
    }

    /// Takes the read with `token`, which waits for a chain, out of its client's window. Otherwise
    /// the reads of one hot page would fill that, and the reads of all other pages would be refused.
    #[cold]
    pub fn record_chain_wait(&mut self, clients: &mut ClientTable, token: u64) {
        let read = &mut self.started_reads[token as usize];
        let connection = clients.get_client_mut(read.client).expect("the client has the turn");
        if self.chain_read_count < MAX_WAITING_PAGES
            && connection.waiting_page_count < MAX_WAITING_PAGES_PER_CLIENT
        {
            read.awaits_chain = true;
            self.chain_read_count += 1;
            connection.started_page_count -= 1;
            connection.waiting_page_count += 1;
        }
    }

    pub fn send_reply(
        &mut self,
        clients: &mut ClientTable,
        reply: ReadReply,
        context: &ReplyContext,
    ) {
        let ReadRequest { token, page_id, kind, .. } = reply.request;
        let ReplyContext { shards, horizon, format_name, now } = *context;
        let PageRead {
            client,
            request_id,
            item_index,
            position,
            needs_last_change,
            awaits_chain,
            times,
        } = self.started_reads.remove(token as usize);
        if awaits_chain {
            self.chain_read_count -= 1;
            let max_bytes = clients.get_max_reply_bytes();
            let Some(state) = clients.get_client_mut(client) else { return };
            state.waiting_page_count -= 1;
            // No window has reserved memory for this reply.
            if state.sink.get_queued_bytes() > max_bytes {
                self.counters.requests_refused += 1;
                let error = ServiceError::unavailable("the connection has too many unsent replies");
                return state.sink.queue_frames(&mut |output| {
                    encode_error(output, request_id, item_index, &error)
                });
            }
            state.started_page_count += 1;
        }
        if kind == ReadKind::Client && reply.result.is_ok() {
            self.counters.pages_served += 1;
            self.counters.statistics.latency.record_latency(now - times.arrival, 1);
            times.count_wait(now, reply.wait_cause, &mut self.counters.statistics.waits);
        }
        let Some(state) = clients.get_client_mut(client) else { return };
        state.started_page_count -= 1;
        if let Some((watch_id, reported_load)) = &mut state.load_watch
            && std::mem::replace(reported_load, self.load) != self.load
        {
            state.sink.queue_frames(&mut |output| {
                WatchLoad::encode_reply(output, *watch_id, &Ok(self.load))
            });
        }
        let mut encode_reply = |output: &mut BytesMut| match reply.result.clone() {
            Ok(page) => encode_frame(output, FrameKind::Page, request_id, item_index, |body| {
                match page {
                    Some(page) => body.put_slice(page),
                    None => reply.interval.map_or((), |interval| interval.encode(body)),
                }
                if page.is_some() && kind == ReadKind::Client {
                    let copy = body.last_chunk_mut().expect("the body ends with the page");
                    self.format.finish_page(page_id, copy);
                }
                if needs_last_change {
                    body.put_u64_le(reply.last_change.0);
                }
            }),
            Err(ReadError::RedoFailed) if kind == ReadKind::Background => {
                encode_frame(output, FrameKind::Page, request_id, item_index, |body| {
                    body.put_slice(REDO_FAILURE_BODY)
                })
            }
            Err(error) => {
                let error = convert_page_error(
                    error,
                    &ReadRequest { position, ..reply.request },
                    shards,
                    horizon,
                )
                .with_previous_interval_end(reply.previous_interval_end);
                encode_error(output, request_id, item_index, &error)
            }
        };
        if matches!((kind, &reply.result), (ReadKind::Client, Ok(None)))
            && let Some(marker) = state.find_unchecked_marker(page_id.file, format_name)
        {
            let mut frame = BytesMut::new();
            encode_reply(&mut frame);
            let reply = UncheckedReply { marker, position, request_id, item_index, frame };
            state.sink.send_unless_marked(reply);
        } else if reply.wait_cause.is_some() && state.started_page_count > 0 {
            // Disk reads complete in any order. Queued, the client's replies of this turn share a send.
            state.sink.queue_frames(&mut encode_reply);
        } else {
            encode_reply(clients.get_reply_buffer(client));
        }
        clients.schedule_client(client);
    }
}

#[cold]
fn convert_page_error(
    error: ReadError,
    request: &ReadRequest,
    shards: &AssignedShards,
    horizon: Position,
) -> ServiceError {
    match error {
        ReadError::ShardAbsent if shards.excludes_page(request.page_id) => {
            ServiceError::WrongServer { shard_map_version: shards.map.version }
        }
        ReadError::Damaged | ReadError::RedoFailed => {
            ServiceError::corrupt(format!("page {}: {error}", request.page_id))
        }
        ReadError::Unreadable => ServiceError::unreadable_page(request.page_id),
        // A copy continues with the history that remains, whatever has removed the rest.
        ReadError::TooOld { oldest_readable } if request.kind == ReadKind::History => {
            ServiceError::TooOld { requested: request.position, oldest_readable }
        }
        error => convert_read_error(error, request.position, horizon),
    }
}

pub(super) fn convert_read_error(
    error: ReadError,
    requested: Position,
    horizon: Position,
) -> ServiceError {
    match error {
        ReadError::NotYetReceived { received } => {
            ServiceError::NotYetReceived { requested, received }
        }
        ReadError::TooOld { oldest_readable } if requested >= horizon => ServiceError::not_loaded(
            format!("this copy's history starts at position {oldest_readable}, after {requested}"),
        ),
        ReadError::TooOld { oldest_readable } => {
            ServiceError::TooOld { requested, oldest_readable }
        }
        ReadError::Unreadable => ServiceError::unavailable(error),
        ReadError::ShardAbsent | ReadError::ShardLoading => {
            ServiceError::not_loaded(SHARD_NOT_LOADED_REASON)
        }
        ReadError::Damaged | ReadError::RedoFailed => ServiceError::corrupt(error),
    }
}

#[cfg(test)]
mod tests {
    use surgepage_format::PageId;

    use super::*;

    #[test]
    fn dropped_history_is_too_old_for_a_copy_and_retryable_for_a_client() {
        for (kind, is_retryable) in [(ReadKind::History, false), (ReadKind::Client, true)] {
            let request =
                ReadRequest { token: 0, page_id: PageId::default(), position: Position(5), kind };
            let error = ReadError::TooOld { oldest_readable: Position(10) };
            let error = convert_page_error(error, &request, &Default::default(), Position(0));
            assert_eq!(matches!(error, ServiceError::TooOld { .. }), !is_retryable, "{error}");
        }
    }
}

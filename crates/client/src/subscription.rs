//! Following the saved log. The stream has no gap and no repetition, also across replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::select_all;
use surgepage_format::Position;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::frame::{FrameKind, HEADER_BYTES};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::records::{Change, RecordsFrame, RecordsHeader, decode_entry};
use surgepage_protocol::shard::ShardSet;
use surgepage_protocol::{DecodeError, ServiceError};
use surgepage_transport::{Connection, TransportError};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::channel::Target;
use crate::feed::{BufferedFrame, FeedMember, FrameCursor, decompress_body};
use crate::log_service::RETRY_DELAY;
use crate::{Client, ClientError};

/// A replica sends a frame at least every 100 ms, so one that is silent for this long has failed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// The limit on one attempt to subscribe, which takes up to five round trips.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

/// How long an attempt runs before one at the next replica joins it.
const ATTEMPT_HEDGE_DELAY: Duration = Duration::from_millis(250);

type ConnectionAttempt = JoinSet<Result<(Connection, Lineage), TransportError>>;

/// One batch of the saved log, as its writer appended it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedBatch {
    /// The end of the log before the batch.
    pub start: Position,
    /// The position of the batch's last record.
    pub end: Position,
    /// The batch's records.
    pub records: Bytes,
}

/// One frame of a subscription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedRange {
    /// The range of the log that the frame covers.
    pub header: RecordsHeader,
    /// Input for [`decode_entry`]. It is empty if the frame only reports progress.
    pub entries: Bytes,
}

impl SavedRange {
    /// Returns the size of its frame, without compression.
    pub fn get_frame_bytes(&self) -> usize {
        HEADER_BYTES + RecordsHeader::ENCODED_BYTES + self.entries.len()
    }
}

/// A stream of the saved log on a connection of its own. It moves to another replica on failure.
pub struct Subscription {
    client: Client,
    /// Its `start` is the end of the last range returned. Its `origin` is that of `start`, once a
    /// source that had saved the log up to there has stated it.
    request: Subscribe,
    lineage: Arc<Lineage>,
    /// Whether `lineage` is from a replica that had saved the log up to `request.start`.
    is_lineage_current: bool,
    replica_index: usize,
    connection: Option<Connection>,
    /// Whether `connection` is to another member of a feed.
    has_parent: bool,
    /// The parent's encoding of the last range returned.
    received_body: Option<(FrameKind, Bytes)>,
    feed_member: Option<FeedMember>,
    /// It replaces `connection` while the buffer of `feed_member` has the next frame.
    feed_cursor: Option<FrameCursor>,
    /// The attempts to subscribe, by replica index. One that exceeds [`ATTEMPT_HEDGE_DELAY`] continues
    /// beside the next replica's. Like the next two fields, they outlast a cancelled read.
    connection_attempts: BTreeMap<usize, ConnectionAttempt>,
    /// When the replica counts as silent, unless the connection's buffered bytes have changed.
    silence_check: Option<(Instant, usize)>,
    failures: FailureRun,
    /// The entries of the connection's partial frames, which precede those of the next range.
    partial_entries: BytesMut,
    /// The entries that [`Self::read_batch`] has yet to return, and their range.
    unread_entries: Bytes,
    unread_header: RecordsHeader,
}

/// The failures since the subscription last advanced or was at the end of the log.
#[derive(Default)]
struct FailureRun {
    /// It moves forward by the time between calls, in which nothing is retried.
    start_time: Option<Instant>,
    /// When a call was cancelled during the run.
    cancel_time: Option<Instant>,
    /// The replicas that have refused since the last retryable error.
    refusing_indexes: BTreeSet<usize>,
    last_refusal: Option<ClientError>,
}

/// Stops the clock of a [`FailureRun`] when its call is cancelled.
struct ReadGuard<'a>(&'a mut Subscription);

impl Drop for ReadGuard<'_> {
    fn drop(&mut self) {
        let failures = &mut self.0.failures;
        failures.cancel_time = failures.start_time.map(|_| Instant::now());
    }
}

impl Client {
    /// Follows the whole batches that end after `start`. Use [`Subscription::read_batch`].
    pub fn subscribe(&self, start: Position) -> Subscription {
        Subscription::new(self, Subscribe { start, ..Subscribe::default() })
    }

    /// Returns the origins of the saved log. It needs only the reader role.
    pub async fn get_lineage(&self) -> Result<Lineage, ClientError> {
        let (saved, start_time) = (self.get_saved_position().await?, Instant::now());
        let mut subscription = self.subscribe(saved);
        // A replica that lags would give its own last term as the origin of later positions.
        while subscription.read_range().await?.header.saved < saved {
            if start_time.elapsed() >= self.timeout {
                return Err(ClientError::Timeout { timeout: self.timeout });
            }
            let next_index = subscription.replica_index + 1;
            subscription = self.subscribe(saved);
            subscription.replica_index = next_index % self.shared.log_service.replicas.len();
            sleep(RETRY_DELAY).await;
        }
        Ok(Arc::unwrap_or_clone(subscription.lineage))
    }

    /// Follows the records of `shards` after `start`. Use [`Subscription::read_range`].
    pub fn subscribe_to_shards(&self, start: Position, shards: ShardSet) -> Subscription {
        let mut subscription = self.subscribe(start);
        subscription.request.shards = Some(shards);
        subscription.request.accepts_partial_frames = true;
        subscription
    }
}

impl Subscription {
    /// Returns the lineage of the log that the last range came from.
    pub fn get_known_lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub(crate) fn new(client: &Client, request: Subscribe) -> Self {
        Self {
            client: client.clone(),
            request,
            replica_index: fastrand::usize(..client.shared.log_service.replicas.len()),
            lineage: Arc::default(),
            is_lineage_current: false,
            connection: None,
            has_parent: false,
            received_body: None,
            feed_member: None,
            feed_cursor: None,
            connection_attempts: BTreeMap::new(),
            silence_check: None,
            failures: FailureRun::default(),
            partial_entries: BytesMut::new(),
            unread_entries: Bytes::new(),
            unread_header: RecordsHeader::default(),
        }
    }

    /// Shares the stream with the other clients that call this for the same records, so that the
    /// replicas send it twice for any number of them. The process listens on an ephemeral port, and
    /// forwards the stream to two of them. A task on the current runtime buffers up to 128 MiB.
    #[must_use]
    pub fn through_peers(mut self) -> Self {
        self.feed_member = Some(FeedMember::spawn(self.client.clone(), self.request.clone()));
        self
    }

    /// Waits for the next batch, for as long as the log is idle. It is cancel-safe.
    pub async fn read_batch(&mut self) -> Result<SavedBatch, ClientError> {
        while self.unread_entries.is_empty() {
            SavedRange { header: self.unread_header, entries: self.unread_entries } =
                self.read_range().await?;
        }
        let mut remainder = &self.unread_entries[..];
        match decode_entry(&mut remainder).map_err(ServiceError::from)? {
            (end, Change::Record(_, records)) if self.request.shards.is_none() => {
                let start = Position(end.0.saturating_sub(records.len() as u64));
                let records = self.unread_entries.slice_ref(records);
                self.unread_entries = self.unread_entries.slice_ref(remainder);
                self.unread_header.start = end;
                Ok(SavedBatch { start, end, records })
            }
            _ => Err(ServiceError::invalid("a subscription to shards has no whole batches").into()),
        }
    }

    /// Waits for the next frame, which arrives within 100 ms on an idle log. It is cancel-safe.
    ///
    /// It fails when every replica has refused for good, or once calls have failed to advance for the
    /// client's timeout.
    pub async fn read_range(&mut self) -> Result<SavedRange, ClientError> {
        if !self.unread_entries.is_empty() {
            let entries = std::mem::take(&mut self.unread_entries);
            return Ok(SavedRange { header: self.unread_header, entries });
        }
        let FailureRun { start_time, cancel_time, .. } = &mut self.failures;
        if let (Some(start_time), Some(cancel_time)) = (start_time, cancel_time.take()) {
            *start_time += cancel_time.elapsed();
        }
        ReadGuard(self).0.read_range_with_retries().await
    }

    async fn read_range_with_retries(&mut self) -> Result<SavedRange, ClientError> {
        let log_service = self.client.shared.log_service.clone();
        self.client.start_polling();
        loop {
            log_service.knowledge.epoch.check_pin()?;
            let now = Instant::now();
            let new_check = (now + SILENCE_TIMEOUT, self.get_buffered_bytes());
            let (deadline, buffered_bytes) = *self.silence_check.get_or_insert(new_check);
            let result = timeout_at(deadline, self.read_from_source()).await;
            self.silence_check = None;
            let error = match result {
                Ok(Ok(None)) => continue,
                Ok(Ok(Some(range))) => {
                    let RecordsHeader { start, end, saved, .. } = range.header;
                    if end > start || end >= saved {
                        self.failures = FailureRun::default();
                    }
                    self.open_feed_cursor();
                    return Ok(range);
                }
                Ok(Err(error)) => self.get_target().convert_error(error),
                Err(_) if self.get_buffered_bytes() != buffered_bytes => continue,
                Err(_) => ClientError::Timeout { timeout: SILENCE_TIMEOUT },
            };
            if self.has_parent || self.feed_cursor.take().is_some() {
                self.leave_parent();
                continue;
            }
            (self.connection, self.partial_entries) = (None, BytesMut::new());
            let failed_index = self.replica_index;
            self.replica_index = (failed_index + 1) % log_service.replicas.len();
            let failures = &mut self.failures;
            let start_time = *failures.start_time.get_or_insert(now);
            if error.is_retryable() {
                failures.refusing_indexes.clear();
            } else {
                failures.refusing_indexes.insert(failed_index);
                // Another node may have taken the address of a replica that moved.
                if failures.last_refusal.replace(error.clone()).is_none() {
                    self.client.discover_replicas().await;
                }
            }
            if failures.refusing_indexes.len() >= log_service.replicas.len()
                || start_time.elapsed() >= self.client.timeout
            {
                self.connection_attempts.clear();
                return Err(std::mem::take(failures).last_refusal.unwrap_or(error));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn get_buffered_bytes(&self) -> usize {
        self.connection.as_ref().map_or(0, |connection| connection.reader.get_buffered_bytes())
    }

    fn get_target(&self) -> &Target {
        &self.client.shared.log_service.replicas[self.replica_index].target
    }

    fn start_attempt(&mut self) {
        let (client, target, request) =
            (self.client.clone(), self.get_target().clone(), self.request.clone());
        let known_epoch = self.lineage.get_epoch();
        let attempt = timeout(ATTEMPT_TIMEOUT, async move {
            let mut connection =
                target.connector.connect(&target.get_address(), target.endpoint).await?;
            let start_time = Instant::now();
            let lineage = connection.call(&request).await?;
            if lineage.get_epoch() != known_epoch {
                client.check_epoch(lineage.get_epoch(), start_time).await?;
            }
            Ok((connection, lineage))
        });
        let tasks = self.connection_attempts.entry(self.replica_index).or_default();
        tasks.spawn(async { attempt.await.map_err(std::io::Error::from)? });
    }

    /// Returns the result of the first attempt that ends, and sets `replica_index` to its replica.
    async fn open_connection(&mut self) -> Result<Connection, TransportError> {
        let result;
        (self.replica_index, result) = loop {
            if !self.connection_attempts.contains_key(&self.replica_index) {
                self.start_attempt();
            }
            let attempts = self.connection_attempts.iter_mut().map(|(&index, attempt)| {
                Box::pin(
                    async move { (index, attempt.join_next().await.expect("it has one task")) },
                )
            });
            if let Ok((first, ..)) = timeout(ATTEMPT_HEDGE_DELAY, select_all(attempts)).await {
                break first;
            }
            let replica_count = self.client.shared.log_service.replicas.len();
            self.replica_index = (self.replica_index + 1) % replica_count;
        };
        self.connection_attempts.remove(&self.replica_index);
        let (connection, lineage) = result.map_err(ServiceError::unavailable)??;
        self.lineage = lineage.into();
        self.connection_attempts.clear();
        Ok(connection)
    }

    /// Takes the `lineage` that a source states, unless it contradicts the ranges returned so far.
    fn follow_lineage(&mut self, lineage: Arc<Lineage>) -> Result<(), ServiceError> {
        if lineage.get_epoch() != self.lineage.get_epoch() {
            // A new connection checks the epoch and the origin.
            return Err(ServiceError::unavailable("the replica has begun a new epoch"));
        }
        // A replica that lags accepts any start in its last term, which may have ended earlier.
        let start = self.request.start;
        if self.request.origin.is_some_and(|origin| !lineage.contains_history(start, origin)) {
            return Err(ServiceError::unavailable(format!("position {start} has another origin")));
        }
        self.lineage = lineage;
        Ok(())
    }

    /// Returns `None` after it has opened a connection, whose first frame has a timeout of its own,
    /// or has skipped a frame.
    async fn read_from_source(&mut self) -> Result<Option<SavedRange>, TransportError> {
        let range = if let Some(cursor) = &mut self.feed_cursor {
            let frame = cursor.read_frame().await;
            let frame = frame.ok_or_else(|| ServiceError::unavailable("the feed has moved on"))?;
            if !Arc::ptr_eq(&frame.lineage, &self.lineage) {
                self.follow_lineage(frame.lineage.clone())?;
            }
            self.skip_returned_entries(frame.range.clone())?
        } else if self.connection.is_none() {
            self.connection = Some(self.open_connection().await?);
            None
        } else {
            self.read_from_connection().await?
        };
        range.map(|range| self.advance_position(range)).transpose()
    }

    async fn read_from_connection(&mut self) -> Result<Option<SavedRange>, TransportError> {
        let frame = loop {
            let connection = self.connection.as_mut().expect("the caller has connected");
            match connection.reader.read_frame().await? {
                frame if frame.kind != FrameKind::ControlReply => break frame,
                frame => self.follow_lineage(Arc::new(frame.parse_json()?))?,
            }
        };
        let body = match frame.kind {
            FrameKind::Records => frame.body.clone(),
            FrameKind::CompressedRecords => decompress_body(&frame.body)?,
            _ => return Err(frame.parse_json::<ServiceError>()?.into()),
        };
        let RecordsFrame { header, entries } = RecordsFrame::decode(&body)?;
        let range = SavedRange { header, entries: body.slice_ref(entries) };
        if !self.has_parent {
            return Ok(Some(range));
        }
        self.received_body =
            (header.start == self.request.start).then_some((frame.kind, frame.body));
        Ok(self.skip_returned_entries(range)?)
    }

    /// Returns the part of `range` after the current position, unless it ends before that.
    fn skip_returned_entries(&self, range: SavedRange) -> Result<Option<SavedRange>, DecodeError> {
        let (start, SavedRange { header, entries }) = (self.request.start, &range);
        if header.start >= start || header.end < start {
            return Ok((header.end >= start).then_some(range));
        }
        let (_, rest) = RecordsFrame { header: *header, entries }.split_at(start)?;
        let entries = rest.map(|rest| entries.slice_ref(rest.entries)).unwrap_or_default();
        Ok(Some(SavedRange { header: RecordsHeader { start, ..*header }, entries }))
    }

    fn advance_position(&mut self, range: SavedRange) -> Result<SavedRange, TransportError> {
        let (header, entries) = (range.header, &range.entries[..]);
        if header.start != self.request.start {
            return Err(DecodeError(format!(
                "the records frame starts at {}, but the previous one ended at {}",
                header.start, self.request.start
            ))
            .into());
        }
        self.request.start = header.end;
        if header.saved >= header.start {
            self.is_lineage_current = true;
            self.request.origin = self.lineage.find_origin(header.end);
        }
        if self.partial_entries.is_empty() && !(RecordsFrame { header, entries }).is_partial() {
            return Ok(range);
        }
        self.partial_entries.extend_from_slice(entries);
        let entries =
            (header.end > header.start).then(|| std::mem::take(&mut self.partial_entries));
        Ok(SavedRange { header, entries: entries.unwrap_or_default().freeze() })
    }
}

/// The sources other than a replica. After any failure of theirs, a replica takes over.
impl Subscription {
    /// Returns whether the stream may continue from a source that has `lineage`.
    fn accept_source(&mut self, lineage: Arc<Lineage>) -> bool {
        // A buffer outlives a loss of its records, after which the log has another history key.
        let is_accepted = self.is_lineage_current
            && lineage.get_history_key() == self.lineage.get_history_key()
            && self.partial_entries.is_empty()
            && self.follow_lineage(lineage).is_ok();
        if is_accepted {
            (self.connection, self.silence_check) = (None, None);
            self.connection_attempts.clear();
        }
        is_accepted
    }

    fn open_feed_cursor(&mut self) {
        if self.feed_cursor.is_none()
            && let Some(member) = &self.feed_member
            && let Some((cursor, lineage)) = member.open_cursor(self.request.start)
            && self.accept_source(lineage)
        {
            self.feed_cursor = Some(cursor);
        }
    }

    /// Continues on a `connection` that has subscribed at or before the current position, unless
    /// its `lineage` does not fit. Returns whether it does.
    pub(crate) fn adopt_parent(&mut self, connection: Connection, lineage: Lineage) -> bool {
        let is_accepted = self.accept_source(lineage.into());
        if is_accepted {
            (self.connection, self.has_parent) = (Some(connection), true);
        }
        is_accepted
    }

    pub(crate) fn leave_parent(&mut self) {
        if std::mem::take(&mut self.has_parent) {
            (self.connection, self.silence_check, self.received_body) = (None, None, None);
        }
    }

    pub(crate) fn has_parent(&self) -> bool {
        self.has_parent
    }

    /// Returns the request for the log after the last range returned.
    pub(crate) fn get_request(&self) -> &Subscribe {
        &self.request
    }

    pub(crate) fn get_local_address(&self) -> std::io::Result<SocketAddr> {
        self.connection.as_ref().ok_or(std::io::ErrorKind::NotConnected)?.get_local_address()
    }

    /// Like [`Self::read_range`], with what a feed's buffer keeps of the frame.
    pub(crate) async fn read_buffered_frame(&mut self) -> Result<BufferedFrame, ClientError> {
        let range = self.read_range().await?;
        Ok(BufferedFrame::new(range, self.lineage.clone(), self.received_body.take()))
    }
}

#[cfg(test)]
mod tests {
    use surgepage_config::{ClusterConfig, LogReplicaConfig, PageServerConfig};
    use surgepage_protocol::lineage::{Origin, advance_term};
    use surgepage_protocol::{Epoch, Term};

    use super::*;

    /// Returns a subscription at position 100 that has not connected.
    fn create_subscription() -> Subscription {
        let config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            shard_count: 1,
            copies: 1,
            no_archive: true,
            log_replicas: vec![LogReplicaConfig {
                address: "127.0.0.1:1".to_owned(),
                data_directory: "log-replica-0".into(),
                ..Default::default()
            }],
            page_servers: vec![PageServerConfig {
                address: "127.0.0.1:2".to_owned(),
                data_directory: "page-server-0".into(),
                worker_count: 1,
                ..Default::default()
            }],
            ..Default::default()
        };
        Client::new(&config).unwrap().subscribe(Position(100))
    }

    /// Returns a lineage with one term for each start and history id.
    fn build_lineage(terms: &[(u64, u32)]) -> Arc<Lineage> {
        let mut lineage = Lineage::default();
        for (sequence, &(start, history_id)) in (1..).zip(terms) {
            let term = advance_term(Term(0), sequence, Some(history_id));
            lineage.start_term(Position(start), Origin { epoch: Epoch(7), term });
        }
        lineage.into()
    }

    /// Takes an empty frame from a replica that has `lineage`, and has saved the log up to `saved`.
    fn receive_idle_frame(subscription: &mut Subscription, lineage: &Arc<Lineage>, saved: u64) {
        let (start, saved) = (subscription.request.start, Position(saved));
        let header = RecordsHeader { start, end: start, saved, ..RecordsHeader::default() };
        subscription.lineage = lineage.clone();
        subscription.advance_position(SavedRange { header, entries: Bytes::new() }).unwrap();
    }

    #[tokio::test]
    async fn origin_is_taken_only_from_a_replica_that_has_saved_the_start() {
        let mut subscription = create_subscription();
        let (lagging, current) = (build_lineage(&[(0, 1)]), build_lineage(&[(0, 1), (50, 1)]));
        let origin = current.find_origin(Position(100));
        for (lineage, saved, expected) in
            [(&lagging, 40, None), (&current, 100, origin), (&lagging, 40, origin)]
        {
            receive_idle_frame(&mut subscription, lineage, saved);
            // The runtime ends before the attempt runs.
            subscription.start_attempt();
            assert_eq!(subscription.request.origin, expected);
        }
    }

    #[tokio::test]
    async fn feed_of_a_lost_history_is_refused_at_the_last_shared_position() {
        let mut subscription = create_subscription();
        let (lost, current) = (build_lineage(&[(0, 1)]), build_lineage(&[(0, 1), (100, 2)]));
        receive_idle_frame(&mut subscription, &current, 100);
        assert!(!subscription.accept_source(lost));
        assert!(subscription.accept_source(current));
    }
}

//! Splits each committed batch once, and routes its records to every subscriber of their shards.
//!
//! Each subscriber has its own position, so its frames are gap-free whoever joins or leaves.
//!
//! A batch can expand to many times its size for every subscriber. A split cannot be suspended, so a
//! subscriber with a full queue pauses, and continues with another split of that batch.

mod sink;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use surgepage_format::{PageId, Position, RecordError, RecordFormat};
use surgepage_protocol::page_changes::{PAGE_IDS_DIGEST, PageChangeEncoder};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader, decode_entry, encode_record_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};

use self::sink::{BatchSink, StagingArea, UNCONDITIONAL_ROUTE_COUNT};
use crate::entry::Entry;

const ENTRIES_OFFSET: usize = RecordsHeader::ENTRIES_OFFSET;

/// A frame ends at the first change of position after this many bytes. A fan-out that is behind
/// then still works within the CPU cache (journal/design/log/standby-source.md).
const FULL_FRAME_BYTES: usize = 60 << 10;

/// From this many bytes on, a frame that cannot end yet is sent as a partial one.
const PARTIAL_FRAME_BYTES: usize = 400 << 10;

/// The buffer that a subscriber keeps after a frame with a large batch.
const MAX_RETAINED_BUFFER_BYTES: usize = 512 << 10;

/// Takes a subscriber's frames.
pub trait FrameTarget {
    /// Takes the next frame.
    fn send_frame(&mut self, frame: &RecordsFrame<'_>);

    /// Takes the next frame as input for [`RecordsHeader::complete_frame`], which saves a copy.
    fn send_incomplete_frame(&mut self, header: RecordsHeader, frame: &mut [u8]) {
        self.send_frame(&RecordsFrame { header, entries: &frame[ENTRIES_OFFSET..] });
    }

    /// Identifies the connection. Its targets get their frames consecutively.
    fn get_connection_id(&self) -> u64 {
        0
    }

    /// Writes the frames that the targets of this connection have buffered.
    fn flush_frames(&mut self) {}

    /// Called after each full frame. If it returns true, the subscriber gets no more entries until
    /// [`Subscriber::resume_entries`].
    fn pause_if_full(&mut self) -> bool {
        false
    }
}

/// The fields that every subscriber's frames share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogProgress {
    /// The end of the saved log.
    pub saved: Position,
    /// The replicated horizon.
    pub horizon: Position,
    /// The version of the committed shard map.
    pub shard_map_version: u64,
}

/// One subscription.
pub struct Subscriber<Target> {
    /// Where its frames go.
    pub target: Target,
    /// See [`RecordsFrame::is_partial`]. The default is `false`.
    pub accepts_partial_frames: bool,
    /// `None` subscribes to whole batches.
    shards: Option<ShardSet>,
    /// If present, it takes the whole batches, and only their page ids are sent.
    page_ids: Option<Box<PageChangeEncoder>>,
    shard_set_digest: u64,
    /// The end of the last frame.
    sent: Position,
    /// Every entry up to here is sent. It passes `sent` only by a pause between partial frames.
    position: Position,
    /// How many entries after `position` to skip. It is `u64::MAX` during a pause.
    skipped_entry_count: u64,
    /// The last position in the partial frames since `sent`, and their count of its entries.
    partial_entries: Option<(Position, u64)>,
    /// The next frame: room for its headers, and its entries so far.
    frame: Vec<u8>,
    last_entry_position: Position,
}

impl<Target: FrameTarget> Subscriber<Target> {
    /// Creates a subscription to the records of `shards` after `start`.
    pub fn new(target: Target, start: Position, shards: Option<ShardSet>) -> Self {
        let shard_set_digest = shards.as_ref().map_or(0, ShardSet::compute_digest);
        Self {
            target,
            accepts_partial_frames: false,
            shards,
            page_ids: None,
            shard_set_digest,
            sent: start,
            position: start,
            skipped_entry_count: 0,
            partial_entries: None,
            frame: vec![0; ENTRIES_OFFSET],
            last_entry_position: start,
        }
    }

    /// Creates a subscription to the ids of the pages that change after `start`.
    pub fn for_page_ids(target: Target, start: Position) -> Self {
        let (page_ids, shard_set_digest) = (Some(Box::default()), PAGE_IDS_DIGEST);
        Self { page_ids, shard_set_digest, ..Self::new(target, start, None) }
    }

    /// Takes the batch from `start`, for a subscription without shards.
    fn push_whole_batch(
        &mut self,
        format: &dyn RecordFormat,
        start: Position,
        records: &[u8],
        progress: &LogProgress,
    ) -> Result<(), RecordError> {
        let end = start + records.len() as u64;
        if self.page_ids.as_ref().is_some_and(|ids| ids.get_byte_count() >= FULL_FRAME_BYTES) {
            self.send_frame(start, progress);
            self.target.flush_frames();
        }
        if let Some(page_ids) = self.page_ids.as_deref_mut().filter(|_| end > self.sent) {
            format.split_batch(start, records, page_ids)?;
        } else if let Some(entries) = self.prepare_entry(end, progress) {
            encode_record_entry(entries, PageId::default(), end, &[records]);
        }
        Ok(())
    }

    /// Returns the position up to which every entry is sent.
    pub fn get_sent_position(&self) -> Position {
        self.position
    }

    fn is_paused(&self) -> bool {
        self.skipped_entry_count == u64::MAX
    }

    /// Ends a pause. Call it between two fan-outs.
    pub fn resume_entries(&mut self) {
        if self.is_paused() {
            self.skipped_entry_count = self.partial_entries.map_or(0, |(_, count)| count);
        }
    }

    /// Returns the buffer for an entry at `position`, or `None` if that is already sent.
    #[inline(always)]
    fn prepare_entry(
        &mut self,
        position: Position,
        progress: &LogProgress,
    ) -> Option<&mut Vec<u8>> {
        if position <= self.position {
            return None;
        }
        if self.frame.len() >= ENTRIES_OFFSET + FULL_FRAME_BYTES {
            self.send_full_frame(position, progress);
        }
        if self.skipped_entry_count > 0 {
            self.skipped_entry_count -= u64::from(!self.is_paused());
            return None;
        }
        self.last_entry_position = position;
        Some(&mut self.frame)
    }

    /// Sends the entries before one at `position`, unless they must share its frame.
    #[cold]
    fn send_full_frame(&mut self, position: Position, progress: &LogProgress) {
        if position > self.last_entry_position {
            self.send_frame(self.last_entry_position, progress);
        } else if self.frame.len() >= ENTRIES_OFFSET + PARTIAL_FRAME_BYTES
            && self.accepts_partial_frames
        {
            self.count_partial_entries(position);
            self.send_frame(self.sent, progress);
        } else {
            return;
        }
        self.target.flush_frames();
        if self.target.pause_if_full() {
            self.skipped_entry_count = u64::MAX;
            self.position = self.partial_entries.map_or(self.sent, |_| Position(position.0 - 1));
        }
    }

    /// Adds the next frame's entries at `position` to `partial_entries`.
    fn count_partial_entries(&mut self, position: Position) {
        let earlier_entries = self.partial_entries.filter(|(last, _)| *last == position);
        let mut count = earlier_entries.map_or(0, |(_, count)| count);
        let mut entries = &self.frame[ENTRIES_OFFSET..];
        while !entries.is_empty() {
            let entry = decode_entry(&mut entries).expect("the fan-out has encoded the entry");
            count += u64::from(entry.0 == position);
        }
        self.partial_entries = Some((position, count));
    }

    fn send_frame(&mut self, end: Position, progress: &LogProgress) {
        if let Some(page_ids) = &mut self.page_ids {
            page_ids.finish_frame(&mut self.frame, end);
        }
        let header = RecordsHeader {
            start: self.sent,
            end,
            // A heartbeat's `end` may be only the subscriber's own start.
            saved: if end > self.sent { progress.saved.max(end) } else { progress.saved },
            horizon: progress.horizon.min(end),
            shard_map_version: progress.shard_map_version,
            shard_set_digest: self.shard_set_digest,
        };
        self.target.send_incomplete_frame(header, &mut self.frame);
        self.frame.truncate(ENTRIES_OFFSET);
        self.frame.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        if end > self.sent {
            (self.sent, self.position, self.partial_entries) = (end, end, None);
        }
    }
}

/// Subscribers that follow the log together.
pub struct Fanout<Target> {
    format: Arc<dyn RecordFormat>,
    /// The end of the last batch.
    position: Position,
    router: Router<Target>,
    staging: Box<StagingArea>,
}

struct Router<Target> {
    shard_count: u32,
    progress: LogProgress,
    /// Sorted by connection id.
    subscribers: Vec<Subscriber<Target>>,
    /// For each shard, where its subscribers start in `routes`. Empty when it needs a rebuild.
    route_starts: Vec<u32>,
    /// Subscriber indexes by shard, then those of the subscribers to whole batches, then padding.
    routes: Vec<u32>,
}

impl<Target: FrameTarget> Fanout<Target> {
    /// Creates a fan-out without subscribers, whose next batch includes `position` or starts there.
    pub fn new(format: Arc<dyn RecordFormat>, shard_count: u32, position: Position) -> Self {
        let (progress, subscribers, route_starts, routes, staging) = Default::default();
        let router = Router { shard_count, progress, subscribers, route_starts, routes };
        Self { format, position, router, staging }
    }

    /// Returns the end of the last batch.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the number of subscribers.
    pub fn get_subscriber_count(&self) -> usize {
        self.router.subscribers.len()
    }

    /// Iterates over the subscribers' targets.
    pub fn iterate_targets(&self) -> impl Iterator<Item = &Target> {
        self.router.subscribers.iter().map(|subscriber| &subscriber.target)
    }

    /// Adds a subscriber, which must be paused, or not behind [`Self::get_position`].
    pub fn add_subscriber(&mut self, subscriber: Subscriber<Target>) {
        assert!(
            subscriber.position >= self.position || subscriber.is_paused(),
            "the subscriber would miss records"
        );
        let (subscribers, id) =
            (&mut self.router.subscribers, subscriber.target.get_connection_id());
        let index = subscribers.partition_point(|other| other.target.get_connection_id() <= id);
        subscribers.insert(index, subscriber);
        self.router.route_starts.clear();
    }

    /// Removes the subscribers that match `predicate`. They can continue elsewhere only after
    /// [`Self::send_frames`].
    pub fn remove_subscribers(
        &mut self,
        mut predicate: impl FnMut(&Target) -> bool,
    ) -> Vec<Subscriber<Target>> {
        let subscribers = &mut self.router.subscribers;
        let removed: Vec<_> =
            subscribers.extract_if(.., |entry| predicate(&entry.target)).collect();
        if !removed.is_empty() {
            self.router.route_starts.clear();
        }
        removed
    }

    /// Sets the header fields of the frames that follow.
    pub fn set_progress(&mut self, progress: LogProgress) {
        self.router.progress = progress;
    }

    /// Calls [`Self::push_batch`] for each batch of `entries`.
    pub fn push_entries(&mut self, entries: &[Entry]) -> Result<(), RecordError> {
        let mut batches = entries.iter().flat_map(Entry::iterate_batches);
        batches.try_for_each(|batch| self.push_batch(batch.start, batch.records))
    }

    /// Routes the next committed batch, which starts at `start`, and skips an earlier one. Full
    /// frames are sent at once.
    ///
    /// After an error, every subscription of this fan-out must end.
    pub fn push_batch(&mut self, start: Position, records: &[u8]) -> Result<(), RecordError> {
        let (router, end) = (&mut self.router, start + records.len() as u64);
        if end <= self.position {
            return Ok(());
        } else if start > self.position {
            let reason = format!("the batch {start}..{end} does not continue at {}", self.position);
            return Err(RecordError { offset: 0, reason });
        }
        self.position = end;
        if router.route_starts.is_empty() {
            router.build_routes();
        }
        let route_count = router.routes.len() - UNCONDITIONAL_ROUTE_COUNT;
        let whole_batch_routes =
            &router.routes[router.route_starts[router.shard_count as usize] as usize..route_count];
        for &index in whole_batch_routes {
            let subscriber = &mut router.subscribers[index as usize];
            subscriber.push_whole_batch(&*self.format, start, records, &router.progress)?;
        }
        if whole_batch_routes.len() < router.subscribers.len() {
            let mut sink = BatchSink::new(router, &mut self.staging, records);
            self.format.split_batch(start, records, &mut sink)?;
            sink.flush_records();
        }
        Ok(())
    }

    /// Sends every subscriber that is behind, and not paused, a frame up to [`Self::get_position`]. With
    /// `is_heartbeat`, the others get an empty frame.
    pub fn send_frames(&mut self, is_heartbeat: bool) {
        let groups = self.router.subscribers.chunk_by_mut(|left, right| {
            left.target.get_connection_id() == right.target.get_connection_id()
        });
        for group in groups {
            for subscriber in group.iter_mut() {
                if subscriber.position < self.position && !subscriber.is_paused() {
                    subscriber.send_frame(self.position, &self.router.progress);
                } else if is_heartbeat {
                    subscriber.send_frame(subscriber.sent, &self.router.progress);
                }
            }
            group[0].target.flush_frames();
        }
    }
}

impl<Target> Router<Target> {
    fn build_routes(&mut self) {
        let mut pairs = Vec::new();
        for (index, subscriber) in (0..).zip(&self.subscribers) {
            match &subscriber.shards {
                Some(shards) => pairs.extend(
                    shards.0.range(..ShardId(self.shard_count)).map(|shard| (shard.0, index)),
                ),
                None => pairs.push((self.shard_count, index)),
            }
        }
        // A counting sort by shard, since standby subscribers join and leave often.
        let starts = &mut self.route_starts;
        starts.resize(self.shard_count as usize + 1, 0);
        pairs.iter().for_each(|(shard, _)| starts[*shard as usize] += 1);
        (1..starts.len()).for_each(|shard| starts[shard] += starts[shard - 1]);
        self.routes.resize(pairs.len() + UNCONDITIONAL_ROUTE_COUNT, 0);
        for (shard, index) in pairs {
            starts[shard as usize] -= 1;
            self.routes[starts[shard as usize] as usize] = index;
        }
    }
}

use surgepage_format::{FileId, Page, RecordSink, RecordTraits, RedoError, Truncation};
use surgepage_protocol::records::encode_truncation_entry;

use super::*;

const SHARD_COUNT: u32 = 16;
const RECORD_BYTES: usize = 200;

/// The first byte of a record selects how its payload is passed, and the second selects its page.
struct MixedFormat;

impl RecordFormat for MixedFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        for (count, record) in (1..).zip(batch.chunks(RECORD_BYTES)) {
            let (page_id, position) =
                (PageId::new(record[1].into(), 0), start + count * RECORD_BYTES as u64);
            let truncation =
                Truncation { first_file: FileId(1), last_file: FileId(2), block_count: 3 };
            match record[0] {
                0 => sink.push_truncation(position, truncation),
                1 => sink.push_record(page_id, position, &[&record[..9], &record[20..]]),
                2 => sink.push_record(page_id, position, &[&[record[2]; 30]]),
                _ => sink.push_record(page_id, position, &[record]),
            }
        }
        Ok(())
    }

    fn describe_record(&self, _: &[u8]) -> RecordTraits {
        unreachable!()
    }

    fn apply_record(
        &self,
        _: PageId,
        _: Position,
        _: &[u8],
        _: &mut Page,
    ) -> Result<(), RedoError> {
        unreachable!()
    }
}

/// As a sink, it computes the entries that it must receive as a target.
#[derive(Default)]
struct CheckedTarget {
    shards: ShardSet,
    start: Position,
    expected_entries: Vec<u8>,
    received_entries: Vec<u8>,
}

impl FrameTarget for CheckedTarget {
    fn send_frame(&mut self, frame: &RecordsFrame<'_>) {
        self.received_entries.extend(frame.entries);
    }

    fn get_connection_id(&self) -> u64 {
        self.start.0 % 3
    }
}

impl RecordSink for CheckedTarget {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if position > self.start && self.shards.0.contains(&ShardId::for_page(page_id, SHARD_COUNT))
        {
            encode_record_entry(&mut self.expected_entries, page_id, position, payload_parts);
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        if position > self.start {
            encode_truncation_entry(&mut self.expected_entries, position, truncation);
        }
    }
}

#[test]
fn each_subscriber_gets_its_records_and_all_truncations_in_order() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut log = vec![0; 5000 * RECORD_BYTES];
        random.fill(&mut log);
        let mut fanout = Fanout::new(Arc::new(MixedFormat), SHARD_COUNT, Position(0));
        for _ in 0..random.usize(1..10) {
            let shards =
                ShardSet((0..SHARD_COUNT).filter(|_| random.bool()).map(ShardId).collect());
            let start = Position(random.u64(..100_000));
            let mut target = CheckedTarget { shards: shards.clone(), start, ..Default::default() };
            MixedFormat.split_batch(Position(0), &log, &mut target).unwrap();
            fanout.add_subscriber(Subscriber::new(target, start, Some(shards)));
        }
        for batch in log.chunks(random.usize(1..500) * RECORD_BYTES) {
            fanout.push_batch(fanout.get_position(), batch).unwrap();
        }
        fanout.send_frames(false);
        for Subscriber { target, .. } in fanout.remove_subscribers(|_| true) {
            assert!(target.received_entries == target.expected_entries, "seed {seed}");
        }
    }
}

/// Each byte is a record with a page change, and its value times 100 truncations.
struct ExpandingFormat;

impl RecordFormat for ExpandingFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        for (offset, &value) in (1..).zip(batch) {
            sink.push_record(
                PageId::new((start.0 + offset).into(), 0),
                start + offset,
                &[&[value]],
            );
            for file in (0..100 * u128::from(value)).map(FileId) {
                let truncation = Truncation { first_file: file, last_file: file, block_count: 0 };
                sink.push_truncation(start + offset, truncation);
            }
        }
        Ok(())
    }

    fn describe_record(&self, _: &[u8]) -> RecordTraits {
        unreachable!()
    }

    fn apply_record(
        &self,
        _: PageId,
        _: Position,
        _: &[u8],
        _: &mut Page,
    ) -> Result<(), RedoError> {
        unreachable!()
    }
}

/// A target whose socket takes nothing until the test resets `queued_bytes`.
#[derive(Default)]
struct QueuedTarget {
    checked: CheckedTarget,
    end: Position,
    partial_entries: Vec<u8>,
    queued_bytes: usize,
    max_queued_bytes: usize,
}

impl FrameTarget for QueuedTarget {
    fn send_frame(&mut self, frame: &RecordsFrame<'_>) {
        let RecordsHeader { start, end, .. } = frame.header;
        assert_eq!(std::mem::replace(&mut self.end, end), start);
        self.queued_bytes += frame.entries.len();
        self.partial_entries.extend(frame.entries);
        if end > start {
            let mut entries = &self.partial_entries[..];
            while !entries.is_empty() {
                assert!((start + 1..=end).contains(&decode_entry(&mut entries).unwrap().0));
            }
            self.checked.received_entries.append(&mut self.partial_entries);
        }
    }

    fn pause_if_full(&mut self) -> bool {
        self.queued_bytes > self.max_queued_bytes
    }
}

#[test]
fn subscriber_pauses_within_a_batch_and_later_gets_each_entry_once() {
    const BATCH_BYTES: usize = 4;
    for seed in 0..5 {
        let mut random = fastrand::Rng::with_seed(seed);
        let log = Vec::from_iter((0..16).map(|_| [0, 1, 20, 255][random.usize(..4)]));
        let mut subscribers = Vec::from_iter((0..4).map(|index| {
            let shards =
                ShardSet((0..SHARD_COUNT).filter(|_| random.bool()).map(ShardId).collect());
            let mut checked = CheckedTarget { shards: shards.clone(), ..Default::default() };
            ExpandingFormat.split_batch(Position(0), &log, &mut checked).unwrap();
            let max_queued_bytes = index * PARTIAL_FRAME_BYTES;
            let target = QueuedTarget { checked, max_queued_bytes, ..Default::default() };
            let subscriber = Subscriber::new(target, Position(0), Some(shards));
            Subscriber { accepts_partial_frames: index != 1, ..subscriber }
        }));
        while let Some(position) = (subscribers.iter().map(Subscriber::get_sent_position).min())
            .filter(|position| position.0 < log.len() as u64)
        {
            let mut fanout = Fanout::new(Arc::new(ExpandingFormat), SHARD_COUNT, position);
            for mut subscriber in subscribers {
                subscriber.target.queued_bytes = 0;
                subscriber.resume_entries();
                fanout.add_subscriber(subscriber);
            }
            // A step may end before the batch of a subscriber's pause.
            let batch_count = position.0 as usize / BATCH_BYTES + random.usize(..3);
            for (index, batch) in log.chunks(BATCH_BYTES).enumerate().take(batch_count) {
                fanout.push_batch(Position((index * BATCH_BYTES) as u64), batch).unwrap();
            }
            fanout.send_frames(true);
            subscribers = fanout.remove_subscribers(|_| true);
            for Subscriber { target, .. } in subscribers.iter().filter(|s| s.accepts_partial_frames)
            {
                assert!(target.queued_bytes < target.max_queued_bytes + PARTIAL_FRAME_BYTES + 100);
            }
        }
        for Subscriber { target: QueuedTarget { checked, .. }, .. } in subscribers {
            assert!(checked.received_entries == checked.expected_entries, "seed {seed}");
        }
    }
}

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

//! Checks the frames that log replicas send to page servers.

use std::ops::RangeInclusive;

use surgepage_format::native::NativeFormat;
use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_protocol::records::{RecordsHeader, encode_record_entry, encode_truncation_entry};
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::log::checker::LogChecker;
use crate::world::World;

/// Checks that a frame holds exactly the saved records of `shards` in its range, which starts at the
/// subscriber's `position`. After a forced recovery, that position can be past the saved log.
pub fn check_frame(
    header: &RecordsHeader,
    entries: &[u8],
    position: Position,
    shards: &ShardSet,
    world: &World,
    log: &LogChecker,
) {
    let saved = log.get_commit().position.max(world.config.start_position);
    assert_eq!(header.start, position, "P2: a frame does not continue the subscription");
    assert!(header.saved <= saved, "P3: a frame names the unsaved position {}", header.saved);
    let max_end = if log.has_lost_epoch() { saved.max(position) } else { saved };
    assert!(header.end <= max_end, "P2: a frame ends at {}, past the saved log", header.end);
    let mut expected = ExpectedEntries {
        positions: header.start + 1..=header.end,
        shards,
        shard_count: world.config.shard_count,
        entries: Vec::new(),
    };
    for batch in
        log.iterate_batches_after(header.start).take_while(|batch| batch.start < header.end)
    {
        let result = NativeFormat::default().split_batch(batch.start, batch.records, &mut expected);
        result.expect("saved batches are valid");
    }
    assert!(entries == expected.entries, "P2: wrong records in the frame {header:?}");
}

struct ExpectedEntries<'a> {
    positions: RangeInclusive<Position>,
    shards: &'a ShardSet,
    shard_count: u32,
    entries: Vec<u8>,
}

impl RecordSink for ExpectedEntries<'_> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if self.positions.contains(&position)
            && self.shards.0.contains(&ShardId::for_page(page_id, self.shard_count))
        {
            encode_record_entry(&mut self.entries, page_id, position, payload_parts);
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        if self.positions.contains(&position) {
            encode_truncation_entry(&mut self.entries, position, truncation);
        }
    }
}

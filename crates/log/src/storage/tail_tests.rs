//! Telling damage to the last blocks of a log from a torn write, after a reboot.

use std::ops::Range;
use std::sync::Arc;

use surgepage_config::ClusterConfig;
use surgepage_protocol::control::log::DiskTrust;
use surgepage_protocol::{Term, WriterId};

use super::{BLOCK_BYTES, LogFile, LogStorage, RecoveredLog, SegmentWriter, VoteRecord};
use crate::entry::{Batch, EntryBuilder};
use crate::tests::MemoryDisk;
use crate::{Limits, LocalLog};

const LIMITS: Limits = Limits { segment_bytes: 64 << 10, cache_bytes: 64 << 10, window_bytes: 1 };
const FILE: Option<LogFile> = Some(LogFile::Segment(0));
const RECORD_BYTE: u8 = 0xa5;

struct Scenario {
    disk: Arc<MemoryDisk>,
    writer: SegmentWriter,
    log: LocalLog,
}

impl Scenario {
    /// Syncs each of `entry_count` entries with a write of its own.
    fn new(entry_count: usize) -> Self {
        let disk = Arc::<MemoryDisk>::default();
        let (storage, recovered) =
            LogStorage::open(disk.clone(), &ClusterConfig::default(), LIMITS.segment_bytes)
                .unwrap();
        let writer = storage.start_writer(&recovered, 1).unwrap();
        let mut log = LocalLog::new(LIMITS, recovered);
        log.save_vote(VoteRecord { term: Term(1), trust: DiskTrust::Proven, ..Default::default() });
        let mut scenario = Self { disk, writer, log };
        (0..entry_count).for_each(|_| scenario.append_entry(300));
        scenario
    }

    fn append_entry(&mut self, byte_count: usize) {
        let (end, records) = (self.log.get_end(), &vec![RECORD_BYTE; byte_count]);
        let mut builder = EntryBuilder::new(Term(1), end);
        builder.push_batch(&Batch {
            writer: WriterId(1),
            sequence: 1,
            start: end.position,
            records,
        });
        self.log.append_entry(builder.seal_entry());
        let mut writes = Vec::new();
        self.log.take_writes(&mut writes);
        while !writes.is_empty() {
            writes.drain(..self.writer.perform_writes(&writes).unwrap());
        }
    }

    fn read_segment(&self) -> Vec<u8> {
        self.disk.0.lock().unwrap()[&FILE].clone()
    }

    /// Returns `block_count` blocks, from the last one with records.
    fn find_tail_range(&self, block_count: usize) -> Range<usize> {
        let offset = self.read_segment().windows(8).rposition(|bytes| bytes == [RECORD_BYTE; 8]);
        let start = offset.unwrap() / BLOCK_BYTES * BLOCK_BYTES;
        start..start + block_count * BLOCK_BYTES
    }

    /// Recovers the log with the contents `segment`, and without the mark.
    fn recover_log(&self, segment: Vec<u8>) -> RecoveredLog {
        let mut files = self.disk.0.lock().unwrap().clone();
        files.remove(&None);
        files.insert(FILE, segment);
        let disk = Arc::new(MemoryDisk(files.into(), Default::default()));
        LogStorage::open(disk, &ClusterConfig::default(), LIMITS.segment_bytes).unwrap().1
    }

    fn recover_damaged_log(&self, block_count: usize, byte: u8) -> RecoveredLog {
        let mut segment = self.read_segment();
        segment[self.find_tail_range(block_count)].fill(byte);
        self.recover_log(segment)
    }
}

#[test]
fn damaged_last_block_is_reported_if_it_loses_more_than_the_last_write() {
    for entry_count in 1..40 {
        for byte in [0, 0x33] {
            let recovered = Scenario::new(entry_count).recover_damaged_log(1, byte);
            let is_reported = recovered.vote.trust == DiskTrust::Stale;
            assert!(is_reported || recovered.entries.len() + 1 == entry_count, "{entry_count}");
        }
    }
}

#[test]
fn damaged_tail_of_any_length_is_reported_once_the_sync_is_recorded() {
    for entry_count in 1..40 {
        let mut scenario = Scenario::new(entry_count);
        scenario.writer.record_sync().unwrap();
        for (block_count, byte) in [(1, 0), (1, 0x33), (4, 0), (4, 0x33)] {
            let trust = scenario.recover_damaged_log(block_count, byte).vote.trust;
            assert_eq!(trust, DiskTrust::Stale, "{entry_count} entries, {block_count} blocks");
        }
    }
}

#[test]
fn torn_write_is_no_damage() {
    let mut random = fastrand::Rng::with_seed(1);
    for entry_count in 1..40 {
        let mut scenario = Scenario::new(entry_count);
        scenario.writer.record_sync().unwrap();
        let mut segment = scenario.read_segment();
        scenario.append_entry(random.usize(1..10_000));
        for (old, new) in segment.chunks_mut(512).zip(scenario.read_segment().chunks(512)) {
            if random.bool() {
                old.copy_from_slice(new);
            }
        }
        let recovered = scenario.recover_log(segment);
        assert_eq!((recovered.vote.trust, recovered.damage), (DiskTrust::Unproven, None));
        assert!(recovered.entries.len() >= entry_count);
    }
}

#[test]
#[should_panic(expected = "known issue: a damaged last write passes for a torn one")]
fn damaged_last_write_is_reported() {
    let mut scenario = Scenario::new(1);
    scenario.writer.record_sync().unwrap();
    scenario.append_entry(2 * BLOCK_BYTES);
    let trust = scenario.recover_damaged_log(1, 0x33).vote.trust;
    assert_eq!(trust, DiskTrust::Stale, "known issue: a damaged last write passes for a torn one");
}

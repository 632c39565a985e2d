//! Directories that other releases have written.

use surgepage_format::Position;
use surgepage_protocol::message::{Append, Appended};
use surgepage_protocol::{ServiceError, Term, WriterId};

use super::format::{MetadataRecord, SegmentRecord};
use super::*;
use crate::LogState;
use crate::entry::{Batch, ControlCommand, EntryBuilder};
use crate::tests::{MemoryDisk, open_storage, write_term};

/// Returns the damage of a version 1 log with `spare_count` spare files that loses its first file.
fn find_damage_without_oldest_segment(spare_count: usize) -> Option<LogDamage> {
    let disk = Arc::<MemoryDisk>::default();
    // Recovery would miss the oldest entries anyway if they were not committed.
    write_term(&disk, Term(1), 0, &vec![vec![1; 2000]; 40], true);
    for file in disk.list_segment_files().unwrap().into_iter().map(LogFile::Segment) {
        let record = SegmentRecord::read_file_header(&*disk, file).unwrap().unwrap();
        let header = SegmentRecord { cluster_id: None, ..record }.encode_file_header();
        disk.write_blocks(file, 0, &[&header]).unwrap();
    }
    let file_bytes = disk.get_file_length(LogFile::Segment(0)).unwrap();
    for number in (1000..).take(spare_count) {
        disk.allocate_file(LogFile::Segment(number), file_bytes).unwrap();
    }
    assert_eq!(open_storage(&disk).unwrap().1.damage, None);
    disk.0.lock().unwrap().remove(&Some(LogFile::Segment(0)));
    open_storage(&disk).unwrap().1.damage
}

#[test]
fn missing_oldest_segment_of_a_long_version_1_log_is_damage() {
    for spare_count in [0, 31, 32] {
        let damage = find_damage_without_oldest_segment(spare_count);
        assert!(matches!(damage, Some(LogDamage::MissingStart { .. })), "{damage:?}");
    }
}

#[test]
fn intact_snapshot_of_another_format_is_refused() {
    let disk = Arc::<MemoryDisk>::default();
    let (storage, recovered) = open_storage(&disk).unwrap();
    let (previous, commit, is_base, retained_entries) = Default::default();
    let start = SegmentStart {
        previous,
        commit,
        is_base,
        snapshot: vec![0xff; 64].into(),
        retained_entries,
    };
    let mut writer = storage.start_writer(&recovered, 1).unwrap();
    writer.perform_writes(&[StorageWrite::StartSegment(start)]).unwrap();
    assert!(matches!(open_storage(&disk), Err(StorageError::UnknownSnapshot(_))));
}

/// Returns the reply to `batch` as the resend of "one", which an earlier release has saved.
fn resend_after_upgrade(
    batch: &'static [u8],
    is_trimmed: bool,
) -> Result<Option<Appended>, ServiceError> {
    let (disk, writer) = (Arc::<MemoryDisk>::default(), WriterId(1));
    let mut builder = EntryBuilder::new(Term(1), LogPoint::default());
    builder.push_control(&ControlCommand::OpenWriter { writer, is_exclusive: false });
    builder.push_batch(&Batch { writer, sequence: 1, start: Position(0), records: b"one" });
    let (mut entry, mut state) = (builder.seal_entry(), LogState::new(Position(0)));
    let build_start = |state: &LogState, point| {
        // An earlier release has no such member.
        let mut snapshot = crate::encode_postcard(state);
        let offset = snapshot.windows(15).position(|name| name == b"batch_checksums").unwrap();
        snapshot[offset] = b'_';
        let (previous, commit, snapshot) = (point, point, snapshot.into());
        SegmentStart { previous, commit, is_base: false, snapshot, retained_entries: None }
    };
    let mut writes = vec![StorageWrite::StartSegment(build_start(&state, LogPoint::default()))];
    // Another writer fills several later segments.
    for sequence in 1..=20 {
        state.apply_entry(&entry);
        let end = entry.end;
        writes.push(StorageWrite::Entry(entry));
        writes.push(StorageWrite::StartSegment(build_start(&state, end)));
        let mut builder = EntryBuilder::new(Term(1), end);
        let (writer, start, records) = (WriterId(2), end.position, &[0; 2000]);
        builder.push_batch(&Batch { writer, sequence, start, records });
        entry = builder.seal_entry();
    }
    let (storage, recovered) = open_storage(&disk).unwrap();
    assert!(2 * storage.segment_bytes < 19 * 2000);
    let mut segment_writer = storage.start_writer(&recovered, 1).unwrap();
    for write in writes {
        segment_writer.perform_writes(&[write]).unwrap();
    }
    if is_trimmed {
        storage.trim_segments(Position(3)).unwrap();
    }
    let append =
        Append { writer, sequence: 1, expected_start: None, condition: None, batch: batch.into() };
    open_storage(&disk).unwrap().1.state.check_append(&append)
}

#[test]
fn resent_batch_is_compared_although_the_snapshot_has_no_checksums() {
    let original = Appended { start: Position(0), end: Position(3) };
    assert_eq!(resend_after_upgrade(b"one", false), Ok(Some(original)));
    assert!(matches!(resend_after_upgrade(b"two", false), Err(ServiceError::Invalid { .. })));
}

#[test]
fn resent_batch_is_not_acknowledged_if_an_earlier_release_has_trimmed_it() {
    for batch in [b"one", b"two"] {
        assert!(matches!(resend_after_upgrade(batch, true), Err(ServiceError::Fenced { .. })));
    }
    assert!(matches!(resend_after_upgrade(b"three", true), Err(ServiceError::Invalid { .. })));
}

/// Every segment starts with a snapshot, for which commits wait.
#[test]
#[should_panic(expected = "known issue: idle sessions enlarge every segment's snapshot")]
fn snapshot_with_a_full_table_of_idle_sessions_is_no_larger_than_a_large_batch() {
    let mut state = LogState::new(Position(0));
    let version = surgepage_protocol::ProtocolVersion::CURRENT;
    state.apply_control(ControlCommand::Annotate(crate::annotations::Annotation::ClusterVersion(
        version,
    )));
    let mut start = Position(1 << 36);
    for writer in (1..=crate::MAX_SESSIONS as u64).map(WriterId) {
        state.apply_control(ControlCommand::OpenWriter { writer, is_exclusive: false });
        for sequence in 1..=64 {
            let batch = Batch { writer, sequence, start, records: &[0; 40] };
            state.apply_batch(&batch, surgepage_format::mix_bits(start.0) as u32);
            start = batch.get_end();
        }
    }
    let byte_count = crate::encode_postcard(&state).len();
    assert!(
        byte_count <= 1 << 20,
        "known issue: idle sessions enlarge every segment's snapshot, to {byte_count} bytes"
    );
}

//! Directories that other releases have written.

use super::format::{MetadataRecord, SegmentRecord};
use super::*;
use crate::tests::{MemoryDisk, open_storage, run_term};

#[test]
fn missing_oldest_segment_of_a_long_version_1_log_is_damage() {
    let disk = Arc::<MemoryDisk>::default();
    run_term(&disk, 1, 0, &vec![vec![1; 2000]; 40]);
    for file in disk.list_segment_files().unwrap().into_iter().map(LogFile::Segment) {
        let record = SegmentRecord::read_file_header(&*disk, file).unwrap().unwrap();
        let header = SegmentRecord { cluster_id: None, ..record }.encode_file_header();
        disk.write_blocks(file, 0, &[&header]).unwrap();
    }
    assert_eq!(open_storage(&disk).unwrap().1.damage, None);
    disk.0.lock().unwrap().remove(&Some(LogFile::Segment(0)));
    let damage = open_storage(&disk).unwrap().1.damage;
    assert!(matches!(damage, Some(LogDamage::MissingStart { .. })), "{damage:?}");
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

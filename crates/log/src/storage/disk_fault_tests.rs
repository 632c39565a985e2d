//! Full disks and unreadable blocks.

use super::format::FILE_HEADER_BYTES;
use super::*;
use crate::tests::{MemoryDisk, open_storage, run_term};

#[test]
fn log_opens_on_a_disk_that_refuses_every_allocation() {
    let disk = Arc::<MemoryDisk>::default();
    run_term(&disk, 1, 0, &[vec![1; 100]]);
    disk.1.lock().unwrap().is_full = true;
    let (storage, recovered) = open_storage(&disk).unwrap();
    storage.start_writer(&recovered, 2).unwrap();
    assert_eq!(open_storage(&disk).unwrap().1.get_end().index, 1);
}

#[test]
fn unreadable_blocks_are_repaired() {
    let (disk, file) = (Arc::<MemoryDisk>::default(), LogFile::Segment(0));
    let expected_entries = run_term(&disk, 1, 0, &vec![vec![1; 500]; 20]);
    let (storage, _) = open_storage(&disk).unwrap();
    disk.1.lock().unwrap().unreadable_block = Some((file, FILE_HEADER_BYTES));
    assert!(open_storage(&disk).is_err(), "a read error was taken for the end of the log");
    let error = storage.read_entries(ReadStart::AfterIndex(0), 20).unwrap_err();
    assert!(error.to_string().contains(&file.to_string()), "{error}");
    storage.repair_entries(error.get_repairable_entry().unwrap(), &expected_entries).unwrap();
    assert_eq!(open_storage(&disk).unwrap().1.entries, expected_entries);

    disk.1.lock().unwrap().unreadable_block = Some((file, 0));
    assert!(
        (0..).map_while(|age| storage.repair_header(age).unwrap()).any(|is_repaired| is_repaired)
    );
    assert_eq!(open_storage(&disk).unwrap().1.entries, expected_entries);
}

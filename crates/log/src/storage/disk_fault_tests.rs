//! Full disks and unreadable blocks.

use surgepage_config::ClusterConfig;
use surgepage_protocol::Term;
use surgepage_protocol::control::log::DiskTrust;

use super::format::FILE_HEADER_BYTES;
use super::*;
use crate::tests::{MemoryDisk, open_storage, run_term};

#[test]
fn log_opens_on_a_disk_that_refuses_every_allocation() {
    let disk = Arc::<MemoryDisk>::default();
    run_term(&disk, Term(1), 0, &[vec![1; 100]]);
    disk.1.lock().unwrap().is_full = true;
    let (storage, recovered) = open_storage(&disk).unwrap();
    storage.start_writer(&recovered, 2).unwrap();
    assert_eq!(open_storage(&disk).unwrap().1.get_end().index, 1);
}

#[test]
fn unreadable_blocks_are_repaired() {
    let (disk, file) = (Arc::<MemoryDisk>::default(), LogFile::Segment(0));
    let expected_entries = run_term(&disk, Term(1), 0, &vec![vec![1; 500]; 20]);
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

#[test]
fn unreadable_log_is_discarded_as_stale_and_keeps_its_term() {
    let segment = LogFile::Segment(0);
    let blocks = [0, BLOCK_BYTES, FILE_HEADER_BYTES].map(|offset| (segment, offset));
    for block in blocks.into_iter().chain([(LogFile::Vote, 0)]) {
        let disk = Arc::<MemoryDisk>::default();
        run_term(&disk, Term(7), 0, &vec![vec![1; 500]; 4]);
        let segment_bytes = open_storage(&disk).unwrap().0.segment_bytes;
        disk.1.lock().unwrap().unreadable_block = Some(block);
        let result = open_storage(&disk);
        assert!(matches!(result, Err(StorageError::Io(error)) if is_media_error(&error)));
        let log = UnreadableLog::open(disk.clone(), &ClusterConfig::default(), segment_bytes);
        log.unwrap().discard_log().unwrap();
        let (_, recovered) = open_storage(&disk).unwrap();
        assert_eq!((recovered.vote.term, recovered.vote.trust), (Term(7), DiskTrust::Stale));
        assert!(recovered.damage.is_some() && recovered.get_end().index == 0, "{block:?}");
    }
}

#[test]
fn lack_of_file_descriptors_is_no_media_error() {
    // `ENFILE`, `EMFILE` and `ENODEV`.
    for code in [23, 24, 19] {
        assert!(!is_media_error(&std::io::Error::from_raw_os_error(code)), "{code}");
    }
}

//! Read errors, interrupted repairs, and slots that hold another page's image.

use surgepage_format::native::Operation;
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, compute_checksum};
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{BLOCK_BYTES, BlockingIo, IoKind, OpenError, ReadError, Store, StoreFile};

use crate::harness::Harness;

const PAGE: PageId = PageId::new(1, 7);

pub fn read_file(harness: &mut Harness, file: StoreFile) -> Vec<u8> {
    let mut bytes = vec![0; harness.disk.get_length(file).unwrap() as usize];
    harness.disk.run_operation(IoKind::Read, file, 0, &mut bytes).unwrap();
    bytes
}

/// Overwrites `file`, and opens the store again.
pub fn replace_file(harness: &mut Harness, file: StoreFile, mut bytes: Vec<u8>) {
    harness.disk.run_operation(IoKind::Write, file, 0, &mut bytes).unwrap();
    let format = std::sync::Arc::new(crate::model::TestFormat);
    harness.store = harness.disk.open_store(harness.config, format).unwrap();
}

#[test]
fn read_errors_during_replay_destroy_no_page() {
    assert_failed_reads_destroy_no_page(false);
}

#[test]
fn wrong_bytes_for_a_minute_during_replay_destroy_no_page() {
    assert_failed_reads_destroy_no_page(true);
}

fn assert_failed_reads_destroy_no_page(is_read_failure_silent: bool) {
    let mut harness = Harness::new(1, 64 << 20);
    harness.is_read_failure_silent = is_read_failure_silent;
    harness.append_uniform_records(300, 2000);
    harness.apply_everything();
    harness.restart(false);
    harness.failing_read_count = u32::MAX;
    harness.append_uniform_records(300, 2000);
    harness.horizon = harness.log.end;
    harness.ingest_frame(usize::MAX);
    // A worker resumes replay twice a second.
    for _ in 0..120 {
        harness.store.resume_suspended_replay();
        harness.run_until_idle(Position::MAX);
        harness.commit();
    }

    harness.failing_read_count = 0;
    harness.apply_everything();
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}

#[test]
fn dropped_middle_version_leaves_no_newer_position_dependent_on_the_older_one() {
    let mut harness = Harness::new(1, 64 << 20);
    let old_image = append_image_with_trailer(&mut harness, PAGE.block);
    harness.apply_everything();
    let [middle, newest] = [1, 2].map(|byte| {
        harness.log.append_record(PAGE, Operation::Write { offset: 0, data: &[byte] });
        harness.apply_everything();
        harness.log.end
    });
    let mut images = read_file(&mut harness, StoreFile::Images);
    images.as_chunks_mut().0.iter_mut().find(|image| **image == old_image).unwrap()[100] ^= 1;
    replace_file(&mut harness, StoreFile::Images, images);
    assert_eq!(harness.read_page(PAGE, newest), Ok(()));
    assert_eq!(harness.read_page(PAGE, middle), Err(ReadError::Damaged));
    assert_eq!(harness.store.poll_damaged_page(), Some((PAGE, middle)));
}

#[test]
fn unreadable_sector_fails_only_its_own_page() {
    let mut harness = Harness::new(1, 64 << 20);
    harness.append_uniform_records(8, 200);
    harness.apply_everything();
    harness.restart(false);
    harness.unreadable_image_offset = Some(3 * PAGE_SIZE as u64);
    harness.append_uniform_records(8, 200);
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position::MAX);
    assert_eq!(harness.store.get_usage().pending_page_count, 1);
    assert_eq!(std::iter::from_fn(|| harness.store.poll_damaged_page()).count(), 1);
}

#[test]
fn interrupted_repair_keeps_the_older_history() {
    for (is_replayed, interval_count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut harness = Harness::new(1, 64 << 20);
        let positions = [(); 10].map(|()| {
            harness.append_insert(PAGE);
            harness.log.end
        });
        harness.ingest_frame(usize::MAX);
        if is_replayed {
            harness.apply_everything();
        }
        let interval = harness.log.get_interval(PAGE, harness.log.end, 2);
        let end = harness.store.install_page(PAGE, harness.log.end, &interval).unwrap().unwrap();
        if interval_count == 2 {
            let interval = harness.log.get_interval(PAGE, end, 2);
            harness.store.prepend_interval(PAGE, end, &interval).unwrap();
        }
        harness.commit();
        harness.deallocate_free_space();
        harness.restart(true);
        for position in positions {
            assert_eq!(harness.read_page(PAGE, position), Ok(()));
        }
    }
}

/// Appends an image that ends with its own CRC-32C. All such images have the same CRC-32C.
fn append_image_with_trailer(harness: &mut Harness, block: u32) -> Page {
    let mut image = [0; PAGE_SIZE];
    let (body, trailer) = image.split_at_mut(PAGE_SIZE - 4);
    harness.random.fill(body);
    trailer.copy_from_slice(&compute_checksum(body).to_le_bytes());
    harness.log.append_record(PageId::new(1, block), Operation::Image(&image));
    image
}

#[test]
fn misdirected_write_of_a_page_with_a_crc_trailer_is_detected() {
    let mut harness = Harness::new(1, 64 << 20);
    let [first, second] = [0, 1].map(|block| append_image_with_trailer(&mut harness, block));
    harness.apply_everything();
    let mut images = read_file(&mut harness, StoreFile::Images);
    *images.as_chunks_mut().0.iter_mut().find(|image| **image == first).unwrap() = second;
    replace_file(&mut harness, StoreFile::Images, images);
    assert_eq!(harness.read_page(PageId::new(1, 0), harness.log.end), Err(ReadError::Damaged));
}

#[test]
fn older_manifest_that_names_a_reused_slot_gives_no_wrong_page() {
    let mut harness = Harness::new(1, 64 << 20);
    let old_image = append_image_with_trailer(&mut harness, 0);
    harness.apply_everything();
    let (old_manifest, old_end) = (read_file(&mut harness, StoreFile::Manifest), harness.log.end);
    let new_image = append_image_with_trailer(&mut harness, 0);
    harness.apply_everything();
    // The page's slot is reused, but that of the old manifest's marker is not.
    let mut images = read_file(&mut harness, StoreFile::Images);
    *images.as_chunks_mut().0.iter_mut().find(|image| **image == old_image).unwrap() = new_image;
    replace_file(&mut harness, StoreFile::Images, images);
    replace_file(&mut harness, StoreFile::Manifest, old_manifest);
    assert_eq!(harness.read_page(PageId::new(1, 0), old_end), Err(ReadError::Damaged));
}

#[test]
fn page_that_is_reported_again_does_not_hold_up_the_repair_of_another() {
    let mut harness = Harness::new(1, 64 << 20);
    let page_ids = [PAGE, PageId::new(1, 8)];
    page_ids.into_iter().for_each(|page_id| harness.append_insert(page_id));
    harness.apply_everything();
    harness.restart(false);
    harness.failing_read_count = u32::MAX;
    for expected in page_ids {
        for page_id in page_ids {
            assert!(harness.read_page(page_id, harness.log.end).is_err());
        }
        assert_eq!(harness.store.poll_damaged_page(), Some((expected, harness.log.end)));
    }
}

/// A disk that fails each read for whose file and blocks its function returns `true`.
struct FailingDisk<'a>(SimulatedDisk, &'a mut dyn FnMut(StoreFile, std::ops::Range<usize>) -> bool);

impl BlockingIo for FailingDisk<'_> {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> std::io::Result<()> {
        let first_block = offset as usize / BLOCK_BYTES;
        if self.1(file, first_block..first_block + buffer.len() / BLOCK_BYTES) {
            return Err(std::io::Error::from_raw_os_error(5));
        }
        self.0.run_operation(kind, file, offset, buffer)
    }

    fn get_length(&mut self, file: StoreFile) -> std::io::Result<u64> {
        self.0.get_length(file)
    }
}

#[test]
fn only_a_sector_that_stays_unreadable_and_has_no_copy_makes_a_store_corrupt() {
    let mut harness = Harness::new(1, 64 << 20);
    for _ in 0..2 {
        harness.append_uniform_records(8, 200);
        harness.apply_everything();
    }
    harness.restart(false);
    let open_store = |is_unreadable: &mut dyn FnMut(StoreFile, std::ops::Range<usize>) -> bool| {
        let format = std::sync::Arc::new(crate::model::TestFormat);
        let mut disk = FailingDisk(harness.disk.clone(), is_unreadable);
        Store::open(harness.config, format, &mut disk).map(|store| store.get_positions().received)
    };
    for block in 0..4 {
        let result =
            open_store(&mut |file, blocks| file == StoreFile::Manifest && blocks.contains(&block));
        assert_eq!(result.unwrap(), harness.log.end);
    }
    let mut has_failed = false;
    let result = open_store(&mut |file, _| {
        file == StoreFile::Journal && !std::mem::replace(&mut has_failed, true)
    });
    assert_eq!(result.unwrap(), harness.log.end);
    assert!(matches!(open_store(&mut |_, _| true), Err(OpenError::Io(_))));
    for (damaged_file, end_block) in [(StoreFile::Manifest, 2), (StoreFile::Journal, usize::MAX)] {
        let result =
            open_store(&mut |file, blocks| file == damaged_file && blocks.start < end_block);
        let name = damaged_file.get_name();
        assert!(matches!(result, Err(OpenError::Corrupt(reason)) if reason.contains(name)));
    }
}

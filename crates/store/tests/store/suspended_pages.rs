//! Pages whose replay cannot load their stored data lose nothing, and hold up nothing.

use surgepage_format::native::Operation;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_store::{ReadError, StoreFile};

use crate::damage::{read_file, replace_file};
use crate::harness::Harness;

const PAGE: PageId = PageId::new(1, 0);

/// Gives `page_count` pages an image, and then damages every image. Returns the intact file.
fn damage_images(harness: &mut Harness, page_count: u32) -> Vec<u8> {
    for block in 0..page_count {
        harness.log.append_record(PageId::new(1, block), Operation::Image(&[7; PAGE_SIZE]));
    }
    harness.apply_everything();
    let intact_images = read_file(harness, StoreFile::Images);
    let mut images = intact_images.clone();
    let slots = images.as_chunks_mut().0.iter_mut();
    slots.filter(|image| **image == [7; PAGE_SIZE]).for_each(|image| image[100] ^= 1);
    replace_file(harness, StoreFile::Images, images);
    intact_images
}

fn append_writes(harness: &mut Harness, page_count: u32, record_count: u32) {
    for index in 0..record_count {
        let operation = Operation::Write { offset: 16, data: &[index as u8; 200] };
        harness.log.append_record(PageId::new(1, index % page_count), operation);
    }
}

#[test]
fn damaged_pages_hold_up_neither_ingest_nor_the_applied_position_and_keep_their_records() {
    const PAGE_COUNT: u32 = 500;
    let mut harness = Harness::new(1, 1 << 20);
    let intact_images = damage_images(&mut harness, PAGE_COUNT);
    append_writes(&mut harness, PAGE_COUNT, 40_000);
    harness.horizon = harness.log.end;
    while harness.store.get_positions().received < harness.log.end {
        assert!(harness.store.can_ingest() && !harness.store.has_urgent_work());
        harness.ingest_frame(2000);
        harness.run_until_idle(Position(0));
    }
    harness.run_until_idle(Position::MAX);
    assert!(harness.store.sum_overdue_replay_time().is_zero());
    harness.commit();
    assert_eq!(harness.store.get_positions().applied, harness.log.end);
    assert!(harness.store.poll_damaged_page().is_some());

    // A minute of retries, and a restart.
    for _ in 0..120 {
        harness.store.resume_suspended_replay();
        harness.run_until_idle(Position::MAX);
    }
    assert_eq!(harness.read_page(PAGE, harness.log.end), Err(ReadError::Damaged));
    harness.commit();
    harness.deallocate_free_space();
    harness.restart(false);
    harness.run_until_idle(Position(0));
    assert!(!harness.store.has_deferred_records());
    assert_eq!(harness.store.get_usage().suspended_page_count, u64::from(PAGE_COUNT));

    let mut images = read_file(&mut harness, StoreFile::Images);
    for (image, intact) in images.chunks_mut(PAGE_SIZE).zip(intact_images.chunks(PAGE_SIZE)) {
        if intact == [7; PAGE_SIZE] {
            image[100] ^= 1;
        }
    }
    replace_file(&mut harness, StoreFile::Images, images);
    harness.apply_everything();
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.read_page(page_id, harness.log.end), Ok(()));
    }
}

#[test]
fn initializing_record_in_a_long_chain_replaces_a_damaged_image() {
    for is_suspended_first in [false, true] {
        let mut harness = Harness::new(1, 64 << 20);
        damage_images(&mut harness, 1);
        append_writes(&mut harness, 1, 5000);
        if is_suspended_first {
            harness.ingest_frame(usize::MAX);
            harness.run_until_idle(Position::MAX);
            assert_eq!(harness.read_page(PAGE, harness.log.end), Err(ReadError::Unreadable));
        }
        harness.log.append_record(PAGE, Operation::Image(&[8; PAGE_SIZE]));
        append_writes(&mut harness, 1, 5000);
        harness.apply_everything();
        assert_eq!(harness.read_page(PAGE, harness.log.end), Ok(()));
        assert_eq!(harness.store.get_usage().suspended_page_count, 0);
    }
}

#[test]
fn suspended_page_does_not_keep_the_expired_runs_of_other_pages() {
    const OTHER_PAGE_COUNT: u32 = 49;
    let mut harness = Harness::new(1, 64 << 20);
    damage_images(&mut harness, 1);
    for block in 1..=OTHER_PAGE_COUNT {
        harness.log.append_record(PageId::new(1, block), Operation::Image(&[8; PAGE_SIZE]));
    }
    for _ in 0..100 {
        harness.horizon = harness.log.end;
        append_writes(&mut harness, 1 + OTHER_PAGE_COUNT, 2000);
        while harness.store.get_positions().received < harness.log.end {
            harness.ingest_frame(2000);
            harness.run_until_idle(Position::MAX);
        }
        harness.store.resume_suspended_replay();
        harness.run_until_idle(Position::MAX);
        harness.commit();
    }
    assert_eq!(harness.store.get_usage().suspended_page_count, 1);
    let run_bytes = read_file(&mut harness, StoreFile::Runs).len() as u64;
    assert!(run_bytes < harness.log.end.0 / 4, "{run_bytes} of {} bytes", harness.log.end);
}

#[test]
fn position_of_an_initializing_record_needs_no_damaged_image() {
    let mut harness = Harness::new(1, 64 << 20);
    damage_images(&mut harness, 1);
    append_writes(&mut harness, 1, 5000);
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position::MAX);
    let lost_position = harness.log.end;
    harness.log.append_record(PAGE, Operation::Image(&[8; PAGE_SIZE]));
    let position = harness.log.end;
    append_writes(&mut harness, 1, 1);
    harness.apply_everything();
    assert_eq!(harness.read_page(PAGE, position), Ok(()));
    assert_eq!(harness.read_page(PAGE, lost_position), Err(ReadError::Damaged));
}

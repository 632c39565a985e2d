//! What compressed images save, and what they may cost.

use surgepage_format::native::Operation;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_store::StoreFile;

use crate::harness::Harness;

const PAGE_COUNT: u32 = 3000;

/// Loads pages with `random_bytes` of incompressible data, and rewrites each about eight times.
/// Returns the bytes that the rewrites wrote, and those in use in the image file.
fn rewrite_pages(compresses_images: bool, random_bytes: usize) -> (u64, u64) {
    let mut harness = Harness::new(3, 2 << 20);
    harness.config.compresses_images = compresses_images;
    harness.config.spare_slot_fraction = 1.0;
    harness.restart(false);
    for block in 0..PAGE_COUNT {
        let data = Vec::from_iter((0..random_bytes).map(|_| harness.random.u8(..)));
        harness
            .log
            .append_record(PageId::new(1, block), Operation::Write { offset: 0, data: &data });
    }
    harness.apply_everything();
    let earlier_bytes = harness.store.get_counters().disk_written_bytes;
    for _ in 0..80 {
        for _ in 0..PAGE_COUNT / 10 {
            let (page_id, data) =
                (PageId::new(1, harness.random.u32(..PAGE_COUNT)), [harness.random.u8(..)]);
            harness.log.append_record(page_id, Operation::Write { offset: 100, data: &data });
        }
        harness.horizon = harness.log.end;
        harness.apply_everything();
    }
    let written_bytes = harness.store.get_counters().disk_written_bytes - earlier_bytes;
    harness.config.compresses_images = false;
    harness.restart(true);
    for page_id in harness.list_page_ids() {
        assert_eq!(harness.count_disk_reads(page_id, harness.log.end), 1);
    }
    harness.run_until_idle(Position::MAX);
    let (mut offset, mut used_bytes) = (0, 0);
    while let Some(range) = harness.store.find_free_range(StoreFile::Images, offset) {
        used_bytes += range.start - std::mem::replace(&mut offset, range.end);
    }
    (written_bytes, used_bytes)
}

#[test]
fn compressible_pages_write_fewer_bytes_and_take_about_the_same_space() {
    let (raw_written_bytes, raw_used_bytes) = rewrite_pages(false, 4500);
    let (written_bytes, used_bytes) = rewrite_pages(true, 4500);
    assert!(4 * written_bytes < 3 * raw_written_bytes, "{written_bytes} of {raw_written_bytes}");
    assert!(10 * used_bytes < 12 * raw_used_bytes, "{used_bytes} of {raw_used_bytes}");
}

#[test]
fn incompressible_pages_cost_the_disk_nothing() {
    assert_eq!(rewrite_pages(true, PAGE_SIZE - 100), rewrite_pages(false, PAGE_SIZE - 100));
}

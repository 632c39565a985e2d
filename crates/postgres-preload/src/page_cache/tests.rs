use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU32;

use super::*;
use crate::retention::PAGE_BYTES;

fn create_cache(capacity: u32) -> PageCache {
    let files = (0..3).map(|_| tempfile::tempfile().unwrap()).collect();
    // SAFETY: the files are new and have no names.
    unsafe { PageCache::open(capacity.try_into().unwrap(), files) }.unwrap()
}

fn get_key(block: u32) -> PageKey {
    PageKey { relation: [1663, 5, 16384], fork: 0, block }
}

fn build_page(block: u32, version: u32) -> Page {
    let mut page = [version as u8; PAGE_BYTES];
    page[..8].copy_from_slice([version, block].map(u32::to_le_bytes).as_flattened());
    page
}

fn fill_versions(cache: &PageCache, first_block: u32, versions: &[u32], ticket: FillTicket) {
    let pages: Vec<_> =
        (first_block..).zip(versions).map(|(block, &version)| build_page(block, version)).collect();
    cache.fill_pages(get_key(first_block), &pages.iter().collect::<Vec<_>>(), ticket);
}

/// Checks that each hit is a whole version of its own page.
fn read_versions(cache: &PageCache, blocks: Range<u32>) -> Vec<Option<u32>> {
    let mut pages = vec![[0; PAGE_BYTES]; blocks.len()];
    let is_hit = cache.read_pages(get_key(blocks.start), &mut pages.iter_mut().collect::<Vec<_>>());
    let get_version = |block, page: Page| {
        let version = u32::from_le_bytes(*page.first_chunk().unwrap());
        assert!(page == build_page(block, version), "block {block} has wrong bytes");
        version
    };
    let results = blocks.zip(pages).zip(is_hit);
    results.map(|((block, page), is_hit)| is_hit.then(|| get_version(block, page))).collect()
}

#[test]
fn fill_omits_pages_invalidated_since_its_ticket() {
    let cache = create_cache(4096);
    let ticket = cache.take_ticket();
    cache.invalidate_page(get_key(64));
    fill_versions(&cache, 62, &[1; 4], ticket);
    assert_eq!(read_versions(&cache, 61..67), [None, Some(1), Some(1), None, Some(1), None]);
    assert!(!cache.contains_page(PageKey { fork: 2, ..get_key(62) }));

    fill_versions(&cache, 63, &[2; 2], cache.take_ticket());
    assert_eq!(read_versions(&cache, 63..65), [Some(1), Some(2)]);

    let ticket = cache.take_ticket();
    cache.clear();
    fill_versions(&cache, 0, &[3; 200], ticket);
    assert_eq!(read_versions(&cache, 0..200), [None; 200]);
}

#[test]
fn invalidation_during_the_io_of_a_fill_or_a_read_cancels_it() {
    let (cache, key) = (create_cache(1), get_key(0));
    cache.index.run_locked(0, |index| {
        let slot = index.start_fill(key, FillTicket(1)).unwrap();
        assert_eq!(index.start_fill(get_key(1), FillTicket(1)), None);
        index.invalidate(key, 1);
        index.finish_fill(key, FillTicket(1), slot, Some(7));
        assert!(index.find_entry(key).is_none());

        let [old_entry, new_entry] = [2, 3].map(|time| {
            index.invalidate(key, time - 1);
            let slot = index.start_fill(key, FillTicket(time)).unwrap();
            index.finish_fill(key, FillTicket(time), slot, Some(7));
            index.find_entry(key).unwrap()
        });
        assert!(!index.finish_read(key, old_entry, true));
        assert!(index.finish_read(key, new_entry, true));
    });
}

#[test]
fn scan_stays_within_the_capacity_and_does_not_evict_a_page_in_use() {
    let cache = create_cache(16);
    for block in 0..200 {
        fill_versions(&cache, block, &[1], cache.take_ticket());
        assert!(cache.contains_page(get_key(block)));
        assert_eq!(read_versions(&cache, 0..1), [Some(1)]);
    }
    assert_eq!(read_versions(&cache, 0..200).iter().flatten().count(), 16);
    let lengths = cache.files[1..].iter().map(|file| file.metadata().unwrap().len());
    assert_eq!(lengths.sum::<u64>(), 16 * PAGE_BYTES as u64);
}

#[test]
fn lost_write_damage_and_truncation_are_misses() -> io::Result<()> {
    let cache = create_cache(16);
    fill_versions(&cache, 0, &[2; 4], cache.take_ticket());
    cache.files[1].write_all_at(&build_page(0, 1), 0)?;
    cache.files[1].write_all_at(&[3], 2 * PAGE_BYTES as u64 - 1)?;
    assert_eq!(read_versions(&cache, 0..4), [None, None, Some(2), Some(2)]);
    cache.files[1].set_len(0)?;
    assert_eq!(read_versions(&cache, 0..4), [None; 4]);
    fill_versions(&cache, 0, &[2; 4], cache.take_ticket());
    assert_eq!(read_versions(&cache, 0..4), [Some(2); 4]);
    Ok(())
}

#[test]
fn failed_write_releases_its_slots() -> io::Result<()> {
    let mut cache = create_cache(4);
    let read_only_file = File::open(tempfile::NamedTempFile::new()?)?;
    let file = std::mem::replace(&mut cache.files[1], read_only_file);
    fill_versions(&cache, 0, &[1; 4], cache.take_ticket());
    assert!(!cache.contains_page(get_key(0)));
    cache.files[1] = file;
    fill_versions(&cache, 4, &[1; 4], cache.take_ticket());
    assert_eq!(read_versions(&cache, 4..8), [Some(1); 4]);
    Ok(())
}

#[test]
fn concurrent_read_is_never_older_than_a_completed_change() {
    const BLOCK_COUNT: u32 = 12;
    for capacity in [1, 5, 4096] {
        let cache = create_cache(capacity);
        let [source, completed]: [[AtomicU32; BLOCK_COUNT as usize]; 2] = Default::default();
        let run_operations = |seed| {
            let mut random = fastrand::Rng::with_seed(seed);
            for _ in 0..5000 {
                let block = random.u32(..BLOCK_COUNT);
                let blocks = block..BLOCK_COUNT.min(block + random.u32(1..4));
                let load_versions = |versions: &[AtomicU32]| -> Vec<_> {
                    blocks.clone().map(|block| versions[block as usize].load(SeqCst)).collect()
                };
                if random.bool() {
                    let version = source[block as usize].fetch_add(1, SeqCst) + 1;
                    cache.invalidate_page(get_key(block));
                    completed[block as usize].fetch_max(version, SeqCst);
                } else {
                    let ticket = cache.take_ticket();
                    fill_versions(&cache, block, &load_versions(&source), ticket);
                }
                let minimums = load_versions(&completed);
                for (version, minimum) in read_versions(&cache, blocks).into_iter().zip(minimums) {
                    assert!(
                        version.is_none_or(|version| version >= minimum),
                        "{version:?} < {minimum}"
                    );
                }
            }
        };
        std::thread::scope(|scope| {
            for seed in 0..4 {
                scope.spawn(move || run_operations(seed));
            }
        });
    }
}

#[test]
fn checksum_depends_on_every_byte() {
    for mut page in [[0; PAGE_BYTES], build_page(7, 9)] {
        let mut checksums = std::collections::HashSet::from([compute_checksum(&page)]);
        for offset in 0..PAGE_BYTES {
            page[offset] ^= 1 << (offset % 7);
            assert!(checksums.insert(compute_checksum(&page)), "offset {offset}");
            page[offset] ^= 1 << (offset % 7);
        }
    }
}

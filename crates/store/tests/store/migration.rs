//! Opens a store that commit 2a70dea wrote in a random history, with pending records, retained
//! versions, truncations and a reloaded shard. `version-2` is that store as commit 5d2b380 migrates it.
//!
//! `expected.txt` has that history's horizon, applied and received positions. Each further line has
//! a file, a block, a position, the page's digest and the file's size, all from the model.

use std::path::Path;
use std::sync::Arc;

use surgepage_format::{PAGE_SIZE, PageId, Position, compute_checksum};
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{
    BlockingIo, IoKind, OpenError, ReadError, ReadKind, ReadReply, ReadRequest, Store, StoreFile,
};

use crate::damage::{read_file, replace_file};
use crate::harness::{Harness, list_all_shards};
use crate::model::TestFormat;

fn read_fixture(name: &str) -> Option<Vec<u8>> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/store/{name}.zst"));
    Some(zstd::decode_all(std::fs::File::open(path).ok()?).unwrap())
}

fn create_disk(missing_file: Option<StoreFile>) -> SimulatedDisk {
    create_disk_of_version(1, missing_file)
}

fn create_disk_of_version(version: u32, missing_file: Option<StoreFile>) -> SimulatedDisk {
    let mut disk = SimulatedDisk::default();
    for file in StoreFile::ALL.into_iter().chain(StoreFile::OBSOLETE) {
        if let Some(mut bytes) = read_fixture(&format!("version-{version}/{}", file.get_name()))
            .filter(|_| Some(file) != missing_file)
        {
            disk.run_operation(IoKind::Write, file, 0, &mut bytes).unwrap();
            disk.run_operation(IoKind::Sync, file, 0, &mut []).unwrap();
        }
    }
    disk
}

fn check_contents(harness: &mut Harness) {
    let text = String::from_utf8(read_fixture("version-1/expected.txt").unwrap()).unwrap();
    let mut rows = text
        .lines()
        .map(|line| line.split(' ').map(|field| field.parse().unwrap()).collect::<Vec<u64>>());
    let (positions, expected) = (harness.store.get_positions(), rows.next().unwrap());
    assert_eq!([positions.horizon.0, positions.applied.0, positions.received.0], expected[..]);
    assert!(harness.store.get_replayed_position() >= positions.applied);
    for row in rows {
        let (page_id, position) = (PageId::new(row[0].into(), row[1] as u32), Position(row[2]));
        let mut digest = None;
        let mut take_reply = |reply: ReadReply<'_>| {
            digest = Some(match reply.result {
                Err(ReadError::RedoFailed) => 1,
                result => result.unwrap().map_or(0, |page| compute_checksum(page).into()),
            })
        };
        harness.store.start_read(
            ReadRequest { token: 0, page_id, position, kind: ReadKind::Scrub },
            &mut take_reply,
        );
        while harness.store.run_read_step(&mut take_reply) | harness.complete_request() {}
        assert_eq!(digest, Some(row[3]), "{row:?}");
        assert_eq!(
            harness.store.get_file_size(page_id.file, position, list_all_shards()),
            Ok(row[4])
        );
    }
}

/// A disk that fails after a number of writes and syncs.
struct FailingDisk<'a>(&'a mut SimulatedDisk, usize);

impl BlockingIo for FailingDisk<'_> {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> std::io::Result<()> {
        self.1 = self
            .1
            .checked_sub(usize::from(kind != IoKind::Read))
            .ok_or(std::io::ErrorKind::Other)?;
        self.0.run_operation(kind, file, offset, buffer)
    }

    fn get_length(&mut self, file: StoreFile) -> std::io::Result<u64> {
        self.0.get_length(file)
    }
}

#[test]
fn a_version_1_store_opens_whole_after_a_power_loss_at_each_step_of_its_migration() {
    let mut harness = Harness::new(1, 8 << 20);
    harness.disk = create_disk(None);
    for operation_count in 0.. {
        let mut disk = FailingDisk(&mut harness.disk, operation_count);
        match Store::open(harness.config, Arc::new(TestFormat), &mut disk) {
            Err(OpenError::Io(_)) => harness.disk.lose_power(|| harness.random.bool()),
            result => {
                harness.store = result.unwrap();
                assert!(operation_count > 5);
                break;
            }
        }
    }
    check_contents(&mut harness);
    harness.restart(true);
    harness.run_until_idle(Position::MAX);
    assert_eq!(harness.store.get_usage().pending_page_count, 0);
    check_contents(&mut harness);
}

#[test]
fn a_version_1_store_without_one_of_its_files_is_refused() {
    let config = Harness::new(1, 8 << 20).config;
    for file in [
        StoreFile::Manifest,
        StoreFile::Images,
        StoreFile::ObsoleteJournal,
        StoreFile::ObsoleteHistory,
        StoreFile::ObsoleteOddCheckpoint,
    ] {
        let error = create_disk(Some(file)).open_store(config, Arc::new(TestFormat)).err().unwrap();
        assert!(
            matches!(&error, OpenError::Corrupt(reason) if reason.contains(file.get_name())),
            "{error}"
        );
    }
}

#[test]
fn a_version_1_store_whose_records_exceed_memory_opens_whole() {
    for memory_limit_bytes in [1 << 10, 64 << 10] {
        let mut harness = Harness::new(1, memory_limit_bytes);
        harness.disk = create_disk(None);
        harness.restart(false);
        check_contents(&mut harness);
    }
}

#[test]
fn a_version_2_store_opens_whole_and_the_scrub_replaces_its_crcs() {
    let mut harness = Harness::new(1, 8 << 20);
    harness.disk = create_disk_of_version(2, None);
    harness.restart(false);
    let positions = harness.store.get_positions();
    check_contents(&mut harness);
    harness.commit();
    // Returns how many reads succeed with an image from disk, and how many find damage.
    let count_results = |harness: &mut Harness| {
        let lists = Vec::from_iter(
            list_all_shards().map(|shard| harness.store.list_stripes(shard, 0, 1000)),
        );
        let mut counts = [0; 2];
        for page_id in lists.iter().flat_map(|list| list.iter_pages()) {
            for position in [positions.horizon, positions.received] {
                let (image_count, mut is_damaged) =
                    (harness.store.get_counters().images_read, false);
                let mut take_reply =
                    |reply: ReadReply<'_>| is_damaged = reply.result == Err(ReadError::Damaged);
                let request = ReadRequest { token: 0, page_id, position, kind: ReadKind::Scrub };
                harness.store.start_read(request, &mut take_reply);
                while harness.store.run_read_step(&mut take_reply) | harness.complete_request() {}
                counts[usize::from(is_damaged)] +=
                    usize::from(harness.store.get_counters().images_read > image_count);
            }
        }
        counts
    };
    let [image_count, _] = count_results(&mut harness);
    harness.commit();
    harness.restart(true);
    assert!(image_count > 0);
    assert_eq!(count_results(&mut harness), [image_count, 0]);

    // Adding the generator polynomial changes no CRC-32C.
    let mut images = read_file(&mut harness, StoreFile::Images);
    for image in images.chunks_mut(PAGE_SIZE) {
        image
            .iter_mut()
            .zip(0x1_05ec_76f1_u64.to_le_bytes())
            .for_each(|(byte, mask)| *byte ^= mask);
    }
    replace_file(&mut harness, StoreFile::Images, images);
    assert_eq!(count_results(&mut harness), [0, image_count]);
}

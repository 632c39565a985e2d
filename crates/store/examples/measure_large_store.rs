//! Measures the longest steps and the restart of one store with a full-scale worker's share: 46
//! million pages, 20 million of them pending.
//!
//! Images are zeros and are not stored. It needs about 12 GB of memory and 10 GB in `TMPDIR`.
//!
//! ```sh
//! cargo run --release -p surgepage-store --example measure_large_store [MILLION_PAGES]
//! ```

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_format::native::{NativeFormat, Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{FileId, PAGE_SIZE, PageId, Position, Truncation};
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::records::{
    RecordsFrame, RecordsHeader, encode_record_entry, encode_truncation_entry,
};
use surgepage_protocol::shard::ShardId;
use surgepage_store::{BlockingIo, IoKind, Store, StoreConfig, StoreFile};

const SHARD_COUNT: u32 = 512;
const PAGES_PER_FILE: u32 = 10_000_000;
const RECORDS_PER_FRAME: u32 = 200;
const RECORD_BYTES: u64 = 130;

/// A page server commits about this often.
const FRAMES_PER_COMMIT: u32 = 400;
const MAINTENANCE_STEPS_PER_COMMIT: u32 = 4000;

struct Files(BTreeMap<StoreFile, File>);

impl BlockingIo for Files {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> std::io::Result<()> {
        match kind {
            IoKind::Read => {
                self.0[&file].read_at(buffer, offset).map(|count| buffer[count..].fill(0))
            }
            IoKind::Write => self.0[&file].write_all_at(buffer, offset),
            IoKind::Sync => Ok(()),
        }
    }

    fn get_length(&mut self, file: StoreFile) -> std::io::Result<u64> {
        self.0.get(&file).map_or(Ok(0), |file| Ok(file.metadata()?.len()))
    }
}

struct Driver {
    store: Store,
    files: Files,
    step_times: BTreeMap<&'static str, Vec<Duration>>,
}

impl Driver {
    fn time_step<T>(&mut self, name: &'static str, step: impl FnOnce(&mut Store) -> T) -> T {
        let start = Instant::now();
        let result = step(&mut self.store);
        self.step_times.entry(name).or_default().push(start.elapsed());
        while let Some(mut request) = self.store.poll_io() {
            // A commit's image write has the marker that a restart checks.
            if (request.file, request.kind) != (StoreFile::Images, IoKind::Write)
                || name == "commit"
            {
                self.files
                    .run_operation(request.kind, request.file, request.offset, &mut request.buffer)
                    .unwrap();
            }
            self.store.complete_io(request.tag, request.buffer, true);
        }
        result
    }

    fn run_background_work(&mut self, commits: bool) {
        let mut step_count = 0;
        while self.time_step("maintenance", Store::run_maintenance_step) {
            step_count += 1;
            if step_count % MAINTENANCE_STEPS_PER_COMMIT == 0 {
                self.time_step("commit", Store::start_commit);
            }
        }
        if commits {
            self.time_step("commit", Store::start_commit);
        }
    }

    fn ingest_entries(&mut self, entries: &[u8], byte_count: u64) {
        let start = self.store.get_positions().received;
        let shard_set_digest = self.store.list_shards().compute_digest();
        let header = RecordsHeader {
            start,
            end: start + byte_count,
            horizon: start,
            shard_set_digest,
            ..RecordsHeader::default()
        };
        self.time_step("ingest", |store| store.ingest(&RecordsFrame { header, entries })).unwrap();
    }

    fn print_step_times(&mut self, stage: &str) {
        for (name, mut times) in std::mem::take(&mut self.step_times) {
            times.sort_unstable();
            let count = times.len();
            let slow_count = count - times.partition_point(|time| time.as_millis() < 1);
            let (p999, longest) = (times[count * 999 / 1000], times[count - 1]);
            println!(
                "{stage}, {name}: {count} steps, p99.9 {p999:.0?}, longest {longest:.1?}, {slow_count} over 1 ms"
            );
        }
    }
}

fn get_page_id(index: u32) -> PageId {
    PageId::new((index / PAGES_PER_FILE).into(), index % PAGES_PER_FILE)
}

fn main() {
    let page_count =
        std::env::args().nth(1).map_or(46, |text| text.parse::<u32>().unwrap()) * 1_000_000;
    let config =
        StoreConfig::new(SHARD_COUNT, Position(0), u64::from(page_count) * PAGE_SIZE as u64 / 10);
    let mut files = Files(StoreFile::ALL.map(|file| (file, tempfile::tempfile().unwrap())).into());
    let format = Arc::new(NativeFormat::default());
    let store = Store::open(config, format.clone(), &mut files).unwrap();
    let mut driver = Driver { store, files, step_times: BTreeMap::new() };

    driver.store.add_shards((0..SHARD_COUNT).map(ShardId));
    let interval =
        PageInterval::new(Position(0), true, PageContent::Image(Box::new([0; PAGE_SIZE])));
    for index in 0..page_count {
        driver.store.install_page(get_page_id(index), Position(0), &interval).unwrap();
        if index % 16 == 15 {
            driver.run_background_work(index % 100_000 == 99_999);
        }
    }
    (0..SHARD_COUNT).for_each(|index| driver.store.finish_loading(ShardId(index), Position(0)));
    driver.step_times.clear();

    let (mut random, mut record, mut entries) =
        (fastrand::Rng::with_seed(1), Vec::new(), Vec::new());
    encode_record(
        &mut record,
        get_page_id(0),
        Operation::InsertOrSplit { key: 1, value: &[1; 99] },
    )
    .unwrap();
    for frame_index in 0.. {
        let start = driver.store.get_positions().received;
        entries.clear();
        for index in 1..=u64::from(RECORDS_PER_FRAME) {
            let page_id = get_page_id(random.u32(..page_count));
            encode_record_entry(
                &mut entries,
                page_id,
                start + index * RECORD_BYTES,
                &[&record[RECORD_HEADER_BYTES..]],
            );
        }
        driver.ingest_entries(&entries, u64::from(RECORDS_PER_FRAME) * RECORD_BYTES);
        let is_last =
            driver.store.get_usage().pending_page_count >= u64::from(page_count) * 20 / 46;
        driver.run_background_work(is_last || frame_index % FRAMES_PER_COMMIT == 0);
        if is_last {
            break;
        }
    }
    driver.print_step_times("backlog");
    println!("{:?}", driver.store.get_usage());

    let Driver { store, mut files, step_times } = driver;
    drop(store);
    let start = Instant::now();
    let store = Store::open(config, format, &mut files).unwrap();
    println!("restart with the journal in the kernel's page cache: {:.2?}", start.elapsed());
    let mut driver = Driver { store, files, step_times };

    let truncation = Truncation { first_file: FileId(0), last_file: FileId(0), block_count: 0 };
    entries.clear();
    encode_truncation_entry(&mut entries, driver.store.get_positions().received + 1, truncation);
    for (stage, entries) in [("drop", &entries[..]), ("expiry", &[])] {
        driver.ingest_entries(entries, 1);
        (0..2).for_each(|_| driver.run_background_work(true));
        driver.print_step_times(stage);
    }
}

//! Measures the longest steps and the restart of one store with a full-scale worker's share: 46
//! million pages, 20 million of them pending.
//!
//! Images are zeros and are not stored. It needs about 12 GB of memory and 10 GB in `TMPDIR`.
//!
//! Every run takes the same steps. So a step that is slow in only some runs was delayed by the
//! machine, and the last figures count each step with its shortest time.
//!
//! ```sh
//! cargo run --release -p surgepage-store --example measure_large_store [MILLION_PAGES [RUN_COUNT]]
//! ```

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_disk::{
    DiskFile, Operation as DiskOperation, Prefaulter, ReadAhead, get_process_usage,
};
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

/// A virtual machine returns freed memory to its host within this time, and is slow to get it back.
const MEMORY_RETURN_TIME: Duration = Duration::from_secs(30);

/// The duration of each step, by stage and kind.
type StepTimes = BTreeMap<[&'static str; 2], Vec<Duration>>;

/// Uses direct I/O, reads ahead and prefaults memory, as a page server does.
struct Files {
    files: BTreeMap<StoreFile, DiskFile>,
    journal_reader: ReadAhead,
    prefaulter: Prefaulter,
}

impl BlockingIo for Files {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> std::io::Result<()> {
        match kind {
            IoKind::Read if file == StoreFile::Journal => {
                self.journal_reader.read_range(offset, buffer)
            }
            IoKind::Read => self.files[&file].run_operation(DiskOperation::Read, offset, buffer),
            IoKind::Write => self.files[&file].run_operation(DiskOperation::Write, offset, buffer),
            IoKind::Sync => Ok(()),
        }
    }

    fn announce_journal_read(&mut self, offset: u64, byte_count: usize) {
        self.journal_reader.start_read(offset, byte_count);
    }

    fn announce_memory_use(&mut self, addresses: Range<usize>) {
        self.prefaulter.prefault_range(addresses);
    }

    fn get_length(&mut self, file: StoreFile) -> std::io::Result<u64> {
        self.files.get(&file).map_or(Ok(0), DiskFile::get_length)
    }
}

struct Driver {
    store: Store,
    files: Files,
    stage: &'static str,
    step_times: StepTimes,
}

impl Driver {
    fn time_step<T>(&mut self, name: &'static str, step: impl FnOnce(&mut Store) -> T) -> T {
        let start = Instant::now();
        let result = step(&mut self.store);
        let duration = start.elapsed();
        self.step_times.entry([self.stage, name]).or_default().push(duration);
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
}

fn print_step_times(step_times: &StepTimes) {
    for ([stage, name], mut times) in step_times.clone() {
        times.sort_unstable();
        let count = times.len();
        let slow_count = count - times.partition_point(|time| time.as_millis() < 1);
        let (p999, longest) = (times[count * 999 / 1000], times[count - 1]);
        println!(
            "{stage}, {name}: {count} steps, p99.9 {p999:.0?}, longest {longest:.1?}, {slow_count} over 1 ms"
        );
    }
}

fn get_page_id(index: u32) -> PageId {
    PageId::new((index / PAGES_PER_FILE).into(), index % PAGES_PER_FILE)
}

fn main() {
    let [million_pages, run_count] = [(1, 46), (2, 3)].map(|(index, default)| {
        std::env::args().nth(index).map_or(default, |text| text.parse::<u32>().unwrap())
    });
    let mut shortest_times = measure_run(million_pages * 1_000_000);
    for _ in 1..run_count {
        for (key, times) in measure_run(million_pages * 1_000_000) {
            let shortest = shortest_times.get_mut(&key).unwrap();
            assert_eq!(shortest.len(), times.len(), "the runs differ in the steps of {key:?}");
            shortest
                .iter_mut()
                .zip(times)
                .for_each(|(shortest, time)| *shortest = time.min(*shortest));
        }
    }
    println!("each step's shortest time in {run_count} runs:");
    print_step_times(&shortest_times);
}

fn measure_run(page_count: u32) -> StepTimes {
    let config =
        StoreConfig::new(SHARD_COUNT, Position(0), u64::from(page_count) * PAGE_SIZE as u64 / 10);
    let directory = tempfile::tempdir().unwrap();
    let open_file =
        |file: StoreFile| DiskFile::open(&directory.path().join(file.get_name())).unwrap();
    let journal_reader = ReadAhead::new(open_file(StoreFile::Journal)).unwrap();
    let mut files = Files {
        files: StoreFile::ALL.map(|file| (file, open_file(file))).into(),
        journal_reader,
        prefaulter: Prefaulter::default(),
    };
    let format = Arc::new(NativeFormat::default());
    let store = Store::open(config, format.clone(), &mut files).unwrap();
    let mut driver = Driver { store, files, stage: "backlog", step_times: BTreeMap::new() };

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
    println!("{:?}", driver.store.get_usage());

    for pause in [Duration::ZERO, MEMORY_RETURN_TIME] {
        drop(driver.store);
        std::thread::sleep(pause);
        let (start, initial) = (Instant::now(), get_process_usage());
        driver.store = Store::open(config, format.clone(), &mut driver.files).unwrap();
        let (duration, usage) = (start.elapsed(), get_process_usage());
        println!(
            "restart after {pause:?}: {duration:.2?}, {:.2} s of CPU, {} MB of new memory",
            usage.cpu_seconds - initial.cpu_seconds,
            usage.memory_bytes.saturating_sub(initial.memory_bytes) / 1_000_000
        );
    }

    let truncation = Truncation { first_file: FileId(0), last_file: FileId(0), block_count: 0 };
    entries.clear();
    encode_truncation_entry(&mut entries, driver.store.get_positions().received + 1, truncation);
    for (stage, entries) in [("drop", &entries[..]), ("expiry", &[])] {
        driver.stage = stage;
        driver.ingest_entries(entries, 1);
        (0..2).for_each(|_| driver.run_background_work(true));
    }
    print_step_times(&driver.step_times);
    driver.step_times
}

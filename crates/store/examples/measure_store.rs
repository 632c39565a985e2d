//! Measures the CPU time of one store, without sockets or a controller.
//!
//! The load is a 32nd of the full-rate run's burst, in simulated time, with blocking file I/O.
//!
//! ```sh
//! TMPDIR=/dev/shm cargo run --release -p surgepage-store --example measure_store [SPARE_SLOT_FRACTION [neighbors]]
//! ```

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_checker::generator::{
    BatchSeed, Generator, GeneratorConfig, Permutation, Random, RecordMix, Zipf,
};
use surgepage_format::native::NativeFormat;
use surgepage_format::{PageId, Position, compute_checksum};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader, encode_record_entry};
use surgepage_protocol::shard::ShardId;
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{
    IoKind, ReadKind, ReadReply, ReadRequest, Store, StoreConfig, StoreCounters, StoreFile,
};

const PAGE_COUNT: u32 = 1_830_000;
/// The store has the first shard.
const SHARD_COUNT: u32 = 16;
const MEMORY_LIMIT_BYTES: u64 = 140_000_000;

/// The files are written to these lengths first, because growth costs a file in memory its page faults.
const FILE_MEBIBYTES: [u64; StoreFile::ALL.len()] = [0, 2000, 400, 400];

const TICKS_PER_SECOND: u64 = 2000;
const RECORDS_PER_TICK: u16 = 1346;
const READS_PER_TICK: usize = 4;
const TICKS_PER_COMMIT: u64 = 94;
const LOG_BYTES_PER_SECOND: u64 = 350_000_000;
const LAG_BYTES: u64 = LOG_BYTES_PER_SECOND * 5 / 4;
const HISTORY_BYTES: u64 = LOG_BYTES_PER_SECOND * 11 / 2;

/// A longer step was preempted, and is not counted. So builds can be compared on one shared CPU.
const MAX_STEP_TIME: Duration = Duration::from_micros(500);

const WARM_UP_SECONDS: u64 = 14;
const MEASURED_SECONDS: u64 = 12;

#[derive(Clone, Copy, Debug)]
enum Stage {
    Indexing,
    Reads,
    Replay,
    Maintenance,
    Completions,
    FileReads,
    FileWrites,
}

impl Stage {
    const ALL: [Self; 7] = [
        Self::Indexing,
        Self::Reads,
        Self::Replay,
        Self::Maintenance,
        Self::Completions,
        Self::FileReads,
        Self::FileWrites,
    ];
}

struct Driver {
    store: Store,
    files: [File; StoreFile::ALL.len()],
    generator: Generator,
    entries: Vec<u8>,
    /// The disk requests of each [`IoKind`].
    request_counts: [u64; 3],
    /// The time that each stage has taken, and when the last one ended.
    stage_times: [Duration; Stage::ALL.len()],
    stage_start: Instant,
}

impl Driver {
    fn new(spare_slot_fraction: f64, replays_neighbors: bool) -> Self {
        let config = StoreConfig::new(SHARD_COUNT, Position(0), MEMORY_LIMIT_BYTES);
        let mut store =
            SimulatedDisk::default().open_store(config, Arc::new(NativeFormat::default())).unwrap();
        store.update_policy(|policy| {
            policy.spare_slot_fraction = spare_slot_fraction;
            policy.replays_neighbors = replays_neighbors;
        });
        store.add_shards([ShardId(0)]);
        store.finish_loading(ShardId(0), Position(0));
        let mix = RecordMix {
            record_bytes: [60, 200],
            image_fraction: 0.0,
            append_fraction: 0.4,
            write_skew: 0.99,
            hot_set_seed: 0,
            hot_pages: 32,
            hot_page_write_fraction: 0.02,
            round_count: None,
            hot_page_round_count: None,
        };
        let generator = Generator::new(GeneratorConfig {
            seed: 1,
            file: 1,
            page_count: PAGE_COUNT,
            writer_count: 48,
            phases: vec![mix],
        });
        Self {
            store,
            files: FILE_MEBIBYTES.map(create_file),
            generator: generator.unwrap(),
            entries: Vec::new(),
            request_counts: [0; 3],
            stage_times: Default::default(),
            stage_start: Instant::now(),
        }
    }

    fn finish_stage(&mut self, stage: Stage) {
        let start = std::mem::replace(&mut self.stage_start, Instant::now());
        if self.stage_start - start < MAX_STEP_TIME {
            self.stage_times[stage as usize] += self.stage_start - start;
        }
    }

    fn get_position_before(&self, byte_count: u64) -> Position {
        Position(self.store.get_positions().received.0.saturating_sub(byte_count))
    }

    fn index_batch(&mut self, batch: BatchSeed) {
        let start = self.get_position_before(0);
        let (mut end, mut payload) = (start, Vec::new());
        self.entries.clear();
        self.generator.visit_records(batch, |block, record| {
            end = end + u64::from(record.length);
            if let Some(page_id) = find_own_page(block) {
                payload.clear();
                payload.push(record.opcode);
                record.encode_operands(&mut payload);
                encode_record_entry(&mut self.entries, page_id, end, &[&payload]);
            }
        });
        let header = RecordsHeader {
            start,
            end,
            horizon: self.get_position_before(HISTORY_BYTES),
            shard_set_digest: self.store.list_shards().compute_digest(),
            ..RecordsHeader::default()
        };
        self.stage_start = Instant::now();
        self.store.ingest(&RecordsFrame { header, entries: &self.entries }).unwrap();
        self.finish_stage(Stage::Indexing);
    }

    /// Returns whether there was a request.
    fn run_io(&mut self) -> bool {
        let mut has_worked = false;
        while let Some(mut request) = self.store.poll_io() {
            let file = &self.files[request.file as usize];
            match request.kind {
                IoKind::Read => drop(file.read_at(&mut request.buffer, request.offset).unwrap()),
                IoKind::Write => file.write_all_at(&request.buffer, request.offset).unwrap(),
                IoKind::Sync => {}
            }
            self.request_counts[request.kind as usize] += 1;
            let is_read = request.kind == IoKind::Read;
            self.finish_stage(if is_read { Stage::FileReads } else { Stage::FileWrites });
            self.store.complete_io(request.tag, request.buffer, true);
            self.finish_stage(Stage::Completions);
            has_worked = true;
        }
        has_worked
    }

    fn read_pages(&mut self, requests: [ReadRequest; READS_PER_TICK]) {
        let take_reply = |reply: ReadReply<'_>| {
            black_box(reply.result.unwrap().map(|page| compute_checksum(page)));
        };
        self.stage_start = Instant::now();
        self.store.prefetch_reads(requests.map(|request| request.page_id));
        requests.into_iter().for_each(|request| _ = self.store.start_read(request, take_reply));
        loop {
            while self.store.run_read_step(take_reply) {}
            self.finish_stage(Stage::Reads);
            if !self.run_io() {
                return;
            }
        }
    }

    fn run_background_work(&mut self, tick: u64) {
        if tick.is_multiple_of(TICKS_PER_COMMIT) {
            self.store.start_commit();
        }
        let max_position = self.get_position_before(LAG_BYTES);
        loop {
            while self.store.run_maintenance_step() {
                self.finish_stage(Stage::Maintenance);
            }
            while self.store.run_urgent_step() || self.store.run_oldest_step(max_position) {
                self.finish_stage(Stage::Replay);
                self.run_io();
            }
            if !self.run_io() {
                return;
            }
        }
    }
}

fn create_file(mebibyte_count: u64) -> File {
    let (file, zeros) = (tempfile::tempfile().unwrap(), vec![0; 1 << 20]);
    (0..mebibyte_count).for_each(|index| file.write_all_at(&zeros, index << 20).unwrap());
    file
}

fn find_own_page(block: u32) -> Option<PageId> {
    Some(PageId::new(1, block)).filter(|page_id| ShardId::for_page(*page_id, SHARD_COUNT).0 == 0)
}

fn main() {
    let argument = std::env::args().nth(1);
    let mut driver = Driver::new(
        argument.map_or(0.02, |text| text.parse().expect("a fraction")),
        std::env::args().nth(2).is_some_and(|text| text == "neighbors"),
    );
    for (tick, first_block) in (0..).zip((0..PAGE_COUNT).step_by(1000)) {
        driver.index_batch(BatchSeed::Preload { first_block, record_count: 1000 });
        driver.run_background_work(tick);
    }
    while driver.store.prefault_region() {}
    let mut random = Random::new(1);
    let read_zipf = Zipf::new(PAGE_COUNT, 0.8);
    let rankings = [
        driver.generator.get_write_ranking(0).clone(),
        Permutation::new(PAGE_COUNT, Random::new(2)),
    ];
    let mut fill_offsets = [0; 48];
    let mut earlier = StoreCounters::default();
    for tick in 0..(WARM_UP_SECONDS + MEASURED_SECONDS) * TICKS_PER_SECOND {
        if tick == WARM_UP_SECONDS * TICKS_PER_SECOND {
            eprintln!("Measuring {MEASURED_SECONDS} simulated seconds");
            driver.stage_times = Default::default();
            driver.request_counts = [0; 3];
            earlier = driver.store.get_counters().clone();
        }
        let writer_index = random.draw_below(48);
        let fill_offset = &mut fill_offsets[writer_index as usize];
        let batch = BatchSeed::Phase {
            phase_index: 0,
            writer_index,
            fill_offset: *fill_offset,
            seed: random.draw_u64(),
            record_count: RECORDS_PER_TICK,
        };
        *fill_offset = driver.generator.visit_records(batch, |_, _| {});
        driver.index_batch(batch);
        let requests = std::array::from_fn(|index| {
            let ranking = &rankings[index % 2];
            let mut blocks =
                std::iter::repeat_with(|| ranking.get_block(read_zipf.draw_rank(&mut random)));
            let page_id = blocks.find_map(find_own_page).unwrap();
            let position = driver.get_position_before(match random.draw_below(20) {
                0 => 5 * LOG_BYTES_PER_SECOND,
                1..=3 => LOG_BYTES_PER_SECOND / 10,
                _ => 0,
            });
            ReadRequest { token: 0, page_id, position, kind: ReadKind::Client }
        });
        driver.read_pages(requests);
        driver.run_background_work(tick);
    }
    let counters = driver.store.get_counters();
    println!(
        "Each second: {} images written, {} read, {} runs read, {} cache misses of clients, {} disk reads, {} disk writes, and these ms of CPU:",
        (counters.images_written - earlier.images_written) / MEASURED_SECONDS,
        (counters.images_read - earlier.images_read) / MEASURED_SECONDS,
        (counters.runs_read - earlier.runs_read) / MEASURED_SECONDS,
        (counters.cache_miss_reads - earlier.cache_miss_reads) / MEASURED_SECONDS,
        driver.request_counts[IoKind::Read as usize] / MEASURED_SECONDS,
        driver.request_counts[IoKind::Write as usize] / MEASURED_SECONDS,
    );
    eprintln!("{:?}", driver.store.get_usage());
    let (read_bytes, written_bytes) = (
        counters.disk_read_bytes - earlier.disk_read_bytes,
        counters.disk_written_bytes - earlier.disk_written_bytes,
    );
    let request_count = driver.request_counts[IoKind::Read as usize]
        + driver.request_counts[IoKind::Write as usize];
    // A model of the test machine's disk.
    let device_micros = 9.5 * request_count as f64
        + (0.30 * read_bytes as f64 + 0.44 * written_bytes as f64) / 1024.0;
    let get_millis = |time: Duration| time.as_secs_f64() * 1e3 / MEASURED_SECONDS as f64;
    for (stage, time) in Stage::ALL.into_iter().zip(driver.stage_times) {
        print!("{stage:?} {:.1}, ", get_millis(time));
    }
    println!("total {:.1}", get_millis(driver.stage_times.into_iter().sum()));
    println!(
        "Modelled ms of device time: {:.1}",
        get_millis(Duration::from_secs_f64(device_micros / 1e6))
    );
}

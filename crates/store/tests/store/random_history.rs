//! Random interleavings of every store operation with crashes, checked against the model.

mod partial_transfers;
mod peer_versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surgepage_format::native::Operation;
use surgepage_format::{FileId, MAX_PAGE_RECORD_BYTES, PAGE_SIZE, PageId, Position, Truncation};
use surgepage_protocol::shard::ShardId;
use surgepage_store::{InstallError, ReadError, ReadKind, ShardState, StoreFile};

use crate::harness::{Harness, SHARD_COUNT, list_all_shards};
use crate::model::{FAILING_KEY, TestFormat};

/// The conditions of one part of a run.
#[derive(Clone, Copy, Default)]
struct Phase {
    replay_share: u32,
    has_large_records: bool,
    has_frequent_truncations: bool,
    has_frequent_restarts: bool,
    has_frequent_repairs: bool,
    has_short_history: bool,
    has_slow_reads: bool,
    has_slow_maintenance: bool,
    has_slow_disk: bool,
}

struct RandomRun {
    harness: Harness,
    phase: Phase,
    /// Whether disk reads fail, which can damage pages.
    has_read_errors: bool,
    /// The pages and positions of earlier reads, if the run repeats them.
    earlier_reads: Option<Vec<(PageId, Position)>>,
    block_count: u32,
    /// The pages that each loading shard still needs.
    missing_pages: BTreeMap<ShardId, Vec<PageId>>,
    /// The end of the next interval of each page whose history is incomplete.
    missing_intervals: BTreeMap<PageId, Position>,
}

impl RandomRun {
    fn new(seed: u64, block_counts: [u32; 4]) -> Self {
        let mut harness = Harness::new(seed, [1 << 20, 3 << 20, 64 << 20][(seed % 3) as usize]);
        harness.is_read_failure_silent = true;
        Self {
            harness,
            phase: Phase::default(),
            has_read_errors: seed % 5 == 4,
            earlier_reads: None,
            block_count: block_counts[(seed % 4) as usize],
            missing_pages: BTreeMap::new(),
            missing_intervals: BTreeMap::new(),
        }
    }

    fn choose_page(&mut self) -> PageId {
        let random = &mut self.harness.random;
        let block_count = if random.u8(..4) == 0 { 2 } else { self.block_count };
        PageId::new(random.u128(..3), random.u32(..block_count))
    }

    fn choose_position(&mut self) -> Position {
        let positions = self.harness.store.get_positions();
        let random = &mut self.harness.random;
        if random.bool() {
            positions.received
        } else {
            Position(random.u64(positions.horizon.0..=positions.received.0))
        }
    }

    fn append_records(&mut self) {
        for _ in 0..self.harness.random.u32(..30) {
            let page_id = self.choose_page();
            let Harness { log, random, .. } = &mut self.harness;
            let bytes = [random.u8(..); PAGE_SIZE];
            let Phase { has_large_records, has_frequent_truncations, .. } = self.phase;
            match random.u32(..2000) {
                0 => log.append_record(page_id, Operation::Truncate),
                1 => log.append_record(page_id, Operation::Delete { key: FAILING_KEY }),
                2 => (0..700).for_each(|_| self.harness.append_insert(page_id)),
                3..60 => log.append_record(page_id, Operation::Image(&bytes)),
                60..200 => log.append_record(
                    page_id,
                    Operation::Write { offset: 100, data: &bytes[random.usize(100..PAGE_SIZE)..] },
                ),
                200..260 if has_large_records => {
                    let byte_count =
                        random.usize(2..2 * MAX_PAGE_RECORD_BYTES).min(MAX_PAGE_RECORD_BYTES);
                    log.append_synthetic_record(page_id, byte_count, 0)
                }
                260..270 => log.append_synthetic_record(page_id, 2, random.u8(..)),
                270..600 => log.append_synthetic_record(page_id, random.usize(2..100), 0),
                600..630 if has_frequent_truncations => log.append_truncation(Truncation {
                    first_file: page_id.file,
                    last_file: FileId(page_id.file.0 + random.u128(..3)),
                    block_count: page_id.block,
                }),
                _ => self.harness.append_insert(page_id),
            }
        }
    }

    /// Returns whether the store accepted the page's newest interval at a random position.
    fn install_page(&mut self, page_id: PageId, min_position: Position) -> bool {
        let position = self.choose_position().max(min_position);
        let Harness { log, store, random, .. } = &mut self.harness;
        let interval = log.get_interval(page_id, position, random.usize(..3));
        match store.install_page(page_id, position, &interval) {
            Err(InstallError::TooOld { .. }) => return false,
            result => self.set_missing_interval(page_id, result.unwrap()),
        }
        true
    }

    fn set_missing_interval(&mut self, page_id: PageId, end: Option<Position>) {
        self.missing_intervals.remove(&page_id);
        self.missing_intervals.extend(end.map(|end| (page_id, end)));
    }

    /// Installs one missing interval of `shard`. Returns whether there was one.
    fn continue_backfill(&mut self, shard: ShardId) -> bool {
        let mut intervals = self.missing_intervals.iter();
        let Some((&page_id, &end)) =
            intervals.find(|(page_id, _)| ShardId::for_page(**page_id, SHARD_COUNT) == shard)
        else {
            return false;
        };
        let Harness { log, store, random, .. } = &mut self.harness;
        let max_record_count = [0, 2, 200, 200][random.usize(..4)];
        let result =
            store.prepend_interval(page_id, end, &log.get_interval(page_id, end, max_record_count));
        self.set_missing_interval(page_id, result.unwrap());
        true
    }

    /// Replaces a page of a ready shard, with its history.
    fn repair_page(&mut self, page_id: PageId) {
        let shard = ShardId::for_page(page_id, SHARD_COUNT);
        if matches!(self.harness.store.get_shard_state(shard), ShardState::Ready { .. }) {
            self.install_page(page_id, Position(0));
            while self.continue_backfill(shard) {}
        }
    }

    fn reload_shard(&mut self, shard: ShardId) {
        self.harness.store.drop_shards([shard]);
        self.harness.store.add_shards([shard]);
        self.missing_pages.remove(&shard);
        self.missing_intervals
            .retain(|page_id, _| ShardId::for_page(*page_id, SHARD_COUNT) != shard);
    }

    /// Returns whether a shard was loading.
    fn continue_loading(&mut self) -> bool {
        let loading_shards =
            list_all_shards().filter_map(|shard| match self.harness.store.get_shard_state(shard) {
                ShardState::Loading { start } | ShardState::Backfilling { start } => {
                    Some((shard, start))
                }
                _ => None,
            });
        let Some((shard, start)) = self.harness.random.choice(Vec::from_iter(loading_shards))
        else {
            return false;
        };
        let mut pages = self.missing_pages.remove(&shard).unwrap_or_else(|| {
            self.harness
                .list_page_ids()
                .into_iter()
                .filter(|page_id| ShardId::for_page(*page_id, SHARD_COUNT) == shard)
                .collect()
        });
        for _ in 0..8 {
            pages.pop_if(|page_id| self.install_page(*page_id, start));
        }
        if pages.is_empty() {
            self.harness.store.start_backfill(shard);
            if !(0..16).all(|_| self.continue_backfill(shard))
                && !self.harness.store.has_deferred_records()
            {
                self.harness.store.finish_loading(shard, Position(0));
            }
        }
        self.missing_pages.insert(shard, pages);
        true
    }

    fn check_file_size(&mut self) {
        let (file, position) = (self.choose_page().file, self.choose_position());
        if let Ok(size) = self.harness.store.get_file_size(file, position, list_all_shards()) {
            assert_eq!(size, self.harness.log.get_file_size(file, position));
        }
    }

    fn start_phase(&mut self) {
        let Harness { store, random, .. } = &mut self.harness;
        store.assert_invariants();
        let limit_micros = [None, Some(20), Some(250), Some(250), Some(100_000)][random.usize(..5)];
        store.update_policy(|policy| policy.chain_limit = limit_micros.map(Duration::from_micros));
        let replay_share = random.u32(..400);
        store.update_policy(|policy| policy.replays_neighbors = replay_share % 2 == 0);
        let mut draw_flag = || random.u8(..4) == 0;
        store.update_policy(|policy| policy.allows_spilling = !draw_flag());
        store.update_policy(|policy| {
            policy.max_evictable_bytes = if draw_flag() { 0 } else { u64::MAX }
        });
        self.phase = Phase {
            replay_share,
            has_large_records: draw_flag(),
            has_frequent_truncations: draw_flag(),
            has_frequent_restarts: draw_flag(),
            has_frequent_repairs: draw_flag(),
            has_short_history: draw_flag(),
            has_slow_reads: draw_flag(),
            has_slow_maintenance: draw_flag(),
            has_slow_disk: draw_flag(),
        };
    }

    fn run_action(&mut self) {
        let (page_id, position) = (self.choose_page(), self.choose_position());
        let (harness, phase) = (&mut self.harness, self.phase);
        match harness.random.u32(..2000) {
            choice @ (0 | 150..153) if choice == 0 || phase.has_frequent_restarts => {
                let loses_power = harness.random.bool();
                harness.config.compresses_images ^= true;
                harness.restart(loses_power);
                self.missing_intervals.clear();
                for shard in list_all_shards() {
                    if !matches!(
                        self.harness.store.get_shard_state(shard),
                        ShardState::Ready { .. }
                    ) {
                        self.reload_shard(shard);
                    }
                }
            }
            1 => self.reload_shard(ShardId::for_page(page_id, SHARD_COUNT)),
            2..6 => self.repair_page(page_id),
            6..12 => harness.horizon = position,
            12..20 => self.check_file_size(),
            20..22 => harness.deallocate_free_space(),
            22..24 => harness.store.shorten_journal(),
            24 if self.has_read_errors => {
                if harness.is_read_failure_silent && harness.random.bool() {
                    // After this long, the reads of a suspended page fail as damaged.
                    harness.failing_read_count = u32::MAX;
                    let position = harness.store.get_replayed_position() + 1;
                    for _ in 0..60 {
                        harness.run_until_idle(position);
                        harness.store.resume_suspended_replay();
                    }
                }
                harness.failing_read_count = harness.random.u32(..30);
            }
            50..80 if phase.has_frequent_repairs => self.repair_page(page_id),
            80..120 if phase.has_short_history => harness.horizon = harness.log.end,
            510..900 if phase.has_slow_reads => {}
            1005..1200 if phase.has_slow_maintenance => {}
            25..50 => {
                harness.store.start_commit();
                harness.store.resume_suspended_replay();
            }
            50..150 => _ = self.continue_loading(),
            150..250 => self.append_records(),
            250..350 => harness.ingest_frame(1000),
            350..380 => harness.start_read(page_id, position, ReadKind::Scrub),
            380..400 => harness.start_read(page_id, position, ReadKind::History),
            400..500 => self.start_client_reads(page_id, position),
            500..900 => _ = harness.run_read_step(),
            900..1000 => _ = harness.store.run_urgent_step(),
            1000..1200 => _ = harness.store.run_maintenance_step(),
            choice if choice < 1200 + phase.replay_share => {
                (0..8).for_each(|_| _ = harness.store.run_oldest_step(position))
            }
            ..1980 if phase.has_slow_disk => {}
            _ => (0..4).for_each(|_| _ = harness.complete_request()),
        }
        self.check_errors();
    }

    /// Starts a read, and perhaps some at and just before the positions of recent ones.
    fn start_client_reads(&mut self, page_id: PageId, position: Position) {
        let harness = &mut self.harness;
        harness.start_read(page_id, position, ReadKind::Client);
        let Some(reads) = &mut self.earlier_reads else { return };
        reads.push((page_id, position));
        let (page_id, position) =
            reads[harness.random.usize(reads.len().saturating_sub(8)..reads.len())];
        for distance in [0, 0, 5000, 5000, harness.random.u64(..10_000)] {
            let position = Position(position.0.saturating_sub(distance));
            if position <= harness.store.get_positions().received {
                harness.start_read(page_id, position, ReadKind::Client);
            }
        }
    }

    fn check_errors(&mut self) {
        for (request, error) in self.harness.replies.errors.drain(..) {
            let state =
                self.harness.store.get_shard_state(ShardId::for_page(request.page_id, SHARD_COUNT));
            let is_expected = match error {
                ReadError::ShardLoading => !matches!(state, ShardState::Ready { .. }),
                ReadError::TooOld { .. } => {
                    request.position < self.harness.store.get_positions().horizon
                }
                ReadError::ShardAbsent => state == ShardState::Absent,
                ReadError::Damaged => self.has_read_errors && self.harness.is_read_failure_silent,
                // A read that needs suspended replay gets this after a checksum mismatch too.
                ReadError::Unreadable => self.has_read_errors,
                _ => false,
            };
            assert!(is_expected, "{request:?} failed: {error}");
        }
    }
}

fn run_seed(seed: u64) {
    check_run(RandomRun::new(seed, [20, 100, 300, 1000]));
}

fn check_run(mut run: RandomRun) {
    for _ in 0..10 {
        run.start_phase();
        (0..3000).for_each(|_| run.run_action());
    }
    run.harness.failing_read_count = 0;
    run.harness.ingest_frame(usize::MAX);
    run.harness.run_until_idle(Position(0));
    run.harness.store.resume_suspended_replay();
    run.harness.run_until_idle(Position(0));
    assert!(run.harness.store.can_ingest(), "an idle store refuses input");
    run.check_errors();
    while run.continue_loading() {
        run.harness.run_until_idle(run.harness.store.get_replayed_position());
    }
    let mut harness = run.harness;
    harness.apply_everything();
    let (page_ids, end) = (harness.list_page_ids(), harness.log.end);
    let present_count =
        page_ids.iter().filter(|page_id| harness.log.is_present(**page_id, end)).count();
    assert_eq!(harness.store.get_usage().stored_page_count, present_count as u64);
    let committed_disk = harness.disk.clone();
    check_for_leaks(&mut harness);
    harness.disk = committed_disk;
    harness.disk.lose_power(|| harness.random.bool());
    harness.store = harness.disk.open_store(harness.config, Arc::new(TestFormat)).unwrap();
    for page_id in page_ids {
        assert_eq!(harness.read_page(page_id, end), Ok(()));
    }
    assert!(harness.replies.checked_count > 500);
}

/// Drops every file, and checks that memory and disk space become free.
fn check_for_leaks(harness: &mut Harness) {
    let (first_file, last_file) = (FileId(0), FileId(u128::MAX));
    harness.log.append_truncation(Truncation { first_file, last_file, block_count: 0 });
    harness.horizon = harness.log.end;
    (0..3).for_each(|_| harness.apply_everything());
    let usage = harness.store.get_usage();
    assert_eq!(
        [usage.stored_page_count, usage.active_page_count, usage.record_memory_bytes],
        [0; 3]
    );
    let segment_bytes = harness.config.segment_bytes as u64;
    for (file, max_used_bytes) in [
        // The slots of the next write, and the manifest's marker.
        (StoreFile::Images, 17 * PAGE_SIZE as u64),
        // Two open segments, and that of the manifest's run.
        (StoreFile::Runs, 3 * segment_bytes),
        // A large record leaves up to half of the segments unfilled.
        (StoreFile::Journal, 2 * usage.journal_bytes + 2 * segment_bytes),
    ] {
        let (mut offset, mut used_bytes) = (0, 0);
        while let Some(range) = harness.store.find_free_range(file, offset) {
            used_bytes += range.start - std::mem::replace(&mut offset, range.end);
        }
        assert!(used_bytes <= max_used_bytes, "{file:?} has {used_bytes} bytes in use");
    }
}

#[test]
fn random_histories_match_the_model() {
    run_seeds(run_seed);
}

#[test]
fn random_histories_with_read_errors_damage_no_page() {
    run_seeds(|seed| {
        let mut run = RandomRun::new(seed, [20, 100, 300, 1000]);
        (run.has_read_errors, run.harness.is_read_failure_silent) = (true, false);
        check_run(run);
    });
}

#[test]
fn random_histories_with_repeated_reads_match_the_model() {
    run_seeds(|seed| {
        check_run(RandomRun {
            earlier_reads: Some(Vec::new()),
            ..RandomRun::new(seed, [4, 8, 20, 300])
        })
    });
}

fn run_seeds(run_seed: fn(u64)) {
    let seed_count =
        std::env::var("SURGEPAGE_STORE_SEEDS").map_or(24, |text| text.parse().unwrap());
    let seeds: Vec<u64> = (0..seed_count).collect();
    for seeds in seeds.chunks(std::thread::available_parallelism().unwrap().get()) {
        std::thread::scope(|scope| {
            for seed in seeds {
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(scope, || run_seed(*seed)).unwrap();
            }
        });
    }
}

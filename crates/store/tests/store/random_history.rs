//! Random interleavings of every store operation with crashes, checked against the model.

use std::collections::BTreeMap;

use surgepage_format::native::Operation;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::shard::ShardId;
use surgepage_store::{InstallError, ReadError, ReadKind, ShardState};

use crate::harness::{Harness, SHARD_COUNT, list_all_shards};
use crate::model::{ExpectedPage, FAILING_KEY};

struct RandomRun {
    harness: Harness,
    block_count: u32,
    /// The pages that each loading shard still needs.
    missing_pages: BTreeMap<ShardId, Vec<PageId>>,
    /// The newest position from which each page was installed.
    install_positions: BTreeMap<PageId, Position>,
}

impl RandomRun {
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
            match random.u32(..2000) {
                0 => log.append_record(page_id, Operation::Truncate),
                1 => log.append_record(page_id, Operation::Delete { key: FAILING_KEY }),
                2 => (0..700).for_each(|_| self.harness.append_insert(page_id)),
                3..60 => log.append_record(page_id, Operation::Image(&bytes)),
                60..200 => log.append_record(
                    page_id,
                    Operation::Write { offset: 100, data: &bytes[random.usize(100..PAGE_SIZE)..] },
                ),
                _ => self.harness.append_insert(page_id),
            }
        }
    }

    /// Returns whether the store accepted the page's state at a random position.
    fn install_page(&mut self, page_id: PageId, min_position: Position) -> bool {
        let position = if self.harness.random.u8(..8) == 0 {
            self.harness.log.end
        } else {
            self.choose_position().max(min_position)
        };
        let image = match self.harness.log.get_page(page_id, position) {
            ExpectedPage::Absent => return true,
            ExpectedPage::Present(page) => Some(page),
            ExpectedPage::RedoFailed => None,
        };
        let newest_install = self.install_positions.entry(page_id).or_default();
        *newest_install = position.max(*newest_install);
        let result = match image {
            Some(image) => self.harness.store.install_page(page_id, position, &image),
            None => self.harness.store.install_redo_failure(page_id, position),
        };
        !matches!(result, Err(InstallError::TooOld { .. }))
    }

    /// Returns whether a shard was loading.
    fn continue_loading(&mut self) -> bool {
        let loading_shard =
            list_all_shards().find_map(|shard| match self.harness.store.get_shard_state(shard) {
                ShardState::Loading { start } => Some((shard, start)),
                _ => None,
            });
        let Some((shard, start)) = loading_shard else {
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
            self.harness.store.finish_loading(shard);
        } else {
            self.missing_pages.insert(shard, pages);
        }
        true
    }

    fn check_file_size(&mut self) {
        let (file, position) = (self.choose_page().file, self.choose_position());
        if let Ok(size) = self.harness.store.get_file_size(file, position, list_all_shards())
            && self.install_positions.values().all(|installed_at| *installed_at <= position)
        {
            assert_eq!(size, self.harness.log.get_file_size(file, position));
        }
    }

    fn run_action(&mut self, replay_share: u32) {
        let (page_id, position) = (self.choose_page(), self.choose_position());
        let harness = &mut self.harness;
        match harness.random.u32(..2000) {
            0 => {
                let loses_power = harness.random.bool();
                harness.restart(loses_power);
                self.missing_pages.clear();
            }
            1 => {
                let shard = ShardId(harness.random.u32(..SHARD_COUNT));
                harness.store.drop_shards([shard]);
                harness.store.add_shards([shard]);
                self.missing_pages.remove(&shard);
            }
            2..6 => _ = self.install_page(page_id, Position(0)),
            6..12 => harness.horizon = position,
            12..20 => self.check_file_size(),
            20..50 => _ = harness.store.start_commit(),
            50..150 => _ = self.continue_loading(),
            150..250 => self.append_records(),
            250..350 => harness.ingest_frame(1000),
            350..380 => harness.start_read(page_id, position, ReadKind::Scrub),
            380..500 => harness.start_read(page_id, position, ReadKind::Client),
            500..900 => _ = harness.run_read_step(),
            900..1000 => _ = harness.store.run_urgent_step(),
            1000..1200 => _ = harness.store.run_maintenance_step(),
            choice if choice < 1200 + replay_share => {
                (0..8).for_each(|_| _ = harness.store.run_oldest_step(position))
            }
            _ => (0..4).for_each(|_| _ = harness.complete_request()),
        }
        self.check_errors();
    }

    fn check_errors(&mut self) {
        for (request, error) in self.harness.replies.errors.drain(..) {
            let state =
                self.harness.store.get_shard_state(ShardId::for_page(request.page_id, SHARD_COUNT));
            let is_expected = match (&error, state) {
                (ReadError::ShardLoading, ShardState::Loading { .. }) => true,
                (ReadError::TooOld { .. }, ShardState::Ready { complete_from }) => {
                    request.position < complete_from
                }
                (ReadError::Damaged, _) => {
                    self.install_positions.get(&request.page_id) > Some(&request.position)
                }
                _ => false,
            };
            assert!(is_expected, "{request:?} failed: {error}");
        }
    }
}

fn run_seed(seed: u64) {
    let harness = Harness::new(seed, [1 << 20, 3 << 20, 64 << 20][(seed % 3) as usize]);
    let block_count = [20, 100, 300, 1000][(seed % 4) as usize];
    let mut run = RandomRun {
        harness,
        block_count,
        missing_pages: BTreeMap::new(),
        install_positions: BTreeMap::new(),
    };
    for _ in 0..10 {
        let replay_share = run.harness.random.u32(..400);
        (0..3000).for_each(|_| run.run_action(replay_share));
    }
    run.harness.ingest_frame(usize::MAX);
    run.harness.run_until_idle(Position(0));
    run.check_errors();
    while run.continue_loading() {}
    let mut harness = run.harness;
    harness.apply_everything();
    let (page_ids, end) = (harness.list_page_ids(), harness.log.end);
    let present_count =
        page_ids.iter().filter(|page_id| harness.log.is_present(**page_id, end)).count();
    assert_eq!(harness.store.get_usage().stored_page_count, present_count as u64);
    harness.restart(true);
    for page_id in page_ids {
        assert_eq!(harness.read_page(page_id, end), Ok(()));
    }
    assert!(harness.replies.checked_count > 500);
}

#[test]
fn random_histories_match_the_model() {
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

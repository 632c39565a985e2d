//! The checker accepts the answers of a correct model server, and fails on each planted fault.

use std::collections::BTreeMap;

use surgepage_checker::generator::{BatchSeed, Generator, GeneratorConfig, RecordMix};
use surgepage_checker::history::{Append, Batch, History, Outcome, Part, Read, Settings};
use surgepage_checker::{Verdict, check_history, compute_digest};
use surgepage_format::native::NativeFormat;
use surgepage_format::{PAGE_SIZE, PageId, Position, RecordFormat, RecordSink, Truncation};

const FORMAT: NativeFormat = NativeFormat { allows_compute: true };
const FILE: u128 = 7;
const PAGE_COUNT: u16 = 600;
const SECOND: u64 = 1_000_000;

type Chain = Vec<(u64, Vec<u8>)>;

/// A run against a model server that uses the servers' redo code.
struct ModelRun {
    history: History,
    chains: BTreeMap<u32, Chain>,
    log_end: u64,
}

impl RecordSink for ModelRun {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        self.chains.entry(page_id.block).or_default().push((position.0, payload_parts.concat()));
    }

    fn push_truncation(&mut self, _: Position, _: Truncation) {
        unreachable!("the generator makes no truncations");
    }
}

impl ModelRun {
    /// Saves the preloaded pages and 100 batches. Batch `n` is sent at `n` seconds.
    fn new(round_count: Option<u32>, image_fraction: f64) -> Self {
        let mix = RecordMix {
            record_bytes: [60, 200],
            image_fraction,
            append_fraction: 0.3,
            write_skew: 0.9,
            hot_set_seed: 0,
            hot_pages: 1,
            hot_page_write_fraction: 0.1,
            round_count,
            hot_page_round_count: None,
        };
        let config = GeneratorConfig {
            seed: 1,
            file: FILE,
            page_count: PAGE_COUNT.into(),
            writer_count: 1,
            phases: vec![mix],
        };
        let mut history = History::default();
        history.intern_file(FILE);
        history.generator = Some(Generator::new(config).unwrap());
        history.read_back_parts.push(Part::WHOLE);
        history.settings = Settings {
            log_start: Some(0),
            has_read_back: true,
            history_micros: Some(10 * SECOND),
            position_wait_timeout_micros: Some(SECOND),
        };
        let mut run = Self { history, chains: BTreeMap::new(), log_end: 0 };
        let mut fill_offset =
            run.save_batch(BatchSeed::Preload { first_block: 0, record_count: PAGE_COUNT });
        for seed in 0..100 {
            fill_offset = run.save_batch(BatchSeed::Phase {
                phase_index: 0,
                writer_index: 0,
                fill_offset,
                seed,
                record_count: 40,
            });
        }
        run
    }

    fn save_batch(&mut self, seed: BatchSeed) -> u64 {
        let mut bytes = Vec::new();
        let fill_offset = self.history.generator.as_ref().unwrap().encode_batch(seed, &mut bytes);
        let start = self.log_end;
        FORMAT.split_batch(Position(start), &bytes, self).unwrap();
        self.log_end += bytes.len() as u64;
        let sent_micros = Some(self.history.appends.len() as u64 * SECOND);
        let batch = Batch::Generated(seed);
        let append = Append { client: 0, sent_micros, start, end: self.log_end, batch };
        self.history.add_append(append).unwrap();
        fill_offset
    }

    fn get_page(&self, block: u32, position: u64) -> Outcome {
        let mut page = None;
        for (end, payload) in self.chains[&block].iter().filter(|(end, _)| *end <= position) {
            let page = page.get_or_insert([0; PAGE_SIZE]);
            FORMAT.apply_record(PageId::new(FILE, block), Position(*end), payload, page).unwrap();
        }
        page.map_or(Outcome::Absent, |page| Outcome::Page(compute_digest(&page)))
    }

    fn record_read(&mut self, block: u32, position: u64, outcome: Outcome) -> &mut Read {
        self.history.reads.push_mut(Read {
            client: 0,
            file_index: 0,
            block,
            position,
            answered_micros: 101 * SECOND,
            duration_micros: 100,
            outcome,
        })
    }

    fn find_hottest_block(&self) -> u32 {
        *self.chains.iter().max_by_key(|(_, chain)| chain.len()).unwrap().0
    }

    fn read_all_pages(&mut self, position: u64) {
        for block in self.chains.keys().copied().collect::<Vec<_>>() {
            self.record_read(block, position, self.get_page(block, position));
        }
    }

    fn read_back_and_check(mut self) -> Verdict {
        self.read_all_pages(self.log_end);
        check_history(self.history, Part::WHOLE)
    }
}

#[test]
fn correct_answers_pass_whole_and_in_parts() {
    let record_history = || {
        let mut run = ModelRun::new(None, 0.3);
        for position in [0, run.log_end / 2, run.log_end - 100_000, run.log_end] {
            run.read_all_pages(position);
        }
        run.history
    };
    let verdict = check_history(record_history(), Part::WHOLE);
    assert!(verdict.is_correct(), "{verdict}");
    assert_eq!(verdict.records_checked, 4600);
    assert_eq!(verdict.reads_checked, record_history().reads.len() as u64);
    let parts = (0..3).map(|index| check_history(record_history(), Part { index, count: 3 }));
    assert_eq!(parts.fold(Verdict::default(), Verdict::merge), verdict);
}

/// Damages the early records of the hottest page, which many later splits overwrite.
fn assert_damage_is_found(damage_chain: impl Fn(&mut Chain)) {
    for round_count in [None, Some(3)] {
        let mut run = ModelRun::new(round_count, 0.0);
        let block = run.find_hottest_block();
        damage_chain(run.chains.get_mut(&block).unwrap());
        let verdict = run.read_back_and_check();
        assert_eq!(verdict.wrong_pages, 1, "{verdict}");
        assert!(verdict.lost_records > 0, "{verdict}");
    }
}

#[test]
fn lost_record_fails() {
    assert_damage_is_found(|chain| drop(chain.remove(3)));
}

#[test]
fn duplicated_record_fails() {
    assert_damage_is_found(|chain| chain.insert(3, chain[3].clone()));
}

#[test]
fn swapped_records_fail() {
    assert_damage_is_found(|chain| chain.swap(3, 4));
}

#[test]
fn page_one_record_too_old_or_too_new_fails() {
    for (requested_offset, served_offset, expected_text) in
        [(0, 1, "1 record(s) too old"), (1, 0, "1 record(s) too new")]
    {
        let mut run = ModelRun::new(None, 0.0);
        let block = run.find_hottest_block();
        let position = run.chains[&block][50].0;
        let outcome = run.get_page(block, position - served_offset);
        run.record_read(block, position - requested_offset, outcome);
        let verdict = run.read_back_and_check();
        assert_eq!((verdict.wrong_pages, verdict.lost_records), (1, 0));
        assert!(verdict.examples[0].contains(expected_text), "{verdict}");
    }
}

#[test]
fn page_that_is_not_read_back_counts_as_lost() {
    let mut run = ModelRun::new(None, 0.0);
    let chain = run.chains.remove(&5).unwrap();
    run.record_read(5, run.log_end, Outcome::Failed);
    assert_eq!(run.read_back_and_check().lost_records, chain.len() as u64);
}

#[test]
fn page_for_a_position_that_did_not_exist_fails() {
    let mut run = ModelRun::new(None, 0.0);
    let (log_end, outcome) = (run.log_end, run.get_page(1, run.log_end));
    run.record_read(1, log_end + 1, outcome);
    run.record_read(1, log_end, outcome).answered_micros = 99 * SECOND;
    assert_eq!(run.read_back_and_check().wrong_pages, 2);
}

#[test]
fn refusals_are_checked() {
    let mut run = ModelRun::new(None, 0.0);
    let [old, recent, log_end] = [10, 95, 100].map(|index| run.history.appends[index].end);
    run.record_read(1, log_end + 1, Outcome::NotYetReceived(log_end));
    run.record_read(1, old, Outcome::TooOld(recent));
    run.record_read(1, log_end + 1, Outcome::NotYetReceived(log_end)).duration_micros = 1_900_000;
    run.record_read(1, log_end, Outcome::NotYetReceived(log_end));
    run.record_read(1, old, Outcome::TooOld(old));
    run.record_read(1, recent, Outcome::TooOld(log_end));
    let verdict = run.read_back_and_check();
    assert_eq!(
        (verdict.refusals_checked, verdict.late_refusals, verdict.wrong_refusals),
        (6, 1, 3)
    );
}

#[test]
fn gap_overlap_length_and_reordering_fail() {
    let assert_violation = |expected_text: &str, damage_appends: fn(&mut Vec<Append>)| {
        let mut run = ModelRun::new(None, 0.0);
        damage_appends(&mut run.history.appends);
        let verdict = run.read_back_and_check();
        assert_eq!(verdict.log_violations, 1, "{verdict}");
        assert!(verdict.examples[0].contains(expected_text), "{verdict}");
    };
    assert_violation("follows a gap", |appends| drop(appends.remove(20)));
    assert_violation("overlaps", |appends| appends.insert(20, appends[20].clone()));
    assert_violation("has a batch of", |appends| appends[100].end += 1);
    assert_violation("precedes", |appends| appends.swap(20, 21));
}

//! Which page each read asks for, and at which age.

use std::time::Duration;

use surgepage_checker::generator::{BatchSeed, Generator, Permutation, Random, Zipf};
use surgepage_client::Appended;
use surgepage_format::Position;

use super::RunContext;
use crate::capture::Capture;
use crate::workload::Phase;

/// The mean length of a sequential scan.
const MEAN_SCAN_PAGES: u32 = 1024;

/// Half of the future reads are up to this much log ahead, and usually get their page.
const NEAR_FUTURE_SECONDS: f64 = 0.2;

/// The others are so far ahead that they must be refused.
const FAR_FUTURE_BYTES: u64 = 1 << 50;

/// The share of reads that ask for a random position under a lease.
pub(crate) const LEASED_READ_FRACTION: f64 = 0.05;

/// A read's position, relative to what its client knows.
#[derive(Clone, Copy, Debug)]
pub(super) enum ReadAge {
    /// The newest saved position that the client knew this long ago.
    Past(Duration),
    /// This many bytes past the newest one.
    Future(u64),
    /// This fraction of the way from the phase's lease to the newest one.
    Leased(f64),
    /// A position in the batch that has just been acknowledged.
    AfterWrite(Position),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ReadChoice {
    pub block: u32,
    pub is_hot_page: bool,
    pub age: ReadAge,
}

impl ReadChoice {
    /// Draws a read of the page of one record of the `saved` batch.
    pub fn draw_after_write(
        generator: &Generator,
        batch: BatchSeed,
        saved: Appended,
        random: &mut Random,
    ) -> Self {
        let (BatchSeed::Phase { record_count, .. } | BatchSeed::Preload { record_count, .. }) =
            batch;
        let mut remaining_count = 1 + random.draw_below(record_count.into());
        let (mut block, mut record_end) = (0, saved.start);
        generator.visit_records(batch, |record_block, record| {
            if remaining_count > 0 {
                remaining_count -= 1;
                (block, record_end) = (record_block, record_end + u64::from(record.length));
            }
        });
        let position = if random.draw_below(2) == 0 { saved.end } else { record_end };
        Self { block, is_hot_page: false, age: ReadAge::AfterWrite(position) }
    }
}

/// The distribution of one phase's reads.
pub(super) struct ReadMix<'a> {
    generator: &'a Generator,
    capture: Option<&'a Capture>,
    phase: &'a Phase,
    phase_index: usize,
    zipf: Zipf,
    independent_ranking: Permutation,
}

impl<'a> ReadMix<'a> {
    pub fn new(run: &'a RunContext, phase_index: usize) -> Self {
        let RunContext { workload, generator, .. } = run;
        let (phase, page_count) = (&workload.phases[phase_index], workload.pages as u32);
        let ranking_random = Random::from_keys(&[workload.seed, phase.hot_set_seed, 1]);
        Self {
            generator,
            capture: run.capture.as_deref(),
            phase,
            phase_index,
            zipf: Zipf::new(page_count, phase.read_skew),
            independent_ranking: Permutation::new(page_count, ranking_random),
        }
    }

    /// Draws a read of the client whose scan has reached `scan_block`.
    pub fn draw_read(&self, scan_block: &mut Option<u32>, random: &mut Random) -> ReadChoice {
        let (phase, page_count) = (self.phase, self.generator.get_config().page_count);
        let kind = random.draw_fraction();
        let is_hot_page = kind < phase.hot_page_read_fraction;
        let block = if is_hot_page {
            match self.capture {
                Some(_) => self.get_block_by_write_rank(random.draw_below(phase.hot_pages)),
                None => self.generator.draw_hot_block(self.phase_index, random),
            }
        } else if kind < phase.hot_page_read_fraction + phase.scan_fraction {
            *scan_block.insert(match *scan_block {
                Some(block) if random.draw_below(MEAN_SCAN_PAGES) > 0 => (block + 1) % page_count,
                _ => random.draw_below(page_count),
            })
        } else if random.draw_fraction() < phase.hot_set_overlap {
            self.get_block_by_write_rank(self.zipf.draw_rank(random))
        } else {
            self.independent_ranking.get_block(self.zipf.draw_rank(random))
        };
        let block =
            self.capture.map_or(block, |capture| capture.numbering.get_preloaded_block(block));
        ReadChoice { block, is_hot_page, age: self.draw_age(random) }
    }

    fn get_block_by_write_rank(&self, rank: u32) -> u32 {
        match self.capture {
            Some(capture) => capture.numbering.get_ranked_page_index(rank),
            None => self.generator.get_write_ranking(self.phase_index).get_block(rank),
        }
    }

    fn draw_age(&self, random: &mut Random) -> ReadAge {
        let phase = self.phase;
        if random.draw_fraction() < phase.future_read_fraction {
            let near_bytes = random.draw_fraction() * NEAR_FUTURE_SECONDS * phase.log_rate;
            let is_near = random.draw_below(2) == 0;
            return ReadAge::Future(if is_near { near_bytes as u64 + 1 } else { FAR_FUTURE_BYTES });
        }
        if phase.lease && random.draw_fraction() < LEASED_READ_FRACTION {
            return ReadAge::Leased(random.draw_fraction());
        }
        let total_weight: f64 = phase.read_lag.iter().map(|entry| entry.weight).sum();
        let mut remaining_weight = random.draw_fraction() * total_weight;
        let entry = phase.read_lag.iter().find(|entry| {
            remaining_weight -= entry.weight;
            remaining_weight < 0.0
        });
        ReadAge::Past(entry.map_or(Duration::ZERO, |entry| entry.lag))
    }
}

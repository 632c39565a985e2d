//! Makes native records from seeds, for the load generator and again for the checker.
//!
//! Every delta record folds a random value into its page's digest, so a lost, duplicated or
//! swapped record changes all later versions of the page. Stored histories depend on the exact
//! output: a change here needs a new history version.

mod popularity;
mod random;

use serde::{Deserialize, Serialize};

pub use popularity::{Permutation, Zipf};
pub use random::Random;

use crate::PAGE_SIZE;
use crate::replay::{
    MAX_ROUND_COUNT, MAX_VALUE_BYTES, RECORD_PREFIX_BYTES, SLOT_BYTES, opcode, write_counts,
    write_slot,
};

/// The size of an insert with an empty value.
pub const MIN_RECORD_BYTES: u16 = RECORD_PREFIX_BYTES as u16 + 8;

/// The size of an insert with the largest value.
pub const MAX_RECORD_BYTES: u16 = MIN_RECORD_BYTES + MAX_VALUE_BYTES as u16;

/// The size of a page image record.
pub const IMAGE_RECORD_BYTES: u16 = (RECORD_PREFIX_BYTES + PAGE_SIZE) as u16;

/// The bytes of a slotted page that entries can fill.
const PAGE_CAPACITY: u64 = (PAGE_SIZE - SLOT_BYTES) as u64;

/// The distribution of the records of one workload phase. `docs/workloads.md` defines the keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordMix {
    /// The smallest and the largest size of a delta record.
    pub record_bytes: [u16; 2],
    /// The share of log bytes that are page images.
    pub image_fraction: f64,
    /// The share of records that fill new pages.
    pub append_fraction: f64,
    /// The Zipf exponent of the other records.
    pub write_skew: f64,
    /// Selects the ranking of pages and the hot pages.
    pub hot_set_seed: u64,
    /// How many hot pages there are.
    pub hot_pages: u32,
    /// The share of records that go to hot pages.
    pub hot_page_write_fraction: f64,
    /// Makes delta records compute records with this round count.
    pub round_count: Option<u32>,
    /// The same for the records of hot pages.
    pub hot_page_round_count: Option<u32>,
}

impl RecordMix {
    /// Returns the mean size of a record, images included.
    pub fn get_mean_record_bytes(&self) -> f64 {
        let delta_bytes = (f64::from(self.record_bytes[0]) + f64::from(self.record_bytes[1])) / 2.0;
        let images_per_byte = self.image_fraction / f64::from(IMAGE_RECORD_BYTES);
        1.0 / (images_per_byte + (1.0 - self.image_fraction) / delta_bytes)
    }

    /// Checks the ranges on which generation depends. The error names the key.
    pub fn validate(&self, page_count: u32) -> Result<(), String> {
        let [low, high] = self.record_bytes;
        if ![MIN_RECORD_BYTES, low, high, MAX_RECORD_BYTES].is_sorted() {
            return Err(format!(
                "record_bytes is [{low}, {high}]; expected an ascending range inside \
                 [{MIN_RECORD_BYTES}, {MAX_RECORD_BYTES}]"
            ));
        }
        if !(1..=page_count).contains(&self.hot_pages) {
            return Err(format!("hot_pages is {}, outside 1..={page_count}", self.hot_pages));
        }
        if self.round_count.max(self.hot_page_round_count) > Some(MAX_ROUND_COUNT) {
            return Err("record_cost and hot_page_record_cost are limited to 1ms".to_owned());
        }
        Ok(())
    }
}

/// Everything that the records of one run depend on, besides each batch's [`BatchSeed`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeneratorConfig {
    /// The workload's seed.
    pub seed: u64,
    /// The file of every page.
    pub file: u128,
    /// How many pages are preloaded.
    pub page_count: u32,
    /// How many writers fill new pages.
    pub writer_count: u32,
    /// The distribution of each phase.
    pub phases: Vec<RecordMix>,
}

/// Names the records of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchSeed {
    /// The initial images of consecutive pages.
    Preload {
        /// The first page.
        first_block: u32,
        /// How many pages there are.
        record_count: u16,
    },
    /// Records drawn from a [`RecordMix`].
    Phase {
        /// The index into [`GeneratorConfig::phases`].
        phase_index: u32,
        /// The index of the writer, which selects the new pages that it fills.
        writer_index: u32,
        /// How many bytes of its new pages the writer has filled before this batch.
        fill_offset: u64,
        /// The seed of all random choices.
        seed: u64,
        /// How many records there are.
        record_count: u16,
    },
}

/// A record without its page, from which its bytes can be made.
#[derive(Clone, Copy, Debug)]
pub struct RecordSeed {
    seed: u64,
    round_count: u32,
    /// The record's total length.
    pub length: u16,
    /// The record's operation.
    pub opcode: u8,
}

impl RecordSeed {
    fn new_image(seed: u64) -> Self {
        Self { seed, round_count: 0, length: IMAGE_RECORD_BYTES, opcode: opcode::IMAGE }
    }

    /// Appends the record's operands to `output`.
    #[inline]
    pub fn encode_operands(self, output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + usize::from(self.length) - RECORD_PREFIX_BYTES, 0);
        let (operands, mut random) = (&mut output[start..], Random::new(self.seed));
        random.fill_bytes(operands);
        match self.opcode {
            opcode::IMAGE => format_slotted_page(operands, &mut random),
            opcode::COMPUTE => operands[..4].copy_from_slice(&self.round_count.to_le_bytes()),
            _ => {}
        }
    }
}

/// Turns random bytes into a valid slotted page that is 50% to 90% full, like an index page.
fn format_slotted_page(page: &mut [u8], random: &mut Random) {
    const VALUE_BYTES: usize = 100;
    let slot_count = 36 + random.draw_below(30) as usize;
    let key_spacing = u64::MAX / slot_count as u64;
    for index in 0..slot_count {
        let key = index as u64 * key_spacing + (random.draw_u64() >> 7);
        write_slot(page, index, key, PAGE_SIZE - (index + 1) * VALUE_BYTES, VALUE_BYTES);
    }
    write_counts(page, slot_count, slot_count * VALUE_BYTES);
}

/// Makes the batches of one run.
#[derive(Debug)]
pub struct Generator {
    config: GeneratorConfig,
    phases: Vec<PhaseTables>,
}

#[derive(Debug)]
struct PhaseTables {
    zipf: Zipf,
    ranking: Permutation,
    image_probability: f64,
}

impl Generator {
    /// Validates `config` and prepares its tables.
    pub fn new(config: GeneratorConfig) -> Result<Self, String> {
        let build_tables = |mix: &RecordMix| {
            mix.validate(config.page_count)?;
            let ranking_random = Random::from_keys(&[config.seed, mix.hot_set_seed]);
            Ok(PhaseTables {
                zipf: Zipf::new(config.page_count, mix.write_skew),
                ranking: Permutation::new(config.page_count, ranking_random),
                image_probability: mix.image_fraction * mix.get_mean_record_bytes()
                    / f64::from(IMAGE_RECORD_BYTES),
            })
        };
        let phases = config.phases.iter().map(build_tables).collect::<Result<_, String>>()?;
        Ok(Self { config, phases })
    }

    /// Returns the configuration.
    pub fn get_config(&self) -> &GeneratorConfig {
        &self.config
    }

    /// Returns the order in which a phase's writes prefer pages.
    pub fn get_write_ranking(&self, phase_index: usize) -> &Permutation {
        &self.phases[phase_index].ranking
    }

    /// Draws one of a phase's hot pages. They have the last ranks, so little else reaches them.
    pub fn draw_hot_block(&self, phase_index: usize, random: &mut Random) -> u32 {
        let hot_index = random.draw_below(self.config.phases[phase_index].hot_pages);
        self.phases[phase_index].ranking.get_block(self.config.page_count - 1 - hot_index)
    }

    /// Returns the size of the file in pages, once no writer is past `max_fill_offset`.
    pub fn get_block_count(&self, max_fill_offset: u64) -> u32 {
        let new_pages =
            max_fill_offset.div_ceil(PAGE_CAPACITY) * u64::from(self.config.writer_count);
        (u64::from(self.config.page_count) + new_pages).try_into().unwrap_or(u32::MAX)
    }

    /// Appends the records of `batch` to `output`. Returns the writer's next `fill_offset`.
    pub fn encode_batch(&self, batch: BatchSeed, output: &mut Vec<u8>) -> u64 {
        let mut prefix = [0; RECORD_PREFIX_BYTES];
        prefix[2..18].copy_from_slice(&self.config.file.to_le_bytes());
        self.visit_records(batch, |block, record| {
            prefix[..2].copy_from_slice(&record.length.to_le_bytes());
            prefix[18..22].copy_from_slice(&block.to_le_bytes());
            prefix[22] = record.opcode;
            output.extend_from_slice(&prefix);
            record.encode_operands(output);
        })
    }

    /// Passes the block and the seed of each record of `batch` to `visit`, in order. Returns the
    /// writer's next `fill_offset`.
    #[inline]
    pub fn visit_records(&self, batch: BatchSeed, mut visit: impl FnMut(u32, RecordSeed)) -> u64 {
        match batch {
            BatchSeed::Preload { first_block, record_count } => {
                for block in first_block..first_block.saturating_add(record_count.into()) {
                    let seed = Random::from_keys(&[!self.config.seed, block.into()]).draw_u64();
                    visit(block, RecordSeed::new_image(seed));
                }
                0
            }
            BatchSeed::Phase { phase_index, writer_index, mut fill_offset, seed, record_count } => {
                let mut random = Random::new(seed);
                for _ in 0..record_count {
                    let (block, record) = self.draw_record(phase_index as usize, &mut random);
                    let block = block.unwrap_or_else(|| {
                        self.allocate_entry(writer_index, &mut fill_offset, record)
                    });
                    visit(block, record);
                }
                fill_offset
            }
        }
    }

    /// Draws a record and its block. A record without a block fills a new page.
    #[inline]
    fn draw_record(&self, phase_index: usize, random: &mut Random) -> (Option<u32>, RecordSeed) {
        let (mix, tables) = (&self.config.phases[phase_index], &self.phases[phase_index]);
        let target = random.draw_fraction();
        let (block, round_count) = if target < mix.hot_page_write_fraction {
            let block = self.draw_hot_block(phase_index, random);
            (Some(block), mix.hot_page_round_count.or(mix.round_count))
        } else if target < mix.hot_page_write_fraction + mix.append_fraction {
            (None, mix.round_count)
        } else {
            (Some(tables.ranking.get_block(tables.zipf.draw_rank(random))), mix.round_count)
        };
        let seed = random.draw_u64();
        if random.draw_fraction() < tables.image_probability {
            return (block, RecordSeed::new_image(seed));
        }
        let [low, high] = mix.record_bytes;
        let record = RecordSeed {
            seed,
            round_count: round_count.unwrap_or(0),
            length: low + random.draw_below(u32::from(high - low) + 1) as u16,
            opcode: if round_count.is_some() { opcode::COMPUTE } else { opcode::INSERT_OR_SPLIT },
        };
        (block, record)
    }

    /// Reserves space for `record` in a writer's new pages, and returns the block. The writers'
    /// pages interleave after the preloaded ones.
    #[inline]
    fn allocate_entry(&self, writer_index: u32, fill_offset: &mut u64, record: RecordSeed) -> u32 {
        let entry_bytes =
            (u64::from(record.length - MIN_RECORD_BYTES) + SLOT_BYTES as u64).min(PAGE_CAPACITY);
        let page_index = fill_offset.wrapping_add(entry_bytes - 1) / PAGE_CAPACITY;
        *fill_offset = (*fill_offset).max(page_index * PAGE_CAPACITY).wrapping_add(entry_bytes);
        let first_block = self.config.page_count.wrapping_add(writer_index);
        first_block.wrapping_add((page_index as u32).wrapping_mul(self.config.writer_count))
    }
}

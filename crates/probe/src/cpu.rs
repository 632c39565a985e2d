//! The cost of memory accesses and of redo on one core.

use std::hint::black_box;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use surgepage_format::native::{NativeFormat, Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{
    PAGE_SIZE, Page, PageId, Position, RecordFormat, compute_checksum, mix_bits,
};

use crate::ProbeOptions;

const RECORD_BYTES: usize = 130;
const RECORD_COUNT: usize = 1024;

/// What one core needs for each step. "Uncached" data is not in the CPU cache.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CpuLimits {
    /// Copying an uncached page and computing its checksum.
    pub page_copy_micros: f64,
    /// One load of uncached memory that depends on the previous load.
    pub memory_latency_nanos: f64,
    /// Applying a 130-byte slotted-page insert to a cached page.
    pub insert_redo_nanos: f64,
}

pub(crate) fn probe_cpu(options: &ProbeOptions) -> CpuLimits {
    let page_count = (options.data_bytes as usize / PAGE_SIZE).max(1);
    let pages: Vec<Page> = vec![[1; PAGE_SIZE]; page_count];
    let mut page = [0; PAGE_SIZE];
    let (page_id, mut batch) = (PageId::default(), Vec::new());
    for key in (0..RECORD_COUNT as u64).map(mix_bits) {
        let value = &[7; RECORD_BYTES - RECORD_HEADER_BYTES - 9];
        encode_record(&mut batch, page_id, Operation::InsertOrSplit { key, value })
            .expect("the value is within the limit");
    }
    let insert_redo_nanos = measure_nanos(options.step_duration, |random| {
        let record = &batch[random as usize % RECORD_COUNT * RECORD_BYTES..][..RECORD_BYTES];
        NativeFormat::default()
            .apply_record(page_id, Position(0), &record[RECORD_HEADER_BYTES..], &mut page)
            .expect("native redo is total");
    });
    let page_copy_nanos = measure_nanos(options.step_duration, |random| {
        page.copy_from_slice(&pages[random as usize % page_count]);
        black_box(compute_checksum(black_box(&page)));
    });
    let (bytes, mut loaded_byte) = (black_box(pages.as_flattened()), 0);
    let memory_latency_nanos = measure_nanos(options.step_duration, |random| {
        loaded_byte = bytes[(random as usize ^ usize::from(loaded_byte)) % bytes.len()];
    });
    black_box(loaded_byte);
    CpuLimits { page_copy_micros: page_copy_nanos / 1e3, memory_latency_nanos, insert_redo_nanos }
}

/// Returns the mean time of `step`, which gets a new random number each time.
fn measure_nanos(duration: Duration, mut step: impl FnMut(u64)) -> f64 {
    const STEPS_PER_CLOCK_READ: u64 = 1024;
    let start = Instant::now();
    let mut step_count = 0;
    loop {
        (step_count..step_count + STEPS_PER_CLOCK_READ).for_each(|index| step(mix_bits(index)));
        step_count += STEPS_PER_CLOCK_READ;
        if start.elapsed() >= duration {
            return start.elapsed().as_nanos() as f64 / step_count as f64;
        }
    }
}

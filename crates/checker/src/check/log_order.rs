//! Checks that the acknowledged positions form one log.

use std::collections::HashMap;

use rayon::prelude::*;

use super::Verdict;
use crate::history::{Append, Batch, History};

/// Checks that each writer's appends, which are in their recorded order, have rising positions.
pub(super) fn check_writer_order(history: &History, verdict: &mut Verdict) {
    let mut previous_starts = HashMap::new();
    for append in &history.appends {
        let previous_start = previous_starts.insert(append.client, append.start).unwrap_or(0);
        if append.start < previous_start {
            let problem = format!("precedes the client's previous append at {previous_start}");
            add_violation(verdict, append, &problem);
        }
    }
}

/// Checks the appends, which are sorted by position, for wrong lengths, overlaps and gaps.
pub(super) fn check_ranges(history: &History, verdict: &mut Verdict) {
    let batch_sizes: Vec<u64> =
        history.appends.par_iter().map(|append| measure_batch(history, &append.batch)).collect();
    let mut log_end = history.settings.log_start.unwrap_or(0);
    for (append, batch_bytes) in history.appends.iter().zip(batch_sizes) {
        verdict.appends_checked += 1;
        if append.end.checked_sub(append.start) != Some(batch_bytes) {
            add_violation(verdict, append, &format!("has a batch of {batch_bytes} bytes"));
        }
        if append.start < log_end {
            let problem = format!("overlaps acknowledged log that ends at {log_end}");
            add_violation(verdict, append, &problem);
        }
        if append.start > log_end && history.settings.log_start.is_some() {
            let problem = format!("follows a gap from {log_end} that no client was acknowledged");
            add_violation(verdict, append, &problem);
        }
        log_end = log_end.max(append.end);
    }
}

fn measure_batch(history: &History, batch: &Batch) -> u64 {
    match batch {
        Batch::Bytes(bytes) => bytes.len() as u64,
        Batch::Generated(seed) => {
            let generator = history.generator.as_ref().expect("add_append requires a generator");
            let mut batch_bytes = 0;
            generator.visit_records(*seed, |_, record| batch_bytes += u64::from(record.length));
            batch_bytes
        }
    }
}

fn add_violation(verdict: &mut Verdict, append: &Append, problem: &str) {
    verdict.log_violations += 1;
    verdict.add_example(|| {
        format!("the append {}..{} of client {} {problem}", append.start, append.end, append.client)
    });
}

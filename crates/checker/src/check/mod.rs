//! Checks a history against the promises.
//!
//! - P1: [`log_order`] checks the acknowledged positions, and [`page`] that a read confirms every
//!   record.
//! - P2: [`page`] compares every returned page with its replay. [`partition`] feeds it.
//! - P3 and `history`: [`refusals`].

mod log_order;
mod page;
mod partition;
mod refusals;
mod verdict;

use rayon::prelude::*;

pub use refusals::check_answer_kinds;
pub use verdict::Verdict;

use crate::history::{History, Part};

/// Checks the pages of `part`. The verdicts of all parts merge into that of the whole history.
pub fn check_history(mut history: History, part: Part) -> Verdict {
    history.reads.retain(|read| part.contains_block(read.block));
    let mut verdict = Verdict::default();
    if part.index == 0 {
        log_order::check_writer_order(&history, &mut verdict);
    }
    history.appends.par_sort_by_key(|append| append.start);
    if part.index == 0 {
        log_order::check_ranges(&history, &mut verdict);
    }
    verdict
        .merge(refusals::check_answer_kinds(&history))
        .merge(partition::check_pages(&mut history, part))
}

//! Checks that each read got a kind of answer that its position allows.

use rayon::prelude::*;

use super::Verdict;
use crate::history::{History, Outcome, Read};

/// How far the clocks of the machines of one history may differ.
const CLOCK_TOLERANCE_MICROS: u64 = 250_000;

/// How long after `position_wait_timeout` a refusal may reach the client.
const REFUSAL_TOLERANCE_MICROS: u64 = 500_000;

/// Checks every read against the appends, which are sorted by position.
pub fn check_answer_kinds(history: &History) -> Verdict {
    let check_chunk = |reads: &[Read]| {
        let mut verdict = Verdict::default();
        reads.iter().for_each(|read| check_refusal(history, read, &mut verdict));
        verdict
    };
    history.reads.par_chunks(1 << 16).map(check_chunk).reduce(Verdict::default, Verdict::merge)
}

fn check_refusal(history: &History, read: &Read, verdict: &mut Verdict) {
    let problem = match read.outcome {
        Outcome::NotYetReceived(received) => {
            let wait_micros =
                u64::from(read.duration_micros).saturating_sub(REFUSAL_TOLERANCE_MICROS);
            let timeout_micros = history.settings.position_wait_timeout_micros.unwrap_or(u64::MAX);
            verdict.late_refusals += u64::from(wait_micros > timeout_micros);
            (received >= read.position).then_some("although the position is received")
        }
        Outcome::TooOld(oldest_readable) if oldest_readable <= read.position => {
            Some("although the position is readable")
        }
        Outcome::TooOld(_) => {
            is_inside_retention(history, read).then_some("although the position is inside history")
        }
        Outcome::Page(_) | Outcome::Absent | Outcome::Failed => return,
    };
    verdict.refusals_checked += 1;
    if let Some(problem) = problem {
        verdict.wrong_refusals += 1;
        verdict.add_example(|| format!("{} {problem}", describe_read(history, read)));
    }
}

/// A position is the end of the log at least until the next append is sent.
fn is_inside_retention(history: &History, read: &Read) -> bool {
    let settings = history.settings;
    let (Some(log_start), Some(history_micros)) = (settings.log_start, settings.history_micros)
    else {
        return false;
    };
    let next_index = history.appends.partition_point(|append| append.end <= read.position);
    let is_retained = |sent_micros: u64| {
        let expiry_micros = sent_micros.saturating_add(history_micros);
        (1..expiry_micros.saturating_sub(CLOCK_TOLERANCE_MICROS)).contains(&read.answered_micros)
    };
    let next_append = history.appends.get(next_index);
    read.position >= log_start
        && next_append.is_none_or(|append| append.sent_micros.is_some_and(is_retained))
}

/// Returns whether the log had certainly not reached the position when `read` was answered.
pub(super) fn is_premature(history: &History, read: &Read) -> bool {
    if history.settings.log_start.is_none_or(|log_start| read.position <= log_start) {
        return false;
    }
    let index = history.appends.partition_point(|append| append.end < read.position);
    history.appends.get(index).is_none_or(|append| {
        let sent_micros = append.sent_micros.unwrap_or(0);
        (1..sent_micros.saturating_sub(CLOCK_TOLERANCE_MICROS)).contains(&read.answered_micros)
    })
}

pub(super) fn describe_read(history: &History, read: &Read) -> String {
    format!(
        "at {:.3} s, client {} got {:?} for page {}:{} at position {},",
        read.answered_micros as f64 / 1e6,
        read.client,
        read.outcome,
        history.files[read.file_index as usize],
        read.block,
        read.position
    )
}

//! The result of a check.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How many violations a verdict describes. It counts all of them.
const MAX_EXAMPLES: usize = 20;

/// What a check found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The acknowledged appends.
    pub appends_checked: u64,
    /// Their records, without truncations.
    pub records_checked: u64,
    /// The reads whose page was compared with the replay.
    pub reads_checked: u64,
    /// The reads that were refused as not yet received or as too old.
    pub refusals_checked: u64,
    /// The returned pages that differ from the replay, or whose position did not exist yet.
    pub wrong_pages: u64,
    /// The records after the last correct read, on pages whose final read is wrong or missing.
    pub lost_records: u64,
    /// Gaps, overlaps, wrong lengths and reorderings in the acknowledged positions.
    pub log_violations: u64,
    /// The refusals that contradict themselves or the cluster's `history`.
    pub wrong_refusals: u64,
    /// The refusals that came well after `position_wait_timeout`. A paused node causes these too,
    /// so they are not wrong answers.
    pub late_refusals: u64,
    /// Descriptions of the first violations.
    pub examples: Vec<String>,
}

impl Verdict {
    /// Returns whether every answer was right.
    pub fn is_correct(&self) -> bool {
        self.wrong_pages + self.lost_records + self.log_violations + self.wrong_refusals == 0
    }

    /// Returns the verdict of two disjoint parts together.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            appends_checked: self.appends_checked + other.appends_checked,
            records_checked: self.records_checked + other.records_checked,
            reads_checked: self.reads_checked + other.reads_checked,
            refusals_checked: self.refusals_checked + other.refusals_checked,
            wrong_pages: self.wrong_pages + other.wrong_pages,
            lost_records: self.lost_records + other.lost_records,
            log_violations: self.log_violations + other.log_violations,
            wrong_refusals: self.wrong_refusals + other.wrong_refusals,
            late_refusals: self.late_refusals + other.late_refusals,
            examples: self.examples.into_iter().chain(other.examples).take(MAX_EXAMPLES).collect(),
        }
    }

    /// Describes a violation, unless enough of them are described.
    pub fn add_example(&mut self, describe: impl FnOnce() -> String) {
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(describe());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Checked {} pages and {} refusals against {} records: ",
            self.reads_checked, self.refusals_checked, self.records_checked
        )?;
        if self.is_correct() {
            return write!(formatter, "every answer is right.");
        }
        write!(
            formatter,
            "FAILED with {} wrong pages, {} lost records, {} log violations and {} wrong refusals.",
            self.wrong_pages, self.lost_records, self.log_violations, self.wrong_refusals
        )?;
        self.examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}

//! Named problems in a node's status, which `status`, `/readyz` and the metrics show.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

/// What a problem means for users, in increasing severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Impact {
    /// Service continues. No check fails.
    Degraded,
    /// The node cannot do its job, but others may. Its own `/readyz` fails.
    NodeUnavailable,
    /// The cluster cannot take writes. `status` and `/readyz` fail.
    WritesStopped,
    /// Nodes or the archive hold different logs. `status` and `/readyz` fail.
    Diverged,
}

/// A condition that needs attention. A node reports it only while it lasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// A fixed `snake_case` name for scripts and alerts, such as `log_disk_full`.
    pub kind: String,
    /// What is wrong, with the file, node or value, and the remedy if there is one.
    pub cause: String,
    /// What it means for users.
    pub impact: Impact,
}

impl Problem {
    /// Creates a problem.
    pub fn new(kind: &'static str, impact: Impact, cause: impl ToString) -> Self {
        Self { kind: kind.to_owned(), cause: cause.to_string(), impact }
    }

    /// Returns whether the cluster cannot take writes or has diverged.
    pub fn is_cluster_failure(&self) -> bool {
        self.impact >= Impact::WritesStopped
    }
}

impl fmt::Display for Impact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Degraded => "degraded",
            Self::NodeUnavailable => "node unavailable",
            Self::WritesStopped => "writes stopped",
            Self::Diverged => "diverged",
        })
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({}): {}", self.impact, self.kind, self.cause)
    }
}

/// A way in which service is slow or reduced. It fails no check, and a busy machine can cause it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// A fixed `snake_case` name for scripts and alerts, such as `slow_reads`.
    pub kind: String,
    /// What is slow, with the node, client or value.
    pub cause: String,
}

impl Warning {
    /// Creates a warning.
    pub fn new(kind: &str, cause: impl ToString) -> Self {
        Self { kind: kind.to_owned(), cause: cause.to_string() }
    }
}

/// The problems that a node's background tasks have found, one for each kind. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct ProblemSet(Arc<Mutex<BTreeMap<String, Problem>>>);

impl ProblemSet {
    /// Adds `problem`, or replaces the one of its kind.
    pub fn set_problem(&self, problem: Problem) {
        self.lock_problems().insert(problem.kind.clone(), problem);
    }

    /// Removes the problem of `kind`, if there is one.
    pub fn clear_problem(&self, kind: &str) {
        self.lock_problems().remove(kind);
    }

    /// Returns the current problems.
    pub fn list_problems(&self) -> Vec<Problem> {
        self.lock_problems().values().cloned().collect()
    }

    fn lock_problems(&self) -> MutexGuard<'_, BTreeMap<String, Problem>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

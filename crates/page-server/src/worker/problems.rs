//! The conditions of a worker that `status` and `/readyz` name.

use surgepage_protocol::control::problem::{Impact, Problem};

use super::Worker;
use super::readiness::Readiness;

impl Worker {
    pub(super) fn list_problems(&self) -> Vec<Problem> {
        let mut problems = Vec::from_iter(self.server.find_identity_problem());
        if self.readiness == Readiness::Diverged {
            let cause = "its records are not part of this log; restart it on an empty directory";
            problems.push(Problem::new("store_diverged", Impact::Diverged, cause));
        }
        if let Some(reason) = &self.assignment.rebuild_reason {
            let cause = format!("its store must be rebuilt from a peer or the archive: {reason}");
            problems.push(Problem::new("store_corrupt", Impact::NodeUnavailable, cause));
        }
        if self.is_disk_full() {
            let cause = format!(
                "the disk of {} is full; free space, shorten `history` or add page servers",
                self.server.directory.get_path().display()
            );
            problems.push(Problem::new("page_disk_full", Impact::NodeUnavailable, cause));
        }
        problems
    }
}

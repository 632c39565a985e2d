//! A page server's worker, reduced to the records that it holds and what it tells the log of them.

use std::collections::BTreeMap;

use surgepage_format::Position;
use surgepage_log::{Request, WorkerLog};
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::{ServerId, ServiceError, WorkerId};

use crate::moves::host::{OPERATOR_TOKEN, Process};

#[derive(Default)]
pub struct Worker {
    /// Only server 0 is in the shard map. Any other stands for one that a lost map has added.
    pub server: ServerId,
    pub is_running: bool,
    pub log: WorkerLog,
    /// The batches by their starts.
    pub batches: BTreeMap<u64, Vec<u8>>,
    is_diverged: bool,
}

impl Worker {
    pub fn new(server: ServerId) -> Self {
        Self { server, is_running: true, ..Self::default() }
    }

    pub fn restart_process(&mut self) {
        (self.is_running, self.is_diverged) = (true, false);
    }

    fn find_origin(&self) -> Option<Origin> {
        self.log.lineage.find_origin(self.log.received)
    }

    /// Returns whether the log with `lineage`, which ends at `log_end`, lacks some of its records.
    pub fn has_other_records(&self, lineage: &Lineage, log_end: Position) -> bool {
        let received = self.log.received;
        received > log_end
            || self.find_origin().is_some_and(|origin| !lineage.contains_history(received, origin))
    }

    /// Takes the saved log of `leader`, and reports to it. Returns whether the report shows all that
    /// the worker can know of that log.
    pub fn exchange_messages(&mut self, leader: &mut Process) -> bool {
        let (replica, received) = (&leader.replica, self.log.received);
        let saved = replica.get_log().get_commit().position;
        let result = replica.check_subscription(self.find_origin(), received);
        let is_decided = !matches!(result, Err(ServiceError::Unavailable { .. }));
        match result {
            Ok(lineage) if !self.is_diverged && saved >= received => {
                if saved > received {
                    self.batches = leader.read_batches();
                }
                self.log = WorkerLog { received: saved, lineage };
            }
            Err(ServiceError::Fenced { .. }) => self.is_diverged = true,
            _ => {}
        }
        let report = ReportProgress {
            worker: WorkerId { server: self.server, index: 0 },
            is_serving: !self.is_diverged,
            received: self.log.received,
            applied: self.log.received,
            epoch: self.log.lineage.get_epoch(),
            ended_epochs: self.log.lineage.list_ended_epochs(),
            is_diverged: self.is_diverged,
            diverged_origin: self.find_origin().filter(|_| self.is_diverged).map(Box::new),
            ..ReportProgress::default()
        };
        leader.replica.handle_request(OPERATOR_TOKEN, Request::ReportProgress(report));
        is_decided || received > leader.replica.get_log().get_end().position
    }
}

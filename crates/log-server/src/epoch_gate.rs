//! Holds back the first positions of a new epoch until every reader's [`EPOCH_LEASE`] has ended. A
//! page server that is cut off would otherwise answer for them from the previous log.

use std::time::Duration;

use surgepage_log::{Replica, Reply, Response};
use surgepage_protocol::control::discovery::{EPOCH_LEASE, LogView};
use surgepage_protocol::control::encode_control_reply;
use surgepage_transport::FrameSender;
use tokio::time::{Instant, sleep};

use crate::LogHandle;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct EpochGate {
    /// The epoch whose positions may be given out.
    open_epoch: u64,
    held_replies: Vec<(FrameSender, u64, Reply)>,
}

impl EpochGate {
    pub fn new(replica: &Replica) -> Self {
        Self { open_epoch: find_end_epoch(replica), held_replies: Vec::new() }
    }

    /// Every writer session ends with its epoch, so no append precedes these replies.
    pub fn should_hold(&self, reply: &Reply) -> bool {
        match reply {
            Ok(Response::OpenedWriter(opened)) => opened.epoch != self.open_epoch,
            Ok(Response::SavedPosition(saved)) => saved.epoch != self.open_epoch,
            _ => false,
        }
    }

    pub fn hold_reply(&mut self, sender: FrameSender, request_id: u64, reply: Reply) {
        self.held_replies.push((sender, request_id, reply));
    }

    fn open_for_epoch(&mut self, epoch: u64) {
        self.open_epoch = epoch;
        for (sender, request_id, reply) in std::mem::take(&mut self.held_replies) {
            if self.should_hold(&reply) {
                self.hold_reply(sender, request_id, reply);
            } else {
                sender.send(|output| encode_control_reply(output, request_id, &reply));
            }
        }
    }
}

/// Opens the gate for each new epoch. It never returns.
pub(crate) async fn run_epoch_gate(handle: LogHandle) {
    let mut open_epoch = handle.step_replica(|driver| driver.epoch_gate.open_epoch);
    loop {
        sleep(CHECK_INTERVAL).await;
        let (epoch, end_epoch) =
            handle.inspect_replica(|replica| (replica.get_epoch(), find_end_epoch(replica)));
        if epoch != open_epoch && epoch == end_epoch {
            let start_time = Instant::now();
            while start_time.elapsed() < EPOCH_LEASE && !are_all_workers_empty(&handle).await {
                sleep(CHECK_INTERVAL).await;
            }
            handle.step_replica(|driver| driver.epoch_gate.open_for_epoch(epoch));
            open_epoch = epoch;
        }
    }
}

/// Returns whether every worker reports that it holds no record, as in a new cluster.
async fn are_all_workers_empty(handle: &LogHandle) -> bool {
    let Ok(map) = handle.load_shard_map().await else { return false };
    let mut reports = handle.inspect_replica(Replica::list_reports).unwrap_or_default();
    reports.retain(|(_, report)| {
        report.received <= handle.get_config().start_position
            && map.find_server(report.worker.server).is_some()
    });
    reports.len() >= map.servers.iter().map(|server| usize::from(server.worker_count)).sum()
}

/// Returns the epoch of the last entry, which may not be known to be committed.
fn find_end_epoch(replica: &Replica) -> u64 {
    let log = replica.get_log();
    if log.get_commit().term == log.get_end().term {
        replica.get_epoch()
    } else {
        replica.compute_end_lineage().get_epoch()
    }
}

pub(crate) fn build_log_view(handle: &LogHandle) -> LogView {
    let moved_replicas = handle.0.client.list_moved_replicas();
    handle.inspect_replica(|replica| LogView {
        epoch: find_end_epoch(replica),
        is_proven: replica.check_proven().is_ok(),
        shard_map_version: replica.get_log().get_state().get_shard_map().get_id().version,
        moved_replicas,
    })
}

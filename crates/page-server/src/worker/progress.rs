//! What a worker says about itself: progress reports to the log leader, and its status.

use std::rc::Rc;
use std::time::Duration;

use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::control::page_server::WorkerStatus;
use surgepage_protocol::control::progress::{ProgressReply, ReportProgress};
use surgepage_protocol::lineage::ANY_EPOCH;

use super::readiness::Readiness;
use super::{Worker, WorkerCell};
use crate::cluster::INCARNATION;

/// A report is retried only this long, because a fresh one is worth more.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(5);

pub(super) async fn report_progress(cell: Rc<WorkerCell>, client: Client) {
    let client = client.with_timeout(REPORT_TIMEOUT);
    loop {
        let result = client.call_leader(&cell.update_state(Worker::build_report)).await;
        let interval_micros = cell.update_state(|worker| {
            match result {
                Ok(reply) => worker.apply_progress_reply(reply),
                Err(error) => {
                    tracing::debug!(%error, "cannot report progress to the log leader");
                    worker.log.progress.is_in_sync = false;
                }
            }
            worker.log.progress.report_interval_micros
        });
        tokio::time::sleep(Duration::from_micros(interval_micros).max(MIN_REPORT_INTERVAL)).await;
    }
}

impl Worker {
    fn apply_progress_reply(&mut self, reply: ProgressReply) {
        let (log, received) = (&mut self.log, self.store.get_positions().received);
        if ![ANY_EPOCH, reply.epoch].contains(&log.progress.epoch) {
            // A new epoch may be shorter, and the frames that are still buffered may be lost ones.
            log.saved = received;
            log.shard_epoch += 1;
        }
        (log.saved, log.progress) = (log.saved.max(reply.saved), reply);
        // Frames carry the horizon too, but they wait for the memory or disk space that it frees.
        if reply.epoch == log.lineage.get_epoch() {
            self.reads.advance_horizon(reply.horizon);
            self.store.advance_horizon(reply.horizon.min(log.max_horizon).min(received));
        }
    }

    fn build_report(&mut self) -> ReportProgress {
        let positions = self.store.get_positions();
        ReportProgress {
            worker: self.id,
            is_serving: self.is_serving(),
            received: positions.received,
            checkpointed: positions.checkpointed,
            applied: positions.applied,
            limits: self.compute_limits(),
            scarce_resource: self.replay.get_sample().find_scarce_resource(self.is_serving()),
            shard_map_version: self.assignment.shards.map_version,
            loading_shard_count: self.assignment.loading_count,
            oldest_readable: self.get_oldest_readable(),
            saved: self.log.saved,
            epoch: self.log.lineage.get_epoch(),
            is_diverged: self.readiness == Readiness::Diverged,
            superseded_address: self.server.find_superseded_address(),
        }
    }

    fn get_oldest_readable(&self) -> Position {
        self.store.get_positions().horizon.max(self.assignment.complete_from)
    }

    pub fn get_status(&mut self) -> WorkerStatus {
        let (positions, usage) = (self.store.get_positions(), self.store.get_usage());
        let (counters, disk) = (self.store.get_counters(), self.io.disk.get_statistics());
        WorkerStatus {
            incarnation: Some(*INCARNATION),
            is_serving: self.is_serving(),
            // The leader does not track a worker without shards, which cannot be behind.
            is_in_sync: self.log.progress.is_in_sync
                || (self.is_serving() && self.assignment.shards.held.is_empty()),
            ready_shard_count: self.assignment.get_ready_count(),
            loading_shard_count: self.assignment.loading_count,
            // A store without shards skips ahead, which is not lag.
            received: if self.assignment.get_ready_count() == 0 {
                positions.checkpointed
            } else {
                positions.received
            },
            received_origin: self.find_received_origin(),
            checkpointed: positions.checkpointed,
            applied: positions.applied,
            oldest_readable: self.get_oldest_readable(),
            stored_page_count: usage.stored_page_count,
            replay_budget: self.replay.get_plan().cpu_share,
            pages_served: self.reads.get_counters().pages_served,
            images_written: counters.images_written,
            disk_read_bytes: disk.read_bytes,
            disk_written_bytes: disk.written_bytes,
            disk_read_count: disk.read_count,
            disk_write_count: disk.write_count,
            is_disk_full: self.is_disk_full(),
            busy_seconds: self.replay.get_busy_time().as_secs_f64(),
            polling_seconds: super::polling::get_polling_time().as_secs_f64(),
            cache_miss_reads: counters.cache_miss_reads,
            pending_page_count: usage.pending_page_count,
            disk_bytes: usage.disk_bytes,
            standby_log_bytes: self.log.standby_bytes,
            records_indexed: counters.records_indexed,
            requests_refused: self.reads.get_counters().requests_refused,
            index_bytes: usage.index_bytes,
            cached_page_count: usage.cached_page_count,
            checksum_failures: counters.checksum_failures,
            redo_failures: counters.redo_failures,
            pages_scrubbed: self.scrubber.scrubbed_count,
            reads: self.reads.get_counters().statistics,
            replay: self.replay.get_statistics(),
            pages_repaired: self.scrubber.repaired_count,
            problems: self.list_problems(),
        }
    }
}

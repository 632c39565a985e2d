//! What a worker says about itself: progress reports, its status and its problems.

use std::collections::BTreeSet;
use std::time::Instant;

use surgepage_format::{PageId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::page_server::{FindIndexedPages, WorkerStatus};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::control::progress::{
    MemoryHeadroom, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::{Epoch, ProtocolVersion};
use surgepage_store::Store;

use super::Worker;
use crate::host::Host;
use crate::readiness::Readiness;
use crate::transfer::{DISK_SPACE, MEMORY};

impl<H: Host> Worker<H> {
    /// Returns the store, for its positions and measurements.
    pub fn get_store(&self) -> &Store {
        &self.state.store
    }

    /// Returns the epoch of the log that has last accepted the store's records as its prefix.
    pub fn get_log_epoch(&self) -> Epoch {
        self.state.log.lineage.get_epoch()
    }

    /// Returns the position up to which a running reconstruction of `page_ids` must read the log.
    /// Their later records are kept until it has been installed, or has failed.
    pub fn reserve_repair_end(&mut self, page_ids: BTreeSet<PageId>) -> Position {
        self.state.store.set_repairing_pages(page_ids);
        self.state.store.get_positions().received
    }

    /// Returns whether the index has an entry for each page of `request`.
    pub fn find_indexed_pages(
        &self,
        request: &FindIndexedPages,
    ) -> Result<Vec<bool>, ServiceError> {
        let (state, max_count) = (&self.state, FindIndexedPages::MAX_PAGE_COUNT);
        if request.page_ids.len() > max_count {
            Err(ServiceError::invalid(format!("page_ids has more than {max_count} entries")))
        } else if state.is_serving() {
            Ok(request.page_ids.iter().map(|page_id| state.store.has_page(*page_id)).collect())
        } else {
            Err(ServiceError::unavailable(format!("{} is not serving", state.id)))
        }
    }

    /// Returns when the last step of indexing started.
    pub fn get_last_frame_time(&self) -> Instant {
        self.state.log.last_frame_time
    }

    pub(super) fn build_report(&mut self) -> ReportProgress {
        let state = &self.state;
        self.replay.update_sample(state, &self.reads, &self.io);
        let positions = state.store.get_positions();
        let is_diverged = state.readiness == Readiness::Diverged;
        let headroom = state.measure_memory_headroom(&self.io.host);
        let mut limits = self.replay.compute_limits();
        limits.extend(self.compute_unindexed_log_limit());
        ReportProgress {
            worker: state.id,
            protocol_version: ProtocolVersion::CURRENT,
            is_serving: state.is_serving(),
            received: positions.received,
            checkpointed: positions.checkpointed,
            applied: positions.applied,
            replay_progress: state.estimate_replay_progress(),
            limits,
            scarce_resource: self.replay.get_sample().find_scarce_resource(state.is_serving()),
            full_resource: state.find_full_resource(headroom),
            has_truncation_reserve: state.disk_space.budget.has_truncation_reserve()
                && !state.is_memory_exhausted(&self.io.host),
            memory_headroom: self.scale_headroom(headroom).map(Box::new),
            shard_map_version: state.assignment.shards.map.version,
            loading_shard_count: state.assignment.loading_count,
            is_load_deferred: self.loader.get_deferral_cause().is_some(),
            oldest_readable: self.get_oldest_readable(),
            saved: state.log.saved,
            epoch: state.log.lineage.get_epoch(),
            ended_epochs: state.log.lineage.list_ended_epochs(),
            is_diverged,
            diverged_origin: is_diverged
                .then(|| state.find_received_origin())
                .flatten()
                .map(Box::new),
            superseded_address: None,
            cpu: Some(self.capacity.utilization.build_condition().into()),
            round_trip_micros: Some(self.reporter.mean_round_trip.as_micros() as u32),
            disk: Some(self.io.measure_condition(self.replay.get_sample().disk_usage)),
        }
    }

    /// Returns the limit that keeps a truncation within the disk's reserve, unless the bound on the
    /// apply lag or a full disk is stricter. The leader paces writers for a copy that catches up.
    fn compute_unindexed_log_limit(&self) -> Option<ResourceLimit> {
        let window_bytes =
            self.scale_to_all_shards(self.state.disk_space.budget.max_unindexed_bytes?)?;
        let is_needed = window_bytes < self.replay.get_max_apply_lag_bytes()
            && self.state.is_serving()
            && !self.is_disk_full();
        is_needed.then(|| ResourceLimit {
            resource: Resource::ReceiveLag,
            position_limit: self.state.get_received_position() + window_bytes,
            window_bytes,
        })
    }

    /// Converts this worker's `byte_count` to that of all shards. Returns `None` if it holds none.
    fn scale_to_all_shards(&self, byte_count: u64) -> Option<u64> {
        let shards = &self.state.assignment.shards;
        // Stripes are spread evenly over the shards. Until the map arrives, it may hold them all.
        let (shard_count, held_count) = if shards.map.version == 0 {
            (1, 1)
        } else {
            (shards.map.shards.len(), shards.held.len())
        };
        byte_count.saturating_mul(shard_count as u64).checked_div(held_count as u64)
    }

    fn scale_headroom(&self, headroom: MemoryHeadroom) -> Option<MemoryHeadroom> {
        Some(MemoryHeadroom {
            free_bytes: self.scale_to_all_shards(headroom.free_bytes)?,
            index_bytes: self.scale_to_all_shards(headroom.index_bytes)?,
            reserve_bytes: self.scale_to_all_shards(headroom.reserve_bytes)?,
        })
    }

    fn get_oldest_readable(&self) -> Position {
        self.state.store.get_positions().horizon.max(self.state.assignment.complete_from)
    }

    /// Returns the status, without the fields that describe the process or the thread.
    pub fn get_status(&self) -> WorkerStatus {
        let state = &self.state;
        let (positions, usage) = (state.store.get_positions(), state.store.get_usage());
        let (counters, disk) = (state.store.get_counters(), self.io.host.get_disk_counters());
        WorkerStatus {
            incarnation: None,
            is_serving: state.is_serving(),
            // The leader does not track a worker without shards, which cannot be behind.
            is_in_sync: state.log.progress.is_in_sync
                || (state.is_serving() && state.assignment.shards.held.is_empty()),
            defers_to_archive: state.defers_to_archive(),
            ready_shard_count: state.assignment.get_ready_count(),
            loading_shard_count: state.assignment.loading_count,
            // A store without shards skips ahead, which is not lag.
            received: if state.assignment.get_ready_count() == 0 {
                positions.checkpointed
            } else {
                positions.received
            },
            received_origin: state.find_received_origin(),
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
            polling_seconds: 0.0,
            cache_miss_reads: counters.cache_miss_reads,
            pending_page_count: usage.pending_page_count,
            disk_bytes: usage.disk_bytes,
            standby_log_bytes: self.follower.standby_bytes,
            records_indexed: counters.records_indexed,
            requests_refused: self.reads.get_counters().requests_refused,
            index_bytes: usage.index_bytes,
            cached_page_count: usage.cached_page_count,
            checksum_failures: counters.checksum_failures,
            redo_failures: counters.redo_failures,
            pages_scrubbed: self.scrubber.scrubbed_count,
            reads: self.reads.get_counters().statistics,
            hot_read_pages: self.read_sampler.list_hot_pages(self.io.host.read_clock()),
            replay: self.replay.get_statistics(),
            versions_copied: counters.versions_copied,
            pages_repaired: self.repairer.repaired_count,
            problems: self.list_problems(),
        }
    }

    /// Returns whether the worker has stopped adding data, or has writes that the disk refused.
    fn is_disk_full(&self) -> bool {
        self.state.disk_space.budget.is_exhausted() || self.io.has_refused_writes()
    }

    fn list_problems(&self) -> Vec<Problem> {
        let mut problems = Vec::new();
        if self.state.readiness == Readiness::Diverged {
            let cause = "its records are not part of this log, and it may have their last copy; keep \
                         its files, and see docs/runbooks.md";
            problems.push(Problem::new("store_diverged", Impact::Diverged, cause));
        }
        if let Some(reason) = &self.state.assignment.rebuild_reason {
            let mut cause =
                format!("its store must be rebuilt from a peer or the archive: {reason}");
            if let Some(store) = &self.corrupt_store {
                cause += &format!("; its old files are in {}", store.path.display());
            }
            problems.push(Problem::new("store_corrupt", Impact::NodeUnavailable, cause));
        }
        if let Some(failure) = self.stale_store.as_ref().and_then(|store| store.failure.as_ref()) {
            let cause = format!(
                "the log is trimmed past its store, which it keeps until it can be rebuilt: {failure}"
            );
            problems.push(Problem::new("store_behind_log", Impact::NodeUnavailable, cause));
        }
        if let Some(cause) = self.loader.get_lasting_failure() {
            problems.push(Problem::new(crate::REBUILD_FAILING_PROBLEM, Impact::Degraded, cause));
        }
        if self.loader.get_deferral_cause() == Some(DISK_SPACE) {
            let cause = "it has no disk space for its new shards; free space or add page servers";
            problems.push(Problem::new("repair_deferred", Impact::Degraded, cause));
        } else if self.loader.get_deferral_cause() == Some(MEMORY) {
            let cause =
                "it has no memory for its new shards; raise `memory_limit` or add page servers";
            problems.push(Problem::new("repair_deferred", Impact::Degraded, cause));
        } else if let Some(resource) = self.loader.get_deferral_cause() {
            let cause = format!(
                "it has no spare {resource} capacity for its new shards; they are copied once the \
                 write rate falls, or to a page server that you add"
            );
            problems.push(Problem::new("repair_deferred", Impact::Degraded, cause));
        } else if self.loader.is_yielding() {
            let cause =
                "it copies its new shards slowly, because it or their source has no spare capacity";
            problems.push(Problem::new("repair_deferred", Impact::Degraded, cause));
        }
        if let Some(error) = self.io.get_recent_read_error() {
            let cause =
                format!("the disk of {} fails reads: {error}", self.data_directory.display());
            problems.push(Problem::new("page_disk_unreadable", Impact::Degraded, cause));
        }
        if let page_count @ 1.. = self.state.store.get_usage().suspended_page_count {
            let cause = format!(
                "it cannot read the stored data of {page_count} changed pages, and keeps their \
                 records until it can or they are repaired"
            );
            problems.push(Problem::new("page_replay_suspended", Impact::Degraded, cause));
        }
        if self.state.is_memory_full(&self.io.host) {
            let cause = "its index and history fill `memory_limit`, so it drops its oldest history \
                         to index the log; if this lasts, raise `memory_limit`";
            problems.push(Problem::new("page_memory_full", Impact::Degraded, cause));
        }
        if self.is_disk_full() {
            let cause = format!(
                "the disk of {} is full; free space, shorten `history` or add page servers",
                self.data_directory.display()
            );
            problems.push(Problem::new("page_disk_full", Impact::NodeUnavailable, cause));
        }
        problems
    }
}

//! Checks each drop of history that the cluster's horizon still retains.

use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_protocol::control::progress::ProgressReply;
use surgepage_store::Store;
use surgepage_worker::Worker;

use super::host::SimulatedHost;
use crate::environment::Environment;

/// How long memory must have been short before a drop, and how recently a writer must have waited.
const SHORTAGE_DURATION: Duration = Duration::from_secs(1);

/// A worker samples its memory at least twice in this time, so it may miss a shorter relief.
const MIN_RELIEF_DURATION: Duration = Duration::from_millis(100);

/// Its times are those of the worker's clock.
#[derive(Default)]
pub struct HistoryChecker {
    /// The store's positions and memory usage after the last turn.
    horizon: Position,
    received: Position,
    memory_usage: f64,
    shortage_start: Option<Instant>,
    relief_start: Option<Instant>,
    last_waiting_writer_time: Option<Instant>,
    last_archive_time: Option<Instant>,
    /// The highest horizon to which it has rightly dropped history.
    dropped_horizon: Position,
}

impl HistoryChecker {
    pub fn handle_start(&mut self, store: &Store) {
        let (positions, dropped_horizon) = (store.get_positions(), self.dropped_horizon);
        let (horizon, received) = (positions.horizon, positions.received);
        let memory_usage = store.compute_memory_usage();
        *self = Self { horizon, received, memory_usage, dropped_horizon, ..Self::default() };
    }

    pub fn handle_progress_reply(&mut self, reply: &ProgressReply, now: Instant) {
        if reply.next_append_bytes > 0 {
            self.last_waiting_writer_time = Some(now);
        }
    }

    /// Checks the turn that started at `now`. A store that had no shards may skip to any position.
    pub fn check_turn(
        &mut self,
        worker: &mut Worker<SimulatedHost>,
        now: Instant,
        had_shards: bool,
        Environment { world, log, pages, .. }: &mut Environment,
    ) {
        if worker.get_host_mut().is_archive_reachable && !world.config.no_archive {
            self.last_archive_time = Some(now);
        }
        let store = worker.get_store();
        let (positions, memory_usage) = (store.get_positions(), store.compute_memory_usage());
        let max_usage = self.memory_usage.max(memory_usage);
        if max_usage > 0.75 {
            self.relief_start = None;
            self.shortage_start.get_or_insert(now);
        } else if now > *self.relief_start.get_or_insert(now) + MIN_RELIEF_DURATION {
            self.shortage_start = None;
        }
        let cluster_horizon = log.get_highest_horizon().max(world.config.start_position);
        if had_shards && positions.horizon > self.horizon.max(cluster_horizon) {
            let has_waited =
                self.shortage_start.is_some_and(|start| now >= start + SHORTAGE_DURATION);
            assert!(has_waited, "a worker drops history without a lasting shortage of memory");
            // After a forced recovery, a worker may still wait for log that is lost.
            let lacks_log = self.received < pages.saved || pages.lost_epoch.is_some();
            if lacks_log && max_usage >= 1.0 {
                world.count_occurrence("history dropped for saved log");
            } else {
                world.count_occurrence("history dropped for a writer");
                let is_recent = |time: Option<Instant>, duration| {
                    time.is_some_and(|time| now < time + duration)
                };
                assert!(
                    is_recent(self.last_waiting_writer_time, 2 * SHORTAGE_DURATION),
                    "a worker drops history although nothing waits for its memory"
                );
                assert!(
                    is_recent(self.last_archive_time, SHORTAGE_DURATION)
                        && positions.horizon <= log.archived,
                    "a worker drops history for a writer, although the archive cannot serve it"
                );
            }
            self.dropped_horizon = self.dropped_horizon.max(positions.horizon);
        }
        pages.dropped_horizon.update(|horizon| horizon.max(self.dropped_horizon));
        (self.horizon, self.received, self.memory_usage) =
            (positions.horizon, positions.received, memory_usage);
    }
}

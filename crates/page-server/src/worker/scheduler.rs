//! The worker's main loop. Priority is indexing, then reads, then background work.
//!
//! The loop yields to the runtime after every turn. The runtime then polls the sockets, and runs
//! the tasks that index frames and queue requests. So requests that arrive during a turn form the
//! next batch, without any timer.

use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use surgepage_controller::replay::UPDATE_INTERVAL;
use tokio::time::Sleep;

use super::polling::IdlePolicy;
use super::{Worker, WorkerCell};
use crate::ServerError;

/// How long one turn serves reads.
const READ_QUANTUM: Duration = Duration::from_micros(200);

/// How long one turn does background work, and so how long a new read may wait for it.
const BACKGROUND_QUANTUM: Duration = Duration::from_micros(100);

/// How long reads may keep background work waiting. Reads that arrive one by one can occupy a
/// core at a fraction of its capacity, and a quantum between them only makes their batches larger.
const MAX_BACKGROUND_DELAY: Duration = Duration::from_micros(300);

/// The interval of periodic work while no record is pending.
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(50);

/// How long no client must have connected or read before work that takes milliseconds may run.
const MIN_QUIET_TIME: Duration = Duration::from_secs(1);

struct Scheduler {
    next_prefault: Instant,
    last_tick: Instant,
    last_background_turn: Instant,
}

pub(super) async fn run_scheduler(cell: Rc<WorkerCell>) -> Result<(), ServerError> {
    let mut now = Instant::now();
    let mut scheduler = Scheduler { next_prefault: now, last_tick: now, last_background_turn: now };
    cell.state.borrow_mut().run_periodic_work(now);
    let mut timer = std::pin::pin!(tokio::time::sleep_until(now.into()));
    let mut idle_policy =
        IdlePolicy::new(cell.read_state(|worker| !worker.server.own_config.cpus.is_empty()));
    let mut has_indexed = false;
    loop {
        let start = now;
        let has_worked = scheduler.run_turn(&mut cell.state.borrow_mut(), start)?;
        cell.has_changed.notify_waiters();
        if idle_policy.should_sleep(has_worked || has_indexed, start) {
            let deadline = cell.read_state(|worker| scheduler.get_deadline(worker, start));
            wait_for_work(&cell, timer.as_mut(), deadline).await;
        } else {
            tokio::task::yield_now().await;
        }
        now = Instant::now();
        let mut worker = cell.state.borrow_mut();
        has_indexed = worker.log.last_frame_time > start;
        if has_worked || has_indexed {
            let busy_start = if has_worked { start } else { worker.log.last_frame_time };
            worker.replay.add_busy_time(now - busy_start);
        }
    }
}

async fn wait_for_work(cell: &WorkerCell, mut timer: Pin<&mut Sleep>, deadline: Instant) {
    if timer.deadline() != deadline.into() {
        timer.as_mut().reset(deadline.into());
    }
    tokio::select! {
        biased;
        () = cell.has_work.notified() => {}
        () = poll_fn(|context| cell.state.borrow_mut().io.disk.poll_completion(context)) => {}
        () = timer => {}
    }
}

impl Scheduler {
    /// Returns whether there was work.
    fn run_turn(&mut self, worker: &mut Worker, start: Instant) -> Result<bool, ServerError> {
        let mut has_worked = worker.io.deliver_completions(&mut worker.store);
        worker.measure_disk_space_if_due(start);
        if start - self.last_tick >= UPDATE_INTERVAL {
            self.last_tick = start;
            worker.run_periodic_work(start);
        }
        worker.reads.release_waiting_requests(worker.store.get_positions().received, start);

        let has_replayed_first = worker.replay.get_plan().is_ahead_of_reads
            && worker.run_oldest_quantum(start, start + BACKGROUND_QUANTUM);
        let has_served = !has_replayed_first && worker.serve_reads(start + READ_QUANTUM);
        has_worked |= has_replayed_first || has_served;

        // More reads may have arrived while these were served.
        if !(has_served || has_replayed_first)
            || start - self.last_background_turn > MAX_BACKGROUND_DELAY
        {
            if has_served {
                worker.io.submit_requests(&mut worker.store);
            }
            let now = Instant::now();
            has_worked |= worker.run_background_quantum(now, now + BACKGROUND_QUANTUM);
            let origin = worker.find_received_origin();
            worker.commits.start_requested_commit(&mut worker.store, origin, now);
            self.last_background_turn = now;
        }
        worker.io.submit_requests(&mut worker.store);
        worker.io.check_failure()?;
        Ok(self.prefault_memory(worker, start) || has_worked)
    }

    /// Spends up to half of a quiet worker's time on page faults that reads would otherwise meet.
    fn prefault_memory(&mut self, worker: &mut Worker, start: Instant) -> bool {
        let has_prefaulted = start - worker.last_client_activity > MIN_QUIET_TIME
            && start >= self.next_prefault
            && worker.is_serving()
            && worker.store.prefault_region();
        if has_prefaulted {
            self.next_prefault = start + 2 * start.elapsed();
        }
        has_prefaulted
    }

    fn get_deadline(&self, worker: &Worker, now: Instant) -> Instant {
        let positions = worker.store.get_positions();
        let is_idle = positions.applied == positions.received;
        let next_tick = self.last_tick + if is_idle { IDLE_TICK_INTERVAL } else { UPDATE_INTERVAL };
        let deadlines = [
            Some(self.next_prefault).filter(|time| *time > now),
            worker.reads.get_next_deadline(),
            worker.replay.get_budget_deadline(now),
        ];
        deadlines.into_iter().flatten().fold(next_tick, Instant::min)
    }
}

impl Worker {
    fn serve_reads(&mut self, deadline: Instant) -> bool {
        self.reads.serve_requests(&mut self.store, &mut self.io, &self.assignment.shards, deadline)
    }

    fn run_periodic_work(&mut self, now: Instant) {
        let max_bytes = self.memory_governor.update_limit(self.store.get_evictable_bytes(), now);
        self.store.set_max_evictable_bytes(max_bytes);
        self.update_plan(now);
        self.commits.request_commit_if_due(&mut self.store, now);
        self.io.retry_refused_writes(now);
        if self.disk_space.budget.is_scarce() {
            self.io.punch_free_ranges(&self.store, now);
        }
        if !self.log.progress.overrides.is_scrub_paused {
            self.scrubber.start_due_reads(&mut self.store, &mut self.reads, now);
        }
    }
}

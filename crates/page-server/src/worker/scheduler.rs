//! The worker's main loop. Priority is indexing, then reads, then background work.
//!
//! The loop yields to the runtime after every turn. The runtime then sends the queued replies,
//! polls the sockets, and runs the tasks that index frames and queue requests. So requests that
//! arrive during a turn form the next batch, without any timer.

use std::rc::Rc;
use std::time::{Duration, Instant};

use surgepage_controller::replay::UPDATE_INTERVAL;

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

/// How long no read must have been served before work that takes milliseconds may run.
const MIN_QUIET_TIME: Duration = Duration::from_secs(1);

struct Scheduler {
    last_read_turn: Instant,
    last_tick: Instant,
    last_background_turn: Instant,
}

pub(super) async fn run_scheduler(cell: Rc<WorkerCell>) -> Result<(), ServerError> {
    let mut now = Instant::now();
    let mut scheduler =
        Scheduler { last_read_turn: now, last_tick: now, last_background_turn: now };
    cell.state.borrow_mut().run_periodic_work(now);
    let mut timer = std::pin::pin!(tokio::time::sleep_until(now.into()));
    loop {
        let has_worked = scheduler.run_turn(&mut cell.state.borrow_mut(), now)?;
        cell.has_changed.notify_waiters();
        if has_worked {
            tokio::task::yield_now().await;
            let start = std::mem::replace(&mut now, Instant::now());
            cell.state.borrow_mut().replay.add_busy_time(now - start);
            continue;
        }
        let deadline = scheduler.get_deadline(&cell.state.borrow(), now).into();
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        tokio::select! {
            biased;
            () = cell.has_work.notified() => {}
            () = std::future::poll_fn(|context| cell.state.borrow_mut().io.disk.poll_completion(context)) => {}
            () = &mut timer => {}
        }
        let sleep_start = std::mem::replace(&mut now, Instant::now());
        let mut worker = cell.state.borrow_mut();
        if worker.log.last_frame_time > sleep_start {
            let indexing_time = now - worker.log.last_frame_time;
            worker.replay.add_busy_time(indexing_time);
        }
    }
}

impl Scheduler {
    /// Returns whether there was work.
    fn run_turn(&mut self, worker: &mut Worker, start: Instant) -> Result<bool, ServerError> {
        let mut has_worked = worker.io.deliver_completions(&mut worker.store)?;
        if start - self.last_tick >= UPDATE_INTERVAL {
            self.last_tick = start;
            worker.run_periodic_work(start);
        }
        worker.reads.release_waiting_requests(worker.store.get_positions().received, start);

        let has_replayed_first = worker.replay.get_plan().is_ahead_of_reads
            && worker.run_oldest_quantum(start, start + BACKGROUND_QUANTUM);
        let has_served = !has_replayed_first && worker.serve_reads(start + READ_QUANTUM);
        has_worked |= has_replayed_first || has_served;

        // Queued replies leave first, so that they do not wait for a background quantum.
        if !(has_served || has_replayed_first)
            || start - self.last_background_turn > MAX_BACKGROUND_DELAY
        {
            let now = Instant::now();
            has_worked |= worker.run_background_quantum(now, now + BACKGROUND_QUANTUM);
            worker.commits.start_requested_commit(&mut worker.store, now);
            self.last_background_turn = now;
        }
        worker.io.submit_requests(&mut worker.store);
        if has_served {
            self.last_read_turn = start;
        }
        let is_quiet = start - self.last_read_turn > MIN_QUIET_TIME;
        Ok(has_worked || (is_quiet && worker.is_serving() && worker.store.prefault_region()))
    }

    fn get_deadline(&self, worker: &Worker, now: Instant) -> Instant {
        let positions = worker.store.get_positions();
        let is_idle = positions.applied == positions.received;
        let next_tick = self.last_tick + if is_idle { IDLE_TICK_INTERVAL } else { UPDATE_INTERVAL };
        let deadlines = [worker.reads.get_next_deadline(), worker.replay.get_budget_deadline(now)];
        deadlines.into_iter().flatten().fold(next_tick, Instant::min)
    }
}

impl Worker {
    fn serve_reads(&mut self, deadline: Instant) -> bool {
        self.reads.serve_requests(&mut self.store, &self.assignment.shards, deadline)
    }

    fn run_periodic_work(&mut self, now: Instant) {
        self.update_plan(now);
        self.commits.request_commit_if_due(&mut self.store, now);
        self.io.retry_refused_writes(now);
        if !self.log.progress.overrides.is_scrub_paused {
            self.scrubber.start_due_reads(&mut self.store, &mut self.reads, now);
        }
    }
}

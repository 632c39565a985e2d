//! One turn of a worker. Priority is indexing, then reads, then background work.

use std::time::{Duration, Instant};

use surgepage_controller::replay::UPDATE_INTERVAL;

use super::Worker;
use crate::follower::IndexingLimits;
use crate::host::Host;
use crate::store_io::DiskFailure;
use crate::transfer::StaleStore;

/// How long one turn serves reads.
const READ_QUANTUM: Duration = Duration::from_micros(400);

/// How long one turn does background work, and so how long a new read may wait for it. Half of
/// this costs a saturated worker 5% of its replay (journal/design/store/worker-loop.md).
const BACKGROUND_QUANTUM: Duration = Duration::from_micros(200);

/// How long reads may keep background work waiting. Reads that arrive one by one can occupy a
/// core at a fraction of its capacity, and a quantum between them only makes their batches larger.
const MAX_BACKGROUND_DELAY: Duration = Duration::from_micros(600);

/// The same for saved log. A full core then grows the backlog of replay and eviction, which slows
/// writers, instead of the receive lag, which slows reads.
const MAX_BACKGROUND_DELAY_FOR_INDEXING: Duration = Duration::from_millis(2);

/// The interval of periodic work while no record is pending.
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Schedule {
    next_prefault: Instant,
    last_tick: Instant,
    last_background_turn: Instant,
}

impl Schedule {
    pub fn new(now: Instant) -> Self {
        Self { next_prefault: now, last_tick: now, last_background_turn: now }
    }
}

impl<H: Host> Worker<H> {
    /// Works for some hundreds of microseconds from `start`. Returns whether there was work.
    pub fn run_turn(&mut self, start: Instant) -> Result<bool, DiskFailure> {
        let (state, io) = (&mut self.state, &mut self.io);
        let mut has_worked = io.deliver_completions(&mut state.store);
        let has_refused_writes = io.has_refused_writes();
        state.disk_space.measure_space_if_due(
            &mut io.host,
            &mut state.store,
            has_refused_writes,
            start,
        );
        if start - self.schedule.last_tick >= UPDATE_INTERVAL {
            self.schedule.last_tick = start;
            self.run_periodic_work(start);
        }
        let has_indexed = self.follow_log(start);
        let now = if has_indexed { self.io.host.read_clock() } else { start };
        self.reads.release_waiting_requests(&self.state, now);

        let has_replayed_first = self.replay.get_plan().is_ahead_of_reads
            && self.replay.run_oldest_quantum(
                &mut self.state,
                &mut self.io,
                now,
                now + BACKGROUND_QUANTUM,
            );
        let has_served = !has_replayed_first && self.serve_reads(now + READ_QUANTUM);
        has_worked |= has_indexed || has_replayed_first || has_served;

        // More reads may have arrived while these were served.
        let delay = now - self.schedule.last_background_turn;
        let is_background_due =
            if has_indexed && self.state.get_received_position() < self.state.log.saved {
                delay > MAX_BACKGROUND_DELAY_FOR_INDEXING
            } else {
                !(has_served || has_replayed_first) || delay > MAX_BACKGROUND_DELAY
            };
        if is_background_due {
            if has_served {
                self.io.submit_requests(&mut self.state.store);
            }
            has_worked |= self.run_background_work();
        }
        self.io.submit_requests(&mut self.state.store);
        self.io.check_failure()?;
        if self.reporter.get_deadline().is_some_and(|time| time <= start) {
            let report = self.build_report();
            self.reporter.send_report(report, &mut self.state.outbox, start);
        }
        Ok(self.prefault_memory(start) || has_worked)
    }

    /// Returns when the next turn is due, after one without work that started at `now`.
    pub fn get_deadline(&self, now: Instant) -> Instant {
        let positions = self.state.store.get_positions();
        let is_idle = positions.applied == positions.received;
        let next_tick =
            self.schedule.last_tick + if is_idle { IDLE_TICK_INTERVAL } else { UPDATE_INTERVAL };
        let deadlines = [
            Some(self.schedule.next_prefault).filter(|time| *time > now),
            Some(self.follower.get_deadline(&self.reads)),
            self.reads.get_next_deadline(),
            self.replay.get_budget_deadline(now),
            self.reporter.get_deadline(),
            self.loader.get_deadline(),
            self.repairer.get_deadline(),
            self.version_copier.get_deadline(),
        ];
        deadlines.into_iter().flatten().fold(next_tick, Instant::min)
    }

    /// Takes time that the caller has measured as work, which includes its own socket calls.
    pub fn add_busy_time(&mut self, duration: Duration) {
        self.replay.add_busy_time(duration);
    }

    fn follow_log(&mut self, now: Instant) -> bool {
        if self.follower.take_trimmed_majority(self.state.config.log_replicas.len()) {
            self.stale_store
                .get_or_insert(StaleStore::new(self.state.get_received_position(), now));
        }
        self.stale_store
            .take_if(|store| store.poll_discard(&mut self.state, &mut self.loader, now));
        let fetch_limit = self.replay.get_fetch_limit(&self.state.store);
        let limits = IndexingLimits { host: &self.io.host, fetch_limit };
        self.follower.run_turn(&mut self.state, &self.reads, limits, now)
    }

    /// Starts and continues reads until `deadline`. Returns whether there were any.
    fn serve_reads(&mut self, deadline: Instant) -> bool {
        let mut has_served = false;
        loop {
            let now = self.io.host.read_clock();
            if (has_served && now >= deadline) || !self.reads.run_step(&mut self.state, now) {
                return has_served;
            }
            self.io.exchange_requests(&mut self.state.store);
            has_served = true;
        }
    }

    fn run_background_work(&mut self) -> bool {
        let start = self.io.host.read_clock();
        self.corrupt_store.take_if(|store| store.poll_deletion(&mut self.state, start));
        let transfer_end = self.run_transfer_quantum(start);
        let (state, now) = (&mut self.state, transfer_end.unwrap_or(start));
        let has_replayed =
            self.replay.run_background_quantum(state, &mut self.io, now, now + BACKGROUND_QUANTUM);
        if has_replayed {
            self.capacity.background_time += self.io.host.read_clock() - now;
        }
        let origin = state.find_received_origin();
        let has_committed = state.commits.advance_commits(&mut state.store, origin, now);
        self.schedule.last_background_turn = now;
        transfer_end.is_some() || has_replayed || has_committed
    }

    pub(super) fn run_periodic_work(&mut self, now: Instant) {
        let state = &mut self.state;
        let max_bytes =
            self.io.host.update_evictable_limit(state.store.get_usage().evictable_bytes, now);
        state.store.update_policy(|policy| policy.max_evictable_bytes = max_bytes);
        self.history_limiter.limit_history(state, &self.io.host, now);
        self.version_copier.update_policy(state, now);
        self.replay.update_sample(state, &self.reads, &self.io);
        self.replay.update_plan(state, &mut self.reads, &mut self.io.host, now);
        state.commits.request_commit_if_due(&mut state.store, now);
        self.io.retry_refused_writes(now);
        self.io.retry_failed_reads(&mut state.store, now);
        if state.disk_space.budget.is_scarce() {
            self.io.punch_free_ranges(&state.store, now);
        }
        if !state.log.progress.overrides.is_scrub_paused {
            self.scrubber.start_due_reads(&mut state.store, &mut self.reads.internal, now);
        }
        self.update_admission(now);
    }

    /// Spends up to half of a quiet worker's time on page faults that reads would otherwise meet.
    fn prefault_memory(&mut self, start: Instant) -> bool {
        let is_open = |client| self.reads.clients.get_client(client).is_some();
        let has_prefaulted = self.reads.activity.check_quiet(start, is_open)
            && start >= self.schedule.next_prefault
            && self.state.is_serving()
            && self.state.store.prefault_region();
        if has_prefaulted {
            self.schedule.next_prefault = start + 2 * (self.io.host.read_clock() - start);
        }
        has_prefaulted
    }
}

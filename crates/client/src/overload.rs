//! Keeps reads that overloaded workers would refuse in the client, where they cost no server time.
//!
//! After every copy has refused a read, a window limits the reads in flight. A refusal shrinks it,
//! and replies grow it. Other reads wait in order, which serves a burst or a closed loop in full.
//!
//! If that queue keeps growing, its older reads are deferred: they go on only on spare capacity, so
//! that an overload's backlog does not slow the reads that follow it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

const INITIAL_WINDOW_SIZE: usize = 8;

/// The window grows by one after this many replies, so about one read in as many is refused.
const REPLIES_PER_INCREASE: usize = 16;

/// A worker refuses every read until its queue is short again, which can empty the window. So after
/// the refusals of this much time, the window returns quickly to three quarters of its size.
const REFUSAL_EPISODE: Duration = Duration::from_millis(200);

/// The window stops applying once it has room, and no read was refused or has waited for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(1);

/// A worker refuses reads before they have queued this long. So such a round waits for something else,
/// like the replay of a hot page, and gives its slot to the next read.
const MAX_SLOT_DURATION: Duration = Duration::from_millis(150);

/// The queue grows in an interval with a tenth more new reads than replies.
const TREND_INTERVAL: Duration = Duration::from_millis(400);

/// A burst makes it grow for at most two intervals in a row.
const MIN_GROWTH_INTERVALS: u32 = 3;

/// While the queue keeps growing, a read is deferred after waiting this long.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);

/// Deferred reads are sent one at a time. Latency above this is followed by a pause.
const DEFERRED_TARGET_LATENCY: Duration = Duration::from_micros(500);

/// That pause as a multiple of the excess latency.
const DEFERRED_PAUSE_FACTOR: u32 = 64;
const MAX_DEFERRED_PAUSE: Duration = Duration::from_millis(500);

/// A few deferred reads, such as those of a stall, get the shorter pause with which all of them
/// meet their deadline, if that is at least this long.
const MIN_DEADLINE_PAUSE: Duration = Duration::from_millis(2);

/// The limit on one client's reads of the shards that have the same first copy.
pub(crate) struct OverloadWindow {
    is_active: AtomicBool,
    slots: Semaphore,
    state: Mutex<WindowState>,
    /// When the next deferred read may start. The deferred read in flight holds the lock.
    next_deferred_time: tokio::sync::Mutex<Instant>,
    deferred_count: AtomicU32,
}

/// Counts a deferred read until it is dropped.
struct DeferredEntry<'a>(&'a AtomicU32);

impl Drop for DeferredEntry<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

struct WindowState {
    size: usize,
    /// The start of each round that holds a slot, by the round's number.
    slot_holders: BTreeMap<u64, Instant>,
    round_count: u64,
    reply_count: usize,
    /// Below this size, every reply grows the window.
    slow_start_size: usize,
    episode_end: Instant,
    /// When a read was last refused, or found the window full.
    congestion_time: Instant,
    trend: QueueTrend,
}

#[derive(Default)]
struct QueueTrend {
    interval_end: Option<Instant>,
    arrival_count: u64,
    reply_count: u64,
    /// In how many intervals the queue grew. Any other interval halves it.
    growth_count: u32,
}

impl QueueTrend {
    fn record_arrival(&mut self, now: Instant, is_retry: bool) {
        if self.interval_end.is_some_and(|end| now >= end + TREND_INTERVAL) {
            *self = Self::default();
        }
        if self.interval_end.is_none_or(|end| now >= end) {
            let has_grown = self.arrival_count > self.reply_count + self.reply_count / 10;
            let growth_count = if has_grown {
                (self.growth_count + 1).min(2 * MIN_GROWTH_INTERVALS)
            } else {
                self.growth_count / 2
            };
            *self =
                Self { interval_end: Some(now + TREND_INTERVAL), growth_count, ..Self::default() };
        }
        self.arrival_count += u64::from(!is_retry);
    }
}

/// Allows one round of a read.
pub(crate) struct WindowPermit<'a> {
    window: &'a OverloadWindow,
    round_number: u64,
    next_deferred_time: Option<tokio::sync::MutexGuard<'a, Instant>>,
    pub start_time: Instant,
}

impl OverloadWindow {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = WindowState {
            size: INITIAL_WINDOW_SIZE,
            slot_holders: BTreeMap::new(),
            round_count: 0,
            reply_count: 0,
            slow_start_size: usize::MAX,
            episode_end: now,
            congestion_time: now,
            trend: QueueTrend::default(),
        };
        Self {
            is_active: false.into(),
            slots: Semaphore::new(state.size),
            state: state.into(),
            next_deferred_time: now.into(),
            deferred_count: 0.into(),
        }
    }

    /// Returns whether a read needs [`Self::acquire_permit`].
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }

    /// Takes the news that a read has failed at every copy, and that one of them is overloaded.
    pub fn record_overload(&self) {
        self.lock_state().congestion_time = Instant::now();
        self.is_active.store(true, Relaxed);
    }

    /// Waits until a read may be sent, or forever if no reply could then arrive before `deadline`.
    /// It is cancel-safe.
    pub async fn acquire_permit(&self, deadline: Instant, is_retry: bool) -> WindowPermit<'_> {
        let now = Instant::now();
        self.lock_state().trend.record_arrival(now, is_retry);
        self.release_overdue_slots();
        if self.slots.available_permits() == 0 {
            self.lock_state().congestion_time = now;
        } else if now >= self.lock_state().congestion_time + RECOVERY_TIME {
            self.is_active.store(false, Relaxed);
        }
        // As much time is kept for the reply.
        let max_delay = ((deadline - now) / 3).clamp(MIN_QUEUE_DELAY, MAX_QUEUE_DELAY);
        let acquire = async {
            match self.acquire_queued_slot(max_delay).await {
                Some(permit) => permit,
                None => self.acquire_deferred_slot(deadline - max_delay).await,
            }
        };
        match timeout_at(deadline - max_delay, acquire).await {
            Ok(permit) => permit,
            Err(_) => std::future::pending().await,
        }
    }

    /// Returns `None` if the read must be deferred.
    async fn acquire_queued_slot(&self, max_delay: Duration) -> Option<WindowPermit<'_>> {
        let mut acquire = pin!(self.acquire_slot());
        loop {
            let permit = timeout(max_delay, &mut acquire).await.ok();
            if permit.is_some() || self.lock_state().trend.growth_count >= MIN_GROWTH_INTERVALS {
                return permit;
            }
            self.release_overdue_slots();
        }
    }

    async fn acquire_slot(&self) -> WindowPermit<'_> {
        self.slots.acquire().await.expect("the semaphore is never closed").forget();
        let (mut state, start_time) = (self.lock_state(), Instant::now());
        state.round_count += 1;
        let round_number = state.round_count;
        state.slot_holders.insert(round_number, start_time);
        WindowPermit { window: self, round_number, next_deferred_time: None, start_time }
    }

    fn release_overdue_slots(&self) {
        let (mut state, now) = (self.lock_state(), Instant::now());
        while let Some(oldest) = state.slot_holders.first_entry()
            && now >= *oldest.get() + MAX_SLOT_DURATION
        {
            oldest.remove();
            self.slots.add_permits(1);
        }
    }

    async fn acquire_deferred_slot(&self, deadline: Instant) -> WindowPermit<'_> {
        self.deferred_count.fetch_add(1, Relaxed);
        let _entry = DeferredEntry(&self.deferred_count);
        let mut next_time = self.next_deferred_time.lock().await;
        let now = Instant::now();
        // Half of the time is left for the replies.
        let pause = (deadline - now) / (2 * self.deferred_count.load(Relaxed));
        if pause >= MIN_DEADLINE_PAUSE {
            *next_time = (now + pause).min(*next_time);
        }
        if *next_time > now {
            sleep_until(*next_time).await;
        }
        let mut permit = self.acquire_slot().await;
        // This pause applies if the read is cancelled.
        *next_time = permit.start_time + MAX_DEFERRED_PAUSE;
        permit.next_deferred_time = Some(next_time);
        permit
    }

    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.state.lock().expect("no holder panics")
    }
}

impl WindowPermit<'_> {
    /// Ends the round. `was_refused` is whether any copy refused it for overload.
    pub fn finish_round(mut self, was_refused: bool) {
        let (now, mut state) = (Instant::now(), self.window.lock_state());
        if let Some(mut next_time) = self.next_deferred_time.take() {
            let excess_latency = (now - self.start_time).saturating_sub(DEFERRED_TARGET_LATENCY);
            *next_time = now + (excess_latency * DEFERRED_PAUSE_FACTOR).min(MAX_DEFERRED_PAUSE);
        }
        state.trend.reply_count += u64::from(!was_refused);
        if was_refused {
            state.congestion_time = now;
            if now >= state.episode_end {
                (state.slow_start_size, state.episode_end) =
                    (state.size * 3 / 4, now + REFUSAL_EPISODE);
            }
            if state.size > 1
                && (state.slot_holders.remove(&self.round_number).is_some()
                    || self.window.slots.forget_permits(1) == 1)
            {
                state.size -= 1;
            }
        } else if self.window.slots.available_permits() == 0 {
            state.reply_count += 1;
            if state.size < state.slow_start_size
                || state.reply_count.is_multiple_of(REPLIES_PER_INCREASE)
            {
                state.size += 1;
                self.window.slots.add_permits(1);
            }
        }
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        if self.window.lock_state().slot_holders.remove(&self.round_number).is_some() {
            self.window.slots.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests;

//! Keeps reads that overloaded workers would refuse in the client, where they cost no server time.
//!
//! After every copy has refused a read, a window limits the reads in flight. A refusal shrinks it,
//! and replies grow it. A read that waits too long for it is deferred: it goes on only on spare
//! capacity, so that an overload's backlog does not slow the reads that follow it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

const INITIAL_WINDOW_SIZE: usize = 8;

/// The window grows by one after this many replies, so about one read in as many is refused.
const REPLIES_PER_INCREASE: usize = 16;

/// The window stops applying once it has room, and no read was refused or has waited for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(1);

/// A read is deferred after waiting this long for the window.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// Deferred reads are sent one at a time. Latency above this is followed by a pause.
const DEFERRED_TARGET_LATENCY: Duration = Duration::from_micros(500);

/// That pause as a multiple of the excess latency.
const DEFERRED_PAUSE_FACTOR: u32 = 64;
const MAX_DEFERRED_PAUSE: Duration = Duration::from_millis(500);

/// The limit on one client's reads of the shards that have the same first copy.
pub(crate) struct OverloadWindow {
    is_active: AtomicBool,
    slots: Semaphore,
    state: Mutex<WindowState>,
    /// When the next deferred read may start. The deferred read in flight holds the lock.
    next_deferred_time: tokio::sync::Mutex<Instant>,
}

struct WindowState {
    size: usize,
    reply_count: usize,
    /// When a read was last refused, or found the window full.
    congestion_time: Instant,
}

/// Allows one round of a read.
pub(crate) struct WindowPermit<'a> {
    window: &'a OverloadWindow,
    slot: SemaphorePermit<'a>,
    next_deferred_time: Option<tokio::sync::MutexGuard<'a, Instant>>,
    pub start_time: Instant,
}

impl OverloadWindow {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = WindowState { size: INITIAL_WINDOW_SIZE, reply_count: 0, congestion_time: now };
        Self {
            is_active: false.into(),
            slots: Semaphore::new(state.size),
            state: state.into(),
            next_deferred_time: now.into(),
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
    pub async fn acquire_permit(&self, deadline: Instant) -> WindowPermit<'_> {
        let now = Instant::now();
        if self.slots.available_permits() == 0 {
            self.lock_state().congestion_time = now;
        } else if now >= self.lock_state().congestion_time + RECOVERY_TIME {
            self.is_active.store(false, Relaxed);
        }
        // As much time is kept for the reply.
        let max_delay = MAX_QUEUE_DELAY.min((deadline - now) / 3);
        if let Ok(permit) = timeout(max_delay, self.acquire_slot()).await {
            return permit;
        }
        match timeout_at(deadline - max_delay, self.acquire_deferred_slot()).await {
            Ok(permit) => permit,
            Err(_) => std::future::pending().await,
        }
    }

    async fn acquire_slot(&self) -> WindowPermit<'_> {
        let slot = self.slots.acquire().await.expect("the semaphore is never closed");
        WindowPermit { window: self, slot, next_deferred_time: None, start_time: Instant::now() }
    }

    async fn acquire_deferred_slot(&self) -> WindowPermit<'_> {
        let mut next_time = self.next_deferred_time.lock().await;
        if *next_time > Instant::now() {
            sleep_until(*next_time).await;
        }
        let permit = self.acquire_slot().await;
        // This pause applies if the read is cancelled.
        *next_time = permit.start_time + MAX_DEFERRED_PAUSE;
        WindowPermit { next_deferred_time: Some(next_time), ..permit }
    }

    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.state.lock().expect("no holder panics")
    }
}

impl WindowPermit<'_> {
    /// Ends the round. `was_refused` is whether any copy refused it for overload.
    pub fn finish_round(self, was_refused: bool) {
        let (now, mut state) = (Instant::now(), self.window.lock_state());
        if let Some(mut next_time) = self.next_deferred_time {
            let excess_latency = (now - self.start_time).saturating_sub(DEFERRED_TARGET_LATENCY);
            *next_time = now + (excess_latency * DEFERRED_PAUSE_FACTOR).min(MAX_DEFERRED_PAUSE);
        }
        if was_refused {
            state.congestion_time = now;
            if state.size > 1 {
                state.size -= 1;
                self.slot.forget();
            }
        } else if self.window.slots.available_permits() == 0 {
            state.reply_count += 1;
            if state.reply_count.is_multiple_of(REPLIES_PER_INCREASE) {
                state.size += 1;
                self.window.slots.add_permits(1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const SERVICE_TIME: Duration = Duration::from_millis(2);
    const REFUSAL_DELAY: Duration = Duration::from_millis(100);
    const OVERLOAD_DURATION: Duration = Duration::from_secs(4);
    const READ_TIMEOUT: Duration = Duration::from_secs(10);

    /// Offers ten times a worker's capacity, and then a quarter of it.
    #[tokio::test(start_paused = true)]
    async fn overload_fills_the_worker_with_few_refusals_and_ends_with_its_cause() {
        let (window, start_time) = (OverloadWindow::new(), Instant::now());
        let (idle_time, refusal_count) = (Cell::new(start_time), Cell::new(0));
        let send_read = async || {
            let reply_time = idle_time.get().max(Instant::now()) + SERVICE_TIME;
            let is_refused = reply_time > Instant::now() + REFUSAL_DELAY;
            refusal_count.update(|count| count + usize::from(is_refused));
            if !is_refused {
                idle_time.set(reply_time);
            }
            sleep_until(if is_refused { Instant::now() + SERVICE_TIME } else { reply_time }).await;
            is_refused
        };
        let read_page = async |arrival_time| {
            sleep_until(arrival_time).await;
            let attempts = async {
                let mut is_refused = true;
                while is_refused {
                    let permit = window.acquire_permit(arrival_time + READ_TIMEOUT).await;
                    is_refused = send_read().await;
                    permit.finish_round(is_refused);
                }
            };
            timeout(READ_TIMEOUT, attempts).await.ok().map(|()| arrival_time..Instant::now())
        };
        window.record_overload();
        let end_time = start_time + OVERLOAD_DURATION;
        let overload = (0..20_000).map(|index| start_time + SERVICE_TIME * index / 10);
        let recovery = (0..500).map(|index| end_time + SERVICE_TIME * index * 4);
        let results = join_all(overload.chain(recovery).map(read_page)).await;

        let answered_count = results.iter().flatten().filter(|read| read.end <= end_time).count();
        assert!(
            answered_count > 1950 && refusal_count.get() < 250,
            "{answered_count}, {refusal_count:?}"
        );
        for read in &results[20_125..] {
            assert!(
                read.as_ref().is_some_and(|read| read.end - read.start <= 2 * SERVICE_TIME),
                "{read:?}"
            );
        }
        assert!(!window.is_active());
    }
}

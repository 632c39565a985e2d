//! Waiting with microsecond precision. Tokio's timers have a grain of 1 ms, which would be added
//! to every latency that is measured from a scheduled time.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A thread with its own CPU polls through a shorter wait, because sleeping costs about as much.
const POLLING_THRESHOLD: Duration = Duration::from_micros(150);

/// A turn of the runtime that took under this many times the shortest one has found no work. One
/// system call on a socket takes longer.
const EMPTY_TURN_FACTOR: u32 = 3;

pub(super) struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    polling_threshold: Duration,
    shortest_turn: Duration,
    polling_time: Duration,
}

impl PreciseTimer {
    pub fn new(has_own_cpu: bool) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open until it is dropped, and is never replaced.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self {
            descriptor,
            polling_threshold: if has_own_cpu { POLLING_THRESHOLD } else { Duration::ZERO },
            shortest_turn: Duration::from_micros(2),
            polling_time: Duration::ZERO,
        })
    }

    /// Lets the thread's other tasks run at least once, and until `deadline`. Returns the time.
    pub async fn wait_until(&mut self, deadline: Instant) -> io::Result<Instant> {
        let mut now = Instant::now();
        loop {
            let remaining_time = deadline.saturating_duration_since(now);
            if remaining_time > self.polling_threshold {
                self.sleep(remaining_time - self.polling_threshold / 2).await?;
                now = Instant::now();
            } else {
                tokio::task::yield_now().await;
                let turn_start = std::mem::replace(&mut now, Instant::now());
                self.record_turn(now - turn_start);
            }
            if now >= deadline {
                return Ok(now);
            }
        }
    }

    /// Returns the time that was spent polling without finding work since the last call.
    pub fn take_polling_time(&mut self) -> Duration {
        std::mem::take(&mut self.polling_time)
    }

    fn record_turn(&mut self, duration: Duration) {
        self.shortest_turn = self.shortest_turn.min(duration);
        if duration < EMPTY_TURN_FACTOR * self.shortest_turn {
            self.polling_time += duration;
        }
    }

    async fn sleep(&self, duration: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(duration).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        // Setting the timer resets its expiration count, so the descriptor is never read.
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
        self.descriptor.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use surgepage_disk::get_thread_cpu_time;

    use super::*;

    /// Returns the share of the thread's CPU time that counts as polling during short waits.
    async fn measure_polling_share(timer: &mut PreciseTimer) -> f64 {
        let initial_cpu_time = get_thread_cpu_time();
        for _ in 0..500 {
            timer.wait_until(Instant::now() + POLLING_THRESHOLD / 2).await.unwrap();
        }
        timer.take_polling_time().div_duration_f64(get_thread_cpu_time() - initial_cpu_time)
    }

    #[tokio::test]
    async fn only_turns_without_work_count_as_polling() {
        let mut timer = PreciseTimer::new(true).unwrap();
        let idle_share = measure_polling_share(&mut timer).await;
        assert!(idle_share > 0.5, "{idle_share}");
        tokio::spawn(async {
            loop {
                let start = Instant::now();
                while start.elapsed() < Duration::from_micros(10) {}
                tokio::task::yield_now().await;
            }
        });
        let busy_share = measure_polling_share(&mut timer).await;
        assert!(busy_share < 0.1, "{busy_share}");
    }
}

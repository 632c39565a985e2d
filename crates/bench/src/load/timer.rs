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

pub(super) struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    polling_threshold: Duration,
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
        })
    }

    /// Lets the thread's other tasks run at least once, and until `deadline`.
    pub async fn wait_until(&self, deadline: Instant) -> io::Result<()> {
        loop {
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            if remaining_time > self.polling_threshold {
                self.sleep(remaining_time - self.polling_threshold / 2).await?;
            } else {
                tokio::task::yield_now().await;
            }
            if Instant::now() >= deadline {
                return Ok(());
            }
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

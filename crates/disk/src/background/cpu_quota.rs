//! Leaves a container's CPU quota to the other threads. Once that is used up, the kernel stops all
//! of them for up to 100 ms, whatever their priority.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::thread::sched_getaffinity;
use rustix::time::ClockId;

use super::QUANTUM;
use crate::usage::read_clock;

/// Background threads slow down while the process uses more than this fraction of its quota.
const MAX_QUOTA_FRACTION: f64 = 0.9;

/// They then sleep this long after each quantum, which leaves each a tenth of a CPU.
const PAUSE: Duration = QUANTUM.saturating_mul(9);

/// The balance stays within this much of the quota's time. The kernel adds the CPU time of other
/// threads only at its ticks.
const MAX_BALANCE_TIME: Duration = Duration::from_millis(5);

/// The whole CPUs of the quota, if they are fewer than those of the affinity mask.
static QUOTA_CPU_COUNT: LazyLock<Option<usize>> = LazyLock::new(|| {
    let mask_cpu_count = sched_getaffinity(None).ok()?.count() as usize;
    Some(std::thread::available_parallelism().ok()?.get()).filter(|count| *count < mask_cpu_count)
});

thread_local! {
    static ACCOUNT: Cell<Option<QuotaAccount>> = const { Cell::new(None) };
}

/// Compares the CPU time of the whole process with its quota.
#[derive(Clone, Copy, Default)]
struct QuotaAccount {
    cpu_count: f64,
    balance_seconds: f64,
    last_time: Duration,
    last_cpu_time: Duration,
}

impl QuotaAccount {
    fn new(quota_cpu_count: usize) -> Self {
        Self { cpu_count: quota_cpu_count as f64 * MAX_QUOTA_FRACTION, ..Self::default() }
    }

    /// Takes the process's `cpu_time` at `time`. Returns whether it has recently used too much.
    fn update_balance(&mut self, time: Duration, cpu_time: Duration) -> bool {
        let granted_seconds = time.saturating_sub(self.last_time).as_secs_f64() * self.cpu_count;
        let used_seconds = cpu_time.saturating_sub(self.last_cpu_time).as_secs_f64();
        let max_seconds = MAX_BALANCE_TIME.as_secs_f64() * self.cpu_count;
        self.balance_seconds = (self.balance_seconds + granted_seconds - used_seconds)
            .clamp(-max_seconds, max_seconds);
        (self.last_time, self.last_cpu_time) = (time, cpu_time);
        self.balance_seconds < 0.0
    }
}

pub(super) fn initialize_thread() {
    ACCOUNT.set(QUOTA_CPU_COUNT.map(QuotaAccount::new));
}

/// Lets other threads have the CPU, or the quota. It is async-signal-safe.
pub(super) fn yield_cpu() {
    let mut account = ACCOUNT.get();
    let is_overdrawn = account.as_mut().is_some_and(|account| {
        account.update_balance(read_clock(ClockId::Monotonic), read_clock(ClockId::ProcessCPUTime))
    });
    ACCOUNT.set(account);
    if is_overdrawn { std::thread::sleep(PAUSE) } else { std::thread::yield_now() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates a background thread under a quota of four CPUs, of which the other threads use
    /// `used_cpu_count`. Returns its share of a CPU.
    fn simulate_share(used_cpu_count: f64) -> f64 {
        let (mut account, mut time, mut own_time) =
            (QuotaAccount::new(4), Duration::ZERO, Duration::ZERO);
        while time < Duration::from_secs(2) {
            (time, own_time) = (time + QUANTUM, own_time + QUANTUM);
            let last_tick = Duration::from_millis(time.as_millis() as u64 / 4 * 4);
            if account.update_balance(time, last_tick.mul_f64(used_cpu_count) + own_time) {
                time += PAUSE;
            }
        }
        own_time.div_duration_f64(time)
    }

    #[test]
    fn background_thread_gets_the_unused_quota_and_at_least_a_tenth_of_a_cpu() {
        for (used_cpu_count, expected_share) in [(0.0, 1.0), (2.0, 1.0), (3.1, 0.5), (4.0, 0.1)] {
            let share = simulate_share(used_cpu_count);
            assert!((share - expected_share).abs() < 0.05, "{used_cpu_count} CPUs: {share}");
        }
    }
}

//! Confines the index's thread to spare capacity.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use surgepage_disk::get_thread_cpu_time;
use surgepage_format::Position;
use tokio::sync::watch;
use tokio::time::interval;

use super::log_rate::{LogRate, SAMPLE_INTERVAL};
use crate::server::Server;

/// The thread's share of the process's CPU time during a burst.
const BURST_CPU_SHARE: f64 = 0.03;

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// The position of the server's first worker.
    pub received: Position,
    /// Whether the index may trail.
    pub is_throttled: bool,
}

/// Returns the CPU seconds of the calling thread and of its process.
fn measure_cpu_seconds() -> (f64, f64) {
    let process_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    (get_thread_cpu_time().as_secs_f64(), process_time.unwrap_or_default().as_secs_f64())
}

pub(super) async fn run_throttle(
    server: Arc<Server>,
    pace: watch::Sender<Pace>,
    is_paused: watch::Sender<bool>,
) {
    let (worker, mut log_rate) = (&server.workers[0], LogRate::default());
    let (mut previous_seconds, mut debt_seconds) = (measure_cpu_seconds(), 0.0);
    // Late ticks are made up for, so that the count of samples measures time.
    let mut ticks = interval(SAMPLE_INTERVAL);
    loop {
        ticks.tick().await;
        let (received, has_capacity) =
            tokio::join!(worker.get_received_position(), worker.can_run_snapshot());
        // The first known position is no growth of the log.
        if received > server.config.start_position {
            log_rate.add_sample(received);
        }
        let (thread_seconds, process_seconds) = measure_cpu_seconds();
        debt_seconds += thread_seconds
            - previous_seconds.0
            - BURST_CPU_SHARE * (process_seconds - previous_seconds.1);
        previous_seconds = (thread_seconds, process_seconds);
        let is_in_burst = log_rate.is_in_burst(server.config.max_apply_lag.as_u64());
        debt_seconds = if is_in_burst { debt_seconds.max(0.0) } else { 0.0 };
        pace.send_replace(Pace { received, is_throttled: is_in_burst || !has_capacity });
        is_paused.send_replace(debt_seconds > 0.0 || !has_capacity);
    }
}

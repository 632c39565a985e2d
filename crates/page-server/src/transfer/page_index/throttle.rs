//! Confines the index's thread to spare capacity.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use surgepage_controller::burst::BurstDetector;
use surgepage_disk::get_thread_cpu_time;
use surgepage_format::Position;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::server::Server;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The thread's share of the process's CPU time during a burst.
const BURST_CPU_SHARE: f64 = 0.03;

/// A rate that lasts longer is the usual one.
const MAX_BURST_DURATION: Duration = Duration::from_mins(30);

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
    let (worker, bound_bytes) = (&server.workers[0], server.config.max_apply_lag.as_u64() as f64);
    let (mut detector, mut debt_seconds) = (BurstDetector::default(), 0.0);
    let mut previous = None::<(Instant, Position, (f64, f64))>;
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let (received, has_capacity) =
            tokio::join!(worker.get_received_position(), worker.can_run_snapshot());
        let (now, cpu_seconds) = (Instant::now(), measure_cpu_seconds());
        if let Some((time, position, (thread_seconds, process_seconds))) = previous {
            let sample = (received.bytes_since(position) as f64, (now - time).as_secs_f64());
            detector.add_sample(sample, received, bound_bytes, MAX_BURST_DURATION.as_secs_f64());
            debt_seconds += cpu_seconds.0
                - thread_seconds
                - BURST_CPU_SHARE * (cpu_seconds.1 - process_seconds);
        }
        // The first known position is no growth of the log.
        previous =
            (received > server.config.start_position).then_some((now, received, cpu_seconds));
        let is_in_burst = detector.get_burst().is_some();
        debt_seconds = if is_in_burst { debt_seconds.max(0.0) } else { 0.0 };
        pace.send_replace(Pace { received, is_throttled: is_in_burst || !has_capacity });
        is_paused.send_replace(debt_seconds > 0.0 || !has_capacity);
    }
}

//! Spaces the steps of the handshakes that one thread starts (journal/measurements/single-failures.md).
//!
//! A step computes for up to half a millisecond. After a node has failed, all of a thread's clients
//! connect at once, and consecutive steps would stall its other requests.

use std::cell::Cell;
use std::time::Instant;

/// The pause after a step, as a fraction of its duration.
const PAUSE_FRACTION: f64 = 0.5;

thread_local! {
    static NEXT_STEP_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Runs the thread's other tasks until the pause after its previous step has ended, and then `step`.
/// The pause is shorter than a timer's grain, and a lock would outlast a runtime that is not polled.
pub(super) async fn run_paced_step<T>(step: impl FnOnce() -> T) -> T {
    while Some(Instant::now()) < NEXT_STEP_TIME.get() {
        tokio::task::yield_now().await;
    }
    let start = Instant::now();
    let result = step();
    NEXT_STEP_TIME.set(Some(Instant::now() + start.elapsed().mul_f64(PAUSE_FRACTION)));
    result
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn step_waits_for_half_the_duration_of_the_previous_one() {
        let duration = Duration::from_millis(20);
        let start = Instant::now();
        run_paced_step(|| std::thread::sleep(duration)).await;
        assert!(run_paced_step(|| start.elapsed()).await >= duration * 3 / 2);
    }
}

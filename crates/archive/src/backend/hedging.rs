//! Sends a request again while its first attempt is still running, if that is unusually slow.
//!
//! See `journal/design/archive/slow-requests.md`.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use object_store::path::Path;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::ArchiveError;

/// A request is hedged after this many times its class's mean latency.
const DELAY_FACTOR: u32 = 3;
const MIN_DELAY: Duration = Duration::from_millis(100);

/// The delay of a class without a finished request.
const INITIAL_DELAY: Duration = Duration::from_secs(1);

/// About how many recent requests make the mean.
const SAMPLE_COUNT: u32 = 8;

/// This bounds the extra load on a store that is slow for every request.
const MAX_HEDGES_IN_FLIGHT: usize = 4;

/// Requests that take about the same time.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct RequestClass {
    method: &'static str,
    top_directory: String,
    size_logarithm: Option<u32>,
}

impl RequestClass {
    /// `byte_count` is 0 if it is unknown.
    pub fn new(method: &'static str, path: &Path, byte_count: u64) -> Self {
        let top_directory = path.as_ref().split('/').next().unwrap_or_default().to_owned();
        Self { method, top_directory, size_logarithm: byte_count.checked_ilog2() }
    }
}

pub struct Hedging {
    mean_latencies: Mutex<HashMap<RequestClass, Duration>>,
    hedge_permits: Semaphore,
}

impl Hedging {
    pub fn new() -> Self {
        Self {
            mean_latencies: Mutex::default(),
            hedge_permits: Semaphore::new(MAX_HEDGES_IN_FLIGHT),
        }
    }

    /// Returns the first result of the attempts that `send_request` starts, and cancels the others.
    pub async fn run_request<T, Attempt: Future<Output = Result<T, ArchiveError>>>(
        &self,
        class: &RequestClass,
        send_request: impl Fn() -> Attempt,
    ) -> Result<T, ArchiveError> {
        let run_attempt = |is_hedge: bool| {
            let send_request = &send_request;
            async move {
                let _permit = if is_hedge { self.hedge_permits.acquire().await.ok() } else { None };
                let start_time = Instant::now();
                (is_hedge, send_request().await, start_time.elapsed())
            }
        };
        let mut attempts = FuturesUnordered::from_iter([run_attempt(false)]);
        let mut delay = self.get_delay(class);
        loop {
            tokio::select! {
                biased;
                Some((is_hedge, result, latency)) = attempts.next() => match result {
                    // A store can refuse a hedge because the first attempt is in progress.
                    Err(ArchiveError::Store(object_store::Error::Generic { .. })) if is_hedge => {}
                    Err(error) => return Err(error),
                    Ok(value) => {
                        self.record_latency(class, latency);
                        return Ok(value);
                    }
                },
                () = sleep(delay) => {
                    attempts.push(run_attempt(true));
                    delay *= 2;
                }
            }
        }
    }

    fn get_delay(&self, class: &RequestClass) -> Duration {
        let mean = self.mean_latencies.lock().expect("no holder panics").get(class).copied();
        mean.map_or(INITIAL_DELAY, |mean| (mean * DELAY_FACTOR).max(MIN_DELAY))
    }

    fn record_latency(&self, class: &RequestClass, latency: Duration) {
        let mut means = self.mean_latencies.lock().expect("no holder panics");
        let mean = means.entry(class.clone()).or_insert(latency);
        *mean = (*mean * (SAMPLE_COUNT - 1) + latency) / SAMPLE_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const LATENCY: Duration = Duration::from_millis(50);
    const STALL: Duration = Duration::from_secs(60);

    /// Runs a request whose attempts have `replies`. Returns its result, time and attempt count.
    async fn run_script(
        hedging: &Hedging,
        replies: &[(Duration, bool)],
    ) -> (bool, Duration, usize) {
        let (attempt_count, start_time) = (Cell::new(0), Instant::now());
        let send_request = || async {
            let index = attempt_count.replace(attempt_count.get() + 1);
            let (latency, is_success) = replies[index.min(replies.len() - 1)];
            sleep(latency).await;
            let error = object_store::Error::Generic { store: "S3", source: "409".into() };
            if is_success { Ok(()) } else { Err(error.into()) }
        };
        let class = RequestClass::new("GET", &"log/a".into(), 0);
        let result = hedging.run_request(&class, send_request).await;
        (result.is_ok(), start_time.elapsed(), attempt_count.get())
    }

    async fn create_trained_hedging() -> Hedging {
        let hedging = Hedging::new();
        assert_eq!(run_script(&hedging, &[(LATENCY, true)]).await, (true, LATENCY, 1));
        hedging
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_attempts_are_hedged_at_doubling_delays() {
        let hedging = create_trained_hedging().await;
        let replies = [(STALL, true), (STALL, true), (LATENCY, true)];
        assert_eq!(run_script(&hedging, &replies[1..]).await, (true, 4 * LATENCY, 2));
        assert_eq!(run_script(&hedging, &replies).await, (true, 10 * LATENCY, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_attempt_can_fail_the_request() {
        let hedging = create_trained_hedging().await;
        assert_eq!(run_script(&hedging, &[(LATENCY, false)]).await, (false, LATENCY, 1));
        let replies = [(5 * LATENCY, true), (LATENCY, false)];
        assert_eq!(run_script(&hedging, &replies).await, (true, 5 * LATENCY, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn store_that_becomes_slow_gets_few_hedges() {
        let hedging = create_trained_hedging().await;
        let run_round = async || {
            let requests = (0..100).map(|_| run_script(&hedging, &[(STALL, true)]));
            join_all(requests).await.iter().map(|result| result.2).sum::<usize>()
        };
        assert!(run_round().await <= 100 + 2 * MAX_HEDGES_IN_FLIGHT);
        assert_eq!(run_round().await, 100);
    }
}

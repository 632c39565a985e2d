//! The window in front of a worker that serves 500 reads a second, on a paused clock.

use std::cell::Cell;
use std::ops::Range;

use futures_util::future::join_all;

use super::*;

const SERVICE_TIME: Duration = Duration::from_millis(2);
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

struct MockWorker {
    window: OverloadWindow,
    idle_time: Cell<Instant>,
    refusal_count: Cell<usize>,
}

impl MockWorker {
    fn new() -> Self {
        let window = OverloadWindow::new();
        window.record_overload();
        Self { window, idle_time: Instant::now().into(), refusal_count: 0.into() }
    }

    /// Returns whether the read was refused.
    async fn send_read(&self) -> bool {
        let reply_time = self.idle_time.get().max(Instant::now()) + SERVICE_TIME;
        let is_refused = reply_time > Instant::now() + REFUSAL_DELAY;
        self.refusal_count.update(|count| count + usize::from(is_refused));
        if !is_refused {
            self.idle_time.set(reply_time);
        }
        sleep_until(if is_refused { Instant::now() + SERVICE_TIME } else { reply_time }).await;
        is_refused
    }

    /// Returns the read's start and end, unless it timed out.
    async fn read_page(&self, arrival_time: Instant) -> Option<Range<Instant>> {
        sleep_until(arrival_time).await;
        let (deadline, mut is_refused) = (arrival_time + READ_TIMEOUT, false);
        loop {
            let acquire = self.window.acquire_permit(deadline, is_refused);
            let permit = timeout_at(deadline, acquire).await.ok()?;
            is_refused = timeout_at(deadline, self.send_read()).await.ok()?;
            permit.finish_round(is_refused);
            if !is_refused {
                return Some(arrival_time..Instant::now());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn overload_fills_the_worker_with_few_refusals_and_ends_with_its_cause() {
    for read_count in [3000, 6000, 20_000] {
        let (worker, start_time, duration) =
            (MockWorker::new(), Instant::now(), 2000 * SERVICE_TIME);
        let end_time = start_time + duration;
        let overload = (0..read_count).map(|index| start_time + duration * index / read_count);
        let recovery = (0..500).map(|index| end_time + SERVICE_TIME * index * 4);
        let results = join_all(overload.chain(recovery).map(|time| worker.read_page(time))).await;

        let answered_count = results.iter().flatten().filter(|read| read.end <= end_time).count();
        let refusal_count = worker.refusal_count.get();
        assert!(answered_count > 1950 && refusal_count < 250, "{answered_count}, {refusal_count}");
        for read in &results[read_count as usize + 125..] {
            assert!(
                read.as_ref().is_some_and(|read| read.end - read.start <= 2 * SERVICE_TIME),
                "{read:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn burst_and_closed_loop_that_fit_the_timeout_fail_no_read() {
    for read_count in [1, 4] {
        let worker = MockWorker::new();
        let run_loop = async |_| {
            for _ in 0..read_count {
                worker.read_page(Instant::now()).await.expect("the read timed out");
            }
        };
        join_all((0..2000).map(run_loop)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_hot_page_do_not_hold_up_other_reads() {
    let (worker, start_time) = (MockWorker::new(), Instant::now());
    let read_page = async |index: u32| {
        let arrival_time = start_time + Duration::from_millis(8) * index;
        sleep_until(arrival_time).await;
        let deadline = arrival_time + Duration::from_secs(2);
        let permit =
            timeout_at(deadline, worker.window.acquire_permit(deadline, false)).await.ok()?;
        let service_time = if index.is_multiple_of(3) { 400 * SERVICE_TIME } else { SERVICE_TIME };
        sleep_until(Instant::now() + service_time).await;
        permit.finish_round(false);
        (Instant::now() < deadline).then_some(())
    };
    let results = join_all((0..2000).map(read_page)).await;
    assert_eq!(results.iter().flatten().count(), results.len());
}

#[tokio::test(start_paused = true)]
async fn stall_of_the_worker_fails_no_read_that_fits_the_timeout() {
    let (worker, start_time) = (MockWorker::new(), Instant::now());
    worker.idle_time.set(start_time + Duration::from_secs(2));
    let reads = (0..1000).map(|index| worker.read_page(start_time + 5 * SERVICE_TIME * index));
    assert_eq!(join_all(reads).await.iter().flatten().count(), 1000);
}

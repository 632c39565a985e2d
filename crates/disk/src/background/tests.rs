use std::sync::mpsc;

use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn run_in_background<T: Send + 'static>(run: impl AsyncFnOnce() -> T + Send + 'static) -> T {
    let (sender, result) = mpsc::channel();
    spawn_background_thread("test", async move || drop(sender.send(run().await))).unwrap();
    result.recv_timeout(TIMEOUT).expect("the background thread returns")
}

/// Repeats `run_step` until the calling thread has yielded three times.
fn compute_for_three_quanta(run_step: impl Fn()) {
    for _ in 0..3 {
        let start = QUANTUM_START.get();
        while QUANTUM_START.with(|current| std::hint::black_box(current).get()) == start {
            run_step();
        }
    }
}

fn get_nice_value() -> i32 {
    getpriority_process(Some(gettid())).unwrap()
}

#[test]
fn computation_without_an_await_yields_before_and_after_a_sleep() {
    run_in_background(async || {
        compute_for_three_quanta(|| ());
        tokio::time::sleep(Duration::from_millis(5)).await;
        compute_for_three_quanta(|| ());
    });
}

#[test]
fn blocking_task_yields_only_in_the_pool_of_a_background_thread() {
    let compute = || run_blocking_work(|| compute_for_three_quanta(yield_if_background));
    run_in_background(async move || spawn_blocking(compute).await.unwrap());
    run_blocking_work(yield_if_background);
    assert_eq!(QUANTUM_START.get(), None);
}

#[test]
fn parked_thread_is_not_runnable() {
    let (sender, receiver) = oneshot::channel::<()>();
    let (state_sender, states) = mpsc::channel();
    let report_state = move || state_sender.send(is_background_work_runnable()).unwrap();
    let run = async move || {
        report_state();
        receiver.await.unwrap();
        report_state();
    };
    spawn_background_thread("test", run).unwrap();
    assert!(states.recv().unwrap());
    let start = Instant::now();
    while is_background_work_runnable() {
        assert!(start.elapsed() < TIMEOUT, "the parked thread counts as runnable");
        std::thread::sleep(Duration::from_millis(1));
    }
    sender.send(()).unwrap();
    assert!(states.recv().unwrap());
}

#[test]
fn new_thread_has_the_lower_of_the_background_priority_and_its_parents() {
    let expected_value = LOWEST_NICE_VALUE.min(get_nice_value() + NICE_INCREMENT);
    let get_child_value = || run_in_background(async || get_nice_value());
    assert_eq!(run_in_background(async move || get_child_value()), expected_value);
    let get_lowest_value = async move || {
        set_lowest_priority();
        get_child_value()
    };
    assert_eq!(run_in_background(get_lowest_value), LOWEST_NICE_VALUE);
}

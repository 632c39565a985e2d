//! Threads that use the CPU time which a node's other threads leave, and neither delay those nor
//! starve. See `journal/design/store/background-threads.md`.
//!
//! A low priority limits a thread's share of a busy CPU, but the kernel still lets it run until the
//! next tick, 4 ms later. So a background thread also yields after each quantum.

mod cpu_quota;
#[cfg(test)]
mod tests;
mod yield_timer;

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::process::{getpid, getpriority_process, setpriority_process};
use rustix::thread::gettid;
use tokio::runtime::{Builder, LocalOptions};

use self::yield_timer::YieldTimer;
use crate::unpin_thread;

/// Beside a busy thread of the node, a background thread has a tenth of its weight.
const NICE_INCREMENT: i32 = 10;
const LOWEST_NICE_VALUE: i32 = 19;

/// How long a background thread runs before it yields. A worker's replay has the same quantum.
const QUANTUM: Duration = Duration::from_micros(200);

/// The shortest slice that Linux accepts, from 6.12 on. A yield forfeits the rest of the slice, so
/// the default of 3 ms would leave the thread under 1% of a busy CPU.
const SLICE: Duration = Duration::from_micros(100);

/// The heap of each one keeps megabytes of freed memory.
const MAX_BLOCKING_THREADS: usize = 4;

/// The count of [`RunnableGuard`]s.
static RUNNABLE_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// Set only on a background thread and in its blocking pool. A signal's handler writes it.
    static QUANTUM_START: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Set while the runtime of a background thread is not parked.
    static RUNTIME_GUARD: Cell<Option<RunnableGuard>> = const { Cell::new(None) };
}

/// Runs `run` on a new background thread with a local runtime.
///
/// `run` may compute for any time without an `await`, but a signal interrupts its blocking system
/// calls. A blocking task gets no signal, and so calls [`yield_if_background`].
pub fn spawn_background_thread(
    name: &str,
    run: impl AsyncFnOnce() + Send + 'static,
) -> io::Result<()> {
    let run_thread = move || {
        // The runtime's blocking pool inherits both settings.
        let _ = unpin_thread();
        let _ = lower_priority();
        mark_thread();
        let _timer = YieldTimer::create().inspect_err(
            |error| tracing::warn!(%error, "cannot create a background thread's timer"),
        );
        let mut builder = Builder::new_current_thread();
        builder.enable_all().on_thread_start(mark_thread);
        builder.max_blocking_threads(MAX_BLOCKING_THREADS);
        builder.on_thread_park(|| set_runnable(false)).on_thread_unpark(|| set_runnable(true));
        match builder.build_local(LocalOptions::default()) {
            Ok(runtime) => {
                set_runnable(true);
                runtime.block_on(run());
                set_runnable(false);
            }
            Err(error) => tracing::warn!(%error, "cannot start the runtime of a background thread"),
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(run_thread).map(drop)
}

/// Returns whether a background thread can use CPU time. A thread that polls would keep it waiting.
pub fn is_background_work_runnable() -> bool {
    RUNNABLE_COUNT.load(Relaxed) > 0
}

/// Runs `work` in a blocking pool. In that of a background thread, it counts as runnable meanwhile.
pub fn run_blocking_work<T>(work: impl FnOnce() -> T) -> T {
    QUANTUM_START.set(QUANTUM_START.get().map(|_| Instant::now()));
    let _guard = QUANTUM_START.get().map(|_| RunnableGuard::new());
    work()
}

/// Yields if this is a blocking task of a background thread, and its quantum has ended.
pub fn yield_if_background() {
    if QUANTUM_START.get().is_some_and(|start| start.elapsed() >= QUANTUM) {
        end_quantum();
    }
}

/// Leaves the calling background thread, and those that it starts, 1.5% of a busy CPU in place of a
/// tenth. That suits work which takes all idle time, but only on CPUs that no other process uses.
pub fn set_lowest_priority() {
    let _ = setpriority_process(Some(gettid()), LOWEST_NICE_VALUE);
}

fn end_quantum() {
    cpu_quota::yield_cpu();
    QUANTUM_START.set(Some(Instant::now()));
}

struct RunnableGuard(());

impl RunnableGuard {
    fn new() -> Self {
        RUNNABLE_COUNT.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for RunnableGuard {
    fn drop(&mut self) {
        RUNNABLE_COUNT.fetch_sub(1, Relaxed);
    }
}

fn mark_thread() {
    QUANTUM_START.set(Some(Instant::now()));
    cpu_quota::initialize_thread();
}

fn set_runnable(is_runnable: bool) {
    RUNTIME_GUARD.set(is_runnable.then(RunnableGuard::new));
    yield_timer::set_armed(is_runnable);
}

fn lower_priority() -> io::Result<()> {
    let nice_value = getpriority_process(Some(getpid()))? + NICE_INCREMENT;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: nice_value.clamp(getpriority_process(Some(gettid()))?, LOWEST_NICE_VALUE),
        sched_priority: 0,
        sched_runtime: SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose size it has.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

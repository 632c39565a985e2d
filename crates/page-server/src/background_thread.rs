//! A thread for work that yields its CPU to the workers.

use std::io;

use rustix::process::setpriority_process;
use rustix::thread::gettid;
use tokio::runtime::{Builder, LocalOptions};

/// Beside a busy worker, the thread gets a tenth of a CPU.
const NICE_VALUE: i32 = 10;

/// Runs `run` on a new thread with a local runtime. The threads that it starts share its priority.
pub(crate) fn spawn_background_thread(
    name: &str,
    run: impl AsyncFnOnce() + Send + 'static,
) -> io::Result<()> {
    let run_thread = move || {
        // In Linux, each thread has its own priority.
        setpriority_process(Some(gettid()), NICE_VALUE).ok();
        match Builder::new_current_thread().enable_all().build_local(LocalOptions::default()) {
            Ok(runtime) => runtime.block_on(run()),
            Err(error) => tracing::warn!(%error, "cannot start the runtime of a background thread"),
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(run_thread).map(drop)
}

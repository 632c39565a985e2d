//! Waiting for futures from Python threads.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use surgepage_client::ClientError;
use tokio::runtime::{Builder, Runtime};

use crate::error::convert_error;

/// How often a waiting call lets Python handle signals such as Ctrl-C.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A value that only the process that created it may use or drop.
///
/// After `fork`, parent and child share sockets and an epoll instance. A child that used them could
/// receive the parent's pages, and one that dropped them would deregister the parent's sockets.
pub struct ProcessLocal<T> {
    /// It is present until the drop.
    value: Option<T>,
    process_id: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process_id: std::process::id() }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process_id == std::process::id()).ok_or_else(|| {
            PyRuntimeError::new_err("a client cannot be used after fork; create one in the child")
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process_id != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}

#[derive(Clone)]
pub struct BlockingRuntime(Arc<Runtime>);

impl BlockingRuntime {
    /// Creates a runtime that the calling threads drive, which saves two wake-ups in each call.
    pub fn create_inline() -> PyResult<Self> {
        Self::build(&mut Builder::new_current_thread())
    }

    /// Creates a runtime with a thread of its own, whose tasks also run between calls.
    pub fn create_threaded() -> PyResult<Self> {
        Self::build(Builder::new_multi_thread().worker_threads(1).thread_name("surgepage"))
    }

    fn build(builder: &mut Builder) -> PyResult<Self> {
        Ok(Self(builder.enable_all().build()?.into()))
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(task);
    }

    /// Runs `future` without the GIL. A signal handler's exception cancels it.
    pub fn wait_for<T: Send>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, ClientError>> + Send,
    ) -> PyResult<T> {
        let mut future = pin!(future);
        // A call that need not wait, such as most submissions, keeps the GIL and sets no timer.
        let runtime_guard = self.0.enter();
        if let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return result.map_err(convert_error);
        }
        drop(runtime_guard);
        loop {
            let step = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match py.detach(|| self.0.block_on(step)) {
                Ok(result) => return result.map_err(convert_error),
                Err(_) => py.check_signals().and_then(|()| check_event_loop(py))?,
            }
        }
    }
}

/// Fails in a thread of `asyncio.to_thread` whose event loop has ended. No caller can receive the
/// result, and `asyncio.run` waits for that thread. Python has no public way to detect this.
fn check_event_loop(py: Python<'_>) -> PyResult<()> {
    let thread = py.import("threading")?.call_method0("current_thread")?;
    let has_loop_ended = || -> PyResult<bool> {
        let executor = thread.getattr("_args")?.get_item(0)?.call0()?;
        Ok(executor.getattr("_thread_name_prefix")?.eq("asyncio")?
            && executor.getattr("_shutdown")?.is_truthy()?)
    };
    match has_loop_ended() {
        Ok(true) => Err(PyRuntimeError::new_err("the event loop of this thread has ended")),
        _ => Ok(()),
    }
}

pub fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("{name} is {seconds}, not a number of seconds")))
}

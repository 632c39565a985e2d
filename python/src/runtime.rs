//! Waiting for futures from Python threads and from asyncio.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::{IntoPyObjectExt, intern};
use surgepage_client::ClientError;
use tokio::runtime::Runtime;

use crate::asyncio::{Canceller, Delivery, Outcome, complete_future, create_future};
use crate::error::convert_error;
use crate::interpreter::{call_method, check_signals};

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

    /// Drops the value without the GIL, for a destructor that may wait.
    pub fn drop_detached(&mut self)
    where
        T: Send,
    {
        if self.get().is_ok() {
            let value = self.value.take();
            Python::try_attach(|py| py.detach(|| drop(value)));
        }
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process_id != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}

/// The future of a client call.
pub trait Call<T>: Future<Output = Result<T, ClientError>> + Send + 'static {}
impl<T, F: Future<Output = Result<T, ClientError>> + Send + 'static> Call<T> for F {}

/// Runs calls. Each returns its result, or for `surgepage.aio` an `asyncio.Future` of that.
#[derive(Clone)]
pub struct Executor {
    pub runtime: Arc<Runtime>,
    pub is_asyncio: bool,
}

impl Executor {
    pub fn run_call<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        &self,
        py: Python<'_>,
        call: impl Call<T>,
    ) -> PyResult<Py<PyAny>> {
        self.run_and_convert(py, call, |py, value| value.into_py_any(py))
    }

    /// Like [`Self::run_call`], for a call without a value.
    pub fn run_command(&self, py: Python<'_>, call: impl Call<()>) -> PyResult<Py<PyAny>> {
        self.run_and_convert(py, call, |py, ()| Ok(py.None()))
    }

    /// Runs `call`, which starts on this thread, so calls keep their order. `convert` may be dropped
    /// on the runtime's thread, so it must not own an executor.
    pub fn run_and_convert<T: Send + 'static>(
        &self,
        py: Python<'_>,
        call: impl Call<T>,
        convert: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> PyResult<Py<PyAny>> {
        if !self.is_asyncio {
            return convert(py, self.wait_for(py, call)?);
        }
        let ((future, queue), mut call) = (create_future(py)?, Box::pin(call));
        let create_outcome = |result: Result<T, ClientError>| -> Outcome {
            Box::new(|py| convert(py, result.map_err(convert_error)?))
        };
        if let Poll::Ready(result) = self.poll_once(call.as_mut()) {
            complete_future(&future, create_outcome(result))?;
        } else {
            let target = future.clone().unbind();
            let task = async move { queue.push_outcome(target, create_outcome(call.await)) };
            let canceller = Canceller(self.runtime.spawn(task).abort_handle());
            call_method(&future, intern!(py, "add_done_callback"), (canceller,))?;
        }
        Ok(future.unbind())
    }

    /// Like [`Self::run_and_convert`], but `receive` runs only if the caller gets its result, and not
    /// for a cancelled task. An `asyncio.Future` has a [`Delivery`] in place of that result.
    pub fn run_and_deliver<T: Send + 'static>(
        &self,
        py: Python<'_>,
        call: impl Call<T>,
        receive: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> PyResult<Py<PyAny>> {
        if !self.is_asyncio {
            let value = self.wait_for(py, call)?;
            // A handler that raised just after the return would discard the result.
            check_signals(py)?;
            return receive(py, value);
        }
        self.run_and_convert(py, call, |py, value| {
            Delivery::new(Box::new(|py| receive(py, value))).into_py_any(py)
        })
    }

    /// Like [`Self::run_call`], for a call that has no effect and a timeout. It costs the event loop
    /// less, because it starts on the runtime's thread, and is not cancelled with its future.
    pub fn run_read<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        &self,
        py: Python<'_>,
        call: impl Call<T>,
    ) -> PyResult<Py<PyAny>> {
        if !self.is_asyncio {
            return self.run_call(py, call);
        }
        let (future, queue) = create_future(py)?;
        let (target, read_batcher) = (future.clone().unbind(), queue.read_batcher.clone());
        let read = Box::pin(async move {
            let result = call.await;
            queue
                .push_outcome(target, Box::new(|py| result.map_err(convert_error)?.into_py_any(py)))
        });
        read_batcher.add_read(&future, self.runtime.handle(), read)?;
        Ok(future.unbind())
    }

    fn poll_once<T>(&self, future: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
        let _runtime_guard = self.runtime.enter();
        future.poll(&mut Context::from_waker(Waker::noop()))
    }

    /// Runs `future` without the GIL. A signal handler's exception cancels it.
    pub fn wait_for<T: Send>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, ClientError>> + Send,
    ) -> PyResult<T> {
        self.wait_with_check(py, future, || Ok(()))
    }

    /// Like [`Self::wait_for`], but an error of the periodic `check` also cancels `future`.
    pub fn wait_with_check<T: Send>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, ClientError>> + Send,
        check: impl Fn() -> PyResult<()>,
    ) -> PyResult<T> {
        let mut future = pin!(future);
        // A call that need not wait, such as most submissions, keeps the GIL and sets no timer.
        if let Poll::Ready(result) = self.poll_once(future.as_mut()) {
            return result.map_err(convert_error);
        }
        loop {
            let step = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match py.detach(|| self.runtime.block_on(step)) {
                Ok(result) => return result.map_err(convert_error),
                Err(_) => check_signals(py).and_then(|()| check())?,
            }
        }
    }
}

pub fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("{name} is {seconds}, not a number of seconds")))
}

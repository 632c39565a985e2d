//! Completing the futures of asyncio from the runtime's thread, which never takes the GIL.

use std::cell::RefCell;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::task::AbortHandle;

use crate::read_batcher::ReadBatcher;

/// Makes the Python value of a finished call.
pub type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// The finished calls of one event loop. One wake-up of the loop delivers all that have gathered.
pub struct CompletionQueue {
    calls: Mutex<Vec<(Py<PyAny>, Outcome)>>,
    /// `reader` has a byte while `calls` is not empty.
    writer: UnixStream,
    reader: UnixStream,
    pub read_batcher: Arc<ReadBatcher>,
}

thread_local! {
    static QUEUES: RefCell<Vec<(Py<PyAny>, Arc<CompletionQueue>)>> = RefCell::default();
}

/// Returns a new future of the running event loop, and that loop's queue.
pub fn create_future(py: Python<'_>) -> PyResult<(Bound<'_, PyAny>, Arc<CompletionQueue>)> {
    static GET_RUNNING_LOOP: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let event_loop = GET_RUNNING_LOOP.import(py, "asyncio", "get_running_loop")?.call0()?;
    let known_queue = QUEUES.with_borrow(|queues| {
        queues.iter().find(|(known, _)| known.is(&event_loop)).map(|(_, queue)| queue.clone())
    });
    let queue = known_queue.map_or_else(|| add_queue(&event_loop), Ok)?;
    Ok((event_loop.call_method0(intern!(py, "create_future"))?, queue))
}

fn add_queue(event_loop: &Bound<'_, PyAny>) -> PyResult<Arc<CompletionQueue>> {
    let (py, (writer, reader)) = (event_loop.py(), UnixStream::pair()?);
    reader.set_nonblocking(true)?;
    let queue = Arc::new(CompletionQueue {
        calls: Mutex::default(),
        writer,
        reader,
        read_batcher: Arc::default(),
    });
    event_loop.call_method1("add_reader", (queue.reader.as_raw_fd(), Dispatcher(queue.clone())))?;
    let mut queues = QUEUES.take();
    queues.retain(|(known, _)| {
        known
            .call_method0(py, "is_closed")
            .is_ok_and(|is_closed| !is_closed.is_truthy(py).unwrap_or(true))
    });
    queues.push((event_loop.clone().unbind(), queue.clone()));
    QUEUES.set(queues);
    Ok(queue)
}

impl CompletionQueue {
    pub fn push_outcome(&self, future: Py<PyAny>, outcome: Outcome) {
        let mut calls = self.calls.lock().expect("no holder panics");
        calls.push((future, outcome));
        let is_first = calls.len() == 1;
        drop(calls);
        if is_first {
            (&self.writer).write_all(&[0]).expect("the queue holds the other end");
        }
    }
}

/// Gives `future` its result, unless it is cancelled.
pub fn complete_future(future: &Bound<'_, PyAny>, outcome: Outcome) -> PyResult<()> {
    let py = future.py();
    if !future.call_method0(intern!(py, "done"))?.is_truthy()? {
        match outcome(py) {
            Ok(value) => future.call_method1(intern!(py, "set_result"), (value,))?,
            Err(error) => future.call_method1(intern!(py, "set_exception"), (error,))?,
        };
    }
    Ok(())
}

/// The event loop calls it when the queue's socket is readable.
#[pyclass(frozen)]
struct Dispatcher(Arc<CompletionQueue>);

#[pymethods]
impl Dispatcher {
    fn __call__(&self, py: Python<'_>) -> PyResult<()> {
        let _ = (&self.0.reader).read(&mut [0; 64]);
        let calls = std::mem::take(&mut *self.0.calls.lock().expect("no holder panics"));
        let results =
            calls.into_iter().map(|(future, outcome)| complete_future(future.bind(py), outcome));
        Vec::from_iter(results).into_iter().collect()
    }
}

/// A future's callback that cancels its task.
#[pyclass(frozen)]
pub struct Canceller(pub AbortHandle);

#[pymethods]
impl Canceller {
    fn __call__(&self, _future: &Bound<'_, PyAny>) {
        self.0.abort();
    }
}

//! Completing the futures of asyncio from the runtime's thread, which never takes the GIL.

use std::cell::RefCell;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use pyo3::exceptions::PyRuntimeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::task::AbortHandle;

use crate::interpreter::{call_function, call_method, get_package_item};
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
    let import = || {
        let import_module = get_package_item(py, "_helpers", "import_module")?;
        call_function(&import_module, ("asyncio",))?.getattr("get_running_loop").map(Bound::unbind)
    };
    let event_loop = call_function(GET_RUNNING_LOOP.get_or_try_init(py, import)?.bind(py), ())?;
    let known_queue = QUEUES.with_borrow(|queues| {
        queues.iter().find(|(known, _)| known.is(&event_loop)).map(|(_, queue)| queue.clone())
    });
    let queue = known_queue.map_or_else(|| add_queue(&event_loop), Ok)?;
    Ok((call_method(&event_loop, intern!(py, "create_future"), ())?, queue))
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
    let mut queues = Vec::new();
    let known_queues = QUEUES.with_borrow(|queues| {
        Vec::from_iter(queues.iter().map(|(known, queue)| (known.clone_ref(py), queue.clone())))
    });
    for (known, queue) in known_queues {
        if !call_method(known.bind(py), intern!(py, "is_closed"), ())?.is_truthy()? {
            queues.push((known, queue));
        }
    }
    let arguments = (queue.reader.as_raw_fd(), Dispatcher(queue.clone()));
    call_method(event_loop, intern!(py, "add_reader"), arguments)?;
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
    if !call_method(future, intern!(py, "done"), ())?.is_truthy()? {
        match outcome(py) {
            Ok(value) => call_method(future, intern!(py, "set_result"), (value,))?,
            Err(error) => call_method(future, intern!(py, "set_exception"), (error,))?,
        };
    }
    Ok(())
}

/// A result that counts as received only once its task reads it. A task can be cancelled after its
/// future has completed.
#[pyclass(frozen)]
pub struct Delivery(Mutex<Option<Outcome>>);

impl Delivery {
    pub fn new(outcome: Outcome) -> Self {
        Self(Some(outcome).into())
    }
}

#[pymethods]
impl Delivery {
    /// Python runs signal handlers after a call, but not after it has read an attribute.
    #[getter]
    fn get_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let outcome = self.0.lock().expect("no holder panics").take();
        outcome.ok_or_else(|| PyRuntimeError::new_err("the result was already read"))?(py)
    }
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

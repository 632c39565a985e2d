//! Following the log.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};
use surgepage_client::SavedBatch;
use tokio::sync::{Mutex, watch};

use crate::runtime::{BlockingRuntime, ProcessLocal};
use crate::writer::Appended;

#[pyclass(module = "surgepage", frozen)]
pub struct Subscription {
    /// The reader is present until the subscription is closed.
    state: ProcessLocal<(Mutex<Option<BatchReader>>, BlockingRuntime)>,
    is_closed: watch::Sender<bool>,
}

struct BatchReader {
    subscription: surgepage_client::Subscription,
    /// The batch of a call that a signal interrupted.
    next_batch: Option<SavedBatch>,
}

impl Subscription {
    pub fn new(subscription: surgepage_client::Subscription, runtime: BlockingRuntime) -> Self {
        let reader = Mutex::new(Some(BatchReader { subscription, next_batch: None }));
        Self { state: ProcessLocal::new((reader, runtime)), is_closed: watch::Sender::new(false) }
    }
}

#[pymethods]
impl Subscription {
    fn __iter__(subscription: PyRef<'_, Self>) -> PyRef<'_, Self> {
        subscription
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<(Appended, Bound<'py, PyBytes>)>> {
        let ((reader, runtime), mut is_closed) = (self.state.get()?, self.is_closed.subscribe());
        let mut guard = runtime.wait_for(py, async {
            let mut guard = reader.lock().await;
            if let Some(reader @ BatchReader { next_batch: None, .. }) = &mut *guard {
                tokio::select! {
                    biased;
                    _ = is_closed.wait_for(|is_closed| *is_closed) => *guard = None,
                    batch = reader.subscription.read_batch() => reader.next_batch = Some(batch?),
                }
            }
            Ok(guard)
        })?;
        // A handler that raised just after the return would discard the batch.
        py.check_signals()?;
        Ok(guard.as_mut().and_then(|reader| reader.next_batch.take()).map(|batch| {
            (Appended { start: batch.start.0, end: batch.end.0 }, PyBytes::new(py, &batch.records))
        }))
    }

    fn close(&self) -> PyResult<()> {
        self.is_closed.send_replace(true);
        // A call that holds the lock drops the reader itself.
        drop(self.state.get()?.0.try_lock().map(|mut reader| reader.take()));
        Ok(())
    }

    fn __enter__(subscription: PyRef<'_, Self>) -> PyRef<'_, Self> {
        subscription
    }

    #[pyo3(signature = (*exception_info))]
    fn __exit__(&self, exception_info: &Bound<'_, PyTuple>) -> PyResult<()> {
        let _ = exception_info;
        self.close()
    }
}

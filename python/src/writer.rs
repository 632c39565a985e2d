//! Appends.

use std::time::Duration;

use futures_util::future::{FutureExt, Shared};
use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use surgepage_client::{ClientError, Position};

use crate::batch::{Batch, convert_buffer};
use crate::error::convert_error;
use crate::runtime::{BlockingRuntime, ProcessLocal, convert_seconds};

#[pyclass(module = "surgepage", frozen)]
pub struct Writer {
    /// No lock guards it, because a signal handler may call a method while another one waits.
    state: ProcessLocal<(surgepage_client::Writer, BlockingRuntime)>,
    #[pyo3(get)]
    initial_log_end: u64,
}

impl Writer {
    pub fn new(writer: surgepage_client::Writer, runtime: BlockingRuntime) -> Self {
        let initial_log_end = writer.get_initial_log_end().0;
        Self { state: ProcessLocal::new((writer, runtime)), initial_log_end }
    }
}

#[pymethods]
impl Writer {
    #[pyo3(signature = (batch, *, expected_start = None))]
    fn append(
        &self,
        py: Python<'_>,
        batch: &Bound<'_, PyAny>,
        expected_start: Option<u64>,
    ) -> PyResult<Appended> {
        self.submit(py, batch, expected_start)?.wait(py, None)
    }

    #[pyo3(signature = (batch, *, expected_start = None))]
    fn submit(
        &self,
        py: Python<'_>,
        batch: &Bound<'_, PyAny>,
        expected_start: Option<u64>,
    ) -> PyResult<PendingAppend> {
        let bytes = match batch.cast::<Batch>() {
            Ok(batch) => batch.try_borrow()?.bytes.clone(),
            Err(_) => convert_buffer(batch)?.as_bytes().to_vec(),
        };
        let (writer, runtime) = self.state.get()?;
        let pending = runtime.wait_for(py, writer.submit(bytes, expected_start.map(Position)))?;
        Ok(PendingAppend { state: ProcessLocal::new((pending.shared(), runtime.clone())) })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let (writer, runtime) = self.state.get()?;
        runtime.wait_for(py, writer.close_by_reference())
    }

    fn __enter__(writer: PyRef<'_, Self>) -> PyRef<'_, Self> {
        writer
    }

    #[pyo3(signature = (*exception_info))]
    fn __exit__(&self, py: Python<'_>, exception_info: &Bound<'_, PyTuple>) -> PyResult<()> {
        let (writer, runtime) = self.state.get()?;
        let result = runtime.wait_for(py, writer.close_by_reference().map(Ok))?;
        match (result, exception_info.get_item(1)) {
            // The caller's handler for a refusal that leaves the block must still see that refusal.
            (Err(ClientError::Aborted { cause }), Ok(exception))
                if exception.to_string() == cause.to_string() =>
            {
                let note = "The writer's later batches were aborted.";
                exception.call_method1("add_note", (note,)).map(drop)
            }
            (result, _) => result.map_err(convert_error),
        }
    }
}

#[pyclass(module = "surgepage", frozen)]
pub struct PendingAppend {
    state: ProcessLocal<(Shared<surgepage_client::PendingAppend>, BlockingRuntime)>,
}

#[pymethods]
impl PendingAppend {
    #[pyo3(signature = (timeout = None))]
    fn wait(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Appended> {
        let timeout =
            timeout.map_or(Ok(Duration::MAX), |seconds| convert_seconds("timeout", seconds))?;
        let (pending, runtime) = self.state.get()?;
        let appended = runtime.wait_for(py, async {
            tokio::time::timeout(timeout, pending.clone()).await.ok().transpose()
        })?;
        let appended = appended.ok_or_else(|| {
            PyTimeoutError::new_err(format!("the batch is still in flight after {timeout:?}"))
        })?;
        Ok(Appended { start: appended.start.0, end: appended.end.0 })
    }
}

#[pyclass(module = "surgepage", frozen, get_all, eq, hash)]
#[derive(PartialEq, Eq, Hash)]
pub struct Appended {
    pub start: u64,
    pub end: u64,
}

#[pymethods]
impl Appended {
    fn __repr__(&self) -> String {
        format!("Appended(start={}, end={})", self.start, self.end)
    }
}

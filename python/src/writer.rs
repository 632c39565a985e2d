//! Appends.

use std::time::Duration;

use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use surgepage_client::{ClientError, Position, ServiceError};
use tokio::sync::{Mutex, OnceCell, RwLock};

use crate::batch::{Batch, convert_buffer};
use crate::runtime::{BlockingRuntime, ProcessLocal, convert_seconds};

#[pyclass(module = "surgepage", frozen)]
pub struct Writer {
    /// The Rust writer, until it is closed.
    state: ProcessLocal<(RwLock<Option<surgepage_client::Writer>>, BlockingRuntime)>,
    #[pyo3(get)]
    initial_log_end: u64,
}

impl Writer {
    pub fn new(writer: surgepage_client::Writer, runtime: BlockingRuntime) -> Self {
        let initial_log_end = writer.get_initial_log_end().0;
        Self { state: ProcessLocal::new((Some(writer).into(), runtime)), initial_log_end }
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
        let pending = runtime.wait_for(py, async {
            match &*writer.read().await {
                Some(writer) => writer.submit(bytes, expected_start.map(Position)).await,
                None => Err(ServiceError::Fenced { reason: "it is closed".to_owned() }.into()),
            }
        })?;
        Ok(PendingAppend {
            state: ProcessLocal::new((pending.into(), runtime.clone())),
            outcome: OnceCell::new(),
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let (writer, runtime) = self.state.get()?;
        runtime.wait_for(py, async {
            let Some(writer) = writer.write().await.take() else { return Ok(()) };
            writer.close().await
        })
    }

    fn __enter__(writer: PyRef<'_, Self>) -> PyRef<'_, Self> {
        writer
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(py)
    }
}

#[pyclass(module = "surgepage", frozen)]
pub struct PendingAppend {
    state: ProcessLocal<(Mutex<surgepage_client::PendingAppend>, BlockingRuntime)>,
    outcome: OnceCell<Result<surgepage_client::Appended, ClientError>>,
}

#[pymethods]
impl PendingAppend {
    #[pyo3(signature = (timeout = None))]
    fn wait(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Appended> {
        let timeout =
            timeout.map_or(Ok(Duration::MAX), |seconds| convert_seconds("timeout", seconds))?;
        let (pending, runtime) = self.state.get()?;
        let outcome = self.outcome.get_or_init(|| async { (&mut *pending.lock().await).await });
        let appended = runtime.wait_for(py, async {
            tokio::time::timeout(timeout, outcome).await.ok().cloned().transpose()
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

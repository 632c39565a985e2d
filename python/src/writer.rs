//! Appends.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, Shared};
use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple};
use pyo3::{IntoPyObjectExt, intern};
use surgepage_client::{AdmittedBy, AppendCondition, AppendOutcome, ClientError, Position};

use crate::batch::{Batch, convert_buffer, convert_page_ids};
use crate::error::{convert_error, create_error};
use crate::interpreter::{call_function, call_method};
use crate::runtime::{Call, Executor, ProcessLocal, convert_seconds};

#[pyclass(module = "surgepage", frozen)]
pub struct Writer {
    /// No lock guards it, because a signal handler may call a method while another one waits.
    state: ProcessLocal<(Arc<surgepage_client::Writer>, Executor)>,
    #[pyo3(get)]
    initial_log_end: u64,
}

impl Writer {
    pub fn new(writer: surgepage_client::Writer, executor: Executor) -> Self {
        let initial_log_end = writer.get_initial_log_end().0;
        Self { state: ProcessLocal::new((writer.into(), executor)), initial_log_end }
    }

    fn prepare_submission(
        &self,
        batch: &Bound<'_, PyAny>,
        expected_start: Option<u64>,
        unchanged_since: Option<u64>,
        page_lists: [Option<&Bound<'_, PyAny>>; 2],
    ) -> PyResult<impl Call<surgepage_client::PendingAppend> + use<>> {
        let (writer, executor) = self.state.get()?.clone();
        let bytes = match batch.cast::<Batch>() {
            Ok(batch) => batch.try_borrow()?.get_records(writer.get_client())?.to_vec(),
            Err(_) => convert_buffer(batch)?.as_bytes().to_vec(),
        };
        let [read_pages, unchecked_pages] =
            page_lists.map(|pages| pages.map_or(Ok(Vec::new()), convert_page_ids));
        let (read_pages, unchecked_pages) = (read_pages?, unchecked_pages?);
        if unchanged_since.is_none() && !(read_pages.is_empty() && unchecked_pages.is_empty()) {
            let reason = "read_pages and unchecked_pages need unchanged_since";
            return Err(create_error("InvalidRequestError", reason));
        }
        let condition = unchanged_since.map(|position| AppendCondition {
            unchanged_since: Position(position),
            read_pages,
            unchecked_pages,
        });
        let admitted_by =
            if executor.is_asyncio { AdmittedBy::AnyTask } else { AdmittedBy::BlockedThread };
        Ok(async move {
            writer.enqueue_batch(bytes, expected_start.map(Position), condition, admitted_by).await
        })
    }
}

#[pymethods]
impl Writer {
    #[pyo3(signature = (
        batch, *, expected_start = None, unchanged_since = None, read_pages = None,
        unchecked_pages = None
    ))]
    fn append(
        &self,
        batch: &Bound<'_, PyAny>,
        expected_start: Option<u64>,
        unchanged_since: Option<u64>,
        read_pages: Option<&Bound<'_, PyAny>>,
        unchecked_pages: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Py<PyAny>> {
        let page_lists = [read_pages, unchecked_pages];
        let submit = self.prepare_submission(batch, expected_start, unchanged_since, page_lists)?;
        let append = async { Ok(submit.await?.wait_for_outcome().await) };
        (self.state.get()?.1)
            .run_and_deliver(batch.py(), append, |py, outcome| receive_outcome(py, &outcome))
    }

    #[pyo3(signature = (
        batch, *, expected_start = None, unchanged_since = None, read_pages = None,
        unchecked_pages = None
    ))]
    fn submit(
        writer: Py<Self>,
        batch: &Bound<'_, PyAny>,
        expected_start: Option<u64>,
        unchanged_since: Option<u64>,
        read_pages: Option<&Bound<'_, PyAny>>,
        unchecked_pages: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Py<PyAny>> {
        let (this, page_lists) = (writer.get(), [read_pages, unchecked_pages]);
        let submit = this.prepare_submission(batch, expected_start, unchanged_since, page_lists)?;
        let owner = writer.clone_ref(batch.py());
        this.state.get()?.1.run_and_convert(batch.py(), submit, move |py, pending| {
            let executor = owner.get().state.get()?.1.clone();
            let outcome = pending.wait_for_outcome().map(Arc::new).boxed().shared();
            PendingAppend { state: ProcessLocal::new((outcome, executor)) }.into_py_any(py)
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (writer, executor) = self.state.get()?.clone();
        executor.run_command(py, async move { writer.close_by_reference().await })
    }

    fn __enter__(writer: PyRef<'_, Self>) -> PyRef<'_, Self> {
        writer
    }

    #[pyo3(signature = (*exception_info))]
    fn __exit__(&self, exception_info: &Bound<'_, PyTuple>) -> PyResult<Py<PyAny>> {
        let (writer, executor) = self.state.get()?.clone();
        let exception = exception_info.get_item(1).ok().map(Bound::unbind);
        let close = async move { Ok(writer.close_by_reference().await) };
        executor.run_and_convert(exception_info.py(), close, |py, result| {
            // The caller's handler for a refusal that leaves the block must still see that refusal.
            if let (Err(ClientError::Aborted { cause }), Some(exception)) = (&result, exception)
                && call_function(&py.get_type::<PyString>(), (&exception,))?.eq(cause.to_string())?
            {
                let note = ("The writer's later batches were aborted.",);
                return call_method(exception.bind(py), intern!(py, "add_note"), note)
                    .map(Bound::unbind);
            }
            result.map(|()| py.None()).map_err(convert_error)
        })
    }
}

fn receive_outcome(py: Python<'_>, outcome: &AppendOutcome) -> PyResult<Py<PyAny>> {
    Appended::from(outcome.receive_result().map_err(convert_error)?).into_py_any(py)
}

type SharedOutcome = Shared<BoxFuture<'static, Arc<AppendOutcome>>>;

#[pyclass(module = "surgepage", frozen)]
pub struct PendingAppend {
    state: ProcessLocal<(SharedOutcome, Executor)>,
}

#[pymethods]
impl PendingAppend {
    #[pyo3(signature = (timeout = None))]
    fn wait(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Py<PyAny>> {
        let timeout =
            timeout.map_or(Ok(Duration::MAX), |seconds| convert_seconds("timeout", seconds))?;
        let (pending, executor) = self.state.get()?.clone();
        let wait = async move { Ok(tokio::time::timeout(timeout, pending).await) };
        executor.run_and_deliver(py, wait, move |py, outcome| {
            let outcome = outcome.map_err(|_| {
                PyTimeoutError::new_err(format!("the batch is still in flight after {timeout:?}"))
            })?;
            receive_outcome(py, &outcome)
        })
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

impl From<surgepage_client::Appended> for Appended {
    fn from(appended: surgepage_client::Appended) -> Self {
        Self { start: appended.start.0, end: appended.end.0 }
    }
}

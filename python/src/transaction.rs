//! The steps of a transaction, which `_transaction.py` and `aio.py` call in a loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use surgepage_client::{Client, PageId, Transaction};
use tokio::sync::Mutex;

use crate::batch::{Batch, PageTuple, convert_page_ids};
use crate::error::convert_error;
use crate::runtime::{Executor, ProcessLocal};

type SharedRun = Arc<Mutex<surgepage_client::TransactionRun>>;

#[pyclass(frozen)]
pub struct TransactionRun(ProcessLocal<(SharedRun, Executor)>);

impl TransactionRun {
    pub fn new(client: &Client, executor: Executor) -> Self {
        let run = Mutex::new(surgepage_client::TransactionRun::new(client));
        Self(ProcessLocal::new((run.into(), executor)))
    }
}

#[pymethods]
impl TransactionRun {
    fn start_attempt(this: Py<Self>, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (run, executor) = this.get().0.get()?.clone();
        let start = async move { run.lock().await.start_attempt().await };
        executor.run_and_convert(py, start, |py, transaction| {
            Attempt { run: this, transaction, added_bytes: 0.into() }.into_py_any(py)
        })
    }
}

/// Each method takes the attempt's `batch`, to which Python only appends.
#[pyclass(frozen)]
pub struct Attempt {
    run: Py<TransactionRun>,
    transaction: Transaction,
    /// How much of the batch `transaction` has.
    added_bytes: AtomicUsize,
}

impl Attempt {
    fn add_new_records(&self, batch: &Bound<'_, Batch>) -> PyResult<&(SharedRun, Executor)> {
        let batch = batch.try_borrow()?;
        let bytes = batch.get_records(self.transaction.get_client())?;
        let start = self.added_bytes.swap(bytes.len(), Relaxed);
        self.transaction.add_records(&bytes[start..]).map_err(convert_error)?;
        self.run.get().0.get()
    }
}

#[pymethods]
impl Attempt {
    fn get_position(&self) -> u64 {
        self.transaction.get_position().0
    }

    fn get_page(&self, batch: &Bound<'_, Batch>, page_id: PageTuple) -> PyResult<Py<PyAny>> {
        let (transaction, page_id) = (self.transaction.clone(), PageId::new(page_id.0, page_id.1));
        let read = async move { transaction.get_page(page_id).await };
        self.add_new_records(batch)?.1.run_call(batch.py(), read)
    }

    fn get_pages(&self, batch: &Bound<'_, Batch>, ids: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        let (transaction, page_ids) = (self.transaction.clone(), convert_page_ids(ids)?);
        let read = async move { transaction.get_pages(&page_ids).await };
        self.add_new_records(batch)?.1.run_call(batch.py(), read)
    }

    fn finish(
        &self,
        batch: &Bound<'_, Batch>,
        unchecked_pages: &Bound<'_, PyAny>,
        should_commit: bool,
    ) -> PyResult<Py<PyAny>> {
        if should_commit {
            for page_id in convert_page_ids(unchecked_pages)? {
                self.transaction.add_unchecked_page(page_id).map_err(convert_error)?;
            }
            self.add_new_records(batch)?;
        }
        let (run, executor) = self.run.get().0.get()?.clone();
        executor.run_call(batch.py(), async move {
            Ok(run.lock().await.finish_attempt(should_commit).await?.map(|position| position.0))
        })
    }
}

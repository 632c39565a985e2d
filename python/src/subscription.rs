//! Following the log.

use std::sync::{Arc, Mutex, MutexGuard};

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use surgepage_client::{ClientError, PageChangeSubscription, PageChanges, SavedBatch};
use tokio::sync::watch;

use crate::batch::create_page_id;
use crate::runtime::{Executor, ProcessLocal};
use crate::writer::Appended;

pub enum Source {
    Batches(surgepage_client::Subscription),
    PageChanges(PageChangeSubscription),
}

enum Item {
    Batch(SavedBatch),
    PageChanges(PageChanges),
}

impl Source {
    async fn read_item(&mut self) -> Result<Item, ClientError> {
        match self {
            Self::Batches(source) => source.read_batch().await.map(Item::Batch),
            Self::PageChanges(source) => source.read_changes().await.map(Item::PageChanges),
        }
    }
}

#[pyclass(module = "surgepage", frozen, generic)]
pub struct Subscription(ProcessLocal<(Arc<Reader>, Executor)>);

/// Waiting and taking are separate steps, so an interrupted call loses no item.
struct Reader {
    /// It is present until the subscription is closed.
    source: tokio::sync::Mutex<Option<Source>>,
    next_item: Mutex<Option<Item>>,
    is_closed: watch::Sender<bool>,
}

impl Reader {
    fn lock_next_item(&self) -> MutexGuard<'_, Option<Item>> {
        self.next_item.lock().expect("no holder panics")
    }

    /// Returns `false` if the subscription is closed.
    async fn wait_for_item(self: Arc<Self>) -> Result<bool, ClientError> {
        let (mut source, mut is_closed) = (self.source.lock().await, self.is_closed.subscribe());
        if let Some(open_source) = source.as_mut().filter(|_| self.lock_next_item().is_none()) {
            tokio::select! {
                biased;
                _ = is_closed.wait_for(|is_closed| *is_closed) => *source = None,
                item = open_source.read_item() => *self.lock_next_item() = Some(item?),
            }
        }
        Ok(source.is_some())
    }
}

impl Subscription {
    pub fn new(source: Source, executor: Executor) -> Self {
        let (next_item, is_closed) = Default::default();
        let reader = Reader { source: Some(source).into(), next_item, is_closed };
        Self(ProcessLocal::new((reader.into(), executor)))
    }
}

#[pymethods]
impl Subscription {
    fn __iter__(subscription: PyRef<'_, Self>) -> PyRef<'_, Self> {
        subscription
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        while self._wait_for_item(py)?.is_truthy(py)? {
            // A handler that raised just after the return would discard the item.
            py.check_signals()?;
            if let Some(item) = self._take_item(py)? {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }

    fn _wait_for_item(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (reader, executor) = self.0.get()?;
        executor.run_call(py, reader.clone().wait_for_item())
    }

    /// Returns `None` if another caller has taken the item.
    fn _take_item(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let item = self.0.get()?.0.lock_next_item().take();
        item.map(|item| match item {
            Item::Batch(SavedBatch { start, end, records }) => {
                (Appended { start: start.0, end: end.0 }, records).into_py_any(py)
            }
            Item::PageChanges(changes) => convert_changes(py, changes),
        })
        .transpose()
    }

    fn close(&self) -> PyResult<()> {
        let reader = &self.0.get()?.0;
        reader.is_closed.send_replace(true);
        // A call that holds the lock drops the source itself.
        drop(reader.source.try_lock().map(|mut source| source.take()));
        Ok(())
    }

    fn __enter__(subscription: PyRef<'_, Self>) -> PyRef<'_, Self> {
        subscription
    }

    #[pyo3(signature = (*exception_info))]
    fn __exit__(&self, exception_info: &Bound<'_, PyAny>) -> PyResult<()> {
        let _ = exception_info;
        self.close()
    }
}

fn convert_changes(py: Python<'_>, changes: PageChanges) -> PyResult<Py<PyAny>> {
    let module = py.import("surgepage._types")?;
    let pages =
        changes.pages.iter().map(|(id, position)| Ok((create_page_id(py, *id)?, position.0)));
    let truncations = changes.truncations.iter().map(|(truncation, position)| {
        let fields = (truncation.first_file.0, truncation.last_file.0, truncation.block_count);
        Ok((module.call_method1("Truncation", fields)?, position.0))
    });
    let pages = pages.collect::<PyResult<Vec<_>>>()?;
    let truncations = truncations.collect::<PyResult<Vec<_>>>()?;
    let fields = (changes.start.0, changes.end.0, pages, truncations);
    Ok(module.call_method1("PageChanges", fields)?.unbind())
}

//! Following the log.

use std::sync::{Arc, Mutex, MutexGuard};

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use surgepage_client::{ClientError, PageChangeSubscription, PageChanges, SavedBatch};
use tokio::sync::watch;

use crate::interpreter::{
    NamedTupleClass, call_function, check_signals, get_package_item, suspend_collection,
};
use crate::runtime::{Executor, ProcessLocal};
use crate::writer::Appended;

pub enum Source {
    Batches(surgepage_client::Subscription),
    PageChanges(PageChangeSubscription),
}

enum Item {
    Batch(SavedBatch),
    PageChanges(PageChanges),
    Converted(Py<PyAny>),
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
        let (reader, executor) = self.0.get()?;
        let check_event_loop =
            || call_function(&get_package_item(py, "_helpers", "check_event_loop")?, ()).map(drop);
        while executor.wait_with_check(py, reader.clone().wait_for_item(), check_event_loop)? {
            if let Some(item) = self.take_item(py)? {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }

    fn _wait_for_item(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (reader, executor) = self.0.get()?;
        executor.run_call(py, reader.clone().wait_for_item())
    }

    /// Removes the next item, or returns `None` if another caller has. It is an attribute because
    /// Python runs signal handlers after a call, but not after it has read an attribute.
    #[getter(_taken_item)]
    fn take_item(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let reader = &self.0.get()?.0;
        if let Some(item) = &mut *reader.lock_next_item() {
            *item = Item::Converted(suspend_collection(py, || item.convert(py))?);
        }
        // A handler that raised just after the return would discard the item.
        check_signals(py)?;
        let item = reader.lock_next_item().take_if(|item| matches!(item, Item::Converted(_)));
        item.map(|item| item.convert(py)).transpose()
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

impl Item {
    /// It runs no bytecode, and so keeps the GIL.
    fn convert(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match self {
            Self::Batch(SavedBatch { start, end, records }) => {
                (Appended { start: start.0, end: end.0 }, &records[..]).into_py_any(py)
            }
            Self::PageChanges(changes) => convert_changes(py, changes),
            Self::Converted(object) => Ok(object.clone_ref(py)),
        }
    }
}

fn convert_changes(py: Python<'_>, changes: &PageChanges) -> PyResult<Py<PyAny>> {
    let page_class = NamedTupleClass::new(py, "PageId")?;
    let truncation_class = NamedTupleClass::new(py, "Truncation")?;
    let pages = (changes.pages.iter())
        .map(|(id, position)| Ok((page_class.create_tuple((id.file.0, id.block))?, position.0)));
    let truncations = changes.truncations.iter().map(|(truncation, position)| {
        let fields = (truncation.first_file.0, truncation.last_file.0, truncation.block_count);
        Ok((truncation_class.create_tuple(fields)?, position.0))
    });
    let pages = pages.collect::<PyResult<Vec<_>>>()?;
    let truncations = truncations.collect::<PyResult<Vec<_>>>()?;
    let fields = (changes.start.0, changes.end.0, pages, truncations);
    Ok(NamedTupleClass::new(py, "PageChanges")?.create_tuple(fields)?.unbind())
}

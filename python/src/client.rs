//! Reads, leases and status.

use std::path::PathBuf;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use surgepage_client::blocking::{BlockingClient, BoundClient};
use surgepage_client::{ClientError, ClusterConfig, FileId, LeaseId, PageId, Position};

use crate::batch::{PageTuple, convert_page_ids};
use crate::error::create_error;
use crate::interpreter::{call_function, get_package_item};
use crate::runtime::{Call, Executor, ProcessLocal, convert_seconds};
use crate::subscription::{Source, Subscription};
use crate::transaction::TransactionRun;
use crate::writer::Writer;

type RustClient = surgepage_client::Client;

#[pyclass(module = "surgepage", frozen)]
pub struct Client {
    clients: ProcessLocal<BlockingClient>,
    is_asyncio: bool,
    has_cache: bool,
}

impl Drop for Client {
    fn drop(&mut self) {
        self.clients.drop_detached();
    }
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (cluster, *, credential = None, timeout = 10.0, cache_size = 0))]
    fn new(
        py: Python<'_>,
        cluster: &Bound<'_, PyAny>,
        credential: Option<&str>,
        timeout: f64,
        cache_size: usize,
    ) -> PyResult<Self> {
        let this = Self::create(cluster, credential, timeout, cache_size, false)?;
        let inline = &this.clients.get()?.inline;
        this.bind_executor(inline).1.wait_for(py, async {
            inline.try_to_connect().await;
            Ok(())
        })?;
        Ok(this)
    }

    /// Creates a client whose calls return futures, for `surgepage.aio`.
    #[staticmethod]
    fn _create_for_asyncio(
        cluster: &Bound<'_, PyAny>,
        credential: Option<&str>,
        timeout: f64,
        cache_size: usize,
    ) -> PyResult<Self> {
        Self::create(cluster, credential, timeout, cache_size, true)
    }

    #[pyo3(signature = (page_id, position = None))]
    fn get_page(
        &self,
        py: Python<'_>,
        page_id: PageTuple,
        position: Option<u64>,
    ) -> PyResult<Py<PyAny>> {
        let (page_id, (client, executor)) = (PageId::new(page_id.0, page_id.1), self.get_reader()?);
        self.run_read(py, &executor, async move {
            read_at(&client, position, |position| client.get_page(page_id, position)).await
        })
    }

    #[pyo3(signature = (page_ids, position = None))]
    fn get_pages(&self, page_ids: &Bound<'_, PyAny>, position: Option<u64>) -> PyResult<Py<PyAny>> {
        let (ids, (client, executor)) = (convert_page_ids(page_ids)?, self.get_reader()?);
        self.run_read(page_ids.py(), &executor, async move {
            read_at(&client, position, |position| client.get_pages(&ids, position)).await
        })
    }

    #[pyo3(signature = (page_ids, position = None))]
    fn get_page_versions(
        &self,
        page_ids: &Bound<'_, PyAny>,
        position: Option<u64>,
    ) -> PyResult<Py<PyAny>> {
        let (ids, (client, executor)) = (convert_page_ids(page_ids)?, self.get_reader()?);
        self.run_read(page_ids.py(), &executor, async move {
            let read = |position| client.get_page_versions(&ids, position);
            let versions = read_at(&client, position, read).await?.into_iter();
            Ok(Vec::from_iter(versions.map(|version| (version.page, version.last_change.0))))
        })
    }

    #[pyo3(signature = (file, position = None))]
    fn get_file_size(
        &self,
        py: Python<'_>,
        file: u128,
        position: Option<u64>,
    ) -> PyResult<Py<PyAny>> {
        let (client, executor) = self.get_reader()?;
        executor.run_read(py, async move {
            read_at(&client, position, |position| client.get_file_size(FileId(file), position))
                .await
        })
    }

    fn get_saved_position(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (client, executor) = self.get_reader()?;
        executor.run_read(py, async move { Ok(client.get_saved_position().await?.0) })
    }

    fn accept_epoch(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (client, executor) = self.get_reader()?;
        executor.run_command(py, async move { client.accept_epoch().await })
    }

    fn get_status(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (client, executor) = self.get_reader()?;
        let call = async move { Ok(serde_json::json!(client.get_cluster_status().await)) };
        executor.run_and_convert(py, call, convert_json)
    }

    fn get_cache_statistics(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        convert_json(py, serde_json::json!(self.get_reader()?.0.get_cache_statistics()))
    }

    #[pyo3(signature = (*, exclusive = false))]
    fn open_writer(this: Py<Self>, py: Python<'_>, exclusive: bool) -> PyResult<Py<PyAny>> {
        let (client, executor) = this.get().get_background_client()?;
        let open = async move {
            if exclusive {
                client.open_exclusive_writer().await
            } else {
                client.open_writer().await
            }
        };
        executor.run_and_convert(py, open, move |py, writer| {
            Writer::new(writer, this.get().get_background_client()?.1).into_py_any(py)
        })
    }

    fn run_transaction<'py>(
        this: &Bound<'py, Self>,
        function: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let run_attempts = get_package_item(this.py(), "_transaction", "run_attempts")?;
        call_function(&run_attempts, (this.get()._begin_transaction()?, function))
    }

    fn _begin_transaction(&self) -> PyResult<TransactionRun> {
        self.get_reader().map(|(client, executor)| TransactionRun::new(&client, executor))
    }

    fn close(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (client, executor) = self.get_reader()?;
        executor.run_command(py, async move { client.close_transaction_writer().await })
    }

    fn __enter__(client: PyRef<'_, Self>) -> PyRef<'_, Self> {
        client
    }

    #[pyo3(signature = (*exception_info))]
    fn __exit__(&self, exception_info: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        self.close(exception_info.py())
    }

    fn acquire_lease(&self, py: Python<'_>, position: u64, duration: f64) -> PyResult<Py<PyAny>> {
        let duration = convert_seconds("duration", duration)?;
        // This runtime releases the lease of an interrupted call without waiting for another call.
        let (client, executor) = self.get_background_client()?;
        let call = async move { client.acquire_guarded_lease(Position(position), duration).await };
        executor.run_and_deliver(py, call, |py, lease| lease.into_id().0.into_py_any(py))
    }

    fn renew_lease(
        &self,
        py: Python<'_>,
        lease: u64,
        position: u64,
        duration: f64,
    ) -> PyResult<Py<PyAny>> {
        let duration = convert_seconds("duration", duration)?;
        let (client, executor) = self.get_reader()?;
        executor.run_call(py, async move {
            Ok(client.renew_lease(LeaseId(lease), Position(position), duration).await?.0)
        })
    }

    fn release_lease(&self, py: Python<'_>, lease: u64) -> PyResult<Py<PyAny>> {
        let (client, executor) = self.get_reader()?;
        executor.run_command(py, async move { client.release_lease(LeaseId(lease)).await })
    }

    fn subscribe(&self, start: u64) -> PyResult<Subscription> {
        let (client, executor) = self.get_reader()?;
        Ok(Subscription::new(Source::Batches(client.subscribe(Position(start))), executor))
    }

    fn subscribe_page_changes(&self, start: u64) -> PyResult<Subscription> {
        // It forwards the changes to other clients, also between calls.
        let (client, executor) = self.get_background_client()?;
        let _runtime_guard = executor.runtime.enter();
        let source = Source::PageChanges(client.subscribe_page_changes(Position(start)));
        Ok(Subscription::new(source, executor.clone()))
    }
}

impl Client {
    fn create(
        cluster: &Bound<'_, PyAny>,
        credential: Option<&str>,
        timeout: f64,
        cache_size: usize,
        is_asyncio: bool,
    ) -> PyResult<Self> {
        let convert_path = get_package_item(cluster.py(), "_helpers", "convert_path")?;
        let cluster: PathBuf = call_function(&convert_path, (cluster,))?.extract()?;
        let mut config =
            ClusterConfig::load(&cluster).map_err(|error| create_error("ConfigError", error))?;
        if let Some(name) = credential {
            config.select_credential(name);
        }
        let clients =
            BlockingClient::new(&config, convert_seconds("timeout", timeout)?, cache_size)
                .map_err(|error| create_error("ConfigError", error))?;
        Ok(Self { clients: ProcessLocal::new(clients), is_asyncio, has_cache: cache_size > 0 })
    }

    fn bind_executor(&self, bound: &BoundClient) -> (RustClient, Executor) {
        let executor = Executor { runtime: bound.runtime.clone(), is_asyncio: self.is_asyncio };
        (bound.client.clone(), executor)
    }

    fn get_reader(&self) -> PyResult<(RustClient, Executor)> {
        let BlockingClient { inline, threaded } = self.clients.get()?;
        Ok(self.bind_executor(if self.is_asyncio { threaded } else { inline }))
    }

    fn get_background_client(&self) -> PyResult<(RustClient, Executor)> {
        Ok(self.bind_executor(&self.clients.get()?.threaded))
    }

    /// A hit in the cache needs no other thread.
    fn run_read<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        &self,
        py: Python<'_>,
        executor: &Executor,
        read: impl Call<T>,
    ) -> PyResult<Py<PyAny>> {
        if self.has_cache { executor.run_call(py, read) } else { executor.run_read(py, read) }
    }
}

/// Runs `read` at `position`, or without one at the end of the saved log.
async fn read_at<T, Read: Future<Output = Result<T, ClientError>>>(
    client: &RustClient,
    position: Option<u64>,
    read: impl Fn(Position) -> Read,
) -> Result<T, ClientError> {
    match position {
        Some(position) => read(Position(position)).await,
        None => Box::pin(client.read_at_saved_position(read)).await,
    }
}

fn convert_json(py: Python<'_>, value: serde_json::Value) -> PyResult<Py<PyAny>> {
    let parse_json = get_package_item(py, "_helpers", "parse_json")?;
    Ok(call_function(&parse_json, (value.to_string(),))?.unbind())
}

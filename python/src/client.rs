//! Reads, leases and status.

use std::path::PathBuf;
use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use surgepage_client::{ClientError, ClusterConfig, FileId, LeaseId, PageId, Position};

use crate::batch::PageTuple;
use crate::error::create_error;
use crate::runtime::{BlockingRuntime, ProcessLocal, convert_seconds};
use crate::subscription::Subscription;
use crate::writer::Writer;

/// How long the constructor tries to connect.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A Rust client and the runtime of its connections.
type Connections = (surgepage_client::Client, BlockingRuntime);

#[pyclass(module = "surgepage", frozen)]
pub struct Client {
    for_reads: ProcessLocal<Connections>,
    /// Its thread also follows the log's epoch and the replicas' addresses between calls.
    for_writers: ProcessLocal<Connections>,
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (cluster, *, credential = None, timeout = 10.0))]
    fn new(
        py: Python<'_>,
        cluster: PathBuf,
        credential: Option<&str>,
        timeout: f64,
    ) -> PyResult<Self> {
        let mut config =
            ClusterConfig::load(&cluster).map_err(|error| create_error("ConfigError", error))?;
        if let Some(name) = credential {
            config.select_credential(name);
        }
        let timeout = convert_seconds("timeout", timeout)?;
        let client = surgepage_client::Client::new(&config)
            .map_err(|error| create_error("ConfigError", error))?
            .with_timeout(timeout);
        let (inline_runtime, threaded_runtime) =
            (BlockingRuntime::create_inline()?, BlockingRuntime::create_threaded()?);
        let sibling = client.create_sibling();
        let poller = sibling.clone();
        threaded_runtime.spawn_task(async move { poller.discover_replicas().await });
        // The first call reports why a cluster cannot be used.
        inline_runtime.wait_for(py, async {
            let _ = client.with_timeout(timeout.min(CONNECT_TIMEOUT)).open_connections().await;
            Ok(())
        })?;
        Ok(Self {
            for_reads: ProcessLocal::new((client, inline_runtime)),
            for_writers: ProcessLocal::new((sibling, threaded_runtime)),
        })
    }

    #[pyo3(signature = (page_id, position = None))]
    fn get_page<'py>(
        &self,
        py: Python<'py>,
        page_id: PageTuple,
        position: Option<u64>,
    ) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let page_id = PageId::new(page_id.0, page_id.1);
        let page =
            self.run_read(py, position, |client, position| client.get_page(page_id, position))?;
        Ok(page.map(|page| PyBytes::new(py, &page)))
    }

    #[pyo3(signature = (page_ids, position = None))]
    fn get_pages<'py>(
        &self,
        page_ids: &Bound<'py, PyAny>,
        position: Option<u64>,
    ) -> PyResult<Vec<Option<Bound<'py, PyBytes>>>> {
        let py = page_ids.py();
        let page_ids = page_ids
            .try_iter()?
            .map(|item| item?.extract().map(|(file, block): PageTuple| PageId::new(file, block)));
        let page_ids: Vec<PageId> = page_ids.collect::<PyResult<_>>()?;
        let pages =
            self.run_read(py, position, |client, position| client.get_pages(&page_ids, position))?;
        Ok(pages.into_iter().map(|page| page.map(|page| PyBytes::new(py, &page))).collect())
    }

    #[pyo3(signature = (file, position = None))]
    fn get_file_size(&self, py: Python<'_>, file: u128, position: Option<u64>) -> PyResult<u64> {
        self.run_read(py, position, |client, position| client.get_file_size(FileId(file), position))
    }

    fn get_saved_position(&self, py: Python<'_>) -> PyResult<u64> {
        Ok(self.run_call(py, |client| client.get_saved_position())?.0)
    }

    fn accept_epoch(&self, py: Python<'_>) -> PyResult<()> {
        self.run_call(py, |client| client.accept_epoch())
    }

    fn get_status<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let status = self.run_call(py, |client| async { Ok(client.get_cluster_status().await) })?;
        py.import("json")?.call_method1("loads", (serde_json::json!(status).to_string(),))
    }

    #[pyo3(signature = (*, exclusive = false))]
    fn open_writer(&self, py: Python<'_>, exclusive: bool) -> PyResult<Writer> {
        let (client, runtime) = self.for_writers.get()?;
        let writer = match exclusive {
            true => runtime.wait_for(py, client.open_exclusive_writer())?,
            false => runtime.wait_for(py, client.open_writer())?,
        };
        Ok(Writer::new(writer, runtime.clone()))
    }

    fn acquire_lease(&self, py: Python<'_>, position: u64, duration: f64) -> PyResult<u64> {
        let duration = convert_seconds("duration", duration)?;
        // This runtime releases the lease of an interrupted call without waiting for another call.
        let (client, runtime) = self.for_writers.get()?;
        Ok(runtime.wait_for(py, client.acquire_lease(Position(position), duration))?.0)
    }

    fn renew_lease(
        &self,
        py: Python<'_>,
        lease: u64,
        position: u64,
        duration: f64,
    ) -> PyResult<u64> {
        let duration = convert_seconds("duration", duration)?;
        Ok(self
            .run_call(py, |client| {
                client.renew_lease(LeaseId(lease), Position(position), duration)
            })?
            .0)
    }

    fn release_lease(&self, py: Python<'_>, lease: u64) -> PyResult<()> {
        self.run_call(py, |client| client.release_lease(LeaseId(lease)))
    }

    fn subscribe(&self, start: u64) -> PyResult<Subscription> {
        let (client, runtime) = self.for_reads.get()?;
        Ok(Subscription::new(client.subscribe(Position(start)), runtime.clone()))
    }
}

impl Client {
    fn run_call<'a, T: Send, Call: Future<Output = Result<T, ClientError>> + Send>(
        &'a self,
        py: Python<'_>,
        start_call: impl FnOnce(&'a surgepage_client::Client) -> Call,
    ) -> PyResult<T> {
        let (client, runtime) = self.for_reads.get()?;
        runtime.wait_for(py, start_call(client))
    }

    /// Runs `read` at `position`, or without one at the end of the saved log.
    fn run_read<'a, T: Send, Call: Future<Output = Result<T, ClientError>> + Send>(
        &'a self,
        py: Python<'_>,
        position: Option<u64>,
        read: impl Fn(&'a surgepage_client::Client, Position) -> Call + Send,
    ) -> PyResult<T> {
        match position {
            Some(position) => self.run_call(py, |client| read(client, Position(position))),
            None => self.run_call(py, |client| {
                client.read_at_saved_position(move |position| read(client, position))
            }),
        }
    }
}

//! Building native records, and reading slotted pages.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView};
use surgepage_client::native::{Operation, encode_record, slotted};
use surgepage_client::{Client, PAGE_SIZE, PageId};

use crate::error::{convert_error, create_error};
use crate::interpreter::{call_function, list_items};

pub type PageTuple = (u128, u32);
type BatchRef<'py> = PyRefMut<'py, Batch>;

#[pyclass(module = "surgepage", subclass)]
pub struct Batch {
    bytes: Vec<u8>,
    has_native_operations: bool,
}

impl Batch {
    /// Returns the records, unless the cluster of `client` would misread them.
    pub fn get_records(&self, client: &Client) -> PyResult<&[u8]> {
        if self.has_native_operations {
            client.check_native_format().map_err(convert_error)?;
        }
        Ok(&self.bytes)
    }
}

#[pymethods]
impl Batch {
    #[new]
    fn new() -> Self {
        Self { bytes: Vec::new(), has_native_operations: false }
    }

    fn write<'py>(
        batch: PyRefMut<'py, Self>,
        page_id: PageTuple,
        offset: u16,
        data: &Bound<'_, PyAny>,
    ) -> PyResult<BatchRef<'py>> {
        push_record(
            batch,
            page_id,
            Operation::Write { offset, data: convert_buffer(data)?.as_bytes() },
        )
    }

    fn write_image<'py>(
        batch: PyRefMut<'py, Self>,
        page_id: PageTuple,
        image: &Bound<'_, PyAny>,
    ) -> PyResult<BatchRef<'py>> {
        push_record(
            batch,
            page_id,
            Operation::Image(check_page_size(convert_buffer(image)?.as_bytes())?),
        )
    }

    #[pyo3(signature = (page_id, key, value, *, split = false))]
    fn insert<'py>(
        batch: PyRefMut<'py, Self>,
        page_id: PageTuple,
        key: u64,
        value: &Bound<'_, PyAny>,
        split: bool,
    ) -> PyResult<BatchRef<'py>> {
        let bytes = convert_buffer(value)?;
        let value = bytes.as_bytes();
        let operation = if split {
            Operation::InsertOrSplit { key, value }
        } else {
            Operation::Insert { key, value }
        };
        push_record(batch, page_id, operation)
    }

    fn delete(batch: PyRefMut<'_, Self>, page_id: PageTuple, key: u64) -> PyResult<BatchRef<'_>> {
        push_record(batch, page_id, Operation::Delete { key })
    }

    fn truncate(batch: PyRefMut<'_, Self>, file: u128, block_count: u32) -> PyResult<BatchRef<'_>> {
        push_record(batch, (file, block_count), Operation::Truncate)
    }

    fn add_records<'py>(
        mut batch: PyRefMut<'py, Self>,
        records: &Bound<'_, PyAny>,
    ) -> PyResult<BatchRef<'py>> {
        batch.bytes.extend_from_slice(convert_buffer(records)?.as_bytes());
        Ok(batch)
    }

    fn __len__(&self) -> usize {
        self.bytes.len()
    }

    fn __bytes__(&self) -> &[u8] {
        &self.bytes
    }
}

fn push_record<'py>(
    mut batch: BatchRef<'py>,
    (file, block): PageTuple,
    operation: Operation<'_>,
) -> PyResult<BatchRef<'py>> {
    encode_record(&mut batch.bytes, PageId::new(file, block), operation)
        .map_err(|error| create_error("InvalidRequestError", error.reason))?;
    batch.has_native_operations = true;
    Ok(batch)
}

pub fn convert_page_ids(page_ids: &Bound<'_, PyAny>) -> PyResult<Vec<PageId>> {
    let convert_item = |(file, block): PageTuple| PageId::new(file, block);
    list_items(page_ids)?.iter().map(|item| item.extract().map(convert_item)).collect()
}

/// Returns the memory of any bytes-like `object`. PyO3's own conversion would instead take one byte
/// for each item of an array of wider integers.
pub fn convert_buffer<'py>(object: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    match object.cast::<PyBytes>() {
        Ok(bytes) => Ok(bytes.clone()),
        Err(_) => {
            let view = call_function(&object.py().get_type::<PyMemoryView>(), (object,))?;
            Ok(view.call_method0("tobytes")?.cast_into()?)
        }
    }
}

fn check_page_size(bytes: &[u8]) -> PyResult<&[u8; PAGE_SIZE]> {
    bytes.try_into().map_err(|_| {
        create_error(
            "InvalidRequestError",
            format!("the page has {} bytes instead of {PAGE_SIZE}", bytes.len()),
        )
    })
}

#[pyfunction]
pub fn list_entries(page: &Bound<'_, PyAny>) -> PyResult<Vec<(u64, Vec<u8>)>> {
    Ok(slotted::list_entries(check_page_size(convert_buffer(page)?.as_bytes())?)
        .map(|(key, value)| (key, value.to_vec()))
        .collect())
}

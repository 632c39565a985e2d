//! Building native records, and reading slotted pages.

use std::borrow::Cow;

use pyo3::prelude::*;
use surgepage_client::native::{Operation, encode_record, slotted};
use surgepage_client::{PAGE_SIZE, PageId};

use crate::error::create_error;

pub type PageTuple = (u128, u32);
type BatchRef<'py> = PyRefMut<'py, Batch>;

#[pyclass(module = "surgepage")]
pub struct Batch {
    pub bytes: Vec<u8>,
}

#[pymethods]
impl Batch {
    #[new]
    fn new() -> Self {
        Self { bytes: Vec::new() }
    }

    fn write<'py>(
        batch: PyRefMut<'py, Self>,
        page_id: PageTuple,
        offset: u16,
        data: Cow<'_, [u8]>,
    ) -> PyResult<BatchRef<'py>> {
        push_record(batch, page_id, Operation::Write { offset, data: &data })
    }

    fn write_image<'py>(
        batch: PyRefMut<'py, Self>,
        page_id: PageTuple,
        image: Cow<'_, [u8]>,
    ) -> PyResult<BatchRef<'py>> {
        push_record(batch, page_id, Operation::Image(check_page_size(&image)?))
    }

    #[pyo3(signature = (page_id, key, value, *, split = false))]
    fn insert<'py>(
        batch: PyRefMut<'py, Self>,
        page_id: PageTuple,
        key: u64,
        value: Cow<'_, [u8]>,
        split: bool,
    ) -> PyResult<BatchRef<'py>> {
        let value = &*value;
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
    Ok(batch)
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
pub fn list_entries(page: Cow<'_, [u8]>) -> PyResult<Vec<(u64, Vec<u8>)>> {
    Ok(slotted::list_entries(check_page_size(&page)?)
        .map(|(key, value)| (key, value.to_vec()))
        .collect())
}

//! Building batches.

use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, PageId};

use crate::error::{Error, Status, report_local_status, require_argument};
use crate::types::{Array, CFileId, CPageId, PageBuffer};

#[derive(Default)]
pub struct Batch {
    records: Vec<u8>,
    has_native_operations: bool,
}

impl Batch {
    /// Returns the records, unless the cluster of `client` would misread them.
    pub fn get_records(&self, client: &Client) -> Result<&[u8], Error> {
        if self.has_native_operations {
            client.check_native_format()?;
        }
        Ok(&self.records)
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.has_native_operations = false;
    }
}

fn add_record(
    batch: Option<&mut Batch>,
    page_id: PageId,
    operation: Operation,
) -> Result<(), Error> {
    let batch = require_argument("batch", batch)?;
    encode_record(&mut batch.records, page_id, operation)
        .map_err(|error| Error::invalid(error.reason))?;
    batch.has_native_operations = true;
    Ok(())
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_create_batch() -> Box<Batch> {
    Box::default()
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_clear_batch(batch: Option<&mut Batch>) {
    batch.into_iter().for_each(Batch::clear);
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_free_batch(_batch: Option<Box<Batch>>) {}

#[unsafe(no_mangle)]
extern "C" fn surgepage_batch_write(
    batch: Option<&mut Batch>,
    page_id: CPageId,
    offset: usize,
    data: Array<u8>,
    size: usize,
) -> Status {
    report_local_status(|| {
        let offset = u16::try_from(offset)
            .map_err(|_| Error::invalid(format!("offset {offset} is past the end of a page")))?;
        add_record(
            batch,
            page_id.into(),
            Operation::Write { offset, data: data.get_items("data", size)? },
        )
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_batch_write_image(
    batch: Option<&mut Batch>,
    page_id: CPageId,
    page: Option<&PageBuffer>,
) -> Status {
    report_local_status(|| {
        add_record(batch, page_id.into(), Operation::Image(require_argument("page", page)?))
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_batch_insert(
    batch: Option<&mut Batch>,
    page_id: CPageId,
    key: u64,
    value: Array<u8>,
    size: usize,
    split: bool,
) -> Status {
    report_local_status(|| {
        let value = value.get_items("value", size)?;
        let operation = match split {
            true => Operation::InsertOrSplit { key, value },
            false => Operation::Insert { key, value },
        };
        add_record(batch, page_id.into(), operation)
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_batch_delete(
    batch: Option<&mut Batch>,
    page_id: CPageId,
    key: u64,
) -> Status {
    report_local_status(|| add_record(batch, page_id.into(), Operation::Delete { key }))
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_batch_truncate(
    batch: Option<&mut Batch>,
    file: CFileId,
    block_count: u32,
) -> Status {
    let first_page = PageId { file: file.into(), block: block_count };
    report_local_status(|| add_record(batch, first_page, Operation::Truncate))
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_batch_add_records(
    batch: Option<&mut Batch>,
    records: Array<u8>,
    size: usize,
) -> Status {
    report_local_status(|| {
        require_argument("batch", batch)?
            .records
            .extend_from_slice(records.get_items("records", size)?);
        Ok(())
    })
}

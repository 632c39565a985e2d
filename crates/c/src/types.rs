//! The ids, arrays and timeouts of arguments.

use std::mem::MaybeUninit;
use std::time::Duration;

use surgepage_client::{Bytes, ClientError, FileId, PAGE_SIZE, PageId};
use tokio::runtime::Runtime;

use crate::error::{Error, TIMEOUT, require_argument};

/// A pointer to an output.
pub type Output<'a, T> = Option<&'a mut MaybeUninit<T>>;

pub type PageBuffer = [u8; PAGE_SIZE];

pub fn write_optional_output<T>(output: Output<T>, value: T) {
    if let Some(output) = output {
        output.write(value);
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct CFileId {
    low: u64,
    high: u64,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct CPageId {
    file: CFileId,
    block: u32,
}

impl From<CFileId> for FileId {
    fn from(CFileId { low, high }: CFileId) -> Self {
        Self(u128::from(high) << 64 | u128::from(low))
    }
}

impl From<FileId> for CFileId {
    fn from(FileId(file): FileId) -> Self {
        Self { low: file as u64, high: (file >> 64) as u64 }
    }
}

impl From<CPageId> for PageId {
    fn from(CPageId { file, block }: CPageId) -> Self {
        Self { file: file.into(), block }
    }
}

impl From<PageId> for CPageId {
    fn from(PageId { file, block }: PageId) -> Self {
        Self { file: file.into(), block }
    }
}

/// A pointer to an array. Only C creates one, and passes its length beside it.
#[repr(transparent)]
pub struct Array<T>(*mut T);

impl<T> Array<T> {
    fn check_pointer(&self, name: &str, length: usize) -> Result<*mut T, Error> {
        match length {
            0 => Ok(std::ptr::dangling_mut()),
            _ => require_argument(name, Some(self.0).filter(|pointer| !pointer.is_null())),
        }
    }

    pub fn get_items(&self, name: &str, length: usize) -> Result<&[T], Error> {
        // SAFETY: the header requires `length` readable items.
        Ok(unsafe { std::slice::from_raw_parts(self.check_pointer(name, length)?, length) })
    }

    pub fn get_outputs(
        &mut self,
        name: &str,
        length: usize,
    ) -> Result<&mut [MaybeUninit<T>], Error> {
        let pointer = self.check_pointer(name, length)?.cast();
        // SAFETY: the header requires room for `length` items.
        Ok(unsafe { std::slice::from_raw_parts_mut(pointer, length) })
    }

    /// Fills the array, unless it is NULL.
    pub fn write_optional_outputs(&mut self, values: impl ExactSizeIterator<Item = T>) {
        let outputs = self.get_outputs("", values.len()).unwrap_or_default();
        outputs.iter_mut().zip(values).for_each(|(output, value)| _ = output.write(value));
    }
}

impl Array<CPageId> {
    pub fn convert_page_ids(&self, name: &str, length: usize) -> Result<Vec<PageId>, Error> {
        Ok(self.get_items(name, length)?.iter().map(|page_id| (*page_id).into()).collect())
    }
}

/// Copies `page`, or zeros if it is absent.
pub fn copy_page(page: &Option<Bytes>, output: &mut MaybeUninit<PageBuffer>) {
    let page = page.as_ref().and_then(|page| page.first_chunk());
    output.write(*page.unwrap_or(&[0; PAGE_SIZE]));
}

/// Waits for the cancel-safe `future`.
pub fn wait_with_timeout<T>(
    runtime: &Runtime,
    timeout_ms: u32,
    future: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, Error> {
    let timeout = match timeout_ms {
        u32::MAX => return Ok(runtime.block_on(future)?),
        _ => Duration::from_millis(timeout_ms.into()),
    };
    match runtime.block_on(async { tokio::time::timeout(timeout, future).await }) {
        Ok(result) => Ok(result?),
        Err(_) => Err(Error::new(TIMEOUT, format!("timeout_ms {timeout_ms} has passed"))),
    }
}

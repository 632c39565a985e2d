//! Reads and changes shared buffers of permanent relations, without a database connection.

use std::ffi::c_int;
use std::ptr::null_mut;

use crate::postgres::{self, BufferTag, INIT_FORK, Locator, Opaque};
use crate::retention::Page;

unsafe extern "C" {
    static mut BufferBlocks: *mut Page;
    static mut CritSectionCount: u32;

    fn LockBuffer(buffer: c_int, mode: c_int);
    fn MarkBufferDirty(buffer: c_int);
    fn ReadBufferWithoutRelcache(
        locator: Locator,
        fork: c_int,
        block: u32,
        mode: c_int,
        strategy: Opaque,
        is_permanent: bool,
    ) -> c_int;
    fn FlushOneBuffer(buffer: c_int);
    fn UnlockReleaseBuffer(buffer: c_int);
    fn log_newpage_buffer(buffer: c_int, is_standard: bool) -> u64;
}

/// Returns 0 if the fork does not exist, or belongs to an unlogged or temporary relation.
pub fn count_permanent_blocks(locator: Locator, fork: c_int) -> u32 {
    const INVALID_PROC_NUMBER: c_int = -1;
    // SAFETY: the handle is used at once.
    unsafe {
        let relation = postgres::smgropen(locator, INVALID_PROC_NUMBER);
        let is_permanent =
            postgres::smgrexists(relation, fork) && !postgres::smgrexists(relation, INIT_FORK);
        if is_permanent { postgres::smgrnblocks(relation, fork) } else { 0 }
    }
}

/// A shared buffer that this process has pinned and locked exclusively. An error releases it.
pub struct LockedBuffer(c_int);

impl LockedBuffer {
    /// The page must exist, and nothing may drop or truncate its relation meanwhile.
    pub fn read(BufferTag { locator, fork, block }: BufferTag) -> Self {
        const RBM_NORMAL: c_int = 0;
        const BUFFER_LOCK_EXCLUSIVE: c_int = 2;
        // SAFETY: the first call pins the buffer.
        unsafe {
            let buffer =
                ReadBufferWithoutRelcache(locator, fork, block, RBM_NORMAL, null_mut(), true);
            LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
            Self(buffer)
        }
    }

    /// # Safety
    /// This process must have pinned the shared `buffer` and locked it exclusively.
    pub unsafe fn from_number(buffer: c_int) -> Self {
        Self(buffer)
    }

    /// Calls `change_page`, and logs an image of the page if that returns `true`.
    pub fn log_change(&mut self, change_page: impl FnOnce(&mut Page) -> bool) {
        // SAFETY: these are PostgreSQL's steps for a logged change of a shared buffer.
        unsafe {
            CritSectionCount += 1;
            if change_page(self.get_page()) {
                MarkBufferDirty(self.0);
                log_newpage_buffer(self.0, false);
            }
            CritSectionCount -= 1;
        }
    }

    /// Writes the page to its file, without WAL.
    pub fn write_page(&mut self) {
        // SAFETY: the buffer is pinned and locked.
        unsafe {
            MarkBufferDirty(self.0);
            FlushOneBuffer(self.0);
        }
    }

    pub fn get_page(&mut self) -> &mut Page {
        // SAFETY: the exclusive lock keeps other processes from changing the page.
        unsafe { &mut *BufferBlocks.add(self.0 as usize - 1) }
    }

    pub fn release(self) {
        // SAFETY: the buffer is pinned and locked.
        unsafe { UnlockReleaseBuffer(self.0) }
    }
}

/// Returns a copy of the page `tag`, under the conditions of [`LockedBuffer::read`].
pub fn copy_page(tag: BufferTag) -> Page {
    let mut buffer = LockedBuffer::read(tag);
    let page = *buffer.get_page();
    buffer.release();
    page
}

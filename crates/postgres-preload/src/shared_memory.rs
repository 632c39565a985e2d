//! Memory that the agent and PostgreSQL's processes share through a file.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};

unsafe extern "C" {
    fn mmap(
        address: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
    fn munmap(address: *mut c_void, length: usize) -> c_int;
}

/// A writable mapping of a whole file. It starts at a page boundary.
pub struct SharedMemory {
    address: *mut c_void,
    length: usize,
}

// SAFETY: the type only hands out a raw pointer.
unsafe impl Send for SharedMemory {}
// SAFETY: as above.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// Extends `file` to `length` bytes with zeros, and maps it.
    pub fn map(file: &File, length: usize) -> io::Result<Self> {
        const PROT_READ_AND_WRITE: c_int = 3;
        const MAP_SHARED: c_int = 1;
        file.set_len(length as u64)?;
        // SAFETY: the kernel chooses an unused address.
        let address = unsafe {
            mmap(std::ptr::null_mut(), length, PROT_READ_AND_WRITE, MAP_SHARED, file.as_raw_fd(), 0)
        };
        if address.addr() == usize::MAX {
            return Err(io::Error::last_os_error());
        }
        Ok(Self { address, length })
    }

    /// Returns the address of the first byte.
    pub fn get_address(&self) -> *mut c_void {
        self.address
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and no reference into it outlives `self`.
        unsafe { munmap(self.address, self.length) };
    }
}

/// Returns the descriptors of `files`, separated by spaces.
pub fn describe_files(files: &[File]) -> String {
    Vec::from_iter(files.iter().map(|file| file.as_raw_fd().to_string())).join(" ")
}

/// Takes over the files of a parent process, and makes them close on `exec`.
///
/// # Safety
/// `description` must come from [`describe_files`], and nothing else may own those files.
pub unsafe fn inherit_files(description: &str) -> io::Result<Vec<File>> {
    let descriptors = description.split(' ').map(|field| field.parse().map_err(io::Error::other));
    // SAFETY: guaranteed by the caller. Unlike its original, a clone is closed on `exec`.
    descriptors.map(|descriptor| unsafe { File::from_raw_fd(descriptor?) }.try_clone()).collect()
}

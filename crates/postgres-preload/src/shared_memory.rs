//! Memory that the agent and PostgreSQL's processes share through a file, and waits on it.

use std::ffi::{c_int, c_long, c_void};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::atomic::AtomicU32;
use std::time::Duration;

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
    fn syscall(number: c_long, ...) -> c_long;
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

/// Sleeps while `word` has `value`, for at most `timeout`. It can return early, as after a signal.
pub fn wait_for_change(word: &AtomicU32, value: u32, timeout: Duration) {
    const FUTEX_WAIT: c_int = 0;
    call_futex(
        word,
        FUTEX_WAIT,
        value,
        Some(&[timeout.as_secs(), timeout.subsec_nanos().into()]),
        0,
    );
}

/// Like [`wait_for_change`], but until a wake-up with one of `bits`.
pub fn wait_for_bits(word: &AtomicU32, value: u32, bits: u32) {
    const FUTEX_WAIT_BITSET: c_int = 9;
    call_futex(word, FUTEX_WAIT_BITSET, value, None, bits);
}

/// Wakes every process that waits on `word` for one of `bits`, or for any change.
pub fn wake_waiters(word: &AtomicU32, bits: u32) {
    const FUTEX_WAKE_BITSET: c_int = 10;
    call_futex(word, FUTEX_WAKE_BITSET, i32::MAX as u32, None, bits);
}

fn call_futex(
    word: &AtomicU32,
    operation: c_int,
    value: u32,
    timeout: Option<&[u64; 2]>,
    bits: u32,
) {
    const SYS_FUTEX: c_long = if cfg!(target_arch = "x86_64") {
        202
    } else if cfg!(target_arch = "powerpc64") {
        221
    } else {
        98
    };
    let timeout = timeout.map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: the timeout is null or a `timespec`, and no operation above uses a second word.
    unsafe { syscall(SYS_FUTEX, word.as_ptr(), operation, value, timeout, 0_usize, bits) };
}

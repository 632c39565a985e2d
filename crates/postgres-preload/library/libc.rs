//! libc's own versions of the functions that [`crate::hooks`] replaces, and sparse file operations.

use std::ffi::{c_char, c_int, c_void};
use std::io;
use std::sync::atomic::{AtomicPtr, Ordering};

pub const O_ACCMODE: c_int = 3;
pub const O_CREAT: c_int = 0o100;
pub const SEEK_END: c_int = 2;
pub const SIGQUIT: c_int = 3;
pub const SIGTERM: c_int = 15;
pub const EIO: c_int = 5;
const ENXIO: c_int = 6;
pub const ENOSPC: c_int = 28;

/// `struct iovec`.
#[repr(C)]
pub struct IoVector {
    pub base: *mut u8,
    pub length: usize,
}

unsafe extern "C" {
    pub safe fn __errno_location() -> *mut c_int;
    pub safe fn atexit(handler: extern "C" fn()) -> c_int;
    pub safe fn kill(process_id: c_int, signal: c_int) -> c_int;
    safe fn fallocate(descriptor: c_int, mode: c_int, offset: i64, length: i64) -> c_int;
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

macro_rules! declare_originals {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        /// # Safety
        /// The arguments must meet the requirements of the libc function of this name.
        pub unsafe fn $name($($argument: $type),*) -> $output {
            const RTLD_NEXT: *mut c_void = usize::MAX as _;
            static ADDRESS: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
            let mut address = ADDRESS.load(Ordering::Relaxed);
            // SAFETY: the name ends with NUL, and libc defines it with this signature.
            unsafe {
                if address.is_null() {
                    address = dlsym(RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast());
                    ADDRESS.store(address, Ordering::Relaxed);
                }
                let function: unsafe extern "C" fn($($type),*) -> $output =
                    std::mem::transmute(address);
                function($($argument),*)
            }
        }
    )*};
}

declare_originals! {
    fopen(path: *const c_char, mode: *const c_char) -> *mut c_void;
    getenv(name: *const c_char) -> *mut c_char;
    opendir(path: *const c_char) -> *mut c_void;
    open(path: *const c_char, flags: c_int, mode: u32) -> c_int;
    close(descriptor: c_int) -> c_int;
    pread(descriptor: c_int, buffer: *mut u8, length: usize, offset: i64) -> isize;
    pwrite(descriptor: c_int, buffer: *const u8, length: usize, offset: i64) -> isize;
    preadv(descriptor: c_int, vectors: *const IoVector, count: c_int, offset: i64) -> isize;
    pwritev(descriptor: c_int, vectors: *const IoVector, count: c_int, offset: i64) -> isize;
    recv(socket: c_int, buffer: *mut u8, length: usize, flags: c_int) -> isize;
    lseek(descriptor: c_int, offset: i64, origin: c_int) -> i64;
    ftruncate(descriptor: c_int, length: i64) -> c_int;
    posix_fallocate(descriptor: c_int, offset: i64, length: i64) -> c_int;
    posix_fadvise(descriptor: c_int, offset: i64, length: i64, advice: c_int) -> c_int;
    fsync(descriptor: c_int) -> c_int;
    truncate(path: *const c_char, length: i64) -> c_int;
    unlink(path: *const c_char) -> c_int;
    prctl(option: c_int, arg2: u64, arg3: u64, arg4: u64, arg5: u64) -> c_int;
}

/// A borrowed descriptor, whose operations bypass the hooks.
#[derive(Clone, Copy)]
pub struct SparseFile(pub c_int);

impl SparseFile {
    pub fn get_length(self) -> io::Result<u64> {
        self.seek_to(0, SEEK_END)
    }

    fn seek_to(self, offset: u64, origin: c_int) -> io::Result<u64> {
        // SAFETY: the call takes no pointer.
        check_result(unsafe { lseek(self.0, offset as i64, origin) })
    }

    /// Returns the first offset at or after `offset` that is not in a hole.
    pub fn find_data(self, offset: u64) -> io::Result<Option<u64>> {
        const SEEK_DATA: c_int = 3;
        match self.seek_to(offset, SEEK_DATA) {
            Err(error) if error.raw_os_error() == Some(ENXIO) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn punch_hole(self, offset: u64, length: usize) -> io::Result<()> {
        const PUNCH_HOLE_AND_KEEP_SIZE: c_int = 3;
        let result = fallocate(self.0, PUNCH_HOLE_AND_KEEP_SIZE, offset as i64, length as i64);
        check_result(result.into()).map(drop)
    }

    /// Extends the file to `length` with a hole. The caller must be the only one that extends it.
    pub fn extend_to(self, length: u64) -> io::Result<()> {
        if length > self.get_length()? {
            // SAFETY: the call takes no pointer.
            check_result(unsafe { ftruncate(self.0, length as i64) }.into())?;
        }
        Ok(())
    }

    /// Fills `buffer`, or returns `false` if the file ends first.
    pub fn read_at(self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        // SAFETY: the pointer and the length come from one slice.
        let result = unsafe { pread(self.0, buffer.as_mut_ptr(), buffer.len(), offset as i64) };
        Ok(check_result(result as i64)? == buffer.len() as u64)
    }

    pub fn write_at(self, buffer: &[u8], offset: u64) -> io::Result<()> {
        // SAFETY: the pointer and the length come from one slice.
        let result = unsafe { pwrite(self.0, buffer.as_ptr(), buffer.len(), offset as i64) };
        let is_complete = check_result(result as i64)? == buffer.len() as u64;
        if is_complete { Ok(()) } else { Err(io::Error::from_raw_os_error(ENOSPC)) }
    }
}

fn check_result(result: i64) -> io::Result<u64> {
    result.try_into().map_err(|_| io::Error::last_os_error())
}

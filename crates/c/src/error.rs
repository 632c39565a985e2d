//! Status codes, and each thread's last error.

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};
use std::mem::ManuallyDrop;

use surgepage_client::{ClientError, ErrorKind};

use crate::thread::run_protected;
use crate::types::CPageId;

pub type Status = c_int;

pub const OK: Status = 0;
const INVALID_REQUEST: Status = 12;
pub const CONFIG_ERROR: Status = 14;
pub const TIMEOUT: Status = 15;

#[derive(Default)]
pub struct Error {
    status: Status,
    message: CString,
    position: u64,
    pages: Vec<CPageId>,
}

impl Error {
    pub fn new(status: Status, message: impl ToString) -> Self {
        let message = CString::new(message.to_string().replace('\0', "")).expect("it has no NUL");
        Self { status, message, ..Self::default() }
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(INVALID_REQUEST, message)
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        let (kind, position) = error.classify();
        let status = match kind {
            ErrorKind::Unavailable => 1,
            ErrorKind::NotYetReceived => 2,
            ErrorKind::TooOld => 3,
            ErrorKind::LeaseEnded => 4,
            ErrorKind::PositionMismatch => 5,
            ErrorKind::Conflict => 6,
            ErrorKind::Fenced => 7,
            ErrorKind::EpochEnded => 8,
            ErrorKind::Aborted => 9,
            ErrorKind::OutcomeUnknown => 10,
            ErrorKind::Corrupt => 11,
            ErrorKind::InvalidRequest => INVALID_REQUEST,
            ErrorKind::PermissionDenied => 13,
        };
        let pages = error.get_conflict_pages().iter().map(|page_id| (*page_id).into()).collect();
        Self { position: position.unwrap_or_default().0, pages, ..Self::new(status, &error) }
    }
}

thread_local! {
    /// Without a destructor, it stays usable in `atexit` handlers and in other destructors.
    static LAST_ERROR: ManuallyDrop<RefCell<Error>> = ManuallyDrop::default();
    static ERROR_OWNER: ErrorOwner = const { ErrorOwner };
}

/// Frees the last error when its thread ends. The main thread keeps it for `atexit` handlers.
struct ErrorOwner;

impl Drop for ErrorOwner {
    fn drop(&mut self) {
        // SAFETY: `gettid` has no precondition.
        if unsafe { libc::gettid() } as u32 != std::process::id() {
            LAST_ERROR.with(|error| error.take());
        }
    }
}

/// Returns the status of `call`, and keeps its error.
pub fn report_status(call: impl FnOnce() -> Result<(), Error>) -> Status {
    report_local_status(|| run_protected(call))
}

/// Like [`report_status`], but always on the calling thread. `call` must protect its own I/O.
pub fn report_local_status(call: impl FnOnce() -> Result<(), Error>) -> Status {
    let Err(error) = call() else { return OK };
    let status = error.status;
    let _ = ERROR_OWNER.try_with(|_| ());
    LAST_ERROR.with(|last_error| last_error.replace(error));
    status
}

/// Fails if the pointer argument `name` is NULL.
pub fn require_argument<T>(name: &str, pointer: Option<T>) -> Result<T, Error> {
    pointer.ok_or_else(|| Error::invalid(format!("{name} is NULL")))
}

#[repr(C)]
struct CError {
    status: Status,
    message: *const c_char,
    position: u64,
    pages: *const CPageId,
    page_count: usize,
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_get_last_error() -> CError {
    LAST_ERROR.with(|error| {
        let error = error.borrow();
        CError {
            status: error.status,
            message: error.message.as_ptr(),
            position: error.position,
            pages: error.pages.as_ptr(),
            page_count: error.pages.len(),
        }
    })
}

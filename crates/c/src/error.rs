//! Status codes, and each thread's last error.

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};

use surgepage_client::{ClientError, ErrorKind};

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
    static LAST_ERROR: RefCell<Error> = RefCell::default();
}

/// Returns the status of `call`, and keeps its error.
pub fn report_status(call: impl FnOnce() -> Result<(), Error>) -> Status {
    let Err(error) = call() else { return OK };
    let status = error.status;
    LAST_ERROR.set(error);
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
    LAST_ERROR.with_borrow(|error| CError {
        status: error.status,
        message: error.message.as_ptr(),
        position: error.position,
        pages: error.pages.as_ptr(),
        page_count: error.pages.len(),
    })
}

//! Corrects the end that PostgreSQL computes for a WAL switch record that fills its segment.
//!
//! `XLogInsertRecord` adds the header of the next segment, which no process has initialized yet. A
//! transaction without an id passes that position to the WAL writer at its commit, which then panics
//! with "xlog write request is past end of log".

use std::ffi::c_int;
use std::ptr::null_mut;

use crate::postgres::{self, Opaque, XACT_EVENT_PRE_COMMIT};

unsafe extern "C" {
    static mut XactLastRecEnd: u64;
}

pub fn install_commit_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    unsafe { postgres::RegisterXactCallback(correct_last_record_end, null_mut()) };
}

extern "C" fn correct_last_record_end(event: c_int, _argument: Opaque) {
    // SAFETY: the variable is private to this single-threaded process.
    unsafe {
        if event == XACT_EVENT_PRE_COMMIT {
            XactLastRecEnd = postgres::exclude_page_header(XactLastRecEnd);
        }
    }
}

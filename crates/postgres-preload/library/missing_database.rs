//! A streamed primary can copy a database's files without WAL. Page servers lack that copy, so its
//! directory gets a marker file and no `PG_VERSION`, and every use of it fails.

use std::collections::BTreeMap;
use std::ffi::{c_char, c_int};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use crate::message::{MISSING_DATABASE_MARKER, MISSING_DATABASE_REASON};
use crate::postgres::{self, Locator, Opaque};
use crate::report::{ErrorContext, convert_text, raise_error};

unsafe extern "C" {
    static mut MyDatabaseId: u32;
    static mut MyDatabaseTableSpace: u32;
    static mut criticalRelcachesBuilt: bool;

    fn DropDatabaseBuffers(database: u32);
    fn EmitProcSignalBarrier(kind: c_int) -> u64;
    fn GetDatabasePath(database: u32, tablespace: u32) -> *mut c_char;
    fn WaitForProcSignalBarrier(generation: u64);
    fn pfree(pointer: *mut c_char);
}

/// Replaces the redo of `XLOG_DBASE_CREATE_FILE_COPY`, which would copy holes.
pub fn mark_database_missing(database: u32, tablespace: u32, xid: u32) {
    const PROCSIGNAL_BARRIER_SMGRRELEASE: c_int = 0;
    // SAFETY: as in the redo of a drop, no process may keep a buffer or a file of the directory.
    unsafe {
        DropDatabaseBuffers(database);
        WaitForProcSignalBarrier(EmitProcSignalBarrier(PROCSIGNAL_BARRIER_SMGRRELEASE));
    }
    let result = create_marker(&get_directory(database, tablespace))
        .map_err(|error| format!("cannot mark database {database} as missing: {error}"));
    result.unwrap_or_else(raise_error);
    lock_copies().insert((database, tablespace), xid);
}

/// Runs at a shutdown checkpoint, which every transaction that copies a database precedes. One that
/// has not committed leaves no database that could be dropped.
pub fn remove_abandoned_copies() {
    let take_copy = || lock_copies().pop_first();
    while let Some(((database, tablespace), xid)) = take_copy() {
        // A move to a tablespace is logged before its transaction has an id, and may have committed.
        if xid != 0
            && is_database_missing(Locator([tablespace, database, 0]))
            && !postgres::TransactionIdDidCommit(xid)
        {
            remove_directory(&get_directory(database, tablespace))
                .map_err(|error| format!("cannot remove the copy of database {database}: {error}"))
                .unwrap_or_else(raise_error);
        }
    }
}

/// Returns the transaction of each copy since the last shutdown checkpoint.
fn lock_copies() -> MutexGuard<'static, BTreeMap<(u32, u32), u32>> {
    static COPIES: Mutex<BTreeMap<(u32, u32), u32>> = Mutex::new(BTreeMap::new());
    COPIES.lock().expect("a panic aborts the process")
}

pub fn is_database_missing(Locator([tablespace, database, _]): Locator) -> bool {
    get_directory(database, tablespace).join(MISSING_DATABASE_MARKER).exists()
}

/// Makes a connection to a missing database fail with the reason.
pub fn explain_connection_failure() {
    static mut CONTEXT: ErrorContext = ErrorContext::new(replace_message);
    if postgres::RecoveryInProgress() {
        // SAFETY: the process has one thread.
        unsafe { ErrorContext::push(&raw mut CONTEXT) };
    }
}

/// The marker is unreadable, so that a base backup fails instead of omitting the database.
fn create_marker(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        remove_directory(directory)?;
    }
    DirBuilder::new().mode(0o700).recursive(true).create(directory)?;
    let path = directory.join(MISSING_DATABASE_MARKER);
    File::options().write(true).create_new(true).mode(0o000).open(path).map(drop)
}

fn remove_directory(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        crate::file_journal::record_removal(&entry?.path().to_string_lossy());
    }
    fs::remove_dir_all(directory)
}

fn get_directory(database: u32, tablespace: u32) -> PathBuf {
    // SAFETY: the result is a new C string, which is copied before it is freed.
    unsafe {
        let text = GetDatabasePath(database, tablespace);
        let path = PathBuf::from(convert_text(text));
        pfree(text);
        path
    }
}

unsafe extern "C" fn replace_message(_argument: Opaque) {
    let reason = MISSING_DATABASE_REASON;
    // SAFETY: the variables are private to this process, and a callback may edit the message.
    unsafe {
        if !criticalRelcachesBuilt
            && is_database_missing(Locator([MyDatabaseTableSpace, MyDatabaseId, 0]))
        {
            postgres::errmsg_internal(
                c"the database %.*s".as_ptr(),
                reason.len() as c_int,
                reason.as_ptr(),
            );
        }
    }
}

//! Logs the pages that PostgreSQL's own WAL describes incompletely.
//!
//! A stock server keeps them on its disk, but a compute node has only the log.
//!
//! - `CREATE DATABASE` omits the space between `pd_lower` and `pd_upper`, where a visibility map and
//!   a BRIN range map have their contents.
//! - A copied or rewritten sequence keeps its `log_cnt`, and gives out that many values without WAL.
//! - The init fork of an unlogged `bloom` index has no WAL, because generic WAL skips such relations.
//!
//! The transaction logs an image of each such page before it commits.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;

use crate::buffers::{LockedBuffer, count_permanent_blocks};
use crate::descriptor::Segment;
use crate::libc::SparseFile;
use crate::postgres::{BufferTag, INIT_FORK, Opaque, RegisterXactCallback, XACT_EVENT_PRE_COMMIT};
use crate::redo::find_buffer;
use crate::report::raise_error;
use crate::retention::{
    PAGE_BYTES, Page, clear_sequence_reserve, get_page_lsn, has_contents_in_hole, is_page_new,
};
use crate::shared::get_shared_state;
use crate::unlogged::is_segment_unlogged;

unsafe extern "C" {
    fn FlushDatabaseBuffers(database: u32);
}

// What the current transaction has done.
thread_local! {
    static CREATED_DATABASE: Cell<Option<u32>> = const { Cell::new(None) };
    static CREATED_PATHS: ManuallyDrop<RefCell<Vec<String>>> =
        const { ManuallyDrop::new(RefCell::new(Vec::new())) };
    static PENDING_PAGES: ManuallyDrop<RefCell<Vec<BufferTag>>> =
        const { ManuallyDrop::new(RefCell::new(Vec::new())) };
}

pub fn install_transaction_hooks() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    unsafe { RegisterXactCallback(handle_transaction_event, null_mut()) };
}

/// Runs before `CREATE DATABASE` copies the files of `database`.
pub fn record_database_creation(database: u32) {
    if CREATED_DATABASE.replace(Some(database)).is_none() {
        get_shared_state().database_copy_count.fetch_add(1, SeqCst);
    }
}

/// Runs after a primary has created the segment file at `path`.
pub fn record_file_creation(path: &str) {
    CREATED_PATHS.with(|paths| paths.borrow_mut().push(path.to_owned()));
}

/// Returns whether a running `CREATE DATABASE` may have yet to log `page`.
pub fn is_image_pending(page: &Page) -> bool {
    get_shared_state().database_copy_count.load(SeqCst) > 0 && has_contents_in_hole(page)
}

extern "C" fn handle_transaction_event(event: c_int, _argument: Opaque) {
    // The earlier events follow the end of the transaction.
    if event < XACT_EVENT_PRE_COMMIT {
        CREATED_PATHS.with(|paths| paths.take());
        PENDING_PAGES.with(|pages| pages.take());
        if CREATED_DATABASE.take().is_some() {
            get_shared_state().database_copy_count.fetch_sub(1, SeqCst);
        }
        return;
    }
    if let Some(database) = CREATED_DATABASE.get() {
        // SAFETY: the transaction is still in progress.
        unsafe { FlushDatabaseBuffers(database) };
    }
    find_created_pages().unwrap_or_else(raise_error);
    while let Some(tag) = PENDING_PAGES.with(|pages| pages.borrow_mut().pop()) {
        log_image(tag);
    }
}

fn find_created_pages() -> Result<(), String> {
    let paths = BTreeSet::from_iter(CREATED_PATHS.with(|paths| paths.take()));
    for path in &paths {
        // An existing relation also gets new forks and segments. Its lock may be released by now.
        // Only a concurrent index build adds an init fork to one, and it still holds that lock.
        let Some(segment) = Segment::from_path(-1, path).filter(|file| {
            file.first_page.fork == INIT_FORK || paths.contains(file.get_relation_path())
        }) else {
            continue;
        };
        // A subtransaction's abort has removed its files.
        if let Err(error) = find_pages_in_file(path, segment)
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(format!("surgepage cannot read {path}: {error}"));
        }
    }
    Ok(())
}

/// A page that needs an image is retained, or else a sequence's in shared buffers. That of an init
/// fork is logged at once.
fn find_pages_in_file(path: &str, segment: Segment) -> io::Result<()> {
    let has_one_page = std::fs::metadata(path)?.len() == PAGE_BYTES as u64;
    if has_one_page && segment.first_page.fork == INIT_FORK {
        let mut buffer = LockedBuffer::read(segment.first_page);
        buffer.log_change(|page| get_page_lsn(page) == 0 && !is_page_new(page));
        buffer.release();
        return Ok(());
    }
    if !(has_one_page || CREATED_DATABASE.get().is_some()) || is_segment_unlogged(&segment)? {
        return Ok(());
    }
    let add_page = |index: u64| {
        let tag =
            BufferTag { block: segment.first_page.block + index as u32, ..segment.first_page };
        PENDING_PAGES.with(|pages| pages.borrow_mut().push(tag));
    };
    if has_one_page && find_buffer(&segment.first_page).is_some() {
        add_page(0);
        return Ok(());
    }
    let (file, mut offset) = (File::options().read(true).write(true).open(path)?, 0);
    while let Some(data_offset) = SparseFile(file.as_raw_fd()).find_data(offset)? {
        add_page(data_offset / PAGE_BYTES as u64);
        offset = (data_offset + 1).next_multiple_of(PAGE_BYTES as u64);
    }
    Ok(())
}

fn log_image(tag: BufferTag) {
    if tag.block < count_permanent_blocks(tag.locator, tag.fork) {
        let mut buffer = LockedBuffer::read(tag);
        buffer.log_change(|page| has_contents_in_hole(page) || clear_sequence_reserve(page));
        buffer.release();
    }
}

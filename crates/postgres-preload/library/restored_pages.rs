//! Logs the pages of permanent relations and init forks that a primary has restored from a clean shutdown.
//!
//! A stock server lacks [`crate::page_images`], so after a move these can be the only complete
//! versions. No process reads a page before they are logged.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::descriptor::Segment;
use crate::libc::{SparseFile, atexit};
use crate::message::REPAIR_START_PATH;
use crate::overlay::AlignedPage;
use crate::postgres::{self, BufferTag};
use crate::retention::{
    PAGE_BYTES, clear_sequence_reserve, get_page_lsn, has_contents_in_hole, is_page_new,
    is_sequence_page,
};
use crate::shared::get_shared_state;
use crate::sweeper::{visit_local_files, visit_segments};

unsafe extern "C" {
    safe fn PostmasterIsAliveInternal() -> bool;
}

/// Returns whether the server has opened without recovery, and has not yet logged the pages.
pub fn are_pages_pending() -> bool {
    !get_shared_state().has_logged_restored_pages.load(SeqCst)
        && !postgres::RecoveryInProgress()
        && postgres::GetXLogReplayRecPtr(None) == 0
}

/// Runs in the heartbeat worker.
pub fn log_restored_pages() {
    if are_pages_pending() {
        visit_local_files(log_file);
        if Path::new(REPAIR_START_PATH).exists() {
            visit_segments(&log_init_fork);
        }
    }
    get_shared_state().has_logged_restored_pages.store(true, SeqCst);
}

/// Lets [`wait_for_first_start`] tell a failed startup process from a slow one. If that process ends
/// without its exit handlers, the postmaster ends all others as in a crash.
pub fn install_startup_exit_hook() {
    extern "C" fn record_exit() {
        if postgres::is_startup_process() {
            get_shared_state().has_startup_process_exited.store(true, SeqCst);
        }
    }
    assert_eq!(atexit(record_exit), 0);
}

/// Runs in the heartbeat worker at a shutdown. A startup process without WAL to replay ignores the
/// request, and a shutdown checkpoint follows. If the snapshot is a stock server's, this waits for
/// that process. Returns whether the worker can log the pages, and has not yet.
pub fn wait_for_first_start() -> bool {
    if !Path::new(REPAIR_START_PATH).exists() {
        return false;
    }
    while postgres::RecoveryInProgress()
        && postgres::GetXLogReplayRecPtr(None) == 0
        && PostmasterIsAliveInternal()
        && !get_shared_state().has_startup_process_exited.load(SeqCst)
    {
        std::thread::sleep(Duration::from_millis(1));
    }
    are_pages_pending()
}

pub fn wait_for_restored_pages() -> io::Result<()> {
    while are_pages_pending() {
        if !PostmasterIsAliveInternal() {
            return Err(io::Error::other("the postmaster has ended"));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn log_file(path: &Path, segment: Segment) -> io::Result<()> {
    let (file, aligned_page) =
        (File::options().read(true).write(true).open(path)?, &mut AlignedPage([0; PAGE_BYTES]));
    let BufferTag { locator, fork, block } = segment.first_page;
    for index in 0..file.metadata()?.len() / PAGE_BYTES as u64 {
        let AlignedPage(page) = aligned_page;
        SparseFile(file.as_raw_fd()).read_at(page, index * PAGE_BYTES as u64)?;
        let is_sequence = is_sequence_page(page);
        if is_sequence || has_contents_in_hole(page) {
            clear_sequence_reserve(page);
            let block = block + index as u32;
            // SAFETY: the buffer is one aligned, writable page.
            unsafe { postgres::log_newpage(&locator, fork, block, page.as_mut_ptr(), is_sequence) };
            // After a sweep, the page's LSN is the position at which it is read.
            aligned_page.set_checksum(block);
            SparseFile(file.as_raw_fd()).write_at(&aligned_page.0, index * PAGE_BYTES as u64)?;
        }
    }
    Ok(())
}

/// Logs the pages of an init fork that have no LSN. Read nodes that followed the stream lack them.
fn log_init_fork(path: &Path, segment: Segment) -> io::Result<()> {
    let BufferTag { locator, fork, block } = segment.first_page;
    if fork != postgres::INIT_FORK {
        return Ok(());
    }
    let (file, AlignedPage(page)) = (File::open(path)?, &mut AlignedPage([0; PAGE_BYTES]));
    let mut index = 0;
    while SparseFile(file.as_raw_fd()).read_at(page, u64::from(index) * PAGE_BYTES as u64)? {
        if get_page_lsn(page) == 0 && !is_page_new(page) {
            // SAFETY: the buffer is one aligned, writable page.
            unsafe {
                postgres::log_newpage(&locator, fork, block + index, page.as_mut_ptr(), false)
            };
        }
        index += 1;
    }
    Ok(())
}

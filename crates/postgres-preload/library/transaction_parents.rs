//! Replaces and clears entries of `pg_subtrans`. `SubTransSetParent` asserts that it does neither.

use std::ffi::{c_char, c_int};

use crate::postgres::{self, LockMode, PaddedLock};

const ENTRIES_PER_PAGE: u32 = 2048;

/// `SlruCtlData`.
#[repr(C)]
struct SlruControl {
    shared: *const SlruShared,
    bank_count: u16,
    _has_long_names_and_sync_handler: [u16; 3],
    page_precedes: extern "C" fn(i64, i64) -> bool,
    _directory: [c_char; 64],
}

/// The start of `SlruSharedData`.
#[repr(C)]
struct SlruShared {
    _slot_count: c_int,
    pages: *const *mut u32,
    _statuses: usize,
    is_dirty: *mut bool,
    _numbers_counts_and_locks: [usize; 3],
    bank_locks: *mut PaddedLock,
}

unsafe extern "C" {
    static subtransaction_buffers: c_int;

    fn SimpleLruInit(
        control: &mut SlruControl,
        name: *const c_char,
        slot_count: c_int,
        lsn_count: c_int,
        directory: *const c_char,
        buffer_tranche: c_int,
        bank_tranche: c_int,
        sync_handler: c_int,
        has_long_names: bool,
    );
    fn SimpleLruReadPage(control: &SlruControl, page: i64, may_write: bool, xid: u32) -> c_int;
}

thread_local! {
    /// PostgreSQL's own handle is private.
    static CONTROL: SlruControl = attach_to_buffers();
}

/// Sets the parent of `xid`, which 0 clears. Only a child of the postmaster may call it.
pub fn set_parent(xid: u32, parent: u32) {
    let page = xid / ENTRIES_PER_PAGE;
    // SAFETY: these are the steps of `SubTransSetParent`, under the lock of the page's bank.
    CONTROL.with(|control| unsafe {
        let shared = &*control.shared;
        let lock = shared.bank_locks.add((page % u32::from(control.bank_count)) as usize);
        postgres::LWLockAcquire(lock, LockMode::Exclusive);
        let slot = SimpleLruReadPage(control, page.into(), true, xid) as usize;
        shared.pages.add(slot).read().add((xid % ENTRIES_PER_PAGE) as usize).write(parent);
        shared.is_dirty.add(slot).write(true);
        postgres::LWLockRelease(lock);
    });
}

fn attach_to_buffers() -> SlruControl {
    const SYNC_HANDLER_NONE: c_int = 5;
    /// Here it only chooses between equally old buffers to evict.
    extern "C" fn is_earlier_page(page: i64, other_page: i64) -> bool {
        page < other_page
    }
    let mut control = SlruControl {
        shared: std::ptr::null(),
        bank_count: 0,
        _has_long_names_and_sync_handler: [0; _],
        page_precedes: is_earlier_page,
        _directory: [0; _],
    };
    let (name, directory) = (c"subtransaction".as_ptr(), c"pg_subtrans".as_ptr());
    // SAFETY: in a child of the postmaster, the call only finds the shared buffers of this name. The
    // setting has had their number since the start.
    unsafe {
        let slot_count = subtransaction_buffers;
        SimpleLruInit(&mut control, name, slot_count, 0, directory, 0, 0, SYNC_HANDLER_NONE, false);
    }
    control
}

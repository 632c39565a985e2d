//! Finds the snapshots that a record invalidates, which holds even if its redo is skipped, and
//! tells sessions whether replay waits for their transactions.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use crate::libc;
use crate::postgres::{self, Opaque};

const BTREE: u8 = 11;
const GIST: u8 = 14;

const SNAPSHOT_WAIT_EVENT: u32 = 0x0800_002c;
const TABLESPACE_WAIT_EVENT: u32 = 0x0800_002d;

/// `VirtualTransactionId`. A local id of 0 is no transaction.
#[derive(Clone, Copy)]
#[repr(C)]
struct VirtualTransactionId {
    process_number: c_int,
    local_id: u32,
}

/// `PGPROC`.
#[repr(C)]
struct Process {
    _queue_and_transaction_ids: [u8; 68],
    transaction: VirtualTransactionId,
    _database_and_role: [u8; 13],
    is_conflict_signalled: bool,
}

unsafe extern "C" {
    static MaxBackends: c_int;
    static mut MyProc: *const Process;
    static mut my_wait_event_info: *const u32;

    fn GetConflictingVirtualXIDs(horizon: u32, database: u32) -> *const VirtualTransactionId;
    fn clock_nanosleep(clock: c_int, flags: c_int, duration: Opaque, remainder: Opaque) -> c_int;
}

/// For each process number, the local id of its last transaction for which replay has waited.
static AWAITED_TRANSACTIONS: OnceLock<&[AtomicU32]> = OnceLock::new();
/// In the startup process, the address of the one array in which PostgreSQL lists them.
static WAIT_LIST_ADDRESS: OnceLock<usize> = OnceLock::new();

/// Returns the conflict horizon of a record that names pages, and whether the relation is a
/// catalog. `kind` is the resource manager's id and the high bits of `xl_info`.
#[inline]
pub fn find_snapshot_conflict(kind: (u8, u8), main_data: &[u8]) -> Option<(u32, bool)> {
    const HEAP2: u8 = 9;
    const HASH: u8 = 12;
    const SPGIST: u8 = 16;
    const XLHP_HAS_CONFLICT_HORIZON: u8 = 0x08;
    let (horizon_offset, flags_offset, catalog_mask) = match kind {
        // The three kinds of pruning and freezing.
        (HEAP2, 0x10 | 0x20 | 0x30) if main_data[1] & XLHP_HAS_CONFLICT_HORIZON != 0 => {
            (2, 1, 0x02)
        }
        // Setting a page all-visible.
        (HEAP2, 0x40) => (0, 4, 0x04),
        // Removal of dead index entries.
        (BTREE, 0x70) => (0, 8, 0x01),
        (HASH, 0xc0) | (GIST, 0x10) => (0, 6, 0x01),
        (SPGIST, 0x80) => (4, 8, 0x01),
        _ => return None,
    };
    let horizon = u32::from_le_bytes(*main_data[horizon_offset..].first_chunk()?);
    Some((horizon, main_data[flags_offset] & catalog_mask != 0))
}

pub fn get_shared_memory_bytes() -> usize {
    // SAFETY: the variable is constant from `shmem_request_hook` on.
    unsafe { MaxBackends as usize * size_of::<AtomicU32>() }
}

/// Runs in `shmem_startup_hook`.
pub fn attach_shared_memory() {
    let byte_count = get_shared_memory_bytes();
    // SAFETY: the allocation is aligned, lasts as long as the server, and has the same address in
    // every child.
    AWAITED_TRANSACTIONS.get_or_init(|| unsafe {
        let name = c"surgepage conflicts".as_ptr();
        let memory = postgres::ShmemInitStruct(name, byte_count, &mut false).cast::<u8>();
        memory.write_bytes(0, byte_count);
        std::slice::from_raw_parts(memory.cast(), MaxBackends as usize)
    });
}

/// Runs in the startup process before its first redo.
pub fn locate_wait_list() {
    // SAFETY: the process holds no lock. Each call returns the same allocation.
    WAIT_LIST_ADDRESS.get_or_init(|| unsafe { GetConflictingVirtualXIDs(0, 0) } as usize);
}

/// Replay lists the conflicting transactions once, and sleeps until each has ended, even if it no
/// longer has the snapshot. PostgreSQL has no hook there, so the sleep publishes the list.
#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(duration: Opaque, remainder: Opaque) -> c_int {
    const CLOCK_MONOTONIC: c_int = 1;
    // SAFETY: the pointer to the wait event is always valid. The list ends with an invalid id, and
    // the arguments are the caller's.
    unsafe {
        if let Some(&address) = WAIT_LIST_ADDRESS.get()
            && [SNAPSHOT_WAIT_EVENT, TABLESPACE_WAIT_EVENT].contains(&*my_wait_event_info)
        {
            let list = (0..).map(|index| *(address as *const VirtualTransactionId).add(index));
            for transaction in list.take_while(|transaction| transaction.local_id != 0) {
                if let Some(entry) = find_entry(transaction) {
                    entry.store(transaction.local_id, SeqCst);
                }
            }
        }
        match clock_nanosleep(CLOCK_MONOTONIC, 0, duration, remainder) {
            0 => 0,
            error => {
                *libc::__errno_location() = error;
                -1
            }
        }
    }
}

fn find_entry(transaction: VirtualTransactionId) -> Option<&'static AtomicU32> {
    let entry = AWAITED_TRANSACTIONS.get()?.get(transaction.process_number as usize);
    entry.filter(|_| transaction.local_id != 0)
}

/// Returns the local id of this session's transaction, or 0 if it has none or has aborted.
pub fn get_local_transaction_id() -> u32 {
    // SAFETY: a session has an entry, and only its own process writes the field.
    unsafe { (*MyProc).transaction.local_id }
}

/// Returns whether replay waits for the end of this session's transaction, because of a snapshot
/// that it has or had, or to drop a tablespace.
pub fn is_transaction_awaited() -> bool {
    // SAFETY: a session has an entry, and only its own process writes the field.
    let transaction = unsafe { (*MyProc).transaction };
    find_entry(transaction).is_some_and(|entry| entry.load(SeqCst) == transaction.local_id)
}

/// Returns whether replay has told this process to end its transaction or its session.
pub fn is_conflict_signalled() -> bool {
    // SAFETY: the entry is null or is never freed. The startup process writes the flag.
    unsafe { !MyProc.is_null() && (&raw const (*MyProc).is_conflict_signalled).read_volatile() }
}

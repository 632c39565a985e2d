//! Makes physical replication send only WAL that every later primary also has.
//!
//! PostgreSQL's flush position can be inside a record, but the log saves whole records. After a
//! crash the next primary writes other bytes there, and a receiver would keep the old ones.

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::message::WAL_START_PATH;
use crate::report::raise_error;
use crate::shared::get_shared_state;
use crate::{postgres, slots};

type SendFunction = unsafe extern "C" fn(tag: c_char, body: *const u8, length: usize);

/// `PQcommMethods`.
#[derive(Clone, Copy)]
#[repr(C)]
struct ConnectionMethods {
    _reset_and_flush: [usize; 3],
    has_pending_output: extern "C" fn() -> bool,
    send_message: extern "C" fn(tag: c_char, body: *const u8, length: usize) -> c_int,
    /// Only WAL senders call it.
    queue_message: SendFunction,
}

static STOCK_METHODS: OnceLock<ConnectionMethods> = OnceLock::new();

unsafe extern "C" {
    static mut PqCommMethods: &'static ConnectionMethods;
    static mut am_cascading_walsender: bool;
    fn SyncRepInitConfig();
}

/// A WAL sender also reads WAL buffers directly, so a hook on `pread` would miss some WAL.
pub fn install_send_hook() {
    // SAFETY: the postmaster has one thread and no children yet.
    unsafe {
        let methods = *PqCommMethods;
        STOCK_METHODS.get_or_init(|| methods);
        PqCommMethods = Box::leak(Box::new(ConnectionMethods {
            queue_message,
            send_message,
            has_pending_output,
            ..methods
        }));
    }
}

extern "C" fn send_message(tag: c_char, body: *const u8, length: usize) -> c_int {
    const READY_FOR_QUERY: u8 = b'Z';
    if tag as u8 == READY_FOR_QUERY {
        crate::read_consistency::prepare_next_statement();
    }
    (STOCK_METHODS.get().expect("the hook is installed").send_message)(tag, body, length)
}

/// A WAL sender calls this before each send. It would take a promotion for the end of its timeline,
/// so it is made a primary's sender first.
extern "C" fn has_pending_output() -> bool {
    // SAFETY: the variable is private to this process, and only a WAL sender sets it.
    unsafe {
        if am_cascading_walsender && !postgres::RecoveryInProgress() {
            am_cascading_walsender = false;
            SyncRepInitConfig();
        }
    }
    (STOCK_METHODS.get().expect("the hook is installed").has_pending_output)()
}

unsafe extern "C" fn queue_message(tag: c_char, body: *const u8, length: usize) {
    // An `XLogData` message is `w`, its start, the end of the WAL, a timestamp, and the WAL.
    const HEADER_BYTES: usize = 25;
    // SAFETY: `body` has `length` bytes, and the stock function gets its own arguments.
    unsafe {
        if tag as u8 == b'd' && length > HEADER_BYTES && *body == b'w' && !slots::is_decoding() {
            let start = u64::from_be_bytes(*body.add(1).cast());
            check_wal_start(start);
            let wal = std::slice::from_raw_parts(body.add(HEADER_BYTES), length - HEADER_BYTES);
            crate::full_page_writes::check_streamed_wal(start, wal);
            if start + (length - HEADER_BYTES) as u64
                > get_shared_state().saved_position.load(SeqCst)
                && !postgres::RecoveryInProgress()
            {
                postgres::XLogFlush(postgres::get_inserted_wal_end());
            }
        }
        (STOCK_METHODS.get().expect("the hook is installed").queue_message)(tag, body, length);
    }
}

fn check_wal_start(position: u64) {
    static WAL_START: OnceLock<Option<u64>> = OnceLock::new();
    let read_start = || std::fs::read_to_string(WAL_START_PATH).ok()?.parse().ok();
    if let Some(start) = WAL_START.get_or_init(read_start).filter(|&start| position < start) {
        raise_error(format!(
            "the cluster has no WAL before {:X}/{:X}: run pg_switch_wal() on the primary, and \
             stream from the next segment",
            start >> 32,
            start as u32
        ));
    }
}

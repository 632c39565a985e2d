//! Lets a backend read a cached page itself, because waking an I/O worker costs more than the copy.

use std::ffi::c_int;
use std::sync::OnceLock;

use crate::cache;
use crate::descriptor::{OpenFile, get_open_file};
use crate::postgres::Opaque;
use crate::retention::PAGE_BYTES;

type SynchronyCheck = unsafe extern "C" fn(Opaque) -> bool;

/// `IoMethodOps`.
#[repr(C)]
struct IoMethod {
    _flag_and_initializers: [usize; 4],
    needs_synchronous_execution: Option<SynchronyCheck>,
    /// 18.6 has two. The rest covers callbacks that a minor release may append.
    _other_callbacks: [usize; 6],
}

/// `PgAioOpData`.
#[repr(C)]
struct Operation {
    descriptor: c_int,
    _vector_count: u16,
    offset: u64,
}

unsafe extern "C" {
    static mut pgaio_method_ops: *const IoMethod;

    fn pgaio_io_get_op_data(handle: Opaque) -> *const Operation;
}

static STOCK_CHECK: OnceLock<SynchronyCheck> = OnceLock::new();

pub fn install_io_hook() {
    // SAFETY: the postmaster has one thread, and has assigned `io_method`, which is then constant.
    // The original is among the executable's other constants, so all of the copy is readable.
    unsafe {
        let mut method = Box::new(pgaio_method_ops.read_volatile());
        if let Some(stock_check) = method.needs_synchronous_execution.replace(is_synchronous) {
            STOCK_CHECK.get_or_init(|| stock_check);
            pgaio_method_ops = Box::leak(method);
        }
    }
}

/// Either answer is correct, so the first page decides.
unsafe extern "C" fn is_synchronous(handle: Opaque) -> bool {
    // SAFETY: PostgreSQL passes a staged handle of this process.
    let (is_required, Operation { descriptor, offset, .. }) = unsafe {
        (STOCK_CHECK.get().is_none_or(|check| check(handle)), pgaio_io_get_op_data(handle).read())
    };
    is_required
        || matches!(get_open_file(descriptor), Some(OpenFile::Relation(segment))
            if cache::is_page_in_memory(&segment, offset / PAGE_BYTES as u64))
}

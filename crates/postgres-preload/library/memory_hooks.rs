//! The hooks that request and initialize the library's shared memory.

use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::postgres::{self, Hook};
use crate::shared::{LOCK_COUNT, SEGMENT_LOCKS, STATE, SharedState, get_catch_up_end};
use crate::{conflict, server_state, wal_control};

const NAME: &CStr = c"surgepage";

static PREVIOUS_HOOKS: OnceLock<[Hook; 2]> = OnceLock::new();

pub fn install_memory_hooks() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    unsafe {
        PREVIOUS_HOOKS.get_or_init(|| [postgres::shmem_request_hook, postgres::shmem_startup_hook]);
        postgres::shmem_request_hook = Some(request_memory);
        postgres::shmem_startup_hook = Some(initialize_memory);
    }
}

unsafe extern "C" fn request_memory() {
    crate::refusal::check_resource_managers();
    // SAFETY: these calls are valid in `shmem_request_hook`.
    unsafe {
        if let Some([Some(previous_hook), _]) = PREVIOUS_HOOKS.get() {
            previous_hook();
        }
        postgres::RequestAddinShmemSpace(size_of::<SharedState>());
        postgres::RequestAddinShmemSpace(conflict::get_shared_memory_bytes());
        postgres::RequestNamedLWLockTranche(NAME.as_ptr(), LOCK_COUNT as i32);
    }
}

/// Runs once, because `restart_after_crash` is off.
unsafe extern "C" fn initialize_memory() {
    // SAFETY: these calls are valid in `shmem_startup_hook`. The allocation is aligned to a cache
    // line, lasts as long as the server, and has the same address in every child. Zeros are a
    // valid state.
    let state = unsafe {
        if let Some([_, Some(previous_hook)]) = PREVIOUS_HOOKS.get() {
            previous_hook();
        }
        SEGMENT_LOCKS.store(postgres::GetNamedLWLockTranche(NAME.as_ptr()), Relaxed);
        server_state::attach_vacuum_table();
        wal_control::attach_wal_control();
        conflict::attach_shared_memory();
        let state: *mut SharedState =
            postgres::ShmemInitStruct(NAME.as_ptr(), size_of::<SharedState>(), &mut false).cast();
        state.write_bytes(0, 1);
        &*state
    };
    state.read_position.store(get_catch_up_end().unwrap_or_default(), SeqCst);
    assert!(STATE.set(state).is_ok(), "a compute node cannot restart in its old data directory");
    crate::full_page_writes::initialize_state();
}

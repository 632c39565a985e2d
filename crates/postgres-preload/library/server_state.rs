//! Answers the retention rules' questions from PostgreSQL's shared memory.

use std::cell::OnceCell;
use std::path::PathBuf;
use std::ptr::null_mut;
use std::sync::LazyLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use crate::message::{DISABLED_RULE_VARIABLE, PAUSE_FILE_VARIABLE};
use crate::postgres::{self, LockMode};
use crate::reader_xmin::assign_unused_array_index;
use crate::retention::{Rule, ServerState};
use crate::shared::get_shared_state;

/// `BTVacInfo`.
#[repr(C)]
struct VacuumTable {
    _last_cycle_id: u16,
    count: i32,
    _capacity: i32,
    vacuums: [Vacuum; 0],
}

/// `BTOneVacInfo`.
#[repr(C)]
struct Vacuum {
    _relation: [u32; 2],
    cycle_id: u16,
}

static VACUUM_TABLE: AtomicPtr<VacuumTable> = AtomicPtr::new(null_mut());

/// # Safety
/// The caller must be `shmem_startup_hook`.
pub unsafe fn attach_vacuum_table() {
    let (name, mut was_found) = (c"BTree Vacuum State", false);
    // SAFETY: PostgreSQL has created the entry with this name and size.
    let table = unsafe {
        postgres::ShmemInitStruct(name.as_ptr(), postgres::BTreeShmemSize(), &mut was_found)
    };
    assert!(was_found, "PostgreSQL's shared memory has no {name:?}");
    VACUUM_TABLE.store(table.cast(), Relaxed);
}

/// The server in which the library runs, for the check of one page.
#[derive(Default)]
pub struct RunningServer {
    oldest_running_xid: OnceCell<u32>,
}

impl ServerState for RunningServer {
    fn get_saved_position(&self) -> u64 {
        get_shared_state().saved_position.load(SeqCst)
    }

    fn get_next_fake_lsn(&self) -> u64 {
        postgres::GetFakeLSNForUnloggedRel()
    }

    fn is_transaction_running(&self, xid: u32) -> bool {
        assign_unused_array_index();
        let oldest_xid =
            *self.oldest_running_xid.get_or_init(|| postgres::GetOldestActiveTransactionId());
        // SAFETY: the variables are private to this process, and are restored. They bound the
        // search, and a process that takes no snapshots, such as the checkpointer, never sets them.
        unsafe {
            let original_bounds = (postgres::RecentXmin, postgres::TransactionXmin);
            (postgres::RecentXmin, postgres::TransactionXmin) = (oldest_xid, oldest_xid);
            let is_running = postgres::TransactionIdIsInProgress(xid);
            (postgres::RecentXmin, postgres::TransactionXmin) = original_bounds;
            is_running
        }
    }

    fn is_multixact_running(&self, multixact_id: u32) -> bool {
        multixact_id.wrapping_sub(postgres::GetOldestMultiXactId()).cast_signed() >= 0
    }

    fn is_vacuum_running(&self, cycle_id: u16) -> bool {
        let table = VACUUM_TABLE.load(Relaxed);
        // SAFETY: `BtreeVacuumLock` protects the table, whose first `count` entries are valid.
        unsafe {
            let lock = postgres::MainLWLockArray.add(postgres::BTREE_VACUUM_LOCK_INDEX);
            postgres::LWLockAcquire(lock, LockMode::Shared);
            let vacuums: &[Vacuum] = std::slice::from_raw_parts(
                (&raw const (*table).vacuums).cast(),
                (*table).count as usize,
            );
            let is_running = vacuums.iter().any(|vacuum| vacuum.cycle_id == cycle_id);
            postgres::LWLockRelease(lock);
            is_running
        }
    }

    fn is_rule_enabled(&self, rule: Rule) -> bool {
        is_rule_enabled(rule)
    }
}

/// Returns `true` unless a test has turned off the rule of this name.
pub fn is_rule_enabled(rule: impl std::fmt::Debug) -> bool {
    static DISABLED_RULE: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var(DISABLED_RULE_VARIABLE).ok());
    !cfg!(feature = "test-hooks")
        || DISABLED_RULE
            .as_ref()
            .is_none_or(|names| names.split(',').all(|name| name != format!("{rule:?}")))
}

/// Waits while a test keeps the file of [`PAUSE_FILE_VARIABLE`].
pub fn pause_for_test() {
    static PAUSE_FILE: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os(PAUSE_FILE_VARIABLE).map(PathBuf::from));
    while cfg!(feature = "test-hooks") && PAUSE_FILE.as_ref().is_some_and(|path| path.exists()) {
        std::thread::sleep(Duration::from_millis(10));
    }
}

//! Detaches the subscriptions of a restored or branched database from their slots.
//!
//! Those slots belong to the source, which would miss every change that the copy receives, and would
//! lose the slot to a `DROP SUBSCRIPTION` there. While [`INHERITED_SUBSCRIPTIONS_PATH`] exists, a
//! primary starts no subscription and runs no statement about one. A temporary worker changes the
//! catalog, and then removes that file from the cluster.

use std::ffi::{CStr, c_char, c_int, c_long};
use std::fs;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::catalog::list_database_directories;
use crate::durable_files::save_change;
use crate::message::{FileChange, INHERITED_SUBSCRIPTIONS_PATH};
use crate::postgres::{self, Opaque};
use crate::report::{convert_text, log_warning, raise_error};
use crate::worker::start_database_worker;

/// Exists while the removal of [`INHERITED_SUBSCRIPTIONS_PATH`] may not be durable.
const UNSAVED_REMOVAL_PATH: &str = "surgepage/detaching-subscriptions";

pub const SUBSCRIPTION_RELATION_ID: u32 = 6100;

const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

const STATEMENT: &CStr = c"update pg_subscription set subenabled = false, subslotname = null \
    where subslotname is not null \
    returning format('subscription %I of database %s is disabled, and no longer names the slot %I of \
    the source of this restore or branch', subname, subdbid, old.subslotname)";

/// The copy's own settings must not fail, delay or redirect [`STATEMENT`].
const SETTINGS: [(&CStr, &CStr); 3] = [
    (c"default_transaction_read_only", c"off"),
    (c"search_path", c"pg_catalog"),
    (c"synchronous_commit", c"local"),
];

/// The leading fields of `SPITupleTable`.
#[repr(C)]
struct ResultTable {
    descriptor: Opaque,
    rows: *const Opaque,
    row_count: u64,
}

/// The leading fields of `Subscription`.
#[repr(C)]
struct Subscription {
    _identity_and_options: [u64; 6],
    slot_name: *const c_char,
}

/// `SubscriptionRelState`.
#[repr(C)]
struct TableState {
    relation_id: u32,
    _position_and_state: [u64; 2],
}

unsafe extern "C" {
    static mut SPI_tuptable: *const ResultTable;
    fn BackgroundWorkerInitializeConnectionByOid(database_id: u32, user_id: u32, flags: u32);
    fn CommandCounterIncrement();
    fn CommitTransactionCommand();
    fn GetSubscription(id: u32, missing_ok: bool) -> *const Subscription;
    fn GetSubscriptionRelations(id: u32, is_not_ready: bool) -> *const postgres::List;
    fn GetTransactionSnapshot() -> Opaque;
    safe fn IsLogicalLauncher() -> bool;
    fn LockSharedObject(class_id: u32, object_id: u32, sub_id: u16, mode: c_int);
    fn PopActiveSnapshot();
    safe fn ProcessInterrupts();
    fn PushActiveSnapshot(snapshot: Opaque);
    fn SPI_connect() -> c_int;
    fn SPI_execute(statement: *const c_char, is_read_only: bool, max_rows: c_long) -> c_int;
    fn SPI_finish() -> c_int;
    fn SPI_getvalue(row: Opaque, descriptor: Opaque, column: c_int) -> *const c_char;
    fn SetConfigOption(name: *const c_char, value: *const c_char, context: c_int, source: c_int);
    fn StartTransactionCommand();
    fn UpdateSubscriptionRelState(id: u32, table: u32, state: u8, position: u64, is_locked: bool);
}

pub fn install_launcher_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    unsafe { postgres::RegisterXactCallback(check_launcher, null_mut()) };
}

/// The launcher commits once before it reads the subscriptions.
extern "C" fn check_launcher(event: c_int, _argument: Opaque) {
    if event == postgres::XACT_EVENT_PRE_COMMIT && IsLogicalLauncher() {
        wait_until_detached();
    }
}

/// Runs before a utility statement with the node tag `tag`.
pub fn check_utility_statement(tag: c_int) {
    /// `CreateSubscriptionStmt`, `AlterSubscriptionStmt` and `DropSubscriptionStmt`.
    const SUBSCRIPTION_TAGS: [c_int; 3] = [263, 264, 265];
    if SUBSCRIPTION_TAGS.contains(&tag) && !postgres::RecoveryInProgress() {
        wait_until_detached();
    }
}

/// Runs before the subscription `id` is dropped. Even without a slot name, PostgreSQL drops the
/// publisher's slots of unfinished table copies, whose names a restore shares with its source. It
/// drops none for a table that is marked as synchronized.
pub fn keep_synchronization_slots(id: u32) {
    const ACCESS_EXCLUSIVE_LOCK: c_int = 8;
    const SUBREL_STATE_SYNCDONE: u8 = b's';
    // SAFETY: the statement's transaction is in progress, and takes this lock next. An empty list
    // is null, and any other has its length of elements.
    unsafe {
        LockSharedObject(SUBSCRIPTION_RELATION_ID, id, 0, ACCESS_EXCLUSIVE_LOCK);
        if GetSubscription(id, true).as_ref().is_some_and(|row| row.slot_name.is_null())
            && let Some(tables) = GetSubscriptionRelations(id, true).as_ref()
        {
            for index in 0..tables.length as usize {
                let table = (*tables.elements.add(index).read().cast::<TableState>()).relation_id;
                UpdateSubscriptionRelState(id, table, SUBREL_STATE_SYNCDONE, 0, false);
            }
            CommandCounterIncrement();
        }
    }
}

/// Runs periodically in the heartbeat worker of a primary.
pub fn start_detachment() {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if !IS_STARTED.load(Relaxed) {
        let start = || start_database_worker(c"surgepage subscriptions", c"surgepage_detach");
        IS_STARTED.store(!is_pending() || start(), Relaxed);
    }
}

fn is_pending() -> bool {
    [INHERITED_SUBSCRIPTIONS_PATH, UNSAVED_REMOVAL_PATH].iter().any(|path| Path::new(path).exists())
}

fn wait_until_detached() {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while is_pending() {
        if Instant::now() >= deadline {
            raise_error(
                "the subscriptions of this restore or branch still name the slots of its source; \
                 detaching them needs one free worker within max_worker_processes"
                    .to_owned(),
            );
        }
        std::thread::sleep(Duration::from_millis(10));
        ProcessInterrupts();
    }
}

/// The postmaster repeats it after an error.
#[unsafe(no_mangle)]
extern "C" fn surgepage_detach(_argument: usize) {
    const BGWORKER_BYPASS_ALLOWCONN: u32 = 1;
    const PGC_SUSET: c_int = 5;
    const PGC_S_OVERRIDE: c_int = 10;
    let directories = list_database_directories().expect("the data directory is readable");
    let ids = directories.iter().filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    let database_id = ids.min().expect("a cluster has a database");
    // SAFETY: this is the sequence of `worker_spi`. The rows live until `SPI_finish`.
    unsafe {
        postgres::BackgroundWorkerUnblockSignals();
        BackgroundWorkerInitializeConnectionByOid(database_id, 0, BGWORKER_BYPASS_ALLOWCONN);
        for (name, value) in SETTINGS {
            SetConfigOption(name.as_ptr(), value.as_ptr(), PGC_SUSET, PGC_S_OVERRIDE);
        }
        // A second worker follows a restart of the heartbeat worker.
        if !is_pending() {
            return;
        }
        StartTransactionCommand();
        SPI_connect();
        PushActiveSnapshot(GetTransactionSnapshot());
        assert!(SPI_execute(STATEMENT.as_ptr(), false, 0) > 0, "the statement is valid");
        let ResultTable { descriptor, rows, row_count } = *SPI_tuptable;
        for index in 0..row_count as usize {
            log_warning(convert_text(SPI_getvalue(*rows.add(index), descriptor, 1)).to_owned());
        }
        SPI_finish();
        PopActiveSnapshot();
        CommitTransactionCommand();
    }
    remove_marker()
        .map_err(|error| format!("cannot remove {INHERITED_SUBSCRIPTIONS_PATH}: {error}"))
        .unwrap_or_else(raise_error);
}

fn remove_marker() -> std::io::Result<()> {
    fs::write(UNSAVED_REMOVAL_PATH, "")?;
    if Path::new(INHERITED_SUBSCRIPTIONS_PATH).exists() {
        fs::remove_file(INHERITED_SUBSCRIPTIONS_PATH)?;
    }
    match save_change(FileChange::Edit)? {
        0 => fs::remove_file(UNSAVED_REMOVAL_PATH),
        _ => Err(std::io::Error::other("the node's configuration files are invalid")),
    }
}

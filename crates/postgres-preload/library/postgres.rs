//! Declarations of the PostgreSQL 18 symbols that the library uses, for 64-bit Linux.
//!
//! A struct may declare only the leading fields of its C counterpart. A function is marked `safe`
//! if it takes no pointer and needs only a process that is attached to shared memory, as is every
//! process that reads or writes a relation or the WAL.

use std::ffi::{c_char, c_int, c_long, c_void};

use crate::page_cache::PageKey;

pub const ERROR: c_int = 21;
pub const PGC_SIGHUP: c_int = 2;
pub const WAL_RECEIVER_BACKEND: c_int = 14;
pub const XACT_EVENT_PRE_COMMIT: c_int = 5;
pub const MAIN_FORK: c_int = 0;
pub const VISIBILITY_MAP_FORK: c_int = 2;
pub const INIT_FORK: c_int = 3;
pub const SEGMENT_PAGES: u32 = 1 << 17;
pub const BTREE_VACUUM_LOCK_INDEX: usize = 20;
pub const BUFFER_MAPPING_LOCK_INDEX: usize = 54;
pub const BUFFER_PARTITION_COUNT: u32 = 128;
pub const BUILTIN_RESOURCE_MANAGER_COUNT: usize = 22;

/// `Pg_magic_struct`.
#[repr(C)]
pub struct ModuleMagic {
    pub length: c_int,
    pub version: c_int,
    pub max_function_arguments: c_int,
    pub max_index_keys: c_int,
    pub name_bytes: c_int,
    pub is_float8_by_value: c_int,
    pub abi_name: [u8; 32],
    pub module_name_and_version: [usize; 2],
}

/// `LWLockPadded`.
#[repr(C)]
pub struct PaddedLock([u8; 128]);

/// `LWLockMode`.
#[derive(Clone, Copy)]
#[repr(C)]
pub enum LockMode {
    Exclusive,
    Shared,
}

/// `RelFileLocator`: the tablespace, the database and the relation file number.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Locator(pub [u32; 3]);

/// `BufferTag`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct BufferTag {
    pub locator: Locator,
    pub fork: c_int,
    pub block: u32,
}

impl From<BufferTag> for PageKey {
    fn from(BufferTag { locator, fork, block }: BufferTag) -> Self {
        Self { relation: locator.0, fork: fork as u32, block }
    }
}

impl From<PageKey> for BufferTag {
    fn from(PageKey { relation, fork, block }: PageKey) -> Self {
        Self { locator: Locator(relation), fork: fork as c_int, block }
    }
}

/// `DecodedBkpBlock`.
#[repr(C, align(8))]
pub struct DecodedBlock {
    pub is_in_use: bool,
    pub tag: BufferTag,
    _prefetched_buffer: c_int,
    pub flags: u8,
    _has_image: bool,
    pub applies_image: bool,
    _image_and_data: [u8; 33],
}

/// `DecodedXLogRecord`.
#[repr(C)]
pub struct DecodedRecord {
    _queue_and_length: [u8; 44],
    pub transaction_id: u32,
    _previous_record: u64,
    pub info: u8,
    pub resource_manager: u8,
    _checksum_and_origin: [u8; 14],
    pub main_data: *mut u8,
    pub main_data_bytes: u32,
    pub max_block_id: c_int,
    pub blocks: [DecodedBlock; 0],
}

impl DecodedRecord {
    /// Returns a record without pages or an origin, which borrows `main_data`.
    pub fn new((resource_manager, info): (u8, u8), xid: u32, main_data: &mut [u8]) -> Self {
        Self {
            _queue_and_length: [0; _],
            transaction_id: xid,
            _previous_record: 0,
            info,
            resource_manager,
            _checksum_and_origin: [0; _],
            main_data: main_data.as_mut_ptr(),
            main_data_bytes: main_data.len() as u32,
            max_block_id: -1,
            blocks: [],
        }
    }
}

/// `XLogReaderState`.
#[repr(C)]
pub struct WalReader {
    _callbacks_and_system_id: [u8; 40],
    pub record_start: u64,
    pub record_end: u64,
    _abandoned_record: [u64; 3],
    pub decoded_start: u64,
    pub decoded_end: u64,
    _previous_start: u64,
    pub record: *mut DecodedRecord,
    _decoder_buffer_and_queue_head: [usize; 6],
    pub last_decoded_record: *mut DecodedRecord,
    pub page: *const u8,
    pub page_length: u32,
}

pub type RedoFunction = unsafe extern "C" fn(*mut WalReader);

/// `RmgrData`.
#[repr(C)]
pub struct ResourceManager {
    pub name: *const c_char,
    pub redo: RedoFunction,
    _other_callbacks: [usize; 6],
}

/// `BackgroundWorker`.
#[repr(C, align(8))]
pub struct BackgroundWorker {
    pub name: [u8; 96],
    pub kind: [u8; 96],
    pub flags: c_int,
    pub start_time: c_int,
    pub restart_seconds: c_int,
    pub library_name: [u8; 1024],
    pub function_name: [u8; 96],
    pub arguments: [u8; 148],
}

/// `PlannedStmt`.
#[repr(C)]
pub struct PlannedStatement {
    _plan: [u8; 144],
    pub utility_statement: *const Node,
}

/// A parse node whose leading fields are pointers.
#[repr(C)]
pub struct Node {
    pub tag: c_int,
    pub fields: [*const c_void; 0],
}

/// `List`.
#[repr(C)]
pub struct List {
    _tag: c_int,
    pub length: c_int,
    _capacity: c_int,
    pub elements: *const *const Node,
}

pub type Hook = Option<unsafe extern "C" fn()>;
pub type Opaque = *mut c_void;
pub type UtilityFunction = unsafe extern "C" fn(
    *const PlannedStatement,
    Opaque,
    bool,
    c_int,
    Opaque,
    Opaque,
    Opaque,
    Opaque,
);

unsafe extern "C" {
    pub static mut ArchiveRecoveryRequested: bool;
    pub static mut ConfigReloadPending: c_int;
    pub static mut MainLWLockArray: *mut PaddedLock;
    pub static mut MyBackendType: c_int;
    static mut MyDatabaseId: u32;
    pub static mut MyLatch: Opaque;
    pub static mut PostmasterPid: c_int;
    pub static mut PrimaryConnInfo: *const c_char;
    pub static mut ProcessUtility_hook: Option<UtilityFunction>;
    pub static mut RecentXmin: u32;
    pub static mut RmgrTable: [ResourceManager; 256];
    pub static mut ShutdownRequestPending: c_int;
    pub static mut TransactionXmin: u32;
    pub static mut shmem_request_hook: Hook;
    pub static mut shmem_startup_hook: Hook;
    pub static mut wal_segment_size: c_int;

    pub safe fn BTreeShmemSize() -> usize;
    pub safe fn GetFakeLSNForUnloggedRel() -> u64;
    pub safe fn GetOldestActiveTransactionId() -> u32;
    pub safe fn GetOldestMultiXactId() -> u32;
    pub safe fn GetRedoRecPtr() -> u64;
    safe fn GetXLogInsertRecPtr() -> u64;
    pub safe fn GetXLogReplayRecPtr(timeline: Option<&mut u32>) -> u64;
    pub safe fn HotStandbyActive() -> bool;
    pub safe fn ReadNextFullTransactionId() -> u64;
    pub safe fn RecoveryInProgress() -> bool;
    safe fn RequestCheckpoint(flags: c_int);
    pub safe fn TransactionIdDidAbort(xid: u32) -> bool;
    pub safe fn TransactionIdDidCommit(xid: u32) -> bool;
    pub safe fn TransactionIdIsInProgress(xid: u32) -> bool;
    pub safe fn XLogFlush(position: u64);
    pub safe fn BufTableHashCode(tag: &BufferTag) -> u32;

    pub fn BackgroundWorkerUnblockSignals();
    pub fn BufTableLookup(tag: &BufferTag, hash: u32) -> c_int;
    pub fn DropRelationBuffers(relation: Opaque, forks: *mut c_int, count: c_int, first: *mut u32);
    pub fn EvictUnpinnedBuffer(buffer: c_int, was_flushed: &mut bool) -> bool;
    pub fn GetConfigOption(name: *const c_char, missing_ok: bool, restrict: bool) -> *const c_char;
    pub fn GetNamedLWLockTranche(name: *const c_char) -> *mut PaddedLock;
    pub fn LWLockAcquire(lock: *mut PaddedLock, mode: LockMode) -> bool;
    pub fn LWLockRelease(lock: *mut PaddedLock);
    pub fn ProcessConfigFile(context: c_int);
    pub fn RegisterBackgroundWorker(worker: &mut BackgroundWorker);
    pub fn RegisterXactCallback(callback: extern "C" fn(c_int, Opaque), argument: Opaque);
    pub fn RequestAddinShmemSpace(size: usize);
    pub fn RequestNamedLWLockTranche(name: *const c_char, count: c_int);
    pub fn ResetLatch(latch: Opaque);
    pub fn ResolveRecoveryConflictWithSnapshot(horizon: u32, is_catalog: bool, locator: Locator);
    pub fn ShmemInitStruct(name: *const c_char, size: usize, was_found: &mut bool) -> Opaque;
    pub fn SignalHandlerForConfigReload(signal: c_int);
    pub fn SignalHandlerForShutdownRequest(signal: c_int);
    pub fn WaitLatch(latch: Opaque, events: c_int, timeout_ms: c_long, wait_event: u32) -> c_int;
    pub fn defGetString(option: *const Node) -> *const c_char;
    pub fn errcode(code: c_int) -> c_int;
    pub fn errfinish(file: *const c_char, line: c_int, function: *const c_char);
    pub fn errmsg_internal(format: *const c_char, ...) -> c_int;
    pub fn errstart(level: c_int, domain: *const c_char) -> bool;
    pub fn log_newpage(
        locator: &Locator,
        fork: c_int,
        block: u32,
        page: *mut u8,
        is_standard: bool,
    ) -> u64;
    pub fn pg_checksum_page(page: *mut u8, block: u32) -> u16;
    pub fn pqsignal_be(signal: c_int, handler: unsafe extern "C" fn(c_int));
    pub fn smgrcreate(relation: Opaque, fork: c_int, is_redo: bool);
    pub fn smgrexists(relation: Opaque, fork: c_int) -> bool;
    pub fn smgrnblocks(relation: Opaque, fork: c_int) -> u32;
    pub fn smgropen(locator: Locator, backend: c_int) -> Opaque;
    pub fn smgrzeroextend(relation: Opaque, fork: c_int, block: u32, count: c_int, skip_sync: bool);
    pub fn standard_ProcessUtility(
        statement: *const PlannedStatement,
        query: Opaque,
        is_read_only: bool,
        context: c_int,
        parameters: Opaque,
        environment: Opaque,
        destination: Opaque,
        completion: Opaque,
    );
}

/// Returns whether this process runs recovery.
pub fn is_startup_process() -> bool {
    const STARTUP_BACKEND: c_int = 13;
    // SAFETY: the variable is constant after the process has started.
    unsafe { MyBackendType == STARTUP_BACKEND }
}

/// Returns whether this process performs checkpoints.
pub fn is_checkpointer() -> bool {
    const CHECKPOINTER_BACKEND: c_int = 11;
    // SAFETY: the variable is constant after the process has started.
    unsafe { MyBackendType == CHECKPOINTER_BACKEND }
}

/// Returns whether this process performs the asynchronous reads of others.
pub fn is_io_worker() -> bool {
    const IO_WORKER_BACKEND: c_int = 12;
    // SAFETY: the variable is constant after the process has started.
    unsafe { MyBackendType == IO_WORKER_BACKEND }
}

/// Returns whether this process is connected to a database.
pub fn has_database() -> bool {
    // SAFETY: the variable is private to this single-threaded process.
    unsafe { MyDatabaseId != 0 }
}

/// Returns whether the node, which has opened, replays no further WAL.
pub fn is_at_fixed_position() -> bool {
    // SAFETY: the setting is a C string that is private to this process.
    RecoveryInProgress() && unsafe { *PrimaryConnInfo == 0 }
}

/// Starts a checkpoint or a restartpoint, or ends the pauses of the running one.
pub fn request_checkpoint() {
    const CHECKPOINT_IMMEDIATE: c_int = 0x4;
    RequestCheckpoint(CHECKPOINT_IMMEDIATE);
}

/// Returns the end of the last inserted record. `GetXLogInsertEndRecPtr` exists only since 18.4.
pub fn get_inserted_wal_end() -> u64 {
    exclude_page_header(GetXLogInsertRecPtr())
}

/// Returns the start of the WAL page if `position` is the end of its header, and else `position`.
pub fn exclude_page_header(position: u64) -> u64 {
    // SAFETY: the variable is constant once the control file has been read.
    let header_bytes = if position % unsafe { wal_segment_size as u64 } < 8192 { 40 } else { 24 };
    if position % 8192 == header_bytes { position - header_bytes } else { position }
}

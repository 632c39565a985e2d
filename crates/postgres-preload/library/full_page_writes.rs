//! Writes full-page images only while a stock server may replay the WAL.
//!
//! Unless `full_page_writes` is set, the heartbeat worker turns images on for a physical replication
//! connection or slot or `wal_keep_size`, on any node. They stay on until the WAL of that time is
//! removed, because a standby can resume until then. No physical stream gets WAL from before they
//! were last turned on. See `journal/design/postgres/postgres-full-page-writes.md`.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::fs::{self, File};
use std::io::Write;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use crate::agent::send_request;
use crate::image_scanner::ImageScanner;
use crate::message::Request;
use crate::report::{log_warning, raise_error};
use crate::shared::{get_catch_up_end, get_shared_state};
use crate::{postgres, setting_check, slots, wal_control};

/// The file with [`ImageState::start`]. Metadata snapshots keep it, and PostgreSQL ignores it.
const START_PATH: &str = "pg_logical/surgepage_images_start";

const XLOG_FPW_CHANGE: (u8, u8) = (0, 0x80);

/// How long a consumer waits for a primary to turn images on, and in all for its checkpoint.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(5);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(50);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

unsafe extern "C" {
    static mut fullPageWrites: bool;
    static mut my_wait_event_info: *mut AtomicU32;

    fn XLogBeginInsert();
    fn XLogInsert(resource_manager: u8, info: u8) -> u64;
    fn XLogRegisterData(data: *const bool, length: u32);
    safe fn ProcessInterrupts();
    safe fn RequestXLogSwitch(is_unimportant: bool) -> u64;
    safe fn UpdateFullPageWrites();
    safe fn on_shmem_exit(callback: extern "C" fn(c_int, usize), argument: usize);
}

/// Only the startup process and then the heartbeat worker change the first three fields.
#[repr(C)]
pub struct ImageState {
    /// Whether the end of the WAL has images, and says so in a record.
    is_on: AtomicBool,
    /// While `is_on`, all WAL from here has images.
    start: AtomicU64,
    /// Where recovery from the last replayed checkpoint starts.
    replayed_redo_start: AtomicU64,
    /// The number of processes that serve a stock consumer.
    consumer_count: AtomicU32,
    /// The end of the WAL when a consumer last existed, or 0.
    demand_position: AtomicU64,
    /// Null until the checkpointer's first reload.
    checkpointer_wait_event: AtomicPtr<AtomicU32>,
}

fn get_state() -> &'static ImageState {
    &get_shared_state().images
}

/// Returns whether no configuration file or option has set `full_page_writes`.
fn is_automatic() -> bool {
    setting_check::has_default_value(c"full_page_writes")
}

/// Runs once, when shared memory has been created.
pub fn initialize_state() {
    const REDO_START_OFFSET: usize = 40;
    const FULL_PAGE_WRITES_OFFSET: usize = 56;
    let control = fs::read("global/pg_control").expect("PostgreSQL has read the control file");
    let redo_start = u64::from_le_bytes(control[REDO_START_OFFSET..].as_chunks().0[0]);
    let state = get_state();
    state.is_on.store(control[FULL_PAGE_WRITES_OFFSET] != 0, SeqCst);
    // The file can be newer than the checkpoint.
    state.start.store(read_start_file().min(redo_start), SeqCst);
    state.replayed_redo_start.store(redo_start, SeqCst);
}

fn read_start_file() -> u64 {
    fs::read_to_string(START_PATH).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
}

/// Records that images are on or off after `position`.
fn record_change(is_on: bool, position: u64) {
    let state = get_state();
    if is_on && !state.is_on.load(SeqCst) {
        state.start.store(position, SeqCst);
        let file = File::options().write(true).create(true).truncate(false).open(START_PATH);
        let text = format!("{position:020}");
        if let Err(error) = file.and_then(|mut file| file.write_all(text.as_bytes())) {
            log_warning(format!("surgepage cannot write {START_PATH}: {error}"));
        }
    }
    state.is_on.store(is_on, SeqCst);
}

/// Runs after the redo of a record of the resource manager `XLOG` that ends at `end`.
///
/// # Safety
/// `main_data` must be the main data of a record of `kind`.
pub unsafe fn record_redo(kind: (u8, u8), main_data: *const u8, end: u64) {
    const CHECKPOINTS: [(u8, u8); 2] = [(0, 0x00), (0, 0x10)];
    // SAFETY: guaranteed by the caller. A checkpoint's first field is its redo start.
    unsafe {
        if kind == XLOG_FPW_CHANGE {
            record_change(*main_data != 0, end);
        } else if CHECKPOINTS.contains(&kind) {
            get_state().replayed_redo_start.store(main_data.cast::<u64>().read(), SeqCst);
        }
    }
    continue_previous_state();
}

/// Makes the end of recovery leave images as they are, if this is the startup process.
pub fn continue_previous_state() {
    if postgres::is_startup_process() && is_automatic() {
        // SAFETY: the variable is private to this single-threaded process.
        unsafe { fullPageWrites = get_state().is_on.load(SeqCst) };
    }
}

fn get_segment_bytes() -> u64 {
    // SAFETY: the variable is constant once the control file has been read.
    unsafe { postgres::wal_segment_size as u64 }
}

fn get_wal_end() -> u64 {
    match postgres::RecoveryInProgress() {
        true => get_shared_state().received_wal_end.load(SeqCst).max(get_replay_end()),
        false => postgres::get_inserted_wal_end(),
    }
}

fn get_replay_end() -> u64 {
    postgres::GetXLogReplayRecPtr(None).max(get_catch_up_end().unwrap_or_default())
}

/// Returns whether the segment of `position` has images from its first byte, where streams start.
fn is_segment_covered(position: u64) -> bool {
    let state = get_state();
    state.is_on.load(SeqCst)
        && position - position % get_segment_bytes() >= state.start.load(SeqCst)
}

/// Returns whether a new backup, slot or stream starts in WAL with images.
fn is_ready_for_consumers() -> bool {
    is_segment_covered(match postgres::RecoveryInProgress() {
        true => get_state().replayed_redo_start.load(SeqCst),
        false => postgres::GetRedoRecPtr(),
    })
}

/// Returns whether this process's configuration turns images off for good.
fn is_disabled() -> bool {
    // SAFETY: the variable is private to this single-threaded process.
    !is_automatic() && !unsafe { fullPageWrites }
}

/// Keeps images on until this process ends.
fn register_consumer() {
    static IS_REGISTERED: AtomicBool = AtomicBool::new(false);
    extern "C" fn remove_consumer(_exit_code: c_int, _argument: usize) {
        record_demand();
        get_state().consumer_count.fetch_sub(1, SeqCst);
    }
    if !IS_REGISTERED.swap(true, SeqCst) {
        on_shmem_exit(remove_consumer, 0);
        get_state().consumer_count.fetch_add(1, SeqCst);
    }
}

fn record_demand() {
    get_state().demand_position.fetch_max(get_wal_end(), SeqCst);
}

/// Runs when a physical replication connection has been authenticated.
pub fn prepare_connection() {
    register_consumer();
    wait_for_images();
}

/// Runs before a connection or a function can start a backup, a stream or a physical slot. After a
/// timeout, PostgreSQL refuses a read node's backup, and [`check_streamed_wal`] a stream.
pub fn wait_for_images() {
    let start_time = Instant::now();
    record_demand();
    while !is_disabled() && !postgres::is_at_fixed_position() && !is_ready_for_consumers() {
        let is_on = get_state().is_on.load(SeqCst);
        if start_time.elapsed() > if is_on { CHECKPOINT_TIMEOUT } else { ACTIVATION_TIMEOUT } {
            return;
        }
        std::thread::sleep(POLL_INTERVAL);
        ProcessInterrupts();
        record_demand();
    }
}

/// Raises an error unless a physical stream may get `wal`, which starts at `position`.
pub fn check_streamed_wal(position: u64, wal: &[u8]) {
    thread_local!(static SCANNER: RefCell<ImageScanner> = RefCell::default());
    register_consumer();
    // A read node streams WAL before it replays it. The state, which is read afterwards, covers the
    // replayed WAL.
    let has_unreplayed_change = postgres::RecoveryInProgress()
        && SCANNER
            .with_borrow_mut(|scanner| scanner.find_off_record(position, wal, get_segment_bytes()))
            .is_some_and(|end| end > postgres::GetXLogReplayRecPtr(None));
    let state = get_state();
    let lacks_images =
        has_unreplayed_change || !state.is_on.load(SeqCst) || position < state.start.load(SeqCst);
    if lacks_images && !is_disabled() {
        raise_error(format!(
            "the WAL from {:X}/{:X} lacks full-page images, which a stock server needs: take a new \
             base backup while a primary runs, and give the receiver a physical replication slot",
            position >> 32,
            position as u32
        ));
    }
}

/// Returns whether a consumer exists, or the WAL from which one could resume.
fn has_local_demand() -> bool {
    let state = get_state();
    if state.consumer_count.load(SeqCst) > 0
        || slots::has_physical_slot()
        || wal_control::get_keep_bytes() > 0
    {
        record_demand();
    }
    state.demand_position.load(SeqCst) / get_segment_bytes()
        > wal_control::XLogGetLastRemovedSegno()
}

/// The heartbeat worker's step on a read node.
pub fn report_demand() {
    // A node at a fixed position gets no new WAL, and never removes the WAL of its last consumer.
    let has_demand = !postgres::is_at_fixed_position() && has_local_demand();
    // The worker's own request reports an unreachable agent.
    let _ = send_request(Request::ReportImageDemand { has_demand }, &mut []);
}

/// The heartbeat worker's step on a primary.
pub fn update_images() {
    thread_local!(static IS_FIRST_STEP: Cell<bool> = const { Cell::new(true) });
    let state = get_state();
    let other_demand = send_request(Request::GetImageDemand, &mut []).ok().map(|value| value != 0);
    // The consumers of a previous primary have yet to connect.
    let has_inherited_demand = IS_FIRST_STEP.replace(false)
        && state.is_on.load(SeqCst)
        && send_request(Request::GetLogStart, &mut []).unwrap_or(0) < get_replay_end();
    if other_demand == Some(true) || has_inherited_demand {
        record_demand();
    }
    let has_demand = has_local_demand();
    if !is_automatic() {
        UpdateFullPageWrites();
    } else if has_demand {
        set_full_page_writes(true);
    }
    // PostgreSQL logs no change at the end of recovery, and its checkpointer makes one at a reload.
    let is_on = wal_control::are_full_page_writes_on();
    if is_on != state.is_on.load(SeqCst) {
        record_change(is_on, log_change(is_on));
    }
    if !is_on {
        return;
    }
    if has_demand && !is_ready_for_consumers() {
        if !is_segment_covered(postgres::get_inserted_wal_end()) {
            RequestXLogSwitch(false);
        }
        postgres::request_checkpoint();
    } else if is_automatic()
        && !has_demand
        && other_demand == Some(false)
        && has_checkpointer_finished()
    {
        // A new consumer either sees this store, or has recorded its demand before the next check.
        state.is_on.store(false, SeqCst);
        match has_local_demand() {
            true => state.is_on.store(true, SeqCst),
            false => set_full_page_writes(false),
        }
    }
}

/// Runs before a file is opened with `fopen`, as at a reload.
pub fn record_reload() {
    if postgres::is_checkpointer() {
        // SAFETY: the variable is private to this process, and points into shared memory.
        get_state().checkpointer_wait_event.store(unsafe { my_wait_event_info }, SeqCst);
    }
}

/// Returns whether the checkpointer, if it has turned images on, has also logged that.
fn has_checkpointer_finished() -> bool {
    const WAIT_EVENT_CHECKPOINTER_MAIN: u32 = 0x0500_0004;
    let state = get_state();
    // SAFETY: the pointer is null, or that of a field in shared memory.
    let wait_event = unsafe { state.checkpointer_wait_event.load(SeqCst).as_ref() };
    postgres::GetRedoRecPtr() >= state.start.load(SeqCst)
        || wait_event.is_some_and(|event| event.load(SeqCst) == WAIT_EVENT_CHECKPOINTER_MAIN)
}

fn set_full_page_writes(is_on: bool) {
    // SAFETY: the variable is private to this single-threaded process.
    unsafe { fullPageWrites = is_on };
    UpdateFullPageWrites();
}

/// Returns the end of the record.
fn log_change(is_on: bool) -> u64 {
    // SAFETY: no other record is being assembled, and the data outlives the insertion.
    unsafe {
        XLogBeginInsert();
        XLogRegisterData(&is_on, 1);
        XLogInsert(XLOG_FPW_CHANGE.0, XLOG_FPW_CHANGE.1)
    }
}

//! Logs VACUUM's repair of a wrong all-visible flag, which has no WAL.
//!
//! A warning just before the repair is its only sign. The log hook makes the same change at once,
//! with WAL. So that the hook always runs, PostgreSQL's own `log_min_messages` never hides a warning,
//! and the hook applies the configured value.

use std::ffi::{CStr, c_char, c_int};
use std::sync::OnceLock;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use crate::buffers::LockedBuffer;
use crate::postgres::{self, BufferTag, Locator, MAIN_FORK, Opaque};
use crate::redo::find_buffer;
use crate::report::{ErrorContext, WARNING, convert_text};
use crate::setting_check::find_record;
use crate::visibility_map::{clear_map_bits, get_map_tag};

/// `ErrorData`.
#[repr(C)]
struct Report {
    level: c_int,
    is_logged: bool,
    _location: [usize; 2],
    function_name: *const c_char,
    _domains_and_code: [usize; 3],
    message: *const c_char,
}

/// `config_enum`.
#[repr(C)]
struct EnumSetting {
    _generic: [usize; 18],
    variable: *mut c_int,
    _default_and_check: [usize; 3],
    assign_hook: Option<extern "C" fn(c_int, Opaque)>,
}

type LogHook = Option<unsafe extern "C" fn(*mut Report)>;

unsafe extern "C" {
    static mut emit_log_hook: LogHook;
    static mut log_min_messages: c_int;

    fn BufferIsPermanent(buffer: c_int) -> bool;
}

static PREVIOUS_LOG_HOOK: OnceLock<LogHook> = OnceLock::new();
/// The value of the setting `log_min_messages`.
static CONFIGURED_LEVEL: AtomicI32 = AtomicI32::new(0);

pub fn install_log_hook() {
    // SAFETY: the postmaster has one thread, and the assertion checks the setting's layout.
    unsafe {
        let setting = &mut *find_record(c"log_min_messages").cast::<EnumSetting>();
        assert_eq!(setting.variable, &raw mut log_min_messages, "config_enum has another layout");
        CONFIGURED_LEVEL.store(log_min_messages, Relaxed);
        setting.variable = CONFIGURED_LEVEL.as_ptr();
        setting.assign_hook = Some(assign_level);
        assign_level(log_min_messages, std::ptr::null_mut());
        PREVIOUS_LOG_HOOK.get_or_init(|| (&raw mut emit_log_hook).replace(Some(handle_report)));
    }
}

extern "C" fn assign_level(level: c_int, _extra: Opaque) {
    // SAFETY: the variable is private to this single-threaded process.
    unsafe { log_min_messages = if get_rank(level) > get_rank(WARNING) { WARNING } else { level } };
}

/// Returns the order of `level` in the server's log, where `LOG` is between `ERROR` and `FATAL`.
fn get_rank(level: c_int) -> c_int {
    const LOG_LEVELS: [c_int; 2] = [15, 16];
    if LOG_LEVELS.contains(&level) { 2 * postgres::ERROR + 1 } else { 2 * level }
}

unsafe extern "C" fn handle_report(report: *mut Report) {
    // SAFETY: PostgreSQL passes a valid report. In that function, the error context's argument is an
    // `LVRelState`, which starts with the relation, which starts with its locator. The function has
    // a cleanup lock on the page that its warning names.
    unsafe {
        if (*report).level == WARNING
            && convert_text((*report).function_name) == "lazy_scan_prune"
            && let Some(block) = parse_block(CStr::from_ptr((*report).message))
            && let Some(state) = ErrorContext::get_current_argument()
        {
            let locator = **state.cast::<*const Locator>();
            log_repair(BufferTag { locator, fork: MAIN_FORK, block });
        }
        if get_rank((*report).level) < get_rank(CONFIGURED_LEVEL.load(Relaxed)) {
            (*report).is_logged = false;
        } else if let Some(Some(previous_hook)) = PREVIOUS_LOG_HOOK.get() {
            previous_hook(report);
        }
    }
}

fn parse_block(message: &CStr) -> Option<u32> {
    message.to_string_lossy().rsplit_once(" page ")?.1.parse().ok()
}

/// Clears the bits in the map, and then the flag of the heap page `tag`.
///
/// # Safety
/// This process must have pinned that page and locked it exclusively.
unsafe fn log_repair(tag: BufferTag) {
    const FLAGS_OFFSET: usize = 10;
    const PD_ALL_VISIBLE: u8 = 0x04;
    // SAFETY: guaranteed by the caller. A temporary table has no shared buffer.
    unsafe {
        if let Some(heap_buffer) = find_buffer(&tag).filter(|&buffer| BufferIsPermanent(buffer))
            && let Some(map_tag) = get_map_tag(tag)
        {
            let mut map_buffer = LockedBuffer::read(map_tag);
            map_buffer.log_change(|page| {
                clear_map_bits(page, tag.block);
                true
            });
            map_buffer.release();
            LockedBuffer::from_number(heap_buffer).log_change(|page| {
                page[FLAGS_OFFSET] &= !PD_ALL_VISIBLE;
                true
            });
        }
    }
}

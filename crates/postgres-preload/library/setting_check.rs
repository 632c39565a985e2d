//! Applies the rules of [`crate::settings`] at start, at a reload and in `ALTER SYSTEM`.
//!
//! PostgreSQL passes every value in a configuration file or in `ALTER SYSTEM` to the setting's check
//! hook, even if the command line overrides it. The library wraps those hooks.

use std::ffi::{CStr, CString, c_char, c_int};
use std::sync::OnceLock;

use crate::postgres::{self, Opaque};
use crate::report::{ERRCODE_FEATURE_NOT_SUPPORTED, convert_text, log_warning, raise_error};
use crate::settings::{RESTRICTED_SETTINGS, Restriction, names_only_the_cluster};

const PGC_POSTMASTER: c_int = 1;
const PGC_S_FILE: c_int = 3;

/// `enum config_type`.
#[derive(Clone, Copy)]
#[allow(dead_code, reason = "PostgreSQL creates the values")]
#[repr(C)]
enum ValueType {
    Boolean,
    Integer,
    Real,
    Text,
    Enumeration,
}

/// `struct config_generic`, and the fields of the struct for its `value_type` as 8-byte words.
#[repr(C)]
pub struct SettingRecord {
    name: *const c_char,
    _description_and_flags: [u8; 28],
    value_type: ValueType,
    _status: c_int,
    source: c_int,
    _state: [u8; 96],
    typed_fields: [Option<CheckHook>; 0],
}

type CheckHook = unsafe extern "C" fn(value: Opaque, extra: Opaque, source: c_int) -> bool;

unsafe extern "C" {
    static mut GUC_check_errmsg_string: *mut c_char;
    static mut process_shared_preload_libraries_in_progress: bool;

    fn GUC_check_errcode(code: c_int);
    fn ProcessConfigFileInternal(context: c_int, applies_settings: bool, level: c_int) -> Opaque;
    fn SetConfigOption(name: *const c_char, value: *const c_char, context: c_int, source: c_int);
    fn config_enum_lookup_by_value(record: *mut SettingRecord, value: c_int) -> *const c_char;
    fn find_option(
        name: *const c_char,
        creates_placeholder: bool,
        skips_errors: bool,
        level: c_int,
    ) -> *mut SettingRecord;
    fn pnstrdup(text: *const u8, length: usize) -> *mut c_char;
}

/// The name and PostgreSQL's own check hook of each of [`RESTRICTED_SETTINGS`].
static STOCK_HOOKS: OnceLock<Vec<(CString, Option<CheckHook>)>> = OnceLock::new();

/// A hook is not told its setting, so each setting has its own function.
macro_rules! list_hooks {
    ($($index:literal)*) => { [$(check_new_value::<$index>),*] };
}
const HOOKS: [CheckHook; 40] = list_hooks!(
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19
    20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39
);
const _: () = assert!(RESTRICTED_SETTINGS.len() <= HOOKS.len());

/// Stops the postmaster if a refused value is in effect, warns of each value in the configuration
/// files that the agent has overridden, and installs the hooks.
pub fn check_settings() {
    const DEBUG1: c_int = 14;
    let hooks = RESTRICTED_SETTINGS.iter().zip(HOOKS);
    let stock_hooks = STOCK_HOOKS
        .get_or_init(|| hooks.map(|(setting, hook)| replace_hook(setting.name, hook)).collect());
    for (setting, (name, _)) in RESTRICTED_SETTINGS.iter().zip(stock_hooks) {
        let value = get_setting(name);
        if let Some(reason) = setting.find_refusal(value, value) {
            raise_error(reason);
        }
        if setting.restriction == Restriction::StandbyNames && names_only_the_cluster(value) {
            // SAFETY: the arguments are C strings, and the record lasts as long as the process.
            unsafe {
                let source = (*find_record(name)).source;
                SetConfigOption(name.as_ptr(), c"".as_ptr(), PGC_POSTMASTER, source);
            }
        }
    }
    // SAFETY: as for the view `pg_file_settings`, the call only checks the files' values.
    unsafe { ProcessConfigFileInternal(PGC_POSTMASTER, false, DEBUG1) };
}

/// Returns the value of the setting `name`, which is valid until the next call or change.
pub fn get_setting(name: &CStr) -> &str {
    // SAFETY: with `missing_ok`, the function raises no error and returns a C string or null.
    unsafe { convert_text(postgres::GetConfigOption(name.as_ptr(), true, false)) }
}

/// Returns whether nothing has set the setting `name`.
pub fn has_default_value(name: &CStr) -> bool {
    const PGC_S_DEFAULT: c_int = 0;
    // SAFETY: the record is private to this process, and lasts as long.
    unsafe { (*find_record(name)).source == PGC_S_DEFAULT }
}

pub fn find_record(name: &CStr) -> *mut SettingRecord {
    // SAFETY: `name` is a C string. An unknown name raises an error.
    unsafe { find_option(name.as_ptr(), false, false, postgres::ERROR) }
}

fn replace_hook(name: &str, hook: CheckHook) -> (CString, Option<CheckHook>) {
    let name = CString::new(name).expect("a setting's name has no NUL");
    // SAFETY: the hook follows the variable, the default and, if the type has them, the range or
    // the options. The postmaster has one thread and no children yet.
    let stock_hook = unsafe {
        let record = find_record(&name);
        let index = match (*record).value_type {
            ValueType::Boolean | ValueType::Text => 2,
            ValueType::Integer | ValueType::Enumeration => 3,
            ValueType::Real => 4,
        };
        (&raw mut (*record).typed_fields).cast::<Option<CheckHook>>().add(index).replace(Some(hook))
    };
    (name, stock_hook)
}

unsafe extern "C" fn check_new_value<const INDEX: usize>(
    value: Opaque,
    extra: Opaque,
    source: c_int,
) -> bool {
    let (name, stock_hook) = &STOCK_HOOKS.get().expect("the hooks are installed")[INDEX];
    // SAFETY: PostgreSQL passes a value of the setting's type, and the arguments are forwarded.
    unsafe {
        (source != PGC_S_FILE || check_file_value(INDEX, name, value))
            && stock_hook.is_none_or(|hook| hook(value, extra, source))
    }
}

/// # Safety
/// `value` must point to a new value of the setting `name`, which has `index`.
unsafe fn check_file_value(index: usize, name: &CStr, value: Opaque) -> bool {
    let (setting, record) = (&RESTRICTED_SETTINGS[index], find_record(name));
    // SAFETY: guaranteed by the caller. A check hook may edit a text value and set the error.
    unsafe {
        let text = match (*record).value_type {
            ValueType::Boolean => if *value.cast() { "on" } else { "off" }.to_owned(),
            ValueType::Integer => (*value.cast::<c_int>()).to_string(),
            ValueType::Real => (*value.cast::<f64>()).to_string(),
            ValueType::Text => convert_text(*value.cast()).to_owned(),
            ValueType::Enumeration => {
                convert_text(config_enum_lookup_by_value(record, *value.cast())).to_owned()
            }
        };
        if setting.restriction == Restriction::StandbyNames && names_only_the_cluster(&text) {
            **value.cast::<*mut c_char>() = 0;
        }
        let Some(reason) = setting.find_refusal(&text, get_setting(name)) else { return true };
        if process_shared_preload_libraries_in_progress {
            log_warning(format!("a value in the configuration files is overridden: {reason}"));
            return true;
        }
        GUC_check_errcode(ERRCODE_FEATURE_NOT_SUPPORTED);
        GUC_check_errmsg_string = pnstrdup(reason.as_ptr(), reason.len());
        false
    }
}

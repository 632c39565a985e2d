//! Refuses the builds, settings and statements with which a compute node would be incorrect.

use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::null;
use std::sync::OnceLock;

use crate::descriptor::has_seen_open;
use crate::postgres::{self, List, Node, Opaque, PlannedStatement, UtilityFunction};
use crate::settings::{RESTRICTED_SETTINGS, find_setting_refusal};
use crate::shared::get_catch_up_end;

/// The build that the declarations in [`postgres`] describe.
const EXPECTED_BUILD: [(&str, &str); 4] = [
    ("server_version_num", "180006"),
    ("block_size", "8192"),
    ("wal_block_size", "8192"),
    ("segment_size", "131072"),
];

static NEXT_UTILITY_FUNCTION: OnceLock<UtilityFunction> = OnceLock::new();

/// Stops the postmaster unless it can be a compute node.
pub fn check_server() {
    if let Some(reason) = find_server_refusal() {
        raise_error(reason);
    }
}

pub fn install_statement_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    let previous_hook =
        unsafe { (&raw mut postgres::ProcessUtility_hook).replace(Some(process_utility)) };
    NEXT_UTILITY_FUNCTION
        .get_or_init(|| previous_hook.unwrap_or(postgres::standard_ProcessUtility));
}

fn find_server_refusal() -> Option<String> {
    // The postmaster has already opened the control file.
    if !has_seen_open() || get_catch_up_end().is_none() {
        return Some("only `surgepage postgres start` can start a compute node".to_owned());
    }
    for (name, expected) in EXPECTED_BUILD {
        let value = get_setting(name);
        if value != expected {
            return Some(format!("surgepage needs {name} = {expected}, but it is {value}"));
        }
    }
    RESTRICTED_SETTINGS
        .iter()
        .find_map(|setting| find_setting_refusal(setting.name, &get_setting(setting.name)))
}

fn get_setting(name: &str) -> String {
    let name = CString::new(name).unwrap_or_default();
    // SAFETY: with `missing_ok`, the function raises no error and returns a C string or null.
    unsafe { convert_text(postgres::GetConfigOption(name.as_ptr(), true, false)) }.to_owned()
}

#[allow(clippy::too_many_arguments, reason = "PostgreSQL defines the signature")]
unsafe extern "C" fn process_utility(
    statement: *const PlannedStatement,
    query: Opaque,
    is_read_only: bool,
    context: c_int,
    parameters: Opaque,
    environment: Opaque,
    destination: Opaque,
    completion: Opaque,
) {
    let next_function = NEXT_UTILITY_FUNCTION.get().expect("the hook is installed");
    // SAFETY: PostgreSQL passes a utility statement, and the arguments are forwarded unchanged.
    unsafe {
        if let Some(reason) = find_statement_refusal((*statement).utility_statement) {
            raise_error(reason);
        }
        next_function(
            statement,
            query,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion,
        );
    }
}

/// # Safety
/// `statement` must be a valid parse node.
unsafe fn find_statement_refusal(statement: *const Node) -> Option<String> {
    const CREATE_TABLESPACE: c_int = 162;
    const CREATE_DATABASE: c_int = 232;
    const ALTER_DATABASE: c_int = 233;
    const ALTER_SYSTEM: c_int = 237;
    const COPY_REASON: &str = "it copies files without logging their pages";
    // SAFETY: the tag determines the node's fields.
    unsafe {
        let (subject, reason) = match (*statement).tag {
            CREATE_DATABASE => {
                let strategy = postgres::defGetString(find_option(statement, "strategy")?);
                convert_text(strategy).eq_ignore_ascii_case("file_copy").then_some(())?;
                ("CREATE DATABASE with STRATEGY FILE_COPY", COPY_REASON)
            }
            ALTER_DATABASE if find_option(statement, "tablespace").is_some() => {
                ("ALTER DATABASE SET TABLESPACE", COPY_REASON)
            }
            CREATE_TABLESPACE if convert_text(get_field(statement, 2)).starts_with('/') => {
                ("a tablespace LOCATION", "a compute node keeps no files outside its directory")
            }
            ALTER_SYSTEM => {
                let assignment: *const Node = get_field(statement, 0);
                let value = postgres::ExtractSetVariableArgs(assignment).as_ref()?;
                return find_setting_refusal(
                    convert_text(get_field(assignment, 0)),
                    convert_text(value),
                );
            }
            _ => return None,
        };
        Some(format!("surgepage does not support {subject}: {reason}"))
    }
}

/// # Safety
/// The second field of `statement` must be a list of `DefElem` nodes, or null.
unsafe fn find_option(statement: *const Node, name: &str) -> Option<*const Node> {
    // SAFETY: guaranteed by the caller. The second field of a `DefElem` is its name.
    unsafe {
        let list = get_field::<List>(statement, 1).as_ref()?;
        let options = std::slice::from_raw_parts(list.elements, list.length as usize);
        options.iter().copied().find(|&option| convert_text(get_field(option, 1)) == name)
    }
}

/// # Safety
/// `node` must have a pointer field at `index`.
unsafe fn get_field<T>(node: *const Node, index: usize) -> *const T {
    // SAFETY: guaranteed by the caller.
    unsafe { (&raw const (*node).fields).cast::<*const T>().add(index).read() }
}

/// # Safety
/// `text` must be null or a C string that outlives the result.
unsafe fn convert_text<'a>(text: *const c_char) -> &'a str {
    if text.is_null() {
        return "";
    }
    // SAFETY: guaranteed by the caller.
    let bytes = unsafe { CStr::from_ptr(text) }.to_bytes();
    bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid())
}

pub fn raise_error(reason: String) {
    const ERRCODE_FEATURE_NOT_SUPPORTED: c_int = 1088;
    // SAFETY: this is the expansion of `ereport`. PostgreSQL copies the text, which is freed
    // before `errfinish` jumps out of this frame.
    unsafe {
        postgres::errstart(postgres::ERROR, null());
        postgres::errcode(ERRCODE_FEATURE_NOT_SUPPORTED);
        postgres::errmsg_internal(c"%.*s".as_ptr(), reason.len() as c_int, reason.as_ptr());
        drop(reason);
        postgres::errfinish(c"surgepage".as_ptr(), 0, c"raise_error".as_ptr());
    }
}

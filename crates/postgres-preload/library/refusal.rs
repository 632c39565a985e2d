//! Refuses the builds, settings and statements with which a compute node would be incorrect.

use std::ffi::{CStr, c_int};
use std::sync::OnceLock;

use crate::descriptor::has_seen_open;
use crate::postgres::{self, List, Node, Opaque, PlannedStatement, UtilityFunction};
use crate::report::{convert_text, raise_error};
use crate::setting_check::get_setting;
use crate::shared::get_catch_up_end;
use crate::visibility_map::set_server_version;
use crate::{page_images, primary_lease};

/// The build that the declarations in [`postgres`] describe. PostgreSQL checks the major version,
/// and the dynamic linker checks every symbol.
const EXPECTED_BUILD: [(&CStr, &str); 3] =
    [(c"block_size", "8192"), (c"wal_block_size", "8192"), (c"segment_size", "131072")];

type AccessHook = Option<unsafe extern "C" fn(c_int, u32, u32, c_int, Opaque)>;

unsafe extern "C" {
    static mut object_access_hook: AccessHook;
}

static NEXT_ACCESS_HOOK: OnceLock<AccessHook> = OnceLock::new();
static NEXT_UTILITY_FUNCTION: OnceLock<UtilityFunction> = OnceLock::new();

/// Stops the postmaster unless it can be a compute node.
pub fn check_server() {
    if let Some(reason) = find_server_refusal() {
        raise_error(reason);
    }
    set_server_version(get_setting(c"server_version_num").parse().unwrap_or_default());
}

/// Stops the postmaster if an extension has its own WAL records. Runs once all have been loaded.
pub fn check_resource_managers() {
    for id in postgres::BUILTIN_RESOURCE_MANAGER_COUNT..=u8::MAX.into() {
        // SAFETY: the table is constant by now, and each name is null or a static C string.
        let name = unsafe { convert_text(postgres::RmgrTable[id].name) };
        if !name.is_empty() {
            raise_error(format!(
                "surgepage does not support the custom resource manager {name}: page servers \
                 cannot replay its WAL; remove its extension from shared_preload_libraries"
            ));
        }
    }
}

pub fn install_statement_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    let previous_hook =
        unsafe { (&raw mut postgres::ProcessUtility_hook).replace(Some(process_utility)) };
    NEXT_UTILITY_FUNCTION
        .get_or_init(|| previous_hook.unwrap_or(postgres::standard_ProcessUtility));
    // SAFETY: as above.
    let previous_hook = unsafe { (&raw mut object_access_hook).replace(Some(check_object_access)) };
    NEXT_ACCESS_HOOK.get_or_init(|| previous_hook);
}

fn find_server_refusal() -> Option<String> {
    // The postmaster has already opened the control file.
    if !has_seen_open() || get_catch_up_end().is_none() {
        return Some("only `surgepage postgres start` can start a compute node".to_owned());
    }
    for (name, expected) in EXPECTED_BUILD {
        let value = get_setting(name);
        if value != expected {
            return Some(format!("surgepage needs {name:?} = {expected}, but it is {value}"));
        }
    }
    None
}

unsafe extern "C" fn check_object_access(
    access: c_int,
    class_id: u32,
    object_id: u32,
    sub_id: c_int,
    argument: Opaque,
) {
    const OAT_POST_CREATE: c_int = 0;
    const OAT_DROP: c_int = 1;
    const DATABASE_RELATION_ID: u32 = 1262;
    const OAT_FUNCTION_EXECUTE: c_int = 4;
    const PG_BACKUP_START: u32 = 2172;
    const PG_PROMOTE: u32 = 3436;
    const PG_CREATE_PHYSICAL_REPLICATION_SLOT: u32 = 3779;
    let refusal = match (access, object_id) {
        (OAT_FUNCTION_EXECUTE, PG_BACKUP_START) => {
            Some("pg_backup_start(): a copy of the node's files has no pages; use pg_basebackup")
        }
        (OAT_FUNCTION_EXECUTE, PG_PROMOTE) => {
            Some("pg_promote(): it does not fence the primary; use `surgepage postgres promote`")
        }
        _ => None,
    };
    if let Some(refusal) = refusal {
        raise_error(format!("surgepage does not support {refusal}"));
    }
    if (access, class_id) == (OAT_DROP, crate::subscriptions::SUBSCRIPTION_RELATION_ID) {
        crate::subscriptions::keep_synchronization_slots(object_id);
    }
    if (access, class_id) == (OAT_POST_CREATE, DATABASE_RELATION_ID) {
        page_images::record_database_creation(object_id);
    }
    if (access, object_id) == (OAT_FUNCTION_EXECUTE, PG_CREATE_PHYSICAL_REPLICATION_SLOT) {
        crate::full_page_writes::wait_for_images();
    }
    if access == OAT_FUNCTION_EXECUTE {
        primary_lease::check_function_call(object_id);
        crate::reserved_values::record_function_call(object_id);
    }
    if let Some(Some(next_hook)) = NEXT_ACCESS_HOOK.get() {
        // SAFETY: the arguments are forwarded unchanged.
        unsafe { next_hook(access, class_id, object_id, sub_id, argument) };
    }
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
        primary_lease::check_utility_statement((*(*statement).utility_statement).tag);
        crate::subscriptions::check_utility_statement((*(*statement).utility_statement).tag);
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
    crate::reserved_values::save_transaction_id();
}

/// # Safety
/// `statement` must be a valid parse node.
unsafe fn find_statement_refusal(statement: *const Node) -> Option<String> {
    const CREATE_TABLESPACE: c_int = 162;
    const CREATE_DATABASE: c_int = 232;
    const ALTER_DATABASE: c_int = 233;
    const COPY_REASON: &str = "it copies files without logging their pages";
    // SAFETY: the tag determines the node's fields.
    unsafe {
        let (subject, reason) = match (*statement).tag {
            CREATE_DATABASE => {
                let option = find_option(statement, "strategy")?;
                // The third field is the value, which `DEFAULT` leaves null.
                get_field::<Node>(option, 2).as_ref()?;
                let strategy = postgres::defGetString(option);
                convert_text(strategy).eq_ignore_ascii_case("file_copy").then_some(())?;
                ("CREATE DATABASE with STRATEGY FILE_COPY", COPY_REASON)
            }
            ALTER_DATABASE if find_option(statement, "tablespace").is_some() => {
                ("ALTER DATABASE SET TABLESPACE", COPY_REASON)
            }
            CREATE_TABLESPACE if convert_text(get_field(statement, 2)).starts_with('/') => {
                ("a tablespace LOCATION", "a compute node keeps no files outside its directory")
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

//! The PostgreSQL settings that a compute node restricts.

/// A setting and the values with which a compute node is correct.
pub struct RestrictedSetting {
    /// The setting's name.
    pub name: &'static str,
    /// The safe values, as `SHOW` prints them. If there is only one, the agent sets it.
    pub allowed_values: &'static [&'static str],
    /// What goes wrong with any other value.
    pub reason: &'static str,
}

const fn restrict_setting(
    name: &'static str,
    allowed_values: &'static [&'static str],
    reason: &'static str,
) -> RestrictedSetting {
    RestrictedSetting { name, allowed_values, reason }
}

/// Every restricted setting.
pub const RESTRICTED_SETTINGS: [RestrictedSetting; 9] = [
    restrict_setting("io_method", &["worker", "sync"], "io_uring reads bypass the page servers"),
    restrict_setting("wal_level", &["replica", "logical"], "page servers need WAL for every page"),
    restrict_setting("fsync", &["on"], "the WAL sync call is what saves a commit"),
    restrict_setting("wal_sync_method", &["fdatasync"], "fdatasync is what saves a commit"),
    restrict_setting("wal_log_hints", &["on"], "marking a page all-visible must advance its LSN"),
    restrict_setting("restart_after_crash", &["off"], "local files are invalid after a crash"),
    restrict_setting("recovery_prefetch", &["off"], "redo skips the pages that it would prefetch"),
    restrict_setting("debug_io_direct", &[""], "local files use buffered I/O"),
    restrict_setting("archive_mode", &["off"], "the end of a full segment may never be saved"),
];

/// Returns the reason to refuse `value` for the setting `name`, if there is one.
pub fn find_setting_refusal(name: &str, value: &str) -> Option<String> {
    let RestrictedSetting { name, allowed_values, reason } =
        RESTRICTED_SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name))?;
    let is_allowed = allowed_values.iter().any(|allowed| allowed.eq_ignore_ascii_case(value));
    (!is_allowed).then(|| {
        let expected = allowed_values.join("' or '");
        format!("surgepage does not support {name} = '{value}': {reason}; use '{expected}'")
    })
}

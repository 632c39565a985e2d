//! Reports the files that PostgreSQL creates, truncates and removes, so that the agent can tell
//! those changes from another program's.

use std::ffi::c_int;
use std::fs::File;
use std::io::{self, Write};

use crate::message::FILE_JOURNAL_PATH;
use crate::{file_lengths, libc, postgres};

/// Calls `open_file` with `flags`, and records `path` if that call has created it.
pub fn open_and_record(path: &str, flags: c_int, open_file: impl Fn(c_int) -> c_int) -> c_int {
    const O_EXCL: c_int = 0o200;
    if flags & libc::O_CREAT == 0 || !is_recorded(path) {
        return open_file(flags);
    }
    let descriptor = open_file(flags | O_EXCL);
    if descriptor >= 0 {
        append_line('+', path);
    } else if io::Error::last_os_error().kind() == io::ErrorKind::AlreadyExists {
        return open_file(flags);
    }
    descriptor
}

/// Runs before `path` is removed.
pub fn record_removal(path: &str) {
    if is_recorded(path) {
        file_lengths::discard_length(path);
        append_line('-', path);
    }
}

/// Calls `rename_path`, which renames `source` to `target`, and records its effect.
pub fn rename_and_record(source: &str, target: &str, rename_path: impl Fn() -> c_int) -> c_int {
    let [source, target] = [source, target].map(|path| match path.strip_prefix("pg_replslot/") {
        Some(name) if !name.contains('/') => format!("{path}/state"),
        _ => path.to_owned(),
    });
    record_removal(&source);
    let result = rename_path();
    if result == 0 && is_recorded(&target) {
        append_line('=', &target);
    }
    result
}

/// Calls `truncate_file`, and records that as a replacement of `path`.
pub fn truncate_and_record(path: &str, truncate_file: impl FnOnce() -> c_int) -> c_int {
    record_removal(path);
    let result = truncate_file();
    if result == 0 && is_recorded(path) {
        append_line('=', path);
    }
    result
}

/// Runs before `path` is listed. A checkpoint lists `pg_wal` after it has removed dropped relations.
pub fn record_checkpoint_end(path: &str) {
    if path == "pg_wal" && postgres::is_checkpointer() {
        file_lengths::report_lengths();
        append_line('@', &postgres::GetRedoRecPtr().to_string());
    }
}

fn is_recorded(path: &str) -> bool {
    ["base/", "global/", "pg_"].iter().any(|prefix| path.starts_with(prefix))
        && !path.contains("pgsql_tmp")
}

/// A full disk must not prevent a removal, so the agent allocates blocks past the end of the journal.
/// If those run out and the line is lost, the agent stops the node.
pub fn append_line(operation: char, argument: &str) {
    // The first line feed ends any incomplete line.
    let line = format!("\n{operation}{argument}\n");
    let file = File::options().append(true).open(FILE_JOURNAL_PATH);
    let _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
}

//! Old SLRU segments, which the agent restores after the start. PostgreSQL opens, creates, removes or
//! lists one only after the agent has restored it, so it cannot observe the delay.

use crate::agent::send_request;
use crate::message::Request;
use crate::slru::SlruPath;
use crate::{libc, postgres};

/// Waits for `path` if it is an SLRU segment. A failure returns `false` and sets `errno`.
pub fn wait_for_segment(path: &str) -> bool {
    SlruPath::parse(path)
        .filter(|slru_path| slru_path.segment.is_some() && !std::path::Path::new(path).exists())
        .is_none_or(fetch_segments)
}

/// Like [`wait_for_segment`], for every segment in the directory at `path`.
pub fn wait_for_directory(path: &str) -> bool {
    // Recovery walks `.` only to sync every file.
    SlruPath::parse(path)
        .filter(|_| !(path.starts_with("./") && postgres::is_startup_process()))
        .is_none_or(fetch_segments)
}

fn fetch_segments(path: SlruPath) -> bool {
    if send_request(Request::FetchSlruSegments(path), &mut []).is_ok() {
        return true;
    }
    // SAFETY: the pointer is this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    false
}

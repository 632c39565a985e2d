//! Outlasts a shortage of file descriptors, which other processes can cause.

use std::io;
use std::time::Duration;

use rustix::io::Errno;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Repeats `open` while the process or the system has no free descriptor. It blocks.
pub fn wait_for_descriptor<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) =>
            {
                tracing::warn!(%error, "waiting for a free file descriptor");
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

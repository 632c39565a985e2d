//! Reaps the orphans that a container's first process inherits.
//!
//! Linux gives them to the main thread. The command therefore runs on another, whose own children
//! the main thread never waits for.

use std::time::Duration;
use std::{io, thread};

use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The usual stack of a main thread.
const STACK_BYTES: usize = 8 << 20;

/// Runs `command`. Call it on the main thread.
pub fn run_and_reap_orphans<T: Send>(command: impl FnOnce() -> T + Send) -> io::Result<T> {
    if std::process::id() != 1 {
        return Ok(command());
    }
    let (sender, receiver) = std::sync::mpsc::channel();
    thread::scope(|scope| {
        let builder = thread::Builder::new().stack_size(STACK_BYTES);
        builder.spawn_scoped(scope, move || sender.send(command()).is_ok())?;
        loop {
            let flags = WaitPidFlag::WNOHANG | WaitPidFlag::__WNOTHREAD;
            while waitpid(None, Some(flags)).is_ok_and(|status| status != WaitStatus::StillAlive) {}
            match receiver.recv_timeout(POLL_INTERVAL) {
                Err(std::sync::mpsc::RecvTimeoutError::Timeout) => {}
                result => return result.map_err(io::Error::other),
            }
        }
    })
}

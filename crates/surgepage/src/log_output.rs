//! Writes log lines to standard error on a thread, so that a stalled reader stops no other thread.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// Lines beyond this backlog are dropped.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

/// How long a process waits for its backlog before it exits.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

struct Backlog {
    lines: Vec<Vec<u8>>,
    /// It includes the lines that the thread is writing.
    byte_count: usize,
    dropped_line_count: u64,
}

static BACKLOG: Mutex<Backlog> =
    Mutex::new(Backlog { lines: Vec::new(), byte_count: 0, dropped_line_count: 0 });
static BACKLOG_CHANGED: Condvar = Condvar::new();

fn lock_backlog() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().expect("no holder panics")
}

/// Takes one whole line in each write.
pub struct LineWriter;

impl Write for LineWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = lock_backlog();
        if backlog.byte_count < MAX_BACKLOG_BYTES {
            backlog.byte_count += line.len();
            backlog.lines.push(line.to_vec());
            BACKLOG_CHANGED.notify_all();
        } else {
            backlog.dropped_line_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn spawn_output_thread() -> io::Result<()> {
    // `Stderr` has a lock, which a blocked write would keep from other threads.
    let mut output = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    std::thread::Builder::new().name("log-output".to_owned()).spawn(move || {
        loop {
            let backlog =
                BACKLOG_CHANGED.wait_while(lock_backlog(), |backlog| backlog.lines.is_empty());
            let lines = std::mem::take(&mut backlog.expect("no holder panics").lines);
            for line in lines {
                let _ = output.write_all(&line);
                lock_backlog().byte_count -= line.len();
            }
            BACKLOG_CHANGED.notify_all();
            let line_count = std::mem::take(&mut lock_backlog().dropped_line_count);
            if line_count > 0 {
                tracing::warn!(
                    line_count,
                    "log lines were dropped, because standard error was blocked"
                );
            }
        }
    })?;
    Ok(())
}

/// Waits until every line is written, for at most [`FLUSH_TIMEOUT`].
pub fn flush_lines() {
    drop(
        BACKLOG_CHANGED
            .wait_timeout_while(lock_backlog(), FLUSH_TIMEOUT, |backlog| backlog.byte_count > 0),
    );
}

//! Removes large files without stalling their disk.
//!
//! On a file system mounted with `discard`, freeing 16 MiB at once occupies the device for
//! milliseconds. See `journal/design/store/disk-scheduling.md`.

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

const STEP_BYTES: u64 = 1 << 20;

/// A step can stall the whole device, so the pause after it is this many times its duration.
const PAUSE_RATIO: u32 = 100;
const MIN_PAUSE: Duration = Duration::from_millis(32);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The pause while the queue is over half full. It slows some reads by milliseconds.
const BACKLOG_PAUSE: Duration = Duration::from_millis(4);

/// A file that does not fit in the queue is freed at once.
const MAX_QUEUED_FILES: usize = 256;

static QUEUED_FILE_COUNT: AtomicUsize = AtomicUsize::new(0);

static UNLINKED_FILES: LazyLock<mpsc::SyncSender<File>> = LazyLock::new(|| {
    let (sender, files) = mpsc::sync_channel(MAX_QUEUED_FILES);
    thread::spawn(move || {
        for file in files {
            // Closing the file frees whatever a failed step has left.
            let _ = shrink_file(&file);
            QUEUED_FILE_COUNT.fetch_sub(1, Relaxed);
        }
    });
    sender
});

/// Unlinks `path` now, and frees its space in small steps on a background thread. Other open
/// handles see the file shrink.
pub fn remove_file_gradually(path: &Path) -> io::Result<()> {
    let file = crate::wait_for_descriptor(|| File::options().write(true).open(path));
    fs::remove_file(path)?;
    // A damaged file that cannot be opened is freed at once.
    let Ok(file) = file else { return Ok(()) };
    QUEUED_FILE_COUNT.fetch_add(1, Relaxed);
    if UNLINKED_FILES.try_send(file).is_err() {
        QUEUED_FILE_COUNT.fetch_sub(1, Relaxed);
    }
    Ok(())
}

fn shrink_file(file: &File) -> io::Result<()> {
    for step_index in (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        let start = Instant::now();
        file.set_len(step_index * STEP_BYTES)?;
        let pause = (start.elapsed() * PAUSE_RATIO).clamp(MIN_PAUSE, MAX_PAUSE);
        let is_behind = QUEUED_FILE_COUNT.load(Relaxed) > MAX_QUEUED_FILES / 2;
        thread::sleep(if is_behind { BACKLOG_PAUSE } else { pause });
    }
    Ok(())
}

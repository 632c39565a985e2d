//! Removes large files without stalling their disk.
//!
//! On a file system mounted with `discard`, freeing 16 MiB at once occupies the device for
//! milliseconds. See `journal/disk-scheduling.md`.

use std::fs::{self, File};
use std::path::Path;
use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{io, thread};

const STEP_BYTES: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(4);

/// A file that does not fit in the queue is freed at once.
const MAX_QUEUED_FILES: usize = 256;

static UNLINKED_FILES: LazyLock<mpsc::SyncSender<File>> = LazyLock::new(|| {
    let (sender, files) = mpsc::sync_channel(MAX_QUEUED_FILES);
    // Closing a file frees whatever a failed step has left.
    thread::spawn(move || files.into_iter().for_each(|file| drop(shrink_file(&file))));
    sender
});

/// Unlinks `path` now, and frees its space in small steps on a background thread. Other open
/// handles see the file shrink.
pub fn remove_file_gradually(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    fs::remove_file(path)?;
    let _ = UNLINKED_FILES.try_send(file);
    Ok(())
}

fn shrink_file(file: &File) -> io::Result<()> {
    for step_index in (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        file.set_len(step_index * STEP_BYTES)?;
        thread::sleep(STEP_INTERVAL);
    }
    Ok(())
}

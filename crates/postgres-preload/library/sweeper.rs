//! The background worker that removes pages from the overlay once no rule retains them.
//!
//! It finds them from the files' extents, so there is no list of retained pages that could overflow.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::descriptor::Segment;
use crate::overlay::sweep_next_page;
use crate::unlogged::is_unlogged;
use crate::worker::{is_shutdown_requested, run_worker_loop};
use crate::{cache, postgres};

const MIN_PAUSE: Duration = Duration::from_millis(500);
const MAX_PAUSE: Duration = Duration::from_secs(10);

#[unsafe(no_mangle)]
extern "C" fn surgepage_run_sweeper(_argument: usize) {
    run_worker_loop(|| {
        let start_time = Instant::now();
        if !postgres::RecoveryInProgress() {
            for directory in ["base", "global", "pg_tblspc"] {
                report_failure(Path::new(directory), sweep_directory);
            }
        }
        (start_time.elapsed() * 10).clamp(MIN_PAUSE, MAX_PAUSE)
    });
}

fn report_failure(path: &Path, sweep_path: fn(&Path) -> io::Result<()>) {
    // Relations and databases are dropped during a sweep.
    if let Err(error) = sweep_path(path)
        && error.kind() != io::ErrorKind::NotFound
    {
        eprintln!("surgepage: cannot remove evicted pages from {}: {error}", path.display());
    }
}

fn sweep_directory(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => report_failure(&entry.path(), sweep_directory),
            Ok(metadata) if metadata.blocks() > 0 => report_failure(&entry.path(), sweep_file),
            _ => {}
        }
    }
    Ok(())
}

fn sweep_file(path: &Path) -> io::Result<()> {
    let path = path.to_str().unwrap_or_default();
    let segment = Segment::from_path(-1, path);
    let Some(mut segment) = segment
        .filter(|segment| segment.first_page.fork != postgres::INIT_FORK && !is_unlogged(path))
    else {
        return Ok(());
    };
    let file = File::options().read(true).write(true).open(path)?;
    segment.file.0 = file.as_raw_fd();
    let mut start_index = 0;
    // The file may be truncated or replaced at any time, so a ticket precedes each look at it.
    while !is_shutdown_requested()
        && let fill = cache::start_fill()
        && file.metadata()?.nlink() > 0
        && let Some(index) = sweep_next_page(&segment, start_index, fill)?
    {
        start_index = index + 1;
    }
    Ok(())
}

//! The background worker that removes pages from the overlay once no rule retains them.
//!
//! It finds them from the files' extents, so there is no list of retained pages that could overflow.
//! Between pages it also saves the feedback of standbys and prewarms the cache, since a third worker
//! would need a higher `max_worker_processes`.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::descriptor::Segment;
use crate::overlay::sweep_next_page;
use crate::prewarm::Prewarmer;
use crate::restored_pages::are_pages_pending;
use crate::unlogged::is_unlogged;
use crate::worker::{is_shutdown_requested, run_worker_loop};
use crate::{cache, postgres, slots};

const MIN_PAUSE: Duration = Duration::from_millis(500);
const MAX_PAUSE: Duration = Duration::from_secs(10);

#[unsafe(no_mangle)]
extern "C" fn surgepage_run_sweeper(_argument: usize) {
    let (mut next_sweep_time, mut prewarmer) = (Instant::now(), Prewarmer::default());
    run_worker_loop(|| {
        if !postgres::RecoveryInProgress() && !are_pages_pending() {
            slots::save_standby_feedback();
            let start_time = Instant::now();
            if start_time >= next_sweep_time {
                visit_local_files(sweep_file);
                let pause = (start_time.elapsed() * 10).clamp(MIN_PAUSE, MAX_PAUSE);
                next_sweep_time = Instant::now() + pause;
            }
        }
        let is_prewarming = !are_pages_pending() && prewarmer.run_step();
        if is_prewarming { Duration::ZERO } else { slots::SAVE_INTERVAL }
    });
}

type Visitor = fn(&Path, Segment) -> io::Result<()>;

/// Calls `visit` for each overlay file of a permanent relation that holds a page.
pub fn visit_local_files(visit: Visitor) {
    visit_segments(&|path, segment| {
        let is_permanent = segment.first_page.fork != postgres::INIT_FORK
            && !is_unlogged(path.to_str().unwrap_or_default());
        if is_permanent { visit(path, segment) } else { Ok(()) }
    });
}

/// Calls `visit` for each file of any relation that holds a page.
pub fn visit_segments(visit: &dyn Fn(&Path, Segment) -> io::Result<()>) {
    for directory in ["base", "global", "pg_tblspc"].map(Path::new) {
        report_failure(directory, visit_directory(directory, visit));
    }
}

fn report_failure(path: &Path, result: io::Result<()>) {
    // Relations and databases are dropped during a sweep.
    if let Err(error) = result
        && error.kind() != io::ErrorKind::NotFound
    {
        eprintln!("surgepage: cannot process the local pages of {}: {error}", path.display());
    }
}

fn visit_directory(
    directory: &Path,
    visit: &dyn Fn(&Path, Segment) -> io::Result<()>,
) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let result = match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => visit_directory(&entry.path(), visit),
            Ok(metadata) if metadata.blocks() > 0 => {
                let path = entry.path();
                Segment::from_path(-1, path.to_str().unwrap_or_default())
                    .map_or(Ok(()), |segment| visit(&path, segment))
            }
            _ => continue,
        };
        report_failure(&entry.path(), result);
    }
    Ok(())
}

fn sweep_file(path: &Path, mut segment: Segment) -> io::Result<()> {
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
        slots::save_standby_feedback();
    }
    Ok(())
}

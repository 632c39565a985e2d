//! Lets a few backends at a time poll for a missing page before they sleep.

use std::ffi::{c_int, c_short, c_ulong};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::polling::{count_polling_threads, yield_core};
use crate::shared::get_shared_state;

const POLL_DURATION: Duration = Duration::from_micros(300);

/// `struct pollfd`.
#[repr(C)]
struct PollEntry {
    descriptor: c_int,
    events: [c_short; 2],
}

unsafe extern "C" {
    fn poll(entries: &mut PollEntry, count: c_ulong, timeout_ms: c_int) -> c_int;
}

static START_TIME: OnceLock<Instant> = OnceLock::new();

/// Runs once, in the postmaster.
pub fn enable_polling() {
    if count_polling_threads() > 0 {
        START_TIME.get_or_init(Instant::now);
    }
}

/// Returns when `descriptor` is readable, or earlier.
pub fn poll_for_reply(descriptor: c_int) {
    const POLLIN: c_short = 1;
    let Some(start_time) = START_TIME.get() else { return };
    let (shared, now) = (get_shared_state(), start_time.elapsed());
    if now < Duration::from_nanos(shared.polling_resume_time.load(Relaxed)) {
        return;
    }
    if shared.polling_backend_count.fetch_add(1, Relaxed) < count_polling_threads() as u32 {
        let mut entry = PollEntry { descriptor, events: [POLLIN, 0] };
        // SAFETY: the count is that of the entries.
        while unsafe { poll(&mut entry, 1, 0) } == 0 && start_time.elapsed() < now + POLL_DURATION {
            if let Some(backoff) = yield_core() {
                let resume_time = start_time.elapsed() + backoff;
                shared.polling_resume_time.store(resume_time.as_nanos() as u64, Relaxed);
                break;
            }
        }
    }
    shared.polling_backend_count.fetch_sub(1, Relaxed);
}

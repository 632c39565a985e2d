//! Takes the page faults of memory that a blocking caller is about to fill, on spare cores.
//!
//! In a virtual machine a first touch can cost 3 s for each GB. See
//! `journal/design/store/restart-time.md`.

use std::ops::Range;
use std::sync::mpsc::{Sender, channel};

use crate::affinity::unpin_thread;

const THREAD_COUNT: usize = 3;

/// Its threads start with the first request, and end after this value.
#[derive(Default)]
pub struct Prefaulter {
    senders: Vec<Sender<Range<usize>>>,
    request_count: usize,
}

impl Prefaulter {
    /// Starts to fault in the anonymous memory at `addresses`, which are whole pages. Any failure
    /// only leaves the faults to the caller.
    pub fn prefault_range(&mut self, addresses: Range<usize>) {
        self.senders.resize_with(THREAD_COUNT, start_thread);
        self.request_count += 1;
        let _ = self.senders[self.request_count % THREAD_COUNT].send(addresses);
    }
}

fn start_thread() -> Sender<Range<usize>> {
    let (sender, receiver) = channel::<Range<usize>>();
    let _ = std::thread::Builder::new().name("prefault".into()).spawn(move || {
        let _ = unpin_thread();
        for range in receiver {
            // SAFETY: this advice changes no contents, whatever is mapped at the addresses.
            unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_POPULATE_WRITE) };
        }
    });
    sender
}

//! What a surgepage node needs from its machine: direct disk I/O, a data directory, background
//! threads, and its own resource use.
//!
//! A [`Disk`] is one thread's queue of asynchronous operations on [`DiskFile`]s. Its owner calls
//! [`Disk::push_request`] any number of times, then [`Disk::submit_requests`] once, and collects
//! results with [`Disk::take_completion`]. With nothing else to do, it awaits
//! [`Disk::wait_for_completion`] on a tokio `current_thread` runtime.

mod affinity;
mod backend;
mod background;
mod descriptors;
mod directory;
mod file;
mod file_system;
mod job;
mod prefault;
mod queue;
mod read_ahead;
mod removal;
mod request;
mod ring;
mod steal;
mod usage;
mod window;

pub use affinity::{find_interrupt_cpu_index, pin_thread, unpin_thread};
pub use backend::Engine;
pub use background::{
    is_background_work_runnable, run_blocking_work, set_lowest_priority, spawn_background_thread,
    yield_if_background,
};
pub use descriptors::wait_for_descriptor;
pub use directory::{DataDirectory, DirectoryError, DiskSpace, Identity, sync_directory};
pub use file::{DiskFile, OpenFailure, Operation, is_memory_backed};
pub use file_system::SpaceReuse;
pub use prefault::Prefaulter;
pub use queue::Disk;
pub use read_ahead::ReadAhead;
pub use removal::remove_file_gradually;
pub use request::{Completion, Priority, Request};
pub use steal::{
    CpuTicks, compute_granted_percent, compute_steal_fraction, read_cpu_ticks, subtract_ticks,
};
pub use surgepage_format::{AlignedBuffer, BLOCK_BYTES};
pub use usage::{get_process_usage, get_thread_cpu_time, limit_heap_retention};

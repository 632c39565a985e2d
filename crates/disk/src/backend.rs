//! The three ways to perform a system call: io_uring, a thread pool, and inline.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::task::{Context, Poll};

use tokio::task::JoinSet;

use crate::file::is_memory_backed;
use crate::job::{FinishedPart, Job};
use crate::ring::{Ring, create_io_uring};

/// How a [`crate::Disk`] performs operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    /// Through io_uring.
    IoUring,
    /// On the runtime's blocking threads, where io_uring is forbidden.
    ThreadPool,
    /// On the calling thread, for a file system in memory. There an operation is only a copy,
    /// which io_uring would hand to a kernel thread.
    Inline,
}

impl Engine {
    /// Returns the best engine for the files in `directory`.
    pub fn choose_for_directory(directory: &Path) -> io::Result<Self> {
        if is_memory_backed(&rustix::fs::statfs(directory)?) {
            return Ok(Self::Inline);
        }
        if let Err(error) = create_io_uring() {
            tracing::warn!(%error, "io_uring is unavailable, so disk I/O uses a thread pool");
            return Ok(Self::ThreadPool);
        }
        Ok(Self::IoUring)
    }
}

pub(crate) enum Backend<Buffer> {
    IoUring(Box<Ring<Buffer>>),
    ThreadPool(JoinSet<FinishedPart<Buffer>>),
    Inline(VecDeque<FinishedPart<Buffer>>),
}

impl<Buffer: AsRef<[u8]> + AsMut<[u8]> + Send + 'static> Backend<Buffer> {
    pub fn new(engine: Engine) -> io::Result<Self> {
        Ok(match engine {
            Engine::IoUring => Self::IoUring(Box::new(Ring::new()?)),
            Engine::ThreadPool => Self::ThreadPool(JoinSet::new()),
            Engine::Inline => Self::Inline(VecDeque::new()),
        })
    }

    #[inline(always)]
    pub fn start_part(&mut self, job: Job<Buffer>) {
        match self {
            Self::IoUring(ring) => ring.start_part(job),
            Self::ThreadPool(tasks) => drop(tasks.spawn_blocking(|| job.run_part())),
            Self::Inline(finished_parts) => finished_parts.push_back(job.run_part()),
        }
    }

    pub fn submit_parts(&mut self) {
        if let Self::IoUring(ring) = self {
            ring.submit_parts();
        }
    }

    #[inline(always)]
    pub fn take_finished_part(&mut self) -> Option<FinishedPart<Buffer>> {
        match self {
            Self::IoUring(ring) => ring.take_finished_part(),
            Self::ThreadPool(tasks) => tasks.try_join_next().and_then(Result::ok),
            Self::Inline(finished_parts) => finished_parts.pop_front(),
        }
    }

    pub fn poll_finished_part(&mut self, context: &mut Context) -> Poll<FinishedPart<Buffer>> {
        let part = match self {
            Self::IoUring(ring) => return ring.poll_finished_part(context),
            // A task fails only when the runtime shuts down.
            Self::ThreadPool(tasks) => {
                std::task::ready!(tasks.poll_join_next(context)).and_then(Result::ok)
            }
            Self::Inline(finished_parts) => finished_parts.pop_front(),
        };
        part.map_or(Poll::Pending, Poll::Ready)
    }
}

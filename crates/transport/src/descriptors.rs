//! Keeps incoming connections from using up the process's file descriptors.
//!
//! The kernel always assigns the lowest free number, so a socket's number shows how many
//! descriptors are in use. The highest numbers form three reserves. Clients get none of them, nodes
//! and operators get one, and two stay free for files, outgoing connections and handshakes.

use std::collections::VecDeque;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};
use surgepage_protocol::ServiceError;
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};

const MAX_RESERVE_SIZE: usize = 1024;

static REQUESTS_RESERVE: AtomicBool = AtomicBool::new(false);

/// Makes this process's connections ask for the reserve of nodes and operators. With TLS, the
/// certificate decides instead.
pub fn request_reserved_connections() {
    REQUESTS_RESERVE.store(true, Relaxed);
}

pub(crate) fn is_reserve_requested() -> bool {
    REQUESTS_RESERVE.load(Relaxed)
}

/// Returns the limit on open files and the size of one reserve.
fn get_limits() -> (usize, usize) {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    (limit, (limit / 8).min(MAX_RESERVE_SIZE))
}

/// Refuses a connection whose `socket` is in a reserve that it may not use.
pub(crate) fn check_descriptor(
    socket: &impl AsRawFd,
    may_use_reserve: bool,
) -> Result<(), ServiceError> {
    let (limit, reserve_size) = get_limits();
    if (socket.as_raw_fd() as usize) < limit - (3 - usize::from(may_use_reserve)) * reserve_size {
        return Ok(());
    }
    Err(ServiceError::unavailable(format!("the node is near its limit of {limit} open files")))
}

/// The short-lived tasks of accepted sockets. Beyond a limit the oldest are dropped, so idle
/// sockets can neither keep a peer out nor use up the descriptors.
pub struct SocketTasks<T> {
    max_task_count: usize,
    /// The limit in force, which is lower while descriptors are short.
    task_limit: usize,
    tasks: JoinSet<T>,
    /// The handles of `tasks`, oldest first. Some may have ended.
    handles: VecDeque<AbortHandle>,
}

impl<T: Send + 'static> SocketTasks<T> {
    /// Creates an empty set.
    pub fn new(max_task_count: usize) -> Self {
        Self {
            max_task_count,
            task_limit: max_task_count,
            tasks: JoinSet::new(),
            handles: VecDeque::new(),
        }
    }

    /// Returns whether to accept another socket. If not, call [`Self::join_next`].
    pub fn has_capacity(&self) -> bool {
        self.tasks.len() <= self.task_limit
    }

    /// Runs `serve_socket` as a task.
    pub fn spawn_task<Task: Future<Output = T> + Send + 'static>(
        &mut self,
        socket: TcpStream,
        serve_socket: impl FnOnce(TcpStream) -> Task,
    ) {
        let (limit, reserve_size) = get_limits();
        let is_short = check_descriptor(&socket, false).is_err();
        self.task_limit =
            self.max_task_count.min(if is_short { reserve_size / 2 } else { limit / 4 });
        if self.handles.len() >= self.task_limit {
            self.handles.retain(|task| !task.is_finished());
        }
        // The box is freed when the task ends, although `handles` still has its handle.
        self.handles.push_back(self.tasks.spawn(Box::pin(serve_socket(socket))));
        let excess_count = self.handles.len().saturating_sub(self.task_limit);
        self.handles.drain(..excess_count).for_each(|task| task.abort());
    }

    /// Waits until a task ends, and returns its result unless it was dropped. It is cancel-safe.
    pub async fn join_next(&mut self) -> Option<T> {
        match self.tasks.join_next().await {
            Some(result) => result.ok(),
            None => std::future::pending().await,
        }
    }
}

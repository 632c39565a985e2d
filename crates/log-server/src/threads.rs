//! The threads of a replica. Each stage of a commit has one, and no stage has two: threads that share
//! work wake each other, contend for the replica, and queue for the same few CPUs
//! (journal/design/log/commit-tail.md).

use std::io;

use surgepage_config::ClusterConfig;
use tokio::runtime::{Builder, Handle, Runtime};

/// The reports and connections of more workers than this need a second network thread.
const MAX_WORKERS_FOR_ONE_THREAD: usize = 100;

const WORKERS_PER_EXTRA_THREAD: usize = 2500;

/// A busy network thread polls its sockets after this many tasks. Tokio's default of 61 appends
/// takes longer than a commit.
const TASKS_PER_SOCKET_POLL: u32 = 8;

pub(crate) fn count_workers(config: &ClusterConfig) -> usize {
    config.page_servers.iter().map(|server| usize::from(server.worker_count)).sum()
}

/// Builds the runtime for the connections of clients and page servers.
pub(crate) fn build_network_runtime(config: &ClusterConfig) -> io::Result<Runtime> {
    let thread_count = match count_workers(config) {
        0..=MAX_WORKERS_FOR_ONE_THREAD => 1,
        worker_count => 2 + worker_count / WORKERS_PER_EXTRA_THREAD,
    };
    Builder::new_multi_thread()
        .worker_threads(thread_count.min(std::thread::available_parallelism()?.get()))
        .event_interval(TASKS_PER_SOCKET_POLL)
        .thread_name("log-network")
        .enable_all()
        .build()
}

/// Starts a thread with a runtime of its own, which runs until the process exits.
pub(crate) fn spawn_runtime_thread(name: &str) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let run_tasks = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name.to_owned()).spawn(run_tasks)?;
    Ok(handle)
}

//! Runs the per-shard work of an import, export or restore on every core.

use std::num::NonZero;
use std::sync::{Arc, Mutex};

use serde::Serialize;
use surgepage_format::Position;
use surgepage_protocol::shard::{ShardId, ShardSet};
use tokio::task::JoinSet;

use crate::ArchiveError;

/// Bounds memory, since each task holds the pages of one shard.
const MAX_TASK_COUNT: usize = 16;

/// The result of an import, export or restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TransferSummary {
    /// The position of the pages.
    pub position: Position,
    /// The pages that this run copied.
    pub page_count: u64,
    /// The shards that an earlier, interrupted run had completed.
    pub resumed_shard_count: u32,
}

/// The shards that no task has taken yet.
#[derive(Clone)]
pub(crate) struct ShardQueue(Arc<Mutex<ShardSet>>);

impl Iterator for ShardQueue {
    type Item = ShardId;

    fn next(&mut self) -> Option<ShardId> {
        self.0.lock().expect("no task panics with the lock").0.pop_first()
    }
}

/// Runs tasks that take shards from one queue. Returns the sum of the page counts that they return.
pub(crate) async fn run_shard_tasks<Task>(
    shards: ShardSet,
    create_task: impl Fn(ShardQueue) -> Task,
) -> Result<u64, ArchiveError>
where
    Task: Future<Output = Result<u64, ArchiveError>> + Send + 'static,
{
    run_limited_shard_tasks(shards, MAX_TASK_COUNT, create_task).await
}

/// Like [`run_shard_tasks`], with at most `max_task_count` tasks.
pub(crate) async fn run_limited_shard_tasks<Task>(
    shards: ShardSet,
    max_task_count: usize,
    create_task: impl Fn(ShardQueue) -> Task,
) -> Result<u64, ArchiveError>
where
    Task: Future<Output = Result<u64, ArchiveError>> + Send + 'static,
{
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let queue = ShardQueue(Arc::new(Mutex::new(shards)));
    let task_count = (2 * core_count).min(MAX_TASK_COUNT).min(max_task_count);
    let mut tasks: JoinSet<_> = (0..task_count).map(|_| create_task(queue.clone())).collect();
    let mut page_count = 0;
    while let Some(result) = tasks.join_next().await {
        page_count += result.map_err(object_store::Error::from)??;
    }
    Ok(page_count)
}

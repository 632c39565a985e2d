//! Divides the live subscribers among threads, by connection.
//!
//! Each partition scans every batch and copies the records of its own shards. That repeats the
//! cheapest part of the work, and no partition waits for another (journal/fan-out.md).

use std::io;
use std::sync::Arc;

use tokio::sync::mpsc;

use super::Subscribers;
use super::live::LiveFanout;
use crate::LogHandle;

const WORKERS_PER_PARTITION: usize = 128;

/// With more partitions, the repeated scan would cost more than a partition's sends.
const MAX_PARTITION_COUNT: usize = 16;

const MAX_QUEUED_JOINS: usize = 1024;

/// The queue of joining subscribers of each partition.
#[derive(Clone)]
pub(super) struct LivePartitions(Arc<[mpsc::Sender<Subscribers>]>);

impl LivePartitions {
    /// Starts the partitions. Several get their own threads, so that replication never queues
    /// behind their sends. A single one is a task, which saves a wake-up.
    pub fn spawn(
        handle: &LogHandle,
        catch_up_sender: &mpsc::UnboundedSender<Subscribers>,
    ) -> io::Result<Self> {
        let max_count = MAX_PARTITION_COUNT.min(std::thread::available_parallelism()?.get());
        let worker_count = crate::count_workers(handle.get_config());
        let partition_count = worker_count.div_ceil(WORKERS_PER_PARTITION).clamp(1, max_count);
        let spawn_partition = |_| {
            let (join_sender, join_receiver) = mpsc::channel(MAX_QUEUED_JOINS);
            let fanout = LiveFanout::new(handle.clone(), catch_up_sender.clone());
            let task = fanout.feed_subscribers(join_receiver);
            if partition_count == 1 {
                tokio::spawn(task);
            } else {
                let runtime =
                    tokio::runtime::Builder::new_current_thread().enable_time().build()?;
                let builder = std::thread::Builder::new().name("log-fanout".into());
                builder.spawn(move || runtime.block_on(task))?;
            }
            Ok(join_sender)
        };
        (0..partition_count).map(spawn_partition).collect::<io::Result<_>>().map(Self)
    }

    /// Passes each of `subscribers` to the partition of its connection.
    pub async fn add_subscribers(&self, mut subscribers: Subscribers) {
        for (index, join_sender) in (0..).zip(self.0.iter()) {
            let members = subscribers.extract_if(.., |subscriber| {
                subscriber.target.connection.id % self.0.len() as u64 == index
            });
            let members: Subscribers = members.collect();
            if !members.is_empty() {
                let _ = join_sender.send(members).await;
            }
        }
    }
}

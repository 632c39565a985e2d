//! Divides the live subscribers among threads, by connection.
//!
//! Each partition scans every batch and copies the records of its own shards. That repeats the
//! cheapest part of the work, and no partition waits for another (journal/design/log/fan-out.md).

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use surgepage_transport::FrameSender;
use tokio::sync::mpsc;

use super::Subscribers;
use super::live::LiveFanout;
use super::target::{JoinSender, SubscriberConnection};
use crate::LogHandle;
use crate::threads::{count_workers, spawn_runtime_thread};

const WORKERS_PER_PARTITION: usize = 100;

/// With more partitions, the repeated scan would cost more than a partition's sends.
const MAX_PARTITION_COUNT: usize = 16;

const MAX_QUEUED_JOINS: usize = 1024;

/// The partitions, which start as the cluster grows.
pub(super) struct LivePartitions {
    catch_up_sender: mpsc::UnboundedSender<Subscribers>,
    max_thread_count: usize,
    state: Mutex<PartitionState>,
}

#[derive(Default)]
struct PartitionState {
    /// These have their own threads, so that replication never queues behind their sends.
    partitions: Vec<JoinSender>,
    connection_count: u64,
}

impl LivePartitions {
    pub fn new(catch_up_sender: mpsc::UnboundedSender<Subscribers>) -> io::Result<Self> {
        let max_thread_count = MAX_PARTITION_COUNT.min(std::thread::available_parallelism()?.get());
        Ok(Self { catch_up_sender, max_thread_count, state: Mutex::default() })
    }

    /// Assigns the connection of `sender` to the partition with the fewest connections.
    pub fn add_connection(
        &self,
        handle: &LogHandle,
        sender: FrameSender,
    ) -> io::Result<SubscriberConnection> {
        // Servers may have been added since this replica read its configuration.
        let subscriber_count = handle.0.gauges.subscriber_count.load(Relaxed) as usize;
        let worker_count = subscriber_count.max(count_workers(handle.get_config()));
        let thread_count =
            worker_count.div_ceil(WORKERS_PER_PARTITION).clamp(1, self.max_thread_count);
        let mut state = self.state.lock().expect("no holder panics");
        if thread_count > state.partitions.len() {
            let partition = self.spawn_thread(handle)?;
            state.partitions.push(partition);
        }
        state.connection_count += 1;
        let partition =
            state.partitions.iter().min_by_key(|partition| Arc::strong_count(partition));
        let join_sender = partition.expect("thread_count is at least 1").clone();
        Ok(SubscriberConnection::new(state.connection_count, sender, join_sender))
    }

    fn spawn_thread(&self, handle: &LogHandle) -> io::Result<JoinSender> {
        let (join_sender, join_receiver) = mpsc::channel(MAX_QUEUED_JOINS);
        let fanout = LiveFanout::new(handle.clone(), self.catch_up_sender.clone());
        spawn_runtime_thread("log-fanout")?.spawn(fanout.feed_subscribers(join_receiver));
        Ok(join_sender.into())
    }
}

/// Passes each of `subscribers` to the partition of its connection.
pub(super) async fn join_partitions(mut subscribers: Subscribers) {
    while let Some(first) = subscribers.first() {
        let join_sender = first.target.connection.join_sender.clone();
        let members = subscribers.extract_if(.., |subscriber| {
            Arc::ptr_eq(&subscriber.target.connection.join_sender, &join_sender)
        });
        let members = members.collect();
        let _ = join_sender.send(members).await;
    }
}

//! Reads the blocks of a reconstruction's snapshots ahead, in the order of their shards, with few
//! and large requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::shard::ShardId;

use crate::catalog::ShardSnapshot;
use crate::snapshot::{BlockLocation, SnapshotName, build_pack_path};
use crate::{Archive, ArchiveError, StoredPage};

/// A request takes no further block at this fraction of the buffer, or at the largest size.
const MIN_REQUESTS_IN_FLIGHT: u64 = 16;
const MAX_REQUEST_BYTES: u64 = 2 << 20;

const MAX_REQUESTS_IN_FLIGHT: usize = 64;

/// Adjacent blocks of one pack.
struct Request {
    path: Path,
    bytes: Range<u64>,
    unread_block_count: usize,
    /// It gives `None` after any failure. The block's own request then reports the error.
    task: Option<Shared<BoxFuture<'static, Option<Bytes>>>>,
}

#[derive(Default)]
struct Queue {
    requests: Vec<Request>,
    /// The request of each block that nobody has read, by snapshot id, pack index and offset.
    request_indexes: BTreeMap<(u64, u32, u64), usize>,
    /// The first request that has not started.
    next_index: usize,
    started_count: usize,
    started_bytes: u64,
}

pub(crate) struct ReadAhead {
    archive: Archive,
    buffer_bytes: u64,
    queue: Mutex<Queue>,
}

impl ReadAhead {
    pub fn new(
        archive: Archive,
        snapshots: &BTreeMap<ShardId, ShardSnapshot>,
        buffer_bytes: u64,
    ) -> Self {
        let max_request_bytes = MAX_REQUEST_BYTES.min(buffer_bytes / MIN_REQUESTS_IN_FLIGHT);
        let (mut queue, mut last_indexes) = (Queue::default(), BTreeMap::new());
        for ShardSnapshot { name, blocks, .. } in snapshots.values() {
            for BlockLocation { pack_index, bytes, .. } in blocks {
                let requests = &mut queue.requests;
                let index = last_indexes.entry((name.id, *pack_index)).or_insert(requests.len());
                let continues_request = requests.get(*index).is_some_and(|last| {
                    last.bytes.end == bytes.start
                        && bytes.end - last.bytes.start <= max_request_bytes
                });
                if !continues_request {
                    *index = requests.len();
                    let (path, bytes) = (build_pack_path(name.id, *pack_index), bytes.clone());
                    requests.push(Request { path, bytes, unread_block_count: 0, task: None });
                }
                requests[*index].bytes.end = bytes.end;
                requests[*index].unread_block_count += 1;
                queue.request_indexes.insert((name.id, *pack_index, bytes.start), *index);
            }
        }
        Self { archive, buffer_bytes, queue: queue.into() }
    }

    /// Has the contract of [`Archive::read_block`]. Only a block's first read is served ahead.
    pub async fn read_block(
        &self,
        snapshot: SnapshotName,
        shard: ShardId,
        location: &BlockLocation,
    ) -> Result<(Position, Vec<StoredPage>), ArchiveError> {
        if let Some((start, task)) = self.take_block(snapshot, location)
            && let Some(bytes) = task.await
        {
            let range =
                (location.bytes.start - start) as usize..(location.bytes.end - start) as usize;
            return self.archive.decode_block(snapshot, shard, location, bytes.slice(range));
        }
        self.archive.read_block(snapshot, shard, location).await
    }

    /// Starts the requests that fit, and returns the offset and the task of that of `location`.
    fn take_block(
        &self,
        snapshot: SnapshotName,
        location: &BlockLocation,
    ) -> Option<(u64, Shared<BoxFuture<'static, Option<Bytes>>>)> {
        let queue = &mut *self.queue.lock().expect("no holder of the lock panics");
        let index = queue.request_indexes.remove(&(
            snapshot.id,
            location.pack_index,
            location.bytes.start,
        ))?;
        while let Some(request) = queue.requests.get_mut(queue.next_index)
            && queue.started_count < MAX_REQUESTS_IN_FLIGHT
            && queue.started_bytes + (request.bytes.end - request.bytes.start) <= self.buffer_bytes
        {
            queue.next_index += 1;
            if request.unread_block_count > 0 {
                let (archive, path, bytes) =
                    (self.archive.clone(), request.path.clone(), request.bytes.clone());
                (queue.started_count, queue.started_bytes) =
                    (queue.started_count + 1, queue.started_bytes + bytes.end - bytes.start);
                let task =
                    tokio::spawn(async move { archive.read_exact_range(&path, bytes).await.ok() });
                request.task = Some(task.map(|result| result.ok().flatten()).boxed().shared());
            }
        }
        let request = &mut queue.requests[index];
        request.unread_block_count -= 1;
        let task = request.task.clone()?;
        if request.unread_block_count == 0 {
            request.task = None;
            queue.started_count -= 1;
            queue.started_bytes -= request.bytes.end - request.bytes.start;
        }
        Some((request.bytes.start, task))
    }
}

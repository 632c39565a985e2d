//! Starting the reads of an event loop in groups, which share one wake-up and their system calls.

use std::mem::take;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use pyo3::intern;
use pyo3::prelude::*;
use tokio::runtime::Handle;

use crate::interpreter::call_method;

/// A group of this size starts at once, so that the runtime and the event loop work in parallel.
const MAX_GROUP_READS: usize = 16;

/// The reads of one event loop. While few are in progress, each starts at once. Otherwise they wait
/// for a full group, or for the loop's next iteration.
#[derive(Default)]
pub struct ReadBatcher {
    group: Mutex<Option<Group>>,
    unfinished_count: AtomicUsize,
}

struct Group {
    runtime: Handle,
    reads: Vec<BoxFuture<'static, ()>>,
}

impl ReadBatcher {
    /// Runs `read` on `runtime`. `future` is an `asyncio.Future` of this batcher's event loop.
    pub fn add_read(
        self: &Arc<Self>,
        future: &Bound<'_, PyAny>,
        runtime: &Handle,
        read: BoxFuture<'static, ()>,
    ) -> PyResult<()> {
        let is_lightly_loaded = self.unfinished_count.fetch_add(1, Relaxed) < MAX_GROUP_READS / 2;
        let mut slot = self.group.lock().expect("no holder panics");
        if let Some(other_group) = slot.take_if(|group| group.runtime.id() != runtime.id()) {
            self.start_group(other_group);
        }
        let group =
            slot.get_or_insert_with(|| Group { runtime: runtime.clone(), reads: Vec::new() });
        group.reads.push(read);
        let read_count = group.reads.len();
        drop(slot);
        if is_lightly_loaded || read_count == MAX_GROUP_READS {
            self.start_reads();
        } else if read_count == 1 {
            let py = future.py();
            let starter = GroupStarter(self.clone());
            call_method(future, intern!(py, "get_loop"), ())
                .and_then(|event_loop| {
                    call_method(&event_loop, intern!(py, "call_soon"), (starter,))
                })
                // Later reads would join a group that nothing starts.
                .inspect_err(|_| self.start_reads())?;
        }
        Ok(())
    }

    fn start_reads(self: &Arc<Self>) {
        let group = take(&mut *self.group.lock().expect("no holder panics"));
        group.into_iter().for_each(|group| self.start_group(group));
    }

    /// One task queues all requests before any connection's task sends them.
    fn start_group(self: &Arc<Self>, Group { runtime, reads }: Group) {
        let batcher = self.clone();
        runtime.spawn(async move {
            let mut reads = FuturesUnordered::from_iter(reads);
            while reads.next().await.is_some() {
                batcher.unfinished_count.fetch_sub(1, Relaxed);
            }
        });
    }
}

/// The event loop calls it in its next iteration.
#[pyclass(frozen)]
struct GroupStarter(Arc<ReadBatcher>);

#[pymethods]
impl GroupStarter {
    fn __call__(&self) {
        self.0.start_reads();
    }
}

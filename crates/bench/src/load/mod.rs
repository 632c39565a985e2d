//! The load generator: a pool of threads, each of which drives some of the workload's clients.
//!
//! A run passes through [`preload`], [`phases`] and [`read_back`] on every thread. Every
//! acknowledged append and every answered read goes into the history.

mod arrivals;
pub(crate) mod phases;
mod positions;
pub(crate) mod preload;
pub(crate) mod read_back;
mod read_mix;
mod read_tasks;
mod schedule;
mod session;
mod stalls;
mod timer;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures_util::future::try_join_all;
use surgepage_checker::generator::{BatchSeed, Generator};
use surgepage_checker::history::{Append, Batch, Outcome, Part, Read};
use surgepage_client::{Appended, Client, ClientError, ServiceError};
use surgepage_config::ClusterConfig;
use surgepage_format::{PageId, Position, compute_checksum};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};

pub(crate) use arrivals::{Batching, RateCurve, compute_mean_record_count};
pub(crate) use read_mix::LEASED_READ_FRACTION;
pub(crate) use session::READ_TIMEOUT;

use crate::capture::Capture;
use crate::error::{IoContext, Result};
use crate::recorder::{HistoryFile, Recorder};
use crate::workload::Workload;

/// What every thread of a run shares.
pub(crate) struct RunContext {
    /// After scaling.
    pub workload: Workload,
    pub config: ClusterConfig,
    pub generator: Generator,
    /// Replaces the generator's pages and records.
    pub capture: Option<Arc<Capture>>,
    pub machine: Part,
    /// The zero of the history's times.
    pub epoch: Instant,
    /// The position of each phase's lease, or `u64::MAX` until it is held.
    pub lease_positions: Vec<AtomicU64>,
}

impl RunContext {
    pub fn get_page_id(&self, block: u32) -> PageId {
        match &self.capture {
            Some(capture) => capture.numbering.get_page_id(block),
            None => PageId::new(self.generator.get_config().file, block),
        }
    }

    /// Reverses [`Self::get_page_id`].
    pub fn get_block(&self, page_id: PageId) -> u32 {
        self.capture.as_ref().map_or(page_id.block, |capture| capture.numbering.get_block(page_id))
    }

    /// Returns how many blocks can hold a page once no writer is past `max_fill_offset`.
    pub fn count_blocks(&self, max_fill_offset: u64) -> u32 {
        match &self.capture {
            Some(capture) => capture.numbering.count_blocks(),
            None => self.generator.get_block_count(max_fill_offset),
        }
    }

    fn create_client(&self) -> Result<Client> {
        Client::new(&self.config).name_operation("create a client")
    }
}

/// One thread's totals in the current step, for progress output.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Counters {
    pub saved_bytes: AtomicU64,
    pub answered_reads: AtomicU64,
    pub slow_reads: AtomicU64,
    pub failed_reads: AtomicU64,
}

impl Counters {
    fn reset_all(&self) {
        let Self { saved_bytes, answered_reads, slow_reads, failed_reads } = self;
        for counter in [saved_bytes, answered_reads, slow_reads, failed_reads] {
            counter.store(0, Relaxed);
        }
    }
}

/// The state of one thread of a [`LoadPool`].
pub(crate) struct LoadThread {
    run: Arc<RunContext>,
    thread: Part,
    has_own_cpu: bool,
    counters: Arc<Counters>,
    appends: RefCell<Recorder>,
    reads: RefCell<Recorder>,
    /// The thread's clients, from [`phases::connect_clients`].
    sessions: RefCell<Vec<Rc<session::Session>>>,
    /// Where every writer of the thread generates its batches.
    batch_buffer: RefCell<Vec<u8>>,
}

impl LoadThread {
    /// Returns this thread's share of items that every thread of every machine enumerates.
    fn select_share<T>(&self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        select_part(select_part(items, self.run.machine), self.thread)
    }

    fn get_history_micros(&self, time: Instant) -> u64 {
        (time - self.run.epoch).as_micros() as u64
    }

    fn record_append(&self, client: u32, sent_at: Instant, batch: BatchSeed, saved: Appended) {
        self.counters.saved_bytes.fetch_add(saved.end.bytes_since(saved.start), Relaxed);
        let append = Append {
            client,
            sent_micros: Some(self.get_history_micros(sent_at)),
            start: saved.start.0,
            end: saved.end.0,
            batch: Batch::Generated(batch),
        };
        self.appends.borrow_mut().record(|encoder| encoder.push_append(append));
    }

    /// Records the answer to `request`. An absent page has no bytes.
    fn record_read(&self, request: ReadRequest, answer: Result<&[u8], &ClientError>) {
        self.counters.answered_reads.fetch_add(1, Relaxed);
        let outcome = match answer {
            Ok([]) => Outcome::Absent,
            // It equals the checker's `compute_digest`, and is faster on some CPUs.
            Ok(page) => Outcome::Page(compute_checksum(page)),
            Err(ClientError::Service(ServiceError::NotYetReceived { received, .. })) => {
                Outcome::NotYetReceived(received.0)
            }
            Err(ClientError::Service(ServiceError::TooOld { oldest_readable, .. })) => {
                Outcome::TooOld(oldest_readable.0)
            }
            Err(_) => Outcome::Failed,
        };
        let now = Instant::now();
        let read = Read {
            client: request.client,
            file_index: 0,
            block: request.block,
            position: request.position.0,
            answered_micros: self.get_history_micros(now),
            duration_micros: request.sent_at.map_or(0, |time| (now - time).as_micros() as u32),
            outcome,
        };
        self.reads.borrow_mut().record(|encoder| encoder.push_read(read));
    }
}

fn select_part<T>(items: impl Iterator<Item = T>, part: Part) -> impl Iterator<Item = T> {
    items.skip(part.index as usize).step_by(part.count as usize)
}

#[derive(Clone, Copy)]
struct ReadRequest {
    client: u32,
    block: u32,
    position: Position,
    /// Set if the first refusal ends the read, so that its duration is the server's wait.
    sent_at: Option<Instant>,
}

type Job = Box<dyn FnOnce(Rc<LoadThread>) + Send>;

/// The generator's threads. They stop when it is dropped.
pub(crate) struct LoadPool {
    /// Each holds at most one job.
    job_queues: Vec<mpsc::UnboundedSender<Job>>,
    counters: Vec<Arc<Counters>>,
}

impl LoadPool {
    /// Starts a thread for each entry of `thread_cpus`, pinned if the entry names a CPU.
    pub fn start(
        run: &Arc<RunContext>,
        thread_cpus: &[Option<usize>],
        appends: &HistoryFile,
        reads: &HistoryFile,
    ) -> Result<Self> {
        let mut pool = Self { job_queues: Vec::new(), counters: Vec::new() };
        for (index, &cpu) in (0..).zip(thread_cpus) {
            let (job_queue, mut jobs) = mpsc::unbounded_channel::<Job>();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let runtime = runtime.name_operation("create a runtime")?;
            let (run, counters) = (run.clone(), Arc::new(Counters::default()));
            let (appends, reads) = (appends.create_recorder(), reads.create_recorder());
            let thread = Part { index, count: thread_cpus.len() as u32 };
            pool.job_queues.push(job_queue);
            pool.counters.push(counters.clone());
            let run_jobs = move || {
                let state = Rc::new(LoadThread {
                    run,
                    thread,
                    has_own_cpu: cpu.is_some_and(|cpu| surgepage_disk::pin_thread(&[cpu]).is_ok()),
                    counters,
                    appends: appends.into(),
                    reads: reads.into(),
                    sessions: RefCell::default(),
                    batch_buffer: RefCell::default(),
                });
                LocalSet::new().block_on(&runtime, async {
                    while let Some(job) = jobs.recv().await {
                        job(state.clone());
                    }
                });
            };
            let builder = std::thread::Builder::new().name(format!("load-{index}"));
            builder.spawn(run_jobs).name_operation("start a client thread")?;
        }
        Ok(pool)
    }

    /// Runs `step` on every thread, and flushes the events that it recorded.
    pub async fn run_step<T: Send + 'static>(
        &self,
        step: impl AsyncFnOnce(&Rc<LoadThread>) -> Result<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>> {
        let results = self.job_queues.iter().map(async |job_queue| {
            let ((sender, result), step) = (oneshot::channel(), step.clone());
            let job = move |thread: Rc<LoadThread>| {
                spawn_local(async move {
                    thread.counters.reset_all();
                    let result = step(&thread).await;
                    thread.appends.borrow_mut().flush();
                    thread.reads.borrow_mut().flush();
                    // The receiver is gone if another thread has failed.
                    let _ = sender.send(result);
                });
            };
            assert!(job_queue.send(Box::new(job)).is_ok(), "a client thread has ended");
            result.await.expect("a client thread does not panic")
        });
        try_join_all(results).await
    }

    /// Returns the sum of one counter over all threads.
    pub fn get_total(&self, select: impl Fn(&Counters) -> &AtomicU64) -> u64 {
        self.counters.iter().map(|counters| select(counters).load(Relaxed)).sum()
    }
}

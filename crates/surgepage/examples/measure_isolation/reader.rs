//! The measured client. It changes one of its pages every 10 ms, and reads at its newest saved
//! position with Poisson arrivals. It has a thread of its own, and compares every byte.

use std::cell::RefCell;
use std::rc::Rc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClusterConfig, PageId, Position, Writer};
use surgepage_disk::pin_thread;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, LocalSet};

use crate::neighbour::{TIMEOUT, create_image};

pub const CPU: usize = 2;
pub const FILE: u128 = 1;
pub const PAGE_COUNT: u32 = 8192;

const READ_TIMEOUT: Duration = Duration::from_secs(2);
const WRITE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ReadResults {
    /// The time from each read's scheduled start to its page or its error.
    pub latencies_by_second: Vec<Vec<Duration>>,
    pub failure_count: usize,
}

pub fn find_p99(latencies: &mut [Duration]) -> Duration {
    latencies.sort_unstable();
    latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
}

pub struct Reader {
    stop_sender: oneshot::Sender<()>,
    thread: JoinHandle<Result<ReadResults>>,
}

impl Reader {
    /// Returns once the client has read each of its pages, and the measurement has begun.
    pub async fn start(config: ClusterConfig, read_rate: f64) -> Result<Self> {
        let (start_sender, start_receiver) = oneshot::channel();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::Builder::new().spawn(move || {
            pin_thread(&[CPU])?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            LocalSet::new().block_on(&runtime, async {
                let session = Rc::new(Session::open(&config).await?);
                let _ = start_sender.send(());
                tokio::select! {
                    Err(error) = session.write_pages() => Err(error),
                    results = session.read_pages(read_rate, stop_receiver) => results,
                }
            })
        })?;
        // If the thread has failed, `finish` returns its error.
        let _ = start_receiver.await;
        Ok(Self { stop_sender, thread })
    }

    pub fn finish(self) -> Result<ReadResults> {
        let _ = self.stop_sender.send(());
        self.thread.join().expect("the reader does not panic")
    }
}

/// The client's pages at its newest saved position.
struct Model {
    position: Position,
    /// The bytes that have replaced the start of each page's image.
    prefixes: Vec<Option<[u8; 8]>>,
}

struct Session {
    client: Client,
    writer: Writer,
    model: RefCell<Model>,
}

impl Session {
    async fn open(config: &ClusterConfig) -> Result<Self> {
        let client = Client::new(config)?.with_timeout(TIMEOUT);
        let writer = client.open_writer().await?;
        let position = writer.get_initial_log_end();
        for block in 0..PAGE_COUNT {
            client.get_page(PageId::new(FILE, block), position).await?;
        }
        let model = RefCell::new(Model { position, prefixes: vec![None; PAGE_COUNT as usize] });
        Ok(Self { client: client.with_timeout(READ_TIMEOUT), writer, model })
    }

    /// Returns only with an error.
    async fn write_pages(&self) -> Result<()> {
        loop {
            let (block, prefix) = (fastrand::u32(..PAGE_COUNT), fastrand::u64(..).to_le_bytes());
            let (mut batch, operation) =
                (Vec::new(), Operation::Write { offset: 0, data: &prefix });
            encode_record(&mut batch, PageId::new(FILE, block), operation)?;
            let position = self.writer.append(batch).await?.end;
            self.model.borrow_mut().position = position;
            self.model.borrow_mut().prefixes[block as usize] = Some(prefix);
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }

    async fn read_pages(
        self: &Rc<Self>,
        read_rate: f64,
        mut stop_receiver: oneshot::Receiver<()>,
    ) -> Result<ReadResults> {
        let (mut results, mut reads) = (ReadResults::default(), JoinSet::new());
        let start_time = Instant::now();
        let (mut next_time, mut is_running) = (start_time, true);
        while is_running || !reads.is_empty() {
            is_running &= stop_receiver.try_recv() == Err(oneshot::error::TryRecvError::Empty);
            while is_running && next_time <= Instant::now() {
                let (session, second) = (self.clone(), (next_time - start_time).as_secs() as usize);
                results.latencies_by_second.resize(second + 1, Vec::new());
                reads.spawn_local(async move {
                    (session.read_random_page().await, second, next_time.elapsed())
                });
                next_time += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / read_rate);
            }
            while let Some(read) = reads.try_join_next() {
                let (is_successful, second, latency) = read?;
                results.failure_count += usize::from(!is_successful?);
                results.latencies_by_second[second].push(latency);
            }
            // It polls, because a timer would add up to 1 ms to every latency.
            tokio::task::yield_now().await;
        }
        Ok(results)
    }

    /// Returns whether the read succeeded. A wrong page is an error.
    async fn read_random_page(&self) -> Result<bool> {
        let page_id = PageId::new(FILE, fastrand::u32(..PAGE_COUNT));
        let position = self.model.borrow().position;
        let prefix = self.model.borrow().prefixes[page_id.block as usize];
        let Ok(page) = self.client.get_page(page_id, position).await else { return Ok(false) };
        let mut expected = create_image(page_id.block);
        prefix.inspect(|prefix| expected[..prefix.len()].copy_from_slice(prefix));
        ensure!(
            page.as_deref() == Some(&expected),
            "page {page_id} is wrong at position {position}"
        );
        Ok(true)
    }
}

//! One client of the workload, with its own connections and its own knowledge of positions.
//!
//! Every latency and every timeout counts from the request's scheduled time.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use surgepage_checker::generator::{BatchSeed, Random};
use surgepage_client::{
    Appended, Bytes, Client, ClientError, PendingAppend, ReadOptions, ServiceError, Writer,
};
use surgepage_format::Position;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout_at};

use super::positions::KnownPositions;
use super::read_mix::{ReadAge, ReadChoice};
use super::{LoadThread, ReadRequest, RunContext};
use crate::error::Result;
use crate::report::READ_P99_LIMIT_MS;
use crate::statistics::{LoadStatistics, PhaseStatistics, Window};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// A read fails after this long.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// An append that could not be sent within this time is dropped.
const SEND_TIMEOUT: Duration = Duration::from_secs(1);

/// A client that got no acknowledgement for this long asks for the saved position.
const POSITION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const POSITION_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// When a request is due.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub scheduled_at: Instant,
    pub phase_index: usize,
    pub phase_second: usize,
}

impl Arrival {
    fn get_window(self, phase: &mut PhaseStatistics) -> &mut Window {
        let last_index = phase.windows.len() - 1;
        &mut phase.windows[self.phase_second.min(last_index)]
    }
}

pub(super) struct OfferedAppend {
    pub arrival: Arrival,
    pub seed: u64,
    pub record_count: u16,
}

impl OfferedAppend {
    /// Returns the mean size of a batch of `record_count` records.
    fn estimate_bytes(&self, run: &RunContext) -> u64 {
        let record_mix = run.workload.phases[self.arrival.phase_index].get_record_mix();
        (f64::from(self.record_count) * record_mix.get_mean_record_bytes()) as u64
    }

    /// Appends the records of `batch` to `output`, and returns the writer's next fill offset. With
    /// a capture, that offset counts offered WAL bytes.
    fn encode_batch(&mut self, run: &RunContext, batch: BatchSeed, output: &mut Vec<u8>) -> u64 {
        let (Some(capture), BatchSeed::Phase { fill_offset, .. }) = (&run.capture, batch) else {
            return run.generator.encode_batch(batch, output);
        };
        let next_fill_offset = fill_offset + self.estimate_bytes(run);
        let (records, record_count) = capture.get_records(fill_offset, next_fill_offset);
        self.record_count = record_count.try_into().unwrap_or(u16::MAX);
        output.extend_from_slice(records);
        next_fill_offset
    }
}

struct SentAppend {
    offer: OfferedAppend,
    batch: BatchSeed,
    sent_at: Instant,
    outcome: PendingAppend,
}

/// Where one thread's requests leave their results.
pub(super) struct Measurement {
    pub thread: Rc<LoadThread>,
    /// The start of the first phase.
    pub start: Instant,
    pub statistics: RefCell<LoadStatistics>,
}

impl Measurement {
    /// Counts a read that the thread issued at `issued_at`. `latency` is `None` if it failed.
    pub fn record_read_latency(
        &self,
        arrival: Arrival,
        ReadChoice { is_hot_page, age, .. }: ReadChoice,
        issued_at: Instant,
        latency: Option<Duration>,
    ) {
        let (counters, mut statistics) = (&self.thread.counters, self.statistics.borrow_mut());
        let phase = &mut statistics.phases[arrival.phase_index];
        phase.send_delays.record(Some(issued_at - arrival.scheduled_at));
        if latency.is_none() {
            counters.failed_reads.fetch_add(1, Relaxed);
        }
        match age {
            ReadAge::Future(_) => return phase.future_reads.record(latency),
            ReadAge::AfterWrite(_) => phase.reads_after_write.record(latency),
            ReadAge::Leased(_) => phase.leased_reads.record(latency),
            ReadAge::Past(_) => {}
        }
        arrival.get_window(phase).reads.record(latency);
        if is_hot_page {
            phase.hot_page_reads.record(latency);
        }
        if latency.is_some_and(|latency| latency.as_secs_f64() * 1000.0 >= READ_P99_LIMIT_MS) {
            counters.slow_reads.fetch_add(1, Relaxed);
        }
    }

    /// Counts an append of `byte_count` bytes. One that was not sent counts as a failed commit.
    fn record_offer(&self, arrival: Arrival, byte_count: u64, is_sent: bool) {
        let mut statistics = self.statistics.borrow_mut();
        statistics.get_interval(arrival.scheduled_at - self.start).offered_bytes += byte_count;
        let phase = &mut statistics.phases[arrival.phase_index];
        phase.offered_bytes += byte_count;
        if !is_sent {
            arrival.get_window(phase).commits.record(None);
        }
    }
}

pub(super) struct Session {
    index: u32,
    client: Client,
    writer: Option<Writer>,
    positions: RefCell<KnownPositions>,
}

impl Session {
    pub async fn open(run: &RunContext, index: u32) -> Result<Self> {
        let client = run.create_client()?.with_timeout(CONNECT_TIMEOUT);
        client.connect_to_workers().await?;
        let is_writer = index < run.workload.get_writer_count();
        let writer = if is_writer { Some(client.open_writer().await?) } else { None };
        let positions =
            KnownPositions::new(client.get_saved_position().await?, run.workload.get_max_lag());
        Ok(Self { index, client, writer, positions: positions.into() })
    }

    pub fn is_writer(&self) -> bool {
        self.writer.is_some()
    }

    /// Keeps the known position current while the client does not write. It never returns.
    pub async fn follow_saved_position(self: Rc<Self>) {
        let client = self.client.with_timeout(POSITION_POLL_TIMEOUT);
        // The offset keeps the clients from polling in the same millisecond.
        sleep(POSITION_POLL_INTERVAL * (self.index * 37 % 100) / 100).await;
        loop {
            sleep(POSITION_POLL_INTERVAL).await;
            let is_stale = self.positions.borrow().confirmed_at.elapsed() >= POSITION_POLL_INTERVAL;
            if is_stale && let Ok(position) = client.get_saved_position().await {
                self.positions.borrow_mut().add_position(Instant::now(), position);
            }
        }
    }

    pub async fn read_page(&self, measurement: &Measurement, arrival: Arrival, choice: ReadChoice) {
        let ReadChoice { block, age, .. } = choice;
        let (thread, now) = (&measurement.thread, Instant::now());
        let send_delay = now - arrival.scheduled_at;
        if let Some(capture) = &thread.run.capture {
            self.positions.borrow_mut().add_position(now, capture.get_saved_position());
        }
        let newest = self.positions.borrow().get_newest();
        let is_future = matches!(age, ReadAge::Future(_));
        let lease = Position(thread.run.lease_positions[arrival.phase_index].load(Relaxed));
        let position = match age {
            ReadAge::Past(age) => self.positions.borrow().get_at_age(now, age),
            ReadAge::Future(byte_count) => newest + byte_count,
            ReadAge::AfterWrite(position) => position,
            ReadAge::Leased(fraction) => {
                let oldest = lease.min(newest);
                oldest + (newest.bytes_since(oldest) as f64 * fraction) as u64
            }
        };
        let options = ReadOptions {
            timeout: READ_TIMEOUT.checked_sub(send_delay),
            position_wait_timeout: is_future.then_some(READ_TIMEOUT / 2),
        };
        let page_id = thread.run.get_page_id(block);
        let result = match options.timeout {
            Some(_) => self.client.get_page_with_options(page_id, position, options).await,
            None => Err(ClientError::Timeout { timeout: READ_TIMEOUT }),
        };
        let elapsed_time = arrival.scheduled_at.elapsed();
        let request =
            ReadRequest { client: self.index, block, position, sent_at: is_future.then_some(now) };
        thread
            .record_read(request, result.as_ref().map(|page| page.as_deref().unwrap_or_default()));

        let error = result.err().filter(|error| {
            !is_future
                || !matches!(error, ClientError::Service(ServiceError::NotYetReceived { .. }))
        });
        let latency = error.is_none().then_some(elapsed_time);
        measurement.record_read_latency(arrival, choice, now, latency);
        if let Some(error) = error {
            let error = match error {
                // The client reports what was left of the timeout after the send delay.
                ClientError::Timeout { .. } => ClientError::Timeout { timeout: READ_TIMEOUT },
                error => error,
            };
            let prefix = if position >= lease { "under a lease: " } else { "" };
            measurement.statistics.borrow_mut().record_error(&format!("{prefix}{error}"), 1);
        }
    }

    /// Sends `offers` until the queue closes, and waits for every outcome. Returns the fill offset.
    pub async fn write_offers(
        self: Rc<Self>,
        measurement: Rc<Measurement>,
        offers: UnboundedReceiver<OfferedAppend>,
    ) -> Result<u64> {
        // The writer's window bounds this queue.
        let (sent_queue, sent_appends) = unbounded_channel();
        let (fill_offset, ()) = tokio::try_join!(
            self.send_offers(&measurement, offers, sent_queue),
            self.collect_outcomes(&measurement, sent_appends)
        )?;
        Ok(fill_offset)
    }

    async fn send_offers(
        &self,
        measurement: &Measurement,
        mut offers: UnboundedReceiver<OfferedAppend>,
        sent_queue: UnboundedSender<SentAppend>,
    ) -> Result<u64> {
        let writer = self.writer.as_ref().expect("only writers get offers");
        let mut fill_offset = 0;
        while let Some(mut offer) = offers.recv().await {
            let (arrival, deadline) = (offer.arrival, offer.arrival.scheduled_at + SEND_TIMEOUT);
            if Instant::now() >= deadline {
                // Encoding the offers that a late thread drops would leave it no time for others.
                let byte_count = offer.estimate_bytes(&measurement.thread.run);
                measurement.record_offer(arrival, byte_count, false);
                continue;
            }
            let batch = BatchSeed::Phase {
                phase_index: arrival.phase_index as u32,
                writer_index: self.index,
                fill_offset,
                seed: offer.seed,
                record_count: offer.record_count,
            };
            let (next_fill_offset, bytes) = {
                let buffer = &mut *measurement.thread.batch_buffer.borrow_mut();
                buffer.clear();
                let offset = offer.encode_batch(&measurement.thread.run, batch, buffer);
                (offset, Bytes::copy_from_slice(buffer))
            };
            let byte_count = bytes.len() as u64;
            if bytes.is_empty() {
                // A captured record is larger than the offer, and waits for later offers.
                fill_offset = next_fill_offset;
                continue;
            }
            let sent_at = Instant::now();
            let submission = timeout_at(deadline.into(), writer.submit(bytes, None)).await.ok();
            measurement.record_offer(arrival, byte_count, submission.is_some());
            if let Some(outcome) = submission.transpose()? {
                fill_offset = next_fill_offset;
                // If the receiver has failed, its error ends this future too.
                let _ = sent_queue.send(SentAppend { offer, batch, sent_at, outcome });
            }
        }
        Ok(fill_offset)
    }

    async fn collect_outcomes(
        self: &Rc<Self>,
        measurement: &Rc<Measurement>,
        mut sent_appends: UnboundedReceiver<SentAppend>,
    ) -> Result<()> {
        while let Some(SentAppend { offer, batch, sent_at, outcome }) = sent_appends.recv().await {
            let saved = outcome.await?;
            let (now, byte_count) = (Instant::now(), saved.end.bytes_since(saved.start));
            self.positions.borrow_mut().add_position(now, saved.end);
            if let Some(capture) = &measurement.thread.run.capture {
                capture.set_saved_position(saved.end);
            }
            measurement.thread.record_append(self.index, sent_at, batch, saved);
            self.start_read_after_write(measurement, &offer, batch, saved, now);
            let mut statistics = measurement.statistics.borrow_mut();
            statistics.get_interval(now - measurement.start).saved_bytes += byte_count;
            let phase = &mut statistics.phases[offer.arrival.phase_index];
            phase.saved_bytes_by_writer[self.index as usize] += byte_count;
            phase.saved_record_count += u64::from(offer.record_count);
            let run = &measurement.thread.run;
            if run.workload.phases[offer.arrival.phase_index].lease && run.capture.is_none() {
                run.generator.visit_records(batch, |block, _| phase.changed_pages.add_block(block));
            }
            offer.arrival.get_window(phase).commits.record(Some(now - offer.arrival.scheduled_at));
        }
        Ok(())
    }

    /// Starts a read of the batch that was saved at `now`, for the phase's share of offers.
    fn start_read_after_write(
        self: &Rc<Self>,
        measurement: &Rc<Measurement>,
        offer: &OfferedAppend,
        batch: BatchSeed,
        saved: Appended,
        now: Instant,
    ) {
        let (run, phase_index) = (&measurement.thread.run, offer.arrival.phase_index);
        let random = &mut Random::from_keys(&[offer.seed, 1]);
        if random.draw_fraction() >= run.workload.phases[phase_index].read_after_write_fraction {
            return;
        }
        let choice = ReadChoice::draw_after_write(&run.generator, batch, saved, random);
        let phase_time = now - (measurement.start + run.workload.get_phase_start(phase_index));
        let arrival =
            Arrival { scheduled_at: now, phase_index, phase_second: phase_time.as_secs() as usize };
        let (session, measurement) = (self.clone(), measurement.clone());
        spawn_local(async move { session.read_page(&measurement, arrival, choice).await });
    }
}

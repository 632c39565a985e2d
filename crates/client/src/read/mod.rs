//! Page reads: grouping pages by their copies, and retrying until the timeout.

mod absence;
mod admission;
mod archive;
mod file_size;
mod probe;
mod round_driver;
mod versions;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use surgepage_format::{PageId, Position};
use surgepage_protocol::backoff::Backoff;
use surgepage_protocol::control::log::GetSavedPosition;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::lineage::{ANY_EPOCH, compute_history_key};
use surgepage_protocol::message::MAX_PAGES_PER_REQUEST;
use surgepage_protocol::{Epoch, ServiceError};
use tokio::time::{Instant, sleep, timeout_at};

use self::admission::QueueEntry;
pub(crate) use self::admission::{ReadQueue, WorkerQueueLength};
use self::round_driver::RoundDriver;
pub use self::versions::PageVersion;
use crate::client::SharedState;
use crate::machines::{PageSlot, RoundFailure, RoundSettings};
use crate::retry_budget::RetryBudget;
use crate::routing::Routes;
use crate::{Client, ClientError};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);

/// How often the shard map is fetched while every copy of a shard fails.
const OUTAGE_REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// The part of its timeout that a read keeps when it waits for the client's cap.
const PACED_READ_TIMEOUT: Duration = Duration::from_millis(250);

tokio::task_local! {
    /// The part of the timeout that [`Client::read_at_saved_position`] has used before its `read`.
    static ELAPSED_CALL_TIME: Duration;
}

/// The limits of one read.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The limit on the whole call, with its retries. `None` means the client's timeout.
    pub timeout: Option<Duration>,
    /// How long a server waits for the position, at most the cluster's `position_wait_timeout`.
    /// With a value, the first `NotYetReceived` error ends the call. With `None`, that
    /// error is retried until `timeout`.
    pub position_wait_timeout: Option<Duration>,
}

/// What all requests of one call share.
struct Read<'a> {
    client: &'a Client,
    position: Position,
    position_wait_timeout: Option<Duration>,
    start_time: Instant,
    timeout: Duration,
    page_count: usize,
    request_kind: FrameKind,
    /// The epoch of the latest request.
    epoch: AtomicU64,
    /// Whether the requests of the current attempt have named more than one epoch.
    has_mixed_epochs: AtomicBool,
    /// Such a read is left out of the client's latency.
    has_read_archive: AtomicBool,
}

impl Client {
    /// Returns the page with exactly the saved records up to `position` applied, or `None` if the
    /// page is unwritten or truncated there. A position before `history` is read from the archive,
    /// which takes longer.
    ///
    /// The result shares a receive buffer of up to 512 KiB. Copy a page that is kept for long.
    pub async fn get_page(
        &self,
        page_id: PageId,
        position: Position,
    ) -> Result<Option<Bytes>, ClientError> {
        self.get_page_with_options(page_id, position, ReadOptions::default()).await
    }

    /// Like [`Self::get_page`], with explicit limits.
    pub async fn get_page_with_options(
        &self,
        page_id: PageId,
        position: Position,
        options: ReadOptions,
    ) -> Result<Option<Bytes>, ClientError> {
        if let Some(cache) = &self.cache {
            let mut versions =
                Box::pin(cache.read_pages(self, &[page_id], position, options)).await?;
            return Ok(versions.remove(0).page);
        }
        let read = Read::new(self, position, 1, options);
        read.run_in_one_epoch(|| read.fetch_page(page_id)).await
    }

    /// Reads any number of pages at one position of one epoch, from all their servers at once. The
    /// results are in the order of `page_ids`.
    pub async fn get_pages(
        &self,
        page_ids: &[PageId],
        position: Position,
    ) -> Result<Vec<Option<Bytes>>, ClientError> {
        self.get_pages_with_options(page_ids, position, ReadOptions::default()).await
    }

    /// Like [`Self::get_pages`], with explicit limits.
    pub async fn get_pages_with_options(
        &self,
        page_ids: &[PageId],
        position: Position,
        options: ReadOptions,
    ) -> Result<Vec<Option<Bytes>>, ClientError> {
        if let Some(cache) = &self.cache {
            let versions = Box::pin(cache.read_pages(self, page_ids, position, options)).await?;
            return Ok(versions.into_iter().map(|version| version.page).collect());
        }
        let read = Read::new(self, position, page_ids.len(), options);
        let slots = read.run_in_one_epoch(|| read.fetch_slots(page_ids)).await?;
        Ok(slots.into_iter().map(PageSlot::into_page).collect())
    }

    /// Runs `read` at [`Self::get_saved_position`]. It starts again if the client has entered a new
    /// epoch meanwhile, in whose log that position may be inside a batch, or if the position has
    /// become too old within the client's timeout. The wait for the position counts against the
    /// timeout of each call that `read` makes.
    pub async fn read_at_saved_position<T, Call: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn(Position) -> Call,
    ) -> Result<T, ClientError> {
        let (log_service, start_time) = (&self.shared.log_service, Instant::now());
        let mut expired_position = None;
        loop {
            let queue_entry = self.enter_queue(&self.shared.read_queue.saved_position_length)?;
            let saved =
                self.with_remaining_timeout(start_time).call_leader(&GetSavedPosition {}).await;
            drop(queue_entry);
            let saved = saved.map_err(|error| error.with_timeout(self.timeout))?;
            log_service.observe_epoch(saved.epoch)?;
            let output =
                match ELAPSED_CALL_TIME.scope(start_time.elapsed(), read(saved.position)).await {
                    Err(ClientError::Service(ServiceError::TooOld { .. }))
                        if expired_position.replace(saved.position) != Some(saved.position)
                            && start_time.elapsed() < self.timeout =>
                    {
                        continue;
                    }
                    result => result.map_err(|error| error.with_timeout(self.timeout))?,
                };
            if log_service.knowledge.epoch.get_epoch() == saved.epoch {
                return Ok(output);
            }
        }
    }

    /// Counts a request that waits for no single worker in `own_length`, or refuses it.
    fn enter_queue(&self, own_length: &WorkerQueueLength) -> Result<QueueEntry<'_>, ServiceError> {
        const KIND_COUNT: usize = 2;
        let SharedState { counters, read_queue, .. } = &*self.shared;
        let result =
            read_queue.admit_request(Instant::now(), || Some((own_length.clone(), KIND_COUNT)));
        result.inspect_err(|_| _ = counters.failed_reads.fetch_add(1, Relaxed))
    }

    pub(crate) fn get_read_timeout(&self, options: ReadOptions) -> Duration {
        let get_remaining_time =
            || self.timeout.saturating_sub(ELAPSED_CALL_TIME.try_get().unwrap_or_default());
        options.timeout.unwrap_or_else(get_remaining_time).min(Self::MAX_TIMEOUT)
    }
}

impl<'a> Read<'a> {
    fn new(
        client: &'a Client,
        position: Position,
        page_count: usize,
        options: ReadOptions,
    ) -> Self {
        Self {
            client,
            position,
            position_wait_timeout: options.position_wait_timeout,
            start_time: Instant::now(),
            timeout: client.get_read_timeout(options),
            page_count,
            request_kind: FrameKind::GetPages,
            epoch: ANY_EPOCH.0.into(),
            has_mixed_epochs: false.into(),
            has_read_archive: false.into(),
        }
    }

    /// Repeats `attempt` until all its requests have named the same epoch. Only a client that follows
    /// epochs gets a result from a later one than at the start.
    async fn run_in_one_epoch<T, Attempt: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, ClientError> {
        let epoch = &self.client.shared.log_service.knowledge.epoch;
        let call_epoch = epoch.get_accepted_epoch();
        loop {
            let result = attempt().await;
            let output = epoch.check_call_epoch(call_epoch).and(result)?;
            if !self.has_mixed_epochs.swap(false, Relaxed) {
                return Ok(output);
            }
        }
    }

    /// Returns the history key for the next requests, and records whether its epoch has changed.
    fn select_epoch(&self) -> Epoch {
        let lease = &self.client.shared.log_service.knowledge.epoch;
        let epoch = lease.get_epoch();
        if ![ANY_EPOCH, epoch].contains(&Epoch(self.epoch.swap(epoch.0, Relaxed))) {
            self.has_mixed_epochs.store(true, Relaxed);
        }
        compute_history_key(epoch, lease.get_history_id())
    }

    async fn fetch_page(&self, page_id: PageId) -> Result<Option<Bytes>, ClientError> {
        let mut slot = PageSlot { page_id, caller_index: 0, body: None };
        self.fill_slots(std::slice::from_mut(&mut slot)).await?;
        let page = slot.into_page();
        self.check_absence_markers(page.is_none().then_some(page_id.file)).await.map(|()| page)
    }

    async fn fetch_slots(&self, page_ids: &[PageId]) -> Result<Vec<PageSlot>, ClientError> {
        let mut slots: Vec<PageSlot> = (0..)
            .zip(page_ids)
            .map(|(caller_index, &page_id)| PageSlot { page_id, caller_index, body: None })
            .collect();
        let routes = self.client.wait_for_routes(self.start_time, self.timeout).await?;
        let get_key = |slot: &PageSlot| routes.get_copy_set_index(slot.page_id);
        slots.sort_by_cached_key(get_key);
        let mut requests = Vec::new();
        for group in slots.chunk_by_mut(|left, right| get_key(left) == get_key(right)) {
            requests.extend(
                group.chunks_mut(MAX_PAGES_PER_REQUEST).map(|chunk| self.fill_slots(chunk)),
            );
        }
        try_join_all(requests).await?;
        slots.sort_unstable_by_key(|slot| slot.caller_index);
        let unwritten = slots.iter().filter(|slot| !slot.has_page());
        let files: Vec<_> = unwritten.map(|slot| slot.page_id.file).collect();
        self.check_absence_markers(files).await.map(|()| slots)
    }

    fn get_deadline(&self) -> Instant {
        self.start_time + self.timeout
    }

    fn build_round_settings(&self, start_time: Instant) -> RoundSettings {
        RoundSettings {
            start_time: start_time.into(),
            deadline: self.get_deadline().into(),
            position_wait_timeout: self.client.shared.config.position_wait_timeout,
            is_position_wait_final: self.position_wait_timeout.is_some(),
        }
    }

    /// Fills at most [`MAX_PAGES_PER_REQUEST`] slots within the client's cap, and counts the result.
    async fn fill_slots(&self, slots: &mut [PageSlot]) -> Result<(), ClientError> {
        let (SharedState { counters, read_pacer, .. }, mut start_time) =
            (&*self.client.shared, self.start_time);
        let _queue_entry = self.enter_queue(slots[0].page_id)?;
        let pacing_time = self.timeout - PACED_READ_TIMEOUT.min(self.timeout / 2);
        let mut result = Ok(());
        if !read_pacer.first_allowance.initialized() {
            result = self.wait_for_allowance(slots.len(), pacing_time / 2).await;
        }
        if result.is_ok() && read_pacer.is_capped() {
            let deadline = self.start_time + pacing_time;
            let debt_time = self.start_time + pacing_time / 2;
            let pacing = timeout_at(deadline, read_pacer.acquire_pages(slots.len(), debt_time));
            Box::pin(pacing).await.map_err(|_| {
                let name = self.client.get_name();
                ServiceError::unavailable(format!("client {name} is at its read cap"))
            })?;
            start_time = Instant::now();
        }
        if result.is_ok() {
            result = self.run_rounds(slots, start_time).await;
        }
        match &result {
            Ok(()) => counters.pages_read.fetch_add(slots.len() as u64, Relaxed),
            // The caller may ask for a position that is not saved.
            Err(ClientError::Service(ServiceError::NotYetReceived { .. }))
                if self.position_wait_timeout.is_some() =>
            {
                return result;
            }
            Err(error) if error.is_retryable() => counters.failed_reads.fetch_add(1, Relaxed),
            Err(_) => return result,
        };
        if self.page_count == 1 && !self.has_read_archive.load(Relaxed) {
            counters.read_latency.record_latency(start_time.elapsed());
        }
        result
    }

    /// Counts a request for `page_id` as in progress, or refuses it.
    fn enter_queue(&self, page_id: PageId) -> Result<QueueEntry<'a>, ServiceError> {
        let SharedState { counters, read_queue, router, .. } = &*self.client.shared;
        let result = read_queue.admit_request(self.start_time, || {
            let routes = router.get_cached_routes()?;
            let worker = routes.copy_sets[routes.get_copy_set_index(page_id)].first()?;
            Some((worker.queue_length.clone(), routes.workers.len()))
        });
        result.inspect_err(|_| _ = counters.failed_reads.fetch_add(1, Relaxed))
    }

    /// Learns the client's cap. The poll that confirms the epoch tells whether there may be one.
    async fn wait_for_allowance(
        &self,
        page_count: usize,
        max_wait: Duration,
    ) -> Result<(), ClientError> {
        if !self.client.shared.poller.is_reader.load(Relaxed) {
            self.client.wait_for_routes(self.start_time, self.timeout).await?;
        }
        self.client.wait_for_epoch(self.start_time, self.timeout).await?;
        let shared = &self.client.shared;
        if shared.log_service.knowledge.has_read_caps.load(Relaxed) {
            Box::pin(shared.fetch_first_allowance(page_count, max_wait)).await;
        }
        Ok(())
    }

    /// Runs rounds until each slot has a body.
    async fn run_rounds(
        &self,
        slots: &mut [PageSlot],
        mut round_start: Instant,
    ) -> Result<(), ClientError> {
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut retry_budget: Option<Arc<RetryBudget>> = None;
        let mut last_error = None;
        loop {
            let routes = self.client.wait_for_routes(self.start_time, self.timeout).await?;
            self.client.wait_for_epoch(self.start_time, self.timeout).await?;
            let result = match self
                .run_round(&routes, slots, round_start, last_error.is_some())
                .await
            {
                Ok(()) => Ok(()),
                Err(failure) => Box::pin(self.continue_in_archive(&routes, slots, failure)).await,
            };
            if let Some(budget) = retry_budget.take()
                && !matches!(result, Err(RoundFailure { is_retryable: true, .. }))
            {
                budget.record_successful_retry();
            }
            let Some(missing_slot) = slots.iter().find(|slot| slot.body.is_none()) else {
                return Ok(());
            };
            match result {
                // A newer shard map has split the slots over several copy sets.
                Ok(()) => {}
                Err(RoundFailure { error: Some(error), is_retryable: false }) => return Err(error),
                Err(RoundFailure { error, .. }) => {
                    // The server's wait for a position already paces those retries.
                    let has_waited = matches!(
                        error,
                        Some(ClientError::Service(ServiceError::NotYetReceived { .. }))
                    );
                    let copies = &routes.copy_sets[routes.get_copy_set_index(missing_slot.page_id)];
                    retry_budget = copies
                        .first()
                        .filter(|_| !has_waited)
                        .map(|copy| copy.retry_budget.clone());
                    last_error = error.map(convert_partial_failure).or(last_error);
                    let _ = timeout_at(
                        self.get_deadline(),
                        self.wait_for_retry(backoff.take_delay(), retry_budget.as_deref()),
                    )
                    .await;
                }
            }
            round_start = Instant::now();
            if round_start >= self.get_deadline() {
                return Err(last_error.unwrap_or(ClientError::Timeout { timeout: self.timeout }));
            }
        }
    }

    /// Runs one round, within the window of copies that are overloaded.
    async fn run_round(
        &self,
        routes: &Routes,
        slots: &mut [PageSlot],
        mut start_time: Instant,
        is_retry: bool,
    ) -> Result<(), RoundFailure> {
        let copies = &routes.copy_sets[routes.get_copy_set_index(slots[0].page_id)];
        // A scan would fill the window's queue, and its refusals cost little for each page.
        let is_scan = self.page_count > MAX_PAGES_PER_REQUEST;
        let window = copies.first().filter(|_| !is_scan).map(|copy| &copy.overload_window);
        let mut permit = None;
        if let Some(window) = window.filter(|window| window.is_active()) {
            let deadline = self.get_deadline();
            let result =
                Box::pin(timeout_at(deadline, window.acquire_permit(deadline, is_retry))).await;
            let create_failure = |_| RoundFailure {
                error: Some(ServiceError::overloaded("the read waited in the client").into()),
                is_retryable: true,
            };
            start_time = permit.insert(result.map_err(create_failure)?).start_time;
        }
        let mut driver = RoundDriver {
            client: self.client,
            routes,
            position: self.position,
            epoch: self.select_epoch(),
            request_kind: self.request_kind,
            // Half of the timeout leaves time for the refusal to arrive.
            wait_timeout: self.position_wait_timeout.unwrap_or(self.timeout / 2),
            allows_hedging: permit.is_none(),
            has_met_overload: false,
        };
        let result = driver.run_round(slots, self.build_round_settings(start_time)).await;
        if let Some(permit) = permit {
            permit.finish_round(driver.has_met_overload);
        } else if let Some(window) = window.filter(|_| driver.has_met_overload && result.is_err()) {
            window.record_overload();
        }
        result
    }

    async fn wait_for_retry(&self, delay: Duration, budget: Option<&RetryBudget>) {
        self.client.shared.router.refresh_in_background(OUTAGE_REFRESH_INTERVAL);
        sleep(delay).await;
        if let Some(budget) = budget {
            budget.acquire_token().await;
        }
    }
}

/// Makes one copy's `error` retryable if it only means that the read needs another copy.
fn convert_partial_failure(error: ClientError) -> ClientError {
    match error {
        ClientError::Service(ServiceError::Corrupt { reason, .. }) => ServiceError::unavailable(
            format!("one copy is corrupt, and another is unavailable: {reason}"),
        )
        .into(),
        error => error,
    }
}

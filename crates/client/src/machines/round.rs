//! One round of a read, which asks each copy of a shard at most once.
//!
//! The round starts at the first copy that is not suspect. An error moves it to the next copy at
//! once. A slow reply adds a request to the next copy (a hedge), within the client's budget. A copy
//! that loses to a hedge is suspect until it answers, so later reads do not wait for it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::SmallVec;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::control::statistics::READ_LATENCY_TARGET;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{DecodeError, ServiceError};

use super::copies::{ShardCopy, rank_copies};
use super::hedging::HedgePolicy;
use crate::ClientError;

/// A worker that answers nothing for this many hedge delays is silent.
const SILENCE_FACTOR: u32 = 2;

/// A silent worker that is not suspect is bypassed without budget only after this long. On a
/// connection with few reads every slow reply is a silence, and those hedges would double the load.
const MIN_FAILURE_SILENCE: Duration = Duration::from_millis(400);

/// How long a round lasts beyond the server's wait for the position. The next round may use a
/// newer shard map.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// Once a copy has referred to the archive, a silent copy is awaited only this long.
pub const ARCHIVE_FALLBACK_DELAY: Duration = Duration::from_millis(100);

/// How often the shard map is fetched while workers report a newer one.
const STALE_REFRESH_INTERVAL: Duration = Duration::from_millis(10);

type SlotIndexes = SmallVec<[u16; 8]>;

/// One version of the shard map, and the connections to its workers. No method waits.
pub trait RoundIo {
    /// A worker.
    type Copy: ShardCopy;
    /// A request in flight. Dropping it discards its replies.
    type Request;

    /// Returns the map's version.
    fn get_map_version(&self) -> u64;
    /// Returns a number that is the same for pages with the same copies.
    fn get_copy_set_index(&self, page_id: PageId) -> usize;
    /// Returns those copies in the map's order.
    fn list_copies(&self, copy_set_index: usize) -> impl Iterator<Item = Self::Copy>;
    /// Starts to fetch the shard map, unless that ended less than `max_age` ago.
    fn refresh_map(&mut self, max_age: Duration);
    /// Returns whether a newer map has arrived.
    fn has_newer_map(&self) -> bool;
    /// Asks `copy` for `page_ids` at the read's position.
    fn send_request(
        &mut self,
        copy: Self::Copy,
        page_ids: &[[u8; PageId::ENCODED_BYTES]],
    ) -> Self::Request;
    /// Returns how many replies to any request the worker has sent since `request`.
    fn count_later_replies(&self, request: &Self::Request) -> u64;
    /// Takes over `request`, and later passes its outcome to [`super::CopyHealth::finish_probe`].
    fn watch_probe(&mut self, copy: Self::Copy, request: Self::Request);
    /// Returns whether the read continues in the archive if the round ends with `error`.
    fn should_read_archive(&self, _error: &ClientError) -> bool {
        false
    }
    /// Describes an invalid reply of `copy`.
    fn convert_error(&self, copy: Self::Copy, error: DecodeError) -> ClientError;
}

/// One requested page and its result.
pub struct PageSlot {
    /// The page.
    pub page_id: PageId,
    /// The page's index in the caller's list.
    pub caller_index: usize,
    /// The body of the page frame, once one has arrived.
    pub body: Option<Bytes>,
}

impl PageSlot {
    /// Returns the page, unless it is absent at the position or has not arrived.
    pub fn into_page(self) -> Option<Bytes> {
        let has_page = self.has_page();
        let mut page = self.body.filter(|_| has_page)?;
        page.truncate(PAGE_SIZE);
        Some(page)
    }

    /// Returns whether [`Self::into_page`] returns a page.
    pub fn has_page(&self) -> bool {
        self.body.as_ref().is_some_and(|body| body.len() >= PAGE_SIZE)
    }

    /// Returns the position of the page's last change, if the reply states it.
    pub fn find_last_change(&self) -> Option<Position> {
        let body = self.body.as_ref().filter(|body| body.len() % PAGE_SIZE > 0)?;
        body.last_chunk().map(|bytes| Position(u64::from_le_bytes(*bytes)))
    }
}

/// The limits of one round.
#[derive(Clone, Copy)]
pub struct RoundSettings {
    /// When it starts.
    pub start_time: Instant,
    /// When the whole read times out.
    pub deadline: Instant,
    /// The cluster's `position_wait_timeout`.
    pub position_wait_timeout: Duration,
    /// Whether the first `NotYetReceived` error ends the read.
    pub is_position_wait_final: bool,
}

/// Why a round ended without all its pages.
#[derive(Default)]
pub struct RoundFailure {
    /// The most informative error, if any copy gave one.
    pub error: Option<ClientError>,
    /// Whether some copy may still succeed later.
    pub is_retryable: bool,
}

impl RoundFailure {
    /// Keeps a refusal in preference to a connection failure, and a permanent refusal above all.
    pub(crate) fn merge_error(&mut self, error: ClientError) {
        let rank =
            |error: &ClientError| (!error.is_retryable(), matches!(error, ClientError::Service(_)));
        self.is_retryable |= error.is_retryable();
        if self.error.as_ref().is_none_or(|known_error| rank(known_error) <= rank(&error)) {
            self.error = Some(error);
        }
    }
}

/// A request to one copy.
struct Attempt<C, R> {
    copy: C,
    request: R,
    /// The slot of each item of the request.
    slot_indexes: SlotIndexes,
    unanswered_count: usize,
    /// The latest [`RoundIo::count_later_replies`], and the round's age when it last rose.
    last_activity: (u64, Duration),
}

/// One round with the copies `C` and the requests `R` of a [`RoundIo`]. Each method takes the same
/// slots and the same map.
pub struct Round<C, R> {
    settings: RoundSettings,
    hedge_delay: Duration,
    timer: Instant,
    /// The slots that the round is for. They have the same copies.
    slot_indexes: SlotIndexes,
    missing_count: usize,
    /// In order of preference.
    untried_copies: SmallVec<[C; 2]>,
    /// The copy that was asked first.
    first_copy: Option<C>,
    /// The requests in flight, oldest first.
    attempts: SmallVec<[Attempt<C, R>; 1]>,
    failure: RoundFailure,
    has_spent_budget: bool,
    has_hedge_won: bool,
    /// Whether a slow reply may cause a hedge. A failed worker is always bypassed.
    pub allows_hedging: bool,
    /// Whether a copy has refused the read because it is overloaded.
    pub has_met_overload: bool,
}

impl<C: ShardCopy, R> Round<C, R> {
    /// Creates a round for the first empty slot, and for the other empty slots with its copies.
    pub fn new(
        io: &impl RoundIo<Copy = C, Request = R>,
        slots: &[PageSlot],
        settings: RoundSettings,
        hedge_policy: &HedgePolicy,
    ) -> Self {
        let mut copy_set_index = None;
        let mut slot_indexes = SlotIndexes::new();
        for (slot_index, slot) in (0..).zip(slots).filter(|(_, slot)| slot.body.is_none()) {
            let index = io.get_copy_set_index(slot.page_id);
            if *copy_set_index.get_or_insert(index) == index {
                slot_indexes.push(slot_index);
            }
        }
        let mut untried_copies: SmallVec<[C; 2]> =
            io.list_copies(copy_set_index.expect("a round has an empty slot")).collect();
        rank_copies(&mut untried_copies, slots[usize::from(slot_indexes[0])].page_id);
        let hedge_delay = hedge_policy.get_delay();
        Self {
            settings,
            hedge_delay,
            timer: settings.deadline.min(settings.start_time + hedge_delay),
            missing_count: slot_indexes.len(),
            slot_indexes,
            untried_copies,
            first_copy: None,
            attempts: SmallVec::new(),
            failure: RoundFailure::default(),
            has_spent_budget: false,
            has_hedge_won: false,
            allows_hedging: true,
            has_met_overload: false,
        }
    }

    /// Returns when [`Self::handle_timer`] is due.
    pub fn get_timer(&self) -> Instant {
        self.timer
    }

    /// Handles the replies that `take_reply` returns, and asks the next copy if no request is in
    /// flight. Returns whether the round is over.
    pub fn handle_replies(
        &mut self,
        io: &mut impl RoundIo<Copy = C, Request = R>,
        slots: &mut [PageSlot],
        mut take_reply: impl FnMut(&R) -> Option<Result<Frame, ClientError>>,
    ) -> bool {
        let mut attempt_index = 0;
        while self.missing_count > 0 {
            if self.attempts.is_empty() {
                if self.untried_copies.is_empty() {
                    return true;
                }
                self.start_attempt(io, slots);
                attempt_index = 0;
            }
            let Some(attempt) = self.attempts.get(attempt_index) else { return false };
            match take_reply(&attempt.request) {
                Some(reply) => self.handle_reply(io, slots, attempt_index, reply),
                None => attempt_index += 1,
            }
        }
        // The older attempts lost to a hedge. Their requests become probes.
        self.has_hedge_won = attempt_index > 0;
        for Attempt { copy, request, .. } in self.attempts.drain(..attempt_index) {
            copy.get_health().set_suspect(true);
            if copy.get_health().try_start_probe() {
                io.watch_probe(copy, request);
            }
        }
        true
    }

    /// Hedges a slow request. Returns whether the round is over.
    pub fn handle_timer(
        &mut self,
        io: &mut impl RoundIo<Copy = C, Request = R>,
        slots: &[PageSlot],
        hedge_policy: &HedgePolicy,
        now: Instant,
    ) -> bool {
        let RoundSettings { start_time, deadline, position_wait_timeout, .. } = self.settings;
        let (elapsed, mut is_over) = (now - start_time, now >= deadline);
        if !is_over && elapsed >= position_wait_timeout + REPLY_TIMEOUT {
            io.refresh_map(REPLY_TIMEOUT);
            is_over = io.has_newer_map();
        }
        is_over |= elapsed >= ARCHIVE_FALLBACK_DELAY
            && self.failure.error.as_ref().is_some_and(|error| io.should_read_archive(error));
        if !is_over
            && self.should_hedge(io, hedge_policy, elapsed)
            && !PlantedBug::NeverHedge.is_active()
        {
            self.start_attempt(io, slots);
        }
        self.timer = deadline.min(now + (elapsed / 2).min(REPLY_TIMEOUT));
        self.failure.is_retryable |= is_over;
        is_over
    }

    /// Ends a round that is over, and records its latency if it has all its pages.
    pub fn take_result(
        &mut self,
        hedge_policy: &HedgePolicy,
        now: Instant,
    ) -> Result<(), RoundFailure> {
        if self.missing_count > 0 {
            return Err(std::mem::take(&mut self.failure));
        }
        let latency = now - self.settings.start_time;
        // A read that a hedge won always exceeds the delay, and would raise it without end.
        let unhedged_latency = if self.has_hedge_won { Duration::ZERO } else { latency };
        hedge_policy.record_latency(unhedged_latency, self.hedge_delay);
        if self.has_spent_budget && self.has_hedge_won {
            hedge_policy.refund_budget();
        }
        // The latency of a batch, or of a long wait for a position, says little about the worker.
        if let Some(copy) = self.first_copy.take_if(|_| self.slot_indexes.len() == 1) {
            copy.get_health()
                .latency
                .record_latency(latency.min(SILENCE_FACTOR * self.hedge_delay));
            copy.get_health().latency.record_peak(unhedged_latency);
            if latency > READ_LATENCY_TARGET {
                copy.get_health().slow_read_count.fetch_add(1, Relaxed);
            }
        }
        Ok(())
    }

    fn should_hedge(
        &mut self,
        io: &impl RoundIo<Copy = C, Request = R>,
        hedge_policy: &HedgePolicy,
        elapsed: Duration,
    ) -> bool {
        let Some(Attempt { copy, request, last_activity, .. }) = self.attempts.last_mut() else {
            return false;
        };
        let reply_count = io.count_later_replies(request);
        if reply_count > last_activity.0 {
            *last_activity = (reply_count, elapsed);
        }
        let has_healthy_copy =
            self.untried_copies.iter().any(|copy| !copy.get_health().is_suspect());
        let silence = elapsed - last_activity.1;
        let is_silent = silence >= SILENCE_FACTOR * self.hedge_delay;
        if (is_silent || reply_count == 0) && copy.get_health().is_suspect() && has_healthy_copy {
            return true;
        }
        // If every copy has recently been this slow, a hedge would only add load.
        let is_latency_usual = (self.untried_copies.iter().chain([&*copy]))
            .all(|copy| elapsed < 2 * copy.get_health().latency.get_peak());
        if self.untried_copies.is_empty() {
            return false;
        } else if silence >= MIN_FAILURE_SILENCE {
            return self.allows_hedging || !is_latency_usual;
        }
        self.has_spent_budget =
            self.allows_hedging && !is_latency_usual && hedge_policy.try_spend_budget(is_silent);
        self.has_spent_budget
    }

    /// Asks the best untried copy for the missing pages, and probes the suspect copies before it.
    fn start_attempt(&mut self, io: &mut impl RoundIo<Copy = C, Request = R>, slots: &[PageSlot]) {
        let mut slot_indexes = self.slot_indexes.clone();
        slot_indexes.retain(|index| slots[usize::from(*index)].body.is_none());
        let page_ids: SmallVec<[_; 32]> = slot_indexes
            .iter()
            .map(|index| slots[usize::from(*index)].page_id.to_bytes())
            .collect();
        let rank = self
            .untried_copies
            .iter()
            .position(|copy| !copy.get_health().is_suspect())
            .unwrap_or(0);
        for copy in &self.untried_copies[..rank] {
            if copy.get_health().try_start_probe() {
                let request = io.send_request(copy.clone(), &page_ids[..1]);
                io.watch_probe(copy.clone(), request);
            }
        }
        let copy = self.untried_copies.remove(rank);
        self.first_copy.get_or_insert(copy.clone());
        let (request, unanswered_count) =
            (io.send_request(copy.clone(), &page_ids), slot_indexes.len());
        if PlantedBug::ReuseItemIndexes.is_active() {
            slot_indexes.clone_from(&self.slot_indexes);
        }
        self.attempts.push(Attempt {
            copy,
            request,
            slot_indexes,
            unanswered_count,
            last_activity: (0, Duration::ZERO),
        });
    }

    fn handle_reply(
        &mut self,
        io: &mut impl RoundIo<Copy = C, Request = R>,
        slots: &mut [PageSlot],
        attempt_index: usize,
        reply: Result<Frame, ClientError>,
    ) {
        let attempt = &mut self.attempts[attempt_index];
        let copy = attempt.copy.clone();
        let item_index = reply.as_ref().ok().map(|frame| usize::from(frame.item_index));
        let slot_index = item_index.and_then(|index| attempt.slot_indexes.get(index).copied());
        attempt.unanswered_count -= 1;
        if attempt.unanswered_count == 0 || slot_index.is_none() {
            self.attempts.remove(attempt_index);
        }
        let error = match (reply, slot_index) {
            (Ok(Frame { kind: FrameKind::Page, body, .. }), Some(slot_index))
                if [0, 8, PAGE_SIZE, PAGE_SIZE + 8].contains(&body.len()) =>
            {
                if slots[usize::from(slot_index)].body.replace(body).is_none() {
                    self.missing_count -= 1;
                }
                if copy.get_health().is_suspect() {
                    copy.get_health().set_suspect(false);
                }
                return;
            }
            (Ok(frame), _) => parse_error(&frame)
                .map_or_else(|error| io.convert_error(copy.clone(), error), ClientError::Service),
            (Err(error), _) => error,
        };
        self.handle_error(io, copy, error);
    }

    #[cold]
    fn handle_error(&mut self, io: &mut impl RoundIo, copy: C, error: ClientError) {
        match error {
            ClientError::Service(ServiceError::NotYetReceived { .. })
                if self.settings.is_position_wait_final =>
            {
                self.attempts.clear();
                self.untried_copies.clear();
                self.failure = RoundFailure { error: Some(error), is_retryable: false };
                return;
            }
            ClientError::Service(ServiceError::WrongServer { shard_map_version })
                if shard_map_version > io.get_map_version() =>
            {
                io.refresh_map(STALE_REFRESH_INTERVAL);
            }
            // A suspect copy would get probes, and leave all its reads to the other copy.
            ClientError::Service(ref error) if error.is_overload() => self.has_met_overload = true,
            ClientError::Service(ServiceError::Unavailable { .. })
            | ClientError::Connection { .. } => copy.get_health().set_suspect(true),
            // Another node may have taken the address of a server that moved.
            ClientError::Handshake { .. } => {
                copy.get_health().set_suspect(true);
                self.failure.is_retryable = true;
                io.refresh_map(REPLY_TIMEOUT);
            }
            _ => {}
        }
        self.failure.merge_error(error);
    }
}

/// Parses a reply that is not a valid page frame.
fn parse_error(frame: &Frame) -> Result<ServiceError, DecodeError> {
    match frame.kind {
        FrameKind::Error => frame.parse_json(),
        kind => Err(DecodeError(format!(
            "expected a page, but got a {kind:?} frame of {} bytes for item {}",
            frame.body.len(),
            frame.item_index
        ))),
    }
}

#[cfg(test)]
mod tests;

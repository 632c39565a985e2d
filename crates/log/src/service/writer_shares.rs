//! Holds back the appends of capped clients and of bulk writers, so that they delay nobody else.
//!
//! A bulk writer has many times the rate of the lighter writers. Its excess gets only the capacity
//! that causes them no pushback and no slow commit.
//!
//! Under pushback, a very large batch also makes its writer wait until another has had as many bytes.
//! The fair queue alone would admit it whenever the others are between a reply and their next append.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use surgepage_controller::pushback::TokenBucket;
use surgepage_protocol::message::Append;
use surgepage_protocol::{ServiceError, WriterId};

use crate::{LogState, RequestToken};

/// A bulk writer has this many times the rate at the lower quartile of the active sessions.
const BULK_FACTOR: f64 = 8.0;

/// It also has at least the [`SessionLoad::recent_bytes`] of 1 MB/s.
const MIN_BULK_BYTES: f64 = 1e6 * DECAY_SECONDS;

/// The time constant of [`SessionLoad::recent_bytes`].
const DECAY_SECONDS: f64 = 0.5;

/// A session is active for this long after its opening or an append.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(10);

/// The time over which the listed rates are measured.
const RATE_INTERVAL: Duration = Duration::from_secs(2);

/// How much of a cap's unused rate accumulates.
const CAP_BURST_DURATION: Duration = Duration::from_millis(100);

/// Held appends are refused after this long without progress, so that their writer gets a reply.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// A large batch has at least this size, and takes this long at the admitted rate.
const MIN_LARGE_BATCH_BYTES: u64 = 1 << 20;
const MIN_LARGE_BATCH_SECONDS: f64 = 0.25;

/// The longest wait after a large batch while pushback slows no writer, and in total.
const MAX_IDLE_LEAD_SECONDS: f64 = 2.0;
const MAX_LEAD_DURATION: Duration = Duration::from_secs(10);

/// The bound on all held appends together.
const MAX_HELD_BYTES: usize = 512 << 20;

/// The memory that a waiting append can hold besides its batch, in its connection's read buffer.
pub(super) const APPEND_OVERHEAD_BYTES: usize = 4096;

/// How far a large batch has put its session ahead of the others.
struct Lead {
    byte_count: f64,
    /// The rate at which it shrinks if the others leave capacity unused.
    idle_bytes_per_second: f64,
    expiry_time: Duration,
}

#[derive(Default)]
pub(super) struct SessionLoad {
    pub client_name: String,
    /// The rate in the last complete [`RATE_INTERVAL`].
    pub bytes_per_second: f64,
    /// Whether it waited as a bulk writer for over a quarter of that interval.
    pub is_bulk_writer: bool,
    interval_bulk_delay: Duration,
    interval_bytes: u64,
    recent_bytes: f64,
    /// The bytes since the last tick.
    tick_bytes: u64,
    lead: Option<Lead>,
    has_been_heavy: bool,
    /// When it last appended, or its appends began to be held.
    progress_time: Duration,
    /// Its keys in [`WriterShares::caps`].
    cap_names: Vec<String>,
    held_appends: VecDeque<(RequestToken, Append)>,
    held_bytes: usize,
}

impl SessionLoad {
    fn is_above(&self, threshold: Option<f64>) -> bool {
        threshold.is_some_and(|threshold| self.recent_bytes > threshold)
    }
}

/// The first held append of a session.
pub(super) struct HeldAppend {
    pub writer: WriterId,
    pub byte_count: u64,
    pub is_bulk: bool,
}

#[derive(Default)]
pub(super) struct WriterShares {
    sessions: BTreeMap<WriterId, SessionLoad>,
    /// The sessions that have held appends.
    holding_writers: BTreeSet<WriterId>,
    held_bytes: usize,
    caps: BTreeMap<String, TokenBucket>,
    /// The `recent_bytes` above which a session is a bulk writer, if several are active.
    bulk_threshold: Option<f64>,
    /// The same once another session appends.
    next_bulk_threshold: Option<f64>,
    /// When pushback last slowed a writer, and the log's bytes per second then.
    throttling: Option<(Duration, f64)>,
    tick_time: Duration,
    interval_start: Duration,
}

fn list_cap_names(state: &LogState, client_name: &str) -> Vec<String> {
    let caps =
        state.get_annotations().iterate_caps(client_name, |limit| limit.write_bytes_per_second);
    caps.map(|(name, _)| name.to_owned()).collect()
}

impl WriterShares {
    pub fn new(now: Duration, state: &LogState) -> Self {
        let mut shares = Self { tick_time: now, interval_start: now, ..Self::default() };
        shares.update_caps(now, state);
        shares
    }

    /// Takes the caps of `state`. A cap that remains keeps its balance.
    pub fn update_caps(&mut self, now: Duration, state: &LogState) {
        let limits = state.get_annotations().client_limits.iter();
        let buckets = limits.filter_map(|(name, limit)| {
            let mut bucket = self.caps.remove(name).unwrap_or(TokenBucket::new(CAP_BURST_DURATION));
            bucket.set_rate(now, limit.write_bytes_per_second?.get() as f64);
            Some((name.clone(), bucket))
        });
        self.caps = buckets.collect();
        for session in self.sessions.values_mut() {
            session.cap_names = list_cap_names(state, &session.client_name);
        }
    }

    pub fn iterate_sessions(&self) -> impl Iterator<Item = &SessionLoad> {
        self.sessions.values()
    }

    pub fn get_holding_count(&self) -> usize {
        self.holding_writers.len()
    }

    /// Returns whether the next append of `writer` must go to [`Self::hold_append`].
    pub fn should_hold(&self, now: Duration, writer: WriterId) -> bool {
        self.sessions.get(&writer).is_some_and(|session| {
            !session.held_appends.is_empty()
                || session.is_above(self.bulk_threshold)
                || session.lead.is_some()
                || !self.get_cap_delay(now, session).is_zero()
                || self.iter_cap_holders(now, session).next().is_some()
        })
    }

    /// Returns the sessions with held appends that share a cap with `session`, and wait for no other.
    fn iter_cap_holders(
        &self,
        now: Duration,
        session: &SessionLoad,
    ) -> impl Iterator<Item = &SessionLoad> {
        let writers = session.cap_names.first().into_iter().flat_map(|_| &self.holding_writers);
        writers.map(|writer| &self.sessions[writer]).filter(move |other| {
            let is_shared = |name: &String| session.cap_names.contains(name);
            let is_available = |name: &String| self.get_wait_time(now, name).is_zero();
            other.cap_names.iter().any(is_shared)
                && other.cap_names.iter().all(|name| is_shared(name) || is_available(name))
        })
    }

    /// A new session is the lightest, so it must not overtake those that already wait for its cap.
    fn is_waiting_for_turn(&self, now: Duration, session: &SessionLoad) -> bool {
        session.lead.is_some()
            || (session.recent_bytes == 0.0
                && self
                    .iter_cap_holders(now, session)
                    .any(|other| other.progress_time < session.progress_time))
    }

    /// Records that pushback slows writers, and that the log grows by `bytes_per_second`.
    pub fn record_throttling(&mut self, now: Duration, bytes_per_second: f64) {
        self.throttling = Some((now, bytes_per_second));
    }

    pub fn hold_append(&mut self, now: Duration, token: RequestToken, append: Append) {
        let session = self.sessions.get_mut(&append.writer).expect("the session has appended");
        if self.holding_writers.insert(append.writer) {
            session.progress_time = now;
        }
        let byte_count = append.get_byte_count() + APPEND_OVERHEAD_BYTES;
        session.held_bytes += byte_count;
        self.held_bytes += byte_count;
        session.held_appends.push_back((token, append));
    }

    /// Returns the next append of the lightest session that is within its cap and `is_ready`.
    pub fn find_next_append(
        &self,
        now: Duration,
        is_ready: impl Fn(WriterId) -> bool,
    ) -> Option<HeldAppend> {
        let sessions = self.holding_writers.iter().map(|writer| (*writer, &self.sessions[writer]));
        let (writer, session) = sessions
            .filter(|(writer, session)| {
                self.get_cap_delay(now, session).is_zero()
                    && !self.is_waiting_for_turn(now, session)
                    && is_ready(*writer)
            })
            .min_by(|(_, left), (_, right)| left.recent_bytes.total_cmp(&right.recent_bytes))?;
        let byte_count = session.held_appends.front()?.1.batch.len() as u64;
        Some(HeldAppend { writer, byte_count, is_bulk: session.is_above(self.bulk_threshold) })
    }

    /// Removes the append that [`Self::find_next_append`] returned.
    pub fn release_append(&mut self, held: &HeldAppend) -> (RequestToken, Append) {
        let session = self.sessions.get_mut(&held.writer).expect("the session holds an append");
        let (token, append) = session.held_appends.pop_front().expect("the append is held");
        if session.held_appends.is_empty() {
            self.holding_writers.remove(&held.writer);
        }
        session.held_bytes -= append.get_byte_count() + APPEND_OVERHEAD_BYTES;
        self.held_bytes -= append.get_byte_count() + APPEND_OVERHEAD_BYTES;
        (token, append)
    }

    /// Removes all the appends of a session that has timed out or, while too many are held, of the
    /// session that holds the most. Returns them with their refusal.
    pub fn evict_appends(&mut self, now: Duration) -> Option<(Vec<RequestToken>, ServiceError)> {
        let mut writers = self.holding_writers.iter().copied();
        let writer = if self.held_bytes > MAX_HELD_BYTES {
            writers.max_by_key(|writer| self.sessions[writer].held_bytes)?
        } else {
            writers.find(|writer| now >= self.sessions[writer].progress_time + HOLD_TIMEOUT)?
        };
        let cap_delay = self.get_cap_delay(now, &self.sessions[&writer]);
        let session = self.sessions.get_mut(&writer)?;
        self.holding_writers.remove(&writer);
        self.held_bytes -= std::mem::take(&mut session.held_bytes);
        let cause = if cap_delay.is_zero() { "is a bulk writer" } else { "is at its write cap" };
        let error = ServiceError::Pushback {
            retry_after_micros: cap_delay.max(RETRY_DELAY).as_micros() as u64,
            reason: format!("client {} {cause}", session.client_name),
        };
        Some((session.held_appends.drain(..).map(|(token, _)| token).collect(), error))
    }

    pub fn take_held_tokens(self) -> impl Iterator<Item = RequestToken> {
        self.sessions.into_values().flat_map(|session| session.held_appends).map(|(token, _)| token)
    }

    /// Makes `writer` an active session, unless it is one.
    pub fn add_session(&mut self, now: Duration, writer: WriterId, state: &LogState) {
        self.sessions.entry(writer).or_insert_with(|| {
            self.bulk_threshold = self.next_bulk_threshold;
            let client_name = state.get_annotations().get_client_name(writer);
            let cap_names = list_cap_names(state, &client_name);
            SessionLoad { client_name, cap_names, progress_time: now, ..SessionLoad::default() }
        });
    }

    /// Makes `writer` active before its append if it has a cap, which holds only active sessions.
    pub fn add_capped_session(&mut self, now: Duration, writer: WriterId, state: &LogState) {
        if !self.caps.is_empty()
            && !self.sessions.contains_key(&writer)
            && state.may_append(writer)
            && !list_cap_names(state, &state.get_annotations().get_client_name(writer)).is_empty()
        {
            self.add_session(now, writer, state);
        }
    }

    /// Counts a batch that has entered the log.
    pub fn record_batch(
        &mut self,
        now: Duration,
        writer: WriterId,
        byte_count: u64,
        state: &LogState,
    ) {
        let has_competitors = self.sessions.len() > 1;
        let Some(session) = self.sessions.get_mut(&writer) else {
            self.add_session(now, writer, state);
            return self.record_batch(now, writer, byte_count, state);
        };
        session.progress_time = now;
        session.interval_bytes += byte_count;
        session.recent_bytes += byte_count as f64;
        session.tick_bytes += byte_count;
        if let Some((time, bytes_per_second)) = self.throttling
            && has_competitors
            && now < time + RATE_INTERVAL
            && byte_count
                >= MIN_LARGE_BATCH_BYTES.max((bytes_per_second * MIN_LARGE_BATCH_SECONDS) as u64)
        {
            let byte_count = byte_count as f64;
            let idle_bytes_per_second = bytes_per_second.max(byte_count / MAX_IDLE_LEAD_SECONDS);
            session.lead = Some(Lead {
                byte_count,
                idle_bytes_per_second,
                expiry_time: now + MAX_LEAD_DURATION,
            });
            session.tick_bytes = 0;
        }
        for name in &session.cap_names {
            if let Some(bucket) = self.caps.get_mut(name) {
                bucket.charge_tokens(now, byte_count as f64);
            }
        }
    }

    pub fn handle_tick(&mut self, now: Duration, state: &LogState) {
        let elapsed = now - std::mem::replace(&mut self.tick_time, now);
        let decay = (-elapsed.as_secs_f64() / DECAY_SECONDS).exp();
        self.reduce_leads(now, elapsed);
        let (mut byte_counts, mut has_brief_session) = (Vec::new(), false);
        for (writer, session) in &mut self.sessions {
            if !session.held_appends.is_empty()
                && session.cap_names.is_empty()
                && session.is_above(self.bulk_threshold)
            {
                session.interval_bulk_delay += elapsed;
            }
            session.recent_bytes *= decay;
            session.has_been_heavy |= session.recent_bytes > MIN_BULK_BYTES;
            if state.may_append(*writer) {
                byte_counts.push(session.recent_bytes);
            } else {
                has_brief_session |= !session.has_been_heavy;
            }
        }
        // Clients that open a session for each append count as one light writer.
        if has_brief_session && state.find_open_exclusive_writer().is_none() {
            byte_counts.push(0.0);
        }
        self.next_bulk_threshold = (!byte_counts.is_empty()).then(|| {
            let rank = (byte_counts.len() - 1) / 4;
            let (_, quartile, _) = byte_counts.select_nth_unstable_by(rank, f64::total_cmp);
            (BULK_FACTOR * *quartile).max(MIN_BULK_BYTES)
        });
        self.bulk_threshold = self.next_bulk_threshold.filter(|_| byte_counts.len() > 1);
        if now >= self.interval_start + RATE_INTERVAL {
            let seconds = (now - std::mem::replace(&mut self.interval_start, now)).as_secs_f64();
            self.sessions.retain(|_, session| {
                session.bytes_per_second =
                    std::mem::take(&mut session.interval_bytes) as f64 / seconds;
                session.is_bulk_writer =
                    std::mem::take(&mut session.interval_bulk_delay) > RATE_INTERVAL / 4;
                now < session.progress_time + ACTIVITY_TIMEOUT || !session.held_appends.is_empty()
            });
        }
    }

    fn reduce_leads(&mut self, now: Duration, elapsed: Duration) {
        let tick_bytes =
            self.sessions.values_mut().map(|session| std::mem::take(&mut session.tick_bytes));
        let served_bytes = tick_bytes.max().unwrap_or(0) as f64;
        let is_throttling = self.throttling.is_some_and(|(time, _)| now <= time + RETRY_DELAY);
        let idle_seconds = if is_throttling { 0.0 } else { elapsed.as_secs_f64() };
        for session in self.sessions.values_mut() {
            session.lead.take_if(|lead| {
                lead.byte_count -= served_bytes.max(lead.idle_bytes_per_second * idle_seconds);
                lead.byte_count <= 0.0 || now >= lead.expiry_time
            });
        }
    }

    fn get_cap_delay(&self, now: Duration, session: &SessionLoad) -> Duration {
        let delays = session.cap_names.iter().map(|name| self.get_wait_time(now, name));
        delays.max().unwrap_or_default()
    }

    fn get_wait_time(&self, now: Duration, cap_name: &str) -> Duration {
        self.caps.get(cap_name).map_or(Duration::ZERO, |bucket| bucket.get_wait_time(now))
    }
}

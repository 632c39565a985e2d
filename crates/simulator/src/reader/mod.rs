//! A client that reads with the shipped choice of copies and hedging, and checks every answer: P2,
//! P3 and `history`.

mod channels;

use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_client::ClientError;
use surgepage_client::machines::{HedgePolicy, PageSlot, Round, RoundFailure, RoundSettings};
use surgepage_format::{PageId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::shard::{ShardId, ShardMap};

use self::channels::{ChannelRef, Channels, PendingRequest, ReadTarget, RoundContext};
use crate::environment::Environment;
use crate::log::writer::draw_page_id;
use crate::world::{Address, World};

const MAX_READS_IN_FLIGHT: usize = 24;
const READ_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// What must become of a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expectation {
    /// It may fail.
    RightAnswer,
    /// It must succeed within its timeout.
    Success,
    /// It is repeated until it succeeds.
    EventualSuccess,
}

struct Read {
    target: ReadTarget,
    slots: Vec<PageSlot>,
    expectation: Expectation,
    deadline: Instant,
    next_round_time: Instant,
    round: Option<(Round<ChannelRef, PendingRequest>, Arc<ShardMap>)>,
}

pub struct SimulatedReader {
    /// The kind of random reads that it starts, if any.
    pub load: Option<Expectation>,
    /// Each server may refuse a read as corrupt only if that started before this time.
    pub corruption_ends: Vec<Duration>,
    channels: Channels,
    hedge_policy: HedgePolicy,
    map: Arc<ShardMap>,
    reads: Vec<Read>,
    next_read_time: Duration,
}

impl SimulatedReader {
    pub fn new(damaged_server_index: Option<usize>, world: &mut World) -> Self {
        world.set_timer(Address::Reader, Duration::ZERO);
        let (load, channels) =
            (Some(Expectation::RightAnswer), Channels::new(world.config.page_servers.len()));
        let (hedge_policy, map, reads, next_read_time) = Default::default();
        let mut corruption_ends = vec![Duration::ZERO; world.config.page_servers.len()];
        damaged_server_index.inspect(|index| corruption_ends[*index] = Duration::MAX);
        Self { load, corruption_ends, channels, hedge_policy, map, reads, next_read_time }
    }

    pub fn is_idle(&self) -> bool {
        self.reads.is_empty()
    }

    /// Starts to read every page from each of its copies, at the end of the saved log.
    pub fn read_all_copies(&mut self, Environment { world, log, pages, .. }: &Environment) {
        self.map = Arc::new(log.shard_map.clone());
        for (shard, copies) in (0..).map(ShardId).zip(&log.shard_map.shards) {
            for worker in &copies.serving {
                let server_index = Some(worker.server.0 as usize);
                let epoch = log.epoch.expect("the log has recovered");
                let target = ReadTarget { position: pages.saved, epoch, server_index };
                let page_ids = pages.list_all_pages(shard, world.config.shard_count).collect();
                self.start_read(target, page_ids, Expectation::EventualSuccess, world);
            }
        }
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        self.channels.receive_replies(environment.world);
        if environment.world.now >= self.next_read_time {
            self.next_read_time = environment.world.now
                + Duration::from_micros(environment.world.random.u64(..20_000));
            if std::mem::take(&mut self.channels.needs_map_refresh) || self.map.version == 0 {
                self.refresh_map(environment);
            }
            self.start_random_read(environment);
        }
        let mut reads = std::mem::take(&mut self.reads);
        reads.retain_mut(|read| !self.advance_read(read, environment));
        let timers = reads.iter().map(|read| {
            read.round.as_ref().map_or(read.next_round_time, |(round, _)| round.get_timer())
        });
        let world = &mut *environment.world;
        let timer = timers.min().map_or(Duration::MAX, |time| world.convert_clock_time(time, 1.0));
        world.set_timer(Address::Reader, timer.min(self.next_read_time));
        self.reads = reads;
    }

    fn refresh_map(&mut self, environment: &mut Environment) {
        let epoch = environment.log.epoch.unwrap_or(self.map.epoch);
        if let Some(map) = environment.fetch_newer_map(Address::Reader, 0)
            && map.get_id().supersedes(self.map.get_id(), epoch)
        {
            if map.version <= self.map.version {
                environment.world.count_occurrence("shard map version reused after a recovery");
            }
            self.map = map;
        }
    }

    /// Reads at the newest position, around the horizon, in between, or past the saved log.
    fn start_random_read(&mut self, Environment { world, log, pages, .. }: &mut Environment) {
        let Some(expectation) = self.load else { return };
        let is_free = expectation == Expectation::RightAnswer;
        // Some clients have not heard of a forced recovery.
        let lost = pages
            .lost_epoch
            .as_ref()
            .filter(|_| log.epoch.is_none() || (is_free && world.draw_bool(0.2)));
        let (epoch, saved) =
            lost.map_or((log.epoch, pages.saved), |lost| (Some(lost.epoch), lost.pages.saved));
        let Some(epoch) = epoch.filter(|_| self.map.version > 0) else { return };
        if self.reads.len() >= MAX_READS_IN_FLIGHT {
            // Its caller cancels a read.
            let index = world.random.usize(..self.reads.len());
            if self.reads[index].expectation != Expectation::RightAnswer {
                return;
            }
            self.reads.swap_remove(index);
        }
        let (random, horizon) = (&mut world.random, log.horizon.max(world.config.start_position));
        let position = match random.u32(..6) * u32::from(is_free) {
            0 | 1 => saved,
            2 => saved + random.u64(1..2000),
            3 => Position(horizon.0.saturating_sub(random.u64(..2) * random.u64(..2000))),
            _ => Position(random.u64(horizon.min(saved).0..=saved.0)),
        };
        let server_index =
            (is_free && random.bool()).then(|| random.usize(..world.config.page_servers.len()));
        let page_ids = (0..[1, 1, 1, 8][random.usize(..4)]).map(|_| draw_page_id(random)).collect();
        self.start_read(ReadTarget { position, epoch, server_index }, page_ids, expectation, world);
    }

    fn start_read(
        &mut self,
        target: ReadTarget,
        page_ids: Vec<PageId>,
        expectation: Expectation,
        world: &World,
    ) {
        let slots =
            page_ids.into_iter().map(|page_id| PageSlot { page_id, caller_index: 0, body: None });
        let now = world.read_clock(1.0);
        self.reads.push(Read {
            target,
            slots: slots.collect(),
            expectation,
            deadline: now + READ_TIMEOUT,
            next_round_time: now,
            round: None,
        });
    }

    /// Returns whether `read` has ended.
    fn advance_read(&mut self, read: &mut Read, environment: &mut Environment) -> bool {
        let (now, ReadTarget { position, epoch, .. }) =
            (environment.world.read_clock(1.0), read.target);
        while !read.slots.is_empty() {
            if now < read.next_round_time {
                return false;
            }
            let Some(result) = self.advance_round(read, environment) else { return false };
            for slot in read.slots.extract_if(.., |slot| slot.body.is_some()) {
                environment.world.count_occurrence("page checked");
                let (page_id, last_change) = (slot.page_id, slot.find_last_change());
                let page = slot.into_page();
                // Each record changes the page's digest, so an equal page has had none in between.
                for position in last_change.into_iter().chain([position]) {
                    environment.pages.check_page(page_id, position, epoch, page.as_deref());
                }
            }
            let Err(RoundFailure { error, is_retryable }) = result else { continue };
            (read.next_round_time, self.channels.needs_map_refresh) = (now + RETRY_DELAY, true);
            // A hedge can take longer than `history`. The refusal itself has been checked.
            let is_too_old =
                matches!(error, Some(ClientError::Service(ServiceError::TooOld { .. })));
            match read.expectation {
                Expectation::Success if is_too_old => return true,
                Expectation::RightAnswer => return true,
                Expectation::Success => assert!(
                    is_retryable && now < read.deadline,
                    "a read has failed beside a healthy copy: {error:?}"
                ),
                Expectation::EventualSuccess => read.deadline = now + READ_TIMEOUT,
            }
            environment.world.write_trace(format_args!(
                "a read of {:?} is retried after {error:?}",
                read.target.server_index
            ));
        }
        true
    }

    /// Starts or continues a round of `read`. Returns its result if it is over.
    fn advance_round(
        &mut self,
        read: &mut Read,
        Environment { world, log, .. }: &mut Environment,
    ) -> Option<Result<(), RoundFailure>> {
        let settings = RoundSettings {
            start_time: world.read_clock(1.0),
            deadline: read.deadline,
            position_wait_timeout: world.config.position_wait_timeout,
            is_position_wait_final: false,
        };
        let (now, target) = (settings.start_time, read.target);
        let map = read.round.as_ref().map_or(&self.map, |(_, map)| map).clone();
        let context = &mut RoundContext {
            channels: &mut self.channels,
            world,
            map: &map,
            newest_map_id: self.map.get_id(),
            target,
        };
        let (round, _) = read.round.get_or_insert_with(|| {
            (Round::new(context, &read.slots, settings, &self.hedge_policy), map.clone())
        });
        let mut refusals = Vec::new();
        let take_reply = |request: &PendingRequest| {
            request.take_reply().inspect(|reply| {
                refusals.extend(parse_refusal(reply).zip(Some(request.get_server_index())))
            })
        };
        let is_over = round.handle_replies(context, &mut read.slots, take_reply)
            || (now >= round.get_timer()
                && round.handle_timer(context, &read.slots, &self.hedge_policy, now));
        let start_time = world.convert_clock_time(read.deadline - READ_TIMEOUT, 1.0);
        for (error, server_index) in refusals {
            world.count_occurrence(match error {
                ServiceError::NotYetReceived { received, .. } if target.position > received => {
                    "refusal: not yet received"
                }
                ServiceError::TooOld { .. }
                    if target.position
                        < log.get_highest_horizon().max(world.config.start_position) =>
                {
                    "refusal: too old"
                }
                ServiceError::WrongServer { .. } => "refusal: wrong server",
                ServiceError::Unavailable { .. } => "refusal: unavailable",
                ServiceError::Corrupt { .. } if start_time < self.corruption_ends[server_index] => {
                    "refusal: damaged"
                }
                error => panic!(
                    "P1: server {server_index} refuses position {}: {error}",
                    target.position
                ),
            });
        }
        read.round
            .take_if(|_| is_over)
            .map(|(mut round, _)| round.take_result(&self.hedge_policy, now))
    }
}

fn parse_refusal(reply: &Result<Frame, ClientError>) -> Option<ServiceError> {
    let frame = reply.as_ref().ok().filter(|frame| frame.kind == FrameKind::Error)?;
    Some(frame.parse_json().expect("an error parses"))
}

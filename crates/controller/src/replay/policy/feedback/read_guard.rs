//! Keeps replay below the rate at which its disk stalls reads.
//!
//! A device with a quota is fast up to it, and beyond it stops for milliseconds at a time. No queue
//! depth avoids that, since one request in flight uses up the quota. So once this worker slows
//! writers anyway, replay gives up capacity until reads are fast again.
//!
//! While another worker slows them, this one's replay rate is not its capacity. A limit below that
//! rate would make it the slowest, and the next worker with late reads would do the same.

use std::ops::Range;

use surgepage_protocol::shard::STRIPE_PAGES;

use crate::filter::{SmoothedRatio, normalize_to_range};
use crate::replay::UPDATE_INTERVAL;
use crate::replay::sample::SampleDelta;

const FILTER_SECONDS: f64 = 0.5;

/// The fractions of late reads at which the limit is constant, and at which it starts.
const TARGET_LATE_FRACTION: f64 = 0.003;
const STARTING_LATE_FRACTION: f64 = 0.008;

/// How long reads must be late before it starts. The filters forget a past stall sooner.
const STARTING_SECONDS: f64 = 0.4;

/// A sample counts as at most this late, so that one long stall has little weight.
const MAX_LATE_FRACTION: f64 = 0.05;

/// The limit's relative growth in a second without late reads, and its fastest fall.
const GROWTH_PER_SECOND: f64 = 0.02;
const MAX_FALL_PER_SECOND: f64 = 0.15;

/// After so long with so few late reads the disk has recovered, and growth doubles every second.
const RECOVERED_LATE_FRACTION: f64 = 0.001;
const RECOVERED_SECONDS: f64 = 5.0;

/// The limit, over the rate at its start. Above this range it is no longer needed.
const RATE_FACTORS: Range<f64> = 0.7..1.3;
const STARTING_FACTOR: f64 = 0.9;

/// After so long at the lowest rate, replay is not why reads are late, and no limit starts for
/// [`RETRY_SECONDS`].
const MAX_FLOOR_SECONDS: f64 = 3.0;
const RETRY_SECONDS: f64 = 30.0;

/// The share of time with background requests at the device, over which late reads come to count as
/// their effect. A limit starts only above it.
const DISK_BUSY_FRACTIONS: Range<f64> = 0.3..0.6;

/// A disk that serves less than this fraction of the pace has stalled, which says nothing of its quota.
const MIN_PACE_FRACTION: f64 = 0.6;

#[derive(Default)]
pub(super) struct ReadGuard {
    late_fraction: SmoothedRatio,
    disk_busy_fraction: SmoothedRatio,
    page_rate: SmoothedRatio,
    needed_seconds: f64,
    retry_seconds: f64,
    limit: Option<PageRateLimit>,
}

#[derive(Default)]
struct PageRateLimit {
    starting_rate: f64,
    factor: f64,
    recovered_seconds: f64,
    floor_seconds: f64,
    page_credit: f64,
}

impl ReadGuard {
    /// `pace` is the pages a second that the recent write rate needs.
    pub fn add_sample(&mut self, delta: &SampleDelta, pace: f64, is_slowing_writers: bool) {
        let seconds = delta.seconds.min(2.0 * UPDATE_INTERVAL.as_secs_f64());
        let age = seconds / FILTER_SECONDS;
        self.disk_busy_fraction.add_sample(delta.disk_busy_seconds, delta.seconds, age);
        let disk_busy_fraction = self.disk_busy_fraction.get_ratio().unwrap_or(0.0);
        let weight = normalize_to_range(disk_busy_fraction, DISK_BUSY_FRACTIONS);
        let late_count = delta.late_read_count.min(delta.read_waits.disk as f64);
        let late_count = late_count.min((MAX_LATE_FRACTION * delta.read_count).max(1.0));
        // Adding `age` lets the fraction decay when reads stop.
        self.late_fraction.add_sample(weight * late_count, delta.read_count + age, age);
        self.page_rate.add_sample(delta.oldest_replay_count, delta.seconds, age);
        self.retry_seconds -= delta.seconds;

        let late_fraction = self.get_late_fraction();
        let Some(limit) = &mut self.limit else {
            let page_rate = self.page_rate.get_ratio().unwrap_or(0.0);
            let is_needed = is_slowing_writers
                && late_fraction > STARTING_LATE_FRACTION
                && weight >= 1.0
                && page_rate > MIN_PACE_FRACTION * pace
                && self.retry_seconds <= 0.0;
            self.needed_seconds = if is_needed { self.needed_seconds + seconds } else { 0.0 };
            if self.needed_seconds > STARTING_SECONDS {
                self.needed_seconds = 0.0;
                self.limit = Some(PageRateLimit {
                    starting_rate: page_rate,
                    factor: STARTING_FACTOR,
                    ..Default::default()
                });
            }
            return;
        };
        let is_recovered = late_fraction < RECOVERED_LATE_FRACTION;
        limit.recovered_seconds =
            if is_recovered { limit.recovered_seconds + seconds } else { 0.0 };
        let speedup = (limit.recovered_seconds - RECOVERED_SECONDS).max(0.0).exp2();
        let growth = GROWTH_PER_SECOND * speedup * (1.0 - late_fraction / TARGET_LATE_FRACTION);
        limit.factor *= (growth.max(-MAX_FALL_PER_SECOND) * seconds).exp();
        let page_count = limit.starting_rate * limit.factor * seconds;
        limit.page_credit = (limit.page_credit - delta.oldest_replay_count)
            .clamp(-f64::from(STRIPE_PAGES), 1.0 + page_count)
            + page_count;
        let is_at_floor = limit.factor < RATE_FACTORS.start;
        limit.floor_seconds = if is_at_floor { limit.floor_seconds + seconds } else { 0.0 };
        limit.factor = limit.factor.max(RATE_FACTORS.start);
        if limit.floor_seconds > MAX_FLOOR_SECONDS {
            (self.limit, self.retry_seconds) = (None, RETRY_SECONDS);
        }
        self.limit.take_if(|limit| limit.factor > RATE_FACTORS.end);
    }

    /// Returns the recent fraction of reads that were late for a disk that replay kept busy.
    pub fn get_late_fraction(&self) -> f64 {
        self.late_fraction.get_ratio().unwrap_or(0.0)
    }

    /// Returns how many pages oldest-first replay may start until the next sample, if it is limited.
    pub fn get_page_credit(&self) -> Option<u64> {
        self.limit.as_ref().map(|limit| limit.page_credit as u64)
    }
}

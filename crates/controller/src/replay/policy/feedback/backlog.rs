//! What the distribution of pending pages over the log requires of replay.
//!
//! A lag is a fraction of the bound. A density is pages for each log byte.

use surgepage_format::Position;

use crate::replay::BacklogPoint;

/// A deadline counts as at least this far away, which is about the distance between two points.
const MIN_HEADROOM_FRACTION: f64 = 0.025;

/// The peak lag is predicted for replay at this multiple of the mean density.
const PREDICTED_DENSITY_FACTOR: f64 = 1.5;

pub(super) struct Backlog<'a> {
    pub points: &'a [BacklogPoint],
    pub replayed: Position,
    /// The position from which lag is measured.
    pub log_end: Position,
    pub bound_bytes: f64,
}

impl Backlog<'_> {
    pub fn get_lag(&self, position: Position) -> f64 {
        self.log_end.bytes_since(position) as f64 / self.bound_bytes
    }

    pub fn get_position(&self, lag: f64) -> Position {
        Position(self.log_end.0.saturating_sub((lag * self.bound_bytes) as u64))
    }

    pub fn get_page_count(&self) -> u64 {
        self.points.last().map_or(0, |&(_, page_count)| page_count)
    }

    /// Returns the point at `position`, with a linear estimate of its page count.
    pub fn interpolate_point(&self, position: Position) -> BacklogPoint {
        let (earlier, later) =
            self.points.split_at(self.points.partition_point(|point| point.0 <= position));
        let (start, start_count) = earlier.last().copied().unwrap_or((self.replayed, 0));
        let added_count = later.first().map_or(0.0, |&(end, end_count)| {
            (end_count - start_count) as f64 * position.bytes_since(start) as f64
                / end.bytes_since(start).max(1) as f64
        });
        (position, start_count + added_count as u64)
    }

    /// Returns the density that keeps the lag constant if the pages are evenly distributed.
    pub fn get_mean_density(&self) -> f64 {
        self.get_page_count() as f64 / self.log_end.bytes_since(self.replayed).max(1) as f64
    }

    /// Returns the density at which replay passes `point` before its lag reaches `max_lag`.
    pub fn compute_density(&self, (position, page_count): BacklogPoint, max_lag: f64) -> f64 {
        let headroom = (max_lag - self.get_lag(position)).max(MIN_HEADROOM_FRACTION);
        page_count as f64 / (headroom * self.bound_bytes)
    }

    /// Returns the highest lag to come if replay starts now. It is the present lag for evenly
    /// distributed pages, and up to 1.67 times that if all are due at once.
    pub fn predict_peak_lag(&self) -> f64 {
        let pages_per_bound = PREDICTED_DENSITY_FACTOR * self.get_mean_density() * self.bound_bytes;
        let peak_lags = self.points.iter().map(|&(position, page_count)| {
            self.get_lag(position) + page_count as f64 / pages_per_bound
        });
        peak_lags.fold(self.get_lag(self.replayed), f64::max)
    }
}

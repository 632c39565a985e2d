//! The disk budget: how much queueing background requests may add at the device.
//!
//! Every disk read of a client pays that delay. But a device whose latency varies by itself reaches
//! its throughput only with a large one, so the delay rises as headroom shrinks.

use std::ops::Range;
use std::time::Duration;

use crate::filter::normalize_to_range;
use crate::replay::policy::interface::DISK_QUEUE_DELAY;

/// With this delay, a read that needs one disk read still takes under 4 ms.
const MAX_DELAY: Duration = Duration::from_micros(1500);

/// The lag, as a fraction of the bound, over which the delay rises to its maximum.
const URGENT_LAG_FRACTIONS: Range<f64> = 0.9..0.94;

/// The same for the write buffers. Oldest-first replay alone fills only an eighth of them.
const URGENT_WRITE_BUFFER_USAGE: Range<f64> = 0.2..0.6;

pub(super) fn compute_disk_queue_delay(lag: f64, write_buffer_usage: f64) -> Duration {
    let urgency = normalize_to_range(lag, URGENT_LAG_FRACTIONS)
        .max(normalize_to_range(write_buffer_usage, URGENT_WRITE_BUFFER_USAGE));
    DISK_QUEUE_DELAY + (MAX_DELAY - DISK_QUEUE_DELAY).mul_f64(urgency)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_rises_only_when_the_lag_or_the_write_buffers_lack_headroom() {
        assert_eq!(compute_disk_queue_delay(0.85, 0.125), DISK_QUEUE_DELAY);
        assert_eq!(compute_disk_queue_delay(0.95, 0.0), MAX_DELAY);
        assert_eq!(compute_disk_queue_delay(0.0, 0.6), MAX_DELAY);
    }
}

//! Decides when a checksum mismatch has lasted long enough for replay to store a damage marker.
//!
//! A marker frees the page's image and records, which a disk may only be returning wrongly for a
//! while. Without any marker, a page that nothing can repair would stop writers at `max_apply_lag`.
//! All pages share the timer, so that the damage of a whole disk delays replay only once.
//!
//! Time is counted in calls of [`crate::Store::resume_suspended_replay`], which are 500 ms apart.

const MARKER_DELAY_TICKS: u32 = 60;

/// After this long without a mismatch, the next one waits again.
const RESET_TICKS: u32 = 20;

#[derive(Default)]
pub(super) struct MismatchTimer {
    /// The ticks since the first and since the last of the current run of mismatches.
    elapsed_ticks: Option<(u32, u32)>,
}

impl MismatchTimer {
    pub fn handle_tick(&mut self) {
        self.elapsed_ticks = (self.elapsed_ticks.filter(|(_, quiet)| *quiet < RESET_TICKS))
            .map(|(total, quiet)| (total.saturating_add(1), quiet + 1));
    }

    /// Returns whether the mismatch counts as damage.
    pub fn record_mismatch(&mut self) -> bool {
        let (total, quiet) = self.elapsed_ticks.get_or_insert_default();
        *quiet = 0;
        *total >= MARKER_DELAY_TICKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mismatch_after_a_quiet_period_waits_again() {
        let mut timer = MismatchTimer::default();
        for _ in 0..2 {
            for _ in 0..MARKER_DELAY_TICKS {
                assert!(!timer.record_mismatch());
                timer.handle_tick();
            }
            assert!(timer.record_mismatch());
            (0..=RESET_TICKS).for_each(|_| timer.handle_tick());
        }
    }
}

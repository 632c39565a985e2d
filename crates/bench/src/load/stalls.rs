//! Measures what delays a load thread, in each second of a phase.

use std::time::Duration;

use crate::statistics::ThreadStalls;

/// Samples the calling thread's kernel counters once for each window.
pub(super) struct StallRecorder {
    windows: Vec<ThreadStalls>,
    /// The window that gets the counters' increase since `totals`.
    window_index: usize,
    totals: ThreadStalls,
}

impl StallRecorder {
    pub fn new(window_count: usize) -> Self {
        let windows = vec![ThreadStalls::default(); window_count];
        Self { windows, window_index: 0, totals: read_thread_totals() }
    }

    /// Records a turn that began at `now`, and whose oldest request was due at `scheduled_time`.
    /// Both are in seconds since the start of the phase. A stall counts where it began.
    pub fn record_turn(&mut self, scheduled_time: f64, now: f64) {
        let last_index = self.windows.len() - 1;
        let window = &mut self.windows[(scheduled_time as usize).min(last_index)];
        window.max_delay_ms = window.max_delay_ms.max(((now - scheduled_time) * 1e6).round() / 1e3);
        let window_index = (now as usize).min(last_index);
        if window_index > self.window_index {
            self.sample_counters();
            self.window_index = window_index;
        }
    }

    pub fn into_windows(mut self) -> Vec<ThreadStalls> {
        self.sample_counters();
        self.windows
    }

    fn sample_counters(&mut self) {
        let previous = std::mem::replace(&mut self.totals, read_thread_totals());
        let (window, totals) = (&mut self.windows[self.window_index], self.totals);
        window.run_queue_ms = ((totals.run_queue_ms - previous.run_queue_ms) * 1e3).round() / 1e3;
        window.minor_faults = totals.minor_faults.saturating_sub(previous.minor_faults);
        window.major_faults = totals.major_faults.saturating_sub(previous.major_faults);
    }
}

/// Returns the counters since the thread's start. One that the kernel does not provide is 0.
fn read_thread_totals() -> ThreadStalls {
    let [stat, schedstat] = ["/proc/thread-self/stat", "/proc/thread-self/schedstat"]
        .map(|path| std::fs::read_to_string(path).unwrap_or_default());
    parse_thread_totals(&stat, &schedstat)
}

fn parse_thread_totals(stat: &str, schedstat: &str) -> ThreadStalls {
    let parse_column = |row: &str, index| {
        row.split_whitespace().nth(index).and_then(|text| text.parse().ok()).unwrap_or(0)
    };
    // The thread's name is in parentheses, and may hold spaces.
    let columns = stat.rsplit(')').next().unwrap_or_default();
    ThreadStalls {
        max_delay_ms: 0.0,
        run_queue_ms: Duration::from_nanos(parse_column(schedstat, 1)).as_secs_f64() * 1e3,
        minor_faults: parse_column(columns, 7),
        major_faults: parse_column(columns, 9),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_are_parsed_after_the_thread_name() {
        let stat = "7 (a) b) R 1 7 7 0 -1 4194304 93 1 5 2 0 0";
        let totals = parse_thread_totals(stat, "223215 3500000 2\n");
        assert_eq!((totals.run_queue_ms, totals.minor_faults, totals.major_faults), (3.5, 93, 5));
    }

    #[test]
    fn stall_and_its_page_faults_count_in_the_second_in_which_it_began() {
        let mut recorder = StallRecorder::new(3);
        recorder.record_turn(1.0, 1.0);
        std::hint::black_box(vec![1u8; 64 << 20]);
        recorder.record_turn(1.75, 2.25);
        let windows = recorder.into_windows();
        assert_eq!(Vec::from_iter(windows.iter().map(|w| w.max_delay_ms)), [0.0, 500.0, 0.0]);
        assert!(windows[1].minor_faults >= 32 && windows[2].minor_faults < 32, "{windows:?}");
    }
}

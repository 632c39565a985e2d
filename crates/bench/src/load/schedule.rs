//! Decides which requests a load thread issues in each turn, and which reads it sheds.
//!
//! Reads and appends have separate schedules, so a backlog of one does not delay the other. Times
//! are in seconds since the start of the phase.

use surgepage_checker::generator::Random;

use super::arrivals::RateCurve;

/// How many overdue requests of each kind are issued before replies get their turn.
const MAX_REQUESTS_PER_TURN: usize = 32;

/// Shedding this many reads takes about as long as issuing [`MAX_REQUESTS_PER_TURN`].
const MAX_SHED_READS_PER_TURN: usize = 4096;

/// An overloaded thread sheds the reads that are later than this.
pub(super) const MAX_READ_DELAY_SECONDS: f64 = 0.1;

/// A thread is overloaded once its reads have been late for this long. After a single stall it
/// catches up instead, and sheds nothing.
const OVERLOAD_SECONDS: f64 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Request {
    Read,
    /// A read that fails without being sent.
    ShedRead,
    Append,
}

/// One Poisson process. It has its own generator, so its requests depend only on the seed.
pub(super) struct ArrivalProcess {
    rate: RateCurve,
    random: Random,
    next_time: f64,
}

impl ArrivalProcess {
    pub fn new(rate: RateCurve, mut random: Random) -> Self {
        Self { next_time: rate.draw_next_arrival(0.0, &mut random), rate, random }
    }

    /// Visits at most `max_count` arrivals up to `end_time`.
    fn take_arrivals(
        &mut self,
        end_time: f64,
        max_count: usize,
        mut visit: impl FnMut(f64, &mut Random),
    ) {
        for _ in 0..max_count {
            if self.next_time > end_time {
                break;
            }
            visit(self.next_time, &mut self.random);
            self.next_time = self.rate.draw_next_arrival(self.next_time, &mut self.random);
        }
    }
}

/// The requests of one thread in one phase.
pub(super) struct Schedule {
    reads: ArrivalProcess,
    appends: ArrivalProcess,
    /// When a turn first found a read later than [`MAX_READ_DELAY_SECONDS`], unless the delay has
    /// since fallen to half of that.
    late_since: Option<f64>,
}

impl Schedule {
    pub fn new(reads: ArrivalProcess, appends: ArrivalProcess) -> Self {
        Self { reads, appends, late_since: None }
    }

    /// Returns the scheduled time of the oldest request, unless the phase has no more.
    pub fn get_next_time(&self) -> Option<f64> {
        Some(self.reads.next_time.min(self.appends.next_time)).filter(|time| time.is_finite())
    }

    /// Calls `issue` with each request of the turn at `now`, its scheduled time and its generator.
    pub fn run_turn(&mut self, now: f64, mut issue: impl FnMut(Request, f64, &mut Random)) {
        let read_delay = now - self.reads.next_time;
        if read_delay < MAX_READ_DELAY_SECONDS / 2.0 {
            self.late_since = None;
        } else if read_delay > MAX_READ_DELAY_SECONDS
            && now - *self.late_since.get_or_insert(now) >= OVERLOAD_SECONDS
        {
            let end_time = now - MAX_READ_DELAY_SECONDS;
            self.reads.take_arrivals(end_time, MAX_SHED_READS_PER_TURN, |time, random| {
                issue(Request::ShedRead, time, random)
            });
        }
        for (process, request) in
            [(&mut self.reads, Request::Read), (&mut self.appends, Request::Append)]
        {
            process.take_arrivals(now, MAX_REQUESTS_PER_TURN, |time, random| {
                issue(request, time, random)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Workload;

    /// Runs 10 s of 40,000 reads and 2,000 appends a second in virtual time. `get_cost` returns the
    /// seconds that a request takes at a given time. Returns each request, its time and its delay.
    fn simulate_thread(mut get_cost: impl FnMut(f64) -> f64) -> Vec<(Request, f64, f64)> {
        let text = "seed = 1\nclients = 1\npages = 9\n[[phase]]\nname = 'a'\nduration = '10s'\n\
                    read_rate = 40_000\nlog_rate = '0B/s'";
        let rate = RateCurve::for_reads(&Workload::parse(text).unwrap(), 0);
        let mut schedule = Schedule::new(
            ArrivalProcess::new(rate, Random::new(1)),
            ArrivalProcess::new(rate.multiply(0.05), Random::new(2)),
        );
        let (mut now, mut requests) = (0.0, Vec::new());
        while let Some(next_time) = schedule.get_next_time() {
            now = next_time.max(now);
            schedule.run_turn(now, |request, time, _| {
                requests.push((request, time, now - time));
                now += get_cost(now) / if request == Request::ShedRead { 100.0 } else { 1.0 };
            });
        }
        requests
    }

    #[test]
    fn overloaded_thread_sends_every_append_and_the_reads_that_it_has_time_for() {
        let requests = simulate_thread(|now| if now < 6.0 { 100e-6 } else { 10e-6 });
        let list_delays = |kind, times: std::ops::Range<f64>| -> Vec<f64> {
            let selected = requests.iter().filter(|r| r.0 == kind && times.contains(&r.1));
            selected.map(|(.., delay)| *delay).collect()
        };
        assert!(list_delays(Request::Append, 0.0..10.0).iter().all(|delay| *delay < 0.02));
        let read_delays = list_delays(Request::Read, 2.0..5.0);
        assert!((22_000..24_000).contains(&read_delays.len()), "{}", read_delays.len());
        assert!(read_delays.iter().all(|delay| *delay < 0.11));
        assert_eq!(list_delays(Request::ShedRead, 6.0..10.0), [0.0; 0]);
        assert!(list_delays(Request::Read, 6.5..10.0).iter().all(|delay| *delay < 0.001));
    }

    #[test]
    fn stalls_shed_no_read_and_change_no_arrival() {
        let mut stall_times = vec![6.0, 4.0, 1.0];
        let stalled = simulate_thread(|now| match stall_times.pop_if(|time| now >= *time) {
            Some(_) => 0.9,
            None => 10e-6,
        });
        let [stalled, punctual] = [stalled, simulate_thread(|_| 0.0)].map(|requests| {
            let mut arrivals = Vec::from_iter(requests.iter().map(|r| (r.1, r.0)));
            arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
            arrivals
        });
        assert!(stalled == punctual);
    }
}

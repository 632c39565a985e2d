//! When requests arrive: a Poisson process that follows a phase's ramp and pulse.

use surgepage_checker::generator::Random;

use crate::workload::{Phase, Pulse, Workload};

/// The mean record count of an append at low rates, like that of a short transaction.
const TRANSACTION_RECORDS: f64 = 8.0;

/// Above this rate, a writer's appends grow instead, as they do under group commit.
const MAX_APPENDS_PER_WRITER_SECOND: f64 = 500.0;

/// The largest mean record count, with which even a batch of images is within the size limit.
const MAX_MEAN_RECORDS: f64 = 1024.0;

/// A rate as a function of the seconds since its phase began.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RateCurve {
    initial_rate: f64,
    final_rate: f64,
    ramp_seconds: f64,
    duration_seconds: f64,
    pulse: Option<Pulse>,
}

impl RateCurve {
    /// Returns the reads a second of all clients together.
    pub fn for_reads(workload: &Workload, phase_index: usize) -> Self {
        Self::new(workload, phase_index, |phase| phase.read_rate)
    }

    /// Returns the log bytes a second of all writers together.
    pub fn for_log(workload: &Workload, phase_index: usize) -> Self {
        let pulse = workload.phases[phase_index].pulse;
        Self { pulse, ..Self::new(workload, phase_index, |phase| phase.log_rate) }
    }

    fn new(workload: &Workload, phase_index: usize, get_rate: fn(&Phase) -> f64) -> Self {
        let phase = &workload.phases[phase_index];
        let previous_rate = workload.phases[..phase_index].last().map_or(0.0, get_rate);
        Self {
            initial_rate: if phase.ramp.is_zero() { get_rate(phase) } else { previous_rate },
            final_rate: get_rate(phase),
            ramp_seconds: phase.ramp.as_secs_f64(),
            duration_seconds: phase.duration.as_secs_f64(),
            pulse: None,
        }
    }

    pub fn multiply(self, factor: f64) -> Self {
        Self {
            initial_rate: self.initial_rate * factor,
            final_rate: self.final_rate * factor,
            ..self
        }
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.initial_rate.max(self.final_rate) / self.pulse.map_or(1.0, |pulse| pulse.duty)
    }

    fn get_rate(&self, seconds: f64) -> f64 {
        let progress = if seconds < self.ramp_seconds { seconds / self.ramp_seconds } else { 1.0 };
        let mean_rate = self.initial_rate + (self.final_rate - self.initial_rate) * progress;
        match self.pulse {
            None => mean_rate,
            Some(Pulse { period, duty }) if (seconds / period.as_secs_f64()).fract() < duty => {
                mean_rate / duty
            }
            Some(_) => 0.0,
        }
    }

    /// Returns the first arrival after `seconds`, or infinity if the phase ends first.
    pub fn draw_next_arrival(&self, mut seconds: f64, random: &mut Random) -> f64 {
        let peak_rate = self.get_peak_rate();
        // Thinning: candidates arrive at the peak rate, and each is kept in proportion to the rate.
        loop {
            seconds -= (1.0 - random.draw_fraction()).ln() / peak_rate;
            if peak_rate == 0.0 || seconds >= self.duration_seconds {
                return f64::INFINITY;
            }
            if random.draw_fraction() * peak_rate < self.get_rate(seconds) {
                return seconds;
            }
        }
    }
}

/// How a phase's records are grouped into appends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Batching {
    /// An even number.
    pub mean_record_count: u32,
    /// The appends a second of all writers together.
    pub append_rate: RateCurve,
}

impl Batching {
    pub fn new(workload: &Workload, phase_index: usize) -> Self {
        let record_bytes = workload.phases[phase_index].get_record_mix().get_mean_record_bytes();
        let record_rate = RateCurve::for_log(workload, phase_index).multiply(1.0 / record_bytes);
        let mean_record_count = compute_mean_record_count(workload, record_rate.get_peak_rate());
        Self {
            mean_record_count,
            append_rate: record_rate.multiply(1.0 / f64::from(mean_record_count)),
        }
    }

    /// Draws a count between half of the mean and one and a half times the mean.
    pub fn draw_record_count(&self, random: &mut Random) -> u16 {
        (self.mean_record_count / 2 + random.draw_below(self.mean_record_count + 1)) as u16
    }
}

/// Returns the records of an append, when all writers together offer `record_rate` a second.
pub(crate) fn compute_mean_record_count(workload: &Workload, record_rate: f64) -> u32 {
    let writer_rate = record_rate / f64::from(workload.get_writer_count().max(1));
    let record_count =
        (writer_rate / MAX_APPENDS_PER_WRITER_SECOND).clamp(TRANSACTION_RECORDS, MAX_MEAN_RECORDS);
    (record_count.ceil() as u32).next_multiple_of(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_arrivals(extra_keys: &str) -> Vec<f64> {
        let phase = "[[phase]]\nname = 'a'\nduration = '10s'\nread_rate = 0";
        let text = format!(
            "seed = 1\nclients = 1\npages = 9\n{phase}\nlog_rate = '30kB/s'\n\
             {phase}\nlog_rate = '10kB/s'\n{extra_keys}"
        );
        let curve = RateCurve::for_log(&Workload::parse(&text).unwrap(), 1);
        let mut random = Random::new(1);
        let draw_next = |seconds: &f64| Some(curve.draw_next_arrival(*seconds, &mut random));
        std::iter::successors(Some(0.0), draw_next).take_while(|time| time.is_finite()).collect()
    }

    #[test]
    fn pulse_keeps_the_mean_rate() {
        let arrivals = list_arrivals("pulse = { period = '1s', duty = 0.25 }");
        assert!(arrivals.len().abs_diff(100_000) < 1500, "{}", arrivals.len());
        assert!(arrivals.iter().all(|seconds| seconds.fract() < 0.25));
    }

    #[test]
    fn ramp_starts_at_the_previous_rate() {
        let arrivals = list_arrivals("ramp = '4s'");
        assert!(arrivals.len().abs_diff(140_000) < 1500, "{}", arrivals.len());
        assert!(arrivals.partition_point(|seconds| *seconds < 1.0).abs_diff(27_500) < 700);
    }
}

//! The CPU time that the hypervisor withholds from this machine.

use std::io;

/// One CPU's time, in clock ticks.
#[derive(Clone, Copy, Debug)]
pub struct CpuTicks {
    /// The time in which it had work and the host did not run it.
    pub steal: u64,
    idle: u64,
    total: u64,
}

/// Reads the time counters of `cpus`, or of all CPUs if it is empty.
pub fn read_cpu_ticks(cpus: &[usize]) -> io::Result<Vec<CpuTicks>> {
    Ok(parse_cpu_ticks(&std::fs::read_to_string("/proc/stat")?, cpus))
}

fn parse_cpu_ticks(table: &str, cpus: &[usize]) -> Vec<CpuTicks> {
    let parse_row = |row: &str| {
        let (cpu, columns) = row.strip_prefix("cpu")?.split_once(' ')?;
        cpu.parse().ok().filter(|cpu| cpus.is_empty() || cpus.contains(cpu))?;
        // The later columns are guest time, which user time already includes.
        let counts = Vec::from_iter(columns.split_whitespace().flat_map(str::parse::<u64>).take(8));
        let [_, _, _, idle, io_wait, _, _, steal] = counts[..] else { return None };
        Some(CpuTicks { steal, idle: idle + io_wait, total: counts.iter().sum() })
    };
    table.lines().filter_map(parse_row).collect()
}

/// Returns each CPU's time between two readings.
pub fn subtract_ticks(last: &[CpuTicks], first: &[CpuTicks]) -> impl Iterator<Item = CpuTicks> {
    last.iter().zip(first).map(|(last, first)| CpuTicks {
        steal: last.steal.saturating_sub(first.steal),
        idle: last.idle.saturating_sub(first.idle),
        total: last.total.saturating_sub(first.total),
    })
}

fn sum_differences(last: &[CpuTicks], first: &[CpuTicks], select: fn(CpuTicks) -> u64) -> u64 {
    subtract_ticks(last, first).map(select).sum()
}

/// Returns the share of the CPU time between two readings that the host withheld.
pub fn compute_steal_fraction(last: &[CpuTicks], first: &[CpuTicks]) -> f64 {
    sum_differences(last, first, |ticks| ticks.steal) as f64
        / sum_differences(last, first, |ticks| ticks.total).max(1) as f64
}

/// Returns the percentage that the host granted of the CPU time that the machine asked for between
/// two readings, or `None` if it asked for less than a second.
pub fn compute_granted_percent(last: &[CpuTicks], first: &[CpuTicks]) -> Option<u8> {
    let requested = sum_differences(last, first, |ticks| ticks.total.saturating_sub(ticks.idle));
    let granted = requested.saturating_sub(sum_differences(last, first, |ticks| ticks.steal));
    (requested >= rustix::param::clock_ticks_per_second())
        .then(|| (100 * granted / requested) as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str =
        "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 0 0 0 0 0 0 0 0 0 0\ncpu1 1 0 0 0 0 0 0 5 0 0";
    const LAST: &str = "cpu0 0 0 0 0 0 0 0 90 0 0\ncpu1 51 0 8 30 10 0 0 7 30 0\nintr 1 2";

    #[test]
    fn steal_is_a_share_of_the_selected_cpus() {
        let [first, last] = [FIRST, LAST].map(|table| parse_cpu_ticks(table, &[1]));
        assert_eq!(compute_steal_fraction(&last, &first), 0.02);
    }

    #[test]
    fn granted_share_ignores_idle_time_and_needs_a_second_of_demand() {
        for (cpus, expected_percent) in [(&[][..], Some(38)), (&[1], None)] {
            let [first, last] = [FIRST, LAST].map(|table| parse_cpu_ticks(table, cpus));
            assert_eq!(compute_granted_percent(&last, &first), expected_percent);
        }
    }
}

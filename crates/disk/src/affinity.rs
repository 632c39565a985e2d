//! Which CPUs a thread runs on.

use std::collections::BTreeMap;
use std::io;

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Confines the calling thread, and the threads that it starts, to `cpus` if there are any.
pub fn pin_thread(cpus: &[usize]) -> io::Result<()> {
    if cpus.is_empty() {
        return Ok(());
    }
    if cpus.iter().any(|cpu| *cpu >= CpuSet::MAX_CPU) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let mut mask = CpuSet::new();
    cpus.iter().for_each(|cpu| mask.set(*cpu));
    Ok(sched_setaffinity(None, &mask)?)
}

/// Gives the calling thread the CPUs of the main thread, in place of those that it has inherited.
pub fn unpin_thread() -> io::Result<()> {
    Ok(sched_setaffinity(None, &sched_getaffinity(Some(getpid()))?)?)
}

/// Returns the index in `cpus` of the one that has handled the most device interrupts.
pub fn find_interrupt_cpu_index(cpus: &[usize]) -> Option<usize> {
    let counts =
        count_device_interrupts(&std::fs::read_to_string("/proc/interrupts").unwrap_or_default());
    (0..cpus.len()).rev().max_by_key(|index| counts.get(&cpus[*index]))
}

/// Sums the numbered rows of `/proc/interrupts` for each CPU.
fn count_device_interrupts(table: &str) -> BTreeMap<usize, u64> {
    let mut rows = table.lines().map(str::split_whitespace);
    let headings = rows.next().into_iter().flatten();
    let cpus: Vec<usize> =
        headings.filter_map(|name| name.strip_prefix("CPU")?.parse().ok()).collect();
    let mut counts = BTreeMap::new();
    for mut row in rows {
        if row.next().is_some_and(|label| label.starts_with(char::is_numeric)) {
            for (cpu, count) in cpus.iter().zip(row) {
                *counts.entry(*cpu).or_default() += count.parse().unwrap_or(0u64);
            }
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_device_interrupts_are_counted() {
        let table = "  CPU0 CPU2\n 24: 1 70 PCI disk\n 25: 2 5 PCI net\nLOC: 900 0 timer\n";
        assert_eq!(count_device_interrupts(table), [(0, 3), (2, 75)].into());
    }
}

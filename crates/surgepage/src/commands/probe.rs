//! `surgepage probe`.

use std::path::PathBuf;

use anyhow::Context;
use surgepage_probe::{MachineLimits, ProbeOptions, probe_machine};

use crate::arguments::OutputArguments;

/// Measure this machine's memory, network stack and disk, in about 10 seconds
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage probe --data-dir /var/lib/surgepage")]
pub struct Arguments {
    /// A directory on the disk to measure, with 512 MiB free
    #[arg(long = "data-dir", value_name = "DIR", default_value = ".")]
    data_directory: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = ProbeOptions::new(arguments.data_directory);
    let limits = probe_machine(&options)
        .with_context(|| format!("cannot probe --data-dir {}", options.directory.display()))?;
    arguments.output.print(&limits, format_limits)
}

fn format_limits(MachineLimits { core_count, cpu, network, disk }: &MachineLimits) -> String {
    let format_row = |name: &str, value: f64, unit: &str| format!("{name:<46}{value:>10.1} {unit}");
    let mut rows = vec![
        format!("{core_count} cores"),
        format_row("Copy and checksum an uncached page", cpu.page_copy_micros, "us"),
        format_row("Load uncached memory", cpu.memory_latency_nanos, "ns"),
        format_row("Redo a 130-byte insert", cpu.insert_redo_nanos, "ns"),
        format_row("Loopback round trip for one page", network.round_trip_micros, "us"),
        format_row("Serve a page, idle server", network.wake_up_cpu_micros, "us of CPU"),
    ];
    rows.extend(network.replies.iter().map(|reply| {
        let name = format!("Serve a page, busy server, {} in each send", reply.pages_per_send);
        format_row(&name, reply.cpu_micros_per_page, "us of CPU")
    }));
    rows.extend([
        format_row("Random page read, alone", disk.read_latency_micros, "us"),
        format_row("Random page read, alone", disk.single_read_cpu_micros, "us of CPU"),
        format_row("Random page read, 64 in flight", disk.batched_read_cpu_micros, "us of CPU"),
        format_row("Random page reads", disk.random_reads_per_second, "a second"),
        format_row("Random page writes", disk.random_writes_per_second, "a second"),
        format_row("Sequential read", disk.sequential_read_bytes_per_second / 1e6, "MB/s"),
        format_row("Sequential write", disk.sequential_write_bytes_per_second / 1e6, "MB/s"),
        format_row("Durable page write", disk.durable_write_latency_micros, "us"),
    ]);
    rows.join("\n")
}

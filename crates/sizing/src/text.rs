//! The text form of a plan.

use std::fmt;

use surgepage_protocol::byte_size::format_bytes;

use crate::{NodeRequirements, Plan};

const ROW_NAMES: [&str; 8] =
    ["", "Nodes", "Cores", "Memory", "Disk space", "Random reads", "Disk writes", "Network"];

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { required_cores, required_disks, options, .. } = self;
        writeln!(
            formatter,
            "The heaviest phase needs {required_cores:.1} cores and {required_disks:.1} disks like \
             this machine's, for {} copies and a bound of {}.",
            options.copies,
            format_bytes(self.max_apply_lag_bytes)
        )?;
        match options.zone_count {
            1 => write!(formatter, "With")?,
            zone_count => write!(formatter, "With one of {zone_count} zones down and")?,
        }
        writeln!(formatter, " the archive out for the whole workload, each node needs:\n")?;
        let servers = format_column("Page server", self.page_server_count, &self.page_server);
        let replicas = format_column("Log replica", self.log_replica_count, &self.log_replica);
        for ((name, server), replica) in ROW_NAMES.iter().zip(servers).zip(replicas) {
            writeln!(formatter, "{name:<14}{server:>14}{replica:>14}")?;
        }
        writeln!(
            formatter,
            "\nA burst can double the space of the page images while a disk is under 90% full."
        )
    }
}

/// Formats a table that compares `plans`, which differ in their bound.
pub fn format_bounds(plans: &[Plan]) -> String {
    type Row = (&'static str, fn(&Plan) -> String);
    const ROWS: [Row; 7] = [
        ("max_apply_lag", |plan| format_bytes(plan.max_apply_lag_bytes)),
        ("Page servers", |plan| plan.page_server_count.to_string()),
        ("Cores needed", |plan| format!("{:.1}", plan.required_cores)),
        ("Disks needed", |plan| format!("{:.1}", plan.required_disks)),
        ("Space of a disk", |plan| format_bytes(plan.page_server.disk_bytes)),
        ("Drive writes a day", |plan| format!("{:.1}", plan.drive_writes_per_day)),
        ("Archive", |plan| format_bytes(plan.archive_bytes)),
    ];
    let lines = ROWS.map(|(name, format_cell)| {
        let cells: Vec<_> = plans.iter().map(|plan| format!("{:>12}", format_cell(plan))).collect();
        format!("{name:<18}{}", cells.concat())
    });
    lines.join("\n")
}

fn format_column(title: &str, count: u32, node: &NodeRequirements) -> [String; ROW_NAMES.len()] {
    [
        title.to_owned(),
        count.to_string(),
        node.cores.to_string(),
        format_bytes(node.memory_bytes),
        format_bytes(node.disk_bytes),
        format!("{} IOPS", node.random_reads_per_second),
        format_bytes(node.written_bytes_per_second) + "/s",
        format!("{:.2} Gbit/s", node.network_bytes_per_second as f64 * 8e-9),
    ]
}

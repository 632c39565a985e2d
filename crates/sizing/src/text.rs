//! The text form of a plan.

use std::fmt;

use bytesize::ByteSize;

use crate::{NodeRequirements, Plan};

const ROW_NAMES: [&str; 8] =
    ["", "Nodes", "Cores", "Memory", "Disk space", "Random reads", "Disk writes", "Network"];

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { required_cores, required_disks, options, .. } = self;
        writeln!(
            formatter,
            "The heaviest phase needs {required_cores:.1} cores and {required_disks:.1} disks like \
             this machine's, for {} copies.",
            options.copies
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
        Ok(())
    }
}

fn format_column(title: &str, count: u32, node: &NodeRequirements) -> [String; ROW_NAMES.len()] {
    let format_bytes = |byte_count| ByteSize(byte_count).display().si().to_string();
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

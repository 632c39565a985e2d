//! The options of a run. The report records all of them.

use std::path::PathBuf;

use bytesize::ByteSize;
use clap::value_parser;
use serde::Serialize;
use surgepage_checker::history::Part;

const LOCAL_CLUSTER: &str = "Local cluster";
const EXISTING_CLUSTER: &str = "Existing cluster";

/// The factors that scale a full-size workload down.
#[derive(Clone, Copy, Debug, clap::Args, Serialize)]
pub struct Scales {
    /// Multiplies log_rate and read_rate
    #[arg(long, value_name = "S", default_value_t = 1.0, value_parser = parse_factor)]
    pub scale: f64,
    /// Multiplies duration, ramp, a fault's at, and any lag of 10 s or more
    #[arg(long, value_name = "T", default_value_t = 1.0, value_parser = parse_factor)]
    pub time_scale: f64,
    /// Multiplies pages, max_apply_lag and memory. The default is S x T
    #[arg(long, value_name = "D", value_parser = parse_factor)]
    pub data_scale: Option<f64>,
}

impl Scales {
    /// Returns `--data-scale` or its default.
    pub fn get_data_scale(&self) -> f64 {
        self.data_scale.unwrap_or(self.scale * self.time_scale)
    }
}

/// How to run a workload.
#[derive(Clone, Debug, clap::Parser, Serialize)]
pub struct Options {
    /// The directory for report.json, report.html, the history and the nodes' logs
    #[arg(long, value_name = "DIR", default_value = "surgepage-report")]
    pub output: PathBuf,
    /// The factors on the workload.
    #[command(flatten)]
    #[serde(flatten)]
    pub scales: Scales,
    /// Replaces the workload's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// A fault schedule
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Replays the PostgreSQL WAL that follows this base backup, in place of generated records
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    pub capture: Option<PathBuf>,
    /// Applies all pending records after the last phase, and reports how long that takes
    #[arg(long)]
    pub drain: bool,
    /// The threads that generate load. The default follows the rates and the free CPUs
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub client_threads: Option<u16>,

    /// How many page servers to start
    #[arg(long, value_name = "N", default_value_t = 2, help_heading = LOCAL_CLUSTER)]
    #[arg(value_parser = value_parser!(u32).range(1..=1000), conflicts_with = "cluster")]
    pub page_servers: u32,
    /// The workers of each page server, pinned to their own CPUs where there are enough
    #[arg(long, value_name = "C", default_value_t = 1, help_heading = LOCAL_CLUSTER)]
    #[arg(value_parser = value_parser!(u16).range(1..=256), conflicts_with = "cluster")]
    pub cores_per_server: u16,
    /// Spreads the page servers over this many zones, named from 0
    #[arg(long, value_name = "N", help_heading = LOCAL_CLUSTER)]
    #[arg(value_parser = value_parser!(u32).range(1..), conflicts_with = "cluster")]
    pub zones: Option<u32>,
    /// How many log replicas to start: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3, help_heading = LOCAL_CLUSTER)]
    #[arg(value_parser = value_parser!(u32).range(1..=5), conflicts_with = "cluster")]
    pub log_replicas: u32,
    /// Where to create the cluster's temporary directory. The default is the output directory
    #[arg(long, value_name = "DIR", help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub data_dir: Option<PathBuf>,
    /// The replay policy: feedback, eager, lazy, idle, age[:FRACTION], fixed:SHARE or weighted
    #[arg(long, value_name = "P", default_value = "feedback", help_heading = LOCAL_CLUSTER)]
    #[arg(conflicts_with = "cluster")]
    pub policy: String,
    /// Replaces the workload's max_apply_lag, at full scale
    #[arg(long, value_name = "SIZE", help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub max_apply_lag: Option<ByteSize>,
    /// The copies of each shard. The default is 2, or 1 with a single page server
    #[arg(long, value_name = "N", help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub copies: Option<u32>,
    /// Runs without an archive
    #[arg(long, help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub no_archive: bool,
    /// Uses mutual TLS on every connection
    #[arg(long, help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub tls: bool,
    /// Has the page servers compress their images
    #[arg(long, help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub compress_images: bool,
    /// Keeps the cluster's directory after the run
    #[arg(long, help_heading = LOCAL_CLUSTER, conflicts_with = "cluster")]
    pub keep_data: bool,

    /// Uses this running cluster, in a new file of pages that is dropped at the end
    #[arg(long, value_name = "FILE", help_heading = EXISTING_CLUSTER)]
    pub cluster: Option<PathBuf>,
    /// States that nothing else writes to the cluster, which also checks the log for gaps
    #[arg(long, help_heading = EXISTING_CLUSTER, requires = "cluster")]
    pub only_writer: bool,
    /// Runs this machine's share of the clients. Machine 0 writes the report
    #[arg(long, value_name = "INDEX/COUNT", help_heading = EXISTING_CLUSTER)]
    #[arg(requires_all = ["cluster", "coordinator"])]
    pub machine: Option<Part>,
    /// The address at which machine 0 listens for the others
    #[arg(long, value_name = "HOST:PORT", help_heading = EXISTING_CLUSTER, requires = "machine")]
    pub coordinator: Option<String>,
}

impl Default for Options {
    fn default() -> Self {
        clap::Parser::parse_from(["bench"])
    }
}

impl Options {
    /// Returns `--copies` or its default.
    pub fn get_copies(&self) -> u32 {
        self.copies.unwrap_or(self.page_servers.min(2))
    }

    /// Returns `--machine` or its default.
    pub fn get_machine(&self) -> Part {
        self.machine.unwrap_or(Part::WHOLE)
    }
}

fn parse_factor(text: &str) -> Result<f64, String> {
    let factor = text.parse().ok().filter(|factor| *factor > 0.0 && *factor <= 1e6);
    factor.ok_or_else(|| "expected a number above 0 and at most 1000000".to_owned())
}

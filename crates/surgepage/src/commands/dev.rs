//! `surgepage dev`.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde_json::json;
use surgepage_config::{ClusterConfig, PageServerConfig};
use surgepage_local_cluster::{ClusterLayout, LocalCluster};

use crate::arguments::{OutputArguments, check_node_settings};
use crate::exit_status::UsageError;

const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// Start or stop a cluster on this machine
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  surgepage dev up --dir ./dev\n  surgepage dev down --dir ./dev"
)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Up(UpArguments),
    Down(DownArguments),
}

/// Start a cluster that keeps running, or resume the one in the directory
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage dev up --dir ./dev --page-servers 4")]
struct UpArguments {
    /// The directory for cluster.toml, data and logs
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// How many log replicas: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=5))]
    log_replicas: Option<u32>,
    /// How many page servers [default: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    page_servers: Option<u32>,
    /// How many workers each page server runs [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    cores_per_server: Option<u16>,
    /// The memory limit of each page server [default: 512MiB for each core]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The record format [default: native]
    #[arg(long, value_name = "NAME")]
    record_format: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
}

/// Stop the cluster in the directory, and keep its data
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage dev down --dir ./dev")]
struct DownArguments {
    /// The directory that was given to `dev up`
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Up(arguments) => start_cluster(arguments).await,
        Action::Down(arguments) => stop_cluster(arguments).await,
    }
}

async fn start_cluster(arguments: UpArguments) -> anyhow::Result<()> {
    let mut cluster = arguments.open_or_create_cluster()?;
    let mut stopped_nodes = cluster.list_nodes();
    stopped_nodes.retain(|node| cluster.get_pid(*node).is_none());
    cluster.detach();
    let result = tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
        result = async { cluster.start_all()?; cluster.wait_until_usable(READY_TIMEOUT).await } => {
            result.map_err(Into::into)
        }
    };
    result.inspect_err(|_| stopped_nodes.iter().for_each(|node| cluster.kill(*node)))?;
    let config = cluster.get_config();
    let nodes = config.list_nodes().map(|node| {
        json!({"node": node.id.to_string(), "address": node.address, "pid": cluster.get_pid(node.id)})
    });
    let config_path = cluster.get_config_path();
    arguments.output.print(
        &json!({"cluster": config_path, "nodes": nodes.collect::<Vec<_>>()}),
        |_| {
            format!(
                "{} log replicas and {} page servers are running.\nUse them with --cluster {}",
                config.log_replicas.len(),
                config.page_servers.len(),
                config_path.display()
            )
        },
    )
}

async fn stop_cluster(arguments: DownArguments) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&std::env::current_exe()?, &arguments.directory)?;
    let node_count = cluster.list_nodes().iter().filter_map(|node| cluster.get_pid(*node)).count();
    cluster.stop_all().await?;
    arguments
        .output
        .print(&json!({"stopped_nodes": node_count}), |_| format!("Stopped {node_count} nodes."))
}

impl UpArguments {
    fn open_or_create_cluster(&self) -> anyhow::Result<LocalCluster> {
        let binary = std::env::current_exe()?;
        if LocalCluster::exists(&self.directory) {
            let cluster = LocalCluster::open(&binary, &self.directory)?;
            self.check_matches_config(cluster.get_config())?;
            return Ok(cluster);
        }
        let defaults = ClusterLayout::default();
        let workers_per_server = self.cores_per_server.unwrap_or(defaults.workers_per_server);
        let layout = ClusterLayout {
            log_replica_count: self.log_replicas.unwrap_or(defaults.log_replica_count),
            page_server_count: self.page_servers.unwrap_or(defaults.page_server_count),
            workers_per_server,
            memory_limit: self.memory_limit.unwrap_or(defaults.memory_limit * workers_per_server),
        };
        let mut template = ClusterConfig::default();
        template.record_format = self.record_format.clone().unwrap_or(template.record_format);
        template.page_servers.push(PageServerConfig {
            worker_count: workers_per_server,
            memory_limit: layout.memory_limit,
            ..PageServerConfig::default()
        });
        check_node_settings(&template)?;
        Ok(LocalCluster::create(&binary, &self.directory, &layout, |config| {
            config.record_format = template.record_format;
        })?)
    }

    /// Refuses an option that an existing cluster would ignore.
    fn check_matches_config(&self, config: &ClusterConfig) -> Result<(), UsageError> {
        let server = &config.page_servers[0];
        check_option("--log-replicas", self.log_replicas, config.log_replicas.len() as u32)?;
        check_option("--page-servers", self.page_servers, config.page_servers.len() as u32)?;
        check_option("--cores-per-server", self.cores_per_server, server.worker_count)?;
        check_option("--memory-limit", self.memory_limit, server.memory_limit)?;
        check_option("--record-format", self.record_format.as_ref(), &config.record_format)
    }
}

fn check_option<T: PartialEq + std::fmt::Display>(
    name: &str,
    given: Option<T>,
    existing: T,
) -> Result<(), UsageError> {
    match given.filter(|given| *given != existing) {
        Some(given) => Err(UsageError(format!(
            "{name} is {given}, but the cluster in this directory has {existing}"
        ))),
        None => Ok(()),
    }
}

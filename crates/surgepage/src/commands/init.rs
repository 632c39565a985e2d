//! `surgepage init`.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde_json::json;
use surgepage_certificates::CertificateAuthority;
use surgepage_config::{
    ArchiveConfig, ClusterConfig, LogReplicaConfig, PUBLIC_MODE, PageServerConfig, RoleSource,
    TlsConfig, parse_host, write_text,
};
use surgepage_placement::choose_shard_count;
use surgepage_protocol::duration::parse_duration;
use surgepage_protocol::{NodeId, ReplicaId, ServerId};

use crate::arguments::{OutputArguments, check_node_settings};
use crate::exit_status::UsageError;
use crate::table::format_table;

const FIRST_LOG_PORT: u16 = 7400;
const FIRST_PAGE_PORT: u16 = 7500;
const FIRST_METRICS_PORT: u16 = 9400;
const ALL_HOSTS: &str = "*";
const UNIT_TEMPLATE: &str = include_str!("node.service.template");
const POSTGRES_UNIT_TEMPLATE: &str = include_str!("postgres.service.template");

/// Write the configuration, certificates and systemd units of a cluster on real machines
#[derive(clap::Args)]
#[command(after_help = "Example:
  surgepage init --dir deploy --log-replicas log1,log2,log3 \\
    --page-servers page1@zone-a,page2@zone-b --archive file:///mnt/archive")]
#[command(group = clap::ArgGroup::new("archive_choice").args(["archive", "no_archive"]).required(true))]
pub struct Arguments {
    /// The directory for the new files
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,
    /// The log replicas, separated by commas. A host's ports start at 7400
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',', required = true)]
    log_replicas: Vec<String>,
    /// The page servers, separated by commas. A host's ports start at 7500
    #[arg(long, value_name = "HOST[:PORT][@ZONE]", value_delimiter = ',', required = true)]
    page_servers: Vec<String>,
    /// How many workers each page server runs
    #[arg(long, value_name = "N", default_value_t = 4)]
    cores_per_server: u16,
    /// Leave the workers unpinned, for machines that also run other programs
    #[arg(long)]
    no_pinning: bool,
    /// Each host is a container: listen on all its IPv4 addresses, with metrics on port 9400
    #[arg(long)]
    containers: bool,
    /// The memory limit of each page server
    #[arg(long, value_name = "SIZE", default_value = "8GiB")]
    memory_limit: ByteSize,
    /// The bound on apply lag, which `plan` recommends [default: 105GB]
    #[arg(long, value_name = "SIZE")]
    max_apply_lag: Option<ByteSize>,
    /// How far back page servers keep positions readable [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    history: Option<Duration>,
    /// The absolute directory under which each machine keeps its nodes' data
    #[arg(long = "data-dir", value_name = "DIR", default_value = "/var/lib/surgepage", value_parser = parse_data_directory)]
    data_directory: String,
    /// The record format
    #[arg(long, value_name = "NAME", default_value = "native")]
    record_format: String,
    /// The archive: s3://BUCKET/PREFIX, or file:///DIRECTORY that every node mounts
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// The URL of the S3 service
    #[arg(long, value_name = "URL", conflicts_with = "no_archive")]
    archive_endpoint: Option<String>,
    /// The region for which S3 requests are signed
    #[arg(long, value_name = "NAME", conflicts_with = "no_archive")]
    archive_region: Option<String>,
    /// The file with the S3 keys on each machine, relative to cluster.toml
    #[arg(long, value_name = "FILE", conflicts_with = "no_archive")]
    archive_credentials_file: Option<PathBuf>,
    /// Use the keys of an AWS role instead, from web-identity, container or instance
    #[arg(long, value_name = "SOURCE", conflicts_with_all = ["no_archive", "archive_credentials_file"])]
    archive_role_source: Option<RoleSource>,
    /// Run without an archive, so that losing every copy of a shard loses data
    #[arg(long)]
    no_archive: bool,
    /// Allow one log replica with --no-archive, although nothing can fence it once it is replaced
    #[arg(long, requires = "no_archive")]
    allow_unfenced_replica: bool,
    /// Run without TLS, so that anybody who reaches a node has full access
    #[arg(long)]
    allow_plaintext: bool,
    #[command(flatten)]
    pub output: OutputArguments,
}

/// Refuses the characters that a systemd unit cannot quote.
fn parse_data_directory(text: &str) -> Result<String, &'static str> {
    let is_valid = text.starts_with('/')
        && !text.contains(|character: char| character.is_control() || "\"\\".contains(character));
    is_valid
        .then(|| text.to_owned())
        .ok_or("expected an absolute path without quotes, backslashes or control characters")
}

/// Writes all files of the cluster, after `edit_config` has changed its configuration.
pub fn write_cluster(
    arguments: &Arguments,
    edit_config: impl FnOnce(&mut ClusterConfig),
) -> anyhow::Result<ClusterConfig> {
    let directory = &arguments.directory;
    let mut config = arguments.build_config();
    config.max_apply_lag = arguments.max_apply_lag.unwrap_or(config.max_apply_lag);
    config.history = arguments.history.unwrap_or(config.history);
    edit_config(&mut config);
    config.validate().map_err(UsageError)?;
    check_node_settings(&config)?;
    for path in ["cluster.toml", "certificates", "hosts"].map(|name| directory.join(name)) {
        ensure!(!path.exists(), UsageError(format!("{} already exists", path.display())));
    }
    let config_path = directory.join("cluster.toml");
    arguments
        .write_units()
        .and_then(|()| link_host_files(directory, &config))
        .with_context(|| format!("cannot write to {}", directory.display()))?;
    config.save(&config_path)?;
    if config.tls.is_some() {
        CertificateAuthority::initialize(&ClusterConfig::load(&config_path)?)?;
    }
    Ok(config)
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = write_cluster(&arguments, |_| {})?;
    let directory = &arguments.directory;
    let config_path = directory.join("cluster.toml");
    let rows =
        || config.list_nodes().map(|node| vec![node.address.to_owned(), format_unit_name(node.id)]);
    let nodes: Vec<_> = rows().map(|row| json!({"address": row[0], "unit": row[1]})).collect();
    arguments.output.print(&json!({"cluster": config_path, "nodes": nodes}), |_| {
        format!(
            "Wrote {}.\nOn each host, copy {}/HOST to /etc/surgepage and {}/* to /etc/systemd/system,\nand start its units:\n\n{}\n\nWhen all run for the first time, begin the log with `surgepage log create --cluster {0}`.",
            config_path.display(),
            directory.join("hosts").display(),
            directory.join("systemd").display(),
            format_table(&["ADDRESS", "UNIT"], rows())
        )
    })
}

impl Arguments {
    fn build_config(&self) -> ClusterConfig {
        let mut config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            record_format: self.record_format.clone(),
            allow_plaintext: self.allow_plaintext,
            tls: (!self.allow_plaintext).then(TlsConfig::default),
            no_archive: self.no_archive,
            allow_unfenced_replica: self.allow_unfenced_replica,
            archive: self.archive.clone().map(|url| ArchiveConfig {
                url,
                endpoint: self.archive_endpoint.clone(),
                region: self.archive_region.clone(),
                credentials_file: self.archive_credentials_file.clone(),
                role_source: self.archive_role_source,
                ..ArchiveConfig::default()
            }),
            ..ClusterConfig::default()
        };
        config.copies = config.copies.min(self.page_servers.len() as u32);
        let mut addresses =
            AddressAllocator::new(self.log_replicas.iter().chain(&self.page_servers));
        let get_directory = |node: NodeId| Path::new(&self.data_directory).join(node.to_label());
        for (id, host) in (0..).map(ReplicaId).zip(&self.log_replicas) {
            let address = addresses.allocate_address(host, FIRST_LOG_PORT);
            config.log_replicas.push(LogReplicaConfig {
                id,
                listen_address: self.build_listen_address(&address),
                metrics_address: Some(addresses.allocate_metrics_address(self.get_network(host))),
                address,
                data_directory: get_directory(NodeId::LogReplica(id)),
            });
        }
        for (id, text) in (0..).map(ServerId).zip(&self.page_servers) {
            // Without a zone the host is the failure domain, so copies never share a machine.
            let (host, zone) = text.split_once('@').unwrap_or((text, strip_port(text)));
            let address = addresses.allocate_address(host, FIRST_PAGE_PORT);
            config.page_servers.push(PageServerConfig {
                id,
                listen_address: self.build_listen_address(&address),
                metrics_address: Some(addresses.allocate_metrics_address(self.get_network(host))),
                address,
                data_directory: get_directory(NodeId::PageServer(id)),
                zone: Some(zone.trim().to_owned()),
                worker_count: self.cores_per_server,
                pin_workers: !self.no_pinning,
                memory_limit: self.memory_limit,
                ..PageServerConfig::default()
            });
        }
        ClusterConfig { shard_count: choose_shard_count(&config), ..config }
    }

    /// Different host names may be one machine, unless they are containers.
    fn get_network<'a>(&self, host: &'a str) -> &'a str {
        if self.containers { strip_port(host) } else { ALL_HOSTS }
    }

    fn build_listen_address(&self, address: &str) -> Option<String> {
        let (_, port) = address.rsplit_once(':').filter(|_| self.containers)?;
        Some(format!("0.0.0.0:{port}"))
    }

    fn write_units(&self) -> std::io::Result<()> {
        let unit_directory = self.directory.join("systemd");
        fs::create_dir_all(&unit_directory)?;
        let directory = self.data_directory.replace('%', "%%");
        let quoted_directory = format!("\"{directory}\"");
        // An import sets the record format later, so every cluster gets this unit.
        let node_directory = format!("\"{}/postgres\"", directory.replace('$', "$$"));
        let unit = POSTGRES_UNIT_TEMPLATE
            .replace("{data_directory}", &quoted_directory)
            .replace("{node_directory}", &node_directory);
        write_text(&unit_directory.join("surgepage-postgres.service"), &unit, PUBLIC_MODE)?;
        ["log-server", "page-server"].into_iter().try_for_each(|subcommand| {
            let unit = UNIT_TEMPLATE
                .replace("{subcommand}", subcommand)
                .replace("{data_directory}", &quoted_directory);
            let path = unit_directory.join(format!("surgepage-{subcommand}@.service"));
            write_text(&path, &unit, PUBLIC_MODE)
        })
    }
}

fn format_unit_name(node: NodeId) -> String {
    match node {
        NodeId::LogReplica(id) => format!("surgepage-log-server@{id}"),
        NodeId::PageServer(id) => format!("surgepage-page-server@{id}"),
    }
}

/// Fills `hosts/HOST` with links to the files of that host alone, so that copying it leaks no other
/// key. Links stay current when the files change.
fn link_host_files(directory: &Path, config: &ClusterConfig) -> std::io::Result<()> {
    config.list_nodes().try_for_each(|node| {
        link_credential_files(directory, config, strip_port(node.address), &node.id.to_label())
    })
}

/// Adds new and moved nodes to the `hosts` directory, if `init` has written one beside `config_path`.
pub fn update_host_files(config_path: &Path, mut config: ClusterConfig) -> anyhow::Result<()> {
    let directory = std::path::absolute(config_path)?.with_file_name("");
    // The links repeat the layout of `init`.
    let Some(tls) = &mut config.tls else { return Ok(()) };
    let default_directory = TlsConfig::default().directory;
    if config_path.ends_with("cluster.toml")
        && tls.directory == config_path.with_file_name(&default_directory)
        && directory.join("hosts").is_dir()
    {
        tls.directory = default_directory;
        link_host_files(&directory, &config)
            .with_context(|| format!("cannot write to {}", directory.join("hosts").display()))?;
    }
    Ok(())
}

/// Links what a process with `credential` needs into `hosts/HOST`.
pub fn link_credential_files(
    directory: &Path,
    config: &ClusterConfig,
    host: &str,
    credential: &str,
) -> std::io::Result<()> {
    let mut files = vec![PathBuf::from("cluster.toml")];
    if let Some(tls) = &config.tls {
        files.extend([tls.get_authority_path(), tls.get_credential_path(credential)]);
    }
    for file in files {
        let link = directory.join("hosts").join(host).join(&file);
        if !link.is_symlink() {
            fs::create_dir_all(link.parent().unwrap_or(directory))?;
            symlink(Path::new(&"../".repeat(1 + file.iter().count())).join(&file), &link)?;
            for ancestor in link.ancestors().skip(1).take(1 + file.iter().count()) {
                fs::File::open(ancestor)?.sync_all()?;
            }
        }
    }
    Ok(())
}

pub fn strip_port(text: &str) -> &str {
    parse_host(text.trim()).unwrap_or(text.trim())
}

/// Gives the nodes of one host different ports.
struct AddressAllocator {
    used_addresses: BTreeSet<String>,
}

impl AddressAllocator {
    /// Reserves the explicit ports of `nodes`, which are `HOST[:PORT][@ZONE]`.
    fn new<'a>(nodes: impl Iterator<Item = &'a String>) -> Self {
        let mut used_addresses = BTreeSet::new();
        for (host, port) in nodes.filter_map(|node| node.split('@').next()?.trim().rsplit_once(':'))
        {
            used_addresses
                .extend([format_address_key(host, port), format_address_key(ALL_HOSTS, port)]);
        }
        Self { used_addresses }
    }

    fn allocate_port(&mut self, host: &str, first_port: u16) -> u16 {
        let mut ports = first_port..u16::MAX;
        ports.find(|port| self.used_addresses.insert(format_address_key(host, port))).unwrap_or(0)
    }

    /// Completes `HOST` with a port, and keeps `HOST:PORT`.
    fn allocate_address(&mut self, text: &str, first_port: u16) -> String {
        let text = text.trim();
        if text.contains(':') && !text.ends_with(']') {
            return text.to_owned();
        }
        format!("{text}:{}", self.allocate_port(text, first_port))
    }

    fn allocate_metrics_address(&mut self, network: &str) -> String {
        format!("127.0.0.1:{}", self.allocate_port(network, FIRST_METRICS_PORT))
    }
}

fn format_address_key(host: &str, port: impl std::fmt::Display) -> String {
    format!("{}:{port}", if host == "localhost" { "127.0.0.1" } else { host })
}

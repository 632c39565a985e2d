//! `cluster.toml`, the one file that describes a cluster to its nodes and clients.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use humantime_serde::re::humantime::format_duration;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::duration::MAX_DURATION;
use surgepage_protocol::shard::ServerEntry;
use surgepage_protocol::{NodeId, ReplicaId, ServerId};
use uuid::Uuid;

use crate::archive::ArchiveConfig;
use crate::node::{NodeConfig, is_loopback_host, parse_host, parse_ip_address};
use crate::size::serialize_exact_size;
use crate::text_file::{PUBLIC_MODE, read_text, write_text};
use crate::tls::TlsConfig;

const MAX_FILE_BYTES: u64 = 16 << 20;

/// The least disk space with which a log replica works.
pub const MIN_LOG_SIZE: ByteSize = ByteSize::mib(192);

/// Positions stay below this, so that no arithmetic on them overflows.
pub const MAX_LOG_END: Position = Position(u64::MAX - (1 << 32));

/// The size of a CPU affinity mask.
const MAX_CPU_COUNT: usize = 1024;

/// A configuration file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{path}: {reason}")]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// The cause.
    pub reason: String,
}

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    /// Tells this cluster's connections and data directories from those of others. Required.
    pub cluster_id: Uuid,
    /// The name of the record format. Fixed when the cluster is created.
    pub record_format: String,
    /// The position of the empty log. Fixed when the cluster is created.
    pub start_position: Position,
    /// Whether an import or a restore put pages in the archive that the log does not have. The
    /// files of release 0.1.0 lack the key in either case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_imported: Option<bool>,
    /// How many shards there are. Fixed when the cluster is created.
    pub shard_count: u32,
    /// How many page servers hold each shard.
    pub copies: u32,
    /// The bound on saved - applied, in log bytes.
    #[serde(serialize_with = "serialize_exact_size")]
    pub max_apply_lag: ByteSize,
    /// How long a record may stay pending when there is capacity to apply it.
    #[serde(with = "surgepage_protocol::duration")]
    pub max_record_age: Duration,
    /// How long a position stays readable without a lease.
    #[serde(with = "surgepage_protocol::duration")]
    pub history: Duration,
    /// The longest that a lease lasts without a renewal.
    #[serde(with = "surgepage_protocol::duration")]
    pub max_lease_duration: Duration,
    /// A lease ends when its position is this many log bytes behind the end of the log.
    #[serde(serialize_with = "serialize_exact_size")]
    pub max_lease_lag: ByteSize,
    /// The most disk space that one log replica uses. The default is its whole file system.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_log_size: Option<ByteSize>,
    /// The longest that a read waits for its position.
    #[serde(with = "surgepage_protocol::duration")]
    pub position_wait_timeout: Duration,
    /// How long a page server may be silent before its shards are copied to other servers.
    #[serde(with = "surgepage_protocol::duration")]
    pub rereplication_timeout: Duration,
    /// The name of the replay policy.
    pub policy: String,
    /// Accepts the test-only record operation and fault injection.
    pub enable_test_features: bool,
    /// How many connections of readers and writers a node takes.
    pub max_connections: NonZeroUsize,
    /// How many of them may come from one IP address.
    pub max_connections_per_host: NonZeroUsize,
    /// Allows addresses other than loopback without TLS, so without any authentication.
    pub allow_plaintext: bool,
    /// Makes every connection use mutual TLS.
    pub tls: Option<TlsConfig>,
    /// Whether page servers compress the images that they write.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub compress_images: bool,
    /// Runs without an archive. Either this or `archive` is required.
    pub no_archive: bool,
    /// Allows a single log replica under `no_archive` at an address other than loopback.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_unfenced_replica: bool,
    /// Where log segments and page snapshots go.
    pub archive: Option<ArchiveConfig>,
    /// The log replicas.
    #[serde(rename = "log_replica")]
    pub log_replicas: Vec<LogReplicaConfig>,
    /// The page servers.
    #[serde(rename = "page_server")]
    pub page_servers: Vec<PageServerConfig>,
    /// Whether this process is a node, which refuses peers with other fixed settings.
    #[serde(skip)]
    pub is_node_process: bool,
    /// Where a log replica records that the log exists. [`Self::load`] sets the file's directory.
    #[serde(skip)]
    pub witness_directory: Option<PathBuf>,
    /// Where it keeps a copy of that record, in case `witness_directory` is on the data's mount.
    #[serde(skip)]
    pub witness_copy_directory: Option<PathBuf>,
    /// Where it keeps its high-water mark, if not in `/dev/shm`.
    #[serde(skip)]
    pub mark_directory: Option<PathBuf>,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            cluster_id: Uuid::nil(),
            record_format: "native".to_owned(),
            start_position: Position(0),
            is_imported: Some(false),
            shard_count: 4096,
            copies: 2,
            max_apply_lag: ByteSize::gb(105),
            max_record_age: Duration::from_hours(2),
            history: Duration::from_secs(60),
            max_lease_duration: Duration::from_hours(24),
            max_lease_lag: ByteSize::gb(500),
            max_log_size: None,
            position_wait_timeout: Duration::from_secs(1),
            rereplication_timeout: Duration::from_secs(20),
            policy: "feedback".to_owned(),
            enable_test_features: false,
            max_connections: const { NonZeroUsize::new(32_768).unwrap() },
            max_connections_per_host: const { NonZeroUsize::new(8192).unwrap() },
            allow_plaintext: false,
            tls: None,
            compress_images: false,
            no_archive: false,
            allow_unfenced_replica: false,
            archive: None,
            log_replicas: Vec::new(),
            page_servers: Vec::new(),
            is_node_process: false,
            witness_directory: None,
            witness_copy_directory: None,
            mark_directory: None,
        }
    }
}

/// A `[[log_replica]]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogReplicaConfig {
    /// The replica's id.
    pub id: ReplicaId,
    /// The `host:port` to which others connect.
    pub address: String,
    /// The `host:port` at which it listens, if that is not `address`.
    pub listen_address: Option<String>,
    /// The `host:port` of its `/metrics`, `/healthz` and `/readyz` endpoints, if it has them.
    pub metrics_address: Option<String>,
    /// Its data directory. A relative path starts at the configuration file's directory.
    pub data_directory: PathBuf,
}

/// A `[[page_server]]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageServerConfig {
    /// The server's id.
    pub id: ServerId,
    /// The `host:port` to which others connect.
    pub address: String,
    /// The `host:port` at which it listens, if that is not `address`.
    pub listen_address: Option<String>,
    /// The `host:port` of its `/metrics`, `/healthz` and `/readyz` endpoints, if it has them.
    pub metrics_address: Option<String>,
    /// Its data directory. A relative path starts at the configuration file's directory.
    pub data_directory: PathBuf,
    /// Its failure domain. The copies of a shard go to different zones.
    pub zone: Option<String>,
    /// How many workers it runs, one for each core. Fixed when its data directory is created.
    pub worker_count: u16,
    /// The memory limit of the whole process.
    #[serde(serialize_with = "serialize_exact_size")]
    pub memory_limit: ByteSize,
    /// The CPU to which each worker is pinned. Empty leaves them unpinned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cpus: Vec<usize>,
    /// Without `cpus`, pins each worker to a CPU of its own if the host has enough for its nodes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pin_workers: bool,
}

impl ClusterConfig {
    /// Reads and validates the file at `path`, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let to_error = |reason: String| ConfigError { path: path.to_owned(), reason };
        let text = read_config_file(path).map_err(|error| to_error(error.to_string()))?;
        let mut config: Self =
            toml::from_str(&text).map_err(|error| to_error(error.to_string()))?;
        config.validate().map_err(to_error)?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        config.edit_paths(|path| *path = base_directory.join(&path));
        config.witness_directory = Some(base_directory.to_owned());
        Ok(config)
    }

    /// Validates the configuration and replaces the file at `path` with it.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let to_error = |reason: String| ConfigError { path: path.to_owned(), reason };
        self.validate().map_err(to_error)?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        let mut config = self.clone();
        config.edit_paths(|path| *path = path.strip_prefix(base_directory).unwrap_or(path).into());
        let text = toml::to_string(&config).map_err(|error| to_error(error.to_string()))?;
        write_text(path, &text, PUBLIC_MODE).map_err(|error| to_error(error.to_string()))
    }

    /// Makes this process's connections use the credential `name`, if the cluster has TLS.
    pub fn select_credential(&mut self, name: &str) {
        self.tls.iter_mut().for_each(|tls| tls.credential = name.to_owned());
    }

    /// Calls `edit` on each path that may be relative to the configuration file.
    fn edit_paths(&mut self, edit: impl Fn(&mut PathBuf)) {
        self.log_replicas.iter_mut().for_each(|replica| edit(&mut replica.data_directory));
        self.page_servers.iter_mut().for_each(|server| edit(&mut server.data_directory));
        if let Some(ArchiveConfig { credentials_file: Some(file), .. }) = &mut self.archive {
            edit(file);
        }
        self.tls.iter_mut().for_each(|tls| edit(&mut tls.directory));
    }

    /// Checks the rules that span keys. The error names the key and its value.
    pub fn validate(&self) -> Result<(), String> {
        let (replica_count, server_count) = (self.log_replicas.len(), self.page_servers.len());
        if self.cluster_id.is_nil() {
            return Err("cluster_id is required".to_owned());
        }
        if ![1, 3, 5].contains(&replica_count) {
            return Err(format!(
                "there are {replica_count} [[log_replica]] tables; expected 1, 3 or 5"
            ));
        }
        if !(1..=server_count).contains(&(self.copies as usize)) {
            return Err(format!(
                "copies is {}, but there are {server_count} [[page_server]] tables",
                self.copies
            ));
        }
        if !(1..=65536).contains(&self.shard_count) {
            return Err(format!("shard_count is {}, outside 1..=65536", self.shard_count));
        }
        if self.start_position > MAX_LOG_END {
            return Err(format!("start_position is {}, above {MAX_LOG_END}", self.start_position));
        }
        if let Some(size) = self.max_log_size.filter(|size| *size < MIN_LOG_SIZE) {
            return Err(format!("max_log_size is {size}, below the minimum of 192 MiB"));
        }
        if self.no_archive == self.archive.is_some() {
            return Err(
                "exactly one of an [archive] table and no_archive = true is required".to_owned()
            );
        }
        if let Some(server) = self.page_servers.iter().find(|server| server.worker_count == 0) {
            return Err(format!("worker_count of page server {} is 0", server.id));
        }
        self.validate_ranges()?;
        self.archive.iter().try_for_each(ArchiveConfig::validate)?;
        validate_addresses(self)?;
        check_unique("address", self.list_nodes().map(|node| node.address))?;
        check_unique("log_replica id", self.log_replicas.iter().map(|replica| replica.id))?;
        check_unique("page_server id", self.page_servers.iter().map(|server| server.id))
    }

    /// Fails if the log has neither peers nor an archive that would stop a replaced replica on
    /// another machine. Only the replica checks this, so that clients need no new key.
    pub fn check_fencing(&self) -> Result<(), String> {
        match &self.log_replicas[..] {
            [LogReplicaConfig { address, .. }]
                if self.no_archive
                    && !self.allow_unfenced_replica
                    && !parse_host(address).is_some_and(is_loopback_host) =>
            {
                Err(format!(
                    "the only log replica at {address} has no archive, so nothing stops it and a \
                     copy of it from both acknowledging appends; configure 3 replicas or an \
                     [archive], or set allow_unfenced_replica = true"
                ))
            }
            _ => Ok(()),
        }
    }

    fn validate_ranges(&self) -> Result<(), String> {
        let (millisecond, year) = (Duration::from_millis(1), Duration::from_secs(31_557_600));
        let archive_ranges = self.archive.iter().flat_map(|archive| {
            [
                ("archive.retention", archive.retention, Duration::from_secs(1), MAX_DURATION),
                (
                    "archive.upload_interval",
                    archive.upload_interval,
                    millisecond,
                    Duration::from_hours(24),
                ),
            ]
        });
        let ranges = [
            ("history", self.history, millisecond, year),
            ("max_record_age", self.max_record_age, millisecond, year),
            ("max_lease_duration", self.max_lease_duration, Duration::ZERO, year),
            ("rereplication_timeout", self.rereplication_timeout, millisecond, year),
            (
                "position_wait_timeout",
                self.position_wait_timeout,
                Duration::ZERO,
                Duration::from_hours(1),
            ),
        ];
        for (key, value, minimum, maximum) in ranges.into_iter().chain(archive_ranges) {
            if !(minimum..=maximum).contains(&value) {
                let [value, minimum, maximum] = [value, minimum, maximum].map(format_duration);
                return Err(format!("{key} is {value}, outside {minimum} to {maximum}"));
            }
        }
        for (key, size) in
            [("max_apply_lag", self.max_apply_lag), ("max_lease_lag", self.max_lease_lag)]
        {
            if size.as_u64() == 0 {
                return Err(format!("{key} is 0"));
            }
        }
        for server in &self.page_servers {
            if server.memory_limit > ByteSize::pib(1) {
                return Err(format!("memory_limit of page server {} is above 1 PiB", server.id));
            }
            if let Some(cpu) = server.cpus.iter().find(|cpu| **cpu >= MAX_CPU_COUNT) {
                return Err(format!(
                    "cpus of page server {} has {cpu}, which is not below {MAX_CPU_COUNT}",
                    server.id
                ));
            }
        }
        Ok(())
    }
}

fn read_config_file(path: &Path) -> io::Result<String> {
    let mut input = io::Read::take(std::fs::File::open(path)?, MAX_FILE_BYTES + 1);
    let text = read_text(&mut input);
    if input.limit() == 0 {
        return Err(io::Error::other(format!(
            "the file is above the limit of {MAX_FILE_BYTES} bytes"
        )));
    }
    text
}

fn check_unique<T: Ord + std::fmt::Display>(
    key: &str,
    values: impl Iterator<Item = T>,
) -> Result<(), String> {
    let mut seen_values = BTreeSet::new();
    for value in values {
        if let Some(duplicate) = seen_values.replace(value) {
            return Err(format!("{key} {duplicate} appears twice"));
        }
    }
    Ok(())
}

impl From<&PageServerConfig> for ServerEntry {
    fn from(server: &PageServerConfig) -> Self {
        Self {
            id: server.id,
            address: server.address.clone(),
            zone: server.zone.clone(),
            worker_count: server.worker_count,
            is_draining: false,
        }
    }
}

impl ClusterConfig {
    /// Lists the log replicas and then the page servers.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeConfig<'_>> {
        let replicas = self.log_replicas.iter().map(|replica| NodeConfig {
            id: NodeId::LogReplica(replica.id),
            address: &replica.address,
            listen_address: replica.listen_address.as_ref().unwrap_or(&replica.address),
            metrics_address: replica.metrics_address.as_deref(),
            data_directory: &replica.data_directory,
            worker_count: 0,
        });
        replicas.chain(self.page_servers.iter().map(|server| NodeConfig {
            id: NodeId::PageServer(server.id),
            address: &server.address,
            listen_address: server.listen_address.as_ref().unwrap_or(&server.address),
            metrics_address: server.metrics_address.as_deref(),
            data_directory: &server.data_directory,
            worker_count: server.worker_count,
        }))
    }

    /// Checks that the nodes of one host share no port and no directory. It skips nodes with a
    /// `listen_address`, which may be in containers of their own.
    pub fn check_shared_hosts(&self) -> Result<(), String> {
        let mut owners = BTreeMap::new();
        for node in self.list_nodes().filter(|node| node.listen_address == node.address) {
            let host = parse_host(node.address).filter(|host| !is_loopback_host(host));
            let metrics_address =
                node.metrics_address.map(|address| ("metrics_address", Path::new(address)));
            let resources =
                [("address", Path::new(node.address)), ("data_directory", node.data_directory)];
            for (key, value) in resources.into_iter().chain(metrics_address) {
                if let Some((other_key, other_id)) = owners.insert((host, value), (key, node.id)) {
                    return Err(format!(
                        "{key} {value:?} of {} is also the {other_key} of {other_id}, on the same host",
                        node.id
                    ));
                }
            }
        }
        Ok(())
    }

    /// Returns the settings of the node `id`, or an error that names it.
    pub fn find_node(&self, id: NodeId) -> Result<NodeConfig<'_>, String> {
        let node = self.list_nodes().find(|node| node.id == id);
        node.ok_or_else(|| format!("the configuration has no {id}"))
    }
}

/// Checks that addresses are well formed, and that plaintext stays on loopback unless allowed.
fn validate_addresses(config: &ClusterConfig) -> Result<(), String> {
    if config.allow_plaintext && config.tls.is_some() {
        return Err("allow_plaintext = true conflicts with the [tls] table".to_owned());
    }
    for node in config.list_nodes() {
        let addresses = [("address", node.address), ("listen_address", node.listen_address)];
        let metrics_address = node.metrics_address.map(|address| ("metrics_address", address));
        for (key, address) in addresses.into_iter().chain(metrics_address) {
            let describe = |problem| format!("{key} {address:?} of {} {problem}", node.id);
            let host = parse_host(address).ok_or_else(|| describe("is not HOST:PORT"))?;
            if key == "address" && parse_ip_address(host).is_some_and(|ip| ip.is_unspecified()) {
                return Err(describe("names no host; a wildcard belongs in listen_address"));
            }
            if !is_loopback_host(host) && config.tls.is_none() && !config.allow_plaintext {
                return Err(describe(
                    "is not loopback, so it needs a [tls] table or allow_plaintext = true",
                ));
            }
        }
    }
    Ok(())
}

//! Compares what a node's process has used with the limits with which it started.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use surgepage_config::{ClusterConfig, MIN_LOG_SIZE};
use surgepage_protocol::NodeId;

/// A resource that the configuration limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LimitedResource {
    /// A page server's peak resident memory, against `memory_limit`.
    Memory,
    /// A log replica's disk space at the end of its process, against `max_log_size`.
    Disk,
}

/// What one process of a node has used.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the names describe the fields")]
pub struct ResourceUsage {
    pub node: NodeId,
    pub resource: LimitedResource,
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

/// The limit of a running process.
pub(crate) enum ProcessLimit {
    Memory(u64),
    Disk(u64, PathBuf),
}

impl ProcessLimit {
    /// Returns the limit of `node`, which is about to start.
    pub fn find(config: &ClusterConfig, node: NodeId) -> Option<Self> {
        if let NodeId::PageServer(id) = node {
            let server = config.page_servers.iter().find(|server| server.id == id)?;
            return Some(Self::Memory(server.memory_limit.as_u64()));
        }
        let limit_bytes = config.max_log_size?.as_u64();
        let directory = config.find_node(node).ok()?.data_directory.to_owned();
        // A log that exceeds a lowered limit only must not grow.
        Some(Self::Disk(limit_bytes.max(measure_directory(&directory)), directory))
    }

    /// Measures the process `pid`, which must not have ended.
    pub fn measure_memory(&self, node: NodeId, pid: u32) -> Option<ResourceUsage> {
        let Self::Memory(limit_bytes) = *self else { return None };
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let kib: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
        let resource = LimitedResource::Memory;
        Some(ResourceUsage { node, resource, used_bytes: kib << 10, limit_bytes })
    }

    /// Measures the directory, whose process must have ended.
    pub fn measure_disk(&self, node: NodeId) -> Option<ResourceUsage> {
        let Self::Disk(limit_bytes, ref directory) = *self else { return None };
        // PostgreSQL's metadata, in the subdirectories, never reduces the log below its smallest size.
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let metadata_bytes: u64 = entries.map(|entry| measure_directory(&entry.path())).sum();
        let limit_bytes = limit_bytes.max(MIN_LOG_SIZE.0 + metadata_bytes);
        let (resource, used_bytes) = (LimitedResource::Disk, measure_directory(directory));
        Some(ResourceUsage { node, resource, used_bytes, limit_bytes })
    }
}

/// Returns the allocated bytes of the files under `directory`.
fn measure_directory(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}

/// The limits of the running processes, and the usage of the ended ones.
#[derive(Default)]
pub(crate) struct UsageRecorder {
    pub limits: BTreeMap<NodeId, ProcessLimit>,
    pub usages: Vec<ResourceUsage>,
}

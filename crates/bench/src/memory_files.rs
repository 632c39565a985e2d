//! Writes through the files of a local cluster in memory before the run.
//!
//! A disk's blocks exist before they are written. A file system in memory instead makes each block
//! during its first write, which in a VM costs ten times as much as the write itself, even after
//! `fallocate`. See `journal/design/store/page-faults.md`.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use memmap2::{Advice, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate};
use surgepage_disk::pin_thread;
use surgepage_format::PAGE_SIZE;
use surgepage_local_cluster::{LocalCluster, NodeId};
use surgepage_page_server::get_store_path;
use tokio::task::JoinSet;

use crate::error::{IoContext, Result};
use crate::file_layout::estimate_file_bytes;
use crate::temporary_cluster::get_free_bytes;
use crate::{Phase, Workload};

/// The rest of the free space is left to processes, and to files that outgrow their estimates.
const MAX_FREE_SPACE_FRACTION: f64 = 0.8;

/// A log replica keeps this much in spare segments, and deletes any more.
const MAX_SPARE_LOG_BYTES: f64 = (1 << 30) as f64;

/// Prepares the files of the started `cluster`, on `cpus`. It restarts the log replicas.
pub(crate) async fn prepare_memory_files(
    cluster: &LocalCluster,
    workload: &Workload,
    cpus: &[usize],
) -> Result<()> {
    let replicas = &cluster.get_config().log_replicas;
    replicas.iter().for_each(|replica| cluster.kill(NodeId::LogReplica(replica.id)));
    // A task outlives an interrupted run, so it must not create files.
    let files = open_files(cluster, workload).name_operation("open the nodes' files")?;
    let mut groups = Vec::from_iter(cpus.iter().map(|_| Vec::new()));
    for (index, file) in files.into_iter().enumerate() {
        groups[index % cpus.len()].push(file);
    }
    let mut tasks = JoinSet::new();
    for files in groups {
        let cpus = cpus.to_vec();
        tasks.spawn_blocking(move || {
            pin_thread(&cpus)?;
            files.iter().try_for_each(|(file, length)| write_through(file, *length))
        });
    }
    let result: io::Result<()> = tasks.join_all().await.into_iter().collect();
    result.name_operation("write through the nodes' files")?;
    Ok(cluster.start_all()?)
}

/// Returns the stores' files and new spare log segments, each with its expected length.
fn open_files(cluster: &LocalCluster, workload: &Workload) -> io::Result<Vec<(File, u64)>> {
    let config = cluster.get_config();
    let stores = config.page_servers.iter().flat_map(|server| {
        (0..server.worker_count).map(|index| get_store_path(&server.data_directory, index))
    });
    let stores: Vec<_> = stores.collect();
    let store_files = estimate_file_bytes(workload, config);
    let store_bytes: f64 = store_files.iter().map(|(_, byte_count)| byte_count).sum();
    let phases = workload.phases.iter();
    let phase_bytes: f64 = phases.map(Phase::get_log_bytes).sum();
    let log_bytes = MAX_SPARE_LOG_BYTES.min(workload.pages as f64 * PAGE_SIZE as f64 + phase_bytes);
    let total_bytes = store_bytes + log_bytes * config.log_replicas.len() as f64;
    let fraction =
        (MAX_FREE_SPACE_FRACTION * get_free_bytes(&stores[0])? as f64 / total_bytes).min(1.0);
    let mut files = Vec::new();
    for (store_file, byte_count) in store_files {
        let length = (byte_count * fraction) as u64 / stores.len() as u64;
        for store in &stores {
            let file =
                File::options().read(true).write(true).open(store.join(store_file.get_name()))?;
            files.push((file, (length + 1).next_multiple_of(PAGE_SIZE as u64)));
        }
    }
    for replica in &config.log_replicas {
        files
            .extend(create_spare_segments(&replica.data_directory, (log_bytes * fraction) as u64)?);
    }
    Ok(files)
}

/// Returns segments of `byte_count` in all. A replica takes a zeroed one as a spare when it starts.
fn create_spare_segments(directory: &Path, byte_count: u64) -> io::Result<Vec<(File, u64)>> {
    let get_path = |number: u64| directory.join(format!("{number:08}.segment"));
    let segment_bytes = fs::metadata(get_path(0))?.len();
    let open_segment = |number| {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        Ok((options.open(get_path(number))?, segment_bytes))
    };
    // The restart begins a new segment.
    (0..=byte_count.div_ceil(segment_bytes)).map(open_segment).collect()
}

/// Takes a write fault on the first `length` bytes of `file`. It stores nothing, so it cannot undo
/// a server's concurrent write.
fn write_through(file: &File, length: u64) -> io::Result<()> {
    fallocate(file, FallocateFlags::empty(), 0, length)?;
    MmapOptions::new().len(length as usize).map_raw(file)?.advise(Advice::PopulateWrite)
}
